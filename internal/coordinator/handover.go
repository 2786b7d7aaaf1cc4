package coordinator

import (
	"context"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// watchReach hands the leadership over if another member hears clearly more agents. See package reach.
func (t *term) watchReach() {
	var tracker reach.Tracker
	var own int
	for t.awaitComparison(tracker.Due(clock.Now()), own) {
		if clock.Now() < coflow.Time(t.backlogFullAt.Load())+reach.Window {
			tracker, own = reach.Tracker{}, 0 // This leader has left reports unread on purpose, as any other would have to.
			continue
		}
		others := t.othersReach()
		own = t.agentServer.Heard()
		successor := tracker.Successor(clock.Now(), own, others)
		if successor == "" {
			continue
		}
		t.log.Warn("handing over to a member that hears more agents; mend the network between this one and the hosts",
			"to", successor, "hosts_heard_here", own)
		if err := t.replica.Transfer(t.ctx, successor); err != nil && t.ctx.Err() == nil {
			t.log.Warn("cannot hand over", "to", successor, "error", err)
		}
		tracker = reach.Tracker{}
	}
}

// awaitComparison returns sooner than it is due if this leader has lost many of the hosts that it heard at the last.
// It reports whether the term goes on.
func (t *term) awaitComparison(due coflow.Time, heard int) bool {
	for clock.Pause(t.ctx, min(due-clock.Now(), reach.Period/5)) {
		if clock.Now() >= due || reach.ClearlyFewer(t.agentServer.Heard(), heard) {
			return true
		}
	}
	return false
}

// othersReach counts the hosts that each other member hears. It leaves out members that cannot lead or do not answer in time.
func (t *term) othersReach() (counts []reach.Count) {
	ctx, cancel := context.WithTimeout(t.ctx, reach.Period)
	defer cancel()
	for _, m := range t.showMembers(ctx) {
		if m.Name != t.node.Self.Name && m.Problem == "" {
			counts = append(counts, reach.Count{Member: m.Name, Hosts: int(m.HostsHeard)})
		}
	}
	return counts
}
