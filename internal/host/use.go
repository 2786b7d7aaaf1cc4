package host

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// linger is how long an ended coflow is remembered, and how long one end of a late retry waits for the other.
	linger = 5 * time.Second
	// retryWindow is how long after a coflow has completed here a flow of it may still be retried.
	retryWindow = 5 * time.Minute
)

// longWait is how long a backlog must last to show that a flow waits for the network, and not for its programs.
const longWait = 500 * time.Millisecond

// A use is one coflow on this host. It lasts until the leader says that the coflow's end is durable.
type use struct {
	id           coflow.ID
	ticket       coflow.Ticket
	ticketed     bool // false while only a peer has mentioned it
	ports        [2]portUse
	since        coflow.Time
	holds        int
	earlier      coflow.Bytes // delivered by this agent's predecessors, as far as readers have proved it
	spent        coflow.Bytes // of those and of this agent's own, the ones that no reader can prove to a successor
	busiestHeard coflow.Bytes // from peers
	acks         useAcks
	recalled     []wire.SavedCount // what this agent's predecessors saved, the oldest first
	flagged      bool              // the leader has been told at once that it may be wide
	changed      bool              // since the last report
	grown        [2]bool           // likewise, but only its count on a side
	forgetful    bool              // some of its received flows are no longer among the outcomes
	progress

	terms     wire.CoflowTerms // the leader's latest, if they have a Factor
	seal      *coflow.Seal
	state     coflow.State
	endedAt   coflow.Time
	stirredAt coflow.Time // when it ended, or last took a retry after that; for a standing coflow, when it was last in use
	told      bool        // the shell, of the end
}

type portUse struct {
	wire.PortUse
	gated    gate.Coflow
	past     outcomes
	stalling uint32 // counts Stalled afresh during a review
	waiting  bool   // likewise
}

func (h *Host) use(now coflow.Time, id coflow.ID) *use {
	u := h.uses[id]
	if u == nil {
		u = &use{id: id, since: now, progress: progress{readAt: now}}
		h.uses[id], h.order = u, append(h.order, u)
		h.nextReview = min(h.nextReview, now+gate.ReviewPeriod)
		h.touch(u)
	}
	if id.Standing() {
		u.stirredAt = now
	}
	return u
}

func (h *Host) ticketedUse(now coflow.Time, t coflow.Ticket) *use {
	u := h.use(now, t.Coflow)
	if !u.ticketed {
		u.ticket, u.ticketed = t, true
		for side, g := range h.gates {
			u.ports[side].gated = g.NewCoflow(now, t)
		}
	}
	return u
}

// admitInbound says why a flow may not come in, if there is a reason.
func (h *Host) admitInbound(now coflow.Time, u *use, key coflow.FlowKey) error {
	switch past, _ := u.ports[coflow.Ingress].past.find(key); {
	case past.err != nil:
		return fmt.Errorf("%v: %w", key, past.err)
	case u.state.Ended() && !u.takeRetry(now, key):
		return fmt.Errorf("%v: %w", key, u.endError())
	}
	return h.admit(u, key, coflow.Ingress, len(h.inbound.all))
}

// admitOutbound says why a flow may not go out, if there is a reason.
func (h *Host) admitOutbound(now coflow.Time, out *Outbound) error {
	if out.use.state.Ended() && !out.use.takeRetry(now, out.Key) && !h.awaitsDone(now, out) {
		return fmt.Errorf("%v: %w", out.Key, out.use.endError())
	}
	return h.admit(out.use, out.Key, coflow.Egress, len(h.outbound.all))
}

// admit has the reasons that hold on either side, which has so many flows open.
func (h *Host) admit(u *use, key coflow.FlowKey, side coflow.Side, open int) error {
	_, known := u.ports[side].past.find(key)
	var err error
	switch {
	case known:
		err = ErrDuplicateFlow
	case !u.allows(key.Flow):
		err = ErrNotSealed
	case open >= h.config.MaxFlows:
		err = fmt.Errorf("%w open; try again when some have finished", ErrTooManyFlows)
	case h.sated(u):
		err = fmt.Errorf("%w to remember for this tenant; try again when some of its coflows have ended", ErrTooManyFlows)
	default:
		return nil
	}
	return fmt.Errorf("%v: %w", key, err)
}

func (u *use) endError() error { return fmt.Errorf("%w: it is %v", ErrCoflowEnded, u.state) }

func (u *use) allows(id coflow.FlowID) bool {
	return u.seal == nil || u.seal.Flows.Has(id) || u.seal.Tunnels && id >= coflow.FirstTunnelFlow
}

