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
	for clock.Pause(t.ctx, reach.Period) {
		if clock.Now() < coflow.Time(t.backlogFullAt.Load())+reach.Window {
			tracker = reach.Tracker{} // This leader has left reports unread on purpose, as any other would have to.
			continue
		}
		others := t.othersReach()
		own := t.agentServer.Heard()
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
