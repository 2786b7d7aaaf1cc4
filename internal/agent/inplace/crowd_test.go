package inplace_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const (
	slowCapacity = 4 * coflow.Mbps
	crowd        = 200 // Their probes are over twice what a slow port carries.
	otherTenant  = "other"
)

func newSlowTestbed(t *testing.T) *testbed {
	tenants := []config.Tenant{{Name: cluster.DefaultTenant, Weight: 1}, {Name: otherTenant, Weight: 1}}
	return newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 3, Tenants: tenants, Edit: func(c *config.Cluster) {
		for host := range c.Hosts {
			c.Hosts[host].Capacity = config.Rate(slowCapacity)
		}
	}})
}

// startCrowd starts coflows of one connection each.
func (b *testbed) startCrowd(size, from, to int) (watches []*gapWatch) {
	var pairs []pair
	for range size {
		pairs = append(pairs, b.claim(b.connect(from, to), b.register()))
	}
	for _, p := range pairs {
		watches = append(watches, watchGaps(p.client, p.server))
	}
	return watches
}

// The other tenant's coflow is the newest, on the host with the highest number, and so came last among the probes.
func TestACrowdOfProbesStarvesNoOtherTenant(t *testing.T) {
	testenv.Long(t)
	const span = 6 * time.Second
	for name, c := range map[string]struct{ crowdFrom, crowdTo, from, to int }{"ingress": {1, 0, 2, 0}, "egress": {0, 1, 0, 2}} {
		t.Run(name, func(t *testing.T) {
			b := newSlowTestbed(t)
			p := b.connect(c.from, c.to)
			b.startCrowd(crowd, c.crowdFrom, c.crowdTo)
			b.claim(p, must(b.Client(otherTenant, 0).Register(b.ctx, client.Registration{Entrances: []string{"h0"}})))
			watch := watchGaps(p.client, p.server)
			b.expectProgress([]*gapWatch{watch}, func() { time.Sleep(span) })
			got := coflow.Bytes(watch.got.Load())
			share := slowCapacity * coflow.Rate(coflow.DefaultSettings().Slice/2)
			t.Logf("the tenant got %v, and was due %v", got, share.Over(span))
			if got < share.Over(span-time.Second) {
				t.Error("that is over a second's share short")
			}
		})
	}
}

// A segment for each takes three quarters of a second of what the slice leaves.
func TestEachCoflowOfASmallCrowdMovesEachSecond(t *testing.T) {
	testenv.Long(t)
	alone(t, func(t *testing.T) { newSlowTestbed(t).expectCrowdToMove(160) })
}

// A segment for each is more than the port carries in a second.
func TestEachCoflowOfACrowdMovesEachSecond(t *testing.T) {
	if !testenv.ExpectedToFail(t, testenv.Bug{ID: "T91", Symptom: "coflows stood still for over 1 s", Parallel: true}) {
		newSlowTestbed(t).expectCrowdToMove(2 * crowd)
	}
}

// This port has turns for ten coflows with jumbo frames.
func TestAPortRefusesCoflowsThatItCannotKeepMoving(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{MTU: 9000, Congestion: "cubic"}, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) {
		c.Hosts[0].Capacity = config.Rate(coflow.Mbps)
	}})
	b.startCrowd(20, 1, 0)
	late := b.connect(1, 0)
	var err error
	b.eventually("a claim is refused for the crowd", func() bool {
		err = b.caller(1).Claim(b.ctx, late.claimFor(b.register()))
		return err != nil && strings.Contains(err.Error(), "cannot keep more coflows moving")
	})
	b.expectRefusal(err, tunnel.NotInPlace, "use a tunnel")
}

// These buffers are the default before Linux 6.16. Windows then count in units of 128 bytes, and a probe needs only one.
func TestEachCoflowOfACrowdMovesEachSecondByUnits(t *testing.T) {
	testenv.Long(t)
	alone(t, func(t *testing.T) {
		b := newSlowTestbed(t)
		b.allowReceiveBuffers(unitsByBuffer["6 MB"])
		b.expectCrowdToMove(2 * crowd)
	})
}

func (b *testbed) expectCrowdToMove(size int) {
	p := b.connect(2, 0)
	watches := b.startCrowd(size, 1, 0)
	b.claim(p, must(b.Client(otherTenant, 0).Register(b.ctx, client.Registration{Entrances: []string{"h0"}})))
	b.expectProgress(append(watches, watchGaps(p.client, p.server)), func() { time.Sleep(4 * time.Second) })
}

