package inplace

import (
	"encoding/json"
	"net/netip"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A claim is answered early only if the server's host is known to take such claims. In a large cluster most claims are the first
// between their two hosts, so each host says that unasked, once on each link that it accepts. Its invitation covers the
// connections between that link's two addresses. Any other route must have had a claim that waited, and was accepted.
// A refusal voids all that a host has said before, and so does a new link. The agent's lock guards all of this.

// These bound the routes that are remembered, and the addresses to which hosts have invited claims.
const maxWelcomes, maxInvitations = 1 << 14, 1 << 16

// invitingPause is how long a host invites no claim after its port has been too crowded for one.
const invitingPause = time.Minute

// A route is all of a request that decides whether the other host can take it, except for what that host has at the time.
type route struct {
	local   netip.Addr
	remote  netip.AddrPort
	host    string // as the program has named it
	server  coflow.Host
	isNamed bool // The handshake has named the server.
}

// A welcome says that a host has accepted a claim on some route, or has sent an invitation.
type welcome struct {
	peer coflow.Host
	at   coflow.Time
}

// An invitation has a link's addresses as the server's host sees them. If they are translated on the way, no connection has both.
type invitation struct {
	Client, Server netip.Addr
	Ports          config.Ports

	welcome welcome
}

// welcomes say which claims may be answered early.
type welcomes struct {
	byRoute      map[route]welcome
	invitations  map[netip.Addr]invitation   // by the server's address
	refusedAt    map[coflow.Host]coflow.Time // That voids the host's earlier ones.
	ownAddresses []netip.Addr                // This host invites claims to these.
	pausedUntil  coflow.Time                 // It invites none until then. That is 0 while it does.
}

func newWelcomes() welcomes {
	return welcomes{byRoute: map[route]welcome{}, invitations: map[netip.Addr]invitation{}, refusedAt: map[coflow.Host]coflow.Time{}}
}

// beginInviting follows the moment from which this host takes a claim at once.
func (s *Service) beginInviting() {
	if s.node.EncryptPayload {
		return
	}
	addresses := s.kernel.Addresses()
	s.agent.WithLock(func() {
		s.welcomes.ownAddresses = addresses
		s.locked.InviteAll()
	})
}

// pauseInviting follows a claim for which a port has no room, since this host would have to take one that is promised.
func (s *Service) pauseInviting() {
	wasPaused := s.welcomes.pausedUntil != 0
	s.welcomes.pausedUntil = s.locked.Now() + invitingPause
	if !wasPaused {
		s.locked.InviteAll()
	}
}

func (s *Service) resumeInviting() {
	if w := &s.welcomes; w.pausedUntil != 0 && s.locked.Now() >= w.pausedUntil {
		w.pausedUntil = 0
		s.locked.InviteAll()
	}
}

// Invitation implements agent.InPlace. One with no ports withdraws the last.
func (s *Service) Invitation(local, remote netip.Addr) string {
	if !slices.Contains(s.welcomes.ownAddresses, local) {
		return ""
	}
	v := invitation{Client: remote, Server: local}
	if s.welcomes.pausedUntil == 0 {
		v.Ports = slices.Concat(s.node.TunnelPorts, s.node.InPlace.UnclaimedPorts)
	}
	text, _ := json.Marshal(v) // Addresses and numbers cannot fail.
	return string(text)
}

// Invited implements agent.InPlace. A host can invite claims only to the address at which it was dialled.
func (s *Service) Invited(by coflow.Host, dialled netip.Addr, text string) {
	w, v := &s.welcomes, invitation{welcome: welcome{by, s.locked.Now()}}
	if json.Unmarshal([]byte(text), &v) != nil || v.Server != dialled || s.locked.Entry(by).Latecomer {
		return
	}
	if len(w.invitations) >= maxInvitations {
		clear(w.invitations)
	}
	w.invitations[v.Server] = v
}

func (s *Service) routeOf(r Request) (route, clamp.Server, error) {
	server, isNamed, err := s.ServerOf(r.Tuple)
	return route{r.Tuple.Local.Addr(), r.Tuple.Peer, r.Host, server.Host, isNamed}, server, err
}

// noteWelcome follows the good answer to a claim that has waited for it.
func (s *Service) noteWelcome(r Request) {
	if len(s.welcomes.byRoute) >= maxWelcomes {
		clear(s.welcomes.byRoute)
	}
	if way, _, err := s.routeOf(r); err == nil {
		s.welcomes.byRoute[way] = welcome{r.Peer, s.locked.Now()}
	}
}

func (s *Service) welcomingHost(way route) (coflow.Host, bool) {
	if w, found := s.welcomes.byRoute[way]; found && s.isInForce(w) {
		return w.peer, true
	}
	v, found := s.welcomes.invitations[way.remote.Addr()]
	return v.welcome.peer, found && s.isInForce(v.welcome) && s.covers(v, way)
}

// isInForce is false if the host's agent may have restarted or stopped since its welcome.
func (s *Service) isInForce(w welcome) bool {
	linkedAt, linked := s.locked.LinkedAt(w.peer)
	return linked && w.at >= linkedAt && w.at > s.welcomes.refusedAt[w.peer]
}

// covers takes only the names of the server's host that need no look-up.
func (s *Service) covers(v invitation, way route) bool {
	entry := s.locked.Entry(v.welcome.peer)
	isThatHost := way.host == "" || way.host == entry.Name || slices.Contains([]string{v.Server.String(), machine.Of(entry.Address)}, machine.Canonical(way.host))
	if way.isNamed {
		isThatHost = way.server == v.welcome.peer
	}
	return isThatHost && way.local == v.Client && v.Ports.Contains(way.remote.Port())
}
