package coordinator

import (
	"context"
	"errors"

	"github.com/shufflefair/shufflefair/internal/coordinator/declared"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// errNothingToCommit ends a change that has only read the latest setup.
var errNothingToCommit = errors.New("nothing to commit")

func (s adminService) ApplyPolicy(ctx context.Context, request *apiv1.ApplyPolicyRequest) (*apiv1.ApplyPolicyResponse, error) {
	answer := new(apiv1.ApplyPolicyResponse)
	_, err := s.applyChange(ctx, "applied a policy", func(old *registry.Setup, change *registry.Configure) (err error) {
		file := declared.Request{Text: []byte(request.Toml), Prune: request.Prune, Fit: s.fitOf(old)}
		answer.Changes, err = file.Apply(old, change)
		switch {
		case err != nil:
			return invalid("policy: %v", err)
		case request.DryRun || len(answer.Changes) == 0:
			return errNothingToCommit
		case change.Settings.Mode != old.Settings.Mode:
			change.Hosts = withoutOwnModesAfter(old, change)
		}
		return nil
	})
	if err != nil && !errors.Is(err, errNothingToCommit) {
		return nil, err
	}
	return answer, nil
}

// withoutOwnModesAfter returns the hosts that a change alters, and those that it must if it changes the cluster's mode.
func withoutOwnModesAfter(old *registry.Setup, change *registry.Configure) []registry.Host {
	hosts := append(withoutOwnModes(old.Hosts), change.Hosts...) // The later entry of a host counts.
	for i := range hosts {
		hosts[i].Mode = 0
	}
	return hosts
}

func (s adminService) ExportPolicy(ctx context.Context, _ *apiv1.ExportPolicyRequest) (*apiv1.ExportPolicyResponse, error) {
	term := callOf(ctx).term
	if err := term.replica.Confirm(ctx); err != nil {
		return nil, err
	}
	text, err := declared.Export(term.Setup()).Text()
	return &apiv1.ExportPolicyResponse{Toml: string(text)}, err
}
