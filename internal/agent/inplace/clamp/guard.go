package clamp

import (
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// This file is the agent's half of guard.h.

// takeOver reports whether a slot has a connection. From then on only an agent frees it.
func takeOver(s *bpfSlot) bool {
	switch bpfTaken(atomic.LoadUint32(&s.Taken)) {
	case bpfTakenTAKEN_SLOT:
		return true
	case bpfTakenUNSEEN_SLOT:
		return atomic.CompareAndSwapUint32(&s.Taken, uint32(bpfTakenUNSEEN_SLOT), uint32(bpfTakenTAKEN_SLOT))
	}
	return false
}

// EndGuard takes the event Guarded back. Calls mean nothing to the slot afterwards.
func (c *Conn) EndGuard() { atomic.AndUint32(&c.slot.Events, ^uint32(Guarded|GuardLapsed)) }

// Tenant returns the one that the client's kernel has named for a connection that is Guarded, if that knew it.
func (c *Conn) Tenant() (t coflow.Tenant, known bool) {
	name, first := atomic.LoadUint32(&c.slot.Lanes.Tenant), uint32(bpfTenantFIRST_TENANT)
	return coflow.Tenant(name - first), name >= first
}
