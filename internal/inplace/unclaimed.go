package inplace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os/user"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// The kernel catches each connection that this host opens to a listed port. Whenever such a connection has no claim,
// the agent makes one for it, in the standing coflow of its user's tenant. That costs no commit, and ranks last.

// A catch says whether a connection must have a claim.
type catch uint8

const (
	free    catch = iota
	opening       // The kernel holds what it receives, since the other host's agent does not yet hold what is sent.
	caught
)

const (
	// A connection runs at the floor if the other host's agent has not taken it up after this long.
	overdueAfter = 100 * time.Millisecond
	// The hosts' DNS names are looked up again after this long.
	relocatePeriod = 10 * time.Minute
	lookUpTimeout  = 2 * time.Second
)

// A catcher knows whose connections are whose, and where they lead.
type catcher struct {
	tenants  map[uint32]string // The key is a Unix user.
	hosts    map[netip.Addr]coflow.Host
	accounts map[coflow.Tenant]*account

	// Only locateHosts uses these.
	located   []wire.HostEntry
	names     map[string][]netip.Addr
	relocated time.Time
}

func newCatcher(p config.InPlace, log *slog.Logger) catcher {
	c := catcher{tenants: map[uint32]string{}, accounts: map[coflow.Tenant]*account{}}
	for name, tenant := range p.Users {
		known, err := user.Lookup(name)
		if err == nil {
			name = known.Uid
		}
		number, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			log.Warn("in_place.users names a user that is not in /etc/passwd; give its number", "user", name)
			continue
		}
		c.tenants[uint32(number)] = tenant
	}
	return c
}

// locateHosts brings the addresses of the cluster's hosts up to date. It must not be called with the agent's lock.
func (s *Service) locateHosts(ctx context.Context) {
	entries := s.agent.Hosts()
	if time.Since(s.relocated) >= relocatePeriod {
		s.relocated = time.Now()
		s.located = nil
	}
	if len(entries) == 0 || len(s.located) == len(entries) && &s.located[0] == &entries[0] {
		return
	}
	found := make([][]netip.Addr, len(entries))
	var lookUps errgroup.Group
	lookUps.SetLimit(32)
	for i, entry := range entries {
		found[i] = s.names[entry.Address]
		if machine, _, _ := net.SplitHostPort(entry.Address); machine != "" && (found[i] == nil || s.located == nil) {
			lookUps.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
				defer cancel()
				addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", machine)
				if err == nil {
					found[i] = addresses
				}
				return err
			})
		}
	}
	err := lookUps.Wait()
	if err != nil && ctx.Err() == nil {
		s.log.Warn("cannot find a host's address, so unclaimed connections to it may run unscheduled", "error", err)
	}
	hosts := map[netip.Addr]coflow.Host{}
	s.located = entries
	s.names = map[string][]netip.Addr{}
	for i, entry := range entries {
		s.names[entry.Address] = found[i]
		for _, address := range found[i] {
			hosts[address.Unmap()] = entry.Host
		}
	}
	s.agent.WithLock(func() { s.hosts = hosts })
}

// takeOverCaught starts from the state in which the kernel has left a connection that it caught.
func (c *connection) takeOverCaught(st clamp.State) {
	c.catch = opening
	c.mode = clamp.BothWays
	c.SetMode(c.mode)
	c.paid = st.Sent
	c.billed = st.Sent
	c.arrivals.expect(c.service.locked.Now(), st)
}

func (c *connection) claimForUser() {
	s := c.service
	peer, inCluster := s.hosts[c.Peer.Addr()]
	if !inCluster {
		c.catch = free // Like all traffic that leaves the cluster, it is no agent's to schedule.
		return
	}
	name := cmp.Or(s.tenants[c.User()], s.node.InPlace.DefaultTenant)
	tenant, known := s.locked.Tenant(name)
	if !known {
		tenant, known = s.locked.Tenant(s.node.InPlace.DefaultTenant)
	}
	if !known {
		c.catch = free
		c.reportEscape(fmt.Errorf("this agent knows of no tenant %q", name))
		return
	}
	t := terms{warrant: warrant{Tenant: tenant.Tenant, Weight: tenant.Weight}, Serial: c.nextSerial(), Peer: peer, Ours: true, User: c.User()}
	_, err := c.begin(t, coflow.StandingTicket(tenant.Tenant, tenant.Weight))
	if err != nil { // Letting it run would reward the tenant for having too many.
		c.doomed = true
		s.warn("reset a connection that cannot be scheduled", c, err)
		return
	}
	s.stats.Unclaimed++
}

func (cl *claim) isOverdue() bool {
	return cl.isUnclaimed() && !cl.isAnswered() && cl.conn.service.locked.Now() >= cl.beganAt+overdueAfter
}

// failedUnclaimed lets a connection go only if the other host will never take it up. Otherwise its sender tries again.
// A server's socket may be missing at first, while its handshake or its accept queue holds it up.
func (cl *claim) failedUnclaimed(err error) {
	c := cl.conn
	refused := refusalIn(err)
	missing := errors.Is(refused, ErrBroken) && !cl.isAnswered() && c.service.locked.Now() >= cl.beganAt+answerTimeout
	if missing || errors.Is(refused, ErrUnavailable) || errors.Is(refused, ErrPort) {
		cl.dissolve(refused)
		c.catch = free
		c.reportEscape(refused)
	}
}
