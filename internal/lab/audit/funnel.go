package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// freshFor is how long after its grant credit can be spent without proving that its sender had stalled.
const freshFor = 5 * time.Millisecond

// A funnel sums what all senders release to one destination, less the credit that stalled senders already held.
// It is the one check of the first stage that sees several hosts' events, which are too many to keep for the second.
type funnel struct {
	// What has happened since the audit last settled.
	own      []creditMove // the destination's, in order
	releases []release

	blind   bool             // the destination's grants are missing from the record
	recent  ring[creditMove] // grants within freshFor
	counted ring[grant]      // releases within rateWindow
	sum     coflow.Bytes
	meter   meter
}

// A credit is what one flow's sender may hold. The record does not say which grant a release used, so the funnel
// supposes the newest, and leaves bytes out only when no fresh grant can account for them.
type credit struct {
	recent      coflow.Bytes // granted within freshFor
	fresh, held coflow.Bytes // unspent, from those grants and from older ones
}

// A creditMove is a grant, a return if bytes is negative, or the start of a gap in the record if credit is nil.
type creditMove struct {
	at     coflow.Time
	bytes  coflow.Bytes
	credit *credit
}

type release struct {
	at    coflow.Time
	bytes coflow.Bytes
	flow  coflow.FlowKey
	to    coflow.Host
}

// drainFunnel plays the destination's moves and its senders' releases in order of time.
func (h *host) drainFunnel() {
	f := &h.funnel
	slices.SortFunc(f.releases, func(a, b release) int { return cmp.Compare(a.at, b.at) })
	own := f.own
	for _, r := range f.releases {
		for ; len(own) > 0 && own[0].at <= r.at; own = own[1:] {
			f.apply(own[0])
		}
		f.advance(r.at)
		c := &h.receiver(r.flow).credit
		n := r.bytes - draw(&c.held, r.bytes-draw(&c.fresh, r.bytes))
		if f.blind {
			continue
		}
		f.counted.push(grant{at: r.at, bytes: n})
		if f.sum += n; f.meter.exceeded(r.at, f.sum) {
			f.meter.breach(r.at, "senders released %.1f%% of the capacity of the ingress port of host %d in 100 ms, besides credit that they held while stalled",
				f.meter.percent(f.sum), h.host)
		}
	}
	for _, m := range own {
		f.apply(m)
	}
	f.own, f.releases = f.own[:0], f.releases[:0]
}

func (f *funnel) apply(m creditMove) {
	f.advance(m.at)
	c := m.credit
	switch f.blind = c == nil; {
	case f.blind:
	case m.bytes > 0:
		c.recent, c.fresh = c.recent+m.bytes, c.fresh+m.bytes
		f.recent.push(m)
	default:
		draw(&c.fresh, -m.bytes-draw(&c.held, -m.bytes))
	}
}

func (f *funnel) advance(now coflow.Time) {
	for f.recent.size > 0 && f.recent.first().at < now-freshFor {
		old := f.recent.pop()
		c := old.credit
		c.recent -= old.bytes
		c.held += draw(&c.fresh, max(0, c.fresh-c.recent))
	}
	for f.counted.size > 0 && f.counted.first().at <= now-rateWindow {
		f.sum -= f.counted.pop().bytes
	}
}

// draw takes up to n out of an account, and returns what it took.
func draw(account *coflow.Bytes, n coflow.Bytes) coflow.Bytes {
	n = min(n, *account)
	*account -= n
	return n
}
