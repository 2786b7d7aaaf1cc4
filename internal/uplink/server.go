package uplink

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

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/door"
	"github.com/shufflefair/shufflefair/internal/reach"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// directoryGap is the least time between editions, which turns a thousand hosts joining into a few updates.
	directoryGap = 50 * time.Millisecond
	// connectionsPerHost is over one because an agent may know a member by two names, and dials both.
	connectionsPerHost = 3
)

var errRevoked = errors.New("its certificate has been revoked")

// ServerConfig sets up a coordinator's end.
type ServerConfig struct {
	TLS *tls.Config // shows the member's certificate, and requires and verifies an agent's
	// Identify returns the host that a verified certificate belongs to, or why it may not connect.
	Identify func(tls.ConnectionState) (coflow.Host, error)

	// OnReports is given the reports that have arrived since its last call, in order for each host, and each from the
	// host that it names. It may keep none.
	// Calls for different hosts may overlap, and a slow one pushes back on agents.
	// Nothing is taken in unless the server leads, but a last call may come just after Follow.
	OnReports func([]*wire.Report)
	// OnHello is called, in a goroutine of its own, when an agent starts to follow this leader. Optional.
	OnHello func(coflow.Host, wire.Hello)
	// Directory returns the current directory. It is called from another goroutine after Lead, Follow and DirectoryChanged.
	Directory func() wire.Directory

	Log *slog.Logger // optional
}

// Stats count from the server's start, all but Agents.
type Stats struct {
	Agents               int // hosts that are connected now
	Reports, ReportBytes uint64
	Leases               uint64
	LeasesDropped        uint64        // made way for a newer one, or had no agent to go to
	Refused              uint64        // connections that failed to prove a host, or broke the protocol
	Busy                 time.Duration // spent in OnReports
}

// A Server is a coordinator's end of the link. It follows until told to lead.
type Server struct {
	config  ServerConfig
	ctx     context.Context
	running sync.WaitGroup
	door    *door.Door

	shards   []*shard
	readers  atomic.Int32 // shards that have had an agent
	outdated chan struct{}
	standing atomic.Pointer[wire.Standing]
	edition  atomic.Pointer[edition] // counts only while its standing is the present one

	mu      sync.RWMutex
	agents  map[coflow.Host][]*agent // the one that leases go to is last
	revoked map[coflow.Host]bool

	reports, reportBytes, leases, leasesDropped, busy atomic.Uint64
}

// NewServer returns a server that does nothing until Serve.
func NewServer(config ServerConfig) *Server {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	s := &Server{
		config:   config,
		door:     door.New(config.Log),
		outdated: make(chan struct{}, 1),
		agents:   map[coflow.Host][]*agent{},
	}
	for range min(max(runtime.GOMAXPROCS(0)/2, 1), maxShards) {
		s.shards = append(s.shards, &shard{server: s, wake: make(chan struct{}, 1)})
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
func (s *Server) Lead(epoch, term uint64) {
	s.announce(wire.Standing{Leading: true, Epoch: epoch, Term: term})
}

// Follow tells every agent that this member does not lead.
func (s *Server) Follow() { s.announce(wire.Standing{}) }

func (s *Server) announce(standing wire.Standing) {
	standing.Protocol = wire.UplinkProtocol
	s.standing.Store(&standing)
	s.nudgeAll()
	s.DirectoryChanged()
}

func (s *Server) nudgeAll() {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, agents := range s.agents {
		for _, a := range agents {
			a.nudge()
		}
	}
}

// DirectoryChanged has the directory fetched and its changes sent. It is cheap, and never blocks. Any member may
// call it, so that followers also turn revoked hosts away.
func (s *Server) DirectoryChanged() {
	clock.Wake(s.outdated)
}

// Send sends a lease to its host, or drops it if the host is not connected. It only copies l, as the planner waits.
func (s *Server) Send(l *wire.Lease) { s.shardOf(l.Host).post(l) }

// sort puts leases into their agents' outboxes, and appends to due those that the writer did not know to have any.
func (s *Server) sort(leases []wire.Lease, due []*agent) []*agent {
	s.leases.Add(uint64(len(leases)))
	s.mu.RLock()
	defer s.mu.RUnlock()
	dropped := 0
	for i := range leases {
		agents := s.agents[leases[i].Host]
		if len(agents) == 0 {
			dropped++
			continue
		}
		a := agents[len(agents)-1]
		dropped += a.outbox.offer(frameLease, leases[i].Append)
		if !a.due.Swap(true) {
			due = append(due, a)
		}
	}
	s.leasesDropped.Add(uint64(dropped))
	return due
}

// Connected reports whether the host has a connection to this member.
func (s *Server) Connected(host coflow.Host) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.agents[host]) > 0
}

