package inplace

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// The kernel intercepts each connection that this host opens to a listed port of another host. Whenever such a connection
// has no claim, the agent makes one for it, in the name of its coflow.Source. That costs no commit. The core ranks each of
// the source's bursts as a coflow; see journal/decisions/inferred-coflows.md.

// An interception says whether a connection must have a claim.
type interception uint8

const (
	notIntercepted interception = iota
	awaitingPeer                // The kernel limits what this host receives, because the other agent does not yet limit what it sends.
	intercepted
	released // One of its hosts is released, or the other refuses it. The kernel only watches it, for its bill and any later claim.
)

// A connection runs at the floor if the other host's agent has not taken it up after this long.
const overdueAfter = 100 * time.Millisecond

// promiseOverdueAfter is that for a promised claim. The kernels' minimum keeps it moving until then, and the floor would only
// add to the work of two agents that are late already.
const promiseOverdueAfter = time.Second

// noTenant stands in for a default tenant that has been removed, or of which this agent has not heard. The registry never
// reaches its number, so no agent takes it for revoked. It has the least weight, so as to take no tenant's share.
var noTenant = wire.TenantEntry{Tenant: coflow.NoTenant, Weight: 0.001}

// An unclaimedState maps connections to their owners, and addresses to hosts.
type unclaimedState struct {
	owners  owners
	hosts   map[netip.Addr]coflow.Host
	locator *locator
	// knowsHosts says that the first look-up is over. Until then, intercepted connections that have no claim run at the floor.
	knowsHosts bool
	// newer has the connections that the kernel has told of, until interceptOlder has run.
	newer map[clamp.Tuple]bool
	// openingsPaidAt is a token bucket for each tenant's new connections.
	openingsPaidAt map[coflow.Tenant]coflow.Time
}

// A connection's handshake, its first signals and the agents' messages about it need no grant. So a tenant whose
// connections are tiny could fill a port with those. See journal/measurements/two-tests-that-pass-only-when-crowded.md.
const (
	openingCost  coflow.Bytes = 1500
	openingShare              = 0.05 // of a port, for each tenant
	openingBurst              = 3 * time.Second
	// longestOpeningWait leaves half of the second that the promise of progress allows.
	longestOpeningWait = 500 * time.Millisecond
)

// payForOpening returns when a tenant's new connection may be taken up.
func (s *Service) payForOpening(tenant coflow.Tenant) coflow.Time {
	now, rate := s.locked.Now(), s.stats.Traffic.Capacity/2*openingShare
	if rate == 0 {
		return 0
	}
	paidAt := min(max(s.openingsPaidAt[tenant], now-openingBurst)+rate.Time(openingCost), now+longestOpeningWait)
	s.openingsPaidAt[tenant] = paidAt
	return paidAt
}

func newUnclaimedState(p config.InPlace, log *slog.Logger) unclaimedState {
	return unclaimedState{owners: newOwners(p, log), locator: &locator{}, openingsPaidAt: map[coflow.Tenant]coflow.Time{}}
}

// takeOverIntercepted starts from the state in which the kernel has left a connection that it intercepted.
func (c *connection) takeOverIntercepted() {
	c.interception = awaitingPeer
	c.mode = clamp.BothWays
	c.SetMode(c.mode)
}

func (s *Service) takeUpAwaitingHosts() {
	s.knowsHosts = true
	for _, c := range s.byNumber {
		c.stir()
	}
}

func (c *connection) claimForUser() {
	s := c.service
	if c.interception == released && (c.isRefused || s.releases(c.orSuccessor(c.server))) {
		return
	}
	server, inCluster := c.findServer()
	if !inCluster && c.hasServer && s.locked.IsRemoved(c.server) {
		server.Host = c.server
	} else if !inCluster {
		c.interception = notIntercepted // Like all traffic that leaves the cluster, it is no agent's to schedule.
		return
	}
	c.server = c.orSuccessor(server.Host)
	c.hasServer = true
	if s.releases(c.server) {
		c.interception = released
		return
	}
	if c.interception == released {
		c.interception = intercepted
	}
	m := c.inferMembership()
	if m.Source.Tenant == noTenant.Tenant {
		s.warn("a connection has no tenant, and so no share", c.Tuple, fmt.Errorf("this agent knows of no tenant %q", s.node.InPlace.DefaultTenant))
	}
	cl, err := c.begin(claimTerms{membership: m, Serial: c.nextSerial(), Peer: c.server, Outer: server.Outer, Ours: true, User: c.User()}, m.Source.Ticket(m.Weight))
	if err != nil { // Letting it run would reward the tenant for having too many.
		c.mustReset = true
		s.warn("reset a connection that cannot be scheduled", c.Tuple, err)
		return
	}
	if c.interception == awaitingPeer { // Until its turn it is not overdue, and so has no floor either.
		cl.beganAt = max(cl.beganAt, s.payForOpening(m.Source.Tenant))
		cl.sender.reopenAt = cl.beganAt
	}
	s.stats.Unclaimed++
}

