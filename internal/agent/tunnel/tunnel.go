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
//
// The reasons are in journal/decisions/the-end-of-a-tunnel.md.
package tunnel

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// handshakeTimeout is how long one end waits for the other's agent. Opening a flow needs no turn at a gate.
const handshakeTimeout = 10 * time.Second

// lookupTimeout bounds the look-up of a name in DNS.
const lookupTimeout = 3 * time.Second

// A Service is one agent's entrances and exits. Package httpapi lets programs open them.
type Service struct {
	agent            *agent.Agent
	inPlace          *inplace.Service
	session          *stream.Session
	node             *config.Node[config.Host]
	log              *slog.Logger
	names            resolver
	callers          callers
	mayFilter        bool
	census4, census6 census
	limiter          *connlimit.Limiter
	loopback         netip.Addr // where a port is opened whose number a program has chosen
	addresses        freshAddresses
	answers          *budget.Pool // by tenant, the goroutines that owe a pool's owner an event, and that no quota counts
	moves            *budget.Pool // by tenant, the bindings that a pooled connection has open beyond usualBindings
	suspects         suspects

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
	incarnations    map[string]uint64                   // of the agent to which each host's last link led
	directPaths     map[pathKey]*directPath
	quotas          map[account]*quota
	outcomes        map[Code]uint64
	unregistered    uint64 // forward flows that were opened with a standing ticket
}

// Start serves tunnels for a running agent, with their ports on a loopback address. Where the operator allows no ports, it only refuses them.
func Start(a *agent.Agent, inPlace *inplace.Service, n *config.Node[config.Host], loopback net.IP, log *slog.Logger) *Service {
	s := &Service{
		agent: a, inPlace: inPlace, session: a.Session(), node: n, loopback: netip.MustParseAddr(loopback.String()), log: log, limiter: connlimit.New(log),
		answers: budget.NewPool(backlogSize, backlogReserve), moves: budget.NewPool(backlogSize, backlogReserve),
		mayFilter:       MayFilter(),
		addresses:       freshAddresses{startedIn: periodNow()},
		entrances:       map[coflow.ID]map[*entrance]bool{},
		flowPairs:       map[coflow.FlowKey]*flowPair{},
		exits:           map[coflow.FlowKey]bool{},
		pools:           map[*pool]bool{},
		pooledEntrances: map[string]map[*pooledEntrance]bool{},
		answered:        map[coflow.FlowID]*pooledEntrance{},
		pooledExits:     map[coflow.FlowID]*pooledExit{},
		incarnations:    map[string]uint64{},
		directPaths:     map[pathKey]*directPath{},
		quotas:          map[account]*quota{},
		outcomes:        map[Code]uint64{},
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	a.Observe(observer{s})
	if len(n.TunnelPorts) > 0 {
		s.running.Go(s.watchDeaths)
	}
	return s
}

// Limiter bounds the connections to the agent's API that hold no tunnel.
func (s *Service) Limiter() *connlimit.Limiter { return s.limiter }

// DefaultAPI is where programs find their host's agent.
const DefaultAPI = "127.0.0.1:7404"

// AddressFile is where the agent with this socket leaves the address of its tunnel API.
func AddressFile(agentSocket string) string { return agentSocket + ".tunnel-api" }

// APISocket is where the agent with this socket also serves that API.
func APISocket(agentSocket string) string { return agentSocket + ".api" }

// OwnHost is the only machine that an exit dials: the one on which this agent takes its peers' calls.
func OwnHost(n *config.Node[config.Host]) string {
	host, _, _ := net.SplitHostPort(n.Self.Listen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(n.Self.Address)
	}
	return host
}

// Close resets every connection. Call it before closing the agent.
func (s *Service) Close() error {
	s.mu.Lock()
	s.cancel(&Error{PeerUnreachable, "the agent of " + s.node.Self.Name + " is stopping"})
	s.mu.Unlock()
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

// errStandingExpired has the code of a revoked one, after which jobs ask again. A standing coflow never closes.
var errStandingExpired = &Error{BadToken, "expired ticket: a standing ticket ends with its token, so ask for another"}

func (s *Service) checkTicket(ticket string) (coflow.Ticket, error) {
	t, err := s.node.Trust.CheckTicket(ticket, time.Now())
	if errors.Is(err, trust.ErrTicketExpired) {
		if expired, _ := trust.ReadTicket(ticket); expired.Coflow.Standing() { // Its signature has been checked.
			return t, errStandingExpired
		}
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

func (s observer) Sealed(id coflow.ID) { s.closeEntrances(id, "sealed") }

func (s observer) Ended(id coflow.ID, state coflow.State) { s.closeEntrances(id, state.String()) }

// Revoked closes every port, and resets every pooled connection. A program can write to those without the agent's answer,
// and no leader would hear of a loss from this host.
func (s observer) Revoked(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, entrances := range s.entrances {
		for e := range entrances {
			e.shut(WithCode(why))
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
