package clamp

import "sync/atomic"

// Reserve has the kernel catch a connection that this host has yet to open. It is then Reserved, and moves no byte either way.
func (k *Kernel) Reserve(t Tuple) error { return put(k.loaded.Maps["reserved"], t.key(), new(uint8)) }

// Unreserve leaves alone a connection that has been caught already.
func (k *Kernel) Unreserve(t Tuple) { remove(k.loaded.Maps["reserved"], t.key()) }

// unreserveAll drops what an earlier agent has left.
func (k *Kernel) unreserveAll() error {
	return replaceSet(k.loaded.Maps["reserved"], nil, func(bpfTuple) bool { return true })
}

// Admit makes a Reserved connection an ordinary one.
func (c *Conn) Admit() { atomic.AndUint32(&c.slot.Events, ^uint32(Reserved)) }
