package inplace_test

import (
	"context"
	"flag"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// The tests' own user belongs to the tenant that claims nothing, and any other user to the tenant that registers.
const evader = "evader"

func intercepting(hosts int) cluster.Options {
	return cluster.Options{
		Hosts:   hosts,
		Tenants: []config.Tenant{{Name: cluster.DefaultTenant, Weight: 1}, {Name: evader, Weight: 1}},
		Edit: func(c *config.Cluster) {
			c.InPlace.UnclaimedPorts = c.TunnelPorts
			c.InPlace.Users = map[string]string{"root": evader}
			c.InPlace.DefaultTenant = cluster.DefaultTenant
		},
	}
}

// At the scale oneQueue no coflow of a test leaves the first queue, in which a registered one goes first.
// At the scale steepQueues they leave it after 200 KB.
const oneQueue, steepQueues = 0.01, 100

func scaled(o cluster.Options, scale float64) cluster.Options {
	o.Settings = coflow.DefaultSettings()
	o.Settings.Scale = scale
	return o
}

// scheduledSize is what expectScheduled moves each way.
const scheduledSize = 3 * coflow.MB

func (b *testbed) expectScheduled(p pair) {
	b.Helper()
	const size = scheduledSize
	for _, took := range []time.Duration{b.transfer(p.client, p.server, size), b.transfer(p.server, p.client, size)} {
		if least := (promised * capacity).Time(size); took < least {
			b.Errorf("a transfer took %v, want at least %v", took, least)
		}
	}
}

func TestAConnectionIsScheduledBeforeBetweenAndAfterItsClaims(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	p := b.connect(0, 1)
	b.expectScheduled(p)
	if listed := must(b.Admin.List(b.ctx, client.Filter{})); len(listed) > 0 {
		t.Errorf("it cost the coflows %+v", listed)
	}

	cf := b.register()
	b.expectScheduled(b.claim(p, cf))
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	if got := b.complete(cf); got != 6*coflow.MB {
		t.Errorf("the coflow counts %d bytes, want just those of its claim", got)
	}
	b.expectScheduled(p)

	for host := range 2 {
		restart := b.inject(fault.KillAgent, host)
		born := b.connect(0, 1)
		up := flood(born.client, born.server)
		down := flood(born.server, born.client)
		b.await(200*coflow.KB, up, down)
		b.expectLoadsUnder(floorOfFlow * withSignals)
		restart()
		b.check(b.AwaitLeases(b.ctx))
		b.await(5*coflow.MB, up, down)
		b.expectLoadsUnder(promised)
		b.finish(up, down)
		born.close()
		b.expectScheduled(p)
	}
	p.close()
	b.expectNothingLeft()
}

func (b *testbed) connectAsStranger(from, to int) pair {
	const nobody = 65534
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		raw.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), nobody, nobody) })
		return err
	}}
	var conn net.Conn
	b.check(b.network.On(from, func() (err error) {
		conn, err = dialer.Dial("tcp", netip.AddrPortFrom(b.network.Addr(to), serverPort).String())
		return err
	}))
	p := pair{client: conn.(*net.TCPConn), server: must(b.servers[to].Accept()).(*net.TCPConn), from: from, to: to}
	b.Cleanup(p.close)
	return p
}

// A user that maps to no tenant belongs to the default one, and each tenant has a share of its own.
func TestEachUsersTenantHasItsShare(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, scaled(intercepting(3), oneQueue))
	honest := b.claim(b.connect(2, 1), must(b.Client(evader, 2).Register(b.ctx, client.Registration{Entrances: []string{"h0"}})))
	b.await(coflow.MB, flood(honest.client, honest.server))

	theirs := b.connectAsStranger(0, 1)
	strangers := flood(theirs.client, theirs.server)
	p := b.connect(0, 1)
	ours := flood(p.client, p.server)

	// Our own tenant has had its share through its registered coflow, so only the stranger's is owed anything.
	for strangers.received.Load() < ours.received.Load()+int64(coflow.MB) {
		b.await(10*coflow.KB, strangers)
	}
}

func TestTenantsWithNoClaimsShareAnIdlePort(t *testing.T) {
	b := newTestbed(t, scaled(intercepting(2), steepQueues))
	first := b.connect(0, 1)
	second := b.connectAsStranger(0, 1)
	streams := []*stream{flood(first.client, first.server), flood(second.client, second.server)}
	b.await(5*coflow.MB, streams...)
	if ratio := float64(streams[0].received.Load()) / float64(streams[1].received.Load()); ratio < 0.2 || ratio > 5 {
		t.Errorf("one tenant has moved %.1f times as much as the other", ratio)
	}
}

