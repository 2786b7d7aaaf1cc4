package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/trace"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Senders and receivers pair off as in a stable matching. A sender asks only for the flows that it would serve, a
// receiver gives credit to the best that asks, and credit that the sender has no room for goes back. Such credit still
// counts towards the receiver's 105%, so the sender's art is to ask for little that it will not use.

const (
	// hold is how long credit may lie unused before it goes back. A braked host keeps it for longer, since it runs in fits.
	hold       = 3 * time.Millisecond
	brakedHold = expiry / 2
	// Parked flows ask one at a time, at askPace times the port's rate, from lookahead before the port falls idle.
	askPace   = 1.5
	lookahead = 200 * time.Microsecond
	// A flow whose turn is next asks while the credit in hand is less than spareFrames.
	spareFrames = 2
	// The lead is likely to be between two credits, and not blocked. For leadQuiet after its last frame no worse flow
	// asks, and for leadFor none asks for a whole window.
	leadQuiet = 600 * time.Microsecond
	leadFor   = 1500 * time.Microsecond
)

// serve sends and asks for as long as the port has room, and returns when it will have room again.
func (h *Host) serve(now coflow.Time) coflow.Time {
	g := h.gates[coflow.Egress]
	for {
		next := coflow.Never
		funded, parked := g.First(&h.funded), g.First(&h.parked)
		if parked != nil && g.Before(parked, funded) {
			if next = h.askTime(parked, funded); next <= now {
				h.unpark(now, parked.Flow.(*Outbound))
				continue
			}
		}
		if funded == nil {
			return next
		}
		out := funded.Flow.(*Outbound)
		n := min(out.credit, out.ready-out.offset, g.Quota(funded))
		if opens := g.Opens(now, funded, n, 0); opens > now {
			return min(next, opens)
		}
		h.send(now, out, n)
	}
}

// askTime returns when a parked flow that comes before all funded ones should ask for credit.
func (h *Host) askTime(parked, funded *gate.Lane) coflow.Time {
	g := h.gates[coflow.Egress]
	paced := max(h.askedUntil, g.Invites(parked))
	if h.behindLead(parked) {
		paced = max(paced, h.leadAt+leadQuiet)
	}
	switch {
	case g.Urgent(parked) && (funded == nil || g.Outranks(parked, funded)):
		return paced
	case funded == nil:
		return max(paced, g.Idle()-lookahead)
	case g.Outranks(parked, funded) || h.inHand < spareFrames*g.Frame():
		return paced
	}
	return coflow.Never
}

// Debt is how much more of a flow will be served from the slice.
func (out *Outbound) Debt() coflow.Bytes { return max(out.lane.Owed()-out.offset, 0) }

// Before reports whether this host would send from a before b, as things stand.
func (h *Host) Before(a, b *Outbound) bool { return h.gates[coflow.Egress].Before(&a.lane, &b.lane) }

func (h *Host) behindLead(lane *gate.Lane) bool {
	l := h.lead
	return l != nil && !l.ended && l.want > l.offset && &l.lane != lane && h.gates[coflow.Egress].Before(&l.lane, lane)
}

func (h *Host) unpark(now coflow.Time, out *Outbound) {
	g := h.gates[coflow.Egress]
	if g.Urgent(&out.lane) {
		h.ask(out, g.Window(&out.lane))
	} else {
		h.ask(out, g.Frame()) // the answer may be long in coming, and this port busy by then
	}
	usual := (askPace * g.Capacity()).Time(min(out.ready-out.offset, g.Frame()))
	h.askedUntil = max(h.askedUntil, now) + usual + g.Braking(&out.lane)
	h.placeOutbound(now, out)
}

func (h *Host) ask(out *Outbound, n coflow.Bytes) {
	out.want, out.wish = min(out.ready, out.offset+n), out.offset+n
	h.note(out)
}

func (h *Host) send(now coflow.Time, out *Outbound, n coflow.Bytes) {
	g, lane := h.gates[coflow.Egress], &out.lane
	rescued := lane.Starving()
	h.traceBytes(now, trace.Granted, coflow.Egress, &out.flow, 0, n)
	h.traceBytes(now, trace.Sent, coflow.Egress, &out.flow, out.offset, n)
	h.grant(now, &out.flow, n)
	h.move(now, &out.flow, n)
	if out.offset > out.furthest {
		out.use.count(coflow.Egress, min(n, out.offset-out.furthest))
		out.furthest = out.offset
	}
	out.creditAt = now
	h.inHand -= n

	// The flow asks for more only if it would be served again.
	g.Wait(lane, nil)
	leads := g.Invites(lane) <= now && g.Before(lane, g.First(&h.parked)) && g.Before(lane, g.First(&h.funded)) &&
		(now >= h.leadAt+leadFor || !h.behindLead(lane))
	if out.wish = out.offset + out.credit; leads {
		h.lead, h.leadAt = out, now+g.Stretch()
		out.wish = out.offset + max(out.credit, g.Window(lane))
	}
	if rescued { // that was not its turn, and asking again would cost a message
		out.wish = max(out.wish, out.want)
	}
	out.want = max(out.offset+out.credit, min(out.ready, out.wish))
	h.tell(now, out, wire.Data, n)
	h.placeOutbound(now, out)
	if leads && !h.strain.braking() && h.inHand > out.credit && out.ready-out.offset > 2*g.Frame() {
		h.returnCredit(now, func(other *Outbound) bool { return other != out && g.Outranks(lane, &other.lane) })
	}
}

// holdUntil is when a flow's unused credit goes back. A port that is paying the slice as fast as it can will get to it.
func (h *Host) holdUntil(out *Outbound) coflow.Time {
	if first := h.gates[coflow.Egress].First(&h.funded); out.lane.Behind() && first != nil && (first.Behind() || first.Starving()) || out.lane.Starving() {
		return out.creditAt + expiry
	}
	if h.strain.braking() {
		return out.creditAt + brakedHold
	}
	return out.creditAt + hold
}

// returnCredit hands back the credit of the chosen flows, and parks them.
func (h *Host) returnCredit(now coflow.Time, chosen func(*Outbound) bool) {
	h.nextReturn = coflow.Never
	h.holders = slices.DeleteFunc(h.holders, func(out *Outbound) bool {
		if n := out.credit; n > 0 && chosen(out) {
			h.dropCredit(out)
			h.tell(now, out, wire.Return, n)
			h.placeOutbound(now, out)
		}
		if out.holding = out.credit > 0; out.holding {
			h.nextReturn = min(h.nextReturn, h.holdUntil(out))
		}
		return !out.holding
	})
}
