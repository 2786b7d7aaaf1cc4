package agent

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/budget"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A flow that is being served needs milliseconds of the port in hand, and thousands of flows cannot all have that. Equal
// parts would make frames too small to fill the port. But the client keeps every byte until it is acknowledged, so the
// agent's copy is only a cache. When that runs short, a flow earns its window by being served, and takes it from flows
// that are not, or that the gate would serve later.
const (
	stockBudget     coflow.Bytes = 48 << 20
	leastWindow     coflow.Bytes = 8 << 10              // which a flow always has, so that it can be served at once
	tinyWindow      coflow.Bytes = 512                  // in its place, once a tenant's least windows fill its part of the bounds
	inHand                       = 4 * time.Millisecond // covers the flow's credit, and the time that a client takes to send more
	leastFullWindow coflow.Bytes = 120 << 10            // on a slow port; a waiting flow is not widened to it from its first window
	earning                      = 32                   // bytes of window for each that is sent
)

// A window is stale when its flow has waited this long.
const (
	waitForGate        = 20 * time.Millisecond
	waitForApplication = 5 * time.Millisecond
	waitForClient      = 200 * time.Millisecond // which has the bytes, and may have thousands of other flows to answer for
)

// stock is the account of all sources' windows.
type stock struct {
	reserved coflow.Bytes
	spent    coflow.Bytes         // of that, what is beyond least windows
	holders  map[*source]struct{} // who have spent it
}

// free charges the budget for least windows too, up to half of it: the flows being served must have the rest.
func (s *stock) free() coflow.Bytes {
	return stockBudget - s.spent - min(s.reserved-s.spent, stockBudget/2)
}

// A claim is a source's part of the stock, and its title to more.
type claim struct {
	least    coflow.Bytes // its least window
	charged  budget.Claim // for that
	reserved coflow.Bytes
	earned   coflow.Bytes // the most that it may have while there is not enough for all
	waits    coflow.Time  // since when, for the gate if it has bytes and otherwise for those
	filled   bool         // its client's last bytes filled its window, so more are likely
	owed     bool         // it is being served from the slice
}

func (a *Agent) newClaim(tenant coflow.Tenant) claim {
	c := claim{least: leastWindow, charged: a.bounds.windows.Claim(tenant), earned: wire.FirstWindow, waits: a.now}
	if !c.charged.Try(int(leastWindow)) {
		c.least = tinyWindow
	}
	return c
}

func (c *claim) spent() coflow.Bytes { return max(c.reserved-c.least, 0) }

// running tells a flow whose turn it is from one that has had a few bytes for its share, or in a gap between others'.
func (c *claim) running() bool { return c.earned >= earning*wire.FirstWindow }

func (s *source) stale() bool {
	patience := waitForApplication
	if s.bytes.Len() > 0 {
		patience = waitForGate
	} else if s.filled {
		patience = waitForClient
	}
	return s.session.agent.now-s.waits > patience
}

// earn is told that n bytes are about to be sent. A flow that the slice serves needs no more than it is owed.
func (s *source) earn(n coflow.Bytes) {
	if s.stale() {
		s.earned = 0
	}
	debt := s.out.Reserved()
	if debt > 0 || s.owed {
		s.earned = max(s.earned, debt+leastWindow)
	} else if s.filled {
		s.earned = min(s.earned+earning*n, stockBudget)
	}
	s.owed, s.waits = debt > 0, s.session.agent.now
}

// window is how much the flow should have in hand: at most half of what it could get, which leaves some for the next.
func (s *source) window() coflow.Bytes {
	a := s.session.agent
	_, capacity := a.core.Terms()
	// A path's first RTT includes dialling its link, so a flow takes no more for the path than it has already sent.
	inFlight := min(capacity.Over(s.out.RTT()), s.sent)
	full := min(max(capacity.Over(inHand)+inFlight, leastFullWindow), stockBudget/4)
	room := a.stock.free() + s.spent()
	if room >= 2*full {
		return full
	}
	if s.running() {
		room -= stockBudget / 8 // is left for small windows
	}
	earned := min(s.earned, full)
	for other := range a.stock.holders {
		if room >= 2*earned || earned <= s.least {
			break
		} else if s.displaces(other) {
			room += other.spent()
		}
	}
	return max(min(earned, room/2), s.least)
}

func (s *source) displaces(other *source) bool {
	return other != s && (other.stale() || s.running() && (!other.running() || s.session.agent.core.Outranks(s.out, other.out)))
}

func (s *source) reserve(n coflow.Bytes) {
	a, was := s.session.agent, s.spent()
	a.stock.reserved, s.reserved = a.stock.reserved+n-s.reserved, n
	a.stock.spent += s.spent() - was
	switch {
	case was == 0 && s.spent() > 0:
		a.stock.holders[s] = struct{}{}
	case was > 0 && s.spent() == 0:
		delete(a.stock.holders, s)
	}
	if s.spent() > was && a.stock.free() < 0 {
		a.later(s.reclaim)
	}
}

// reclaim takes back from others what s has overspent. Running flows go last, since their bytes would be fetched again.
func (s *source) reclaim() {
	a := s.session.agent
	for _, chosen := range [...]func(*source) bool{
		(*source).stale,
		func(other *source) bool { return !other.running() },
		(*source).running,
	} {
		for other := range a.stock.holders {
			if a.stock.free() >= 0 {
				return
			} else if chosen(other) && s.displaces(other) {
				a.counts.WindowsReclaimed++
				other.bytes.Truncate(min(other.bytes.Len(), int(other.least)))
				other.rewind(other.least)
				other.supply()
			}
		}
	}
}
