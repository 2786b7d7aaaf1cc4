package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	firstRedial = 50 * time.Millisecond
	lastRedial  = time.Second // An agent is back within this long of a coordinator's return.
	dialTimeout = time.Second // After this long, a fresh attempt is quicker than the kernel's next SYN.
	maxPages    = 1 << 16     // in one update of the directory

	// A member that lost power never closed its connections, and may lead soon after it is back. The agent's own keep-alives
	// find that out, so TCP's come only if those are late.
	agentKeepAlive = 2 * reach.KeepAlive
	agentTimeout   = 4 * time.Second
)

// ClientConfig sets up an agent's end.
//
// The callbacks are called one at a time. They may call Report, Leader and Connected.
type ClientConfig struct {
	Host    coflow.Host
	Members []string    // the coordinators' addresses for agents; those in the directory are dialled too
	TLS     *tls.Config // shows the host's certificate, and accepts only a coordinator's
	Address string      // where peers reach this agent, for the leader to publish
	Aliases string      // see machine.JoinAliases
	Build   string      // the version of the software
	// Directory is the last one that OnDirectory gave, if the agent has saved it. Only what differs is fetched.
	Directory wire.Directory

	// OnLife is told the life and the epoch of a new leader, before any report can go to it. Optional.
	OnLife func(life coflow.Life, epoch uint64)
	// OnLeader is called when there is a new leader or a new connection to it, which is the time for a full report.
	// Reports sent before it may have been dropped.
	OnLeader func()
	// OnLease is given a lease that is valid only in the call.
	OnLease func(*wire.Lease)
	// OnRevoked is called whenever a member says that the host is no longer in the cluster. Only a lease disproves that. Optional.
	OnRevoked func()
	// OnDirectory is given the whole directory after each change. It may keep it, but not write to it. Optional.
	OnDirectory func(wire.Directory)

	Dial func(ctx context.Context, network, address string) (net.Conn, error) // optional
	Log  *slog.Logger                                                         // optional
}

// A Client is an agent's end of the control connections.
type Client struct {
	config  ClientConfig
	ctx     context.Context
	running sync.WaitGroup

	leader     atomic.Pointer[session]
	connected  atomic.Int32
	reportedAt atomic.Int64
	told       toldLease

	mu            sync.Mutex // held during the callbacks
	dialing       map[string]context.CancelFunc
	failed        map[string]bool // the members that were not reached at the last attempt
	sessions      []*session
	answeredAt    coflow.Time   // when the agent chose its way to the leader, or a lease last came that way
	leaseLife     time.Duration // of the last lease
	plannedAt     coflow.Time   // when that came, renewals aside
	held          heldLease
	newest        wire.Fence // the highest claim to lead that any member has made
	directoryCopy directoryCopy

	unheard  map[string]bool // the members that may have a newer directory than the agent started with
	quorum   int             // how many more of them must answer for a majority
	caughtUp chan struct{}   // closed once unheard is empty
}

// A session is one connection to a member.
type session struct {
	conn    *tls.Conn
	outbox  outbox
	wake    chan struct{}
	address string
	claim   wire.Fence                 // zero unless the member says that it leads or relays
	relays  bool                       // The claim is not the member's own, but its leader's.
	life    coflow.Life                // that goes with the claim
	hello   atomic.Pointer[wire.Hello] // waiting to be written
	offered *wire.Offer                // of the member's directory, once it has said
	base    *directoryCopy             // what the member's pages apply to, or nil if none are expected
	pages   []wire.Page                // of an update that has not all arrived
	lease   wire.Lease

	runsShort atomic.Bool // A frameRunsShort waits to be written.
}

// NewClient returns a client that does nothing until Run.
func NewClient(config ClientConfig) *Client {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	c := &Client{config: config, dialing: map[string]context.CancelFunc{}, directoryCopy: directoryCopy{directory: config.Directory}}
	if config.OnDirectory != nil {
		c.directoryCopy.digests = paginate(config.Directory).digests
	}
	c.failed = map[string]bool{}
	c.unheard = map[string]bool{}
	c.caughtUp = make(chan struct{})
	for _, address := range slices.Concat(config.Members, config.Directory.Members) {
		c.unheard[address] = true
	}
	c.quorum = len(c.unheard)/2 + 1
	if len(c.unheard) == 0 {
		close(c.caughtUp)
	}
	return c
}

