package host

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
	"github.com/shufflefair/shufflefair/internal/sched/host/burst"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

// A hostCoflow is one coflow's state on this host. It is made when a client or a peer first mentions the coflow, and
// lasts until linger after the leader has said that the coflow's end is durable.
type hostCoflow struct {
	id           coflow.ID
	ticket       coflow.Ticket
	ticketed     bool          // false while only a peer has mentioned the coflow, and ticket has no more than its tenant
	since        coflow.Time   // when it was first mentioned
	ports        [2]portCoflow // by side
	holds        int           // calls of Hold that have not been released
	receipts     int           // that have been sent to its home
	busiestKnown coflow.Bytes  // see gossip.go
	acks         acklog.Coflow
	restored     map[uint32]coflow.FlowSet // by attempt: the flows that an earlier agent has received, with proved sizes
	tally        keptTally
	closing      closing
	counts       counts.Coflow
	burst        *burst.Tracker // nil unless the coflow is inferred, and has its ticket
	untold       coflow.Bytes   // what a standing coflow has received since the last review
	source       coflow.Source  // of an inferred coflow
	busy         busyClock
	progress

	// These fields are for reports.
	stirredAt    coflow.Time // when one of its flows last opened, moved or ended
	stirred      bool        // see wire.HostCoflow.Stirred
	changed      bool        // it belongs in the next report
	grown        [2]bool     // by side: its count has grown since it was last reported
	told         toldRow
	widthFlagged bool // the leader has been told at once that it may be wide

	// These fields come from leases.
	terms wire.CoflowTerms // the latest, or none if their Factor is 0
	seal  *coflow.Seal     // or nil
	state coflow.State     // Unknown until it has ended

	doubtedUntil  coflow.Time // see doubt.go; 0 if no flow has waited
	sealedBehind  bool        // The seal came while orders were unread. See DelaySeals.
	awaitedOrders int         // see AwaitOrder

	endedAt      coflow.Time
	activeAt     coflow.Time // when it ended or last took a late retry; for a standing coflow, when it was last in use
	endAnnounced bool        // Shell.Ended has been called
	outlived     bool        // A retry has gone on after its completion, under this agent or an earlier one.
}

// A portCoflow is one coflow's state on one of the host's ports.
type portCoflow struct {
	wire.PortCoflow // as it is reported
	gated           gate.Coflow
	outcomes        outcomes
	regainedAt      map[coflow.Host]coflow.Time // when a flow that had lost that peer last heard from it again

	// During a review these two gather the next values of Stalled and Waiting.
	stalling uint32
	waiting  bool
}

// coflowOf finds or adds a coflow.
func (h *Host) coflowOf(now coflow.Time, id coflow.ID) *hostCoflow {
	c := h.coflowsByID[id]
	if c == nil {
		c = &hostCoflow{id: id, since: now, progress: progress{readAt: now}}
		c.counts = counts.NewCoflow(id, &c.ticket)
		c.state = h.closed.stateOf(id)
		c.tally.wholeSince = h.talliesWholeSince
		h.coflowsByID[id] = c
		h.coflows = append(h.coflows, c)
		h.nextReview = min(h.nextReview, now+gate.ReviewPeriod)
		h.markChanged(c)
	}
	if id.Standing() {
		c.activeAt = now
	}
	return c
}

// A tenant may have as many coflows on a host as it leaves of coflowsPool, and at least coflowsReserve. Admission does not
// bound them, since tickets outlast their coflows.
const coflowsPool, coflowsReserve = 100_000, 1000

// AdmitCoflow returns the reason why a tenant may not bring a coflow to this host, or nil.
func (h *Host) AdmitCoflow(id coflow.ID, tenant coflow.Tenant) error {
	if len(h.coflows) < coflowsPool/2 || h.coflowsByID[id] != nil {
		return nil
	}
	if h.coflowsOf == nil {
		h.coflowsOf = map[coflow.Tenant]int{}
		for _, c := range h.coflows {
			h.coflowsOf[c.ticket.Tenant]++
		}
	}
	if h.coflowsOf[tenant] >= max(coflowsPool-len(h.coflows), coflowsReserve) {
		return fmt.Errorf("coflow %d: %w, or coflows of this tenant; try again when some have ended", id, ErrTooManyFlows)
	}
	h.coflowsOf[tenant]++
	return nil
}

