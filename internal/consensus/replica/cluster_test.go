package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// The tests run whole members on real files, but on pipes and in virtual time, so their deadlines are exact.

// list is a state machine that appends each entry, and answers with the new length.
type list struct {
	mu    sync.Mutex
	items []string
}

func (l *list) Apply(entries ...Entry) (lengths []any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		l.items = append(l.items, string(e.Data))
		lengths = append(lengths, len(l.items))
	}
	return lengths
}

func (l *list) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.items)
}

func (l *list) Snapshot() func(io.Writer) error {
	items := l.all()
	return func(w io.Writer) error { return json.NewEncoder(w).Encode(items) }
}

func (l *list) Restore(r io.Reader) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = nil
	return json.NewDecoder(r).Decode(&l.items)
}

// network joins members by pipes, with a delay of up to a millisecond.
type network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	cut       map[[2]string]bool          // from, to
	lag       map[[2]string]time.Duration // likewise
}

type listener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *listener) Addr() net.Addr { return nil }
func (l *listener) Close() error   { l.once.Do(func() { close(l.closed) }); return nil }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (n *network) listen(address string) *listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[address] = &listener{conns: make(chan net.Conn), closed: make(chan struct{})}
	return n.listeners[address]
}

func (n *network) dial(ctx context.Context, from string, to Member) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[to.Address]
	n.mu.Unlock()
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	near, far := net.Pipe()
	select {
	case l.conns <- &pipe{Conn: far, net: n, way: [2]string{to.Name, from}}:
		return &pipe{Conn: near, net: n, way: [2]string{from, to.Name}}, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type pipe struct {
	net.Conn
	net  *network
	way  [2]string
	dead bool // it has lost bytes, so it must never deliver more
}

func (p *pipe) Write(b []byte) (int, error) {
	p.net.mu.Lock()
	p.dead = p.dead || p.net.cut[p.way]
	lag := p.net.lag[p.way]
	p.net.mu.Unlock()
	if p.dead {
		return len(b), nil
	}
	time.Sleep(lag + rand.N(time.Millisecond)/4)
	return p.Conn.Write(b)
}

type node struct {
	*Replica // nil while it is down
	cfg      Config
	state    *list
	full     atomic.Bool
	off      atomic.Bool
	slow     atomic.Int64 // nanoseconds added to each write
}

type cluster struct {
	*testing.T
	net   *network
	root  string
	mu    sync.Mutex // for the nodes' Replica and state, which clients read
	nodes []*node
	terms sync.Map // who led each term
}

// withCluster runs test on size members that have been configured but not started.
func withCluster(t *testing.T, size int, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, root: t.TempDir(), net: &network{listeners: map[string]*listener{}, cut: map[[2]string]bool{}, lag: map[[2]string]time.Duration{}}}
		for range size {
			c.configure()
		}
		for _, n := range c.nodes {
			n.cfg.Members = c.nodes[size-1].cfg.Members
		}
		defer func() {
			c.stop(c.nodes...)
			time.Sleep(time.Minute) // lets writes to pipes end; any goroutine left after it fails the test
		}()
		test(c)
	})
}

// withLeader runs test on a cluster that has formed, and gives it the leader and the others.
func withLeader(t *testing.T, size int, test func(c *cluster, leader *node, others []*node)) {
	withCluster(t, size, func(c *cluster) {
		c.start(c.nodes...)
		c.put("first")
		c.converge()
		leader := c.leader()
		test(c, leader, c.except(leader))
	})
}

// configure adds a node that knows of itself and of those before it.
func (c *cluster) configure() *node {
	n := new(node)
	name := fmt.Sprint("c", len(c.nodes))
	n.cfg = Config{
		Cluster: "test", Name: name, Dir: filepath.Join(c.root, name), snapshotBytes: 64 << 10,
		Logger: slog.New(slog.NewTextHandler(c.Output(), nil)).With("member", name),
		Dial:   func(ctx context.Context, to Member) (net.Conn, error) { return c.net.dial(ctx, name, to) },
		Lead: func(_ context.Context, term uint64) {
			if other, seen := c.terms.Swap(term, name); seen {
				c.Errorf("%s and %s both led term %d", other, name, term)
			}
		},
		BeforeWrite: func() error {
			time.Sleep(time.Duration(n.slow.Load()) + rand.N(2*time.Millisecond))
			if n.full.Load() || n.off.Load() {
				return syscall.ENOSPC
			}
			return nil
		},
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = append(c.nodes, n)
	for _, m := range c.nodes {
		n.cfg.Members = append(n.cfg.Members, m.member())
	}
	return n
}

func (n *node) member() Member { return Member{Name: n.cfg.Name, Address: n.cfg.Name + ":1"} }

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) start(nodes ...*node) {
	c.Helper()
	for _, n := range nodes {
		cfg := n.cfg
		state := new(list)
		self := cfg.self()
		cfg.Listener = c.net.listen(self.Address)
		n.off.Store(false)
		r, err := Open(cfg, state)
		c.must(err)
		c.mu.Lock()
		n.Replica = r
		n.state = state
		c.mu.Unlock()
	}
}