// Heard counts the hosts that have said something within reach.Window. A connection that was cut stays open for longer.
func (s *Server) Heard() (hosts int) {
	since := int64(max(clock.Now()-reach.Window, 0))
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, agents := range s.agents {
		if slices.ContainsFunc(agents, func(a *agent) bool { return a.heardAt.Load() > since }) {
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
		Agents: len(s.agents), Reports: s.reports.Load(), ReportBytes: s.reportBytes.Load(),
		Leases: s.leases.Load(), LeasesDropped: s.leasesDropped.Load(), Refused: s.door.Refused(),
		Busy: time.Duration(s.busy.Load()),
	}
}

func (s *Server) deliver(batch []*wire.Report) {
	s.reports.Add(uint64(len(batch)))
	began := time.Now()
	s.config.OnReports(batch)
	s.busy.Add(uint64(time.Since(began)))
}

func (s *Server) publish() {
	for {
		select {
		case <-s.outdated:
		case <-s.ctx.Done():
			return
		}
		standing := s.standing.Load() // read first, so that a follower's directory never passes for the leader's
		directory := s.config.Directory()
		s.revoke(directory.Hosts)
		e := newEdition(directory)
		e.standing = standing
		s.edition.Store(e)
		s.nudgeAll()
		clock.Pause(s.ctx, directoryGap)
	}
}

func (s *Server) revoke(hosts []wire.HostEntry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revoked = map[coflow.Host]bool{}
	for _, h := range hosts {
		if h.Revoked {
			s.revoked[h.Host] = true
			for _, a := range s.agents[h.Host] {
				a.socket.hangUp()
			}
		}
	}
}

// prefer lists a connection as the one that its host's leases go to. Beyond the limit, the least preferred is closed.
func (s *Server) prefer(a *agent, first bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.revoked[a.host] {
		return fmt.Errorf("host %d: %w", a.host, errRevoked)
	}
	others := slices.DeleteFunc(s.agents[a.host], func(other *agent) bool { return other == a })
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

func (s *Server) forget(a *agent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.agents[a.host] = slices.DeleteFunc(s.agents[a.host], func(other *agent) bool { return other == a })
	if len(s.agents[a.host]) == 0 {
		delete(s.agents, a.host)
	}
}

func (s *Server) takeHello(a *agent, body []byte) error {
	hello := new(wire.Hello)
	if err := hello.Decode(body); err != nil {
		return err
	}
	s.mu.RLock()
	alone := len(s.agents[a.host]) == 1
	s.mu.RUnlock()
	if !alone { // at a failover all agents say hello at once, and should not each stop the writers
		if err := s.prefer(a, true); err != nil {
			return err
		}
	}
	a.hello.Store(hello)
	a.nudge()
	if s.config.OnHello != nil && s.standing.Load().Leading && a.greeting.TryLock() {
		s.running.Go(func() {
			defer a.greeting.Unlock()
			s.config.OnHello(a.host, *hello)
		})
	}
	return nil
}

// appendNews appends what an agent has not been told of this member's standing and of the directory. These frames must
// arrive, yet need no queue, since they are made from the latest state at the last moment.
func (s *Server) appendNews(dst []byte, a *agent) []byte {
	if standing := s.standing.Load(); standing != a.told {
		dst = wire.AppendFrame(dst, frameStanding, standing.Append)
		a.told, a.held = standing, nil // if it follows, it says again what it holds
	}
	if hello := a.hello.Swap(nil); hello != nil {
		a.held, a.edition = hello.Pages, nil
	}
	e := s.edition.Load()
	if e == nil || e.standing != a.told {
		return dst
	}
	if a.offered == nil || a.offered.version != e.version {
		dst = wire.AppendFrame(dst, frameVersion, e.version.Append)
	}
	a.offered = e
	if e != a.edition && len(a.held) > 0 {
		dst = e.appendChanges(dst, a.held)
		a.held, a.edition = e.digests, e
		if !a.told.Leading {
			a.held = nil
		}
	}
	return dst
}
