package inplace

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A stream's bytes pass a port when they are granted, but a connection's pass when its TCP chooses: earlier with a
// head start, and later in a turn or after a loss. So over any 100 ms a port carries what its gate has
// granted, plus the growth of its connections' lead over their grants. The agent has the gate keep room for the most
// that this growth can be: what the lead has grown by already, the head starts that could still be used, and the unused grants.

const (
	capacityWindow = 100 * time.Millisecond // The promise of port capacity is over this span.
	// Grants that have waited this long for TCP's timer leave within that span.
	dueAfter = capacityWindow - 2*sweepPeriod
	// An idle connection that starts to write makes its agents exchange about this many bytes of messages.
	messagesPerBurst = 256

	// The next constants bound the room in each 100 ms, so that idle or stalled connections cannot shut the port.
	mostForMessages = 6 * time.Millisecond
	mostForUnused   = 12 * time.Millisecond
	// A remainder leaves only with its connection's next grant, which makes room for it. This covers the grants on their way.
	mostForRemainders = time.Millisecond
	// This is for unused grants that leave with TCP's next probe, and this for all of the room.
	mostForTurns = 50 * time.Millisecond
	mostRoom     = 75 * time.Millisecond
)

// A wireAccount compares what the connections have moved through one port with what they were granted.
type wireAccount struct {
	lead          coflow.Bytes                                 // The lead is the bytes moved, less the bytes granted.
	history       [capacityWindow/sweepPeriod + 1]coflow.Bytes // These are the lowest leads before each of the last sweeps.
	mostUnused    coflow.Bytes                                 // No connection has held more unused grants since the last sweep.
	room, certain coflow.Bytes                                 // The gate keeps so much.
	demand        wireDemand                                   // This sums up the connections, as of their last visits.
}

// A wireCount is one connection's part in the two wireAccounts.
type wireCount struct {
	sent, received clamp.Seq // The accounts include the bytes up to here.
	inboundLead    int       // This is the bytes received, less those that the other agent has announced.

	usableAt [2]coflow.Time // On each port, the unused grants have been enough for TCP's probe since this time.
}

// noteGrant comes before a grant is added to those that are unused, of which TCP's probe needs part.
func (w *wireCount) noteGrant(side coflow.Side, now coflow.Time, unused, part int) {
	if unused < part {
		w.usableAt[side] = now
	}
}

// isDue reports whether TCP's probe will carry the unused grants within the span of the promise. Its timer takes two such
// spans. Grants that are still there after persistPatience are a stalled sender's.
func (w *wireCount) isDue(side int, now coflow.Time) bool {
	age := now - w.usableAt[side]
	return age >= dueAfter && age < persistPatience
}

// passesGates reports whether the connection's own grants stand for its bytes. While the other agent is
// absent, the grants of a floor flow do so instead.
func (c *connection) passesGates() bool { return c.mode != clamp.Watched && c.floorFlow == nil }

// restartWireCount leaves out the bytes that the connection moved while it did not pass the gates.
func (c *connection) restartWireCount() {
	st := c.State()
	c.wire = wireCount{sent: st.Sent, received: st.Received}
}

// countGrant notes a grant, and how much of the earlier grants is still unused, which can peak between two sweeps.
func (c *connection) countGrant(side coflow.Side, n coflow.Bytes) {
	if !c.passesGates() {
		return
	}
	a := &c.service.wire[side]
	unused := -c.countWire()[side]
	a.mostUnused = max(a.mostUnused, coflow.Bytes(unused))
	part, _ := c.LeastSendable(side)
	c.wire.noteGrant(side, c.service.locked.Now(), unused, part)
	if unused > 0 && unused < part {
		a.room += coflow.Bytes(unused)
		a.certain += coflow.Bytes(unused)
		c.service.locked.Core().KeepRoom(side, a.room, a.certain)
	}
	a.lead -= n
	if side == coflow.Ingress {
		c.wire.inboundLead -= int(n)
	}
}

// countWire adds what the connection has moved to the ports' accounts, and returns its own lead on each port.
func (c *connection) countWire() (lead [2]int) {
	if !c.passesGates() {
		return lead
	}
	st := c.State()
	received := st.Received.Since(c.wire.received)
	c.service.wire[coflow.Egress].lead += coflow.Bytes(st.Sent.Since(c.wire.sent))
	c.service.wire[coflow.Ingress].lead += coflow.Bytes(received)
	c.wire.sent = st.Sent
	c.wire.received = st.Received
	c.wire.inboundLead = max(c.wire.inboundLead+received, -c.lookahead())
	return [2]int{coflow.Egress: st.Sent.Since(c.granted), coflow.Ingress: c.wire.inboundLead}
}

