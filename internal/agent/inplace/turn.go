package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// The gates keep every coflow moving with grants that can be as small as a few bytes, and TCP cannot use those. So a
// grant that lets nothing out begins a turn, in which the connection asks for the rest of a usable amount ahead of all others.
//
// TCP sends at once only a whole segment, through a window of whole units. Where that is much, a turn is for a part of
// a segment, which TCP sends when its persist timer runs out.

const (
	largestProbe = int(host.LargestProbe)
	// A connection begins no more than one turn in this time.
	turnPeriod = 150 * time.Millisecond
	// The persist timer takes one retransmission timeout, which is normally just over 200 ms. A handshake during a cut can
	// make it many seconds, so after this long the turn grows to a whole segment.
	persistPatience = 350 * time.Millisecond
)

// A turn lasts until the connection has sent something.
type turn struct {
	size     int // The size is 0 between turns.
	from     clamp.Seq
	beganAt  coflow.Time
	openedAt coflow.Time // TCP was told of the whole amount at this time. It is 0 before.
}

// turnSize is the least that a connection should be granted in one direction.
func (c *connection) turnSize(side coflow.Side) int {
	part, whole := c.LeastSendable(side)
	if whole <= largestProbe {
		return whole
	}
	return part
}

// missingFromTurn is how much more the connection must be granted for its turn.
func (c *connection) missingFromTurn(st clamp.State) int {
	if c.turn.size == 0 || st.Sent != c.turn.from {
		return 0
	}
	return max(clamp.Earlier(st.Sent.Plus(c.turn.size), st.Written).Since(c.limit()), 0)
}

// beginTurn follows a grant, with the state from before it.
func (c *connection) beginTurn(st clamp.State) {
	now := c.service.locked.Now()
	_, whole := c.LeastSendable(coflow.Egress)
	usable := min(whole, st.Written.Since(st.Sent)) <= c.limit().Since(st.Sent) || st.Written == st.Sent
	if !usable && (c.turn.size == 0 || st.Sent != c.turn.from) && now >= c.turn.beganAt+turnPeriod {
		c.turn = turn{size: c.turnSize(coflow.Egress), from: st.Sent, beganAt: now}
	}
	c.checkTurn(st)
}

// checkTurn tells TCP once the turn's bytes are granted, and ends the turn once they have left.
func (c *connection) checkTurn(st clamp.State) {
	t := &c.turn
	now := c.service.locked.Now()
	_, whole := c.LeastSendable(coflow.Egress)
	switch {
	case t.size == 0:
	case st.Sent != t.from || st.Written.Since(st.Sent) <= 0:
		t.size = 0
	case c.missingFromTurn(st) > 0:
	case t.openedAt == 0:
		t.openedAt = now
		c.inject(widenSendWindow)
	case t.size < whole && c.hasCome(t.openedAt+persistPatience):
		t.size = whole
		t.openedAt = 0
		c.askUrgently()
	}
}
