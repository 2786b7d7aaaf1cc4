package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A kernel grants lanes their bytes between two steps, from a budget that the gate lends it. A lane's bytes pass when
// its TCP chooses, so on either port they count against the capacity once as granted, and again as Arrived.

// A Follower is an Owner that tells a kernel of its flow's rank.
type Follower interface {
	// Ranked gives the ordinary rank, and that of the slice. The rank of a probe cannot be told.
	Ranked(rank lane.Rank, urgent bool, slice lane.Favour)
}

// Follow makes a flow a lane's.
func (g *Gate) Follow(f *Flow, follower Follower) {
	f.follower = follower
	g.hasHadLanes, g.windows.maxOverhead = true, maxLaneOverhead
	g.refresh(f)
}

// followSmallCoflows makes a port with lanes coarse while it carries no small coflow. Its large ones then have longer frames and
// later timers, which halves the agent's wake-ups. Small coflows would wait behind those bursts in the links' queues.
// See journal/decisions/what-a-grant-costs.md.
func (g *Gate) followSmallCoflows(now coflow.Time) {
	if coarse := g.hasHadLanes && now >= g.fineUntil; coarse != g.isCoarse {
		g.isCoarse = coarse
		g.sizeFrames()
	}
}

// tellFollower leaves out probes, which take turns by other rules.
func (g *Gate) tellFollower(f *Flow) {
	rank := f.rank
	if s := &f.state; s.Probed || s.Reserved {
		probed, reserved, overdue := s.Probed, s.Reserved, s.Overdue
		s.Probed, s.Reserved, s.Overdue = false, false, false
		rank = g.terms.Rules.Rank(s)
		s.Probed, s.Reserved, s.Overdue = probed, reserved, overdue
	}
	var slice lane.Favour
	if !f.state.Probed && (f.rank.Level != rank.Level || f.rank.Coflow != rank.Coflow) {
		slice = lane.Favour{Rank: lane.Rank{Level: f.rank.Level, Order: f.rank.Coflow}, Urgent: g.Urgent(f), To: f.Reserved()}
	}
	f.follower.Ranked(lane.Rank{Level: rank.Level, Order: rank.Coflow}, g.terms.Rules.Urgent(rank.Level), slice)
}

// Align says up to which offset a lane has grants that it can use, and what the least is that it can use.
func (g *Gate) Align(f *Flow, granted, segment coflow.Bytes) {
	f.segment = segment
	g.largestSegment = max(g.largestSegment, segment)
	if granted != f.granted {
		f.granted = granted
		g.refresh(f)
	}
}

// LeastAsk is a lane.Terms.LeastAsk. A congested path's window is too short to wait until most of a frame is free in it.
func (g *Gate) LeastAsk(f *Flow) coflow.Bytes {
	if f.OnCongestedPath() || f.IsBottlenecked() {
		return 0
	}
	return g.Frame(f) * 3 / 4
}

// Spent charges a flow n bytes that the kernel has granted. That has taken their tokens itself, and SpentAt books them for the port.
func (g *Gate) Spent(now coflow.Time, f *Flow, n coflow.Bytes) { g.account(now, f, n) }

// SpentAt goes with Spent.
func (g *Gate) SpentAt(d lane.Dated) { g.windows.credit.addAt(d.At, d.Bytes) }

// ArrivedAt is Arrived for bytes that a kernel has dated.
func (g *Gate) ArrivedAt(d lane.Dated) { g.windows.payload.addAt(d.At, d.Bytes) }

// Taken begins a step. It says by how much the kernel has moved the bucket's FreeAt.
func (g *Gate) Taken(now coflow.Time, by [2]time.Duration) {
	g.bucket.free += by[0]
	g.bucket.urgentFree += by[1]
	g.payOverhead(now)
}

// Lend returns what a kernel may do for a need, with no limit on its Window, and the first flow that waits. Held is as for OpensAt.
func (g *Gate) Lend(now coflow.Time, need Need, held coflow.Bytes) (b lane.Budget, first *Flow) {
	unlimited := [2]coflow.Bytes{lane.Unlimited, lane.Unlimited}
	b = lane.Budget{Bar: lane.Last, Frame: [2]coflow.Bytes{g.bulkFrame, g.frame}, Room: unlimited, Window: unlimited}
	first = g.First(need)
	if first != nil {
		b.Bar = lane.Rank{Level: first.rank.Level, Order: first.rank.Coflow}
		if g.terms.Rules.WeightedLevels() { // Ranks alone do not say whose turn it is.
			b.Bar = lane.Rank{}
		}
	}
	if need == NeedGrant {
		k := &g.bucket
		b.Bucket = lane.Bucket{Rate: k.rate, FreeAt: [2]coflow.Time{k.free, k.urgentFree}, Depth: k.depth, Lead: urgentLead, Stretch: k.stretch}
		for urgency, limit := range [2]coflow.Rate{bulkLimit, urgentLimit} {
			b.Room[urgency] = g.windows.room(now, held+g.kept+g.floorCredit, g.limit(now, limit)) - g.floorRoom
		}
	}
	return b, first
}
