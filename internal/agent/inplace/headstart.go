package inplace

import (
	"math/bits"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The kernel holds back every byte that is not granted, unless the connection has a head start. A head start only
// saves time: it lets a short message leave at once, and later grants repay it.
//
// Both ports keep room for head starts, so their sum is bounded on both. A receiving agent divides its budget equally
// among the cluster's other hosts, and states that quota in the header of each flow. A sending agent lends within each
// receiver's quota, and within its own budget.

const (
	// headStartBudget is the part of every 100 ms that head starts may take of a port.
	headStartBudget = 8 * time.Millisecond
	// The gates always keep room for the budget divided by alwaysKept, and for the rest only as connections need it.
	alwaysKept = 4
	// A new connection adds to what may be lent once the grants that were made without it in mind have left the span of
	// the promise.
	roomKeptAfter = capacityWindow + 2*sweepPeriod
	// While a busy connection has lacked a head start within this time, idle ones have none.
	shortageMemory = time.Second

	// A connection that no job has claimed ranks last, so its head start may cover a whole message of up to this size.
	shortMessage = 64 << 10
	// A tenant's unclaimed connections can owe this much of the port's time, or leastAdvance if that is more.
	advanceTime  = 2 * time.Millisecond
	leastAdvance = 4 * shortMessage
	// A debt that a broken connection leaves is repaid by waiting, at this part of the port's rate.
	writeOffRate = 0.01
)

// A quota is how far all connections from one host to another may be ahead of their grants together.
type quota struct {
	Bytes int
	Since int64 // The receiver set it at this time, in Unix nanoseconds. An old header can arrive after a newer one.
}

// A pathAccount is what this host and one other may send each other ahead of their grants.
type pathAccount struct {
	theirs, told quota // The other host has stated the first, and has been told the second.
	settled      int   // This is the last census's.
	lent         int
	shortUntil   coflow.Time // Until then head starts are scarce.
	// Part of what is lent has been used by connections that will never repay it. That part returns at spentUntil.
	spent      int
	spentUntil coflow.Time

	census pathCensus
}

// lendable is how much both ports have kept room for.
func (p *pathAccount) lendable() int { return min(p.theirs.Bytes, p.theirs.Bytes/alwaysKept+p.settled) }

// A pathCensus sums up a path's connections, as of their last visits. The index of an array is a coflow.Side.
type pathCensus struct {
	connections int
	wanted      [2]int // These are the head starts that they could use.
	used        [2]int
	settled     int // This is the part of wanted[coflow.Egress] for which room has been kept long enough.
}

// A tenantAdvance is what one tenant's unclaimed connections owe on this host. So opening more of them gains nothing.
type tenantAdvance struct {
	debt      int
	resumesAt coflow.Time // They get no head start before this time.
}

// A headStart is how far one connection may send beyond its grants.
type headStart struct {
	bytes     int
	path      *pathAccount   // The path is nil until the connection's first claim.
	settlesAt coflow.Time    // This is 0 until both agents hold the connection.
	tenant    *tenantAdvance // The tenant is nil unless the connection is unclaimed.
	quietAt   clamp.Seq      // The present message began here, when the connection last had nothing to send.
}

// setQuota divides the budget. It rounds the number of hosts up, so that the quota seldom changes.
func (s *Service) setQuota(capacity coflow.Rate) {
	s.budget = int(capacity.Over(headStartBudget))
	bytes := 0
	if others := s.locked.HostCount() - 1; others > 0 {
		bytes = s.budget >> bits.Len(uint(others-1))
	}
	if bytes != s.quota.Bytes {
		s.quota = quota{Bytes: bytes, Since: max(time.Now().UnixNano(), s.quota.Since+1)}
	}
}

// joinPath follows the connection's claims, which may name a wrong host until one has been answered.
func (c *connection) joinPath(peer coflow.Host) {
	s := c.service
	if c.headStart.settlesAt != 0 {
		return
	}
	if s.paths[peer] == nil {
		s.paths[peer] = &pathAccount{}
	}
	if c.headStart.path != s.paths[peer] {
		c.writeOffHeadStart()
		c.headStart.path = s.paths[peer]
	}
}

// hearQuota takes the quota from the header of an inbound flow.
func (c *connection) hearQuota(q quota) {
	h := &c.headStart
	if q.Since > h.path.theirs.Since {
		h.path.theirs = q
	}
	if h.settlesAt == 0 {
		h.settlesAt = c.service.locked.Now() + roomKeptAfter
	}
}

func (s *Service) advanceOf(tenant coflow.Tenant) *tenantAdvance {
	if s.advances[tenant] == nil {
		s.advances[tenant] = &tenantAdvance{}
	}
	return s.advances[tenant]
}

// maxAdvance is the most that a tenant can owe.
func (s *Service) maxAdvance() int {
	_, capacity := s.locked.Core().Terms()
	return max(int(capacity.Over(advanceTime)), leastAdvance)
}

// standingWindow is the head start of a connection that has nothing to send.
func (c *connection) standingWindow() int {
	if c.headStart.tenant != nil {
		return c.RequestWindow()
	}
	return c.SegmentWindow()
}

func (c *connection) largestHeadStart() int {
	if c.headStart.tenant != nil {
		return shortMessage + c.standingWindow()
	}
	return c.standingWindow()
}

// setHeadStart does not tell the kernel.
func (c *connection) setHeadStart(bytes int) {
	h := &c.headStart
	more := bytes - h.bytes
	if more == 0 {
		return
	}
	h.bytes = bytes
	h.path.lent += more
	c.service.lent += more
	if h.tenant != nil {
		h.tenant.debt += more
	}
}

// canLend reports whether both ports have room for so much more.
func (c *connection) canLend(more int) bool {
	s := c.service
	path := c.headStart.path
	return path.lent+more <= path.lendable() && s.lent+more <= min(s.budget, s.budget/alwaysKept+s.settled)
}

// borrow raises the head start to some size if it can, and reports whether it did. It does not tell the kernel.
func (c *connection) borrow(bytes int, st clamp.State) bool {
	h := &c.headStart
	s := c.service
	now := s.locked.Now()
	more := bytes - h.bytes
	busy := st.Written.Since(st.Sent) > 0
	switch {
	case more <= 0 || h.path == nil || c.current() == nil || st.Has(endings[coflow.Egress]):
	case h.tenant != nil && (h.tenant.debt+more > s.maxAdvance() || now < h.tenant.resumesAt):
	case !busy && now < h.path.shortUntil:
	case c.canLend(more):
		c.setHeadStart(bytes)
		return true
	case busy && bytes <= h.path.lendable():
		h.path.shortUntil = now + shortageMemory
	}
	return false
}

// adjustHeadStart covers a short message and the start of the next, or makes way for a connection that needs it more.
func (c *connection) adjustHeadStart(st clamp.State) {
	h := &c.headStart
	now := c.service.locked.Now()
	ungranted := st.Written.Since(c.granted)
	idle := st.Written.Since(st.Sent) <= 0 && now >= c.recovery.sentAt+capacityWindow
	wanted := c.standingWindow()
	if h.tenant != nil {
		wanted += max(ungranted, 0)
	}
	switch {
	case h.bytes > max(ungranted, 0) && idle && (now < h.path.shortUntil || !c.canLend(0)):
		c.LimitSending(st.Sent)
		c.setHeadStart(min(max(c.State().Sent.Since(c.granted), 0), h.bytes)) // The program may have written just now.
		c.LimitSending(c.limit())
	case ungranted > wanted || wanted > c.largestHeadStart(): // A slow program's long write looks like many short messages.
	case h.tenant != nil && st.Written.Since(h.quietAt) > shortMessage:
	case c.borrow(wanted, st):
		c.grant(0)
	}
}

// repayHeadStart follows a grant of n bytes. A claimed connection that is being served stays one segment ahead. After
// a mere probe it does not, or each byte that a probe covers would let another out, ahead of all other coflows.
func (c *connection) repayHeadStart(n int, st clamp.State) {
	h := &c.headStart
	if n == 0 || h.path == nil {
		return
	}
	kept := c.standingWindow()
	if st.Written.Since(c.granted) > 0 && (n <= largestProbe || h.tenant != nil) || !c.canLend(0) {
		kept = 0
	}
	c.setHeadStart(max(h.bytes-n, min(h.bytes, kept)))
	c.borrow(kept, st)
}

// writeOffHeadStart ends a head start that no grant will repay. A tenant does not escape its debt by breaking a
// connection, or by claiming it.
func (c *connection) writeOffHeadStart() {
	h := &c.headStart
	if h.bytes == 0 {
		return
	}
	s := c.service
	now := s.locked.Now()
	used := min(max(c.State().Sent.Since(c.granted), 0), h.bytes)
	c.setHeadStart(0)
	if used == 0 {
		return
	}
	h.path.spent += used
	h.path.spentUntil = now + roomKeptAfter
	h.path.lent += used
	s.lent += used
	if h.tenant != nil {
		_, capacity := s.locked.Core().Terms()
		h.tenant.resumesAt = max(h.tenant.resumesAt, now) + (capacity * writeOffRate).Time(coflow.Bytes(used))
		c.granted = c.granted.Plus(used)
		c.requested = c.requested.Plus(used)
	}
}

// headStartCensus is the connection's part in its path's census, given its lead on each port.
func (c *connection) headStartCensus(lead [2]int, events clamp.Events) pathCensus {
	h := &c.headStart
	census := pathCensus{connections: 1}
	for side := range lead {
		if c.mode == clamp.Watched || events.Has(endings[side]) {
			continue
		}
		census.wanted[side] = c.largestHeadStart()
		census.used[side] = min(max(lead[side], 0), c.largestHeadStart())
		if coflow.Side(side) == coflow.Egress && h.settlesAt != 0 && c.hasCome(h.settlesAt) {
			census.settled = c.largestHeadStart()
		}
	}
	return census
}

// add adds another census, or with a sign of -1 takes it away.
func (p *pathCensus) add(other pathCensus, sign int) {
	p.connections += sign * other.connections
	p.settled += sign * other.settled
	for side := range p.wanted {
		p.wanted[side] += sign * other.wanted[side]
		p.used[side] += sign * other.used[side]
	}
}

// closeCensus settles what may be lent until the next sweep, and returns how much of that could still be used on each port.
func (s *Service) closeCensus() (room [2]int) {
	room = [2]int{s.budget / alwaysKept, s.budget / alwaysKept}
	s.settled = 0
	for peer, path := range s.paths {
		if s.locked.Now() >= path.spentUntil || len(s.byNumber) == 0 {
			path.lent -= path.spent
			s.lent -= path.spent
			path.spent = 0
		}
		census := path.census
		path.settled = census.settled
		s.settled += min(census.settled, path.theirs.Bytes-path.theirs.Bytes/alwaysKept)
		for side, most := range [2]int{coflow.Egress: path.theirs.Bytes, coflow.Ingress: s.quota.Bytes} {
			room[side] += max(min(census.wanted[side], most-most/alwaysKept)-census.used[side], 0)
		}
		if census.connections == 0 && path.spent == 0 {
			delete(s.paths, peer)
		}
	}
	room[coflow.Egress] = min(room[coflow.Egress], s.budget)
	return room
}
