package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// The promises are about bytes that applications read, and a reader may rest with room in its buffer for a long time.
// So a host asks after its readers. One that waits for bytes answers at once, and is not asked again until it has had some.

// A backlogged flow's reader is asked this long after its last answer, and rests if it has given none for as long again.
const askAfter = 3 * gate.ReviewPeriod / 2

// readership is what a receiver knows of a flow's application.
type readership struct {
	readTo              coflow.Bytes
	waits               bool // for bytes, having read all that came
	askedAt, answeredAt coflow.Time

	watchedFrom   coflow.Bytes // where the watched bytes begin
	senderWatches bool         // and waits to hear that they are read
}

func (h *Host) askReader(now coflow.Time, in *Inbound) {
	if in.askedAt == 0 {
		in.askedAt, h.unasked = now, append(h.unasked, in)
	}
}

// delivering is told of a frame that is about to go to its reader.
func (h *Host) delivering(now coflow.Time, in *Inbound, m *wire.Message) {
	in.waits = false
	if in.watchedAt == 0 {
		in.watchedFrom = m.Offset
	}
	if m.Flags&wire.Read != 0 {
		in.senderWatches, in.watchedAt, in.watchedFrom = true, now, m.Offset
	}
	if h.watch(now, &in.flow); in.watchedAt != 0 {
		h.askReader(now, in)
	}
}

// Answered follows Shell.Ask: the application has read up to an offset, and has come for more.
func (h *Host) Answered(now coflow.Time, in *Inbound, upTo coflow.Bytes) {
	if in.ended {
		return
	}
	in.readTo, in.waits, in.askedAt, in.answeredAt = upTo, upTo >= in.offset, 0, now
	var read wire.Flags
	switch {
	case in.watchedAt == 0:
	case upTo <= in.watchedFrom: // it was asked before those bytes came
		h.askReader(now, in)
	default:
		in.use.read(in.watchedAt)
		if in.watchedAt = 0; in.senderWatches {
			in.senderWatches, read = false, wire.Read
		}
	}
	if !in.resting && read == 0 {
		return
	}
	in.resting = false
	if h.placeInbound(now, in); in.linked {
		m := h.answer(now, in, wire.Ack)
		m.Flags |= read
		h.mail(now, &in.flow, m)
	}
}

func (h *Host) reviewReader(now coflow.Time, in *Inbound) {
	switch {
	case !in.backlogged || in.waits || in.resting:
	case in.askedAt == 0:
		if now-max(in.answeredAt, in.backloggedAt) >= askAfter {
			h.askReader(now, in)
		}
	case now-in.askedAt >= askAfter+h.strain.queue(now):
		unread := in.offset - in.readTo
		h.rest(now, &in.flow, unread)
		m := h.answer(now, in, wire.Ack)
		m.Bytes = unread
		h.mail(now, &in.flow, m)
	}
}

// rest takes a flow out of the slice, and has its tenant owed again what its reader has left unread.
func (h *Host) rest(now coflow.Time, f *flow, unread coflow.Bytes) {
	f.resting = true
	h.place(now, f)
	h.gates[f.side].Bequeath(now, &f.lane, unread)
}
