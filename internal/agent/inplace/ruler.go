package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A claim's flows are measured by TCP's own sequence numbers, which both hosts share and no restart of an agent disturbs.

// A ruler turns one direction's sequence numbers, which wrap around, into offsets in a claim's bytes.
type ruler struct {
	Start  clamp.Seq // This is the claim's first byte.
	Before int64     // The connection had carried about so many bytes before that.
}

func (r ruler) origin() cursor.Place { return cursor.Place{Seq: uint32(r.Start), Total: r.Before} }

// offset measures a sequence number that lies within 2 GB of the connection's present total.
func (r ruler) offset(seq clamp.Seq, total int64) coflow.Bytes {
	return ruler{seq, total}.origin().Since(r.origin())
}

// sentOffset measures a sequence number of the direction that leaves this host.
func (cl *claim) sentOffset(seq clamp.Seq, st clamp.State) coflow.Bytes {
	return cl.Outbound.offset(seq, st.AckedTotal)
}

// nextRuler starts a new claim after the bytes that have left, and after those that an earlier claim has yet to send.
// The floor may have sent some of its own, if its label has come before it.
func (c *connection) nextRuler(t claimTerms) ruler {
	st := c.State()
	start := clamp.Earlier(st.Sent, st.Written)
	if label, written, isNew := c.NewLabel(); isNew && !t.Ours && t.Promised && label == t.Label {
		start = clamp.Earlier(start, written)
	}
	for _, cl := range c.claims {
		if cl.sender != nil && cl.closed && cl.Size > 0 { // An empty one may have begun beyond the label.
			start = start.Plus(int(max(cl.Size-cl.sentOffset(start, st), 0)))
		}
	}
	return ruler{Start: start, Before: st.AckedTotal + int64(start.Since(st.Acked))}
}

// nameOwner has the kernel say in its signals whose bytes it sends, so that their receiver can tell when some are lost, and can stand in.
func (c *connection) nameOwner() {
	switch t := c.tenures[coflow.Egress]; {
	case t == nil || !t.claim.isJudged() || !t.claim.hasTakenHold():
		c.SetOwner(0)
	case t.claim.sender.stage == open:
		c.SetOwner(clamp.OwnerOf(t.claim.Serial))
	default:
		c.SetOwnerUntil(clamp.OwnerOf(t.claim.Serial), t.claim.Outbound.Start+clamp.Seq(t.claim.Size))
	}
}