// hearTenant takes a sender's word for whose coflow it is, so that what it costs here counts against that tenant.
func (c *hostCoflow) hearTenant(tenant coflow.Tenant) {
	if !c.ticketed {
		c.ticket.Tenant = tenant
	}
}

// coflowFor finds or adds a ticket's coflow, and makes it known to the gates. A ticket of another life gets a coflow
// that has ended and is in no table, so nothing that is done with it touches this life's coflow of the same ID.
func (h *Host) coflowFor(now coflow.Time, t coflow.Ticket) *hostCoflow {
	if t.Life.Differs(h.life) {
		return &hostCoflow{id: t.Coflow, ticket: t, state: coflow.Forgotten}
	}
	h.life = cmp.Or(h.life, t.Life)
	c := h.coflowOf(now, t.Coflow)
	if !c.ticketed {
		c.ticket = t
		c.ticketed = true
		for side, g := range h.gates {
			c.ports[side].gated = g.NewCoflow(now, t)
		}
		if c.id.Inferred() {
			c.burst = new(burst.Tracker)
			h.placeInferred(now, c, c.attained())
		}
	}
	return c
}

// admitInbound returns the reason why a new flow may not come in, or nil.
func (h *Host) admitInbound(now coflow.Time, c *hostCoflow, key coflow.FlowKey) error {
	switch earlier, _ := c.ports[coflow.Ingress].outcomes.find(key); {
	case earlier.err != nil:
		return fmt.Errorf("%v: %w", key, earlier.err)
	case c.state.Ended() && !c.takeRetry(now, key):
		return fmt.Errorf("%v: %w", key, c.endError())
	}
	if _, delivered := h.oldDeliveries.find(key); delivered {
		return fmt.Errorf("%v: %w", key, ErrDuplicateFlow)
	}
	return h.admit(c, key, coflow.Ingress, len(h.inbound.all))
}

// admitOutbound returns the reason why a new flow may not go out, or nil.
func (h *Host) admitOutbound(now coflow.Time, out *Outbound) error {
	if out.coflow.state.Ended() && !out.coflow.takeRetry(now, out.Key) && !h.awaitsDone(now, out) {
		return fmt.Errorf("%v: %w", out.Key, out.coflow.endError())
	}
	if h.tooManyAborts(out.Tenant()) {
		return fmt.Errorf("%v: %w that this tenant has just aborted; try again in a moment", out.Key, ErrTooManyFlows)
	}
	return h.admit(out.coflow, out.Key, coflow.Egress, len(h.outbound.all))
}

// admit checks the reasons that hold on either side. That side has so many flows open already.
func (h *Host) admit(c *hostCoflow, key coflow.FlowKey, side coflow.Side, open int) error {
	_, known := c.ports[side].outcomes.find(key)
	var err error
	switch {
	case known:
		err = ErrDuplicateFlow
	case !c.allows(key.Flow):
		err = ErrNotSealed
	case open >= h.config.MaxFlows:
		err = fmt.Errorf("%w open; try again when some have finished", ErrTooManyFlows)
	case h.tooManyAcks(c), c.ticketed && c.isCounted() && !h.HasRoomForMarks(c.ticket.Tenant):
		err = fmt.Errorf("%w to remember for this tenant; try again when some of its coflows have ended", ErrTooManyFlows)
	default:
		if c.state.Finished() && key.Attempt > 0 { // The agent may be killed before its next review.
			h.noteOutlived(c)
		}
		return nil
	}
	return fmt.Errorf("%v: %w", key, err)
}