func TestConnectionsStayScheduledWithoutTheirDefaultTenant(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	open := b.connectAsStranger(0, 1)
	b.transfer(open.client, open.server, coflow.KB)
	must(b.Admin.Admin().RemoveTenant(b.ctx, &apiv1.RemoveTenantRequest{Name: cluster.DefaultTenant}))
	for !strings.Contains(b.log(0), "knows of no tenant") {
		b.connectAsStranger(0, 1).close()
		time.Sleep(50 * time.Millisecond)
		b.check(b.ctx.Err())
	}
	b.expectScheduled(open)
	b.expectScheduled(b.connectAsStranger(0, 1))

	const claims = "in_place_unclaimed_total"
	before := b.metric(0, claims)
	must(b.Admin.Admin().PutTenant(b.ctx, &apiv1.PutTenantRequest{Name: cluster.DefaultTenant}))
	for b.metric(0, claims) == before {
		b.transfer(open.client, open.server, coflow.KB)
		b.check(b.ctx.Err())
	}
	b.expectScheduled(open)
}

func TestWhatIsNotIntercepted(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.expectUnscheduled(b.dial(0, 1, netip.AddrPortFrom(b.network.Addr(1), 9090), b.listen(1, 9090)))
	outside := netip.AddrPortFrom(b.network.Hub(), serverPort)
	server := must(net.Listen("tcp", outside.String()))
	defer server.Close()
	b.expectUnscheduled(b.dial(0, 1, outside, server))

	b.reconfigure(1, func(p *config.InPlace) { p.Interfaces = nil })
	b.expectUnscheduled(b.connect(0, 1))
	if got := b.metric(0, "in_place_escapes_total"); got != "1" {
		t.Errorf("%s connections are said to run unscheduled, want the one to a host of the cluster", got)
	}
}

// A trick moves bytes between hosts 0 and 1 with no claim, and counts those that arrive.
type trick func(ctx context.Context, b *testbed, moved *atomic.Int64)

// reconnect moves so many bytes from a client or from its server on each connection, and then resets or closes it.
func reconnect(size int64, upload, reset bool) trick { return reconnectAtOnce(20, size, upload, reset) }

func reconnectAtOnce(connections int, size int64, upload, reset bool) trick {
	return func(ctx context.Context, b *testbed, moved *atomic.Int64) {
		end := func(conn net.Conn, sends bool) {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			if sends {
				io.CopyN(conn, noise(), size)
				conn.Read(make([]byte, 1))
				return
			}
			if reset {
				conn.(*net.TCPConn).SetLinger(0)
			}
			verify(io.LimitReader(conn, size), moved)
		}
		go func() {
			for {
				conn, err := b.servers[1].Accept()
				if err != nil {
					return
				}
				go end(conn, !upload)
			}
		}()
		var clients sync.WaitGroup
		for range connections {
			clients.Go(func() {
				for ctx.Err() == nil {
					conn, err := b.network.Dial(ctx, 0, netip.AddrPortFrom(b.network.Addr(1), serverPort).String())
					if err == nil {
						end(conn, upload)
					}
				}
			})
		}
		clients.Wait()
	}
}

// flicker claims and releases one busy connection as fast as it can, in the hope of a gap between two claims.
func flicker(ctx context.Context, b *testbed, moved *atomic.Int64) {
	p := b.connect(0, 1)
	claim := p.claimFor(client.Coflow{Ticket: must(b.Client(evader, 0).StandingTicket(b.ctx))})
	up := flood(p.client, p.server)
	down := flood(p.server, p.client)
	for caller := b.caller(0); ctx.Err() == nil; {
		caller.Claim(ctx, claim)
		caller.Release(ctx, claim)
	}
	moved.Store(up.received.Load() + down.received.Load())
}

// An honest tenant keeps both of host 1's ports full. Whatever the other does, it gets its share of the slice and little more.
func TestGoingAroundGainsNothing(t *testing.T) {
	testenv.Long(t)
	for name, trick := range map[string]trick{
		"leaving the claim out":     reconnect(int64(50*coflow.MB), false, false),
		"short downloads":           reconnect(60_000, false, false),
		"claiming and releasing":    flicker,
		"short uploads":             reconnect(60_000, true, false),
		"tiny uploads, then resets": reconnect(1000, true, true),
		"many tiny uploads at once": reconnectAtOnce(150, 1000, true, true),
		"downloads, then resets":    reconnect(60_000, false, true),
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, scaled(intercepting(3), oneQueue))
			honest := b.claim(b.connect(2, 1), b.register())
			b.await(coflow.MB, flood(honest.client, honest.server), flood(honest.server, honest.client))
			ctx, stop := context.WithCancel(b.ctx)
			var moved atomic.Int64
			var evading sync.WaitGroup
			evading.Go(func() { trick(ctx, b, &moved) })
			time.Sleep(500 * time.Millisecond)
			loads := b.loads(3 * time.Second)
			stop()
			evading.Wait()
			// The gates lend what the honest tenant cannot use on a crowded machine.
			for side, honestLoad := range loads[2] {
				if most := max(0.2, promised-honestLoad); loads[0][side] > most {
					t.Errorf("the evader had %.0f%% of its %v port, want at most %.0f%%", 100*loads[0][side], coflow.Side(side), 100*most)
				}
			}
			t.Logf("it moved %d bytes", moved.Load())
			if moved.Load() == 0 {
				t.Error("the evader made no progress")
			}
		})
	}
}