// The connections of one coflow need up to 16 KB each in order to move, and the pause gets them all probed.
func TestACoflowMovesBesideManyConnectionsWithLargeUnits(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{MTU: 9000, Congestion: "cubic"}, cluster.Options{Hosts: 2})
	b.allowReceiveBuffers(unitsByBuffer["1 GB"])
	b.run(0, "sysctl", "net.ipv4.tcp_wmem=4096 262144 4194304")
	lowest := client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))}
	var pairs []pair
	for range 320 {
		pairs = append(pairs, b.claim(b.connect(0, 1), lowest))
	}
	busy := b.claim(b.connect(0, 1), b.register())
	watch := watchGaps(busy.client, busy.server)
	time.Sleep(200 * time.Millisecond)
	for i, p := range pairs {
		go func() {
			defer p.client.CloseWrite()
			if i%8 >= 3 {
				io.CopyN(p.client, noise(), int64(60*coflow.KB))
				return
			}
			for range 120 {
				io.CopyN(p.client, noise(), 500)
				time.Sleep(30 * time.Millisecond)
			}
		}()
		go io.Copy(io.Discard, p.server)
	}
	time.Sleep(1500 * time.Millisecond)
	resume := b.inject(fault.PauseAgent, 0)
	time.Sleep(150 * time.Millisecond)
	resume()
	time.Sleep(time.Second) // The promise excuses that.
	b.expectProgress([]*gapWatch{watch}, func() { time.Sleep(4 * time.Second) })
}

// A frame of this port is smaller than a segment, and the crowd's probes would fill it twice (T155).
func TestAWideShareIsPaidBesideACrowdWithJumboFrames(t *testing.T) {
	testenv.Long(t)
	const rate, span = 8 * coflow.Mbps, 8 * time.Second
	settings := coflow.DefaultSettings()
	settings.Slice = 0.4
	tenants := []config.Tenant{{Name: cluster.DefaultTenant, Weight: 1}, {Name: otherTenant, Weight: 99}}
	options := cluster.Options{Hosts: 3, Tenants: tenants, Settings: settings, Edit: func(c *config.Cluster) {
		for host := range c.Hosts {
			c.Hosts[host].Capacity = config.Rate(rate)
		}
	}}
	b := newTestbedOn(t, netns.Config{MTU: 9000, Congestion: "cubic"}, options)
	p := b.claim(b.connect(0, 2), client.Coflow{Ticket: must(b.Client(otherTenant, 0).StandingTicket(b.ctx))})
	b.startCrowd(crowd, 0, 1)
	watch := watchGaps(p.client, p.server)
	time.Sleep(span)
	got := coflow.Bytes(watch.got.Load())
	share := rate * coflow.Rate(0.99*settings.Slice)
	t.Logf("the tenant got %v, and was due %v", got, share.Over(span))
	if got < share.Over(span-time.Second) {
		t.Error("that is over a second's share short")
	}
}

func TestACrowdGetsTheFloorWhileItsAgentIsDown(t *testing.T) {
	testenv.Long(t)
	alone(t, giveACrowdTheFloor)
}

func giveACrowdTheFloor(t *testing.T) {
	const span = 5 * time.Second
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	watches := b.startCrowd(300, 0, 1)
	total := func() (n float64) {
		for _, w := range watches {
			n += float64(w.got.Load())
		}
		return n
	}
	time.Sleep(time.Second)
	b.inject(fault.KillAgent, 0)
	time.Sleep(2 * time.Second)
	before, began := total(), time.Now()
	time.Sleep(span)
	got := total() - before
	b.expectFloor(capacity*floorOfPort, coflow.Bytes(got), since(began))
}

// The port is the same. The other two hosts have each had a claim accepted before it filled, so their pools answer early.
func TestAPortRefusesAPoolsCoflowsThatItCannotKeepMoving(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZG4", Symptom: "has passed the full port", Parallel: true}) {
		return
	}
	b := newTestbedOn(t, netns.Config{MTU: 9000, Congestion: "cubic"}, cluster.Options{Hosts: 4, Edit: func(c *config.Cluster) {
		c.Hosts[0].Capacity = config.Rate(coflow.Mbps)
	}})
	pools := map[int]claimPool{2: b.openPoolOn(2), 3: b.openPoolOn(3)}
	for host := range pools {
		b.claim(b.connect(host, 0), b.register())
	}
	b.startCrowd(20, 1, 0)
	late := b.connect(1, 0)
	b.eventually("a claim is refused for the crowd", func() bool {
		err := b.caller(1).Claim(b.ctx, late.claimFor(b.register()))
		return err != nil && strings.Contains(err.Error(), "cannot keep more coflows moving")
	})
	for host, pool := range pools {
		if pool.give(tunnel.OpClaim, b.connect(host, 0), b.register()).Kind != tunnel.Broken {
			t.Errorf("a claim of host %d has passed the full port", host)
		}
	}
}
