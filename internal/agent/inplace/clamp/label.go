package clamp

import "sync/atomic"

// This file is the agent's half of the labels in signal.h.

// A Label counts the claims of a connection that were answered before the other host had heard of them. It wraps around.
type Label uint8

// Label returns the one that this host's signals carry.
func (c *Conn) Label() Label { return Label(atomic.LoadUint32(&c.slot.Lanes.Label)) }

// NextLabel has the other host's kernel hold what its program writes from the next signal on, until its agent has called TakeLabel.
func (c *Conn) NextLabel() Label { return Label(atomic.AddUint32(&c.slot.Lanes.Label, 1)) }

// NewLabel reports whether a signal has brought a label that no agent has taken, and how far the program had written then.
func (c *Conn) NewLabel() (label Label, written Seq, isNew bool) {
	word := atomic.LoadUint64(&c.slot.Lanes.TheirLabel)
	return Label(word >> 32), Seq(word), word>>32&uint64(bpfLabelFlagLABEL_IS_NEW) != 0
}

// TakeLabel says that this agent knows of the other host's claims up to one with that label. The next may have come already.
func (c *Conn) TakeLabel(label Label) {
	next := uint64(label+1) | uint64(bpfLabelFlagLABEL_IS_NEW)
	for word := &c.slot.Lanes.TheirLabel; ; {
		was := atomic.LoadUint64(word)
		if was>>32 == next || atomic.CompareAndSwapUint64(word, was, uint64(label)<<32) {
			return
		}
	}
}
