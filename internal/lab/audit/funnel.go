package audit

import (
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// freshFor is how long after its grant credit can be spent without proving that its sender had stalled.
	freshFor = 5 * time.Millisecond
	// funnelLag is how long a funnel waits for earlier events from other feeders.
	funnelLag = 20 * time.Millisecond
)

// A funnel sums what all senders release to one destination, less the credit that stalled senders already held.
// It is the one check of the first stage that sees several hosts' events, which are too many to keep for the second.
type funnel struct {
	mu      sync.Mutex
	host    coflow.Host
	credits map[coflow.FlowKey]*credit
	waiting ring[move] // sorted by time
	now     coflow.Time
	blind   bool // the destination's grants are missing from the record

	recent   ring[move] // grants within freshFor
	released ring[move] // what counts, within rateWindow
	sum      coflow.Bytes
	meter    meter
}

// A credit is what one flow's sender may hold. The record does not say which grant a release used, so the funnel
// supposes the newest, and leaves bytes out only when no fresh grant can account for them.
type credit struct {
	recent      coflow.Bytes // granted within freshFor
	fresh, held coflow.Bytes // unspent, from those grants and from older ones
}

type move struct {
	at     coflow.Time
	bytes  coflow.Bytes
	credit *credit
	kind   moveKind
}

// before puts a grant ahead of a release at the same moment, whichever feeder came first.
func (m *move) before(other *move) bool {
	return m.at < other.at || m.at == other.at && m.kind < other.kind
}

type moveKind uint8

const (
	creditGranted moveKind = iota
	creditReturned
	bytesReleased
	grantsLost
)

func (f *funnel) init(host coflow.Host, capacity coflow.Rate) {
	f.host, f.now, f.credits = host, always, map[coflow.FlowKey]*credit{}
	f.meter = newMeter(float64(capacity)*rateWindow.Seconds(), capacityLimit)
}

func (f *funnel) post(kind moveKind, at coflow.Time, n coflow.Bytes, flow *passage) {
	f.mu.Lock()
	if flow.credit == nil {
		if flow.credit = f.credits[flow.key]; flow.credit == nil {
			flow.credit = new(credit)
			f.credits[flow.key] = flow.credit
		}
	}
	m := move{at, n, flow.credit, kind}
	f.waiting.push(m)
	i := f.waiting.size - 1
	for ; i > 0 && m.before(f.waiting.at(i-1)); i-- {
		*f.waiting.at(i) = *f.waiting.at(i - 1)
	}
	*f.waiting.at(i) = m
	// Working in batches finds the funnel's state in the cache.
	if f.waiting.at(0).at < at-2*funnelLag {
		f.applyUntil(at - funnelLag)
	}
	f.mu.Unlock()
}

func (f *funnel) applyUntil(limit coflow.Time) {
	for f.waiting.size > 0 && f.waiting.at(0).at < limit {
		m := f.waiting.pop()
		late := m.at < f.now
		f.advance(m.at)
		switch c := m.credit; m.kind {
		case grantsLost:
			f.blind = true
		case creditGranted:
			f.blind = false
			c.recent, c.fresh = c.recent+m.bytes, c.fresh+m.bytes
			f.recent.push(m)
		case creditReturned:
			rest := m.bytes - draw(&c.held, m.bytes)
			draw(&c.fresh, rest)
		case bytesReleased:
			rest := m.bytes - draw(&c.fresh, m.bytes)
			m.bytes -= draw(&c.held, rest)
			if !late && !f.blind {
				f.count(m)
			}
		}
	}
}

func (f *funnel) advance(to coflow.Time) {
	f.now = max(f.now, to)
	for f.recent.size > 0 && f.recent.at(0).at < f.now-freshFor {
		old := f.recent.pop()
		c := old.credit
		c.recent -= old.bytes
		c.held += draw(&c.fresh, max(0, c.fresh-c.recent))
	}
	for f.released.size > 0 && f.released.at(0).at <= f.now-rateWindow {
		f.sum -= f.released.pop().bytes
	}
}

func (f *funnel) count(m move) {
	f.released.push(m)
	f.sum += m.bytes
	if f.meter.exceeded(m.at, f.sum) {
		f.meter.breach(m.at, "senders released %.1f%% of the capacity of the ingress port of host %d in 100 ms, besides credit that they held while stalled",
			f.meter.percent(f.sum), f.host)
	}
}

func (f *funnel) close() tally {
	f.applyUntil(coflow.Never)
	return f.meter.close()
}

// draw takes up to n out of an account, and returns what it took.
func draw(account *coflow.Bytes, n coflow.Bytes) coflow.Bytes {
	n = min(n, *account)
	*account -= n
	return n
}
