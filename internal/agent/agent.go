// Package agent is the shell around a host's core: it gives it sockets, a timer and payload to move.
//
// Each connection has one goroutine, which reads it. That goroutine takes the agent's lock to feed the core, steps the
// core once its frames have run out, and then writes whatever came of it. So a message crosses an agent with one wake-up.
package agent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/door"
	"github.com/shufflefair/shufflefair/internal/host"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/trace"
	"github.com/shufflefair/shufflefair/internal/uplink"
	"github.com/shufflefair/shufflefair/internal/version"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Options are all optional.
type Options struct {
	Logger *slog.Logger
	Trace  trace.Sink
	// Dial makes every outgoing connection. Those to other agents must be a sock.Socket, as sock.Dial's are.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// WarmLinks is to how many hosts a link is kept open before any flow needs it: 0 for the default, negative for none.
	WarmLinks int
	// InPlace schedules programs' own connections.
	InPlace InPlace
}

// Threads is how many threads an agent with ports of that capacity can keep busy. More would only hand work around.
func Threads(capacity coflow.Rate) int { return 1 + int(capacity/(4000*coflow.Mbps)) }

// An Agent is running. A process may hold several.
type Agent struct {
	node        *config.Node[config.Host]
	options     Options
	log         *slog.Logger
	ctx         context.Context
	stop        context.CancelFunc
	running     sync.WaitGroup
	uplink      *uplink.Client
	door        *door.Door
	bounds      bounds
	alarm       *clock.Alarm
	leased      chan struct{}
	caughtUp    chan struct{} // no client is heard until it is closed
	incarnation uint64
	store       sock.Store

	mu        sync.Mutex
	core      *host.Host
	now       coflow.Time // read on entry
	alarmAt   coflow.Time
	leasedAt  coflow.Time          // when the last lease came
	departed  map[*source]struct{} // have sent their first bytes, and their writers have not been told
	deferred  []func()             // calls into the core that came up while it was running
	unflushed []*outlet            // have had frames queued since the last step
	unhurried []*outlet            // hold bytes that may wait for more, until hurryAt
	hurryAt   coflow.Time
	frame     []byte    // scratch
	payload   rope.Rope // scratch

	directory directory
	links     [2]map[coflow.Host]*link // by side
	wideLinks int
	sending   map[coflow.Host]int // how many flows go to each peer that has any
	sessions  map[*session]struct{}
	handing   []*session                                     // have parcels
	offers    map[coflow.ID]map[coflow.FlowKey]*host.Inbound // flows that have no reader
	listeners map[coflow.ID]*listener
	observer  Observer
	stock     stock
	receipts  receipts
	counts    Counts
}

