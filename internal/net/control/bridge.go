package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A large cluster's new leader may need longer than a lease has left, to apply the log and read every host's first report.
// So the members bridge that time. An agent's keep-alives name the lease that it holds, and read its clock. From the
// election on, each member renews its own agents' leases of earlier terms. That waits for no report, relay or log.
// A leader that reads its reports seconds late may not know an agent's clock or its way. So an agent whose lease runs
// short also asks its members.
// See journal/decisions/an-overloaded-leader.md.

const (
	// maxBridgedLives is for how many leases' lives a host may go without the new leader's terms.
	maxBridgedLives = 15
	maxKeepAlive    = 256 // bytes
)

// A heldLease is the lease that an agent holds, as a renewal of it from some time on the agent's clock.
type heldLease struct {
	incarnation uint64
	fence       wire.Fence
	from        coflow.Time
}

func (h heldLease) renewal(host coflow.Host) *wire.Lease {
	return &wire.Lease{Host: host, Incarnation: h.incarnation, Fence: h.fence, Renews: h.from}
}

// takeLease drops what a deposed leader sends. A bridged lease is a member's renewal, and not the leader's.
func (c *Client) takeLease(s *session, body []byte, bridged bool) error {
	l, now := &s.lease, clock.Now()
	if err := l.Decode(body); err != nil {
		return err
	}
	if bridged && !(l.IsRenewal() && l.Prolongs(c.newest)) || !bridged && !c.leadsToLeader(s) {
		return nil
	}
	if !bridged || s == c.leader.Load() {
		c.answeredAt = now
	}
	if !l.IsRenewal() {
		c.held.incarnation, c.held.fence, c.leaseLife = l.Incarnation, l.Fence, l.Settings.Lease
		c.plannedAt = now
	}
	c.held.from = max(c.held.from, min(l.Begins(), now))
	if c.directoryCopy.directory.Unlinked > 0 {
		c.told.set(c.held, c.held.from+c.leaseLife)
	}
	c.config.OnLease(l)
	return nil
}

// askForBridge asks every member for a renewal if the lease runs short although the agent reports. It returns when to look again.
func (c *Client) askForBridge(now coflow.Time, life time.Duration) (wait time.Duration) {
	if _, live := c.told.at(now); !live {
		return reach.Patience(life)
	}
	if wait := c.held.from + life*5/8 - now; wait > 0 {
		return wait
	}
	if now-coflow.Time(c.reportedAt.Load()) < life && now-c.plannedAt < maxBridgedLives*life {
		for _, s := range c.sessions {
			s.runsShort.Store(true)
			clock.Wake(s.wake)
		}
	}
	return life / 8
}

// answerShortLease is the member's side of that. It needs a leader to stand in for.
func (s *Server) answerShortLease(a *agentConn) {
	a.bridge.mu.Lock()
	held := a.bridge.held
	a.bridge.mu.Unlock()
	if leader := s.bridgesFor.Load(); leader != nil && held.from != 0 && held.fence.Epoch == leader.Epoch {
		held.fence = *leader
		s.sendBridged(a, held)
	}
}

func (s *Server) sendBridged(a *agentConn, held heldLease) {
	a.outbox.offer(frameBridged, held.renewal(a.host).Append)
	a.wakeWriter()
	s.leases.Add(1)
}

// StopBridging is for a member that knows of no leader.
func (s *Server) StopBridging() { s.bridgesFor.Store(nil) }

// A toldLease is what an agent's keep-alives say. It has a lock of its own, so that no writer waits for a callback.
type toldLease struct {
	mu   sync.Mutex
	held heldLease
	ends coflow.Time
}

func (t *toldLease) set(held heldLease, ends coflow.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held, t.ends = held, ends
}

func (t *toldLease) at(now coflow.Time) (_ heldLease, live bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return heldLease{t.held.incarnation, t.held.fence, now}, now < t.ends
}

// appendKeepAlive appends nothing in a small cluster, or once the lease is over.
func (c *Client) appendKeepAlive(dst []byte) []byte {
	if held, live := c.told.at(clock.Now()); live {
		return held.renewal(c.config.Host).Append(dst)
	}
	return dst
}

// A bridge is what a member knows of one agent's lease.
type bridge struct {
	mu      sync.Mutex
	held    heldLease   // as of the last keep-alive, or zero
	heardAt coflow.Time // when that came
	since   coflow.Time // when this member first renewed that lease, or 0
}

// hear takes a keep-alive. One that names no lease leaves nothing to renew.
func (b *bridge) hear(now coflow.Time, body []byte, scratch *wire.Lease) {
	var held heldLease
	if len(body) > 0 && len(body) <= maxKeepAlive && scratch.Decode(body) == nil {
		held = heldLease{scratch.Incarnation, scratch.Fence, scratch.Renews}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if held.fence.Term > b.held.fence.Term {
		b.since = 0
	}
	held.fence.Term = max(held.fence.Term, b.held.fence.Term)
	b.held, b.heardAt = held, now
}

// renew returns a renewal in a leader's name, if the agent holds a lease of an earlier one.
func (b *bridge) renew(now coflow.Time, leader wire.Fence, life time.Duration) (_ heldLease, due bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held.from == 0 || b.held.fence.Epoch != leader.Epoch || b.held.fence.Term >= leader.Term {
		return heldLease{}, false
	}
	if b.since == 0 {
		b.since = now
	}
	return heldLease{b.held.incarnation, leader, wire.ClockAfter(b.held.from, now-b.heardAt)}, now-b.since < maxBridgedLives*life
}

// Bridge renews the leases that this member's agents hold from before a leader's term. Call it when that leader is known,
// and again in each BridgePeriod for as long as it is.
func (s *Server) Bridge(leader wire.Fence, life time.Duration) {
	s.bridgesFor.Store(&leader)
	var living []coflow.Host
	now := clock.Now()
	s.mu.RLock()
	for host, agents := range s.agents {
		a := agents[len(agents)-1]
		held, due := a.bridge.renew(now, leader, life)
		if !due {
			continue
		}
		s.sendBridged(a, held)
		if now-coflow.Time(a.heardAt.Load()) < reach.Window {
			living = append(living, host)
		}
	}
	s.mu.RUnlock()
	s.bridged.note(living...)
	if uplink := s.uplink.Load(); uplink != nil && len(living) > 0 {
		uplink.tellBridged(living)
	}
}

// BridgePeriod is how often Bridge must be called, for leases of some life.
func BridgePeriod(life time.Duration) time.Duration { return min(life/3, reach.KeepAlive) }

func (r *relay) tellBridged(hosts []coflow.Host) {
	for _, host := range hosts {
		r.offer(frameBridged, host, noBody)
	}
	r.flush()
}

// bridgedHosts has the time at which each host was last known to live on a bridged lease.
type bridgedHosts struct {
	mu sync.Mutex
	at map[coflow.Host]coflow.Time
}

func (b *bridgedHosts) note(hosts ...coflow.Host) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.at == nil {
		b.at = map[coflow.Host]coflow.Time{}
	}
	now := clock.Now()
	for _, host := range hosts {
		b.at[host] = now
	}
}

// Bridged returns the living hosts whose leases this member, or one that relays to it, has lately bridged. A new leader
// can count on their first reports.
func (s *Server) Bridged() []coflow.Host {
	b, now := &s.bridged, clock.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.at, func(_ coflow.Host, at coflow.Time) bool { return now-at >= reach.Window })
	return slices.Collect(maps.Keys(b.at))
}