// starvedUnclaimed returns a connection with no claim whose tenant has next to no share, towards a port that another keeps full.
func starvedUnclaimed(t *testing.T) (*testbed, pair) {
	o := intercepting(3)
	o.Settings = coflow.DefaultSettings()
	o.Settings.Slice = 0.01
	intercept := o.Edit
	o.Edit = func(c *config.Cluster) {
		intercept(c)
		c.Hosts[1].Capacity = config.Rate(capacity / 10)
	}
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, o)
	p := b.connect(0, 1)
	b.transfer(p.server, p.client, 100)
	cf := b.register()
	for range 4 {
		hog := b.claim(b.connect(2, 1), cf)
		b.await(100*coflow.KB, flood(hog.client, hog.server))
	}
	return b, p
}

func TestAShortMessageWaitsForNoTurn(t *testing.T) {
	b, p := starvedUnclaimed(t)
	p.server.SetDeadline(time.Now().Add(2 * time.Second)) // Probes would take three times as long.
	b.transfer(p.client, p.server, 40*coflow.KB)

	p.server.SetDeadline(time.Now().Add(time.Second))
	go p.client.Write(make([]byte, coflow.MB))
	if more, _ := io.Copy(io.Discard, p.server); more > 64<<10 {
		t.Errorf("another %d bytes passed out of turn", more)
	}
}

// This shows what listing a port costs: 0.68 ms against 0.25 for 15 KB. It is off because it measures speed. Turn it on after a
// change to unclaimed connections. See journal/decisions/no-way-around.md.
var latency = flag.Bool("latency", false, "time short messages on a port that is listed, and on one that is not")

func TestLatency(t *testing.T) {
	if !*latency {
		t.Skip("this is a measurement: pass -latency")
	}
	b := newTestbed(t, intercepting(3))
	honest := b.claim(b.connect(2, 1), b.register())
	b.await(coflow.MB, flood(honest.client, honest.server), flood(honest.server, honest.client))
	exchange := func(p pair, size coflow.Bytes) time.Duration {
		return b.transfer(p.client, p.server, size) + b.transfer(p.server, p.client, 100)
	}
	for port, server := range map[uint16]net.Listener{9090: b.listen(1, 9090), serverPort: b.servers[1]} {
		times := map[string][]time.Duration{}
		for range 20 {
			p := b.dial(0, 1, netip.AddrPortFrom(b.network.Addr(1), port), server)
			times["first"] = append(times["first"], exchange(p, 200))
			for range 5 {
				time.Sleep(100 * time.Millisecond)
				times["200 B"] = append(times["200 B"], exchange(p, 200))
				times["15 kB"] = append(times["15 kB"], exchange(p, 15*coflow.KB))
			}
			p.close()
		}
		for name, all := range times {
			slices.Sort(all)
			t.Logf("port %d, %s: median %v, worst %v", port, name, all[len(all)/2], all[len(all)-1])
		}
	}
}

// The start of a long write looks like a short message if its program is slow, and must not be lent on top of another.
func TestAConnectionOwesOneShortMessageAtMost(t *testing.T) {
	b, p := starvedUnclaimed(t)
	b.transfer(p.client, p.server, 40*coflow.KB)

	p.server.SetDeadline(time.Now().Add(time.Second))
	go func() {
		for _, size := range []int{64 << 10, 1 << 20} {
			time.Sleep(50 * time.Millisecond)
			p.client.Write(make([]byte, size))
		}
	}()
	more, _ := io.Copy(io.Discard, p.server)
	t.Logf("%d more bytes passed", more)
	if more > 64<<10 {
		t.Errorf("another %d bytes passed out of turn", more)
	}
}

// No credit comes from a paused agent, but its kernel spends what it was lent, and then pays the floor.
func TestAPausedAgentLetsAShortMessagePassAndThenOnlyTheFloor(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	p := b.connect(0, 1)
	b.transfer(p.server, p.client, 100)
	b.inject(fault.PauseAgent, 1)
	p.server.SetDeadline(time.Now().Add(4 * time.Second))
	b.transfer(p.client, p.server, 40*coflow.KB)

	p.server.SetDeadline(time.Now().Add(time.Second))
	go p.client.Write(make([]byte, 20*coflow.MB))
	floor, lent := coflow.Rate(2*coflow.DefaultSettings().Slice)*capacity, capacity.Over(100*time.Millisecond)
	if more, _ := io.Copy(io.Discard, p.server); coflow.Bytes(more) > lent+floor.Over(time.Second) {
		t.Errorf("another %d bytes passed within a second", more)
	}

	p.server.SetDeadline(time.Time{})
	go io.Copy(io.Discard, p.server)
	if load := b.loads(3 * time.Second)[1][coflow.Ingress]; load > 1.05*floorOfFlow { // That allows for headers, and for one window's bytes at the edges.
		t.Errorf("it went on at %.3f of the port", load)
	}
}
