package host

import (
	"encoding/binary"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// maxAcks keeps a report far below what the leader will read, however many flows a coflow has had.
const maxAcks = 1 << 15

// An acknowledger keeps each finished flow until its coflow's end is durable, for a leader that has not heard of it.
type acknowledger struct {
	untold      []*ackLog             // have some for the next report
	echoes      []echo                // oldest first
	finished    map[coflow.Tenant]int // how many acknowledgements its uses keep
	allFinished int
	ackVersion  uint64 // grows whenever SaveAcks has more to save
}

// An ackLog is a coflow's acknowledgements. There may be millions, so each is five varints and is never queued elsewhere.
type ackLog struct {
	coflow    coflow.ID
	bytes     []byte
	told, due int // offsets: those between are for the next report
}

// A loggedAck also has the flow's writer, which only this host's next agent needs, and only for what it has received.
type loggedAck struct {
	wire.Acked
	writer coflow.Writer
}

// useAcks are a coflow's acknowledgements of what this host has received, and of what it has sent.
type useAcks struct {
	own, echoed ackLog
	count       int
}

// An echo says when a sender's acknowledgements, up to an offset in their log, fall due.
type echo struct {
	at   coflow.Time
	use  *use
	upTo int
}

// acknowledge notes that a flow of that size has been delivered.
func (h *Host) acknowledge(now coflow.Time, u *use, key coflow.FlowKey, receiver coflow.Host, size coflow.Bytes, writer coflow.Writer) {
	h.logAck(now, u, loggedAck{wire.Acked{Coflow: u.id, Flow: key.Flow, Attempt: key.Attempt, Receiver: receiver, Bytes: size}, writer})
}

// noteRetry tells the leader that a later attempt has begun or failed, since its coflow waits for it meanwhile.
func (h *Host) noteRetry(now coflow.Time, f *flow, stage wire.Stage) {
	if f.Key.Attempt == 0 || !f.use.ticketed {
		return
	}
	ack := wire.Acked{Coflow: f.Key.Coflow, Flow: f.Key.Flow, Attempt: f.Key.Attempt, Stage: stage, Receiver: f.Peer}
	if f.side == coflow.Ingress {
		ack.Receiver = h.config.Host
		h.reportBy(h.pace.Urgent(now))
	}
	h.logAck(now, f.use, loggedAck{Acked: ack})
}

// logAck ignores a tunnel's flow, which no seal names.
func (h *Host) logAck(now coflow.Time, u *use, ack loggedAck) {
	if ack.Flow >= coflow.FirstTunnelFlow || u.state.Ended() {
		return
	}
	h.countAcks(u, 1)
	h.ackVersion++
	if ack.Receiver == h.config.Host {
		h.fallDue(&u.acks.own, u.acks.own.add(ack))
		h.touchSoon(now, u)
	} else {
		h.echoes = append(h.echoes, echo{now + SendersWait, u, u.acks.echoed.add(ack)})
	}
}

// stageBits is the room that a Stage takes below its attempt in a log.
const stageBits = 2

// add returns the log's new length.
func (l *ackLog) add(ack loggedAck) int {
	l.coflow = ack.Coflow
	for _, n := range [...]uint64{uint64(ack.Flow), uint64(ack.Receiver), uint64(ack.Bytes), uint64(ack.Attempt)<<stageBits | uint64(ack.Stage), uint64(ack.writer)} {
		l.bytes = binary.AppendUvarint(l.bytes, n)
	}
	return len(l.bytes)
}

func (l *ackLog) next() loggedAck {
	var fields [5]uint64
	for i := range fields {
		n, width := binary.Uvarint(l.bytes[l.told:])
		fields[i], l.told = n, l.told+width
	}
	ack := wire.Acked{
		Coflow: l.coflow, Flow: coflow.FlowID(fields[0]), Receiver: coflow.Host(fields[1]), Bytes: coflow.Bytes(fields[2]),
		Attempt: uint32(fields[3] >> stageBits), Stage: wire.Stage(fields[3] & (1<<stageBits - 1)),
	}
	return loggedAck{ack, coflow.Writer(fields[4])}
}

func (h *Host) fallDue(l *ackLog, upTo int) {
	if l.told == l.due && upTo > l.due {
		h.untold = append(h.untold, l)
	}
	l.due = upTo
}

// repeatAcks starts all over.
func (h *Host) repeatAcks(now coflow.Time) {
	h.untold, h.echoes = nil, nil
	for _, u := range h.order {
		own, echoed := &u.acks.own, &u.acks.echoed
		own.told, own.due, echoed.told, echoed.due = 0, 0, 0, 0
		h.fallDue(own, len(own.bytes))
		h.echoes = append(h.echoes, echo{now + SendersWait, u, len(echoed.bytes)})
	}
}

// takeAcks gives each coflow an equal part of a report, so that one's backlog delays no other's completion.
func (h *Host) takeAcks(now coflow.Time) (acks []wire.Acked) {
	for ; len(h.echoes) > 0 && h.echoes[0].at <= now; h.echoes = h.echoes[1:] {
		if e := h.echoes[0]; !e.use.state.Ended() {
			h.fallDue(&e.use.acks.echoed, e.upTo)
		}
	}
	left := len(h.untold)
	h.untold = slices.DeleteFunc(h.untold, func(l *ackLog) bool {
		for part := (maxAcks - len(acks)) / left; part > 0 && l.told < l.due; part-- {
			acks = append(acks, l.next().Acked)
		}
		left--
		return l.told == l.due
	})
	return acks
}

func (h *Host) dropAcks(u *use) {
	h.countAcks(u, -u.acks.count)
	u.acks = useAcks{}
}

func (h *Host) countAcks(u *use, n int) {
	u.acks.count += n
	h.finished[u.ticket.Tenant] += n
	h.allFinished += n
}

// sated reports whether the host keeps as many acknowledgements for a coflow's tenant as it will: no more than it still
// has room for, so that some is always left for the next tenant.
func (h *Host) sated(u *use) bool {
	return u.ticketed && h.finished[u.ticket.Tenant] >= 2*h.config.MaxFinished-h.allFinished
}
