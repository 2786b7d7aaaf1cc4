package inplace_test

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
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

// These are the promise's parts of a port, with the default slice.
const (
	floorOfFlow = 0.2
	floorOfPort = 0.5
	floorBucket = 0.02
	withSignals = 1.1 // A port's load has those too.
)

// rateOf returns what some streams deliver over a second, as a part of a port.
func rateOf(streams ...*stream) float64 {
	total := func() (n int64) {
		for _, s := range streams {
			n += s.received.Load()
		}
		return n
	}
	began, before := time.Now(), total()
	time.Sleep(time.Second)
	return float64(total()-before) / float64(capacity.Over(time.Since(began)))
}

// expectFloor wants 90% of a floor to have arrived in a stretch. The floor is paid a little ahead, so short stalls cost it nothing.
func (b *testbed) expectFloor(floor coflow.Rate, got coflow.Bytes, in stretch) {
	b.Helper()
	had := slices.DeleteFunc(stallsSoFar(), func(s stretch) bool { return s.length() < 10*time.Millisecond }).had(in)
	part := float64(got) / float64(floor.Over(in.length()))
	summary := fmt.Sprintf("%.0f%% of the floor arrived, and 90%% must; the machine had %v of %v", 100*part, had, in.length())
	b.judge(part >= 0.9, float64(got) >= 0.9*float64(floor.Over(had)), summary)
}

// awaitRate waits for a second in which some streams get a part of a port that lies in a range.
func (b *testbed) awaitRate(least, most float64, streams ...*stream) {
	b.Helper()
	b.eventually(fmt.Sprintf("the streams get %v to %v of a port", least, most), func() bool {
		part := rateOf(streams...)
		b.Logf("%d streams got %.3f of a port", len(streams), part)
		return part >= least && part <= most
	})
}

func TestADeadAgentsHostGetsTheFloorOfAnExpiredLease(t *testing.T) {
	testenv.Long(t)
	for name, c := range map[string]struct {
		dead  int
		isNew bool
	}{
		"the client's":                      {0, false},
		"the server's":                      {1, false},
		"the server's, for new connections": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(2))
			if c.isNew {
				b.inject(fault.KillAgent, c.dead)
			}
			var pairs []pair
			for range 50 { // Most stay idle.
				pairs = append(pairs, b.connect(0, 1))
			}
			b.transfer(pairs[49].server, pairs[49].client, 1)
			if !c.isNew {
				b.inject(fault.KillAgent, c.dead)
			}
			var streams []*stream
			for _, want := range []struct {
				flows int
				part  float64
			}{{1, floorOfFlow}, {5, floorOfPort}} {
				for _, p := range pairs[len(streams):want.flows] {
					streams = append(streams, flood(p.server, p.client))
				}
				b.await(500*coflow.KB, streams...)
				b.awaitRate(0.9*want.part, 1, streams...)
				if load := b.loads(time.Second)[1][coflow.Egress]; load > want.part*withSignals {
					t.Errorf("%d flows took %.3f of the port", want.flows, load)
				}
			}
			b.finish(streams...)
		})
	}
}

func (b *testbed) setMode(mode coflow.Mode) {
	must(b.Admin.Admin().UpdateSettings(b.ctx, &apiv1.UpdateSettingsRequest{Settings: &apiv1.Settings{Mode: new(mode.String())}}))
}

func TestTheOffSwitchReachesAHostWhoseAgentIsDead(t *testing.T) {
	testenv.Long(t)
	for dead := range 2 {
		t.Run(cluster.HostName(dead), func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			old := b.connect(0, 1)
			b.transfer(old.server, old.client, 1)
			b.inject(fault.KillAgent, dead)
			b.setMode(coflow.Observe)
			for _, p := range []pair{b.connect(0, 1), old} { // The old one is idle at first.
				up, down := flood(p.client, p.server), flood(p.server, p.client)
				b.awaitRate(2*floorOfFlow, 1e6, up)
				b.awaitRate(2*floorOfFlow, 1e6, down)
				b.finish(up, down)
			}

			b.setMode(coflow.Enforce)
			p := b.connect(0, 1)
			b.awaitRate(0.01, floorOfFlow*1.05, flood(p.server, p.client))
		})
	}
}

// ZK9. The connection is idle when the mode changes, and has been paid far ahead.
func TestEnforcingAgainTakesBackADeadAgentsGrants(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(2))
	idle, witness := b.connect(0, 1), b.connect(0, 1)
	b.transfer(idle.server, idle.client, 1)
	b.transfer(witness.server, witness.client, 1)
	b.inject(fault.KillAgent, 1)
	b.transfer(idle.server, idle.client, coflow.MB) // Its floor begins before the switch.
	b.setMode(coflow.Observe)
	s := flood(witness.server, witness.client)
	b.awaitRate(2*floorOfFlow, 1e6, s)
	b.transfer(idle.server, idle.client, coflow.KB)
	b.setMode(coflow.Enforce)
	b.awaitRate(floorOfFlow/2, floorOfFlow*1.05, s)
	const size = 2 * coflow.MB
	if took := b.transfer(idle.server, idle.client, size); took < (capacity * floorOfFlow).Time(size/2) {
		t.Errorf("it took only %v", took)
	}
}

