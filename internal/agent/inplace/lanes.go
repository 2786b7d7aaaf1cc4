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
	last   lane.State
	terms  lane.Terms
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
	s := lane.State{Moved: t.last.Moved, InBand: true}
	if !t.hasLane() {
		return s
	}
	st := c.State()
	l := c.Lane(t.side)
	seq, total := moved(t.side, st)
	s.Moved = t.origin.offset(seq, total)
	s.Spent, s.Returned = c.Account(t.side)
	if !st.Has(clamp.Gone) {
		s.Ready = s.Moved + coflow.Bytes(l.Ready.Since(seq))
		for stage, limit := range l.Limits {
			s.Limits[stage] = s.Moved + coflow.Bytes(limit.Since(seq))
		}
		s.Segment, s.InBand = l.Segment, c.InBand()
	}
	if uint32(l.Gossip>>32) == uint32(t.claim.ticket.Coflow) {
		s.Busiest = coflow.Bytes(uint32(l.Gossip)) * gossipUnit
	}
	t.last = s
	return s
}

// Gossip is the low half of a coflow's ID, and then its lane.Terms.Busiest in this unit.
const gossipUnit = 1024

func (t *tenure) SetTerms(terms lane.Terms) {
	t.terms = terms
	if cl := t.claim; t.hasLane() {
		cl.busiest = max(cl.busiest, terms.Busiest)
		cl.conn.SetTerms(t.side, terms, uint64(cl.ticket.Coflow)<<32|uint64(min(cl.busiest/gossipUnit, math.MaxUint32)))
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

func (t *tenure) Signal() string { return t.claim.conn.Signal() }

func (t *tenure) Hear(signal string) {
	c := t.claim.conn
	c.Hear(signal)
	if c.obstructed { // No packet shows what has arrived.
		c.Refresh()
	}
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
	c.lookAtLanes()
}

func (c *connection) assignLane(side coflow.Side, t *tenure, st clamp.State) {
	now := c.service.locked.Now()
	c.SetTerms(side, lane.Terms{}, 0)
	if old := c.tenures[side]; old != nil {
		old.notify(now)
		c.tenures[side] = nil
		old.notify(now)
		c.SetTerms(side, lane.Terms{}, 0)
	}
	if c.tenures[side] = t; t != nil {
		seq, total := moved(side, st)
		t.origin = ruler{Start: seq - clamp.Seq(t.last.Moved), Before: total - int64(t.last.Moved)}
		t.SetTerms(t.terms)
		c.inject(prompt)
	}
}

func (c *connection) lookAtLanes() {
	for _, t := range c.tenures {
		if t != nil {
			t.notify(c.service.locked.Now())
		}
	}
}

// Collect implements agent.InPlace.
func (s *Service) Collect() {
	if s.wheel.sweep == 0 || len(s.byNumber) == 0 && !s.kernel.HasRung() {
		return
	}
	s.collectedAt = s.locked.Now()
	s.changed = s.kernel.Changed(s.changed[:0])
	for _, number := range s.changed {
		if conn := s.kernel.Find(number); conn != nil {
			s.watch(conn)
		}
		if c := s.byNumber[number]; c != nil {
			c.noticeChange()
		}
	}
}

// HasSlept implements agent.InPlace.
func (s *Service) HasSlept() bool {
	return len(s.byNumber) > 0 && s.collectedAt < s.kernel.LentUntil() && s.kernel.LentUntil() <= s.locked.Now()
}

// noticeChange does the least that a packet calls for. TCP's probes of a closed window change nothing, and end no rest.
func (c *connection) noticeChange() {
	st := c.State()
	if cl := c.current(); st.Events != c.events || len(c.claims) != 1 || cl == nil || cl.sender != nil && cl.sender.stage == draining {
		c.update()
		return
	}
	if st != c.schedule.seen || c.IsHeld() || c.OwesAck() {
		c.stir()
	}
	c.lookAtLanes()
}
