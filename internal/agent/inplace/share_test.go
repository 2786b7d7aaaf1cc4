package inplace_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Other tenants keep the port full of coflows that rank higher, so the connection lives on its tenant's share of the slice.
// The promise forgives one second of that share.
func TestASqueezedConnectionGetsItsTenantsShare(t *testing.T) {
	testenv.Long(t)
	const span = 10 * time.Second
	settings := coflow.DefaultSettings()
	settings.Slice = 0.25
	tenants := []config.Tenant{{Name: cluster.DefaultTenant, Weight: 4}, {Name: "a", Weight: 1}, {Name: "b", Weight: 1}, {Name: "c", Weight: 1}, {Name: "d", Weight: 1}}
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 3, Tenants: tenants, Settings: settings})
	p := b.claim(b.connect(1, 0), b.register())
	large := &stream{}
	go io.Copy(p.client, noise())
	go verify(p.server, &large.received)
	b.await(30*coflow.MB, large)

	go serveNoise(b.servers[2])
	ctx, stop := context.WithCancel(b.ctx)
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	for i := range 8 {
		jobs := b.Client(tenants[1+i%4].Name, 0)
		conn := must(b.network.Dial(b.ctx, 0, netip.AddrPortFrom(b.network.Addr(2), serverPort).String()))
		context.AfterFunc(ctx, func() { conn.Close() })
		others.Go(func() {
			for ctx.Err() == nil {
				cf := must(jobs.Register(b.ctx, client.Registration{Entrances: []string{"h0"}}))
				if b.caller(0).Claim(ctx, pair{client: conn.(*net.TCPConn), to: 2}.claimFor(cf)) == nil {
					fetch(conn, int64(coflow.MB))
				}
				jobs.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true})
			}
		})
	}
	time.Sleep(time.Second)
	before := large.received.Load()
	if stall := machineStall(func() { time.Sleep(span) }); stall > 100*time.Millisecond {
		t.Skipf("void: the machine stalled for %v", stall)
	}
	got := coflow.Bytes(large.received.Load() - before)
	share := capacity * coflow.Rate(settings.Slice/2)
	t.Logf("the tenant got %v, and was due %v", got, share.Over(span))
	if got < share.Over(span-time.Second) {
		t.Error("that is over a second's share short")
	}
}

// The cluster lists thousands of hosts, of which two run. That once left the connection a small send buffer (T152).
func TestOneConnectionGetsAWideShareOfAFastPort(t *testing.T) {
	testenv.Long(t)
	alone(t, giveOneConnectionAWideShare)
}

func giveOneConnectionAWideShare(t *testing.T) {
	const fast, span = 10_000 * coflow.Mbps, 4 * time.Second
	settings := coflow.DefaultSettings()
	settings.Slice = 0.4
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2, Settings: settings, WarmLinks: -1, Edit: func(c *config.Cluster) {
		for host := 2; host < 2100; host++ {
			c.Hosts = append(c.Hosts, config.Host{Name: cluster.HostName(host), Number: coflow.Host(host), Address: fmt.Sprint("127.0.0.1:", 20000+host)})
		}
		for host := range c.Hosts {
			c.Hosts[host].Capacity = config.Rate(fast)
		}
	}})
	p := b.claim(b.connect(0, 1), b.register())
	go func() {
		for chunk := make([]byte, 256<<10); ; {
			if _, err := p.client.Write(chunk); err != nil {
				return
			}
		}
	}()
	var got coflow.Bytes
	p.server.SetReadDeadline(time.Now().Add(span))
	for room := make([]byte, 256<<10); ; {
		n, err := p.server.Read(room)
		if err != nil {
			break
		}
		got += coflow.Bytes(n)
	}
	share := fast * coflow.Rate(settings.Slice)
	t.Logf("the tenant got %v, and was due %v", got, share.Over(span))
	if got < share.Over(span-time.Second) {
		t.Error("that is over a second's share short")
	}
}