func (c *hostCoflow) endError() error { return fmt.Errorf("%w: it is %v", ErrCoflowEnded, c.state) }

// allows reports whether the coflow's seal, if it has one, admits a flow.
func (c *hostCoflow) allows(id coflow.FlowID) bool {
	return c.seal == nil || c.seal.Flows.Has(id) || c.seal.Tunnels && id >= coflow.FirstTunnelFlow
}

// Hold says that this host takes tunnels for a coflow, which then cannot complete until Release.
func (h *Host) Hold(now coflow.Time, t coflow.Ticket) error {
	if err := h.AdmitCoflow(t.Coflow, t.Tenant); err != nil {
		return err
	}
	c := h.coflowFor(now, t)
	switch {
	case c.state.Ended():
		return fmt.Errorf("coflow %d: %w", c.id, c.endError())
	case c.isClosed():
		return fmt.Errorf("coflow %d takes no more tunnels: %w", c.id, ErrNotSealed)
	}
	c.holds++
	h.markRankChanged(now, c)
	return nil
}

// Watch makes a coflow known to the leader, so that Shell.Ended follows even if none of its flows comes here. It returns
// the coflow's state if it has ended already.
func (h *Host) Watch(now coflow.Time, t coflow.Ticket) coflow.State {
	return h.coflowFor(now, t).state
}

// ForgivesLosses reports whether this host has heard that no lost connection can fail a coflow any more.
func (h *Host) ForgivesLosses(now coflow.Time, t coflow.Ticket) bool {
	c := h.coflowFor(now, t)
	return c.seal != nil && c.seal.AcceptBroken || c.state.Ended()
}

// Readers yields those of a coflow's inbound flows that have a reader.
func (h *Host) Readers(id coflow.ID) iter.Seq[*Inbound] {
	return func(yield func(*Inbound) bool) {
		if c := h.coflowsByID[id]; c != nil {
			for _, f := range c.ports[coflow.Ingress].gated.Flows() {
				if !yield(f.Owner.(*Inbound)) {
					return
				}
			}
		}
	}
}

// Release undoes one Hold.
func (h *Host) Release(now coflow.Time, id coflow.ID) {
	if h.releaseFormer(id) {
		return
	}
	if c := h.coflowsByID[id]; c != nil && c.holds > 0 {
		c.holds--
		h.markChanged(c)
		h.reportIfOver(now, c)
	}
}

// takeRetry lets a later attempt into a coflow that is complete. A task can die after its reader has acknowledged a
// flow, and the coflow can complete before the job has noticed. The task's successor must still get its bytes.
// Only the leader knows for how long the coflow is kept, and it is asked again once the retries here have paused for linger.
func (c *hostCoflow) takeRetry(now coflow.Time, key coflow.FlowKey) bool {
	if !c.state.Finished() || key.Attempt == 0 {
		return false
	}
	c.activeAt = now
	c.endAnnounced = false
	return true
}

// awaitsDone reports whether a flow's coflow has completed, and the flow may lack only its Done.
func (h *Host) awaitsDone(now coflow.Time, out *Outbound) bool {
	return out.coflow.state.Finished() && now < out.coflow.endedAt+h.config.PeerTimeout && (out.fin || out.takenOver)
}

// outlivesCoflow reports whether a flow goes on although its coflow has ended. Only a retry's receiver gives it up.
func (h *Host) outlivesCoflow(now coflow.Time, f *flow) bool {
	retry := f.coflow.state.Finished() && f.Key.Attempt > 0
	if in, receiving := f.gated.Owner.(*Inbound); receiving {
		patience := linger
		if in.phase == senderExpected {
			patience = h.config.PeerTimeout
		}
		// A sender that is lost has its own time-out, also if it was lost with an earlier agent.
		return retry && (in.hasReader() && (in.opened() || in.lostAt != coflow.Never) || now < f.coflow.activeAt+patience)
	}
	return retry || h.awaitsDone(now, f.gated.Owner.(*Outbound))
}

