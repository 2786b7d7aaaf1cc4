package host

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// causes numbers the errors on the wire, so that both ends of a flow fail alike, whichever learns first. Only append.
var causes = []error{ErrAborted, ErrDuplicateFlow, ErrNotSealed, ErrCoflowEnded, ErrTooManyFlows, ErrPeerLost, ErrProtocol}

// A peerError is a failure as the flow's other end has told it.
type peerError struct {
	cause error
	text  string
}

func (e peerError) Error() string { return e.text }
func (e peerError) Unwrap() error { return e.cause }

func causeNumber(err error) int {
	return max(0, slices.IndexFunc(causes, func(cause error) bool { return errors.Is(err, cause) }))
}

// brief cuts an error's text to briefReason.
func brief(err error) error {
	text := err.Error()
	if len(text) <= briefReason {
		return err
	}
	return peerError{causes[causeNumber(err)], strings.ToValidUTF8(text[:briefReason], "") + "..."}
}

// sendAbort sends an abort at once. Its reason is cut short unless the meter has room to spare.
func (h *Host) sendAbort(now coflow.Time, to coflow.Host, kind wire.Kind, key coflow.FlowKey, err error) {
	if !h.spendSpare(now, wire.PeerHeader+len(err.Error())) {
		err = brief(err)
	}
	h.transmitAbort(now, to, kind, key, 0, err)
}

// transmitAbort needs the tenant only if the peer may never have heard of the flow.
func (h *Host) transmitAbort(now coflow.Time, to coflow.Host, kind wire.Kind, key coflow.FlowKey, tenant coflow.Tenant, err error) {
	h.message = wire.Message{Key: key, Kind: kind, Tenant: tenant, Bytes: coflow.Bytes(causeNumber(err)), Text: err.Error()}
	h.transmit(now, to, h.peer(to), &h.message, nil)
}

func abortError(m *wire.Message) error {
	if m.Bytes < 0 || m.Bytes >= coflow.Bytes(len(causes)) {
		return peerError{ErrAborted, m.Text}
	}
	return peerError{causes[m.Bytes], m.Text}
}

// A senderAbort is an AbortSend that waits at the meter, or is kept to be sent again. It may be lost with its link, or
// with the agent that has it, and a reader that has not met its writer has no other way to learn of it.
type senderAbort struct {
	peer   coflow.Host
	key    coflow.FlowKey
	coflow *hostCoflow
	err    error
	sentAt coflow.Time // or Never while it waits at the meter
	repeat bool        // it has been sent before
}

// pastAborts are each tenant's latest aborts, oldest first, until their coflows end.
type pastAborts struct {
	abortsOf   map[coflow.Tenant][]*senderAbort
	allKept    int
	nextRepeat coflow.Time
}

// tellAbort tells a flow's receiver that its sender has given up.
func (h *Host) tellAbort(now coflow.Time, out *Outbound, err error) {
	a := &senderAbort{peer: out.Peer, key: out.Key, coflow: out.coflow, err: brief(err), sentAt: now}
	if h.spendSpare(now, wire.PeerHeader+len(err.Error())) {
		h.transmitAbort(now, out.Peer, wire.AbortSend, out.Key, out.Tenant(), err)
	} else {
		h.queueAbort(a)
	}
	// A reader that has had bytes has met its writer, and will inquire. A tunnel's reader comes only after its writer.
	if out.acked == 0 && out.Key.Flow < coflow.FirstTunnelFlow {
		h.keepAbort(a)
		h.noteGivenUp(now, &out.flow, out.Peer)
	}
}

func (h *Host) keepAbort(a *senderAbort) {
	if h.abortsOf == nil {
		h.abortsOf = map[coflow.Tenant][]*senderAbort{}
	}
	tenant := a.coflow.ticket.Tenant
	kept := append(h.abortsOf[tenant], a)
	excess := max(len(kept)-max(abortsPool-h.allKept, pastAbortsReserve), 0)
	clear(kept[:excess])
	h.abortsOf[tenant] = kept[excess:]
	h.allKept += 1 - excess
}

// repeatAborts sends those aborts again whose link has since been lost, and forgets those of ended coflows.
func (h *Host) repeatAborts(now coflow.Time) {
	if now < h.nextRepeat || len(h.abortsOf) == 0 {
		return
	}
	h.nextRepeat = now + inquiryPeriod
	for _, tenant := range slices.Sorted(maps.Keys(h.abortsOf)) {
		kept := slices.DeleteFunc(h.abortsOf[tenant], func(a *senderAbort) bool { return a.coflow.state.Ended() })
		for _, a := range kept {
			if h.peer(a.peer).lostAt >= a.sentAt {
				a.repeat = true
				h.queueAbort(a)
			}
		}
		h.allKept -= len(h.abortsOf[tenant]) - len(kept)
		h.abortsOf[tenant] = kept
		if len(kept) == 0 {
			delete(h.abortsOf, tenant)
		}
	}
}

// Withdraw fails the flow that a message was about, because the shell could not send that message.
func (h *Host) Withdraw(now coflow.Time, kind wire.Kind, key coflow.FlowKey, err error) {
	if out := h.outbound.byKey[key]; out != nil && kind.FromSender() {
		h.failOutbound(now, out, err)
	} else if in := h.inbound.byKey[key]; in != nil && !kind.FromSender() {
		h.failInbound(now, in, err)
	}
}
