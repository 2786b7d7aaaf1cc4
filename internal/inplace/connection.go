package inplace

import (
	"errors"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// A connection asks for no more than this much of its port's time beyond what its TCP has sent. That bounds the
	// grants which pile up while TCP is held back by something else, such as a loss.
	lookahead      = 3 * time.Millisecond
	leastLookahead = 64 << 10
	// A socket that ends with no packet, by a timeout, is noticed within refreshPeriod.
	refreshPeriod = time.Second
	// A connection that is this far ahead of its grants is not being held by the kernel.
	escapedAfter = 16 << 20
)

// A connection is one socket on this host. What its program writes is first billed to a flow and then paid by that
// flow's grants. It may send one standing window beyond what is paid, so that its next write shows as a packet.
type connection struct {
	*clamp.Conn
	service *Service
	claims  []*claim // They are in order of age, and only the last may be current.
	serial  uint64   // No claim with this serial or a lower one becomes current.

	catch        catch
	mode         clamp.Mode
	billed, paid clamp.Seq
	loan         loan
	standIn      *standIn
	arrivals     arrivals

	heldUntil coflow.Time // On a listed port another claim follows each one, and the window must not open in between.
	refreshAt coflow.Time
	doomed    bool // Its coflow was cancelled or has failed, so it is to be reset.
	destroyed bool // Its program has closed the socket, and can read no more.
	escaped   bool // The log has said that the kernel does not hold it.

	// The lock of the queue of nudges guards these.
	nudges   nudge
	released coflow.Bytes // So much has been granted since the last nudge.
}

func (c *connection) current() *claim {
	if len(c.claims) == 0 || c.claims[len(c.claims)-1].closed {
		return nil
	}
	return c.claims[len(c.claims)-1]
}

// tend brings the connection's flows up to date with its socket.
func (c *connection) tend() {
	if c.service.byNumber[c.Number] != c {
		return
	}
	st := c.State()
	for _, cl := range c.claims {
		switch {
		case isBroken(st):
			cl.dissolve(ErrBroken)
		case st.Has(clamp.Gone):
			cl.close()
		}
	}
	if c.catch != free && c.current() == nil && !c.doomed && !isBroken(st) && !st.Has(clamp.Gone) {
		c.claimForUser()
	}
	c.setMode()
	c.borrow(st)
	wakeBeyond := c.bill(st)
	c.claims = slices.DeleteFunc(c.claims, func(cl *claim) bool { return cl.settle(st) })
	c.setMode()
	if len(c.claims) == 0 && (c.mode == clamp.Watched || st.Has(clamp.Gone)) {
		c.service.forget(c)
		return
	}
	c.Arm(wakeBeyond)
	if newer := c.State(); newer != st { // A packet passed before the slot was armed, and may be the last.
		c.borrow(newer)
		c.bill(newer)
	}
}

func isBroken(st clamp.State) bool {
	return st.Has(clamp.Reset) || st.Has(clamp.Gone) && !st.Has(clamp.FinSent)
}

// bill gives the bytes that TCP could send to the flows that they belong to. It returns the point beyond which written
// bytes are news.
func (c *connection) bill(st clamp.State) (wakeBeyond clamp.Seq) {
	reach := clamp.Earlier(clamp.Earlier(st.Written, st.Edge), st.Sent.Plus(c.lookahead()))
	if st.Has(clamp.Gone) {
		reach = clamp.Earlier(st.Written, st.Sent)
	}
	awaitsAck := false
	for _, cl := range c.claims {
		if s := cl.sender; s != nil {
			s.bill(st, reach)
			awaitsAck = awaitsAck || s.stage == draining
		}
	}
	switch {
	case c.mode == clamp.Watched:
		return st.Written.Plus(1 << 30)
	case awaitsAck:
		return st.Written - 1
	}
	return clamp.Earlier(c.billed, st.Written)
}

func (c *connection) lookahead() int {
	_, capacity := c.service.locked.Core().Terms()
	return int(max(capacity.Over(lookahead), leastLookahead))
}

// pay lets n more bytes out.
func (c *connection) pay(n int) {
	c.paid = c.paid.Plus(n)
	c.loan.change(-min(n, c.loan.debt))
	c.LimitSending(c.limit())
	c.nudgeFor(n)
}

