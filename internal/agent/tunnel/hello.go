package tunnel

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"strconv"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A greeting may name a server on this host, to learn at once whether other hosts' tunnels will reach it.
type greeting struct {
	Host string `json:"host"` // as those hosts will name it
	Port uint16 `json:"port"`
}

func (s *Service) hello(ctx context.Context, caller *client.Client, g greeting) (any, error) {
	if g != (greeting{}) {
		if err := s.checkServer(ctx, g); err != nil {
			return nil, err
		}
	}
	ports := []object{}
	for _, r := range s.node.TunnelPorts {
		ports = append(ports, object{"first": r.First, "last": r.Last})
	}
	answer := object{"host": s.node.Self.Name, "ports": ports, "in_place": s.describeInPlace(), "pool_offsets": true}
	if len(ports) > 0 {
		answer["guard"] = s.describeGuard()
	}
	if caller != nil {
		ticket, err := s.standingTicket(ctx, caller)
		if err != nil {
			return nil, err
		}
		answer["standing_ticket"] = ticket
	}
	return answer, nil
}

// Guard is what /v1/hello says of the agent's means to keep other users from failing a coflow at a tunnel's port.
type Guard struct {
	Enabled bool   `json:"enabled"`
	Reason  string `json:"reason,omitempty"` // This says why it is not.
	Denied  bool   `json:"denied,omitempty"` // The agent lacks a capability.
}

func (s *Service) describeGuard() Guard {
	switch err := s.callers.unavailable(); {
	case errors.Is(err, syscall.EPERM):
		return Guard{Reason: "the agent lacks CAP_BPF or CAP_NET_ADMIN", Denied: true}
	case err != nil:
		return Guard{Reason: err.Error()}
	}
	return Guard{Enabled: true}
}

// Guard asks whether the agent guards its ports. It returns nil if tunnels are off.
func (c Caller) Guard(ctx context.Context) (*Guard, error) {
	var hello struct{ Guard *Guard }
	err := c.call(ctx, "/v1/hello", object{}, &hello)
	return hello.Guard, err
}

func (s *Service) checkServer(ctx context.Context, g greeting) error {
	self := s.node.Self.Name
	port := strconv.Itoa(int(g.Port))
	if !s.node.TunnelPorts.Contains(g.Port) {
		return &Error{PortNotAllowed, fmt.Sprintf("%s takes no tunnels to port %s, since tunnel_ports is %v", self, port, s.node.TunnelPorts)}
	}
	if name, _ := s.names.resolve(ctx, g.Host, s.agent.Hosts()); name != self {
		return &Error{UnknownHost, fmt.Sprintf("tunnels to %q would not come to this host, %s, whose agent is on %s", g.Host, self, s.node.Self.Address)}
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(s.ownHost(), port))
	if err != nil {
		return &Error{UnknownHost, fmt.Sprintf("the server does not listen on the address of its host's agent: %v", err)}
	}
	return conn.Close()
}

// maxStanding bounds the standing tickets that are remembered. Only tokens that the coordinators have accepted add one.
const maxStanding = 4096

type (
	tokenKey    struct{} // under which a relayed call's context has its tokenDigest
	tokenDigest [sha256.Size]byte
)

type standingTickets map[tokenDigest]keptTicket

type keptTicket struct {
	text   string
	tenant coflow.Tenant
}

// keep makes room at the cost of the tenant that has most, since a tenant can spell its token in countless ways.
func (all standingTickets) keep(token tokenDigest, ticket string) {
	claims, _ := trust.ReadTicket(ticket) // It comes from the coordinators.
	if len(all) >= maxStanding {
		held := map[coflow.Tenant]int{}
		var greediest coflow.Tenant
		for _, kept := range all {
			held[kept.tenant]++
			if held[kept.tenant] > held[greediest] {
				greediest = kept.tenant
			}
		}
		maps.DeleteFunc(all, func(_ tokenDigest, kept keptTicket) bool { return kept.tenant == greediest })
	}
	all[token] = keptTicket{ticket, claims.Tenant}
}

// standingTicket asks the coordinators, which checks the token. If none answers, the last answer for that token stands,
// so that a job can start during an outage on a host where its tenant has run before.
func (s *Service) standingTicket(ctx context.Context, caller *client.Client) (string, error) {
	token := ctx.Value(tokenKey{}).(tokenDigest)
	ticket, err := caller.StandingTicket(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.standing.keep(token, ticket)
		return ticket, nil
	}
	ticket = s.standing[token].text
	_, unusable := s.node.Trust.CheckTicket(ticket, time.Now())
	if unusable != nil || withCode(relayed(err)).Code != NoCoordinator {
		delete(s.standing, token)
		return "", err
	}
	return ticket, nil
}
