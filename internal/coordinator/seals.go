package coordinator

// A seal with the job's word ends its coflow in its own commit. If it does not accept broken connections, it may do so only while the
// leader knows of none that is open or has broken. Only the planner knows that, so such a seal takes the planner's finding into the
// log. Otherwise the planner judges the coflow once the seal is committed. Nobody asks a host.
//
// The planner's lock is taken on a goroutine that holds no other.

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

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