// Start returns once the agent listens to peers and to jobs. It needs no coordinator for that.
func Start(node *config.Node[config.Host], o Options) (*Agent, error) {
	if o.Dial == nil {
		o.Dial = sock.Dial
	}
	o.WarmLinks = cmp.Or(o.WarmLinks, DefaultWarmLinks)
	a := &Agent{
		node: node, options: o, log: cmp.Or(o.Logger, slog.New(slog.DiscardHandler)), leased: make(chan struct{}),
		caughtUp: make(chan struct{}), incarnation: rand.Uint64(),
		links:     [2]map[coflow.Host]*link{{}, {}},
		sending:   map[coflow.Host]int{},
		departed:  map[*source]struct{}{},
		sessions:  map[*session]struct{}{},
		offers:    map[coflow.ID]map[coflow.FlowKey]*host.Inbound{},
		listeners: map[coflow.ID]*listener{},
		stock:     stock{holders: map[*source]struct{}{}},
	}
	a.door = door.New(a.log)
	a.bounds = newBounds(door.New(a.log))
	saved, err := a.loadState()
	if err != nil {
		return nil, err
	}
	peers, err := sock.Listen(node.Self.Listen)
	if err != nil {
		return nil, fmt.Errorf("listening for other agents: %w; stop what holds that address, or pass --listen", err)
	}
	jobs, err := listenLocal(node.Paths.Socket)
	if err != nil {
		peers.Close()
		return nil, err
	}
	if a.alarm, err = clock.NewAlarm(); err != nil {
		peers.Close()
		jobs.Close()
		return nil, err
	}

	a.ctx, a.stop = context.WithCancel(context.Background())
	a.receipts = receipts{secrets: saved.Secrets}
	a.receipts.adopt(node.Trust.Secret(receiptPurpose))
	a.directory = newDirectory(saved.Directory, node.Hosts)
	a.core = host.New(clock.Now(), host.Config{
		Host: node.Self.Number, Incarnation: a.incarnation, Capacity: saved.Capacity, Settings: saved.Settings, Version: saved.Version,
		MaxFrame: wire.MaxPayload, MaxFlows: maxFlows, Trace: o.Trace,
	}, inPlaceShell{(*shell)(a)})
	a.learnSetup(clock.Now())
	a.recallAcks()
	a.uplink = a.newUplink(saved.Directory)
	a.startInPlace()
	a.running.Go(func() { a.alarm.Run(a.ring) })
	a.running.Go(func() { a.uplink.Run(a.ctx) })
	a.running.Go(func() { a.accept(peers, a.answer) })
	a.running.Go(func() { a.accept(jobs, func(c net.Conn) { a.serveSession(c.(*net.UnixConn), false) }) })
	a.running.Go(a.catchUp)
	a.running.Go(a.tendLinks)
	a.running.Go(a.probeSilentLinks)
	a.running.Go(a.keepAcks)
	a.running.Go(a.watchLink)
	a.running.Go(a.announceDepartures)
	a.running.Go(func() { a.keepState(saved) })
	return a, nil
}

// Close stops the agent and aborts nothing: its flows resume if another takes its place soon enough.
func (a *Agent) Close() error {
	a.mu.Lock()
	first := a.ctx.Err() == nil
	a.stop()
	a.mu.Unlock()
	if first {
		a.alarm.Close()
	}
	a.running.Wait()
	if first {
		_, _ = a.saveAcks(0, nil) // It logs its failure, which is no reason to go on running.
	}
	return nil
}

// Leased is closed when the first lease arrives.
func (a *Agent) Leased() <-chan struct{} { return a.leased }

// Name is the host's.
func (a *Agent) Name() string { return a.node.Self.Name }

// Host is the host's number.
func (a *Agent) Host() coflow.Host { return a.node.Self.Number }

func (a *Agent) newUplink(saved wire.Directory) *uplink.Client {
	var members []string
	for _, c := range a.node.Coordinators {
		members = append(members, c.Agents)
	}
	markLeased := sync.OnceFunc(func() { close(a.leased) })
	return uplink.NewClient(uplink.ClientConfig{
		Members: members, TLS: a.node.Trust.CoordinatorTLS(""), Address: a.node.Self.Address, Build: version.String(),
		Directory: saved, OnDirectory: a.takeDirectory, Dial: a.options.Dial, Log: a.log,
		OnLeader: func() {
			a.enter()
			defer a.settle()
			a.core.LeaderChanged(a.now)
		},
		OnLease: func(l *wire.Lease) {
			a.enter()
			a.core.Lease(a.now, l)
			a.leasedAt = a.now
			a.settle()
			markLeased()
		},
	})
}

func (a *Agent) accept(listener net.Listener, serve func(net.Conn)) {
	a.running.Go(func() { // Close waits for this, so that the address is free once it returns
		<-a.ctx.Done()
		listener.Close()
	})
	for a.ctx.Err() == nil {
		conn, err := listener.Accept()
		if err == nil {
			a.running.Go(func() { serve(conn) })
		} else if a.pause(100 * time.Millisecond) {
			a.log.Warn("cannot accept a connection", "address", listener.Addr(), "error", err)
		}
	}
}

