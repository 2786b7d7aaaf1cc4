package inplace

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A connection has one lane each way, and the flows of its claims have that in turn, the oldest first.

// A tenure is one flow's use of a lane. It implements lane.Lane.
type tenure struct {
	claim  *claim
	side   coflow.Side
	notify func(now coflow.Time) // This has the core look.
	origin ruler                 // This is where the lane stood when the flow got it.
	moved  coflow.Bytes
	seen   sighting
	terms  lane.Terms
}

// A sighting is all that a look at a lane depends on.
type sighting struct {
	clamp.LaneState
	moved        clamp.Seq
	inBand, gone bool
}

func (c *connection) sight(side coflow.Side, st clamp.State) sighting {
	seq, _ := moved(side, st)
	return sighting{c.Lane(side), seq, c.InBand() || c.isPairing(), st.Has(clamp.Gone)}
}

func (t *tenure) Number() uint32 { return t.claim.conn.Number }

func (t *tenure) hasLane() bool { return t.claim.conn.tenures[t.side] == t }

// moved returns how far a lane has come, and about how many bytes that stands for.
func moved(side coflow.Side, st clamp.State) (clamp.Seq, int64) {
	if side == coflow.Ingress {
		return st.Received, st.ReceivedTotal
	}
	return clamp.Earlier(st.Sent, st.Written), st.AckedTotal
}

func (t *tenure) seq(offset coflow.Bytes) clamp.Seq { return t.origin.Start + clamp.Seq(offset) }

func (t *tenure) Look() lane.State {
	c := t.claim.conn
	s := lane.State{Moved: t.moved, InBand: true}
	if !t.hasLane() {
		return s
	}
	st := c.State()
	l := c.sight(t.side, st)
	seq, total := moved(t.side, st)
	s.Moved = t.origin.offset(seq, total)
	s.Spent, s.Returned = c.Account(t.side)
	c.service.stats.KernelGranted += s.Spent
	if !l.gone {
		s.Ready = s.Moved + coflow.Bytes(l.Ready.Since(seq))
		for stage, limit := range l.Limits {
			s.Limits[stage] = s.Moved + coflow.Bytes(limit.Since(seq))
		}
		s.FloorUntil = l.FloorUntil
		s.Segment, s.Unit, s.InBand, s.Key = l.Segment, l.Unit, l.inBand, l.TheirKey
	}
	if uint32(l.Gossip>>32) == uint32(t.claim.ticket.Coflow) {
		s.Busiest = coflow.Bytes(uint32(l.Gossip)) * gossipUnit
	}
	l.HasAccount = false
	t.moved, t.seen = s.Moved, l
	return s
}

// Gossip is the low half of a coflow's ID, and then its lane.Terms.Busiest in this unit.
const gossipUnit = 1024

func (t *tenure) SetTerms(terms lane.Terms) {
	becomesEligible := t.side == coflow.Egress && terms.Minimum && !t.terms.Minimum
	t.terms = terms
	if cl := t.claim; t.hasLane() {
		if becomesEligible && standsStill(cl.conn.State()) { // Its TCP may not probe again for minutes.
			cl.conn.inject(prompt)
		}
		if cl.isUnclaimed() || terms.Busiest > cl.busiest { // Only an inferred coflow's figure can fall.
			cl.busiest = terms.Busiest
		}
		cl.conn.SetTerms(t.side, terms, t.origin.Start, uint64(cl.ticket.Coflow)<<32|uint64(min(cl.busiest/gossipUnit, math.MaxUint32)))
	}
}

func (t *tenure) Raise(s lane.Stage, from, to coflow.Bytes) bool {
	c := t.claim.conn
	c.inject(prompt)
	return t.hasLane() && c.Raise(s, t.seq(from), t.seq(to))
}

func (t *tenure) Return(to coflow.Bytes) coflow.Bytes {
	if !t.hasLane() {
		return 0
	}
	t.claim.conn.inject(narrowSendWindow)
	return t.claim.conn.Return(t.seq(to))
}