// receiving reports whether the coflow has inbound flows, or readers whose flows have not been opened yet.
func (c *hostCoflow) receiving() bool {
	p := &c.ports[coflow.Ingress]
	return p.Open > 0 || len(p.gated.Flows()) > 0
}

// isBusy reports whether stopping this host would break one of the coflow's flows, which may be a retry that has outlived it.
// Connections that nobody claims may never close, so they count only during a burst.
func (c *hostCoflow) isBusy() bool {
	if c.burst != nil {
		_, running := c.burst.Running()
		return running
	}
	return c.open() > 0 || slices.ContainsFunc(c.ports[coflow.Ingress].gated.Flows(), func(f *gate.Flow) bool {
		in := f.Owner.(*Inbound)
		return in.phase == senderExpected || in.lostAt != coflow.Never // It was open under an earlier agent.
	})
}

// closeEnded ends an ended coflow's flows, but for those that outlive it. It reports whether none is left.
func (h *Host) closeEnded(now coflow.Time, c *hostCoflow) bool {
	if c.ports[coflow.Egress].Open > 0 || c.receiving() {
		h.failFlows(now, c, c.endError(), func(f *flow) bool {
			outlives := h.outlivesCoflow(now, f)
			if outlives && f.Key.Attempt > 0 {
				h.noteOutlived(c)
			}
			return !outlives
		})
	}
	empty := c.ports[coflow.Egress].Open == 0 && !c.receiving()
	if empty && !c.endAnnounced {
		c.endAnnounced = true
		h.shell.Ended(c.id, c.state)
	}
	return empty
}

// failFlows fails the chosen ones among a coflow's flows.
func (h *Host) failFlows(now coflow.Time, c *hostCoflow, err error, chosen func(*flow) bool) {
	if c.ports[coflow.Egress].Open > 0 {
		h.outbound.each(func(out *Outbound) {
			if out.coflow == c && chosen(&out.flow) {
				h.failOutbound(now, out, err)
			}
		})
	}
	if c.receiving() {
		h.inbound.each(func(in *Inbound) {
			if in.coflow == c && chosen(&in.flow) {
				h.failInbound(now, in, err)
			}
		})
	}
}

// reviewCoflows finishes each coflow's figures of this review, and forgets the coflows that have ended.
func (h *Host) reviewCoflows(now coflow.Time) {
	h.coflows = slices.DeleteFunc(h.coflows, func(c *hostCoflow) bool {
		for side := range c.ports {
			p := &c.ports[side]
			to := p.gated.ThrottledTo()
			if p.Stalled != p.stalling || (p.ThrottledTo == 0) != (to == 0) { // A change of degree can wait for another report.
				h.markChanged(c)
			}
			p.Stalled = p.stalling
			p.ThrottledTo = to
			p.stalling = 0
			p.Waiting = p.waiting
			p.waiting = false
		}
		if c.burst != nil {
			h.reviewInferred(now, c)
		}
		if c.id.Standing() {
			h.noteUsage(c)
			return h.forgetStanding(now, c)
		}
		if !c.state.Ended() {
			return false
		}
		empty := h.closeEnded(now, c)
		if !empty || now < c.activeAt+linger {
			return false
		}
		h.keepDeliveries(c)
		h.closed.add(c.id, c.state)
		delete(h.coflowsByID, c.id)
		return true
	})
	h.coflowsOf = nil
	h.forgetOutcomes()
}

// forgetStanding forgets a standing coflow that has been out of use for a while, since no leader will ever end it.
func (h *Host) forgetStanding(now coflow.Time, c *hostCoflow) (forgotten bool) {
	in := &c.ports[coflow.Ingress]
	out := &c.ports[coflow.Egress]
	if c.holds > 0 || in.Open+out.Open > 0 || len(in.gated.Flows()) > 0 {
		c.activeAt = now
	}
	if now < c.activeAt+linger {
		return false
	}
	delete(h.coflowsByID, c.id)
	return true
}
