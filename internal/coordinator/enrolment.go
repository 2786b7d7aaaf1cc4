package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const maxInvitationLife = 366 * 24 * time.Hour

// maxJoinedHosts is the size from which a token that admits any host admits no more. Many bounds grow with the hosts.
const maxJoinedHosts = 16_384

type enrolmentService struct{ adminService }

// unexpired returns the invitations that are still valid. Adding an invitation saves only those, and so drops the rest.
func unexpired(s *registry.Setup) []registry.Invitation {
	now := time.Now().Unix()
	return slices.DeleteFunc(slices.Clone(s.Invited), func(i registry.Invitation) bool { return i.Expires < now })
}

func (s enrolmentService) Invite(ctx context.Context, request *apiv1.InviteRequest) (*apiv1.InviteResponse, error) {
	life := request.ValidFor.AsDuration()
	if life < time.Second || life > maxInvitationLife {
		return nil, invalid("token: it would be valid for %v: give between 1s and %v", life, maxInvitationLife)
	}
	if err := trust.CheckName(request.Host); request.Host != "" && err != nil {
		return nil, invalid("host: %v", err)
	}
	token := trust.NewToken()
	hash := trust.HashToken(token)
	err := s.addToken(ctx, "created join token", hash, func(old *registry.Setup, change *registry.Configure, unheard func(registry.TokenHash) bool) error {
		kept := slices.DeleteFunc(unexpired(old), func(i registry.Invitation) bool { return unheard(i.Token) })
		change.Invited = new(append(kept, registry.Invitation{Token: hash, Host: request.Host, Expires: time.Now().Add(life).Unix()}))
		return nil
	})
	return &apiv1.InviteResponse{Token: token, Id: hash.ID()}, err
}

func (s enrolmentService) ListTokens(ctx context.Context, _ *apiv1.ListTokensRequest) (*apiv1.ListTokensResponse, error) {
	if err := s.confirm(ctx); err != nil {
		return nil, err
	}
	setup := s.Setup()
	answer := &apiv1.ListTokensResponse{}
	list := func(kind, name string, tokens []registry.TokenHash) {
		for _, hash := range withoutExpired(setup, tokens) {
			shown := &apiv1.Token{Id: trust.TokenHash(hash).ID(), Kind: kind, Name: name}
			if at := setup.ExpiryOf(hash); at != 0 {
				shown.Expires = timestamppb.New(time.Unix(at, 0))
			}
			answer.Tokens = append(answer.Tokens, shown)
		}
	}
	list("admin", "", setup.Admins)
	for _, t := range setup.Tenants {
		list("tenant", t.Name, t.Tokens)
	}
	for _, i := range unexpired(setup) {
		answer.Tokens = append(answer.Tokens, &apiv1.Token{
			Id: trust.TokenHash(i.Token).ID(), Kind: "join", Name: i.Host, Expires: timestamppb.New(time.Unix(i.Expires, 0)),
		})
	}
	return answer, nil
}

var errNotInvited = connect.NewError(connect.CodeUnauthenticated,
	errors.New("that is no join token, or it has expired or been revoked: make one with `shufflefair token invite`"))

func invitationOf(s *registry.Setup, token trust.TokenHash) (registry.Invitation, error) {
	for _, i := range unexpired(s) {
		if i.Token == token {
			return i, nil
		}
	}
	return registry.Invitation{}, errNotInvited
}

func (s enrolmentService) Join(ctx context.Context, request *apiv1.JoinRequest) (*apiv1.JoinResponse, error) {
	call := callOf(ctx)
	if _, err := invitationOf(s.Setup(), call.token); err != nil { // Anonymous callers must never queue for the setup's lock.
		return nil, cmp.Or(s.confirm(ctx), err)
	}
	self := config.Host{Name: request.Name, Address: request.Address, Capacity: config.Mbps(request.CapacityMbps)}
	if err := errors.Join(s.node.ForJoiningHost(self, s.Setup().Settings).Validate(), trust.CheckKey(request.Key)); err != nil {
		return nil, invalid("request: %v", err)
	}
	inDNS := addressesOf(ctx, self.Name)
	saved, err := s.node.Saved()
	if err != nil {
		return nil, fmt.Errorf("%w: %s cannot read the configuration to give to this host: %w", replica.ErrRefused, s.node.Self.Name, err)
	}
	queued := time.Now()
	done := call.term.joins.take(call.token) // An administrator, or another token's join, then waits for only one of them.
	setup, err := call.term.reconfigure(ctx, func(old *registry.Setup, change *registry.Configure) error {
		h, err := admit(old, call.token, self, request.Key, inDNS, call.term.isSilent)
		self.Number = h.ID
		if old, _ := old.Host(h.ID); old != h { // A repeated join changes nothing.
			h.Rack = cmp.Or(request.Rack, h.Rack)
		}
		change.Hosts = []registry.Host{h}
		if namesake, known := old.HostNamed(self.Name); known && namesake.ID != h.ID {
			change.RemoveHosts = []coflow.Host{namesake.ID}
		}
		if err == nil && time.Since(queued) > numberPatience && outrunsClock(old, change, replica.Era()) {
			return errNumbersScarce
		}
		return err
	})
	done()
	if err != nil {
		return nil, err
	}
	issued, err := s.node.Trust.CertifyAgent(self.Name, self.Number, setup.Forks.OfHost(self.Number), request.Key)
	if err != nil {
		return nil, err
	}
	text, err := saved.ForJoiningHost(self, setup.Settings).Text()
	s.log.Info("a host joined", "host", self.Name, "number", self.Number, "from", call.from, "token", call.token.ID())
	return &apiv1.JoinResponse{Grant: showGrant(issued), Configuration: string(text)}, err
}

