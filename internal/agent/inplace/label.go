package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A claim that was answered early (early.go) can reach the other host's kernel before its agent, and so can the request that
// its program writes next. The server's answer must still be held, and belong to that claim.
//
// So the signals carry a label, which rises with each such claim. None of the claim's bytes gets credit before a signal with
// its label has arrived. The kernel then notes how far the server had written, and holds what follows. Earlier claims end there,
// and the new one begins there, however late this agent or its successor hears of it. The agent's lock guards all of this.

// labelPatience is how long a label waits for its claim. By then the other host has given that up.
const labelPatience = 70 * time.Second

func (c *connection) awaitsClaim() bool {
	_, _, isNew := c.NewLabel()
	return isNew
}

// beforeLabel limits a sequence number of the claim's outbound bytes to those that were written before a later claim's label came.
func (cl *claim) beforeLabel(seq clamp.Seq) clamp.Seq {
	if label, written, isNew := cl.conn.NewLabel(); isNew && !cl.Ours && label != cl.Label {
		return clamp.Earlier(seq, written)
	}
	return seq
}

// takeLabel follows the saving or the refusal of the other host's claim.
func (c *connection) takeLabel(label clamp.Label) {
	c.setMode() // The kernel may have changed it.
	c.TakeLabel(label)
	c.labelSeenAt = 0
}

// adoptLabelled is adopt, but also finds a connection that has had the claim's label, and may have ended since.
func (s *Service) adoptLabelled(t clamp.Tuple, h header) (*connection, error) {
	if kept := s.kept.byTuple[t]; kept != nil && h.Promised {
		s.revive(kept.Value.(*clamp.Conn))
	}
	c := s.byTuple[t]
	if c == nil || !h.Promised {
		return s.adopt(t)
	}
	c.Refresh() // This comes first, since a label, its request and the end can all arrive between two instructions.
	isGone := c.State().Has(clamp.Gone)
	if label, _, isNew := c.NewLabel(); isNew && label == h.Label || !isGone {
		return c, nil
	}
	c.update()
	return s.adopt(t)
}

// flowBackWaits is how long the way back may have no flow. Its opening tells the judge that this host has the claim.
const flowBackWaits = 20 * time.Millisecond

// putOffFlowBack opens no flow for the server until it writes, if it mostly reads, and the judge needs nothing else of this host.
// A short upload then costs one message that way, which opens the flow and ends it.
func (cl *claim) putOffFlowBack(h header) {
	c := cl.conn
	isPaired := c.InBand() && c.Lane(coflow.Egress).TheirKey == h.Key
	if st := c.State(); h.Promised && h.Brief && isPaired && !cl.isCrowded && cl.isJudged() && st.ReceivedTotal > st.AckedTotal {
		cl.sender.awaitsBytes, cl.sender.reopenAt = true, c.service.locked.Now()+flowBackWaits
	}
}

// checkLabel reports whether a label's claim is overdue.
func (c *connection) checkLabel() (overdue bool) {
	label, _, isNew := c.NewLabel()
	switch now := c.service.locked.Now(); {
	case !isNew:
	case c.labelSeenAt == 0:
		c.labelSeenAt = now
	case now >= c.labelSeenAt+labelPatience:
		c.takeLabel(label)
	default:
		return now >= c.labelSeenAt+overdueAfter
	}
	return false
}