func TestADeadPeerNoLongerTellsAHostItsMode(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(3))
	doomed, lasting := b.connect(0, 1), b.connect(2, 1)
	b.transfer(lasting.server, lasting.client, 1)
	s := flood(doomed.client, doomed.server)
	b.await(100*coflow.KB, s)
	b.inject(fault.KillAgent, 1)
	b.setMode(coflow.Observe)
	b.awaitRate(2*floorOfFlow, 1e6, s)
	b.inject(fault.KillAgent, 0)
	b.setMode(coflow.Enforce)
	b.awaitRate(0.01, floorOfFlow*1.05, s)
	b.expectLoadsUnder(floorOfFlow * withSignals)
}

func TestAHostThatEnforcesAmongObservingPeersKeepsToTheFloorWithoutItsAgent(t *testing.T) {
	testenv.Long(t)
	settings := coflow.DefaultSettings()
	settings.Mode = coflow.Observe
	o := intercepting(2)
	o.Settings = settings
	b := newTestbed(t, o)
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(1), Mode: new("enforce")}))
	p := b.connect(0, 1)
	s := flood(p.server, p.client)
	b.awaitRate(0, 1.05, s)
	b.inject(fault.KillAgent, 1)
	b.await(coflow.MB, s)
	b.expectLoadsUnder(floorOfFlow * withSignals)
	b.finish(s)
}

func TestNoPeerHoldsAnythingBackFromAHostWhoseProgramsAreRemoved(t *testing.T) {
	testenv.Long(t)
	for removed := range 2 {
		t.Run(cluster.HostName(removed), func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			claimed, unclaimed := b.claim(b.connect(0, 1), b.register()), b.connect(0, 1)
			streams := []*stream{flood(claimed.client, claimed.server), flood(unclaimed.server, unclaimed.client)}
			b.await(100*coflow.KB, streams...)
			restart := b.inject(fault.KillAgent, removed)
			b.forgetKernel(removed)
			later := b.connect(0, 1)
			streams = append(streams, flood(later.server, later.client))
			for _, s := range streams {
				b.awaitRate(2*floorOfFlow, 1e6, s)
			}
			b.finish(streams...)

			restart()
			b.check(b.AwaitLeases(b.ctx))
			b.expectScheduled(b.connect(0, 1))
		})
	}
}

// The agents' own addresses are on an interface that lacks the programs, where a dead agent's port refuses.
func TestADeadAgentOnAnotherNetworkDoesNotPassForARemovedOne(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	for host, address := range []string{"192.0.2.1/24", "192.0.2.2/24"} {
		b.run(host, "ip", "link", "add", "data0", "up", "type", "vxlan", "id", "1", "dstport", "8472", "remote", b.network.Addr(1-host).String())
		b.run(host, "ip", "address", "add", address, "dev", "data0")
		b.reconfigure(host, func(p *config.InPlace) { p.Interfaces = []string{"data0"} })
	}
	b.check(b.AwaitLeases(b.ctx))
	b.inject(fault.KillAgent, 1)
	p := b.dial(0, 1, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), serverPort), b.servers[1])
	s := flood(p.server, p.client)
	b.await(coflow.MB, s)
	if part := rateOf(s); part > floorOfPort {
		t.Errorf("it got %.2f of the port", part)
	}
	b.forgetKernel(1)
	b.awaitRate(2*floorOfFlow, 1e6, s)
	b.finish(s)
}

// KN1. Only the kernel's clock can drive the floor then.
func TestAConnectionThatNoLivingAgentKnowsGetsTheFloor(t *testing.T) {
	testenv.Long(t)
	for _, name := range []string{"a new download", "a new upload", "both agents are dead"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(2))
			old := b.connect(0, 1)
			b.transfer(old.server, old.client, 1)
			b.inject(fault.KillAgent, 0)
			var from, to *net.TCPConn
			switch p := b.connect(0, 1); name {
			case "a new download":
				from, to = p.server, p.client
			case "a new upload":
				from, to = p.client, p.server
			default:
				b.inject(fault.KillAgent, 1)
				from, to = old.server, old.client
			}
			s := flood(from, to)
			b.await(500*coflow.KB, s)
			began, before := time.Now(), tcpInfo(to).Bytes_received
			time.Sleep(time.Second)
			got, took := tcpInfo(to).Bytes_received-before, since(began)
			b.expectLoadsUnder(floorOfFlow * withSignals)
			b.finish(s)
			b.expectFloor(capacity*floorOfFlow, coflow.Bytes(got), took)
		})
	}
}

// The clock does not reach into pods, so only TCP's probes pass, every 200 ms.
func TestAPodsConnectionThatNoLivingAgentKnowsGetsTheFloor(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "KN1", Symptom: "of the port", Parallel: true}) {
		return
	}
	b := newPodbed(t, false, intercepting(2))
	near, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	b.inject(fault.KillAgent, 0)
	b.inject(fault.KillAgent, 1)
	p := b.between(near, far)
	s := flood(p.server, p.client)
	b.await(500*coflow.KB, s)
	if part := rateOf(s); part < 0.9*floorOfFlow {
		t.Errorf("it got %.3f of the port", part)
	}
}
