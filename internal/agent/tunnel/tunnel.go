// Package tunnel carries any program's TCP connections as flows of a coflow. It runs inside an agent.
//
// An entrance is a loopback port. Each connection to it becomes two flows, to and from an exit on another host:
//
//	program --tcp--> entrance                                         exit --tcp--> target
//	                 opens the forward flow: "dial PORT ..."     ->   checks the port, and dials
//	                                                             <-   opens the reverse flow: "back FLOW"
//	                 bytes                                       <->  bytes
//
// Flows outlive an agent and sockets do not. An exit that has restarted is offered the forward flow again. It refuses one
// that has had a reader, so no target ever gets the same bytes twice.
//
// The end of a flow is a half-close, which is passed on once the program has read the last byte. Any other ending, the
// agent's death included, resets both sockets.
//
// A program that reuses its connections keeps them in a pool instead. A pooled connection travels in one pair of flows
// after another, each in the coflow that its owner names, and in between it is parked.
package tunnel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// handshakeTimeout is how long one end waits for the other's agent. Opening a flow needs no turn at a gate.
const handshakeTimeout = 10 * time.Second

// A Service is one agent's entrances and exits, and the local API that opens them.
type Service struct {
	agent        *agent.Agent
	inPlace      *inplace.Service
	session      *stream.Session
	node         *config.Node[config.Host]
	coordinators atomic.Pointer[client.Client]
	log          *slog.Logger
	names        resolver
	callers      callers
	census       census
	api          *http.Server
	limiter      *connlimit.Limiter
	address      *net.TCPAddr // the API's
	answers      *budget.Pool // by tenant, the goroutines that owe a pool's owner an event, and that no quota counts
	moves        *budget.Pool // by tenant, the bindings that a pooled connection has open beyond usualBindings

	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup

	mu              sync.Mutex // taken under the agent's lock, so never held while calling the agent
	entrances       map[coflow.ID]map[*entrance]bool
	flowPairs       map[coflow.FlowKey]*flowPair        // connections that entered here, by their forward flow
	exits           map[coflow.FlowKey]bool             // connections that leave here, likewise
	pools           map[*pool]bool                      // those that have had a connection
	pooledEntrances map[string]map[*pooledEntrance]bool // pooled connections that entered here, by the host that they lead to
	answered        map[coflow.FlowID]*pooledEntrance   // the same, by their last forward flow that was answered
	pooledExits     map[coflow.FlowID]*pooledExit       // pooled connections that leave here, by their last forward flow
	dialFailedAt    map[string]time.Time                // when a dial of each host's agent last failed
	incarnations    map[string]uint64                   // of the agent to which each host's last link led
	quotas          map[account]*quota
	standing        standingTickets
	outcomes        map[Code]uint64
	unregistered    uint64 // forward flows that were opened with a standing ticket
}

