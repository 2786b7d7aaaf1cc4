package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// directoryGap is the least time between two updates of the directory, so that a thousand hosts that join make only a few.
	directoryGap = 50 * time.Millisecond
	// connectionsPerHost is more than one because an agent may know a member by two names, and dials both.
	connectionsPerHost = 3
	// keptDirectories outlast the round trip from an offer to the hello that names it.
	keptDirectories = 64
)

var errRevoked = errors.New("its certificate has been revoked, by a removal or a restore: have it join again")

// ServerConfig sets up a coordinator's end.
type ServerConfig struct {
	TLS *tls.Config // shows the member's certificate, and requires and verifies an agent's
	// Identify returns the host that a verified certificate belongs to, or why it may not connect.
	Identify func(tls.ConnectionState) (coflow.Host, error)

	// OnReports is given the reports that have arrived since its last call. They are in order for each host, and each
	// comes from the host that it names. OnReports must not keep them. Calls for different hosts may overlap, and a
	// slow call pushes back on agents. No report is taken in unless the server leads, but a last call may come just
	// after Follow.
	OnReports func([]*wire.Report)
	// OnHello is called when an agent starts to follow this leader. It must not block for long. Optional.
	OnHello func(coflow.Host, wire.Hello)
	// Directory returns the current directory. It is called from another goroutine after Lead, Follow and DirectoryChanged.
	Directory func() wire.Directory

	Log *slog.Logger // optional
}

// Stats are a server's counters. All but Agents count from the server's start.
type Stats struct {
	Agents        int // hosts that are connected now
	Reports       uint64
	Leases        uint64
	LeasesDropped uint64 // displaced by a newer lease, or for a host that was not connected
	Refused       uint64 // connections that failed to prove a host, or broke the protocol
}

// A Server is a coordinator's end of the control connections. It tells agents that it follows, until Lead is called.
type Server struct {
	config  ServerConfig
	ctx     context.Context
	running sync.WaitGroup
	limiter *connlimit.Limiter
	pace    *connlimit.Handshakes

	shards         []*shard
	connections    atomic.Int32 // that the shards serve
	outdated       chan struct{}
	own            atomic.Pointer[wire.Leadership] // this member's
	leadership     atomic.Pointer[wire.Leadership] // what agents are told: own, or else what the uplink has said
	pagedDirectory atomic.Pointer[pagedDirectory]  // valid only while its leadership is the present one

	uplink     atomic.Pointer[relay] // to the leader, or nil
	routes     routes
	bridged    bridgedHosts
	bridgesFor atomic.Pointer[wire.Fence] // the leader that this member knows of, or nil

	announcing sync.Mutex
	upstream   wire.Leadership // the leader's claim, while this member relays to it

	mu       sync.RWMutex
	agents   map[coflow.Host][]*agentConn   // A host's leases go to its last connection.
	listed   map[coflow.Host]wire.HostEntry // as the directory has them
	nextHost coflow.Host                    // likewise
	listedAt wire.SetupVersion              // likewise
	recent   []wholeDirectory               // the last keptDirectories, the newest last

	reports, leases, leasesDropped atomic.Uint64
}

// NewServer returns a server that does nothing until Serve.
func NewServer(config ServerConfig) *Server {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	handshakes := connlimit.NewHandshakes(handshakesPerThread)
	config.TLS = handshakes.Pace(config.TLS, nil)
	s := &Server{
		config:   config,
		limiter:  connlimit.New(config.Log),
		pace:     handshakes,
		outdated: make(chan struct{}, 1),
		agents:   map[coflow.Host][]*agentConn{},
	}
	for range min(max(runtime.GOMAXPROCS(0)/2, 1), maxShards) {
		s.shards = append(s.shards, &shard{server: s, wake: make(chan struct{}, 1), reports: batch{server: s}})
	}
	s.Follow()
	return s
}

// Serve accepts agents from a TCP listener until ctx ends, and closes it. No callback follows its return.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	s.ctx = ctx
	s.running.Go(s.publish)
	for _, sh := range s.shards {
		s.running.Go(sh.write)
	}
	s.accept(listener)
	s.running.Wait()
}

// Lead tells every agent that this member leads. Call it once the planner is ready for their reports.
func (s *Server) Lead(life coflow.Life, epoch, term uint64) {
	s.announce(wire.Leadership{Leading: true, Life: life, Epoch: epoch, Term: term})
}

// Follow tells every agent that this member does not lead.
func (s *Server) Follow() { s.announce(wire.Leadership{}) }

func (s *Server) announce(own wire.Leadership) {
	s.announcing.Lock()
	defer s.announcing.Unlock()
	own.Protocols = compat.Supported()
	s.own.Store(&own)
	s.routes.wakeAll()
	s.tellAgents()
}