// limit is how far the connection may send. An unclaimed one has paid for its standing window, and may have a loan.
func (c *connection) limit() clamp.Seq {
	if cl := c.current(); cl != nil && cl.isUnclaimed() {
		return c.paid.Plus(c.loan.debt)
	}
	return c.paid.Plus(c.Standing())
}

// setMode has the kernel hold the connection for as long as a claim is current or has bytes to pay for.
func (c *connection) setMode() {
	mode := clamp.Watched
	if c.doomed || c.service.locked.Now() < c.heldUntil || slices.ContainsFunc(c.claims, (*claim).holdsWindow) {
		mode = clamp.Sending
	}
	if mode == clamp.Watched {
		c.dismissStandIn()
	} else if c.standIn != nil || c.catch == opening {
		mode = clamp.BothWays
	}
	if mode == c.mode {
		return
	}
	was := c.mode
	c.mode = mode
	if was == clamp.Watched {
		st := c.State()
		c.paid = st.Sent
		c.billed = st.Sent
		c.arrivals.expect(c.service.locked.Now(), st)
		c.LimitSending(c.limit())
	}
	c.SetMode(mode)
	switch {
	case was == clamp.Watched:
		c.nudge(narrow)
	case was == clamp.BothWays:
		c.nudge(widen | advertise)
	case mode == clamp.Watched:
		c.nudge(widen)
	}
}

// resume takes a connection back from the kernel's floor. What the floor let out is not billed: paying for a long
// absence would stall the connection for seconds, and keep the port idle meanwhile.
func (c *connection) resume() {
	if c.mode == clamp.Watched {
		c.SetMode(clamp.Watched)
		c.nudge(widen | advertise)
		return
	}
	st := c.State()
	if c.catch == opening && c.standIn == nil {
		c.LimitReceiving(st.Received)
	}
	if ahead := st.Sent.Since(c.paid); ahead > c.Standing() || ahead < -c.lookahead() {
		c.paid = st.Sent
		c.billed = c.billed.Plus(ahead)
	}
	for _, cl := range c.claims {
		cl.catchUp(st)
	}
	c.arrivals.expect(c.service.locked.Now(), st)
	c.LimitSending(c.limit())
	c.nudge(narrow | advertise)
}

// review does what needs no haste, or has no packet to prompt it.
func (c *connection) review() {
	now := c.service.locked.Now()
	if now >= c.refreshAt || c.State().Events&^clamp.Caught != 0 || slices.ContainsFunc(c.claims, (*claim).awaitsReader) {
		c.refreshAt = now + refreshPeriod
		c.Refresh()
	}
	for _, cl := range c.claims {
		cl.inquire(now)
	}
	st := c.State()
	switch {
	case c.doomed:
		c.nudge(abort)
		return
	case c.mode == clamp.Watched || st.Has(clamp.Gone) || len(c.claims) == 0:
		return
	}
	if st.Sent == st.Written {
		c.loan.quietAt = st.Written
	}
	c.keepFloor(st)
	// An ACK that closes the window can overtake the nudge that opens it. TCP would then wait for its next probe.
	if st.Acked == st.Sent && st.Written.Since(st.Sent) > 0 && c.limit().Since(st.Sent) >= min(c.Standing(), st.Written.Since(st.Sent)) && st.Edge.Since(st.Sent) >= c.Standing() {
		c.nudge(widen)
	}
	if st.Sent.Since(c.paid) > escapedAfter && !c.escaped {
		c.escaped = true
		c.reportEscape(errors.New("its ACKs do not pass the interfaces in in_place.interfaces"))
	}
}

func (c *connection) reportEscape(why error) {
	c.service.stats.Escaped++
	c.service.warn("a connection runs unscheduled", c, why)
}

// warn logs at most once a second, since a program can open connections without end.
func (s *Service) warn(what string, c *connection, why error) {
	if now := s.locked.Now(); now >= s.warnAt {
		s.warnAt = now + time.Second
		s.log.Warn(what, "connection", c.Tuple, "reason", why)
	}
}
