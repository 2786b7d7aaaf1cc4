package clamp

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// This file says where a connection stands, for its cursor. None of it costs a system call.

func (s State) places(out, in Seq) cursor.Places {
	return cursor.Places{
		coflow.Egress:  cursor.Place{Seq: uint32(s.Acked), Total: s.AckedTotal}.Nearest(uint32(out)),
		coflow.Ingress: cursor.Place{Seq: uint32(s.Received), Total: s.ReceivedTotal}.Nearest(uint32(in)),
	}
}

// Origin lies before the first bytes of a connection that is Intercepted or Reserved.
func (c *Conn) Origin() cursor.Places {
	if first := c.slot.First; first != [2]uint32{} {
		return cursor.Places{{Seq: first[0]}, {Seq: first[1]}}
	}
	st := c.State()
	at := st.places(st.Acked, st.Received)
	return cursor.Places{
		coflow.Egress:  at[coflow.Egress].Plus(coflow.Bytes(1 - st.AckedTotal)), // TCP counts the SYN too.
		coflow.Ingress: at[coflow.Ingress].Plus(coflow.Bytes(-st.ReceivedTotal)),
	}
}

// Standing lies behind all that the program has written, and all that its peer is known to have written.
func (c *Conn) Standing() cursor.Places {
	st := c.State()
	return st.places(st.Written, Later(st.Received, c.Lane(coflow.Ingress).Ready))
}

// Passed lies behind all that TCP has sent, and all that it has taken in. If isOver, no more will pass.
//
// The programs note a FIN's sequence number before they note that it is a FIN, and a cursor cannot go back. So an inbound byte
// has passed only once TCP has acknowledged it or the program has read it, both of which come after those notes.
func (c *Conn) Passed() (at cursor.Places, isOver bool) {
	taken := Later(loadSeq(&c.slot.Read), loadSeq(&c.slot.LastAck[coflow.Ingress]))
	st := c.State()
	if st.Has(Gone) {
		taken = st.Received
	}
	return st.places(Earlier(st.Sent, st.Written), Earlier(taken, st.Received)), st.Has(Gone)
}