// Run keeps the connections up until ctx ends. No callback follows its return.
func (c *Client) Run(ctx context.Context) {
	c.mu.Lock()
	c.ctx = ctx
	c.dialMembers()
	c.mu.Unlock()
	c.avoidSilence()
	c.running.Wait()
}

// Report sends r to the leader at once, or drops it if there is none. It neither blocks nor keeps r.
func (c *Client) Report(r *wire.Report) {
	c.reportedAt.Store(int64(clock.Now()))
	if s := c.leader.Load(); s != nil {
		s.outbox.offer(frameReport, r.Append)
		clock.Wake(s.wake)
	}
}

// Leader returns the address of the leader or the relay that reports go to, or "" if there is none.
func (c *Client) Leader() string {
	if s := c.leader.Load(); s != nil {
		return s.address
	}
	return ""
}

// ReachesLeader is like Leader, but also asks the kernel, since the connection's reader may be behind.
func (c *Client) ReachesLeader() bool {
	s := c.leader.Load()
	return s != nil && !hasHungUp(s.conn.NetConn())
}

// Connected counts the members that have accepted this agent.
func (c *Client) Connected() int { return int(c.connected.Load()) }

func (c *Client) keepConnected(ctx context.Context, address string) {
	wait := firstRedial
	var logged, wasIncompatible bool
	for {
		began := time.Now()
		accepted, err := c.serveConnection(ctx, address)
		if ctx.Err() != nil {
			return
		}
		c.mu.Lock()
		c.heard(address)
		c.failed[address] = !accepted
		c.dialMembers()
		oneOfACrowd := c.directoryCopy.directory.Unlinked > 0 && len(c.sessions) > 0
		c.mu.Unlock()
		if accepted && time.Since(began) > lastRedial {
			wait = firstRedial
			logged = false
		}
		if oneOfACrowd { // The member will take seconds over a large cluster's handshakes anyway, and another can relay.
			wait = lastRedial
		}
		incompatible := errors.Is(err, compat.ErrIncompatible)
		if !logged || incompatible && !wasIncompatible || errors.Is(err, trust.ErrImpostor) {
			c.config.Log.Warn("no connection to a coordinator; trying again until there is", "address", address, "error", err)
			logged = true
		}
		wasIncompatible = incompatible
		if !clock.Pause(ctx, wait/4+rand.N(wait*3/4)) {
			return
		}
		wait = min(2*wait, lastRedial)
	}
}

// serveConnection makes one connection and serves it until it fails.
func (c *Client) serveConnection(ctx context.Context, address string) (accepted bool, err error) {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	raw, err := c.config.Dial(dialCtx, "tcp", address)
	cancel()
	if err != nil {
		return false, err
	}
	detectBrokenPath(raw, agentKeepAlive, agentTimeout)
	sock.GoFirst(raw)
	s := &session{conn: tls.Client(sock.Direct(raw), c.config.TLS), wake: make(chan struct{}, 1), address: address}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = raw.Close() }) // Closing the TLS connection instead could block.

	// A client's handshake ends before the server has judged its certificate, so the first frame is the real answer.
	_ = raw.SetDeadline(time.Now().Add(handshakeTimeout))
	frames := wire.NewFrameReader(s.conn, maxBody)
	frameType, body, err := frames.Next()
	if err != nil {
		return false, err
	}
	if frameType == frameRevoked {
		return false, c.takeRevocation(body)
	}
	_ = raw.SetDeadline(time.Time{})

	c.join(s)
	defer c.leave(s)
	c.running.Go(func() {
		defer hangUp()
		s.write(ctx, c.appendKeepAlive)
	})
	for err == nil {
		if err = c.receive(s, frameType, body); err == nil {
			frameType, body, err = frames.Next()
		}
	}
	return true, err
}