// pause reports whether the agent is still running after d.
func (a *Agent) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-a.ctx.Done():
		return false
	}
}

// enter takes the lock in order to feed the core. Either settle or leave must follow.
func (a *Agent) enter() {
	a.mu.Lock()
	a.now = clock.Now()
}

// leave releases the lock with the promise to settle before blocking.
func (a *Agent) leave() {
	a.runDeferred()
	a.mu.Unlock()
}

// settle steps the core, releases the lock, and writes out what has been queued.
func (a *Agent) settle() {
	if a.ctx.Err() != nil {
		a.mu.Unlock()
		return
	}
	a.handOver()
	var next coflow.Time
	for again := true; again; again = len(a.deferred) > 0 {
		a.runDeferred()
		next = a.core.Step(a.now)
	}
	ended := clock.Now()
	a.core.Stepped(ended)
	if next = min(next, a.hurry()); next != a.alarmAt {
		a.alarmAt = next
		a.alarm.Set(next - ended)
	}
	conns := make([]*sock.Conn, 0, 16)
	for _, o := range a.unflushed {
		conns, o.unflushed = append(conns, o.conn), false
	}
	clear(a.unflushed)
	a.unflushed = a.unflushed[:0]
	a.mu.Unlock()
	for _, c := range conns {
		c.Flush()
	}
}

func (a *Agent) ring() {
	a.enter()
	a.alarmAt = 0
	a.settle()
}

// later runs f once the core has returned, since the core's callbacks may not call it.
func (a *Agent) later(f func()) { a.deferred = append(a.deferred, f) }

func (a *Agent) runDeferred() {
	for i := 0; i < len(a.deferred); i++ {
		a.deferred[i]()
	}
	clear(a.deferred)
	a.deferred = a.deferred[:0]
}

// An outlet is a connection as the lock's holder writes to it.
type outlet struct {
	conn      *sock.Conn
	unflushed bool
	unhurried bool
}

// queue puts a.frame and payload on o, and returns how many bytes are waiting there.
func (a *Agent) queue(o *outlet, payload *rope.Rope) int {
	a.flushSoon(o)
	return o.conn.Queue(a.frame, payload)
}

func (a *Agent) flushSoon(o *outlet) {
	if !o.unflushed {
		o.unflushed = true
		a.unflushed = append(a.unflushed, o)
	}
}

// On a slow port frames are small, and waking a reader for each costs more than all else that is done with them.
const (
	worthWaking = 64 << 10
	dawdle      = 5 * time.Millisecond
)

// queueUnhurried is queue for bytes that more will follow. They leave with those, or after dawdle at the latest.
func (a *Agent) queueUnhurried(o *outlet, payload *rope.Rope) int {
	waiting := o.conn.Queue(a.frame, payload)
	if waiting >= worthWaking {
		a.flushSoon(o)
	} else if !o.unhurried {
		if len(a.unhurried) == 0 {
			a.hurryAt = a.now + dawdle
		}
		o.unhurried, a.unhurried = true, append(a.unhurried, o)
	}
	return waiting
}

// hurry sends what has waited long enough, or nearly, and returns when it must be called again.
func (a *Agent) hurry() coflow.Time {
	if len(a.unhurried) > 0 && a.now < a.hurryAt-dawdle/4 {
		return a.hurryAt
	}
	for _, o := range a.unhurried {
		o.unhurried = false
		a.flushSoon(o)
	}
	clear(a.unhurried)
	a.unhurried = a.unhurried[:0]
	return coflow.Never
}

// pump reads a connection until it fails. feed takes one frame from it and gives that to the core.
func (a *Agent) pump(conn *sock.Conn, feed func() error) error {
	fed := false
	conn.BeforeRead = func() {
		if fed {
			fed = false
			a.enter()
			a.settle()
		}
	}
	for {
		if err := feed(); err != nil {
			return err
		}
		fed = true
	}
}
