package tunnel

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A program that asks for one connection may leave the way to the agent. Where both hosts can schedule in place, it is told to
// connect directly, and gets the same events as from a tunnel. See journal/decisions/blocks-in-place.md.

const (
	probePatience = time.Second
	// A path that has failed is probed again after a pause, which doubles between these.
	leastProbePause   = time.Second
	longestProbePause = 10 * time.Minute
)

// A directPath is what is known of connections in place to one host.
type directPath struct {
	mu       sync.Mutex  // held during a probe
	linkedAt coflow.Time // A probe has passed while this link was up, and so under the far host's present agent. It is 0 if not.
	pause    time.Duration
	failedAt time.Time
}

// works probes the path unless it knows.
func (p *directPath) works(linkedAt func() coflow.Time, probe func() error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.linkedAt != 0 && p.linkedAt == linkedAt():
	case time.Since(p.failedAt) < p.pause:
		return false
	case probe() != nil:
		p.linkedAt, p.failedAt, p.pause = 0, time.Now(), min(max(2*p.pause, leastProbePause), longestProbePause)
		return false
	default:
		p.linkedAt, p.pause = linkedAt(), 0
	}
	return true
}

// avoid follows a connection that a probe had not foreseen to fail, as when a firewall drops only its port.
func (p *directPath) avoid() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.linkedAt, p.failedAt, p.pause = 0, time.Now(), time.Minute
}

// A pathKey has the tenant, so that one whose connections fail sends no other through tunnels.
type pathKey struct {
	tenant coflow.Tenant
	to     string
}

func (s *Service) pathOf(key pathKey) *directPath {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.directPaths[key] == nil {
		s.directPaths[key] = new(directPath)
	}
	return s.directPaths[key]
}

// ServeDirect is ServeEntrance for a connection in place. If it reports false it has told nothing, and a tunnel must serve.
func (s *Service) ServeDirect(ctx context.Context, r Request, by Claimant, tell func(Event) bool) (served bool) {
	peer, server, found := s.findDirectServer(ctx, r)
	if !found {
		return false
	}
	ticket, err := s.agent.Hold(r.Ticket)
	if err != nil {
		return false
	}
	release := sync.OnceFunc(func() { s.agent.Release(ticket.Coflow) })
	defer release()
	place, err := s.reserve(ticket.Tenant, listening)
	if err != nil {
		return false
	}
	defer place.release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(context.Cause(s.ctx)) })()

	claim := inplace.Request{Ticket: r.Ticket, Peer: peer.Host, User: by.User}
	claim.Tuple.Peer = server
	path := s.pathOf(pathKey{ticket.Tenant, peer.Name})
	linkedAt := func() coflow.Time { return s.inPlace.LinkedAt(peer.Host) }
	// Nobody judges a standing coflow's claims, and a pod has no other way.
	if ticket.Coflow.Standing() || by.Pod == nil && !path.works(linkedAt, func() error { return s.probe(claim, ticket) }) {
		return false
	}
	reserved, err := s.inPlace.Reserve(claim, ticket, by.Pod)
	if err != nil {
		return false
	}
	from, began := reserved.Local().String(), time.Now()
	counted := s.agent.BeginConnection(ticket)
	tell(Event{Kind: Direct, Host: server.Addr().String(), Port: int(server.Port()), From: from, Entrance: s.node.Self.Name})
	err = reserved.AwaitClaim(ctx, handshakeTimeout)
	unused, unseen := errors.Is(err, inplace.ErrNotConnected), errors.Is(err, inplace.ErrNotAccepted)
	obstructed := unseen || errors.Is(err, inplace.ErrNoServerSocket) || errors.Is(err, inplace.ErrUnavailable)
	if by.Pod == nil && (unused && time.Since(began) > probePatience || obstructed) {
		path.avoid()
	}
	if unused || unseen {
		counted.End(nil)
		tell(Event{Kind: Broken, From: from, Error: Error{Stale, err.Error()}})
		return true
	}
	counted.End(err) // Its server may have written.
	release()
	if err == nil {
		tell(Event{Kind: Accepted, From: from})
		err = reserved.AwaitEnd(ctx)
	}
	if err != nil {
		tell(Event{Kind: Broken, From: from, Error: *s.explainDirect(err)})
	} else {
		tell(Event{Kind: Finished, From: from})
	}
	return true
}

// findDirectServer leaves each refusal to the tunnel, which has words for it.
func (s *Service) findDirectServer(ctx context.Context, r Request) (peer wire.HostEntry, server netip.AddrPort, found bool) {
	if !r.Direct || !r.Once || r.AnyUser || r.Listen != 0 || s.node.EncryptPayload || !s.node.TunnelPorts.Contains(r.Port) || !s.inPlace.IsReady() {
		return peer, server, false
	}
	hosts := s.agent.Hosts()
	name, err := s.names.resolve(ctx, r.Host, hosts)
	if err != nil || name == s.node.Self.Name || s.checkDrained(s.node.Self.Name, name) != nil {
		return peer, server, false
	}
	peer = hosts[slices.IndexFunc(hosts, func(h wire.HostEntry) bool { return h.Name == name })]
	listed := machine.Of(peer.Address)
	ip, found := machine.IP(listed)
	if !found {
		if addresses := s.names.dns.lookUp(ctx, listed); len(addresses) > 0 {
			ip, found = machine.IP(addresses[0])
		}
	}
	return peer, netip.AddrPortFrom(ip, r.Port), found
}

// probe makes an empty connection in place to the far agent's probe port.
func (s *Service) probe(claim inplace.Request, ticket coflow.Ticket) error {
	ctx, cancel := context.WithTimeout(s.ctx, probePatience)
	defer cancel()
	claim.User, claim.Tuple.Peer = uint32(os.Geteuid()), netip.AddrPortFrom(claim.Tuple.Peer.Addr(), s.node.InPlace.Probe())
	reserved, err := s.inPlace.Reserve(claim, ticket, nil)
	if err != nil {
		return err
	}
	conn, err := sock.DialerFrom(reserved.Local()).DialContext(ctx, "tcp", claim.Tuple.Peer.String())
	if err != nil {
		cancel()
	} else {
		defer conn.Close()
		err = conn.(*net.TCPConn).SetLinger(-1)
	}
	if err = errors.Join(err, reserved.AwaitClaim(ctx, probePatience)); err != nil {
		s.log.Info("connections to a host go through tunnels, since a probe in place has failed", "to", claim.Tuple.Peer, "error", err)
	}
	return err
}

func (s *Service) explainDirect(err error) *Error {
	switch {
	case errors.Is(err, inplace.ErrCutShort):
		return &Error{CoflowClosed, err.Error()}
	case errors.Is(err, inplace.ErrUnread):
		return &Error{ClientFailed, err.Error()}
	case errors.Is(err, inplace.ErrBroken):
		return &Error{TargetFailed, err.Error()}
	}
	return WithCode(withClaimCode(err))
}
