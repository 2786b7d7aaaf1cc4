package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Grants say little about what a connection has moved: TCP may leave them unused, and the floor needs none. So a claim's
// bytes are counted by TCP's own sequence numbers, which both hosts share and no restart of an agent disturbs.

// A ruler turns one direction's sequence numbers, which wrap around, into offsets in a claim's bytes.
type ruler struct {
	Start  clamp.Seq // This is the claim's first byte.
	Before int64     // The connection had carried about so many bytes before that.
}

// offset measures a sequence number that lies within 2 GB of the connection's present total.
func (r ruler) offset(seq clamp.Seq, total int64) coflow.Bytes {
	about := total - r.Before
	return coflow.Bytes(about + int64(seq.Since(r.Start+clamp.Seq(about))))
}

// sentOffset measures a sequence number of the direction that leaves this host.
func (cl *claim) sentOffset(seq clamp.Seq, st clamp.State) coflow.Bytes {
	return cl.Outbound.offset(seq, st.AckedTotal)
}

// nextRuler starts a new claim after the bytes that have left, and after those that an earlier claim has yet to send.
func (c *connection) nextRuler() ruler {
	st := c.State()
	start := clamp.Earlier(st.Sent, st.Written)
	for _, cl := range c.claims {
		if cl.sender != nil && cl.closed {
			start = start.Plus(int(max(cl.Size-cl.sentOffset(start, st), 0)))
		}
	}
	return ruler{Start: start, Before: st.AckedTotal + int64(start.Since(st.Acked))}
}

// A tally is what this host has counted of a claim. The kernel keeps it, so that the next agent neither counts those
// bytes again, nor loses them if this one dies before its next report.
type tally struct {
	Counted     coflow.Bytes // The claim's inbound bytes below this offset have been counted.
	Incarnation uint64       // This agent counted the last of them.
	Total       coflow.Bytes // That agent's count of the whole coflow was then this much.
}

func loadTally(m *clamp.Memo) tally {
	return tally{Counted: coflow.Bytes(m[0].Load()), Incarnation: m[1].Load(), Total: coflow.Bytes(m[2].Load())}
}

// store writes in such an order that an agent which dies halfway leaves no count too high.
func (t tally) store(m *clamp.Memo) {
	m[0].Store(uint64(t.Counted))
	if m[1].Load() != t.Incarnation {
		m[2].Store(0)
		m[1].Store(t.Incarnation)
	}
	m[2].Store(uint64(t.Total))
}

// count adds the bytes that have arrived, as far as the sender has said that they are this claim's.
func (r *receiver) count(st clamp.State) {
	cl := r.claim
	upTo := min(r.ruler.offset(st.Received, st.ReceivedTotal), r.end())
	if upTo <= cl.Tally.Counted {
		return
	}
	incarnation, total := cl.conn.service.locked.Core().Count(r.in, upTo-cl.Tally.Counted)
	cl.Tally = tally{Counted: upTo, Incarnation: incarnation, Total: total}
	if cl.closed { // The connection's memo belongs to its current claim.
		_ = cl.save() // Replacing a note fails only if the kernel has no memory left.
	} else {
		cl.Tally.store(cl.conn.Memo())
	}
}