// stop cuts the power of all the nodes at one instant: no write that is under way reaches a disk.
func (c *cluster) stop(nodes ...*node) {
	var closing sync.WaitGroup
	c.mu.Lock()
	for _, n := range nodes {
		if r := n.Replica; r != nil {
			n.off.Store(true)
			n.Replica = nil
			closing.Go(func() {
				if err := r.Close(); err != nil {
					c.Error(err)
				}
			})
		}
	}
	c.mu.Unlock()
	closing.Wait()
}

func (c *cluster) wipe(n *node) {
	c.stop(n)
	c.must(os.RemoveAll(n.cfg.Dir))
}

// copyDisk restarts n to copy its disk, and returns a function that stops it and puts the copy back.
func (c *cluster) copyDisk(n *node) (rewind func()) {
	c.stop(n)
	saved := c.TempDir()
	c.must(os.CopyFS(saved, os.DirFS(n.cfg.Dir)))
	c.start(n)
	return func() {
		c.wipe(n)
		c.must(os.CopyFS(n.cfg.Dir, os.DirFS(saved)))
	}
}

func (c *cluster) except(nodes ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(nodes, n) })
}

// mute loses all that from sends to the others.
func (c *cluster) mute(from *node, others ...*node) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	for _, to := range others {
		c.net.cut[[2]string{from.cfg.Name, to.cfg.Name}] = true
	}
}

func (c *cluster) part(n *node, others ...*node) {
	for _, o := range others {
		c.mute(n, o)
		c.mute(o, n)
	}
}

func (c *cluster) delay(from, to *node, lag time.Duration) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	c.net.lag[[2]string{from.cfg.Name, to.cfg.Name}] = lag
}

func (c *cluster) heal() {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	clear(c.net.cut)
	clear(c.net.lag)
}

func (c *cluster) within(limit time.Duration, what string, done func() bool) {
	c.Helper()
	for began := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > limit {
			for _, n := range c.nodes {
				if n.Replica != nil {
					c.Logf("%+v", n.Status())
				}
			}
			c.Fatalf("not within %v: %s", limit, what)
		}
	}
}

// servingLeader returns one of nodes that would take a proposal, or nil.
func servingLeader(nodes ...*node) *node {
	for _, n := range nodes {
		if n.Replica != nil && n.writable() == nil && n.term() != 0 {
			return n
		}
	}
	return nil
}

func (c *cluster) leader() (n *node) {
	c.Helper()
	c.within(10*time.Second, "a leader", func() bool { n = servingLeader(c.nodes...); return n != nil })
	return n
}

func (c *cluster) put(item string) {
	c.Helper()
	_, err := c.leader().Propose(c.Context(), []byte(item))
	c.must(err)
}

// converge waits until all that run have caught up, and agree with the leader, and returns what they hold.
func (c *cluster) converge() (items []string) {
	c.Helper()
	c.within(10*time.Second, "agreement", func() bool {
		items = c.leader().state.all()
		return !slices.ContainsFunc(c.nodes, func(n *node) bool {
			return n.Replica != nil && (!n.Status().CaughtUp || !slices.Equal(n.state.all(), items))
		})
	})
	return items
}

func (c *cluster) expect(items ...string) {
	c.Helper()
	if got := c.converge(); !slices.Equal(got, items) {
		c.Fatalf("the cluster holds %q, want %q", got, items)
	}
}

// fill commits so much that every log is compacted.
func (c *cluster) fill() {
	var clients sync.WaitGroup
	leader := c.leader()
	for range 100 {
		clients.Go(func() {
			for range 30 {
				if _, err := leader.Propose(c.Context(), []byte("filler")); err != nil {
					c.Error(err)
				}
			}
		})
	}
	clients.Wait()
	c.within(time.Second, "compaction", func() bool { return leader.firstIndex() > 100 })
}

func (n *node) firstIndex() (first uint64) {
	n.look(func(core *consensus.Node) { first = core.FirstIndex() })
	return first
}

func sizes(t *testing.T, test func(t *testing.T, size int), all ...int) {
	t.Parallel()
	for _, size := range all {
		t.Run(fmt.Sprint(size, " members"), func(t *testing.T) { test(t, size) })
	}
}