// admit works out a joining host's entry. A token that admits any host must not let its holder pose as an existing
// host, so a host that takes an expired host's name gets a new number. So does one that replaces a host by invitation, since
// the former machine may still run.
func admit(s *registry.Setup, token trust.TokenHash, self config.Host, key []byte, inDNS []string, isSilent func(registry.Host) bool) (registry.Host, error) {
	invitation, err := invitationOf(s, token)
	if err != nil {
		return registry.Host{}, err
	}
	h, known := s.HostNamed(self.Name)
	// Anyone can learn a host's public key, so a repeated join gets the same answer and changes nothing.
	retried := h.JoinKey == sha256.Sum256(key) && machine.SameAddress(h.Address, self.Address) && h.Capacity == coflow.Rate(self.Capacity)
	switch {
	case invitation.Host != "" && invitation.Host != self.Name:
		return h, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("this token admits only host %s", invitation.Host))
	case retried:
		return h, nil
	case known && invitation.Host == "" && h.Joined() && h.Vacated():
		h = registry.Host{ID: s.NextHost(), Name: self.Name}
	case known && invitation.Host == "":
		return h, connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("the cluster has a host %[1]s: choose another name, wait until it has expired, or replace it with `shufflefair token invite --host %[1]s`", self.Name))
	case !known && invitation.Host == "" && len(s.Hosts) >= maxJoinedHosts:
		return h, connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("the cluster has %d hosts: remove some, or admit this one with `shufflefair token invite --host %s`", len(s.Hosts), self.Name))
	default:
		h.ID, h.Name = s.NextHost(), self.Name
	}
	if invitation.Host == "" {
		if err := checkNewName(s, self, inDNS); err != nil {
			return h, connect.NewError(connect.CodePermissionDenied, err)
		}
		if other, taken := s.Occupant(self.Name, self.Address, isSilent); taken {
			return h, connect.NewError(connect.CodePermissionDenied, fmt.Errorf(
				"host %[2]s is at %[3]s already: remove it, or have an administrator allow both with `shufflefair token invite --host %[1]s`", self.Name, other.Name, other.Address))
		}
	}
	h = s.Moved(h, self.Address)
	h.Capacity = coflow.Rate(self.Capacity)
	h.JoinKey = sha256.Sum256(key)
	h.ExpiredAt = 0
	h.Displaced = false
	h.NameInDNS = invitation.Host == "" && (len(inDNS) > 0 || machine.Canonical(self.Name) == machine.Of(self.Address))
	return h, nil
}

func (t *term) isSilent(h registry.Host) bool { return !t.monitoring.summary.Load().Hosts[h.ID].Live }

// checkNewName keeps a host from taking a name by which programs know another machine, since tunnels to that machine
// could then go to it. inDNS holds the addresses of the name. Nothing proves the address that the host states, so this
// catches only mistakes and plain attempts. Agents stop the rest when they resolve the name; see Host.NameInDNS.
func checkNewName(s *registry.Setup, self config.Host, inDNS []string) error {
	const advice = "choose another name, or have an administrator allow it with `shufflefair token invite --host %[1]s`"
	name, own := machine.Canonical(self.Name), machine.Of(self.Address)
	if _, isIP := machine.IP(name); isIP && name != own {
		return fmt.Errorf("the name %s is not this host's address: "+advice, self.Name)
	}
	for _, h := range s.Hosts {
		if other := machine.Of(h.Address); !h.Vacated() && other != own && (other == name || slices.Contains(inDNS, other)) {
			return fmt.Errorf("the name %[1]s stands for the machine of host %[2]s: "+advice, self.Name, h.Name)
		}
	}
	return nil
}

// addressesOf asks DNS briefly. Most hosts' names are unknown to it, which is no error.
func addressesOf(ctx context.Context, name string) []string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupHost(ctx, name)
	return addresses
}

func (s enrolmentService) Renew(ctx context.Context, request *apiv1.RenewRequest) (*apiv1.RenewResponse, error) {
	if err := s.confirm(ctx); err != nil { // A deposed leader could renew a host that has been removed.
		return nil, err
	}
	renewal := trust.Renewal{Certificate: request.Certificate, Key: request.Key, Signature: request.Signature, Now: request.Now}
	issued, err := s.node.Trust.AnswerRenewal(renewal, s.isMember)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	return &apiv1.RenewResponse{Grant: showGrant(issued)}, nil
}

func showGrant(g trust.Issuance) *apiv1.Grant {
	return &apiv1.Grant{Roots: g.Roots, Certificate: g.Certificate}
}
