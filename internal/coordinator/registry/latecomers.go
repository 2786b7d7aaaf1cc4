package registry

import (
	"fmt"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
)

// Programs name the far end of a connection by its machine's address, and nothing proves the address that a host states.
// Whoever holds a join token must not thereby take or stop the tunnels to another host. So a host cannot by itself come to
// a machine that another has, except at that one's very address, as when a dead machine's address is used again. Only one
// of the two can listen there, and the first keeps the tunnels until it has expired.

// Occupant returns another host that has the machine of an address. It passes over one that has that very address,
// if mayReplace allows that.
func (s *Setup) Occupant(name, address string, mayReplace func(Host) bool) (_ Host, found bool) {
	at := machine.Of(address)
	for _, h := range s.Hosts {
		if h.Name != name && !h.Vacated() && machine.Of(h.Address) == at && !(machine.SameAddress(h.Address, address) && mayReplace(h)) {
			return h, true
		}
	}
	return Host{}, false
}

// Moved returns a host at the address that it has stated, for the next change of the setup.
func (s *Setup) Moved(h Host, address string) Host {
	if !machine.SameAddress(address, h.Address) {
		h.Arrived = s.Revision + 1
	}
	h.Address = address
	return h
}

// Latecomers returns the hosts that came to an address or a machine after its owner. An administrator may have let a
// host onto a machine where a squatter was first. So one that has joined owns its whole machine only at the default port,
// where no squatter can listen unless it keeps the real agent from starting.
func (s *Setup) Latecomers() map[coflow.Host]bool {
	ownedSince, defaultPort := make(map[string]uint64, len(s.Hosts)), fmt.Sprint(":", machine.AgentPort)
	for _, h := range s.Hosts {
		owned := machine.WithPort(h.Address)
		if !h.Joined() || strings.HasSuffix(h.Address, defaultPort) {
			owned = machine.Of(h.Address)
		}
		if since, known := ownedSince[owned]; !h.Expired() && (!known || h.Arrived < since) {
			ownedSince[owned] = h.Arrived
		}
	}
	late := map[coflow.Host]bool{}
	for _, h := range s.Hosts {
		for _, place := range [...]string{machine.Of(h.Address), machine.WithPort(h.Address)} {
			if since, owned := ownedSince[place]; owned && h.Arrived > since {
				late[h.ID] = true
			}
		}
	}
	return late
}