func (t *tenure) DateGrants(dates []lane.Dated, n coflow.Bytes) []lane.Dated {
	return t.claim.conn.DateGrants(dates, t.side, n)
}

func (t *tenure) Signal() string { return t.claim.conn.Signal() }

func (t *tenure) Hear(signal string) (isNews bool) {
	c := t.claim.conn
	isNews = c.Hear(signal)
	if isNews && c.InBand() {
		c.inject(pingPeer) // The kernels' own signals may no longer get through.
	}
	if c.obstructed { // No packet shows what has arrived.
		c.Refresh()
	}
	return isNews
}

// assignLanes gives each lane to the oldest flow that has bytes to come, and has the core look at both.
func (c *connection) assignLanes(st clamp.State) {
	var next [2]*tenure
	settled := false
	for _, cl := range c.claims {
		if s := cl.sender; s != nil && s.flow != nil && s.stage != finished && !settled {
			next[coflow.Egress] = &s.flow.tenure
			settled = s.stage == open || cl.sentOffset(st.Sent, st) < cl.Size
		}
		if r := cl.receiver; r != nil && !r.finished && next[coflow.Ingress] == nil {
			next[coflow.Ingress] = &r.tenure
		}
	}
	for side, t := range next {
		if t != c.tenures[side] {
			c.assignLane(coflow.Side(side), t, st)
		}
	}
	c.nameOwner()
	c.lookAtLanes(st)
}

func (c *connection) assignLane(side coflow.Side, t *tenure, st clamp.State) {
	now := c.service.locked.Now()
	c.SetTerms(side, lane.Terms{}, 0, 0)
	if old := c.tenures[side]; old != nil {
		old.notify(now)
		c.tenures[side] = nil
		old.notify(now)
		c.SetTerms(side, lane.Terms{}, 0, 0)
	}
	c.tenures[side] = t
	if t != nil {
		seq, total := moved(side, st)
		t.origin = ruler{Start: seq - clamp.Seq(t.moved), Before: total - int64(t.moved)}
		t.seen = sighting{}
		t.SetTerms(t.terms)
		c.inject(prompt)
	}
}

func (c *connection) lookAtLanes(st clamp.State) {
	for _, t := range c.tenures {
		if t != nil && t.seen != c.sight(t.side, st) {
			t.notify(c.service.locked.Now())
		}
	}
}

// Collect implements agent.InPlace.
func (s *Service) Collect() {
	if s.billing.isOpen {
		defer s.commitBills()
	}
	if s.external != nil {
		s.external.collect()
	}
	if s.wheel.sweep == 0 || len(s.byNumber) == 0 && s.kept.isEmpty() && !s.kernel.HasRung() {
		return
	}
	s.collectedAt = s.locked.Now()
	if s.collectedAt-s.renewedAt > 2*sweepPeriod { // No sweep has come yet, if the agent has slept or has had no connection.
		s.renewHeartbeat()
	}
	s.changed = s.kernel.Changed(s.changed[:0])
	for _, number := range s.changed {
		if conn := s.kernel.Find(number); conn != nil {
			s.watch(conn)
		}
		s.noticeKept(number)
		if c := s.byNumber[number]; c != nil {
			c.noticeChange()
		}
	}
}

// HasSlept implements agent.InPlace.
func (s *Service) HasSlept() bool {
	return len(s.byNumber) > 0 && s.collectedAt < s.kernel.LentUntil() && s.kernel.LentUntil() <= s.locked.Now()
}

// noticeChange does the least that a packet calls for.
func (c *connection) noticeChange() {
	if c.AwaitsPrompt() {
		c.inject(prompt)
	}
	st := c.State()
	if st.Events != c.events || !c.isSettled() {
		c.update()
		return
	}
	if c.schedule.dozes || c.IsHeld() || c.OwesAck() {
		c.stir()
	}
	if c.hasSpans() && c.service.locked.Now() >= c.countAt {
		c.count()
	}
	c.noteSending(st)
	c.lookAtLanes(st)
}
