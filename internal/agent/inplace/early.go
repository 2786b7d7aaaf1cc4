package inplace

import (
	"errors"
	"slices"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A claim that waits for the other host keeps its program waiting for two agents. Nearly all are accepted, so one is answered
// early, by this host alone, if the other has said that it takes such claims (welcomes.go). It is then promised.
//
// A promise is as good as an answer of both: the claim is saved, counted and judged from then on, and outlives either agent.
// Only a refusal differs. It ends the claim, or if the other host objects, the connection. The next claim waits, so that its program
// hears why. label.go has the other host's part. The agent's lock guards all of this.

// An Order is a claim or a release, of a connection that its claimant may not own.
type Order struct {
	Request // Its Peer and Outer are not needed.
	// Checked is the Ticket, which must be genuine. A release has neither.
	Checked coflow.Ticket
	Pod     *Pod
	Done    bool // Apply sets this.
}

// Apply carries out, in one step, those orders that need no waiting and do not fail. The others are for Claim and Release.
func (s *Service) Apply(orders []Order) {
	if !s.IsReady() {
		return
	}
	s.agent.WithLock(func() {
		for i := range orders {
			switch o := &orders[i]; {
			case s.CheckPod(o.Tuple, o.Pod) != nil:
			case o.Ticket == "":
				o.Done = s.release(o.Tuple, o.User) == nil
			default:
				o.Done = s.promise(*o)
			}
		}
	})
}

// promise reports whether it has claimed the connection.
func (s *Service) promise(o Order) bool {
	way, server, err := s.routeOf(o.Request)
	peer, isWelcome := s.welcomingHost(way)
	if err != nil || !isWelcome || s.locked.Hold(o.Checked) != nil {
		return false
	}
	defer s.locked.Core().Connections.Release(s.locked.Now(), o.Checked.Coflow)
	c, err := s.adopt(o.Tuple)
	if err != nil {
		return false
	}
	if o.Pod == nil && c.User() != o.User || !c.mayPromise(o.Checked) {
		c.update()
		return false
	}
	cl, err := c.begin(claimTerms{
		membership: membership{Ticket: o.Ticket}, Serial: c.nextSerial(), Peer: peer, Outer: server.Outer, Ours: true, User: o.User,
		Judge: s.identity, Promised: true,
	}, o.Checked)
	c.update()
	if err != nil || cl.isAnswered() {
		return false
	}
	cl.answer(nil)
	s.locked.Core().Connections.Begin(s.locked.Now(), cl.counted)
	s.stats.Promised++
	return true
}

// mayPromise allows one promise at a time, since the other kernel keeps only one label.
func (c *connection) mayPromise(t coflow.Ticket) bool {
	for _, cl := range c.claims {
		isRepeat := !cl.closed && cl.ticket.Coflow == t.Coflow && cl.ticket.Token == t.Token
		if !cl.Ours || !cl.isUnclaimed() && (!cl.Established || isRepeat) {
			return false
		}
	}
	return c.service.claims[t.Tenant].open < maxPerTenant && !c.State().Has(clamp.Shut|clamp.FinSent|clamp.FinSeen)
}

// relabel leaves the connection no ask or credit for bytes that have yet to be written. Any new one goes with the new label.
func (c *connection) relabel() clamp.Label {
	label, st := c.NextLabel(), c.State()
	if t := c.tenures[coflow.Egress]; t != nil && t.claim.sender != nil && t.claim.sender.flow != nil {
		locked := c.service.locked
		locked.Core().Sender.ReturnUnwritten(locked.Now(), t.claim.sender.flow.out)
	} else if c.mode != clamp.Watched {
		c.StopAt(st.Sent)
	}
	return label
}

// isOnlyPromised reports whether its program has been told yes, and the other host has yet to say so.
func (cl *claim) isOnlyPromised() bool {
	return cl.Ours && cl.Promised && !cl.Established && cl.isAnswered() && cl.refusal == nil
}

// followsPromise reports whether the claim must not reach the other host yet. It could overtake a promised one, and take its label.
func (cl *claim) followsPromise() bool {
	return slices.ContainsFunc(cl.conn.claims, func(other *claim) bool {
		return other.Serial < cl.Serial && other.isOnlyPromised() && other.awaitsInbound
	})
}

// hasTakenHold reports whether a program may have written under the claim.
func (cl *claim) hasTakenHold() bool { return cl.Established || cl.isOnlyPromised() }

// isUnknownThere reports whether the other host could neither hold nor count an answer to the claim's bytes. They get no floor then.
func (cl *claim) isUnknownThere() bool { return cl.isOnlyPromised() && !cl.conn.InBand() }

// checkPromise makes no more to a host that owes an answer for long.
func (cl *claim) checkPromise(now coflow.Time) {
	if cl.isOnlyPromised() && now >= cl.beganAt+pausedAfter {
		cl.conn.service.welcomes.refusedAt[cl.Peer] = now
	}
}

// lapses are the reasons for which a host cannot take a claim that it does not object to. Overload alone can cause most of them.
var lapses = []error{ErrUnavailable, ErrPort, ErrFull, ErrBroken, host.ErrTooManyFlows, host.ErrPeerLost}

// noteRefusal takes the reason for which a claim is aborted that the other host has not taken up. After a lapse the connection
// goes on without the claim, as it does if its program has waited and been refused. Otherwise a promised one is reset,
// unless its program has given it up since.
// No byte that still waits may escape to a host that encrypts, even if the claim has been released.
func (cl *claim) noteRefusal(why error) {
	c := cl.conn
	c.service.welcomes.refusedAt[cl.Peer] = c.service.locked.Now()
	isLapse := slices.ContainsFunc(lapses, func(lapse error) bool { return errors.Is(why, lapse) })
	switch {
	case !cl.isOnlyPromised() || c.State().Has(clamp.Gone):
	case !isLapse && !cl.closed || errors.Is(why, errEncrypts):
		c.reset(why)
		c.resetsPeer = true
	case errors.Is(why, ErrBroken) && !cl.closed && c.interception == notIntercepted: // abort reports the others.
		c.reportEscape(why)
	}
}
