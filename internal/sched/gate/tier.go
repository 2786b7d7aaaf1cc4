package gate

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// Tier says in which queue switches should keep a flow's bytes from an offset on. Probes and the slice stay in the first.
func (g *Gate) Tier(f *Flow, offset coflow.Bytes) policy.Tier {
	if offset < f.firstTierUpTo {
		return 0
	}
	return g.terms.Rules.Tier(f.rank.Level, f.state.RanksAs)
}

// keepTier comes before a grant of n bytes, which must keep the first tier even if the flow's next bytes have another.
func (f *Flow) keepTier(n coflow.Bytes) {
	if f.rank.Level < policy.Behind {
		f.firstTierUpTo = f.granted + n
	}
}
