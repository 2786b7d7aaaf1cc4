package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A sender petitions for each flow once in a review's period: it claims the slice if the flow is behind, and pleads if
// it is close to a stall.

const (
	// Flows take turns in shifts. On a slow host, all their messages at once would make a queue for small coflows to wait in.
	shifts    = 8
	shiftTime = gate.ReviewPeriod / shifts
	// One flow pleads for a coflow that has been still on a port for this long, which leaves slack for a link that then
	// pauses. Any sooner, and the pleas of hundreds would eat into a large slice at the floor.
	stillness = 300 * time.Millisecond
)

// A rota has each flow in one shift, until that shift's first turn after the flow's end.
type rota struct {
	shifts [shifts][]*Outbound
	joined int
	next   coflow.Time
}

func (r *rota) join(now coflow.Time, out *Outbound) {
	shift := &r.shifts[r.joined%shifts]
	r.joined, *shift = r.joined+1, append(*shift, out)
	r.next = min(r.next, r.after(now))
}

// after returns when the next shift that has flows begins.
func (r *rota) after(now coflow.Time) coflow.Time {
	for n := now/shiftTime + 1; n <= now/shiftTime+shifts; n++ {
		if len(r.shifts[n%shifts]) > 0 {
			return n * shiftTime
		}
	}
	return coflow.Never
}

// due visits the flows whose shifts have begun, and none twice, however late it is called.
func (r *rota) due(now coflow.Time, visit func(coflow.Time, *Outbound)) {
	for r.next = max(r.next, (now/shiftTime-shifts+1)*shiftTime); r.next <= now; r.next = r.after(r.next) {
		shift := &r.shifts[r.next/shiftTime%shifts]
		*shift = slices.DeleteFunc(*shift, func(out *Outbound) bool { return out.ended })
		for _, out := range *shift {
			visit(now, out)
		}
	}
}

func (h *Host) petition(now coflow.Time, out *Outbound) {
	g := h.gates[coflow.Egress]
	claim := g.Claim(now, &out.lane)
	if !out.backlogged {
		return
	}
	// Words that follow an unanswered plea would only queue behind it, so there is just a last one before giving up.
	if out.pleadedAt != 0 {
		if out.silent = h.doubts.overdue(out.Peer, now-out.pleadedAt); !out.silent {
			return
		}
	}
	still := now-max(out.sentAt, out.use.stirredAt) >= stillness
	starving := (still || out.silent || now-out.sentAt >= g.Starvation()) && h.terms.Rules.Promises()
	if claim > 0 || starving {
		m := h.compose(now, out, wire.Ask)
		if m.Owed = claim; g.Content(&out.lane) {
			m.Flags |= wire.Content
		}
		if starving {
			m.Flags |= wire.Starving
			out.pleadedAt, out.use.stirredAt = now, now
		}
		h.shell.Send(out.Peer, m, nil)
	}
	h.placeOutbound(now, out)
}
