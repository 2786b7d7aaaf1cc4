package inplace

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// The kernel intercepts connections by address, and a host that is listed by name can move. The sign of that is a
// connection to a listed port at an unknown address. So each new such address has the names looked up again: at once,
// and then ever more rarely, since a resolver may give the old answer for a while.

const (
	longestLookUpPause = 10 * time.Minute
	leastLookUpPause   = 500 * time.Millisecond
	pausePerName       = 20 * time.Millisecond // This spares the resolver of a large cluster.
	lookUpTimeout      = 2 * time.Second
	prepareTimeout     = 50 * time.Millisecond // The agent's start waits no longer for a resolver.
	keptUnknown        = 4096
)

// A locator is the state of locateHosts. Its own lock guards it, since look-ups are slow.
type locator struct {
	mu         sync.Mutex
	located    []wire.HostEntry
	names      map[string][]netip.Addr
	hosts      map[netip.Addr]coflow.Host
	exempt     []netip.AddrPort
	lookedUpAt time.Time
	pause      time.Duration // All names are looked up again after this long.
	unknown    []clamp.Miss  // These are the latest connections to listed ports at unknown addresses.
	recognized []clamp.Miss  // These have turned out to lead to a host.
}

// keep notes a connection to an unknown address, in case that turns out to be a host's.
func (l *locator) keep(m clamp.Miss) {
	if !slices.ContainsFunc(l.unknown, func(old clamp.Miss) bool { return old.Peer.Addr() == m.Peer.Addr() }) {
		l.pause = min(l.pause, max(leastLookUpPause, pausePerName*time.Duration(len(l.names))))
	}
	l.unknown = append(l.unknown[max(len(l.unknown)-keptUnknown+1, 0):], m)
}

// sift returns the misses that should have been scheduled, and with them the earlier ones whose addresses have become known.
func (l *locator) sift(misses []clamp.Miss) []clamp.Miss {
	l.mu.Lock()
	defer l.mu.Unlock()
	misses, l.recognized = append(l.recognized, misses...), nil
	return slices.DeleteFunc(misses, func(m clamp.Miss) bool {
		if errors.Is(m.Cause, clamp.UnknownHost) && !l.leadsToHost(m) {
			l.keep(m)
			return true
		}
		return slices.Contains(l.exempt, m.Peer)
	})
}

func (l *locator) leadsToHost(m clamp.Miss) bool {
	_, known := l.hosts[m.Peer.Addr()]
	return known
}

// isListed reports whether a connection leads to a host, and is none of the cluster's own.
func (l *locator) isListed(m clamp.Miss) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.leadsToHost(m) && !slices.Contains(l.exempt, m.Peer)
}

// recognize goes through the kept connections after a look-up.
func (l *locator) recognize() {
	for _, m := range l.unknown {
		if l.leadsToHost(m) {
			l.recognized = append(l.recognized, m)
		}
	}
	l.unknown = slices.DeleteFunc(l.unknown, l.leadsToHost)
	if len(l.unknown) == 0 || l.pause >= longestLookUpPause {
		l.unknown, l.pause = nil, longestLookUpPause
	}
}

// Prepare implements agent.InPlace. It tells a kernel that knows no host of those on the agent's disk. Otherwise the
// connections that open while the agent catches up would run free.
func (s *Service) Prepare(ctx context.Context) {
	if s.inBackground || s.kernel == nil || !s.kernel.IsFresh() {
		return
	}
	if len(s.node.InPlace.UnclaimedPorts) > 0 {
		s.giveFirstFloor()
	}
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	s.locateHosts(ctx)
	s.locator.mu.Lock()
	defer s.locator.mu.Unlock()
	s.locator.pause = 0 // Run looks the names up again, with more patience.
}

// locateHosts brings the addresses of the cluster's hosts up to date. It must not be called with the agent's lock.
func (s *Service) locateHosts(ctx context.Context) {
	l := s.locator
	l.mu.Lock()
	defer l.mu.Unlock()
	entries := s.agent.Hosts()
	if len(entries) == 0 {
		return
	}
	if time.Since(l.lookedUpAt) >= l.pause {
		l.lookedUpAt = time.Now()
		l.pause = max(2*l.pause, leastLookUpPause)
		l.located = nil
	}
	if len(l.located) == len(entries) && &l.located[0] == &entries[0] {
		return
	}
	var servers []string // These are where agents and coordinators listen, the agents first.
	var aliases []netip.Addr
	for _, entry := range entries {
		servers = append(servers, entry.Address)
		if !entry.Expired {
			aliases = append(aliases, machine.SplitAliases(entry.Aliases)...)
		}
	}
	for _, c := range s.node.Current().Coordinators {
		servers = append(servers, c.API, c.Raft, c.Agents)
	}
	found := s.lookUp(ctx, servers)
	hosts := map[netip.Addr]coflow.Host{}
	var own []netip.Addr
	var exempt []netip.AddrPort
	l.located = entries
	l.names = map[string][]netip.Addr{}
	for i, server := range servers {
		l.names[server] = found[i]
		_, service, _ := net.SplitHostPort(server)
		port, _ := strconv.ParseUint(service, 10, 16)
		for _, address := range found[i] {
			if i < len(entries) && entries[i].Host != s.node.Self.Number { // A pod's connection to its own host passes no port.
				hosts[address.Unmap()] = entries[i].Host
			} else if i < len(entries) {
				own = append(own, address.Unmap())
			}
			// No connection with a coordinator is external, nor any that this host's agent accepts.
			if port != 0 && (i >= len(entries) || entries[i].Host == s.node.Self.Number || s.node.InPlace.UnclaimedPorts.Contains(uint16(port))) {
				exempt = append(exempt, netip.AddrPortFrom(address.Unmap(), uint16(port)))
			}
		}
	}
	l.hosts, l.exempt = hosts, exempt
	s.agent.WithLock(func() { s.hosts = hosts })
	err := s.kernel.SetCluster(own, slices.Collect(maps.Keys(hosts)), aliases, exempt)
	if err != nil {
		s.log.Warn("cannot tell the kernel of the hosts, so unclaimed connections may begin unscheduled", "error", err)
	}
	l.recognize()
}

// lookUp returns each server's addresses. It keeps those that it knew, unless they are due and it finds newer ones.
func (s *Service) lookUp(ctx context.Context, servers []string) [][]netip.Addr {
	found := make([][]netip.Addr, len(servers))
	var lookUps errgroup.Group
	lookUps.SetLimit(32)
	for i, server := range servers {
		found[i] = s.locator.names[server]
		if machine, _, _ := net.SplitHostPort(server); machine != "" && (found[i] == nil || s.locator.located == nil) {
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
	return found
}
