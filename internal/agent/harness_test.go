package agent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A testbed is some agents with no coordinator, so they run at the floor.
type testbed struct {
	*testing.T
	ctx    context.Context
	trust  *trusttest.Cluster
	nodes  []*config.Node[config.Host]
	agents []*Agent
	ticket string

	mu     sync.Mutex
	dialed []net.Conn
	detour map[string]string // addresses that are dialled in place of others
}

func newTestbed(t *testing.T, hosts int, edits ...func(*config.Cluster)) *testbed {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	dir, err := os.MkdirTemp("", "agent") // the test's own may be too long for a socket
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Cleanup(func() { ForgetMemory(dir) })
	b := &testbed{T: t, ctx: ctx, trust: trusttest.New(t), agents: make([]*Agent, hosts), detour: map[string]string{}}
	b.ticket = b.trust.Ticket(coflow.Ticket{Coflow: 1, Weight: 1})

	cluster := config.Default("test")
	port := uint16(10_000 + rand.N(20_000))
	for h := range hosts {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), byte(rand.N(256)), byte(1 + h)}), port).String()
		cluster.Hosts = append(cluster.Hosts, config.Host{
			Name: fmt.Sprint("h", h), Number: coflow.Host(h), Address: address, Listen: address, Capacity: config.Rate(4000 * coflow.Mbps),
		})
	}
	for _, edit := range edits {
		edit(cluster)
	}
	for h, self := range cluster.Hosts {
		own := *cluster
		own.Paths = config.Paths{Data: filepath.Join(dir, self.Name), Socket: filepath.Join(dir, self.Name+".sock")}
		b.nodes = append(b.nodes, &config.Node[config.Host]{Cluster: &own, Self: self, Trust: b.trust.Agent(self.Number)})
		b.start(h)
		<-b.agents[h].caughtUp
		t.Cleanup(func() { b.agents[h].Close() })
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dialed = nil // those were visits, and are closed
	return b
}

func (b *testbed) start(host int) {
	b.agents[host] = must(Start(b.nodes[host], Options{Dial: b.dial, WarmLinks: -1}))
}

func (b *testbed) restart(host int) {
	b.agents[host].Close()
	b.start(host)
}

func (b *testbed) dial(ctx context.Context, network, address string) (net.Conn, error) {
	b.mu.Lock()
	address = cmp.Or(b.detour[address], address)
	b.mu.Unlock()
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.dialed = append(b.dialed, conn)
	}
	return conn, err
}

func (b *testbed) breakLinks() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, conn := range b.dialed {
		_ = conn.(*net.TCPConn).SetLinger(0)
		conn.Close()
	}
	b.dialed = nil
}

// intercept passes what is sent to a host through edit, which is told how much of that connection came before.
func (b *testbed) intercept(host int, edit func(offset int, p []byte)) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	target := b.nodes[host].Self.Address
	b.Cleanup(func() { listener.Close() })
	b.mu.Lock()
	b.detour[target] = listener.Addr().String()
	b.mu.Unlock()
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far := must(net.Dial("tcp", target))
			go func() { _, _ = io.Copy(near, far); near.Close() }()
			go func() {
				defer far.Close()
				buffer := make([]byte, 64<<10)
				for offset := 0; ; {
					n, err := near.Read(buffer)
					edit(offset, buffer[:n])
					offset += n
					if _, failed := far.Write(buffer[:n]); err != nil || failed != nil {
						return
					}
				}
			}()
		}
	}()
}

func (b *testbed) client(host int) *stream.Session {
	s := stream.NewSession(stream.Unix(b.nodes[host].Paths.Socket))
	b.Cleanup(s.Close)
	return s
}

func (b *testbed) rawClient(host int) *sock.Conn {
	return must(sock.JoinLocal(must(stream.Unix(b.nodes[host].Paths.Socket)()), time.Minute))
}

func (b *testbed) flow(id int) stream.Flow {
	return stream.Flow{Ticket: b.ticket, ID: coflow.FlowID(id)}
}

