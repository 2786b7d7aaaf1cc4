package host

import (
	"encoding/binary"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// maxAcks keeps a report far below what the leader will read, however many flows a coflow has had.
const maxAcks = 1 << 15

// An acknowledger keeps each delivered flow until its coflow's end is durable, since a new leader may not have heard of
// it.
type acknowledger struct {
	unreported  []*ackLog     // the logs that have entries for the next report
	repeating   []*hostCoflow // those whose senders' acknowledgements wait for repeatAt, after a full report
	repeatAt    coflow.Time
	finished    map[coflow.Tenant]int // how many acknowledgements each tenant's coflows keep
	allFinished int
	ackVersion  uint64        // grows whenever SaveAcks or AllMarks has more to save
	withNewAcks []*hostCoflow // those that have entries for TakeNewAcks
	ackPace     ackPace
	formerRetries
}

// An ackLog is a coflow's acknowledgements. There may be millions, so each is five varints and is never queued elsewhere.
type ackLog struct {
	coflow        coflow.ID
	tenant        coflow.Tenant
	bytes         []byte
	reported, due int // offsets in bytes; the entries between them are for the next report
	taken         int // the offset up to which TakeNewAcks has returned it
}

// A loggedAck also has the flow's writer, which only this host's next agent needs, and only for what it has received.
type loggedAck struct {
	wire.Acked
	writer coflow.Writer
}

// coflowAcks are a coflow's acknowledgements of what this host has received, and of what it has sent.
type coflowAcks struct {
	received, sent ackLog
	count          int
	repeating      bool                      // The coflow is in the host's repeating.
	restored       map[uint32]coflow.FlowSet // by attempt: the flows that an earlier agent has received, with proved sizes
}

func (a *coflowAcks) hasNew() bool {
	return a.received.taken < len(a.received.bytes) || a.sent.taken < len(a.sent.bytes)
}

// Unproved stands for the size of a delivered flow that no receipt proves.
const Unproved coflow.Bytes = -1

// acknowledge notes that a flow of that size, which may be Unproved, has been delivered.
func (h *Host) acknowledge(now coflow.Time, c *hostCoflow, key coflow.FlowKey, receiver coflow.Host, size coflow.Bytes, writer coflow.Writer) {
	ack := wire.Acked{Coflow: c.id, Flow: key.Flow, Attempt: key.Attempt, Receiver: receiver, Bytes: max(size, 0), Unproved: size == Unproved}
	h.logAck(now, c, loggedAck{ack, writer})
}

// noteRetry tells the leader that a later attempt has begun or failed, since its coflow waits for it meanwhile.
func (h *Host) noteRetry(now coflow.Time, f *flow, stage wire.Stage) {
	if f.Key.Attempt == 0 || !f.coflow.ticketed {
		return
	}
	ack := wire.Acked{Coflow: f.Key.Coflow, Flow: f.Key.Flow, Attempt: f.Key.Attempt, Stage: stage, Receiver: f.Peer}
	if f.side == coflow.Ingress {
		ack.Receiver = h.config.Host
		h.reportBy(h.pace.Urgent(now))
	}
	h.logAck(now, f.coflow, loggedAck{Acked: ack})
}

// logAck keeps an acknowledgement, and schedules its report. It ignores a tunnel's flow, which no seal names.
func (h *Host) logAck(now coflow.Time, c *hostCoflow, ack loggedAck) {
	if ack.Flow >= coflow.FirstTunnelFlow || c.state.Ended() {
		return
	}
	if ack.Stage == wire.Delivered {
		h.supersedeMark(c, ack.Acked)
	}
	h.countAcks(c, 1)
	c.acks.received.tenant = c.ticket.Tenant
	c.acks.sent.tenant = c.ticket.Tenant
	h.ackVersion++
	if !c.acks.hasNew() {
		h.withNewAcks = append(h.withNewAcks, c)
	}
	if ack.Receiver == h.config.Host {
		h.fallDue(&c.acks.received, c.acks.received.add(ack))
		h.markRankChanged(now, c)
	} else if upTo := c.acks.sent.add(ack); !c.acks.repeating {
		h.fallDue(&c.acks.sent, upTo)
	}
}

// stageBits is the room that a Stage takes below its attempt in a log.
const stageBits = 2

// unprovedBit stands above an attempt in a log.
const unprovedBit = 1 << (32 + stageBits)

// givenUp is a stage that only this host's next agent hears of. This end of the flow gave up before its first byte, so
// the other may be yet to come, and this end's task may be gone by then.
const givenUp wire.Stage = 1<<stageBits - 1

func (h *Host) noteGivenUp(now coflow.Time, f *flow, receiver coflow.Host) {
	ack := wire.Acked{Coflow: f.Key.Coflow, Flow: f.Key.Flow, Attempt: f.Key.Attempt, Stage: givenUp, Receiver: receiver}
	h.logAck(now, f.coflow, loggedAck{Acked: ack})
}

// add appends an entry, and returns the log's new length.
func (l *ackLog) add(ack loggedAck) int {
	l.coflow = ack.Coflow
	attemptAndStage := uint64(ack.Attempt)<<stageBits | uint64(ack.Stage)
	if ack.Unproved {
		attemptAndStage |= unprovedBit
	}
	for _, n := range [...]uint64{uint64(ack.Flow), uint64(ack.Receiver), uint64(ack.Bytes), attemptAndStage, uint64(ack.writer)} {
		l.bytes = binary.AppendUvarint(l.bytes, n)
	}
	return len(l.bytes)
}

// next decodes the first entry that has not been reported, and moves past it.
func (l *ackLog) next() loggedAck {
	var fields [5]uint64
	for i := range fields {
		n, width := binary.Uvarint(l.bytes[l.reported:])
		fields[i] = n
		l.reported += width
	}
	ack := wire.Acked{
		Coflow: l.coflow, Flow: coflow.FlowID(fields[0]), Receiver: coflow.Host(fields[1]), Bytes: coflow.Bytes(fields[2]),
		Attempt: uint32(fields[3] >> stageBits), Stage: wire.Stage(fields[3] & (1<<stageBits - 1)), Unproved: fields[3]&unprovedBit != 0,
	}
	return loggedAck{ack, coflow.Writer(fields[4])}
}

// fallDue makes a log's entries up to an offset due for the next report.
func (h *Host) fallDue(l *ackLog, upTo int) {
	if l.reported == l.due && upTo > l.due {
		h.unreported = append(h.unreported, l)
	}
	l.due = upTo
}

// repeatAcks has all acknowledgements reported again, for a full report. If some are delayed already they keep their time,
// or a series of full reports would put them off for as long as it lasts.
func (h *Host) repeatAcks(now coflow.Time) {
	if len(h.repeating) == 0 {
		h.repeatAt = now + SenderAckDelay
	}
	h.unreported = nil
	h.repeating = nil
	for _, c := range h.coflows {
		for _, log := range [...]*ackLog{&c.acks.received, &c.acks.sent} {
			log.reported = 0
			log.due = 0
		}
		h.fallDue(&c.acks.received, len(c.acks.received.bytes))
		c.acks.repeating = len(c.acks.sent.bytes) > 0
		if c.acks.repeating {
			h.repeating = append(h.repeating, c)
		}
	}
}

// takeAcks gives each coflow an equal part of a report, so that one's backlog delays no other's completion.
func (h *Host) takeAcks(now coflow.Time) (acks []wire.Acked) {
	if now >= h.repeatAt {
		for _, c := range h.repeating {
			c.acks.repeating = false
			h.fallDue(&c.acks.sent, len(c.acks.sent.bytes))
		}
		h.repeating = nil
	}
	left := len(h.unreported)
	h.ackPace.expect(h.unreported)
	h.unreported = slices.DeleteFunc(h.unreported, func(l *ackLog) bool {
		h.ackPace.take(l, (maxAcks-len(acks))/left, func() {
			if ack := l.next(); ack.Stage != givenUp {
				acks = append(acks, ack.Acked)
			}
		})
		left--
		return l.reported == l.due
	})
	return acks
}

func (h *Host) dropAcks(c *hostCoflow) {
	h.countAcks(c, -c.acks.count)
	c.acks = coflowAcks{}
}

func (h *Host) countAcks(c *hostCoflow, n int) {
	c.acks.count += n
	h.finished[c.ticket.Tenant] += n
	h.allFinished += n
}

// tooManyAcks reports whether a coflow's tenant may have no more flows remembered. A tenant may keep no more than the
// host still has room for, so that some room is always left for the next tenant.
func (h *Host) tooManyAcks(c *hostCoflow) bool {
	return c.ticketed && h.finished[c.ticket.Tenant] >= 2*h.config.MaxFinished-h.allFinished
}
