package registry

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A day's rows are exact only if every host's statements cover the day. Each host's last account says up to which day they do.
// Where a host's chain of accounts breaks or ends without proof that nothing is missing, the days since then are a gap for good.

// maxGaps is the most that the ledger's days can have. Beyond it the oldest two are joined.
const maxGaps = maxDays / 2

// A Span is some days, with both ends.
type Span struct{ First, Last Day }

// noteGap makes the list anew, since snapshots share it. A clock may have gone back, so the days may come in either order.
func (r *Registry) noteGap(a, b Day) {
	gaps := joined(append(slices.Clone(r.gaps), Span{min(a, b), max(a, b)}))
	if len(gaps) > maxGaps {
		gaps[1].First = gaps[0].First
		gaps = gaps[1:]
	}
	r.gaps = gaps
}

// joined sorts some spans in place, and joins those that touch.
func joined(spans []Span) (apart []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	for _, s := range spans {
		if n := len(apart); n > 0 && s.First <= apart[n-1].Last+1 {
			apart[n-1].Last = max(apart[n-1].Last, s.Last)
		} else {
			apart = append(apart, s)
		}
	}
	return apart
}

// Gaps returns those of some days that may lack bytes for good, in order.
func (r *Registry) Gaps(of Span) (gaps []Span) {
	all := slices.Clone(r.gaps)
	for day, tenants := range r.ledger.days {
		if tenants[""][coflow.LostRecords] != nil {
			all = append(all, Span{day, day})
		}
	}
	for _, s := range joined(all) {
		if s.First <= of.Last && s.Last >= of.First {
			gaps = append(gaps, Span{max(s.First, of.First), min(s.Last, of.Last)})
		}
	}
	return gaps
}

// Covers reports whether every host's statements cover some days. Those of a host that is in contact cover today as well,
// once the log has an account of its present agent.
func (r *Registry) Covers(days Span, today Day, isInContact func(Host) bool) bool {
	return !slices.ContainsFunc(r.setup.Hosts, func(h Host) bool {
		last, hadAgent := r.accounts[h.ID]
		if hadAgent && last.name().Agent == r.starts[h.ID].Incarnation && isInContact(h) {
			return false
		}
		since := today
		if hadAgent {
			since = min(last.covered, today)
		}
		return days.First <= today && days.Last >= since
	})
}

// closeChains takes the last statements of the hosts that a change removes. It comes before the change takes effect.
func (r *Registry) closeChains(now coflow.Time, c Configure) {
	for _, id := range c.RemoveHosts {
		if _, known := r.setup.Host(id); !known {
			continue
		}
		covered := cmp.Or(r.accounts[id].covered, DayOf(now)) // The statement may be days old.
		at := slices.IndexFunc(c.Statements, func(s Statement) bool { return s.Host == id })
		isWhole := at >= 0 && r.takeStatement(now, c.Statements[at]) && c.Statements[at].IsLast
		if !isWhole {
			r.noteGap(covered, DayOf(now))
		}
		delete(r.accounts, id)
	}
}

// noteLostHistory follows a restore. The lost entries may have had any bytes since the last day that the log knows of.
func (r *Registry) noteLostHistory(now coflow.Time) {
	var last Day
	for day := range r.ledger.days {
		last = max(last, day)
	}
	for _, a := range r.accounts {
		last = max(last, a.covered)
	}
	r.noteGap(cmp.Or(last, DayOf(now)), DayOf(now))
}

func encodeSpan(s Span) *storev1.Span {
	return &storev1.Span{First: uint32(s.First), Last: uint32(s.Last)}
}

func decodeSpan(s *storev1.Span) Span { return Span{Day(s.First), Day(s.Last)} }