// repeat passes on what the other end of the uplink has said of its leadership.
func (s *Server) repeat(upstream wire.Leadership) {
	s.announcing.Lock()
	defer s.announcing.Unlock()
	changed := upstream.Leading || s.upstream.Leading
	upstream.Relayed = true
	s.upstream = upstream
	if changed && !s.own.Load().Leading {
		s.tellAgents()
	}
}

func (s *Server) tellAgents() {
	leadership := *s.own.Load()
	if !leadership.Leading && s.upstream.Leading {
		leadership = s.upstream
	}
	s.leadership.Store(&leadership)
	s.wakeWriters()
	s.DirectoryChanged()
}

func (s *Server) wakeWriters() {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, agents := range s.agents {
		for _, a := range agents {
			a.wakeWriter()
		}
	}
}

// DirectoryChanged has the directory fetched and its changes sent. It is cheap, and never blocks. Any member may
// call it, so that followers also turn revoked hosts away.
func (s *Server) DirectoryChanged() {
	clock.Wake(s.outdated)
}

// offerLease puts a lease into the outbox of its host's preferred connection, and returns that, or nil if there is none.
// The caller holds mu.
func (s *Server) offerLease(host coflow.Host, appendLease func([]byte) []byte, now coflow.Time) *agentConn {
	agents := s.agents[host]
	if len(agents) == 0 {
		s.leasesDropped.Add(1)
		return nil
	}
	a := agents[len(agents)-1]
	a.leasedAt.Store(int64(now))
	if displaced := a.outbox.offer(frameLease, appendLease); displaced > 0 {
		s.leasesDropped.Add(uint64(displaced))
	}
	return a
}

// Connected reports whether the host has a connection to this member.
func (s *Server) Connected(host coflow.Host) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.agents[host]) > 0
}

// Runs reports whether one incarnation of a host's agent has reported on a connection that is still open, here or at a relay.
func (s *Server) Runs(host coflow.Host, incarnation uint64) bool {
	if route := s.routes.of(host); route.via != nil && route.incarnation == incarnation {
		return true
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.agents[host], func(a *agentConn) bool {
		last := a.incarnation.Load()
		return last != nil && *last == incarnation
	})
}

// Heard counts the hosts that have said something within reach.Window, to a leader also through a relay. Counting
// connections would not do, since a connection that was cut stays open for longer.
func (s *Server) Heard() (hosts int) {
	since := max(clock.Now()-reach.Window, 0)
	relayed := s.routes.heardSince(since)
	hasSpoken := func(a *agentConn) bool { return a.heardAt.Load() > int64(since) }
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, agents := range s.agents {
		if slices.ContainsFunc(agents, hasSpoken) {
			hosts++
		}
	}
	for _, host := range relayed {
		if !slices.ContainsFunc(s.agents[host], hasSpoken) {
			hosts++
		}
	}
	return hosts
}

// Stats returns the server's counters.
func (s *Server) Stats() Stats {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return Stats{
		Agents: len(s.agents), Reports: s.reports.Load(),
		Leases: s.leases.Load(), LeasesDropped: s.leasesDropped.Load(), Refused: s.limiter.Refused(),
	}
}

func (s *Server) publish() {
	for {
		select {
		case <-s.outdated:
		case <-s.ctx.Done():
			return
		}
		leadership := s.leadership.Load() // Reading this first keeps a follower's directory from passing for the leader's.
		directory := s.config.Directory()
		s.revoke(directory)
		s.limiter.Expect(len(directory.Hosts)) // After a restart they all dial at once.
		e := paginate(directory)
		s.remember(e)
		e.leadership = leadership
		s.pagedDirectory.Store(e)
		s.wakeWriters()
		clock.Pause(s.ctx, directoryGap)
	}
}

// remember lets a hello name a directory by one digest.
func (s *Server) remember(e *pagedDirectory) {
	s.mu.Lock()
	defer s.mu.Unlock()
	others := slices.DeleteFunc(s.recent, func(d wholeDirectory) bool { return d.digest == e.offer.Whole })
	s.recent = append(others[max(len(others)-keptDirectories+1, 0):], wholeDirectory{e.offer.Whole, e.digests})
}

// revoke hangs up on the agents that a new directory does not allow.
func (s *Server) revoke(d wire.Directory) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nextHost = d.NextHost
	s.listedAt = d.Version
	s.listed = make(map[coflow.Host]wire.HostEntry, len(d.Hosts))
	for _, h := range d.Hosts {
		s.listed[h.Host] = h
	}
	for _, connections := range s.agents {
		for _, a := range connections {
			if s.checkListed(a) != nil {
				a.socket.hangUp()
			}
		}
	}
}

