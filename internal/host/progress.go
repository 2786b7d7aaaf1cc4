package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// The promises are about bytes that applications read, and a reader may rest with room in its buffer for a long time.
// So at each review a receiver asks the readers that have had bytes to say when they have read them.
//
// Progress is promised to a coflow and not to each of its flows. When no reader of a coflow has read for a while, the
// receiver probes one flow with a few bytes that go before all else, and the others only if those are not read.

// readership is what a receiver knows of a flow's application.
type readership struct {
	readTo        coflow.Bytes
	questionedAt  coflow.Time // when the reader was asked, or 0 if it has answered
	questionedFor coflow.Time // when the last of the bytes that it was asked about had arrived
	probing       bool        // a probe has yet to arrive
	reopened      bool        // after a fault or as a retry, and no byte has arrived since
}

// progress is what a receiver knows of a coflow's.
type progress struct {
	readAt   coflow.Time // A reader has taken a byte since then, or no flow here was waiting then.
	probedAt coflow.Time // when the first flow was probed after that, or 0
}

func (p *progress) read(since coflow.Time) {
	if since > p.readAt {
		*p = progress{readAt: since}
	}
}

func (h *Host) reviewReader(now coflow.Time, in *Inbound) {
	switch {
	case !in.reader || in.readerState == resting || in.readTo >= in.offset:
	case in.questionedAt == 0:
		in.questionedAt, in.questionedFor = now, in.movedAt
		h.shell.Ask(in)
	case now-in.questionedAt >= restingAfter && in.backlogged:
		in.readerState = resting
		in.gated.Unread(in.offset - in.readTo)
		h.placeInbound(now, in)
		m := h.answer(in, wire.Ack)
		m.Bytes = in.offset - in.readTo
		h.transmit(now, in.Peer, in.peer, m, nil)
	}
}

// Answered follows Shell.Ask: the application has read up to an offset, and has come for more.
func (h *Host) Answered(now coflow.Time, in *Inbound, upTo coflow.Bytes) {
	if in.ended {
		return
	}
	was := in.readerState
	if upTo > in.readTo {
		in.readTo = upTo
		in.use.read(in.questionedFor)
	}
	in.readerState = reading
	in.questionedAt = 0
	h.placeInbound(now, in)
	if was == resting && in.linked {
		h.reply(now, in, wire.Ack)
	}
}

// keepProgress probes a coflow that has been still.
func (h *Host) keepProgress(now coflow.Time, u *use) {
	probeAll := u.probedAt != 0 && now-u.probedAt >= secondProbe
	waiting, urgent := 0, false
	var stillest *Inbound
	for _, f := range u.ports[coflow.Ingress].gated.Flows() {
		in := f.Owner.(*Inbound)
		if !in.backlogged || in.readerState == resting {
			continue
		}
		waiting++
		// The coflow may have been still for long before this flow was backlogged: before a fault, or at another receiver.
		urgent = urgent || in.reopened || in.backloggedAt >= max(u.readAt, in.movedAt)
		switch {
		case in.probing || in.readTo < in.offset: // Its bytes are on their way to its reader.
		case probeAll || now-max(in.movedAt, in.backloggedAt) >= longestIdle:
			h.probe(now, in)
		case stillest == nil || in.movedAt < stillest.movedAt:
			stillest = in
		}
	}
	switch {
	case waiting == 0:
		u.read(now)
	case probeAll:
		h.latest.Stall = max(h.latest.Stall, now-u.readAt)
	case u.probedAt == 0 && (urgent || now-u.readAt >= stillness):
		u.probedAt = now
		// A lone flow needs no second probe, so on a crowded host its one can wait until then.
		if stillest != nil && (urgent || waiting > 1 || len(h.inbound.all) <= manyFlows) {
			h.probe(now, stillest)
		}
	}
}

func (h *Host) probe(now coflow.Time, in *Inbound) {
	in.probing = true
	h.gates[coflow.Ingress].Probe(&in.gated, in.Peer)
	h.placeInbound(now, in)
}
