package host

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/meter"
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
func (n *network) sendAbort(now coflow.Time, to coflow.Host, kind wire.Kind, key coflow.FlowKey, err error) {
	if !n.meter.SpendSpare(now, wire.PeerHeader+len(err.Error())) {
		err = brief(err)
	}
	n.transmitAbort(now, to, kind, key, 0, err)
}

// transmitAbort needs the tenant only if the peer may never have heard of the flow.
func (n *network) transmitAbort(now coflow.Time, to coflow.Host, kind wire.Kind, key coflow.FlowKey, tenant coflow.Tenant, err error) {
	n.tell(now, to, wire.Message{Key: key, Kind: kind, Tenant: tenant, Bytes: coflow.Bytes(causeNumber(err)), Text: err.Error()})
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

// aborts tells receivers of the flows that their senders have given up.
type aborts struct {
	kept       map[coflow.Tenant][]*senderAbort // each tenant's latest, oldest first, until their coflows end
	allKept    int
	nextRepeat coflow.Time
	waiting    map[coflow.Tenant]int // at the meter, not counting repeats
	allWaiting int

	notices *meter.Queue[notice]
	net     *network
}

// tell tells a flow's receiver that its sender has given up.
func (as *aborts) tell(now coflow.Time, out *Outbound, err error) *senderAbort {
	a := &senderAbort{peer: out.Peer, key: out.Key, coflow: out.coflow, err: brief(err), sentAt: now}
	if as.net.meter.SpendSpare(now, wire.PeerHeader+len(err.Error())) {
		as.net.transmitAbort(now, out.Peer, wire.AbortSend, out.Key, out.Tenant(), err)
	} else {
		as.queue(a)
	}
	return a
}

func (as *aborts) keep(a *senderAbort) {
	if as.kept == nil {
		as.kept = map[coflow.Tenant][]*senderAbort{}
	}
	tenant := a.coflow.ticket.Tenant
	kept := append(as.kept[tenant], a)
	excess := max(len(kept)-max(abortsPool-as.allKept, pastAbortsReserve), 0)
	clear(kept[:excess])
	as.kept[tenant] = kept[excess:]
	as.allKept += 1 - excess
}

// repeat sends those aborts again whose link has since been lost, and forgets those of ended coflows.
func (as *aborts) repeat(now coflow.Time) {
	if now < as.nextRepeat || len(as.kept) == 0 {
		return
	}
	as.nextRepeat = now + inquiryPeriod
	for _, tenant := range slices.Sorted(maps.Keys(as.kept)) {
		kept := slices.DeleteFunc(as.kept[tenant], func(a *senderAbort) bool { return a.coflow.state.Ended() })
		for _, a := range kept {
			if as.net.peer(a.peer).lostAt >= a.sentAt {
				a.repeat = true
				as.queue(a)
			}
		}
		as.allKept -= len(as.kept[tenant]) - len(kept)
		as.kept[tenant] = kept
		if len(kept) == 0 {
			delete(as.kept, tenant)
		}
	}
}

func (as *aborts) queue(a *senderAbort) {
	a.sentAt = coflow.Never
	as.countWaiting(a, 1)
	as.notices.Add(a.coflow.ticket.Tenant, a.coflow.id, a.peer, notice{abort: a})
}

// sendInTurn sends an abort that has waited at the meter.
func (as *aborts) sendInTurn(now coflow.Time, a *senderAbort) {
	a.sentAt = now
	as.countWaiting(a, -1)
	if a.coflow.state == coflow.Forgotten { // Another life of the cluster may use its ID.
		return
	}
	as.net.meter.Spend(now, wire.PeerHeader+len(a.err.Error()))
	as.net.transmitAbort(now, a.peer, wire.AbortSend, a.key, a.coflow.ticket.Tenant, a.err)
}

// restore takes over an earlier agent's abort. It counts as lost with the last link, and so is sent again.
func (as *aborts) restore(c *hostCoflow, key coflow.FlowKey, receiver coflow.Host) {
	as.keep(&senderAbort{peer: receiver, key: key, coflow: c, err: errGivenUp, sentAt: as.net.peer(receiver).lostAt})
}

func (as *aborts) countWaiting(a *senderAbort, n int) {
	if as.waiting == nil {
		as.waiting = map[coflow.Tenant]int{}
	}
	if !a.repeat {
		as.waiting[a.coflow.ticket.Tenant] += n
		as.allWaiting += n
	}
}

// tooMany reports whether a tenant may open no flow until more of its aborts have left. That bounds their queue.
func (as *aborts) tooMany(tenant coflow.Tenant) bool {
	return as.waiting[tenant] >= max(abortsPool-as.allWaiting, abortsReserve)
}
