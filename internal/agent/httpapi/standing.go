package httpapi

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// maxStanding bounds the standing tickets that are remembered. Only tokens that the coordinators have accepted add one.
const maxStanding = 4096

type (
	tokenKey    struct{} // under which a relayed call's context has its token
	tokenDigest [sha256.Size]byte
)

type standingTickets map[tokenDigest]keptTicket

type keptTicket struct {
	text   string
	claims coflow.Ticket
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
			held[kept.claims.Tenant]++
			if held[kept.claims.Tenant] > held[greediest] {
				greediest = kept.claims.Tenant
			}
		}
		maps.DeleteFunc(all, func(_ tokenDigest, kept keptTicket) bool { return kept.claims.Tenant == greediest })
	}
	all[digest] = ticket
}

func (s *Server) keepStanding(token, ticket string) {
	claims, _ := trust.ReadTicket(ticket) // It comes from the coordinators.
	kept := keptTicket{ticket, claims, s.node.Trust.TicketIssuer(ticket), strings.Clone(token)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.standing.keep(kept)
}

// standingTicket asks the coordinators, which checks the token. If none answers, the last answer for that token stands,
// so that a job can start during an outage on a host where its tenant has run before.
func (s *Server) standingTicket(ctx context.Context, caller *client.Client) (string, error) {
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
	claims, unusable := s.node.Trust.CheckTicket(ticket, time.Now())
	if unusable != nil || tunnel.WithCode(relayed(err)).Code != tunnel.NoCoordinator {
		delete(s.standing, digest)
		return "", err
	}
	if !s.agent.Admits(claims, nil, nil) { // It stays, to be renewed.
		return "", err
	}
	return ticket, nil
}

// maxRenewalGap bounds the pause after a round of renewals that has left some undone. It doubles from a second, since the
// leader and this host may have different authorities for many minutes.
const maxRenewalGap = time.Minute

// keepStandingCurrent renews the kept tickets that a revocation has voided, and all once this host's certificate comes from a
// new authority, since the old one will be retired. An outage may come before the next greeting.
func (s *Server) keepStandingCurrent() {
	issuer := s.node.Trust.Issuer()
	announced := issuer
	var gap time.Duration
	var tried time.Time
	for clock.Pause(s.ctx, time.Second) {
		now := s.node.Trust.Issuer()
		tokens := s.outdatedStanding(now)
		if now != issuer || len(tokens) == 0 {
			issuer, gap = now, 0
		}
		if len(tokens) == 0 || time.Since(tried) < gap {
			continue
		}
		for _, token := range tokens {
			s.renewStanding(token)
		}
		tried, gap = time.Now(), min(max(2*gap, time.Second), maxRenewalGap)
		switch {
		case len(s.outdatedStanding(issuer)) > 0:
		case issuer == announced:
			s.log.Info("renewed or dropped the standing tickets that were void", "tickets", len(tokens))
		default:
			announced = issuer
			s.log.Info("the standing tickets are now those of the new authority")
		}
	}
}

// outdatedStanding returns the tokens whose tickets are void, or come from another authority than issuer.
func (s *Server) outdatedStanding(issuer string) (tokens []string) {
	s.mu.Lock()
	all := slices.Collect(maps.Values(s.standing))
	s.mu.Unlock()
	for _, kept := range all {
		if kept.issuer != issuer || !s.agent.Admits(kept.claims, nil, nil) {
			tokens = append(tokens, kept.token)
		}
	}
	return tokens
}

// renewStanding leaves the old ticket in place if no coordinator answers.
func (s *Server) renewStanding(token string) {
	ctx, cancel := context.WithTimeout(s.ctx, relayTimeout)
	defer cancel()
	caller := s.client().As(token)
	defer caller.Close()
	if ticket, err := caller.StandingTicket(ctx); err == nil {
		s.keepStanding(token, ticket)
	} else if tunnel.WithCode(relayed(err)).Code != tunnel.NoCoordinator {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.standing, sha256.Sum256([]byte(token)))
	}
}
