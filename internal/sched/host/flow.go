package host

import (
	"errors"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

// A flow is what an Outbound and an Inbound have in common. The two ends keep the same figures, and every message
// brings the other end's up to date.
//
// Invariant: credit is given only for bytes that the sender has, so offset + credit <= ready at the time of a grant.
// A sender's shell may take bytes back after that.
type flow struct {
	Key    coflow.FlowKey
	Peer   coflow.Host
	Owner  any           // for the shell
	Writer coflow.Writer // a sender's shell sets it before the next Step
	Reader coflow.Reader // likewise, if the writer has met one under an earlier agent
	// Metered says that the flow has a lane. The shells call Count and Mark for its bytes.
	Metered bool

	count  counts.Flow
	coflow *hostCoflow
	token  uint64 // of the ticket that it was opened with
	peer   *peer  // nil on the receiving side until a sender has opened the flow
	gated  gate.Flow
	lane   *laneEnd // nil unless the flow is in place
	side   coflow.Side
	index  int  // in flows.all
	ended  bool // the shell has had its last call about the flow

	offset coflow.Bytes // of the next byte to send or receive
	ready  coflow.Bytes // the sender has the bytes below this offset
	want   coflow.Bytes // the sender asks for credit up to this offset
	credit coflow.Bytes // given, and neither used nor returned
	more   bool         // the application has bytes beyond ready, which the sender had no room for
	fin    bool         // ready is the flow's end

	buffered coflow.Bytes // its part of its port's Buffered; see gossip.go

	heard   bool // this agent has had a message from the other end
	missing bool // a Timekeeper has been told that the other end is missing

	readerState readerState
	napping     bool // the flow is making up for its reader's naps
	stalled     bool // the reader is absent or has no room

	// A flow is backlogged while it has bytes to move and nothing but the scheduler holds them back. It counts as moving,
	// and so towards its coflow's width, until a whole review has passed without a backlog.
	// Invariant while the flow is open: backlogged implies recentlyBacklogged, which implies moving.
	backlogged, recentlyBacklogged, moving bool
	isTimed                                bool // its coflow's busyClock counts it

	creditAt     coflow.Time   // since when its credit has lain unused
	backloggedAt coflow.Time   // since when it has been backlogged without a break
	movedAt      coflow.Time   // when its bytes last passed
	lostAt       coflow.Time   // since when its other end has not been heard, or Never
	unanswered   time.Duration // for how long this host has run and waited for an answer, while the flow was unwatched
}

// A Witness is an Owner that wants to know when a flow's other end has come. Its application outlives the agent, and can
// tell the next one that the flow must not wait long for that end. Met may be repeated, and is called as a Shell is.
type Witness interface{ Met() }

func (f *flow) tellMet() {
	if w, ok := f.Owner.(Witness); ok {
		w.Met()
	}
}

// A Timekeeper is an Owner that wants to know for how long a flow's other end has been missing, so that it can tell the
// next agent. Missing is called as a Shell is: once that end has been gone for a while, and with 0 when it is back.
type Timekeeper interface{ Missing(gone time.Duration) }

// tellMissing is called in each review.
func (f *flow) tellMissing(now coflow.Time) {
	missing := now-f.lostAt >= missingAfter
	if missing == f.missing {
		return
	}
	f.missing = missing
	if t, ok := f.Owner.(Timekeeper); ok && missing {
		t.Missing(now - f.lostAt)
	} else if ok {
		t.Missing(0)
	}
}

// MissedBefore says for how long earlier agents have waited for a flow's other end. That counts towards PeerTimeout, but
// for lastChance, unless this agent has heard from that end.
func (h *Host) MissedBefore(now coflow.Time, e end, gone time.Duration) {
	f := e.common()
	f.missing = true
	if !f.heard {
		f.lostAt = min(f.lostAt, now-min(gone, max(h.config.PeerTimeout-lastChance, 0)))
	}
}

// hear notes a message from the flow's other end.
func (f *flow) hear(now coflow.Time) {
	if f.lostAt != coflow.Never {
		p := &f.coflow.ports[f.side]
		if p.regainedAt == nil {
			p.regainedAt = map[coflow.Host]coflow.Time{}
		}
		p.regainedAt[f.Peer] = now
	}
	f.lostAt = coflow.Never
	f.heard = true
}

// timedOut reports whether a flow's other end has been missing for too long. Very many flows on a slow port take longer
// than that to pass the meter, so none is given up while others of its coflow are still coming back from that host.
func (h *Host) timedOut(now coflow.Time, f *flow) bool {
	if f.unanswered >= h.config.PeerTimeout {
		return true
	}
	if now-f.lostAt < h.config.PeerTimeout {
		return false
	}
	at, regained := f.coflow.ports[f.side].regainedAt[f.Peer]
	return !regained || now-at >= min(catchUpGap, h.config.PeerTimeout)
}

// Tenant is the tenant whose flow it is.
func (f *flow) Tenant() coflow.Tenant { return f.coflow.ticket.Tenant }

// A readerState is what a host knows of a flow's receiving application. The sender learns it from the receiver's flags.
//
//	noReader         -> untried  at Attach
//	untried, resting -> reading  when the reader answers that it has read its bytes
//	untried, reading -> resting  when it has left them unread for restingAfter
type readerState uint8

const (
	// noReader is for an inbound flow that has been offered. Such a flow is not at the gate.
	noReader readerState = iota
	// An untried reader has not yet been seen to read. Meanwhile its flow dilutes no other's share of the slice.
	untried
	// A reading reader's flow has its full share.
	reading
	// A resting reader has room, and is not reading. Its flow has no share of the slice.
	resting
)

// An end is an Outbound or an Inbound.
type end interface{ common() *flow }

func (f *flow) common() *flow { return f }

// flows holds one side's flows. They are visited through a slice, since a map's order would make runs differ.
type flows[F end] struct {
	all   []F
	byKey map[coflow.FlowKey]F
}

func newFlows[F end]() flows[F] {
	return flows[F]{byKey: map[coflow.FlowKey]F{}}
}

func (s *flows[F]) add(f F) {
	f.common().index = len(s.all)
	s.all = append(s.all, f)
	s.byKey[f.common().Key] = f
}

func (s *flows[F]) remove(f F) {
	var none F
	i := f.common().index
	last := len(s.all) - 1
	s.all[i] = s.all[last]
	s.all[i].common().index = i
	s.all[last] = none
	s.all = s.all[:last]
	delete(s.byKey, f.common().Key)
}

// each visits every flow, and lets the visitor remove the one that it is given.
func (s *flows[F]) each(visit func(F)) {
	for i := len(s.all) - 1; i >= 0; i-- {
		visit(s.all[i])
	}
}

// flowOpened counts a new flow in its coflow.
func (h *Host) flowOpened(now coflow.Time, c *hostCoflow, side coflow.Side) {
	c.ports[side].Open++
	c.stirredAt = now
	h.markChanged(c)
	h.nextReview = min(h.nextReview, now+gate.ReviewPeriod)
}

// setBacklogged tells the gate whether a flow has a claim to the slice, and in what health.
func (h *Host) setBacklogged(now coflow.Time, f *flow, backlogged bool) {
	grade := gate.Absent
	if backlogged && f.readerState == reading {
		grade = f.peer.Health(now)
		if f.napping { // It may count as backlogged in a nap or not, so it keeps what share it can, and lessens no other's.
			grade = min(grade, h.gates[f.side].Harmless())
		}
	} else if backlogged && f.readerState == untried {
		grade = gate.Faulty
	}
	h.gates[f.side].SetBuffered(&f.gated, f.ready, f.more && !f.fin)
	h.gates[f.side].SetBacklog(now, &f.gated, grade)
	if f.lane != nil && f.readerState == reading {
		f.gated.LaneMoved(f.movedAt)
	}
	if backlogged && !f.backlogged {
		f.backloggedAt = now
		h.boundShare(now, f)
	}
	f.backlogged = backlogged
	h.timeBacklog(now, f, backlogged && !f.ended)
	if backlogged {
		f.recentlyBacklogged = true
		h.setMoving(now, f, true)
	}
}

// needsPing reports whether a flow's peer has gone silent, and the flow is unwatched or lessens other flows' shares of the slice.
func (h *Host) needsPing(now coflow.Time, f *flow) bool {
	if f.unwatched() || f.mustNoticePause() {
		return f.peer.Quiet(now)
	}
	return f.backlogged && f.readerState == reading && h.terms.Rules.Promises() && f.peer.NeedsPing(now)
}

// unwatched reports whether a flow has a link and has outlived its coflow. A frozen agent keeps its links up, and no leader
// will abandon that coflow, so the flow itself must notice.
func (f *flow) unwatched() bool {
	return f.coflow.state.Finished() && f.peer != nil && f.lostAt == coflow.Never
}

// setMoving keeps count of the flows that make up a coflow's width. A pipelined flow, whose backlog comes and goes, is
// one of them, and an idle tunnel is not.
func (h *Host) setMoving(now coflow.Time, f *flow, moving bool) {
	if f.moving == moving {
		return
	}
	f.moving = moving
	p := &f.coflow.ports[f.side]
	if moving {
		p.Backlogged++
	} else {
		p.Backlogged--
	}
	if c := f.coflow; c.burst != nil && c.burst.Moving(f.side, f.Peer, moving) {
		h.placeInferred(now, c, c.attained())
	}
	if p.Backlogged <= 1 || p.gated.Queue() > 0 {
		h.markRankChanged(now, f.coflow)
	} else {
		h.markChanged(f.coflow)
	}
}

// reviewFlow adds a flow to its coflow's figures of this review.
func (h *Host) reviewFlow(now coflow.Time, f *flow) {
	h.reviewCrossing(now, f)
	f.tellMissing(now)
	f.unanswered += gate.ReviewPeriod
	if !f.unwatched() || f.peer.Silence(now) < gate.ReviewPeriod {
		f.unanswered = 0
	}
	h.setMoving(now, f, f.recentlyBacklogged || f.backlogged)
	f.recentlyBacklogged = f.backlogged
	p := &f.coflow.ports[f.side]
	p.waiting = p.waiting || f.backlogged && now-f.backloggedAt >= longWait
	if b := f.coflow.burst; b != nil && f.isStarved(now) {
		b.Waiting()
	}
	if f.stalled {
		p.stalling++
	}
}

func (h *Host) grant(now coflow.Time, f *flow, n coflow.Bytes) {
	h.charge(now, f, n, (*gate.Gate).Grant)
}

// charge charges n bytes to a flow at its gate, and tells the leader if that demotes its coflow.
func (h *Host) charge(now coflow.Time, f *flow, n coflow.Bytes, as func(*gate.Gate, coflow.Time, *gate.Flow, coflow.Bytes)) {
	gated := &f.coflow.ports[f.side].gated
	queue := gated.Queue()
	as(h.gates[f.side], now, &f.gated, n)
	if gated.Queue() != queue {
		h.markRankChanged(now, f.coflow)
	}
}

// advance takes a flow past bytes that have been sent or received.
func (h *Host) advance(now coflow.Time, f *flow, n coflow.Bytes) {
	f.gated.Moved(n)
	if f.readerState == resting {
		f.gated.Unread(n)
	}
	f.movedAt = now
	f.coflow.stirredAt = now
	f.creditAt = now
	p := &f.coflow.ports[f.side]
	f.offset += n
	f.credit -= n
	p.Largest = max(p.Largest, f.offset)
	h.moved[f.side] += n
	if f.side == coflow.Ingress && f.Key.Coflow.Standing() {
		f.coflow.untold += n
	}
	if f.crossesUplink() {
		h.rack.crossed[f.side] += n
	}
	if b := f.coflow.burst; b != nil {
		b.Passed(now, f.side, n)
	}
	h.markPassed(f, n)
}

// addService adds to what a coflow has moved through a port.
func (c *hostCoflow) addService(side coflow.Side, n coflow.Bytes) {
	c.ports[side].Bytes += n
	c.grown[side] = true
}

// flowClosed takes an ended flow away from its gate and its coflow, and remembers how it ended.
func (h *Host) flowClosed(now coflow.Time, f *flow, err error) {
	h.setMoving(now, f, false)
	h.timeBacklog(now, f, false)
	h.setBuffered(now, f, 0)
	if f.gated.Joined() {
		h.gates[f.side].Leave(now, &f.gated)
	}
	f.ended = true
	f.hurryMark(err)
	p := &f.coflow.ports[f.side]
	p.outcomes.add(f.Key, outcome{peer: f.Peer, writer: f.Writer, size: f.offset, err: err})
	if err != nil && !errors.Is(err, ErrDuplicateFlow) { // A refused duplicate says nothing of the attempt itself.
		h.noteRetry(now, f, wire.Failed)
	}
	p.Open--
	f.coflow.stirredAt = now
	if err == nil {
		p.Finished++
		f.coflow.markRead(f.movedAt)
	}
	h.markChanged(f.coflow)
	if p.Open == 0 && f.side == coflow.Ingress { // This may be what completes the coflow.
		h.reportBy(h.pace.Drained(now, now-f.coflow.since))
	}
	if f.Key.Flow >= coflow.FirstTunnelFlow {
		h.reportIfOver(now, f.coflow)
	}
}