// Hold says that this host takes tunnels for a coflow, which then cannot complete until Release.
func (h *Host) Hold(now coflow.Time, t coflow.Ticket) error {
	u := h.ticketedUse(now, t)
	switch {
	case u.state.Ended():
		return fmt.Errorf("coflow %d: %w", u.id, u.endError())
	case u.seal != nil:
		return fmt.Errorf("coflow %d takes no more tunnels: %w", u.id, ErrNotSealed)
	}
	u.holds++
	h.touchSoon(now, u)
	return nil
}

// Release undoes one Hold.
func (h *Host) Release(now coflow.Time, id coflow.ID) {
	if u := h.uses[id]; u != nil && u.holds > 0 {
		u.holds--
		h.touch(u)
		h.reportIfOver(now, u)
	}
}

func (h *Host) opened(now coflow.Time, u *use, side coflow.Side) {
	u.ports[side].Open++
	h.touch(u)
	h.nextReview = min(h.nextReview, now+gate.ReviewPeriod)
}

func (h *Host) backlog(now coflow.Time, f *flow, backlogged bool) {
	health := gate.Absent
	if backlogged && f.readerState == reading {
		health = f.peer.health(now)
	} else if backlogged && f.readerState == untried {
		health = gate.Faulty
	}
	h.gates[f.side].Holds(&f.gated, f.ready, f.more && !f.fin)
	h.gates[f.side].Backlog(now, &f.gated, health)
	if backlogged && !f.backlogged {
		f.backloggedAt = now
	}
	f.backlogged = backlogged
	if backlogged {
		f.stirred = true
		h.setMoving(now, f, true)
	}
}

// setMoving keeps count of the flows that make up a coflow's width. A pipelined flow, whose backlog comes and goes, is
// one of them, and an idle tunnel is not.
func (h *Host) setMoving(now coflow.Time, f *flow, moving bool) {
	if f.moving == moving {
		return
	}
	f.moving = moving
	p := &f.use.ports[f.side]
	if moving {
		p.Backlogged++
	} else {
		p.Backlogged--
	}
	if p.Backlogged <= 1 || p.gated.Queue() > 0 {
		h.touchSoon(now, f.use)
	} else {
		h.touch(f.use)
	}
}

func (h *Host) reviewFlow(now coflow.Time, f *flow) {
	h.setMoving(now, f, f.stirred || f.backlogged)
	f.stirred = f.backlogged
	p := &f.use.ports[f.side]
	p.waiting = p.waiting || f.backlogged && now-f.backloggedAt >= longWait
	if f.stalled {
		p.stalling++
	}
}

func (h *Host) grant(now coflow.Time, f *flow, n coflow.Bytes) {
	gated := &f.use.ports[f.side].gated
	queue := gated.Queue()
	h.gates[f.side].Grant(now, &f.gated, n)
	if gated.Queue() != queue {
		h.touchSoon(now, f.use)
	}
}

// move takes a flow past bytes that have been sent or received.
func (h *Host) move(now coflow.Time, f *flow, n coflow.Bytes) {
	f.gated.Moved(n)
	if f.readerState == resting {
		f.gated.Unread(n)
	}
	f.movedAt, f.creditAt = now, now
	p := &f.use.ports[f.side]
	f.offset, f.credit = f.offset+n, f.credit-n
	p.Largest = max(p.Largest, f.offset)
	h.moved[f.side] += n
}

// count adds to a coflow's attained service.
func (u *use) count(side coflow.Side, n coflow.Bytes) {
	u.ports[side].Bytes += n
	u.grown[side] = true
}

func (h *Host) closed(now coflow.Time, f *flow, err error) {
	h.setMoving(now, f, false)
	if f.gated.Joined() {
		h.gates[f.side].Leave(now, &f.gated)
	}
	f.ended = true
	p := &f.use.ports[f.side]
	p.past.add(f.Key, outcome{peer: f.Peer, writer: f.Writer, size: f.offset, err: err})
	if err != nil && !errors.Is(err, ErrDuplicateFlow) { // A refused duplicate says nothing of the attempt itself.
		h.noteRetry(now, f, wire.Failed)
	}
	p.Open--
	if err == nil {
		p.Finished++
		f.use.read(f.movedAt)
	}
	h.touch(f.use)
	if p.Open == 0 && f.side == coflow.Ingress { // this may be what completes the coflow
		h.reportBy(h.pace.Urgent(now))
	}
	if f.Key.Flow >= coflow.FirstTunnelFlow {
		h.reportIfOver(now, f.use)
	}
}