// Start serves tunnels for a running agent. Where the operator allows no ports, it only refuses them.
func Start(a *agent.Agent, inPlace *inplace.Service, n *config.Node[config.Host], log *slog.Logger) (*Service, error) {
	s := &Service{
		agent: a, inPlace: inPlace, session: a.Session(), node: n, log: log, limiter: connlimit.New(log),
		answers: budget.NewPool(backlogSize, backlogReserve), moves: budget.NewPool(backlogSize, backlogReserve),
		entrances:       map[coflow.ID]map[*entrance]bool{},
		flowPairs:       map[coflow.FlowKey]*flowPair{},
		exits:           map[coflow.FlowKey]bool{},
		pools:           map[*pool]bool{},
		pooledEntrances: map[string]map[*pooledEntrance]bool{},
		answered:        map[coflow.FlowID]*pooledEntrance{},
		pooledExits:     map[coflow.FlowID]*pooledExit{},
		dialFailedAt:    map[string]time.Time{},
		incarnations:    map[string]uint64{},
		quotas:          map[account]*quota{},
		standing:        standingTickets{},
		outcomes:        map[Code]uint64{},
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	a.Observe(observer{s})
	if len(n.TunnelPorts) == 0 && n.Self.TunnelAPI == "" {
		return s, nil
	}
	if err := s.listen(); err != nil {
		s.Close()
		return nil, fmt.Errorf("tunnel API: %w", err)
	}
	return s, nil
}

// DefaultAPI is where programs find their host's agent.
const DefaultAPI = "127.0.0.1:7404"

// AddressFile is where the agent with this socket leaves the address of its tunnel API.
func AddressFile(agentSocket string) string { return agentSocket + ".tunnel-api" }

func (s *Service) listen() error {
	address := cmp.Or(s.node.Self.TunnelAPI, DefaultAPI)
	if own := s.ownHost(); s.node.Self.TunnelAPI == "" && (own == "localhost" || net.ParseIP(own).IsLoopback()) {
		address = net.JoinHostPort(own, "0") // several agents share this machine
	}
	var err error
	s.address, err = net.ResolveTCPAddr("tcp", address)
	if err != nil || !s.address.IP.IsLoopback() {
		return fmt.Errorf("listen_tunnel_api is %q: set it to a loopback address, such as %s", address, DefaultAPI)
	}
	if err := s.useCoordinators(s.node.APIAddresses()); err != nil {
		return err
	}
	s.running.Go(s.followCoordinators)
	s.running.Go(s.followAuthority)
	listener, err := net.ListenTCP("tcp", s.address)
	if err != nil {
		return err
	}
	s.address = listener.Addr().(*net.TCPAddr)
	s.api = &http.Server{
		Handler:        s.routes(),
		ReadTimeout:    handshakeTimeout,
		IdleTimeout:    time.Minute,
		MaxHeaderBytes: maxRequest,
		ErrorLog:       slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
	}
	connlimit.GuardWith(s.api, s.admitByUser) // any user of this host can connect, and must not use up the agent's files
	s.running.Go(func() { s.api.Serve(listener) })
	s.saveAddress()
	return nil
}

// useCoordinators has calls relayed to these addresses from now on. Those that are under way have time to end.
func (s *Service) useCoordinators(addresses []string) error {
	next, err := client.New(client.Config{Coordinators: addresses, CurrentCA: s.node.Trust.Roots, CurrentToken: s.node.Trust.Pass})
	if err != nil {
		return err
	}
	if former := s.coordinators.Swap(next); former != nil {
		s.running.Go(func() {
			clock.Pause(s.ctx, relayTimeout)
			former.Close()
		})
	}
	return nil
}

// followCoordinators takes up each change to the configuration's list of members, until the service closes.
func (s *Service) followCoordinators() {
	defer func() { s.coordinators.Load().Close() }()
	listed := s.node.APIAddresses()
	var read os.FileInfo
	for clock.Pause(s.ctx, time.Second) {
		file, err := os.Stat(s.node.File)
		if err != nil || read != nil && os.SameFile(file, read) && file.ModTime().Equal(read.ModTime()) && file.Size() == read.Size() {
			continue
		}
		read = file
		if now := s.node.Current().APIAddresses(); !slices.Equal(now, listed) && s.useCoordinators(now) == nil {
			listed = now
			s.log.Info("the configuration lists other coordinators now", "addresses", now)
		}
	}
}

// admitByUser keeps one user's flood from closing another's connections to the API. Unknown users count as one.
func (s *Service) admitByUser(conn net.Conn) *connlimit.Slot {
	user, err := userOf(conn.RemoteAddr().(*net.TCPAddr).AddrPort(), s.address.AddrPort())
	if err != nil {
		return s.limiter.AdmitFrom(conn, nil)
	}
	return s.limiter.AdmitFrom(conn, user)
}

// saveAddress does not stop the agent if the disk is full. The file of an earlier run is most often right.
func (s *Service) saveAddress() {
	path, text := AddressFile(s.node.Paths.Socket), s.address.String()+"\n"
	if old, _ := os.ReadFile(path); string(old) == text {
		return
	}
	if err := durable.WriteFile(path, []byte(text), 0o644); err != nil {
		_ = os.Remove(path) // Programs must not take their tokens to a port that is no longer ours.
		s.log.Warn("cannot leave the tunnel API's address beside the socket, so programs must be told it", "address", s.address, "error", err)
	}
}

// ownHost is the only machine that an exit dials: the one on which this agent takes its peers' calls.
func (s *Service) ownHost() string {
	host, _, _ := net.SplitHostPort(s.node.Self.Listen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(s.node.Self.Address)
	}
	return host
}

// Close resets every connection. Call it before closing the agent.
func (s *Service) Close() error {
	s.mu.Lock()
	s.cancel(&Error{PeerUnreachable, "the agent of " + s.node.Self.Name + " is stopping"})
	s.mu.Unlock()
	if s.api != nil {
		s.api.Close()
	}
	s.running.Wait()
	s.session.Close()
	s.callers.close()
	return nil
}

// spawn runs f unless the service is closing, and reports whether it did. The caller holds s.mu.
func (s *Service) spawn(f func()) bool {
	if s.ctx.Err() != nil {
		return false
	}
	s.running.Go(f)
	return true
}

func (s *Service) checkTicket(ticket string) (coflow.Ticket, error) {
	t, err := s.node.Trust.CheckTicket(ticket, time.Now())
	if errors.Is(err, trust.ErrTicketExpired) {
		return t, &Error{CoflowClosed, err.Error()}
	} else if err != nil {
		s.limiter.Refuse("refused a tunnel", "", err)
		return t, &Error{BadToken, err.Error()}
	}
	return t, nil
}

// An observer hears from the agent, under the agent's lock.
type observer struct{ *Service }

func (s observer) Offered(key coflow.FlowKey, from, text string, hadReader bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch h, err := parseHeader(text); {
	case err != nil:
		s.spawn(func() { s.agent.Refuse(key, err.Error()) })
	case h.verb == back:
		p := s.flowPairs[coflow.FlowKey{Coflow: key.Coflow, Flow: h.after}]
		if p == nil || !p.answered(key.Flow, from) {
			s.spawn(func() { s.agent.Refuse(key, "the tunnel's entrance is gone") })
		}
	case hadReader:
		s.spawn(func() { s.agent.Refuse(key, "the agent of "+s.node.Self.Name+" has restarted") })
	case !s.exits[key]:
		s.exits[key] = true
		serve := func() error { return s.connect(key, from, h) }
		if h.verb == follow {
			serve = s.followLocked(key, from, h)
		}
		s.spawn(func() { s.exit(key, from, serve) })
	}
}

func (s observer) Sealed(id coflow.ID, _ coflow.Seal) { s.closeEntrances(id, "sealed") }

func (s observer) Ended(id coflow.ID, state coflow.State) { s.closeEntrances(id, state.String()) }

// Revoked closes every port, and resets every pooled connection. A program can write to those without the agent's answer,
// and no seal would learn of that from this host.
func (s observer) Revoked(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, entrances := range s.entrances {
		for e := range entrances {
			e.shut(withCode(why))
		}
	}
	for p := range s.pools {
		for _, m := range p.members {
			m.cancel(why)
		}
	}
}

// CoflowWasCutShort reports whether the coflow was cancelled or failed, and so closed the entrance or broke a connection.
func (e Event) CoflowWasCutShort() bool {
	is := func(state coflow.State) bool { return strings.HasSuffix(e.Message, " is "+state.String()) }
	return e.Code == CoflowClosed && (e.Kind == Broken || is(coflow.Cancelled) || is(coflow.Failed))
}

func (s *Service) closeEntrances(id coflow.ID, state string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for e := range s.entrances[id] {
		e.shut(&Error{CoflowClosed, fmt.Sprintf("coflow %d is %s", id, state)})
	}
}
