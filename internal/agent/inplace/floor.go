package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// While an agent is absent, its kernel holds each connection to a floor in both directions. The agent at the other end has no
// flows for that connection then. So it leaves the connection to its own kernel's floor, for which its gates keep room.

// An agent that has owed an answer for this long is paused. One that is merely slow must keep control of its port.
const pausedAfter = 2500 * time.Millisecond

// A floorState is that of a connection whose other agent is absent.
type floorState struct {
	sent, received clamp.Seq // at the last visit
	advertised     clamp.Seq // The peer has been told of this limit.
}

// keepFloor leaves the connection to the floor for as long as its other agent is absent, and keeps it moving there.
func (c *connection) keepFloor(st clamp.State) {
	locked := c.service.locked
	var cl *claim // It is nil if only a label has come.
	if len(c.claims) > 0 {
		cl = c.claims[len(c.claims)-1]
		silence := locked.Core().Silence(locked.Now(), cl.Peer)
		absent := cl.isAnswered() && (silence > pausedAfter || !locked.Linked(cl.Peer)) || cl.isOverdue()
		if !absent || cl.isUnknownThere() {
			if silence > heartbeat && st.Acked == st.Sent && st.Written.Since(st.Sent) > 0 {
				c.inject(pingPeer) // Its kernel may have taken over, and pays only when a packet passes.
			}
			c.leaveFloor()
			return
		}
	}
	if c.floor == nil {
		c.floor = &floorState{sent: st.Sent, received: st.Received}
		c.LeaveToFloor(locked.Now())
		c.service.stats.AtFloor++
	}
	f, in := c.floor, c.Lane(coflow.Ingress)
	if cl != nil && (st.Sent != f.sent || st.Received != f.received) {
		f.sent, f.received = st.Sent, st.Received
		locked.Core().Coflows.MovedAtFloor(locked.Now(), cl.ticket)
	}
	c.inject(prompt)
	if in.Ready.Since(st.Received) > 0 || st.Written.Since(st.Sent) > 0 {
		c.inject(pingPeer) // Its kernel pays only when a packet passes.
	}
	if limit := in.Limits[lane.Credit]; !c.InBand() && limit != f.advertised {
		f.advertised = limit
		c.inject(advertiseReceiveWindow)
	}
}

func (c *connection) leaveFloor() {
	if c.floor != nil {
		c.floor = nil
		c.LeaveToFloor(0)
		c.service.stats.AtFloor--
		c.resume()
	}
}