// endings are the events after which nothing more passes a port. The index is a coflow.Side.
var endings = [2]clamp.Events{
	coflow.Egress:  clamp.FinSent | clamp.Gone,
	coflow.Ingress: clamp.FinSeen | clamp.Gone,
}

// A wireDemand is what the connections may yet put on one port with no further grant.
type wireDemand struct {
	messages, unused coflow.Bytes
	turns            coflow.Bytes // So much of the unused grants leaves with TCP's next probes,
	due              coflow.Bytes // and so much of that within the span of the promise.
	remainders       coflow.Bytes // These grants are too small for TCP to use. They are no part of unused.
}

// demandOf is the demand of one connection's unused grants. TCP's probe needs part, and carries up to whole.
func demandOf(lead, part, whole int, isDue bool) wireDemand {
	if -lead < part {
		return wireDemand{remainders: coflow.Bytes(max(-lead, 0))}
	}
	d := wireDemand{unused: coflow.Bytes(-lead), turns: coflow.Bytes(min(-lead, whole))}
	if isDue {
		d.due = d.turns
	}
	return d
}

// add adds another demand, or with a sign of -1 takes it away.
func (d *wireDemand) add(other wireDemand, sign coflow.Bytes) {
	d.messages += sign * other.messages
	d.remainders += sign * other.remainders
	d.unused += sign * other.unused
	d.turns += sign * other.turns
	d.due += sign * other.due
}

// A census is what one connection has added to the sums of the ports and of its path.
type census struct {
	demand [2]wireDemand
	path   *pathAccount
	onPath pathCensus
}

func (c *connection) addCensus(sign int) {
	for side, demand := range c.census.demand {
		c.service.wire[side].demand.add(demand, coflow.Bytes(sign))
	}
	if path := c.census.path; path != nil {
		path.census.add(c.census.onPath, sign)
	}
}

func (c *connection) leaveCensus() {
	c.addCensus(-1)
	c.census = census{}
}

// enterCensus replaces the connection's part in the sums.
func (c *connection) enterCensus() {
	c.leaveCensus()
	st := c.State()
	leads := c.countWire()
	c.census.path = c.headStart.path
	c.census.onPath = c.headStartCensus(leads, st.Events)
	for side, lead := range leads {
		if !c.passesGates() || st.Has(endings[side]) {
			continue
		}
		part, whole := c.LeastSendable(coflow.Side(side))
		isDue := -lead >= part && c.hasCome(c.wire.usableAt[side]+dueAfter) && c.wire.isDue(side, c.service.locked.Now())
		c.census.demand[side] = demandOf(lead, part, whole, isDue)
		if !c.waitsForGrants(st) {
			c.census.demand[side].messages = messagesPerBurst
		}
	}
	c.addCensus(1)
}

// waitsForGrants reports whether either direction has a backlog.
func (c *connection) waitsForGrants(st clamp.State) bool {
	return st.Written.Since(c.granted) > 0 || slices.ContainsFunc(c.claims, func(cl *claim) bool { return cl.receiver != nil && cl.receiver.in.Backlogged() })
}

// sweep returns the room that the port must keep, and how much of it is certain to be used.
func (a *wireAccount) sweep(d wireDemand, headStarts coflow.Bytes, capacity coflow.Rate) (room, certain coflow.Bytes) {
	copy(a.history[1:], a.history[:])
	a.history[0] = a.lead - max(a.mostUnused-d.unused, 0)
	a.mostUnused = 0
	grown := a.lead - slices.Min(a.history[:])
	room = grown + headStarts + min(d.messages, capacity.Over(mostForMessages)) + min(d.remainders, capacity.Over(mostForRemainders)) +
		min(d.turns, capacity.Over(mostForTurns)) + min(d.unused-d.turns, capacity.Over(mostForUnused))
	return min(room, capacity.Over(mostRoom)), grown + headStarts + d.due
}

// reserveForWire tells the gates how much room to keep. It is called in each sweep.
func (s *Service) reserveForWire() {
	headStarts := s.closeCensus()
	_, capacity := s.locked.Core().Terms()
	for side := range s.wire {
		a := &s.wire[side]
		if len(s.byNumber) == 0 { // The sweeps may stop now, and must leave only the room that is always kept.
			*a = wireAccount{}
		}
		room, certain := a.sweep(a.demand, coflow.Bytes(headStarts[side]), capacity)
		a.room, a.certain = room, certain
		s.locked.Core().KeepRoom(coflow.Side(side), room, certain)
	}
}
