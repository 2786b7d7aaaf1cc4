package coordinator

import (
	"context"
	"errors"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/declared"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// errNothingToCommit ends a change that has only read the latest setup.
var errNothingToCommit = errors.New("nothing to commit")

func (s adminService) ApplyPolicy(ctx context.Context, request *apiv1.ApplyPolicyRequest) (*apiv1.ApplyPolicyResponse, error) {
	answer := new(apiv1.ApplyPolicyResponse)
	_, err := s.applyChange(ctx, "applied a policy", func(old *registry.Setup, change *registry.Configure) error {
		file := declared.Request{Text: []byte(request.Toml), Prune: request.Prune, Fit: s.fitOf(old, request.Prune), Unfinished: s.unfinishedOf}
		outcome, err := file.Apply(old, change)
		answer.Changes, answer.AbsentHosts = outcome.Changes, outcome.AbsentHosts
		switch {
		case errors.Is(err, registry.ErrConflict):
			return err
		case err != nil:
			return invalid("policy: %v", err)
		case request.DryRun || len(answer.Changes) == 0:
			return errNothingToCommit
		}
		return nil
	})
	if err != nil && !errors.Is(err, errNothingToCommit) {
		return nil, err
	}
	return answer, nil
}

func (s adminService) unfinishedOf(tenant coflow.Tenant) (n int) {
	s.state.read(func(r *registry.Registry) {
		counts := r.CountsOf(tenant)
		n = int(counts.Active + counts.Queued)
	})
	return n
}

func (s adminService) ExportPolicy(ctx context.Context, _ *apiv1.ExportPolicyRequest) (*apiv1.ExportPolicyResponse, error) {
	term := callOf(ctx).term
	if err := term.replica.Confirm(ctx); err != nil {
		return nil, err
	}
	text, err := declared.Export(term.Setup()).Text()
	return &apiv1.ExportPolicyResponse{Toml: string(text)}, err
}