func (b *testbed) writer(s *stream.Session, id int, to string) *stream.Writer {
	return must(s.Send(b.ctx, b.flow(id), to, ""))
}

func (b *testbed) reader(s *stream.Session, id int) *stream.Reader {
	return must(s.Receive(b.ctx, b.flow(id), false))
}

// eventually waits for something that no call returns.
func (b *testbed) eventually(what string, holds func() bool) {
	b.Helper()
	for !holds() {
		if b.ctx.Err() != nil {
			b.Fatalf("it never came about that %s", what)
		}
		time.Sleep(time.Millisecond)
	}
}

func (b *testbed) expect(err, want error) {
	b.Helper()
	if !errors.Is(err, want) {
		b.Errorf("got error %v, want %v", err, want)
	}
}

// transfer sends a flow and checks it at both ends.
func (b *testbed) transfer(from, to *stream.Session, toName string, id, size int) {
	w := b.writer(from, id, toName)
	r := b.reader(to, id)
	sent := inBackground(func() error { return send(w, size) })
	if err := errors.Join(verify(r, size), sent()); err != nil {
		b.Errorf("flow %d of %d bytes: %v", id, size, err)
	}
}

// checkEmpty fails if an agent has kept anything of flows that are over.
func (b *testbed) checkEmpty() {
	b.Helper()
	for _, a := range b.agents {
		b.eventually("an agent was rid of its flows", func() bool { return a.Stats().Core.Flows == [2]int{} })
		if s := a.Stats(); s.Reserved != 0 {
			b.Errorf("%s still reserves %d bytes", a.Name(), s.Reserved)
		}
		if n := a.limits.flows[0].Callers() + a.limits.flows[1].Callers() + a.limits.offers.Callers() + a.limits.windows.Callers(); n != 0 {
			b.Errorf("%s has %d claims left for flows", a.Name(), n)
		}
	}
}

// checkUnshared closes the clients, and fails if an agent has lost track of a block of their memory.
func (b *testbed) checkUnshared(clients ...*stream.Session) {
	b.Helper()
	for _, c := range clients {
		c.Close()
	}
	for _, a := range b.agents {
		b.eventually("an agent let go of its clients' memory", func() bool { return a.sharedMemory.Clients() == 0 })
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func inBackground(f func() error) (wait func() error) {
	done := make(chan error, 1)
	go func() { done <- f() }()
	return func() error { return <-done }
}

func content(id coflow.FlowID) *rand.ChaCha8 {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(id))
	return rand.NewChaCha8(seed)
}

// write writes the flow's content in pieces of all sizes.
func write(w *stream.Writer, size int) error {
	source := content(w.Flow().ID)
	buffer := make([]byte, min(size, 1<<20))
	for size > 0 {
		p := buffer[:min(size, 1+rand.N(1<<rand.N(21)))]
		_, _ = source.Read(p)
		if _, err := w.Write(p); err != nil {
			return err
		}
		size -= len(p)
	}
	return nil
}

func send(w *stream.Writer, size int) error {
	if err := write(w, size); err != nil {
		return err
	}
	return w.Close()
}

type checker struct {
	want   *rand.ChaCha8
	buffer []byte
}

func (c *checker) Write(p []byte) (int, error) {
	c.buffer = append(c.buffer[:0], p...)
	_, _ = c.want.Read(c.buffer)
	if !bytes.Equal(p, c.buffer) {
		return 0, errors.New("wrong bytes")
	}
	return len(p), nil
}

// verify reads odd flows with Read and even ones with WriteTo.
func verify(r *stream.Reader, size int) error {
	var from io.Reader = r
	if r.Flow().ID%2 == 1 {
		from = struct{ io.Reader }{r}
	}
	n, err := io.Copy(&checker{want: content(r.Flow().ID)}, from)
	if err == nil && n != int64(size) {
		err = fmt.Errorf("a clean end after %d bytes of %d", n, size)
	}
	return err
}