// checkListed refuses an agent whose host has been removed, or whose number has gone to another host.
func (s *Server) checkListed(a *agentConn) error {
	if h, listed := s.listed[a.host]; !listed && a.host < s.nextHost || listed && h.Name != a.name {
		return fmt.Errorf("host %s: %w", a.name, errRevoked)
	}
	return nil
}

// tellIfRevoked refuses an agent as checkListed does, and says so. Nobody will ask it about its connections, so it must take no more.
func (s *Server) tellIfRevoked(a *agentConn) error {
	s.mu.RLock()
	err, version := s.checkListed(a), s.listedAt
	s.mu.RUnlock()
	if err != nil {
		_ = a.conn.SetWriteDeadline(time.Now().Add(handshakeTimeout))
		_, _ = a.conn.Write(wire.AppendFrame(nil, frameRevoked, version.Append)) // It hears this at each try.
	}
	return err
}

// prefer lists a connection among its host's. If first is set, the host's leases go to it from now on. Beyond
// connectionsPerHost, the least preferred connection is closed.
func (s *Server) prefer(a *agentConn, first bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.checkListed(a); err != nil {
		return err
	}
	others := slices.DeleteFunc(s.agents[a.host], func(other *agentConn) bool { return other == a })
	if len(others) == connectionsPerHost {
		others[0].socket.hangUp()
		others = others[1:]
	}
	if first {
		s.agents[a.host] = append(others, a)
	} else {
		s.agents[a.host] = slices.Insert(others, max(0, len(others)-1), a)
	}
	return nil
}

func (s *Server) forget(a *agentConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.agents[a.host] = slices.DeleteFunc(s.agents[a.host], func(other *agentConn) bool { return other == a })
	if len(s.agents[a.host]) == 0 {
		delete(s.agents, a.host)
	}
}

func (s *Server) takeHello(a *agentConn, body []byte) error {
	hello := new(wire.Hello)
	if err := hello.Decode(body); err != nil {
		return err
	}
	if _, err := s.config.Identify(a.conn.ConnectionState()); err != nil { // Its number may have gone to another host by now.
		return err
	}
	if _, err := compat.Agree("this coordinator", fmt.Sprint("host ", a.host), hello.Protocols); err != nil {
		s.passHello(a, hello) // The status then shows why the host is absent.
		return err
	}
	s.mu.RLock()
	alone := len(s.agents[a.host]) == 1
	named := slices.IndexFunc(s.recent, func(d wholeDirectory) bool { return d.digest == hello.Whole })
	if named >= 0 {
		hello.Pages = s.recent[named].pages
	}
	s.mu.RUnlock()
	if named < 0 && hello.Whole != 0 {
		return errors.New("its hello names a directory that is long out of date") // The next connection gets a new offer.
	}
	if !alone { // At a failover all agents say hello at once, and should not each stop the writers.
		if err := s.prefer(a, true); err != nil {
			return err
		}
	}
	a.hello.Store(hello)
	a.wakeWriter()
	s.passHello(a, hello)
	return nil
}

// passHello gives a hello to the leader. If that is this member it calls OnHello, unless a call for the same connection is
// still running.
func (s *Server) passHello(a *agentConn, hello *wire.Hello) {
	if uplink := s.uplink.Load(); uplink != nil && s.leadership.Load().Relayed {
		short := wire.Hello{Address: hello.Address, Aliases: hello.Aliases, Build: hello.Build, Protocols: hello.Protocols}
		uplink.offer(frameHello, a.host, short.Append)
		uplink.flush()
	} else if s.config.OnHello != nil && s.own.Load().Leading && a.inOnHello.TryLock() {
		s.running.Go(func() {
			defer a.inOnHello.Unlock()
			s.config.OnHello(a.host, *hello)
		})
	}
}

// appendState appends what an agent has not been told of this member's leadership and of the directory. These frames
// must arrive, yet need no queue, since they are made from the latest state just before they are written.
func (s *Server) appendState(dst []byte, a *agentConn) []byte {
	if leadership := s.leadership.Load(); leadership != a.sentLeadership {
		dst = wire.AppendFrame(dst, frameLeadership, leadership.Append)
		a.sentLeadership = leadership
		a.held = nil // An agent that follows this member says again which pages it holds.
	}
	if hello := a.hello.Swap(nil); hello != nil {
		a.held = hello.Pages
		a.pagedDirectory = nil
	}
	e := s.pagedDirectory.Load()
	if e == nil || e.leadership != a.sentLeadership {
		return dst
	}
	if a.offered == nil || a.offered.offer != e.offer {
		dst = wire.AppendFrame(dst, frameVersion, e.offer.Append)
	}
	a.offered = e
	if e != a.pagedDirectory && len(a.held) > 0 {
		dst = e.appendChanges(dst, a.held)
		a.held = e.digests
		a.pagedDirectory = e
		if !a.sentLeadership.Leading {
			a.held = nil
		}
	}
	return dst
}
