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
	plain := func(a netip.AddrPort) netip.AddrPort {
		return netip.AddrPortFrom(a.Addr().Unmap().WithZone(""), a.Port())
	}
	return clamp.Tuple{Local: plain(c.Local), Peer: plain(c.Remote)}
}

// Claim puts a connection of a user into a coflow.
func (s *Service) Claim(ctx context.Context, c Claim, user uint32) error {
	err := s.inPlace.Unavailable()
	if err != nil {
		return withClaimCode(err)
	}
	t := c.tuple()
	owner, err := userOfOutgoing(t.Local, t.Peer)
	if err != nil {
		return &Error{ClientFailed, fmt.Sprintf("%s has no connection from %v: connect first, and then claim", s.node.Self.Name, t)}
	}
	if owner != user {
		s.limiter.Refuse("refused a claim on another user's connection", fmt.Sprint("user ", user), fmt.Errorf("%v is user %d's", t, owner))
		return &Error{WrongUser, fmt.Sprintf("user %d tried to claim a connection of user %d", user, owner)}
	}
	releaseEarlier := s.inPlace.Releaser(t, user)
	err = s.claimOwn(ctx, c, user)
	if refusal, refused := errors.AsType[*Error](err); refused && refusal.Code != PeerDown {
		releaseEarlier() // The program takes the connection for unclaimed now, and would never release it.
	}
	return err
}

// claimOwn claims a connection that is known to be the user's.
func (s *Service) claimOwn(ctx context.Context, c Claim, user uint32) error {
	t := c.tuple()
	hosts := s.agent.Hosts()
	name, err := s.names.resolve(ctx, cmp.Or(c.Host, t.Peer.Addr().String()), hosts)
	if err != nil {
		return err
	}
	if name == s.node.Self.Name {
		return &Error{SameHost, "both ends are on " + name + ", so there is nothing to schedule"}
	}
	peer := hosts[slices.IndexFunc(hosts, func(h wire.HostEntry) bool { return h.Name == name })]
	if s.isDown(ctx, peer) { // A claim that fails would take the earlier one along, and with it the kernel's floor.
		return &Error{PeerDown, "the agent of " + name + " cannot be reached"}
	}
	return withClaimCode(s.inPlace.Claim(ctx, inplace.Request{Ticket: c.Ticket, Tuple: t, Peer: peer.Host, User: user}))
}

// Release ends a user's claim.
func (s *Service) Release(_ context.Context, c Claim, user uint32) error {
	return withClaimCode(s.inPlace.Release(c.tuple(), user))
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
