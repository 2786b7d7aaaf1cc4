package clamp

import "sync/atomic"

// This file is the agent's half of introduction.h.

// TakeIntroductions has the kernel take a slot for a connection to one of the chosen ports, when its client's kernel announces a claim.
func (k *Kernel) TakeIntroductions(chosen func(port uint16) bool) error {
	ports := k.agent.Ports
	setPorts(ports[:], chosen)
	return put(k.loaded.Maps["claim_ports"], uint32(0), &ports)
}

// ShareKey gives a server's connection its client's Key, as an introduction would have, unless it is paired.
func (c *Conn) ShareKey(key uint32) {
	if l := &c.slot.Lanes; key != 0 && atomic.LoadUint32(&l.TheirKey) == 0 {
		atomic.StoreUint32(&l.Key, key)
	}
}
