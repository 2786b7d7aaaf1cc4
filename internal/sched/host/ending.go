package host

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// This file has what ends flows on both ports at once, or on either.

// endCoflow takes the leader's word that a coflow has ended.
func (h *Host) endCoflow(now coflow.Time, c *hostCoflow, state coflow.State) {
	wasOpen := c.open() > 0
	c.state = state
	if c.state == coflow.Forgotten && c.outlived {
		c.state = coflow.Complete
	}
	h.Coflows.pastTallies.Keep(&c.tally, c.id, c.state)
	c.endedAt = now
	c.activeAt = now
	c.terms.Rates = [2]coflow.Rate{}
	h.Coflows.reviewSoon(now)
	h.closeEnded(now, c)
	h.reporter.beginFinalCount(c, wasOpen)
}

// closeEnded ends an ended coflow's flows, but for those that outlive it. It reports whether none is left.
func (h *Host) closeEnded(now coflow.Time, c *hostCoflow) bool {
	if c.ports[coflow.Egress].Open > 0 || c.receiving() {
		h.failFlows(now, c, c.endError(), func(f *flow) bool {
			outlives := h.outlivesCoflow(now, f)
			if outlives && f.Key.Attempt > 0 {
				h.Acks.noteOutlived(c)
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
	return retry || h.Sender.awaitsDone(now, f.gated.Owner.(*Outbound))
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
