// Package coordinator is the daemon around the registry and the planner.
//
//	clients --API--> front --Propose--> replica --Apply--> machine (registry)
//	                   | not leading                          | Admit, Seal, End
//	                   v                                      v
//	               the leader        agents <--uplink--> term (planner) --endings, checkpoints--> replica
//
// Every member has a machine. Only the leader has a term, which lasts exactly as long as its leadership. The registry
// and the planner have a lock each, and no call of the API waits for the planner's.
//
// A job's calls hold no goroutine while they wait: see method. The handlers lend them one, and express does not.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/issuer"
	"github.com/shufflefair/shufflefair/internal/replica"
	"github.com/shufflefair/shufflefair/internal/survey"
	"github.com/shufflefair/shufflefair/internal/trust"
	"github.com/shufflefair/shufflefair/internal/uplink"
)

// Options are what the configuration file does not say. All are optional.
type Options struct {
	Logger *slog.Logger
	// TrustDisk is an operator's word that the data directory is neither empty by accident nor old.
	TrustDisk bool
	// Timed is told how long each operation took. It is called concurrently, and must not block.
	Timed func(Operation, time.Duration)
	// Completed is told, within a second or so, of each coflow that completes while this member leads.
	Completed func(survey.Completion)

	// The rest let tests inject faults.
	Dial        func(ctx context.Context, network, address string) (net.Conn, error) // makes every outgoing connection
	PlannerLag  func() time.Duration                                                 // holds leases back for this long
	BeforeWrite func() error                                                         // see replica.Config
}

// A Coordinator is one running member.
type Coordinator struct {
	node    *config.Node[config.Coordinator]
	options Options
	log     *slog.Logger
	ctx     context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	opened  chan struct{} // closed once replica is set

	machine *machine
	replica *replica.Replica
	uplink  *uplink.Server
	front   *front
	issuers *issuer.Issuers
	members *http.Transport // to the other members' fronts

	office atomic.Pointer[office]
	counts counters
	builds sync.Map // coflow.Host to the build that its agent last announced
}

// An office is the present term, or none. A new one replaces it whole.
type office struct {
	term     *term // nil unless this member leads and is ready
	replaced chan struct{}
}

// Start returns once the member listens. It does not wait for the others, or for a leader.
func Start(node *config.Node[config.Coordinator], options Options) (*Coordinator, error) {
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	if options.Timed == nil {
		options.Timed = func(Operation, time.Duration) {}
	}
	if options.Completed == nil {
		options.Completed = func(survey.Completion) {}
	}
	listeners, err := listen(node.Self.ListenAPI, node.Self.ListenAgents, node.Self.ListenRaft)
	if err != nil {
		return nil, err
	}
	c := &Coordinator{node: node, options: options, opened: make(chan struct{})}
	c.log = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("member", node.Self.Name)
	c.ctx, c.stop = context.WithCancelCause(context.Background())
	c.office.Store(&office{replaced: make(chan struct{})})
	c.uplink = uplink.NewServer(uplink.ServerConfig{
		TLS: node.Trust.ServerTLS(trust.Agent), Log: c.log,
		Identify: c.identifyAgent, OnReports: c.takeReports, OnHello: c.takeHello, Directory: c.directory,
	})
	c.machine = newMachine(c.reconfigured, c.stop)
	c.members = c.newMemberTransport()
	c.issuers = issuer.New(c.log)
	c.front = newFront(c)
	forRaft, forFront := c.splitMemberPort(listeners[2])

	raft := c.replicaConfig()
	raft.Listener, raft.Lead = forRaft, c.lead
	c.replica, err = replica.Open(raft, c.machine)
	if err != nil {
		c.stop(err)
		closeAll(listeners)
		c.running.Wait()
		return nil, err
	}
	close(c.opened)
	c.running.Go(func() { c.issuers.Run(c.ctx) })
	c.running.Go(func() { c.uplink.Serve(c.ctx, listeners[1]) })
	c.running.Go(func() { c.front.serve(listeners[0], forFront) })
	c.log.Info("coordinator started", "api", node.Self.ListenAPI, "agents", node.Self.ListenAgents, "raft", node.Self.ListenRaft)
	return c, nil
}

// reconfigured is called by the registry, and so under its lock.
func (c *Coordinator) reconfigured() {
	c.uplink.DirectoryChanged()
	c.issuers.Set(c.Setup().Issuers)
	c.front.resize(len(c.Setup().Hosts))
}

func (c *Coordinator) replicaConfig() replica.Config {
	members := make([]replica.Member, len(c.node.Coordinators))
	for i, m := range c.node.Coordinators {
		members[i] = replica.Member{Name: m.Name, Address: m.Raft}
	}
	return replica.Config{
		Cluster: c.node.Name, Name: c.node.Self.Name, Dir: c.node.Paths.Data, Members: members, Dial: c.dialRaft,
		Logger: c.log, TrustDisk: c.options.TrustDisk, BeforeWrite: c.options.BeforeWrite,
	}
}

func listen(addresses ...string) ([]net.Listener, error) {
	var listeners []net.Listener
	for _, address := range addresses {
		l, err := net.Listen("tcp", address)
		if err != nil {
			closeAll(listeners)
			return nil, fmt.Errorf("%w: stop whatever uses the address, or give this coordinator another", err)
		}
		listeners = append(listeners, l)
	}
	return listeners, nil
}

func closeAll(listeners []net.Listener) {
	for _, l := range listeners {
		_ = l.Close()
	}
}

// Done is closed when the member cannot go on. Close then says why.
func (c *Coordinator) Done() <-chan struct{} { return c.ctx.Done() }

// Close stops the member and waits for all that it started.
func (c *Coordinator) Close() error {
	c.stop(nil)
	err := c.replica.Close()
	c.running.Wait()
	c.members.CloseIdleConnections()
	if cause := context.Cause(c.ctx); !errors.Is(cause, context.Canceled) {
		return errors.Join(cause, err)
	}
	return err
}

// leading returns the present term, or nil.
func (c *Coordinator) leading() *term { return c.office.Load().term }

func (c *Coordinator) install(t *term) {
	close(c.office.Swap(&office{term: t, replaced: make(chan struct{})}).replaced)
}
