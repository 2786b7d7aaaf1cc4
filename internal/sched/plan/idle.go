package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A coflow is abandoned once no flow has opened, moved or finished for its idle time-out. A flow also moves while its
// reader works through a buffer. That time runs on across failovers: checkpoints say how much of it has passed, and full
// reports say how long each host has seen nothing, in case the coflow has stirred since. Time without a leader does not count,
// nor does time in which its checkpoints are late. A silent host puts the time-out off (silence.go).

// sealGrace follows the time-out of a coflow that has no seal.
// A log that was refusing the job's seal until then has also refused the checkpoint which is
// made at that moment. This is long enough to notice that, and for the job to try again afterwards.
const sealGrace = LateSave + 3*housekeepingPeriod

// Idleness is how long leaders have seen a coflow do nothing.
type Idleness struct {
	Version uint64 // Of two, the one with the higher version holds.
	For     time.Duration
	Sealed  bool // The coflow had its seal by then.
}

// hasStirred reports whether a flow has opened, moved or ended between two reports. The other figures also change with
// what other coflows do.
func hasStirred(before, after *[2]wire.PortCoflow) bool {
	for side := range after {
		was, is := &before[side], &after[side]
		if is.Bytes != was.Bytes || is.Open != was.Open || is.Finished != was.Finished {
			return true
		}
	}
	return false
}

func (c *activeCoflow) failIfAbandoned(now coflow.Time) {
	// Only a baseline policy may starve a coflow, and a starved one is backlogged at both ends. Any other backlog that does
	// not move has a frozen agent at one end, which stops counting after hostTimeout.
	if !c.shard.planner.rules.Promises() && c.moving[coflow.Egress] > 0 && c.moving[coflow.Ingress] > 0 {
		c.activeAt = now
	}
	// A slow coflow's rows are seconds apart in a large cluster, but its watermarks are not. A new leader's watermarks rise from old news.
	// Of what moved behind a cut, a host whose agent has since restarted has only the watermarks.
	if service := c.service(); service != c.lastService {
		c.lastService = service
		if p := c.shard.planner; p.hasJustHadReturn(now) || p.heartbeat() == wire.MaxReportGap && (!c.inherited || now >= p.startedAt+ackGracePeriod) {
			c.activeAt = now
		}
	}
	limit := cmp.Or(c.idle, c.shard.planner.idle)
	c.noteIdleness(now, limit)
	patience := limit
	if c.seal == nil {
		patience += sealGrace
	}
	awaitsReports := c.inherited && now < c.shard.planner.startedAt+ackGracePeriod
	if c.shard.planner.awaitsHidden {
		patience += DeadAfter
	}
	if limit > 0 && now-c.activeAt >= patience && !awaitsReports && !c.mayHaveStirredUntold(now, patience) {
		c.judge(now, true)
		c.end(coflow.Failed, fmt.Sprintf("abandoned: no flow was seen to open, move or finish for %v%s", limit, c.whyAbandoned(now)))
	}
}

// mayHaveStirredUntold reports whether a row of the coflow may be waiting for its turn on some host. A tenant that is always
// beyond its rate puts the time-out off by no more than marksPatience.
func (c *activeCoflow) mayHaveStirredUntold(now coflow.Time, limit time.Duration) bool {
	if now-c.activeAt >= limit+c.shard.planner.marksPatience() {
		return false
	}
	for hc := range c.hosts.all {
		if hc.open() > 0 && slices.Contains(hc.host.moreAcks, c.ticket.Tenant) {
			return true
		}
	}
	return false
}

// noteIdleness has the idle time saved when it has fallen, or has grown by a quarter of what this leader has seen of it.
// So most of every term counts, and a coflow that rests for a day costs only a few dozen rows.
// Rows come closer together near the limit, since in a quiet cluster only they show that the log has stopped.
func (c *activeCoflow) noteIdleness(now coflow.Time, limit time.Duration) {
	idle := now - c.activeAt
	step := min(idle, now-c.admittedAt) / 4
	if idle < limit {
		step = min(step, (limit-idle)/2)
	}
	step = max(step, housekeepingPeriod)
	timesOut := c.savedIdleness.For < limit && idle >= limit
	if idle >= c.savedIdleness.For && idle < c.savedIdleness.For+step && !timesOut {
		return
	}
	c.savedIdleness = Idleness{c.savedIdleness.Version + 1, idle.Truncate(housekeepingPeriod), c.seal != nil}
	c.unsaved = true
}
