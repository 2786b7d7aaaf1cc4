package inplace

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// A connection asks for no more than this much of its port's time beyond what its TCP has sent. That bounds the
	// grants which pile up while TCP is held back by something else, such as a loss.
	lookahead      = 3 * time.Millisecond
	leastLookahead = 64 << 10
	// What a program does with no packet to show for it is noticed within refreshPeriod.
	refreshPeriod = time.Second
	// A socket that has ignored its resets for this long is destroyed.
	resetPatience = 200 * time.Millisecond
)

// A connection is one socket on this host. The agent requests grants for what the program writes, and raises the limit on
// the socket's window as they come. The limit lies beyond the grants only by a head start.
type connection struct {
	*clamp.Conn
	service *Service
	claims  []*claim // The claims are in order of age, and only the last may be current.
	serial  uint64   // No claim with this serial or a lower one becomes current.

	interception       interception
	mode               clamp.Mode
	requested, granted clamp.Seq // Flows have been given the bytes up to requested, and the gates have granted those up to granted.
	arrears            arrears
	headStart          headStart
	turn               turn
	floorFlow          *floorFlow
	arrivals           arrivals
	wire               wireCount
	recovery           recovery
	cork               cork
	schedule           schedule
	census             census

	heldUntil  coflow.Time // On a listed port another claim follows each one, and the window must not open in between.
	refreshAt  coflow.Time
	destroyAt  coflow.Time // This is 0 until the first reset.
	mustReset  bool        // The coflow has ended badly, its ticket is revoked, or the tenant has too many connections.
	escaped    bool        // The connection has been counted as an escape.
	obstructed bool        // The kernel had let it go at the last update.

	// The injector's lock guards these two fields.
	pendingInjections injection
	released          coflow.Bytes // So much has been granted since the last injection.
}

// current returns the claim to which new bytes belong, or nil.
func (c *connection) current() *claim {
	if len(c.claims) == 0 || c.claims[len(c.claims)-1].closed {
		return nil
	}
	return c.claims[len(c.claims)-1]
}

func (c *connection) isForgotten() bool { return c.service.byNumber[c.Number] != c }

// update must follow whatever happens to the connection or its claims.
func (c *connection) update() {
	c.stir()
	c.reconcile()
}

// reconcile brings the connection's flows up to date with its socket.
func (c *connection) reconcile() {
	if c.isForgotten() {
		return
	}
	st := c.State()
	c.followObstacle(st)
	for _, cl := range c.claims {
		switch {
		case isBroken(st) && !(cl.isJudged() && cl.Established):
			cl.abort(ErrBroken)
		case st.Has(clamp.Gone):
			cl.close()
		}
	}
	running := !c.mustReset && !st.Has(clamp.Gone)
	if running && c.interception != notIntercepted && c.current() == nil {
		c.claimForUser()
	}
	c.setMode()
	c.adjustHeadStart(st)
	wakeBeyond := c.request(st)
	c.claims = slices.DeleteFunc(c.claims, func(cl *claim) bool { return cl.finishIfDone(st) })
	c.setMode()
	if len(c.claims) == 0 && (c.mode == clamp.Watched || st.Has(clamp.Gone)) {
		c.service.forget(c)
		return
	}
	if c.schedule.rest > 1 {
		c.armForAnyPacket(st)
	} else {
		c.Arm(wakeBeyond)
	}
	if newer := c.State(); newer != st { // A packet passed before the slot was armed, and may be the last.
		c.adjustHeadStart(newer)
		c.request(newer)
	}
}

// isBroken reports whether the socket has ended in some other way than by an orderly close.
func isBroken(st clamp.State) bool {
	return st.Has(clamp.Gone) && (!st.Has(clamp.FinSent) || st.Acked != st.Sent)
}

// request gives the bytes that TCP could send to the flows that they belong to. It returns the point beyond which a
// write must wake the agent.
func (c *connection) request(st clamp.State) (wakeBeyond clamp.Seq) {
	reach := clamp.Earlier(clamp.Earlier(st.Written, st.Edge), st.Sent.Plus(c.lookahead()))
	if st.Has(clamp.Gone) {
		reach = clamp.Earlier(st.Written, st.Sent)
	}
	awaitsAck := false
	for _, cl := range c.claims {
		if s := cl.sender; s != nil {
			s.request(st, reach)
			awaitsAck = awaitsAck || s.stage == draining
		}
	}
	switch {
	case c.mode == clamp.Watched:
		return st.Written.Plus(1 << 30)
	case awaitsAck:
		return st.Written - 1
	}
	return clamp.Earlier(c.requested, st.Written)
}

func (c *connection) lookahead() int {
	_, capacity := c.service.locked.Core().Terms()
	return max(int(capacity.Over(lookahead)), leastLookahead, c.RequestWindow())
}