// takeRevocation does not believe a member whose directory is older than the agent's.
func (c *Client) takeRevocation(body []byte) error {
	var version wire.SetupVersion
	if err := version.Decode(body); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.config.OnRevoked != nil && !c.directoryCopy.directory.Version.After(version) {
		c.config.OnRevoked()
	}
	return fmt.Errorf("this host is refused, since %w", errRevoked)
}

func (c *Client) join(s *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sessions = append(c.sessions, s)
	c.connected.Add(1)
	delete(c.failed, s.address)
	c.dialMembers()
}

func (c *Client) leave(s *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sessions = slices.DeleteFunc(c.sessions, func(other *session) bool { return other == s })
	c.connected.Add(-1)
	c.leader.CompareAndSwap(s, nil)
	c.followNewestLeader()
	c.askFollowers()
}

// write adds a keep-alive to other frames where it can, which spares it a packet.
func (s *session) write(ctx context.Context, appendKeepAlive func([]byte) []byte) {
	var keptAt time.Time
	keepAlive := time.NewTimer(0)
	defer keepAlive.Stop()
	for out := []byte(nil); ; out = reuse(out) {
		select {
		case <-s.wake:
		case <-keepAlive.C:
		case <-ctx.Done():
			return
		}
		if time.Since(keptAt) >= reach.KeepAlive {
			out, keptAt = wire.AppendFrame(out, frameKeepAlive, appendKeepAlive), time.Now()
		}
		if s.runsShort.Swap(false) {
			out = wire.AppendFrame(out, frameRunsShort, appendKeepAlive)
		}
		if hello := s.hello.Swap(nil); hello != nil {
			out = wire.AppendFrame(out, frameHello, hello.Append)
		}
		out = s.outbox.take(out)
		if _, err := s.conn.Write(out); err != nil {
			return
		}
		keepAlive.Reset(reach.KeepAlive)
	}
}

func (c *Client) receive(s *session, frameType byte, body []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case frameType == frameLeadership:
		return c.takeLeadership(s, body)
	case frameType == frameVersion:
		return c.takeVersion(s, body)
	case frameType == frameLease || frameType == frameBridged:
		return c.takeLease(s, body, frameType == frameBridged)
	case frameType == framePage && s.base != nil && c.config.OnDirectory != nil:
		return c.takePage(s, body)
	}
	return nil
}

func (c *Client) takeLeadership(s *session, body []byte) error {
	var leadership wire.Leadership
	if err := leadership.Decode(body); err != nil {
		return err
	}
	if _, err := compat.Agree("this agent", "the coordinator", leadership.Protocols); err != nil {
		// The coordinator learns from this hello why the agent stays away, and tells the operator.
		hello := wire.Hello{Build: c.config.Build, Protocols: compat.Supported()}
		_, _ = s.conn.Write(wire.AppendFrame(nil, frameHello, hello.Append))
		return err
	}
	s.claim = wire.Fence{}
	s.base = nil // The member has forgotten any hello.
	if leadership.Leading {
		s.claim = wire.Fence{Epoch: leadership.Epoch, Term: leadership.Term, Seq: 1}
		s.life, s.relays = leadership.Life, leadership.Relayed
	}
	if s.claim != (wire.Fence{}) && s.claim.Compare(c.newest) < 0 {
		c.config.Log.Warn("ignoring a leader whose term has ended; if the coordinators have been put back from copies, run `shufflefair recover`",
			"address", s.address, "term", s.claim.Term, "newest", c.newest.Term)
	}
	if s.claim.Compare(c.newest) > 0 {
		c.newest = s.claim
		c.leader.Store(nil)
		if c.config.OnLife != nil {
			c.config.OnLife(leadership.Life, leadership.Epoch)
		}
	}
	c.leader.CompareAndSwap(s, nil)
	c.leaveRelayFor(s)
	c.followNewestLeader()
	c.askFollowers()
	return nil
}
