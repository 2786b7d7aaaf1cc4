package audit

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// checkAdmission checks no_silent_drop.
func (m *merge) checkAdmission() {
	holdings := make([]holding, len(m.tenants))
	var refusals []record.Call
	for _, r := range m.registrations {
		asked := coflow.Never
		for _, c := range r.calls {
			if c.Op != record.Register {
				continue
			}
			m.checkAnswer(r, c)
			if c.Result == record.Refused {
				refusals = append(refusals, c)
			} else {
				asked = min(asked, c.Start)
			}
		}
		m.checkQueued(r)
		if t := slices.Index(m.tenants, r.tenant); t >= 0 && asked != coflow.Never {
			holdings[t].starts = append(holdings[t].starts, asked)
			holdings[t].ends = append(holdings[t].ends, firstSeen(r.calls, coflow.State.Ended))
		}
	}
	for _, h := range holdings {
		slices.Sort(h.starts)
		slices.Sort(h.ends)
	}
	for _, c := range refusals {
		m.checkRefusal(c, holdings)
	}
}

// checkAnswer checks that a request to register was admitted, queued, refused with a reason, or failed visibly.
func (m *merge) checkAnswer(r *registration, c record.Call) {
	m.noDrop.checked++
	switch {
	case c.Result == record.Answered && !acknowledges(c):
		m.noDrop.breach(c.End, "%v was neither admitted, queued nor refused", r)
	case c.Result == record.Refused && (c.Reason == "" || c.RetryAfter <= 0):
		m.noDrop.breach(c.End, "%v was refused without a reason or a time to retry", r)
	case c.Result == record.Unanswered && m.outlasts(c.Start, c.End):
		m.noDrop.breach(c.Start, "%v had no answer for %v", r, m.patience)
	}
}

// checkQueued follows a coflow that was queued until it is admitted or ends.
func (m *merge) checkQueued(r *registration) {
	queued := firstSeen(r.calls, func(state coflow.State) bool { return state == coflow.Queued })
	if queued == coflow.Never || firstSeen(r.calls, func(state coflow.State) bool { return state == coflow.Active }) != coflow.Never {
		return
	}
	for _, c := range r.calls {
		switch {
		case c.Result != record.Answered || c.Start-m.clockError < queued || c.State == coflow.Queued:
			continue
		case c.State == coflow.Unknown || c.State == coflow.Forgotten && !m.outlasts(lastSeenLive(r.calls), c.End):
			m.noDrop.breach(c.End, "%v was queued, and then %v with no word of its end", r, c.State)
		case c.State == coflow.Failed && c.Reason == "" && (c.Op == record.Get || c.Op == record.Wait):
			m.noDrop.breach(c.End, "%v was queued, and then failed with no reason", r)
		}
		return
	}
	if idle := max(queued, m.lastByte); firstSeen(r.calls, coflow.State.Ended) == coflow.Never && m.outlasts(idle, lastSeenLive(r.calls)) {
		m.noDrop.breach(idle, "%v was still queued after the cluster had been idle for %v", r, m.patience)
	}
}

// A holding says when each of a tenant's coflows may have held a place, queued or active.
type holding struct{ starts, ends []coflow.Time }

// during counts the coflows that may have held a place at some time in a span.
func (h holding) during(w span) int {
	started, _ := slices.BinarySearch(h.starts, w.to+1)
	ended, _ := slices.BinarySearch(h.ends, w.from)
	return started - ended
}

// checkRefusal finds a tenant that was refused for another's flood. It knows none of the registry's limits, so it
// complains only if no fair limit could explain the refusal: the tenant held under half of its share of the places, by
// weight and by head alike, while another held over twice as many, and more than its own share.
func (m *merge) checkRefusal(c record.Call, holdings []holding) {
	victim := slices.Index(m.tenants, c.Tenant)
	if victim < 0 {
		return
	}
	held := make([]float64, len(holdings))
	var all, weights float64
	for t, h := range holdings {
		held[t] = float64(h.during(span{c.Start, c.End}.grow(m.clockError)))
		all = all + held[t]
		weights = weights + m.weights[t]
	}
	if held[victim] >= all*min(m.weights[victim]/weights, 1/float64(len(held)))/2 {
		return
	}
	for t, n := range held {
		if n > 2*held[victim] && n > all*m.weights[t]/weights {
			m.noDrop.breach(c.End, "tenant %s was refused with %.0f coflows, while tenant %s had %.0f of all %.0f: %s",
				c.Tenant, held[victim], m.tenants[t], n, all, c.Reason)
			return
		}
	}
}
