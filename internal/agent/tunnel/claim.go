package tunnel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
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

// onOwnSocket serves a call that needs to know which user makes it.
func (s *Service) onOwnSocket(call func(context.Context, Claim, uint32) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var c Claim
		err := decode(w, r, &c)
		if err == nil && (!c.Local.IsValid() || !c.Remote.IsValid()) {
			err = &Error{BadRequest, `name the connection by "local" and "remote", such as "10.0.1.1:50712"`}
		}
		if err != nil {
			refuse(w, err)
			return
		}
		caller, _ := netip.ParseAddrPort(r.RemoteAddr)
		user, err := userOf(caller, s.address.AddrPort())
		if err != nil {
			refuse(w, &Error{BadRequest, err.Error()})
			return
		}
		err = call(r.Context(), c, user)
		if err != nil {
			refuse(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(object{})
	})
}

func (s *Service) claim(ctx context.Context, c Claim, user uint32) error {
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

func (s *Service) release(_ context.Context, c Claim, user uint32) error {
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
	return withCode(err)
}

// InPlace is what /v1/hello says of scheduling in place.
type InPlace struct {
	Enabled   bool   `json:"enabled"`
	Reason    string `json:"reason,omitempty"`     // This says why it is not.
	Failed    bool   `json:"failed,omitempty"`     // The operator has turned it on, and it does not work.
	ProbePort uint16 `json:"probe_port,omitempty"` // The doctor connects to this port of another host.
}

func (s *Service) describeInPlace() InPlace {
	err := s.inPlace.Unavailable()
	if err != nil {
		return InPlace{Reason: err.Error(), Failed: len(s.node.InPlace.Interfaces) > 0}
	}
	return InPlace{Enabled: true, ProbePort: s.node.InPlace.Probe()}
}

// A Caller makes a program's short calls to its agent's API. A refusal is an *Error.
type Caller struct {
	API  string
	HTTP *http.Client // It may be nil.
}

// Claim returns once both hosts' agents hold the connection.
func (c Caller) Claim(ctx context.Context, claim Claim) error {
	return c.call(ctx, "/v1/claim", claim, &object{})
}

// Release ends a claim, and leaves the connection running.
func (c Caller) Release(ctx context.Context, claim Claim) error {
	return c.call(ctx, "/v1/release", claim, &object{})
}

// InPlace asks whether the agent schedules in place.
func (c Caller) InPlace(ctx context.Context) (InPlace, error) {
	var hello struct {
		InPlace InPlace `json:"in_place"`
	}
	err := c.call(ctx, "/v1/hello", object{}, &hello)
	return hello.InPlace, err
}

func (c Caller) call(ctx context.Context, path string, in, out any) error {
	body, _ := json.Marshal(in) // Strings and addresses cannot fail.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.API+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	answer, err := cmp.Or(c.HTTP, direct).Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusOK {
		return json.NewDecoder(answer.Body).Decode(out)
	}
	refusal := new(Error)
	err = json.NewDecoder(answer.Body).Decode(refusal)
	if err != nil {
		return fmt.Errorf("%s answered %s, and not as an agent would", c.API, answer.Status)
	}
	return refusal
}
