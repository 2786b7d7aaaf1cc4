package external_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// One or two hosts have agents, and another has only an HTTPS server. The tests' links have no speed of their own, so only the agent can
// hold a connection back. No test asks for more than a trickle, which a crowded machine could not promise.

var errNoNetwork = errors.New("scheduling in place needs root")

func TestMain(m *testing.M) {
	cluster.RunChild()
	if os.Geteuid() == 0 {
		errNoNetwork = netns.Isolate()
	}
	os.Exit(m.Run())
}

const (
	storeHost  = 2
	storePort  = 443
	listedPort = 8080
	// These users' tenants have the same names.
	etl, bi = 1201, 1202
)

// A setup says how a testbed differs from the usual one.
type setup struct {
	links     netns.Config
	capacity  coflow.Rate
	roundTrip time.Duration // to the store
	isPlain   bool          // The store is not listed.
	hasPeer   bool          // The second host has an agent too.
	scale     float64
	edit      func(*config.Cluster)
}

type testbed struct {
	testing.TB
	*cluster.Cluster
	ctx          context.Context
	capacity     coflow.Rate
	network      *netns.Network
	store        *httptest.Server
	storeAddress netip.AddrPort
	atStore      place
	moved        atomic.Int64 // by all clients' sockets, both ways
}

func newTestbed(t testing.TB, s setup) *testbed {
	if errNoNetwork != nil {
		testenv.Missing(t, errNoNetwork)
	}
	if t, isTest := t.(*testing.T); isTest {
		t.Parallel()
	}
	ctx, cancel := context.WithTimeout(t.Context(), testenv.HangsAfter(3*time.Minute))
	t.Cleanup(cancel)
	s.links.Hosts = storeHost + 1
	b := &testbed{TB: t, ctx: ctx, capacity: max(s.capacity, 80*coflow.Mbps), network: must(netns.New(s.links))}
	t.Cleanup(func() { b.network.Close() })
	b.storeAddress = netip.AddrPortFrom(b.network.Addr(storeHost), storePort)
	b.atStore = b.on(storeHost)
	if s.roundTrip > 0 {
		b.storeAddress, b.atStore = netip.AddrPortFrom(distantStore, storePort), b.moveStoreAway(s.roundTrip, s.links.Congestion)
	}
	inPlace, err := cluster.InPlaceOn(b.network)
	if err != nil {
		testenv.Missing(t, err)
	}
	inPlace.UnclaimedPorts = config.Ports{{First: listedPort, Last: listedPort}}
	inPlace.Users, inPlace.DefaultTenant = map[string]string{fmt.Sprint(etl): "etl", fmt.Sprint(bi): "bi"}, cluster.DefaultTenant
	if !s.isPlain {
		inPlace.External = destinations(b.storeAddress.String())
	}
	settings := coflow.DefaultSettings()
	settings.Scale = max(s.scale, 25)
	hosts := 1
	if s.hasPeer {
		hosts++
	}
	b.Cluster = cluster.ForTest(t, cluster.Options{
		Hosts: hosts, Members: 1, Capacity: b.capacity, Network: b.network, Settings: settings, StartWithin: testenv.HangsAfter(2 * time.Minute),
		Tenants: []config.Tenant{{Name: cluster.DefaultTenant, Weight: 1}, {Name: "etl", Weight: 1}, {Name: "bi", Weight: 1}},
		Edit: func(c *config.Cluster) {
			c.TunnelPorts, c.InPlace = inPlace.UnclaimedPorts, inPlace
			if s.edit != nil {
				s.edit(c)
			}
		},
	})
	if state := must(must(b.Caller(0)).InPlace(ctx)); strings.Contains(state.Reason, "the agent needs") {
		testenv.Missing(t, state.Reason)
	}
	b.store = b.serve(b.atStore, storePort)
	if !s.isPlain {
		b.awaitList(true)
	}
	return b
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (b *testbed) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func destinations(texts ...string) config.Destinations {
	all := make(config.Destinations, len(texts))
	for i, text := range texts {
		must(0, all[i].UnmarshalText([]byte(text)))
	}
	return all
}

func (b *testbed) run(host int, argv ...string) {
	b.Helper()
	argv = b.network.Wrap(host, argv...)
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		b.Fatalf("%v: %v: %s", argv, err, out)
	}
}