// orSuccessor returns the server's host, or if that has been removed, any that has joined at its address.
func (c *connection) orSuccessor(h coflow.Host) coflow.Host {
	s := c.service
	if !s.locked.IsRemoved(h) {
		return h
	}
	if next, known := s.hosts[c.Peer.Addr()]; known {
		return next
	}
	return h
}

// releases reports whether the unclaimed connections with another host are to run free.
func (s *Service) releases(peer coflow.Host) bool {
	return s.locked.IsReleased(peer) || s.locked.IsReleased(s.node.Self.Number)
}

func (c *connection) inferMembership() membership {
	return c.service.membershipOf(c.service.ownerOf(c.opener()), c.service.node.InPlace.UnclaimedPorts.RangeOf(c.Peer.Port()).String())
}

// membershipOf gives a connection to the default tenant if its owner's is not known.
func (s *Service) membershipOf(o owner, ports string) membership {
	name, urgency, _ := config.CutUrgency(o.Tenant) // The configuration has checked all that have one.
	tenant, known := s.locked.Tenant(name)
	if !known {
		name, urgency, _ = config.CutUrgency(s.node.InPlace.DefaultTenant)
		tenant, known = s.locked.Tenant(name)
	}
	if !known {
		tenant = noTenant
	}
	application := strings.ToValidUTF8(o.Application[max(len(o.Application)-coflow.MaxApplication, 0):], "")
	return membership{Source: coflow.Source{Tenant: tenant.Tenant, Application: application, Ports: ports}, Weight: tenant.Weight, Urgency: urgency, IsGuess: o.IsGuess}
}

// replaces keeps a tenant that has been found from giving way to a guess, as when its pod has ended, or a new agent has yet to look.
func (m membership) replaces(old membership) bool {
	return m.Source.Tenant != noTenant.Tenant && (!m.IsGuess || old.IsGuess)
}

// followTenant ends the agent's claim if its tenant has been removed, if the connection now belongs to another source, or if
// one of its hosts is released. The next update makes any new claim.
func (c *connection) followTenant() {
	cl := c.current()
	if cl == nil || !cl.Ours || !cl.isUnclaimed() {
		return
	}
	now := c.inferMembership()
	isOthers := now.Source != cl.Source || now.Urgency != cl.Urgency
	if isOthers && now.replaces(cl.membership) || c.service.locked.IsRevoked(cl.ticket) || c.service.releases(cl.Peer) {
		cl.abort(nil)
	} else if cl.IsGuess && !now.IsGuess && !isOthers {
		cl.IsGuess = false
		_ = cl.save() // Replacing a note fails only if the kernel has no memory left.
	}
}

func (cl *claim) isOverdue() bool {
	s := cl.conn.service
	patience := overdueAfter
	if cl.isOnlyPromised() {
		patience = promiseOverdueAfter
	}
	return (cl.isUnclaimed() && !cl.isAnswered() || cl.isOnlyPromised()) && (s.locked.Now() >= cl.beganAt+patience || s.wasBare(cl.Peer) || cl.isDeferred)
}

// failedUnclaimed lets a connection go only if the other host will never take it up. Otherwise its sender tries again.
// A server's socket may be missing for any time, while its handshake or its accept queue holds it up. Only a refusal that
// follows a sign of that socket shows that it is elsewhere. A connection that is let go is still billed.
func (cl *claim) failedUnclaimed(err error) {
	c := cl.conn
	refused := refusalIn(err)
	if errors.Is(refused, ErrNotAccepted) && !cl.isDeferred { // Its server may wait for the first bytes, which only the floor can send.
		cl.isDeferred = true
		c.beginFloorAtOnce(cl.beganAt)
	}
	age := c.service.locked.Now() - cl.beganAt
	lacksSocket := errors.Is(refused, ErrBroken) && !cl.isAnswered() && age >= answerTimeout
	missing := lacksSocket && cl.hasSeenServer
	cl.hasSeenServer = c.hasHeardServer()
	if lacksSocket && !cl.hasSeenServer { // An idle pool's connections must not keep the agents busy.
		cl.sender.reopenAt = c.service.locked.Now() + inquiryPeriod
	}
	if missing || errors.Is(refused, ErrUnavailable) || errors.Is(refused, ErrPort) {
		cl.abort(refused)
		c.interception, c.isRefused = released, true
		c.reportEscape(refused)
		if !missing {
			c.service.noteCause(1, refused)
		} else if !c.State().Has(clamp.FinSeen) {
			c.service.noteCause(1, errNoPeerSocket)
		}
	}
}

// hasHeardServer reports whether a socket at the other end has sent or acknowledged anything since the handshake.
func (c *connection) hasHeardServer() bool {
	st := c.State()
	return st.AckedTotal > 1 || st.ReceivedTotal > 0 || st.Has(clamp.FinSeen) // TCP counts the SYN too.
}
