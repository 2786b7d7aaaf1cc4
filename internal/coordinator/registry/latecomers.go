package registry

import (
	"fmt"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/machine"
)

// Moved returns a host at the address that it has stated, for the next change of the setup.
func (s *Setup) Moved(h Host, address string) Host {
	if !machine.SameAddress(address, h.Address) && s.Protocol() >= compat.Committed {
		h.Arrived = s.Revision + 1
	}
	h.Address = address
	return h
}

// Latecomers returns the hosts that came to a machine after its owner. Any holder of a join token can state any address, and
// must not take or stop the tunnels to that.
//
// A squatter may also come first. So a host that has joined owns its machine only at the default port, where no squatter can
// listen unless it keeps the real agent from starting.
func (s *Setup) Latecomers() map[coflow.Host]bool {
	ownedSince, defaultPort := make(map[string]uint64, len(s.Hosts)), fmt.Sprint(":", machine.AgentPort)
	for _, h := range s.Hosts {
		if !h.Expired() && (!h.Joined() || strings.HasSuffix(h.Address, defaultPort)) {
			at := machine.Of(h.Address)
			if since, owned := ownedSince[at]; !owned || h.Arrived < since {
				ownedSince[at] = h.Arrived
			}
		}
	}
	late := map[coflow.Host]bool{}
	for _, h := range s.Hosts {
		if since, owned := ownedSince[machine.Of(h.Address)]; owned && h.Arrived > since {
			late[h.ID] = true
		}
	}
	return late
}