// grant lets n more bytes out.
func (c *connection) grant(n int) {
	st := c.State()
	forTurn := min(n, c.missingFromTurn(st))
	c.granted = c.granted.Plus(n)
	c.arrears.repay(n)
	c.repayHeadStart(n-forTurn, st)
	c.LimitSending(c.limit())
	// Each repeated ACK restarts TCP's persist timer, so one that lets nothing out would only put off a turn, or a corked tail.
	st = c.State()
	if c.LetsSend(c.limit(), st) && !c.seemsCorked(st) {
		c.injectForGrant(n)
	}
}

// limit is how far the connection may send.
func (c *connection) limit() clamp.Seq {
	// A released claim's last bytes can share their segment with later ones, which nobody will ask for.
	if len(c.claims) > 0 && !c.isKeptShut() && !slices.ContainsFunc(c.claims, (*claim).needsGrants) {
		return c.granted.Plus(max(c.headStart.bytes, c.SegmentWindow()))
	}
	return c.granted.Plus(c.headStart.bytes)
}

// isKeptShut reports whether the connection must not run free although it has no claim.
func (c *connection) isKeptShut() bool { return c.mustReset || c.service.locked.Now() < c.heldUntil }

// setMode has the kernel hold the connection for as long as a claim is current or has bytes that wait for grants.
func (c *connection) setMode() {
	mode := clamp.Watched
	if c.isKeptShut() || slices.ContainsFunc(c.claims, (*claim).holdsWindow) {
		mode = clamp.Sending
	}
	if mode == clamp.Watched {
		c.stopFloorFlow()
	} else if c.floorFlow != nil || c.interception == awaitingPeer {
		mode = clamp.BothWays
	}
	if mode == c.mode {
		return
	}
	was := c.mode
	c.mode = mode
	if was == clamp.Watched {
		st := c.State()
		c.writeOffHeadStart()
		c.granted = st.Sent
		c.requested = st.Sent
		c.arrivals.expect(c.service.locked.Now(), st)
		c.restartWireCount()
		c.LimitSending(c.limit())
	}
	c.SetMode(mode)
	switch {
	case was == clamp.Watched:
		c.Narrow() // This cannot wait in the injector's queue, since the program writes as soon as its claim is answered.
	case was == clamp.BothWays:
		c.inject(widenSendWindow | advertiseReceiveWindow)
	case mode == clamp.Watched:
		c.inject(widenSendWindow)
	}
}

// resume takes a connection back from the kernel's floor. No grants are requested for what the floor let out:
// making up for a long absence would stall the connection for seconds, and keep the port idle meanwhile.
func (c *connection) resume() {
	if c.mode == clamp.Watched {
		c.SetMode(clamp.Watched)
		c.inject(widenSendWindow | advertiseReceiveWindow)
		return
	}
	st := c.State()
	c.restartWireCount()
	if c.interception == awaitingPeer && c.floorFlow == nil {
		c.LimitReceiving(st.Received)
	}
	if ahead := st.Sent.Since(c.granted); ahead > c.RequestWindow()+leastLookahead || ahead < -c.lookahead() {
		c.granted = st.Sent
		c.requested = c.requested.Plus(ahead)
	}
	c.arrivals.expect(c.service.locked.Now(), st)
	c.LimitSending(c.limit())
	c.inject(narrowSendWindow | advertiseReceiveWindow)
}

// check does the periodic work that no packet prompts. Each visit calls it.
func (c *connection) check() {
	now := c.service.locked.Now()
	if now >= c.refreshAt || slices.ContainsFunc(c.claims, (*claim).awaitsReader) {
		c.refreshAt = now + refreshPeriod
		c.Refresh()
		c.followTenant()
	}
	for _, cl := range c.claims {
		cl.inquire(now)
		if cl.receiver != nil {
			cl.receiver.noteReads(now)
			cl.receiver.sizeProbe()
			cl.receiver.checkArrival(now)
		}
		if cl.receiver != nil {
			cl.receiver.checkReader(now)
		}
	}
	st := c.State()
	if c.mode != clamp.Watched { // A socket that has ended can still owe its last bytes.
		c.checkArrears(st)
	}
	switch {
	case c.mustReset:
		c.destroyAt = cmp.Or(c.destroyAt, now+resetPatience)
		c.inject(resetSocket)
		if now >= c.destroyAt {
			c.destroyAt = now + resetPatience
			c.inject(destroySocket)
		}
		return
	case c.mode == clamp.Watched || st.Has(clamp.Gone) || len(c.claims) == 0:
		return
	}
	if st.Sent == st.Written {
		c.headStart.quietAt = st.Written
	}
	c.keepFloor(st)
	c.LimitSending(c.limit())
	c.checkTurn(st)
	c.attendToWait(st)
	c.recoverFromLoss(st)
	// An ACK that closes the window can overtake the injection that opens it. TCP would then wait for its next probe.
	if st.Acked == st.Sent && st.Written.Since(st.Sent) > 0 && c.LetsSend(c.limit(), st) && !c.seemsCorked(st) {
		c.inject(widenSendWindow)
		c.noteNudge(st)
		c.stir()
	}
}
