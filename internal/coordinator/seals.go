package coordinator

// A seal with the job's word ends its coflow in its own commit. If it does not accept broken connections, it may do so only while the
// leader knows of none that is open or has broken, and hears the hosts that would know. Only the planner knows that, so such a seal takes the planner's finding into the
// log. Otherwise the planner judges the coflow once the seal is committed. Nobody asks a host.
//
// The planner's lock is taken on a goroutine that holds no other.

import (
	"context"
	"errors"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// sealToEnd takes an engine's seal, which as a rule ends its coflow in its own commit. That needs one look-up and no waiter. Any
// other case, such as a repeat or a coflow with further callers, goes on inSteps.
func (c call) sealToEnd(seal registry.Seal, waits bool, done reply, inSteps func() (abandon func())) (abandon func()) {
	abandoned, abandon := context.WithCancel(context.Background())
	goOn := func() { abandonWith(abandoned, inSteps()) }
	redeeming := c.term.isRedeeming(seal.Coflow)
	look := func(r *registry.Registry) (registry.Coflow, registry.Command, error) {
		found, err := r.CheckSeal(seal)
		if err == nil && !found.Sealed {
			return found, seal, nil
		}
		if redeeming && c.awaitsRedemptionIn(r, seal.Coflow) && errors.Is(err, registry.ErrNotFound) {
			return found, seal, nil // The registration is ahead of the seal in the log.
		}
		return found, nil, err
	}
	c.term.state.consult(look, func(_ registry.Coflow, command registry.Command, _ error) {
		if command == nil {
			goOn()
			return
		}
		c.write(command, func(found registry.Coflow, err error) {
			if err == nil && waits && !found.State.Ended() {
				go goOn() // This may be the log's goroutine.
			} else {
				done(found, err)
			}
		})
	})
	return abandon
}

// A vouchedSeal waits for the planner's finding.
type vouchedSeal struct {
	call
	seal registry.Seal
	done reply
}

func (c call) submitSeal(s registry.Seal, done reply) {
	if s.Seal.Received && !s.Seal.AcceptBroken && len(s.Seal.Flows) == 0 {
		c.term.vouchedSeals.add(vouchedSeal{c, s, done}, c.term.settleSeals)
	} else {
		c.submit(s, done)
	}
}

// settleSeals takes the planner's lock once for all.
func (t *term) settleSeals(all []vouchedSeal) {
	t.withPlanner(func(p *plan.Planner, now coflow.Time) {
		for i := range all {
			all[i].seal.Settled = p.IsSettled(now, all[i].seal.Coflow)
		}
	})
	for _, v := range all {
		v.submit(v.seal, v.done)
	}
}
