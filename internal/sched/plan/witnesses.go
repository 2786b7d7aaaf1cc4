package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The evidence that completes a coflow usually brings its sizes along. It does not if a host has lost its disk and its
// memory. The other ends of that host's flows still have their marks, but nothing is left that names those hosts. So such a
// coflow waits until all hosts have reported. One of them may be down for good, so it waits for marksPatience at most.

// A witnessWait is that of a coflow that could complete, and whose count may lack bytes.
type witnessWait struct {
	unproved bool          // A flow has been delivered whose size nobody had proved.
	named    []coflow.Host // by a seal of tunnels
	begun    bool
	since    coflow.Time
	nextLook coflow.Time // A look takes all hosts, and each repeated acknowledgement asks for one.
}

// awaitsWitnesses reports whether the count must not be made final yet, because any host may be the last to know of some bytes.
func (c *activeCoflow) awaitsWitnesses(now coflow.Time) bool {
	w := &c.witnesses
	if !w.begun {
		if !w.unproved && !c.mayLackTallies() {
			return false
		}
		w.begun, w.since = true, now
	}
	if now >= w.since+marksPatience {
		return false
	}
	if now >= w.nextLook {
		if !slices.ContainsFunc(c.shard.planner.sortedHosts, func(h *host) bool { return h.freshAt <= w.since }) {
			return false
		}
		w.nextLook = now + updateGap
	}
	c.activeAt = now
	return true
}

// mayLackTallies reports whether the seal has forgiven one of its hosts the loss of a ledger.
func (c *activeCoflow) mayLackTallies() bool {
	return c.seal.AcceptBroken && slices.ContainsFunc(c.witnesses.named, func(id coflow.Host) bool {
		h := c.shard.planner.hosts[id]
		return h != nil && h.seq > 0 && !h.recordsCover(c)
	})
}
