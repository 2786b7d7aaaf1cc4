package coordinator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// maxNamed is how many nodes a refusal to finish an upgrade names.
const maxNamed = 5

// absentAfter is how long a new leader gives a running agent to notice a broken connection, dial again and report.
const absentAfter = 20 * time.Second

func (s adminService) FinishUpgrade(ctx context.Context, _ *apiv1.FinishUpgradeRequest) (*apiv1.FinishUpgradeResponse, error) {
	previous := s.Setup().Protocol()
	what := fmt.Sprint("finished the upgrade to protocol ", compat.Newest)
	setup, err := s.applyChange(ctx, what, func(old *registry.Setup, change *registry.Configure) error {
		change.Protocol = compat.Newest
		status := s.Status(ctx, registry.Caller{Admin: true}, true)
		if err := checkUpgraded(status); err != nil || old.Protocol() == compat.Newest {
			return err
		}
		return checkAbsent(status.Hosts, clock.Now()-callOf(ctx).term.began)
	})
	if err != nil {
		return nil, err
	}
	return &apiv1.FinishUpgradeResponse{PreviousProtocol: uint32(previous), Protocol: uint32(setup.Protocol())}, nil
}

// checkUpgraded refuses unless the newest protocol of every member and every live agent is the leader's. A member that is
// ahead counts too, because the leader itself has then yet to be upgraded. An absent agent does not count: it stores
// nothing that it could not read, and it can still talk to this release when it returns.
func checkUpgraded(status *apiv1.GetStatusResponse) error {
	var others []string
	check := func(name, protocols string) {
		if protocols == "" {
			others = append(others, name+" has not said")
		} else if compat.ParseRange(protocols).Newest != compat.Newest {
			others = append(others, name+" speaks "+protocols)
		}
	}
	for _, m := range status.Members {
		check(m.Name, m.Protocols)
	}
	for _, h := range status.Hosts {
		if h.Live {
			check(h.Name, h.Protocols)
		}
	}
	if len(others) == 0 {
		return nil
	}
	if len(others) > maxNamed {
		others = append(others[:maxNamed], fmt.Sprintf("and %d more differ", len(others)-maxNamed))
	}
	return fmt.Errorf("%w: the leader speaks protocol %v, but %s: run the new release on every node first",
		registry.ErrConflict, compat.Supported(), strings.Join(others, ", "))
}

// checkAbsent refuses while a host that a new leader has yet to hear may be running the previous release.
func checkAbsent(hosts []*apiv1.Host, led time.Duration) error {
	for _, h := range hosts {
		if led < absentAfter && !h.Live && !h.Expired && compat.ParseRange(h.Protocols).Newest != compat.Newest {
			return fmt.Errorf("%w: the leader is new, and has yet to hear which release %s runs: try again in %v",
				registry.ErrConflict, h.Name, (absentAfter-led).Truncate(time.Second)+time.Second)
		}
	}
	return nil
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