// hear acts on a lease's news.
func (h *Host) hear(now coflow.Time, l *wire.Lease) {
	for _, t := range l.Tenants {
		h.weights[t.Tenant] = t.Weight
	}
	for _, c := range l.Coflows {
		if u := h.uses[c.Coflow]; u != nil {
			u.terms = c
		}
	}
	for _, s := range l.Sealed {
		if u := h.uses[s.Coflow]; u != nil && u.seal == nil {
			u.seal = &coflow.Seal{Flows: slices.Clone(s.Seal.Flows), Tunnels: s.Seal.Tunnels}
			h.failFlows(now, u, ErrNotSealed, func(f *flow) bool { return !u.allows(f.Key.Flow) })
			h.shell.Sealed(u.id, *u.seal)
		}
	}
	for _, e := range l.Ended {
		if u := h.uses[e.Coflow]; u != nil && !u.state.Ended() && e.State.Ended() {
			h.dropAcks(u)
			u.state, u.endedAt, u.stirredAt = e.State, now, now
			u.terms.Rates = [2]coflow.Rate{}
			h.nextReview = min(h.nextReview, now+gate.ReviewPeriod)
			h.wrapUp(now, u)
		}
	}
}

// takeRetry lets a later attempt into a coflow that is complete. A task can die after its reader has acknowledged a
// flow, and the coflow can complete before the job has noticed. The task's successor must still get its bytes.
func (u *use) takeRetry(now coflow.Time, key coflow.FlowKey) bool {
	if u.state != coflow.Complete || key.Attempt == 0 || now >= u.endedAt+retryWindow {
		return false
	}
	u.stirredAt = now
	u.told = false
	return true
}

// awaitsDone reports whether a flow's coflow has completed, and the flow may lack only its Done.
func (h *Host) awaitsDone(now coflow.Time, out *Outbound) bool {
	return out.use.state == coflow.Complete && now < out.use.endedAt+h.config.PeerTimeout && (out.fin || out.takenOver)
}

// outlives reports whether a flow goes on although its coflow has ended. It is for the receiver to give a retry up.
func (h *Host) outlives(now coflow.Time, f *flow) bool {
	retry := f.use.state == coflow.Complete && f.Key.Attempt > 0
	if in, receiving := f.gated.Owner.(*Inbound); receiving {
		return retry && (in.reader && in.opened || now < f.use.stirredAt+linger)
	}
	return retry || h.awaitsDone(now, f.gated.Owner.(*Outbound))
}

// receiving also counts readers whose flows have not been opened yet.
func (u *use) receiving() bool {
	p := &u.ports[coflow.Ingress]
	return p.Open > 0 || len(p.gated.Flows()) > 0
}

// wrapUp ends an ended coflow's flows, but for those that outlive it. It reports whether none is left.
func (h *Host) wrapUp(now coflow.Time, u *use) bool {
	if u.ports[coflow.Egress].Open > 0 || u.receiving() {
		h.failFlows(now, u, u.endError(), func(f *flow) bool { return !h.outlives(now, f) })
	}
	empty := u.ports[coflow.Egress].Open == 0 && !u.receiving()
	if empty && !u.told {
		u.told = true
		h.shell.Ended(u.id, u.state)
	}
	return empty
}

func (h *Host) failFlows(now coflow.Time, u *use, err error, chosen func(*flow) bool) {
	if u.ports[coflow.Egress].Open > 0 {
		h.outbound.each(func(out *Outbound) {
			if out.use == u && chosen(&out.flow) {
				h.failOutbound(now, out, err)
			}
		})
	}
	if u.receiving() {
		h.inbound.each(func(in *Inbound) {
			if in.use == u && chosen(&in.flow) {
				h.failInbound(now, in, err)
			}
		})
	}
}

// reviewUses forgets ended coflows.
func (h *Host) reviewUses(now coflow.Time) {
	h.order = slices.DeleteFunc(h.order, func(u *use) bool {
		for side := range u.ports {
			p := &u.ports[side]
			to := p.gated.ThrottledTo()
			if p.Stalled != p.stalling || (p.ThrottledTo == 0) != (to == 0) { // how far can wait until it next moves
				h.touch(u)
			}
			p.Stalled, p.ThrottledTo, p.stalling = p.stalling, to, 0
			p.Waiting, p.waiting = p.waiting, false
		}
		if u.id.Standing() {
			return h.forgetStanding(now, u)
		}
		if !u.state.Ended() {
			return false
		}
		empty := h.wrapUp(now, u)
		if !empty || now < u.stirredAt+linger {
			return false
		}
		h.keepDeliveries(u)
		delete(h.uses, u.id)
		return true
	})
	h.forgetOutcomes()
}

// forgetStanding forgets a standing coflow that has been out of use for a while, since no leader will ever end it.
func (h *Host) forgetStanding(now coflow.Time, u *use) (forgotten bool) {
	in, out := &u.ports[coflow.Ingress], &u.ports[coflow.Egress]
	if u.holds > 0 || in.Open+out.Open > 0 || len(in.gated.Flows()) > 0 {
		u.stirredAt = now
	}
	if now < u.stirredAt+linger {
		return false
	}
	delete(h.uses, u.id)
	return true
}
