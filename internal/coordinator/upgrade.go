package coordinator

import (
	"context"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// FinishUpgrade has nothing to change, since raiseProtocol has come before any call that a leader answers.
func (s adminService) FinishUpgrade(ctx context.Context, _ *apiv1.FinishUpgradeRequest) (*apiv1.FinishUpgradeResponse, error) {
	if err := s.confirm(ctx); err != nil {
		return nil, err
	}
	protocol := uint32(s.Setup().Protocol())
	return &apiv1.FinishUpgradeResponse{PreviousProtocol: protocol, Protocol: protocol}, nil
}

// raiseProtocol brings an earlier release's registry under this one's rules. It must come before any other entry of the term.
func (t *term) raiseProtocol() (err error) {
	if setup := t.Setup(); setup.Protocol() < compat.Newest {
		_, err = t.propose(t.ctx, registry.Configure{Revision: setup.Revision, Protocol: compat.Newest})
	}
	return err
}

// showProtocols is empty for an agent that has not said what it speaks.
func showProtocols(r compat.Range) string {
	if r == (compat.Range{}) {
		return ""
	}
	return r.String()
}
