package agent

import (
	"context"
	"fmt"
	"io"
	"net"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// detourToVoid leads all dials of some hosts to a listener that answers nothing.
func (b *testbed) detourToVoid(hosts ...int) net.Listener {
	void := must(net.Listen("tcp", "127.0.0.1:0"))
	b.Cleanup(func() { void.Close() })
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, h := range hosts {
		b.detour[b.nodes[h].Self.Address] = void.Addr().String()
	}
	return void
}

// A89. The peers have no processor time for their handshakes. Each further one would take more of it.
func TestSlowHandshakesDoNotMultiply(t *testing.T) {
	t.Parallel()
	peers := []int{1, 2, 3, 4, 5, 6, 7, 8}
	b := newTestbed(t, 1+len(peers))
	void := b.detourToVoid(peers...)
	var hellos atomic.Int64
	go func() {
		for conn, err := void.Accept(); err == nil; conn, err = void.Accept() {
			go func() {
				defer conn.Close()
				if n, _ := conn.Read(make([]byte, 1)); n > 0 {
					hellos.Add(1)
				}
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
	began, from := time.Now(), b.client(0)
	for _, h := range peers {
		must(b.writer(from, h, fmt.Sprint("h", h)).Write([]byte{1}))
	}
	b.eventually("every peer had a hello", func() bool { return hellos.Load() >= int64(len(peers)) })
	time.Sleep(4 * rehandshakeAfter)
	got := hellos.Load()
	links := int64(len(peers)) + int64(b.agents[0].Stats().DialsFailed)
	if hedges := int64(time.Since(began) / rehandshakeAfter); got > links+hedges {
		t.Errorf("%d links took %d handshakes in %v", links, got, time.Since(began))
	}
}

// The dialer's greeting and its header each come late. Together they take longer than one step may.
func TestAHandshakeThatAdvancesIsNotGivenUp(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t, 2)
	links := b.agents[0].links
	late := func() { time.Sleep(handshake.Timeout * 11 / 20) }
	local := links.local()
	local.Greeting = func(peer trust.Identity) (wire.Greeting, wire.Directory, error) {
		late()
		return links.greeting(peer)
	}
	m := must(links.dialAndGreet(b.ctx, 1, nil, local))
	defer m.Close()
	late()
	if _, err := m.ExchangeHeader(b.ctx, coflow.Egress, &handshake.Header{Link: 1}); err != nil {
		t.Fatal(err)
	}
	b.eventually("the peer had the link", func() bool { return b.agents[1].Stats().Links[coflow.Ingress] == 1 })
}

// A89. All agents share one thread, so every dial and handshake is late. None may be done twice for that, or need signatures again.
func TestCrowdedAgentsReopenEachLinkWithOneResumedHandshake(t *testing.T) {
	testenv.Long(t)
	const hosts, links = 20, 20 * 20
	b := newTestbed(t, hosts)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var sessions []*stream.Session
	for h := range hosts {
		sessions = append(sessions, b.client(h))
	}
	var writers []*stream.Writer
	var readers []*stream.Reader
	for pair := range links {
		writers = append(writers, b.writer(sessions[pair/hosts], pair, fmt.Sprint("h", pair%hosts)))
		readers = append(readers, b.reader(sessions[pair%hosts], pair))
	}
	moveAByteOfEach := func() {
		for _, w := range writers {
			must(w.Write([]byte{1}))
		}
		for _, r := range readers {
			must(r.Read(make([]byte, 1)))
		}
	}
	moveAByteOfEach()
	b.breakLinks()
	moveAByteOfEach()
	var failed, resumedEnds uint64
	for _, a := range b.agents {
		failed += a.Stats().DialsFailed
		resumedEnds += a.Stats().LinksResumed
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	const hedges = 5 * hosts // more than hedgeBackoff allows before a handshake times out
	if failed > 0 || resumedEnds < 2*links || len(b.dialed) > links+hedges {
		t.Errorf("%d links took %d connections and %d failed dials, and %d were resumed", links, len(b.dialed), failed, resumedEnds/2)
	}
}

// A89
func TestIdleLinksThatAreLostTogetherComeBackOneByOne(t *testing.T) {
	t.Parallel()
	const peers = 4 * maxRewarmed
	b := newTestbed(t, 1+peers)
	b.agents[0].Close()
	a := must(Start(b.nodes[0], Options{Dial: b.dial}))
	b.agents[0] = a
	b.eventually("all links were warm", func() bool { return a.Stats().Links[coflow.Egress] == peers })
	a.WithLock(func() {
		for _, l := range a.links.outbound() {
			l.usedAt = 0
		}
	})
	b.eventually("the agent had seen that", func() (seen bool) {
		a.WithLock(func() { seen = a.links.get(coflow.Egress, 1).usedAt != 0 })
		return seen
	})
	broken := time.Now()
	b.breakLinks()
	b.eventually("they were warm again", func() bool { return a.Stats().LinksOpened >= 2*peers })
	if took := time.Since(broken); took < 3*maintainPeriod {
		t.Errorf("%d idle links were reopened within %v", peers, took)
	}
}

// All agents share one thread, so that they starve no other test. They have no links, as after a reset, and each pair has a coflow.
func TestCoflowsMoveWhileCrowdedAgentsOpenAllTheirLinks(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "A89", Symptom: "coflows have had no byte", Parallel: true}) {
		return
	}
	const limit = 2 * time.Second // The promise excuses the first second after a fault.
	hosts := 56                   // No core starts all their coflows within the limit.
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		hosts = 32 // A handshake then takes ten times as long.
	}
	b := newTestbed(t, hosts)
	runtime.GOMAXPROCS(1) // The test has a process of its own.
	ctx, stop := context.WithCancel(b.ctx)
	var sessions []*stream.Session
	for h := range hosts {
		sessions = append(sessions, b.client(h))
	}
	var waiting atomic.Int64
	var flows sync.WaitGroup
	begin := make(chan struct{})
	for pair := range hosts * hosts {
		from, to := pair/hosts, pair%hosts
		flow := stream.Flow{Ticket: b.trust.Ticket(coflow.Ticket{Coflow: coflow.ID(1 + pair), Weight: 1})}
		r := must(sessions[to].Receive(ctx, flow, false))
		waiting.Add(1)
		flows.Go(func() {
			<-begin
			if w, err := sessions[from].Send(ctx, flow, fmt.Sprint("h", to), ""); err == nil {
				_, _ = w.Write([]byte{1}) // If this fails, the reader gets nothing.
			}
			if n, _ := r.Read(make([]byte, 1)); n > 0 {
				waiting.Add(-1)
			}
		})
	}
	close(begin)
	time.Sleep(limit)
	if n := waiting.Load(); n > 0 {
		t.Errorf("%d of %d coflows have had no byte for %v", n, hosts*hosts, limit)
	}
	stop()
	flows.Wait()
}