func (b *testbed) await(what string, holds func() bool) {
	b.Helper()
	for !holds() {
		if b.ctx.Err() != nil {
			b.Fatal("waited in vain until ", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// awaitList waits until the first host's kernel has a list, or has none.
func (b *testbed) awaitList(hasOne bool) {
	b.Helper()
	b.await("the agent had its list", func() bool {
		state, err := must(b.Caller(0)).InPlace(b.ctx)
		if len(state.Diagnosis.Faults) > 0 {
			b.Fatal(state.Diagnosis.Faults)
		}
		return err == nil && len(state.Diagnosis.External) > 0 == hasOne
	})
}

// killAgent kills the first host's.
func (b *testbed) killAgent() (restart func()) {
	undo := must(b.Inject(b.ctx, fault.KillAgent, 0))
	return func() {
		b.check(undo())
		b.check(b.AwaitLeases(b.ctx))
		b.awaitList(true)
	}
}

func (b *testbed) apply(policy string, prune bool) []string {
	return must(b.Admin.Admin().ApplyPolicy(b.ctx, &apiv1.ApplyPolicyRequest{Toml: policy, Prune: prune})).Changes
}

// pattern repeats in every object. Its length is prime, so that no misplaced piece matches by chance.
var pattern = func() []byte {
	text := make([]byte, 262_147)
	rand.NewChaCha8([32]byte{}).Read(text)
	return text
}()

// An object yields its bytes, or checks those that it is given.
type object struct {
	offset, size int64
	progress     *atomic.Int64
}

func (o *object) next(n int) []byte {
	rest := pattern[o.offset%int64(len(pattern)):]
	rest = rest[:min(int64(min(n, len(rest))), o.size-o.offset)]
	o.offset += int64(len(rest))
	return rest
}

func (o *object) Read(p []byte) (int, error) {
	if o.offset == o.size {
		return 0, io.EOF
	}
	return copy(p, o.next(len(p))), nil
}

func (o *object) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		want := o.next(len(rest))
		if len(want) == 0 || !bytes.HasPrefix(rest, want) {
			return 0, fmt.Errorf("wrong bytes before offset %d", o.offset)
		}
		rest = rest[len(want):]
	}
	if o.progress != nil {
		o.progress.Add(int64(len(p)))
	}
	return len(p), nil
}

func (o *object) verify(r io.Reader) error {
	if _, err := io.Copy(o, r); err != nil || o.offset == o.size {
		return err
	}
	return fmt.Errorf("%d of %d bytes came", o.offset, o.size)
}

// A promptListener gives its port up as it closes, even while a child that another test is starting has a copy of its socket.
type promptListener struct{ *net.TCPListener }

func (l promptListener) Close() error {
	must(l.SyscallConn()).Control(func(fd uintptr) { syscall.Shutdown(int(fd), syscall.SHUT_RD) })
	return l.TCPListener.Close()
}

// serve starts a store. An object's name is its size.
func (b *testbed) serve(enter place, port int) *httptest.Server {
	server := &httptest.Server{}
	b.check(enter(func() (err error) {
		server.Listener, err = netns.ListenTCP(fmt.Sprint("[::]:", port))
		return err
	}))
	server.Listener = promptListener{server.Listener.(*net.TCPListener)}
	server.Config = &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		o := &object{size: must(strconv.ParseInt(r.URL.Path[1:], 10, 64))}
		if r.Method == http.MethodGet {
			w.Header().Set("Content-Length", r.URL.Path[1:])
			io.Copy(w, o)
		} else if err := o.verify(r.Body); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})}
	server.StartTLS()
	b.Cleanup(func() { server.Config.Close() })
	return server
}

// A client is one user's pool of connections to one server.
type client struct {
	*testbed
	http       *http.Client
	downloaded atomic.Int64
	uploaded   atomic.Int64 // in objects that the server has checked
	dials      atomic.Int64
	discards   atomic.Int64 // It has closed so many connections that had shown no error.
}

type countedConn struct {
	net.Conn
	client  *client
	isEnded atomic.Bool
}

func (c *countedConn) count(n int, err error) (int, error) {
	c.client.moved.Add(int64(n))
	if err != nil {
		c.isEnded.Store(true)
	}
	return n, err
}

func (c *countedConn) Close() error {
	if !c.isEnded.Swap(true) {
		c.client.discards.Add(1)
	}
	return c.Conn.Close()
}

func (c *countedConn) Read(p []byte) (int, error) { return c.count(c.Conn.Read(p)) }

func (c *countedConn) Write(p []byte) (int, error) { return c.count(c.Conn.Write(p)) }

// A place calls a function in a network namespace.
type place func(func() error) error

func (b *testbed) on(host int) place {
	return func(f func() error) error { return b.network.On(host, f) }
}

// client is for the store, on the first host.
func (b *testbed) client(user int) *client { return b.clientIn(b.on(0), user, b.storeAddress) }

func (b *testbed) clientIn(enter place, user int, server netip.AddrPort) *client {
	c := &client{testbed: b}
	dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), user, -1) }), err)
	}}
	transport := b.store.Client().Transport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = 1000
	transport.DialContext = func(ctx context.Context, _, _ string) (conn net.Conn, err error) {
		c.dials.Add(1)
		err = enter(func() (err error) {
			conn, err = dialer.DialContext(ctx, "tcp", server.String())
			return err
		})
		return &countedConn{Conn: conn, client: c}, err
	}
	c.http = &http.Client{Transport: transport}
	b.Cleanup(transport.CloseIdleConnections)
	return c
}

func (c *client) call(method string, size coflow.Bytes, body io.Reader) (*http.Response, error) {
	request := must(http.NewRequestWithContext(c.ctx, method, fmt.Sprint("https://example.com/", int64(size)), body)) // The name is in the test's certificate.
	if body != nil {
		request.ContentLength = int64(size)
	}
	return c.http.Do(request)
}

func (c *client) get(size coflow.Bytes) error {
	answer, err := c.call(http.MethodGet, size, nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	return (&object{size: int64(size), progress: &c.downloaded}).verify(answer.Body)
}

func (c *client) put(size coflow.Bytes) error {
	answer, err := c.call(http.MethodPut, size, &object{size: int64(size)})
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if text, err := io.ReadAll(answer.Body); err != nil || answer.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s: %s", answer.Status, text))
	}
	c.uploaded.Add(int64(size))
	return nil
}

// together runs so many calls at once, and returns how long they took.
func (b *testbed) together(n int, call func() error) time.Duration {
	began := time.Now()
	var calls sync.WaitGroup
	for range n {
		calls.Go(func() {
			if err := call(); err != nil {
				b.Error(err)
			}
		})
	}
	calls.Wait()
	return time.Since(began)
}

// repeat keeps so many calls going. Each one that has begun must succeed.
func (b *testbed) repeat(n int, call func() error) (finish func()) {
	var stopping atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		b.together(n, func() (err error) {
			for err == nil && !stopping.Load() {
				err = call()
			}
			return err
		})
	})
	return func() {
		stopping.Store(true)
		running.Wait()
	}
}
