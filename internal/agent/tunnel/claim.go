package tunnel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Claim puts a connection that a program has made itself into a coflow, to be scheduled in place.
type Claim struct {
	Ticket string         `json:"ticket,omitempty"` // A release needs none.
	Local  netip.AddrPort `json:"local"`
	Remote netip.AddrPort `json:"remote"`
	Host   string         `json:"host,omitempty"` // This names the remote host, if its agent has another address.
}

func (c Claim) tuple() clamp.Tuple {
	return clamp.Tuple{Local: unmapped(c.Local), Peer: unmapped(c.Remote)}
}

func unmapped(a netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(a.Addr().Unmap().WithZone(""), a.Port())
}

// A Claimant is a Unix user of the host, or a pod. A pod's users count as one, since it chooses them itself.
type Claimant struct {
	Pod  *inplace.Pod
	User uint32
}

// ErrInPod refuses a tunnel, whose port a pod could not reach.
var ErrInPod = &Error{PortNotAllowed, "a pod has no tunnels: connect directly, and claim the connection"}

// Claim puts a claimant's connection into a coflow.
func (s *Service) Claim(ctx context.Context, c Claim, by Claimant) error {
	t := c.tuple()
	err := cmp.Or(s.inPlace.Unavailable(), s.inPlace.CheckPod(t, by.Pod))
	if err != nil {
		return withClaimCode(err)
	}
	if by.Pod == nil {
		if err := s.checkUser(t, by.User); err != nil {
			return err
		}
	}
	releaseEarlier := s.inPlace.Releaser(t, by.User)
	err = s.claimOwn(ctx, c, by)
	if refusal, refused := errors.AsType[*Error](err); refused && refusal.Code != PeerDown {
		releaseEarlier() // The program takes the connection for unclaimed now, and would never release it.
	}
	return err
}

func (s *Service) checkUser(t clamp.Tuple, user uint32) error {
	owner, err := userOfOutgoing(t.Local, t.Peer)
	if err != nil {
		return &Error{ClientFailed, fmt.Sprintf("%s has no connection from %v: connect first, and then claim", s.node.Self.Name, t)}
	}
	if owner != user {
		s.limiter.Refuse("refused a claim on another user's connection", fmt.Sprint("user ", user), fmt.Errorf("%v is user %d's", t, owner))
		return &Error{WrongUser, fmt.Sprintf("user %d tried to claim a connection of user %d", user, owner)}
	}
	return nil
}

// findServer believes the connection's handshake before the claim's word.
func (s *Service) findServer(ctx context.Context, c Claim, by Claimant) (peer wire.HostEntry, outer clamp.Tuple, err error) {
	t, hosts := c.tuple(), s.agent.Hosts()
	server, named, err := s.inPlace.ServerOf(t)
	if err != nil {
		return peer, outer, withClaimCode(err)
	}
	if i := slices.IndexFunc(hosts, func(h wire.HostEntry) bool { return named && h.Host == server.Host }); i >= 0 {
		return hosts[i], server.Outer, nil
	}
	name, err := s.names.resolve(ctx, cmp.Or(c.Host, t.Peer.Addr().String()), hosts)
	if err != nil && by.Pod != nil {
		return peer, outer, withClaimCode(s.inPlace.Unnamed())
	} else if err != nil {
		return peer, outer, err
	}
	return hosts[slices.IndexFunc(hosts, func(h wire.HostEntry) bool { return h.Name == name })], outer, nil
}

// claimOwn claims a connection that is known to be the claimant's.
func (s *Service) claimOwn(ctx context.Context, c Claim, by Claimant) error {
	peer, outer, err := s.findServer(ctx, c, by)
	if err != nil {
		return err
	}
	if peer.Name == s.node.Self.Name {
		return &Error{SameHost, "both ends are on " + peer.Name + ", so there is nothing to schedule"}
	}
	if s.isDown(peer) { // A claim that fails would take the earlier one along, and with it the kernel's floor.
		return &Error{PeerDown, "the agent of " + peer.Name + " cannot be reached"}
	}
	return withClaimCode(s.inPlace.Claim(ctx, inplace.Request{Ticket: c.Ticket, Tuple: c.tuple(), Outer: outer, Peer: peer.Host, Host: c.Host, User: by.User}))
}

// Release ends a claimant's claim.
func (s *Service) Release(_ context.Context, c Claim, by Claimant) error {
	if err := s.inPlace.CheckPod(c.tuple(), by.Pod); err != nil {
		return withClaimCode(err)
	}
	return withClaimCode(s.inPlace.Release(c.tuple(), by.User))
}

var claimCodes = map[error]Code{
	inplace.ErrUnavailable: NotInPlace,
	inplace.ErrPort:        PortNotAllowed,
	inplace.ErrFull:        AgentFull,
	inplace.ErrNotOwner:    WrongUser,
	inplace.ErrBroken:      ClientFailed,
}

func withClaimCode(err error) error {
	if err == nil {
		return nil
	}
	for cause, code := range claimCodes {
		if errors.Is(err, cause) {
			return &Error{code, err.Error()}
		}
	}
	return WithCode(err)
}

// InPlace is what /v1/hello says of scheduling in place.
type InPlace struct {
	Enabled   bool   `json:"enabled"`
	Reason    string `json:"reason,omitempty"`     // This says why it is not.
	Failed    bool   `json:"failed,omitempty"`     // The operator has turned it on, and it does not work.
	ProbePort uint16 `json:"probe_port,omitempty"` // The doctor connects to this port of another host.

	Diagnosis inplace.Diagnosis `json:"diagnosis,omitzero"`
}

// InPlace says whether this host takes claims.
func (s *Service) InPlace(ctx context.Context, diagnose bool) InPlace {
	err := s.inPlace.Unavailable()
	if err != nil {
		return InPlace{Reason: err.Error(), Failed: len(s.node.InPlace.Interfaces) > 0}
	}
	state := InPlace{Enabled: true, ProbePort: s.node.InPlace.Probe()}
	if diagnose {
		state.Diagnosis = s.inPlace.Diagnose(ctx)
	}
	return state
}
