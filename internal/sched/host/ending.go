package host

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// This file has what ends flows on both ports at once, or on either.

// closingTime is how long a connection or a first attempt may go on after its coflow has finished before the next agent must know of that. Most are
// over in a round trip, and no leader forgets a coflow so soon.
const closingTime = time.Second

// endCoflow takes the leader's word that a coflow has ended.
func (h *Host) endCoflow(now coflow.Time, c *hostCoflow, state coflow.State) {
	wasOpen := c.open() > 0
	c.state = state
	if c.state == coflow.Forgotten && c.outlived {
		c.state = coflow.Complete
	}
	c.late.resetting = !c.state.Finished() && c.state != coflow.Forgotten && c.holds > 0 && (c.counts.MayBeInPlace() || c.late.unnamed)
	c.endedAt = now
	c.activeAt = now
	c.terms.Rates = [2]coflow.Rate{}
	h.Coflows.reviewSoon(now)
	if c.state.Finished() && c.seal == nil { // The seal's own entry has ended it. Shell.Ended waits for the flows that go on.
		h.shell.Sealed(c.id)
	}
	h.closeEnded(now, c)
	h.reporter.beginFinalCount(c, wasOpen)
}

// closeEnded ends an ended coflow's flows, but for those that outlive it. It reports whether none is left.
func (h *Host) closeEnded(now coflow.Time, c *hostCoflow) bool {
	if c.ports[coflow.Egress].Open > 0 || c.receiving() {
		h.failFlows(now, c, c.endError(), func(f *flow) bool {
			outlives := h.outlivesCoflow(now, f)
			if outlives && (f.Key.Attempt > 0 || f.Key.Flow < coflow.FirstTunnelFlow && now >= c.endedAt+closingTime) {
				h.Acks.noteOutlived(c)
			}
			return !outlives
		})
	}
	if c.state.Finished() && c.holds > 0 && now >= c.endedAt+closingTime {
		h.Acks.noteOutlived(c)
	}
	empty := c.ports[coflow.Egress].Open == 0 && !c.receiving()
	if empty && !c.endAnnounced {
		c.endAnnounced = true
		h.shell.Ended(c.id, c.state)
	}
	return empty
}

// outlivesCoflow reports whether a flow goes on although its coflow has ended. In one that has finished, only the receiver of a
// stream whose other end never comes gives it up.
func (h *Host) outlivesCoflow(now coflow.Time, f *flow) bool {
	if !f.coflow.state.Finished() {
		return false
	}
	if in, receiving := f.gated.Owner.(*Inbound); receiving && f.Key.Flow < coflow.FirstTunnelFlow {
		patience := linger
		if in.hasReader() { // Its writer may wait that long for its own agent.
			patience = h.config.PeerTimeout
		}
		// An end that is lost has its own time-out, also if it was lost with an earlier agent.
		hasMet := in.HadReader() || in.hasReader() && (in.opened() || in.lostAt != coflow.Never)
		return hasMet || f.Key.Attempt > 0 && now < f.coflow.activeAt+patience
	}
	return true
}

// failFlows fails the chosen ones among a coflow's flows.
func (h *Host) failFlows(now coflow.Time, c *hostCoflow, err error, chosen func(*flow) bool) {
	if c.ports[coflow.Egress].Open > 0 {
		h.Sender.flows.each(func(out *Outbound) {
			if out.coflow == c && chosen(&out.flow) {
				h.Sender.fail(now, out, err)
			}
		})
	}
	if c.receiving() {
		h.Receiver.flows.each(func(in *Inbound) {
			if in.coflow == c && chosen(&in.flow) {
				h.Receiver.fail(now, in, err)
			}
		})
	}
}

var errRevoked = fmt.Errorf("%w: its tenant has been removed, or the token behind its ticket revoked", ErrAborted)

// Revoke fails the flows that were opened with tickets which no longer give access.
func (h *Host) Revoke(now coflow.Time, revoked func(coflow.Ticket) bool) {
	chosen := func(f *flow) bool {
		ticket := f.coflow.ticket
		ticket.Token, ticket.Epoch = f.token, f.epoch
		return f.coflow.ticketed && revoked(ticket)
	}
	h.Sender.flows.each(func(out *Outbound) {
		if chosen(&out.flow) {
			h.Sender.fail(now, out, errRevoked)
		}
	})
	h.Receiver.flows.each(func(in *Inbound) {
		if chosen(&in.flow) {
			h.Receiver.fail(now, in, errRevoked)
		}
	})
}

// Withdraw fails the flow that a message was about, because the shell could not send that message.
func (h *Host) Withdraw(now coflow.Time, kind wire.Kind, key coflow.FlowKey, err error) {
	if out := h.Sender.flows.byKey[key]; out != nil && kind.FromSender() {
		h.Sender.fail(now, out, err)
	} else if in := h.Receiver.flows.byKey[key]; in != nil && !kind.FromSender() {
		h.Receiver.fail(now, in, err)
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
