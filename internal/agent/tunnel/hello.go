package tunnel

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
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
	tokenKey    struct{} // under which a relayed call's context has its token
	tokenDigest [sha256.Size]byte
)

type standingTickets map[tokenDigest]keptTicket

type keptTicket struct {
	text   string
	tenant coflow.Tenant
	issuer string // the authority behind it
	token  string // with which to ask for another; it is never written anywhere
}

// keep makes room at the cost of the tenant that has most, since a tenant can spell its token in countless ways.
func (all standingTickets) keep(ticket keptTicket) {
	digest := sha256.Sum256([]byte(ticket.token))
	if _, known := all[digest]; !known && len(all) >= maxStanding {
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
	all[digest] = ticket
}

func (s *Service) keepStanding(token, ticket string) {
	claims, _ := trust.ReadTicket(ticket) // It comes from the coordinators.
	kept := keptTicket{ticket, claims.Tenant, s.node.Trust.TicketIssuer(ticket), strings.Clone(token)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.standing.keep(kept)
}

// standingTicket asks the coordinators, which checks the token. If none answers, the last answer for that token stands,
// so that a job can start during an outage on a host where its tenant has run before.
func (s *Service) standingTicket(ctx context.Context, caller *client.Client) (string, error) {
	token := ctx.Value(tokenKey{}).(string)
	ticket, err := caller.StandingTicket(ctx)
	if err == nil {
		s.keepStanding(token, ticket)
		return ticket, nil
	}
	digest := sha256.Sum256([]byte(token))
	s.mu.Lock()
	defer s.mu.Unlock()
	ticket = s.standing[digest].text
	_, unusable := s.node.Trust.CheckTicket(ticket, time.Now())
	if unusable != nil || withCode(relayed(err)).Code != NoCoordinator {
		delete(s.standing, digest)
		return "", err
	}
	return ticket, nil
}

// maxRenewalGap bounds the pause after a round of renewals that has left some undone. It doubles from a second, since the
// leader and this host may have different authorities for many minutes.
const maxRenewalGap = time.Minute

// followAuthority renews the kept tickets when this host's certificate comes from a new authority, until the service closes.
// The old one will be retired, which voids its tickets, and an outage may come before the next greeting.
func (s *Service) followAuthority() {
	var issuer string
	var gap time.Duration
	var tried time.Time
	for clock.Pause(s.ctx, time.Second) {
		if now := s.node.Trust.Issuer(); now != issuer {
			issuer, gap = now, 0
		}
		tokens := s.outdatedStanding(issuer)
		if len(tokens) == 0 || time.Since(tried) < gap {
			continue
		}
		for _, token := range tokens {
			s.renewStanding(token)
		}
		tried, gap = time.Now(), min(max(2*gap, time.Second), maxRenewalGap)
		if len(s.outdatedStanding(issuer)) == 0 {
			s.log.Info("the standing tickets are now those of the new authority")
		}
	}
}

// outdatedStanding returns the tokens whose tickets come from another authority than issuer.
func (s *Service) outdatedStanding(issuer string) (tokens []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, kept := range s.standing {
		if kept.issuer != issuer {
			tokens = append(tokens, kept.token)
		}
	}
	return tokens
}

// renewStanding leaves the old ticket in place if no coordinator answers.
func (s *Service) renewStanding(token string) {
	ctx, cancel := context.WithTimeout(s.ctx, relayTimeout)
	defer cancel()
	caller := s.coordinators.Load().As(token)
	defer caller.Close()
	if ticket, err := caller.StandingTicket(ctx); err == nil {
		s.keepStanding(token, ticket)
	} else if withCode(relayed(err)).Code != NoCoordinator {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.standing, sha256.Sum256([]byte(token)))
	}
}
