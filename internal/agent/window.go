package agent

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A source's send window is how many of its flow's bytes the agent buffers. A flow that is being served needs
// milliseconds of the port, and thousands of flows cannot all have that. Equal parts would make frames too small to fill
// the port. But the client keeps every byte until it is acknowledged, so the agent's copy is only a cache. When the pool
// runs short, a flow earns its window by being served, and evicts flows that are idle or that the gate would serve later.
const (
	// windowBudget is the size of the pool that all windows share.
	windowBudget coflow.Bytes = 48 << 20
	// minWindow is never evicted, so that any flow can be served at once.
	minWindow coflow.Bytes = 8 << 10
	// tinyWindow replaces minWindow once a tenant's minimum windows have filled its part of limits.windows.
	tinyWindow coflow.Bytes = 512
	// windowTime of the port makes a full window. It covers a flow's credit, and the time that a client takes to send more.
	windowTime = 4 * time.Millisecond
	// minFullWindow is a full window on a slow port.
	minFullWindow coflow.Bytes = 120 << 10
	// windowGrowth is how many bytes of window a flow earns for each byte that it sends.
	windowGrowth = 32
	// narrowCoflow is how many flows of a new coflow need not earn their windows.
	narrowCoflow = 4
)

// A window is stale, and the first to be evicted, when its flow has waited this long.
const (
	waitForGate        = 20 * time.Millisecond
	waitForApplication = 5 * time.Millisecond
	waitForClient      = 200 * time.Millisecond // The client has the bytes, but may have thousands of other flows to serve.
)

// A windowPool accounts for all sources' windows.
type windowPool struct {
	reserved coflow.Bytes         // the sum of the windows
	extra    coflow.Bytes         // the part of reserved that is beyond the flows' minimums
	holders  map[*source]struct{} // the sources that have some of extra
}

// free returns what is left of the budget. Minimum windows count against only half of it, since the flows being served
// must have the rest.
func (s *windowPool) free() coflow.Bytes {
	return windowBudget - s.extra - min(s.reserved-s.extra, windowBudget/2)
}

// A sendWindow is a source's part of the windowPool.
type sendWindow struct {
	minimum      coflow.Bytes // minWindow or tinyWindow
	minimumClaim budget.Claim // charges the minimum to the flow's tenant
	reserved     coflow.Bytes // the window's present size
	earned       coflow.Bytes // the most that the flow may have while the pool is short
	waitingSince coflow.Time  // for the gate if the source has bytes, and otherwise for bytes
	filled       bool         // the client's last bytes filled the window, so more are likely
	onSlice      bool         // the flow is being served from the slice
}

func (a *Agent) newSendWindow(tenant coflow.Tenant) sendWindow {
	c := sendWindow{minimum: minWindow, minimumClaim: a.limits.windows.Claim(tenant), earned: wire.FirstWindow, waitingSince: a.now}
	if !c.minimumClaim.Try(int(minWindow)) {
		c.minimum = tinyWindow
	}
	return c
}

// extra is the part of the window that can be evicted.
func (c *sendWindow) extra() coflow.Bytes { return max(c.reserved-c.minimum, 0) }

// running reports whether it is the flow's turn at the gate, as opposed to its having had a few bytes from the slice or
// in a gap between other flows.
func (c *sendWindow) running() bool { return c.earned >= windowGrowth*wire.FirstWindow }

func (s *source) stale() bool {
	timeout := waitForApplication
	if s.bytes.Len() > 0 {
		timeout = waitForGate
	} else if s.filled {
		timeout = waitForClient
	}
	return s.session.agent.now-s.waitingSince > timeout
}

// earn is called before n bytes are sent. A flow that the slice serves needs no more than the slice has reserved for
// it.
func (s *source) earn(n coflow.Bytes) {
	if s.stale() {
		s.earned = 0
	}
	inSlice := s.out.Reserved()
	if inSlice > 0 || s.onSlice {
		s.earned = max(s.earned, inSlice+minWindow)
	} else if s.filled {
		s.earned = min(s.earned+windowGrowth*n, windowBudget)
	}
	s.onSlice = inSlice > 0
	s.waitingSince = s.session.agent.now
}

// windowSize returns how large the flow's window should be. That is at most half of what the flow could get, which
// leaves some for the next flow.
func (s *source) windowSize() coflow.Bytes {
	a := s.session.agent
	_, capacity := a.core.Terms()
	// A path's first RTT includes dialling its link, so a flow takes no more for the path than it has already sent.
	inFlight := min(capacity.Over(s.out.RTT()), s.sent)
	// A client keeps all that it has been asked for, also after an eviction. So on a slow port a flow's window grows only
	// by what the flow has sent, or one short turn for each of thousands of flows would double their clients' memory.
	least := min(wire.FirstWindow+s.sent, minFullWindow)
	full := min(max(capacity.Over(windowTime)+inFlight, least), windowBudget/4)
	room := a.windows.free() + s.extra()
	if room >= 2*full || s.session.inProcess {
		return full
	}
	if s.running() {
		room -= windowBudget / 8 // This much is left for small windows.
	}
	earned := min(s.earned, full)
	for other := range a.windows.holders {
		if room >= 2*earned || earned <= s.minimum {
			break
		}
		if s.displaces(other) {
			room += other.extra()
		}
	}
	return max(min(earned, room/2), s.minimum)
}

// displaces reports whether s may evict the other source's window.
func (s *source) displaces(other *source) bool {
	switch {
	case other == s:
		return false
	case other.stale():
		return true
	}
	return s.running() && (!other.running() || s.session.agent.core.Sender.Outranks(s.out, other.out))
}

// reserve sets the window's size. It may overdraw the pool, and then has other windows evicted.
func (s *source) reserve(n coflow.Bytes) {
	if s.session.inProcess { // A tunnel's source shares its writer's bytes, which have a budget of their own.
		return
	}
	a := s.session.agent
	was := s.extra()
	a.windows.reserved += n - s.reserved
	s.reserved = n
	a.windows.extra += s.extra() - was
	switch {
	case was == 0 && s.extra() > 0:
		a.windows.holders[s] = struct{}{}
	case was > 0 && s.extra() == 0:
		delete(a.windows.holders, s)
	}
	if s.extra() > was && a.windows.free() < 0 {
		a.later(s.reclaim)
	}
}

// reclaim evicts other windows until the pool is no longer overdrawn. Running flows go last, since their bytes would
// have to be fetched again.
func (s *source) reclaim() {
	a := s.session.agent
	for _, chosen := range [...]func(*source) bool{
		(*source).stale,
		func(other *source) bool { return !other.running() },
		(*source).running,
	} {
		for other := range a.windows.holders {
			if a.windows.free() >= 0 {
				return
			}
			if chosen(other) && s.displaces(other) {
				a.counts.WindowsReclaimed++
				other.bytes.Truncate(min(other.bytes.Len(), int(other.minimum)))
				other.rewind(other.minimum)
				other.supply()
			}
		}
	}
}
