package inplace_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const testCap = 0.1 // of a port

func newCappedTestbed(t *testing.T) *testbed {
	tenants := []config.Tenant{{Name: cluster.DefaultTenant, Weight: 1, Cap: config.PortRate{Part: testCap}}, {Name: evader, Weight: 1}}
	return newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 3, Tenants: tenants})
}

func (b *testbed) floodTo(host int, cf client.Coflow) *stream {
	p := b.claim(b.connect(0, host), cf)
	return flood(p.client, p.server)
}

// OU5. Host 0's kernel pays one connection the floor, and its gate grants the other.
func TestACapHoldsWhileAPeersAgentIsDown(t *testing.T) {
	testenv.Long(t)
	b := newCappedTestbed(t)
	streams := []*stream{b.floodTo(1, b.register()), b.floodTo(2, b.register())}
	b.await(10*coflow.KB, streams...)
	b.inject(fault.KillAgent, 2)
	for range 10 {
		if times := b.loads(time.Second)[0][coflow.Egress] / testCap; times > 1.15 { // The load has headers and signals too.
			t.Fatalf("the tenant has sent %.2f times its cap", times)
		}
	}
	for _, s := range streams {
		b.awaitRate(testCap/4, testCap, s)
	}
}

// ZR1. No capped tenant has had a flow on any host.
func TestAnIdleTenantKeepsItsCapWhenItsAgentDies(t *testing.T) {
	testenv.Long(t)
	o := intercepting(2)
	o.Tenants[1].Cap = config.PortRate{Part: testCap}
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, o)
	b.inject(fault.KillAgent, 0)
	p := b.connect(0, 1)
	b.await(200*coflow.KB, flood(p.client, p.server))
	b.expectLoadsUnder(testCap * withSignals * 1.05)
}

// XF1. The connection opens while its agent is down, and an idle tenant has a far lower cap.
func TestANewConnectionAtTheFloorKeepsToItsOwnTenantsCap(t *testing.T) {
	testenv.Long(t)
	for name, c := range map[string]struct{ cap, want float64 }{"a higher cap": {testCap, testCap}, "no cap": {0, floorOfFlow}} {
		t.Run(name, func(t *testing.T) {
			o := intercepting(2)
			o.Tenants[0].Cap, o.Tenants[1].Cap = config.PortRate{Part: testCap / 10}, config.PortRate{Part: c.cap}
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, o)
			b.inject(fault.KillAgent, 0)
			p := b.connect(0, 1)
			b.awaitRate(c.want/2, c.want*1.05, flood(p.client, p.server))
			b.expectLoadsUnder(c.want * withSignals * 1.05)
		})
	}
}

// XH1. The cluster has no cap until host 0's agent is dead. The server's host goes by the tenant that the client's kernel names.
func TestAFirstCapBindsNoOtherTenantOfAHostWithNoAgent(t *testing.T) {
	testenv.Long(t)
	o := intercepting(2)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, o)
	b.exchange(b.connect(0, 1), 1)
	b.inject(fault.KillAgent, 0)
	must(b.Admin.Admin().PutTenant(b.ctx, &apiv1.PutTenantRequest{Name: cluster.DefaultTenant, Cap: &apiv1.PortRate{Part: testCap / 10}}))
	b.eventually("the server's kernel has the cap", func() bool {
		buckets := must(ebpf.LoadPinnedMap(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(1)), "cap_buckets"), nil))
		defer buckets.Close()
		return must(buckets.NextKeyBytes(nil)) != nil
	})
	p := b.connect(0, 1)
	s := flood(p.server, p.client)
	b.await(200*coflow.KB, s)
	b.awaitRate(floorOfFlow/2, 1.05*floorOfFlow, s)
}

// OU7.
func TestACapLowersOnlyItsOwnTenantsFloor(t *testing.T) {
	testenv.Long(t)
	b := newCappedTestbed(t)
	capped := []*stream{b.floodTo(1, b.register()), b.floodTo(2, b.register())}
	free := b.floodTo(1, must(b.Client(evader, 0).Register(b.ctx, client.Registration{Entrances: []string{"h0"}})))
	b.await(10*coflow.KB, append(capped, free)...)
	b.inject(fault.KillAgent, 0)
	b.awaitRate(0.8*floorOfFlow, 1.05*floorOfFlow, free)
	b.awaitRate(testCap/2, testCap, capped...)
	b.finish(free)
	if load := b.loads(2 * time.Second)[0][coflow.Egress]; load > testCap*withSignals*1.05 {
		t.Errorf("the capped tenant took %.3f of the port", load)
	}
}
