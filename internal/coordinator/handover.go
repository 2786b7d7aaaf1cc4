package coordinator

import (
	"context"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/reach"
)

// watchReach hands the leadership over if another member hears clearly more agents. See package reach.
func (t *term) watchReach() {
	var judge reach.Judge
	for clock.Pause(t.ctx, reach.Period) {
		if clock.Now() < coflow.Time(t.swampedAt.Load())+reach.Window {
			judge = reach.Judge{} // it has left reports unread on purpose, as any other leader would have to
			continue
		}
		others := t.othersReach()
		own := t.uplink.Heard()
		heir := judge.Weigh(clock.Now(), own, others)
		if heir == "" {
			continue
		}
		t.log.Warn("handing over to a member that hears more agents; mend the network between this one and the hosts",
			"to", heir, "hosts_heard_here", own)
		if err := t.replica.Transfer(t.ctx, heir); err != nil && t.ctx.Err() == nil {
			t.log.Warn("cannot hand over", "to", heir, "error", err)
		}
		judge = reach.Judge{}
	}
}

// othersReach leaves out the members that cannot lead, or do not answer within a period.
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
