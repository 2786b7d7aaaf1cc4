package inplace_test

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// ZR7. Host 0 takes every address for its own, and so asks a name server there that never answers.
func TestASlowStartLetsNotBothTheGateAndTheKernelPay(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(4))
	b.run(0, "ip", "route", "replace", "local", "default", "dev", "lo", "table", "main")
	b.check(b.network.On(0, func() error {
		silent, err := net.ListenPacket("udp", ":53")
		if err == nil {
			b.Cleanup(func() { silent.Close() })
		}
		return err
	}))
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(3), Address: new("slow.invalid:7403")}))
	var streams []*stream
	for range 3 {
		p := b.claim(b.connect(0, 2), b.register())
		streams = append(streams, flood(p.server, p.client))
	}
	b.await(coflow.MB, streams...)
	ticket := b.register().Ticket
	b.inject(fault.KillAgent, 0)()
	b.check(b.AwaitLeases(b.ctx))
	p := b.dial(0, 1, b.entrance(ticket), b.servers[1])
	flood(p.server, p.client)
	if load := b.loads(time.Second)[0][coflow.Ingress]; load > withSignals {
		t.Errorf("the port carried %.2f of its capacity", load)
	}
	b.finish(streams...)
}

// floodWays has each pair's client upload, and its server too.
func floodWays(pairs []pair) (streams []*stream) {
	for _, p := range pairs {
		streams = append(streams, flood(p.client, p.server), flood(p.server, p.client))
	}
	return streams
}

// ZR3. Each of the three clients would pay two fifths of a port.
func TestADeadAgentsHostKeepsToTheFloorAsAServer(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(4))
	restart := b.inject(fault.KillAgent, 0)
	var pairs []pair
	for i := range 6 {
		pairs = append(pairs, b.connect(1+i%3, 0))
	}
	streams := floodWays(pairs)
	b.await(300*coflow.KB, streams...)
	b.expectLoadsUnder(floorOfPort * withSignals)
	restart()
	b.eventually("claims have replaced the guards", func() bool { return b.metric(0, "in_place_connections_at_floor") == "0" })
	b.awaitRate(2*floorOfPort*withSignals, 1e6, streams...)
	b.finish(streams...)
	for _, p := range pairs {
		p.close()
	}
	b.expectNothingLeft()
}

// ZR5.
func TestAClientWithNoAgentKeepsWithinItsServersPort(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(3))
	b.inject(fault.KillAgent, 2)
	streams := floodWays([]pair{b.connect(1, 0), b.connect(2, 0), b.connect(2, 0)})
	b.await(500*coflow.KB, streams...)
	b.expectLoadsUnder(1.05 * withSignals)
	b.finish(streams...)
}

// ZR5. The server's gate grants the tenant's other connection.
func TestAClientWithNoAgentKeepsToItsCapOnItsServersPort(t *testing.T) {
	testenv.Long(t)
	o := intercepting(3)
	o.Tenants[1].Cap = config.PortRate{Part: testCap}
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, o)
	b.inject(fault.KillAgent, 2)
	sound, alone := b.connect(1, 0), b.connect(2, 0)
	b.await(300*coflow.KB, flood(sound.client, sound.server), flood(alone.client, alone.server))
	b.expectLoadsUnder(testCap * withSignals * 1.1)
}

func TestAGuardLapsesWhenItsClientsProgramsAreRemoved(t *testing.T) {
	testenv.Long(t)
	for _, name := range []string{"the server's agent lives", "it is dead too"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(2))
			b.inject(fault.KillAgent, 0)
			streams := floodWays([]pair{b.connect(0, 1)})
			b.eventually("the server guards it", func() bool { return b.metric(1, "in_place_connections_at_floor") == "1" })
			if name == "it is dead too" {
				b.inject(fault.KillAgent, 1)
			}
			b.forgetKernel(0)
			for _, s := range streams {
				b.awaitRate(2*floorOfFlow, 1e6, s)
			}
			b.finish(streams...)
		})
	}
}

func TestClosedConnectionsLeaveNoGuardsOnAHostWithNoAgent(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	b.inject(fault.KillAgent, 1)
	numbers := must(ebpf.LoadPinnedMap(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(1)), "slot_numbers"), nil))
	defer numbers.Close()
	isEmpty := func() bool { return must(numbers.NextKeyBytes(nil)) == nil }
	for range 5 {
		p := b.connect(0, 1)
		b.transfer(p.client, p.server, coflow.KB)
		b.transfer(p.server, p.client, 100*coflow.KB)
		if isEmpty() {
			t.Error("the server's kernel does not guard the connection")
		}
		p.close()
		b.eventually("its slot is free", isEmpty)
	}
}

// XH3. The idle connections leave the upload's window room for just one segment at first, and that must be one of the client's.
func TestAGuardedUploadGetsTheFloorBesideIdleConnections(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(2))
	for host := range 2 {
		b.run(host, "sysctl", "-w", "net.ipv4.tcp_rmem=4096 131072 33554432") // A window then counts in units of 1,024 bytes.
		b.inject(fault.KillAgent, host)
	}
	time.Sleep(200 * time.Millisecond) // Their heartbeats run out.
	for range 400 {
		b.connect(0, 1)
	}
	p := b.connect(0, 1)
	b.eventually("the guard's window has room for a whole segment", func() bool {
		b.transfer(p.client, p.server, 1)
		time.Sleep(3 * lane.FloorWindow) // The floor forgets what it has paid the connection.
		info := tcpInfo(p.client)
		b.Logf("the window is %d bytes, and a segment %d", info.Snd_wnd, info.Snd_mss)
		return info.Snd_wnd >= info.Snd_mss && info.Snd_wnd < 10*info.Snd_mss // A wider one is not yet the guard's.
	})
	s := flood(p.client, p.server)
	b.awaitRate(floorOfFlow/2, 1.05*floorOfFlow, s)
	b.finish(s)
}

// ZK15.
func TestShortConnectionsKeepToTheirCapWithNoAgent(t *testing.T) {
	testenv.Long(t)
	const lowCap, size, fetches = 0.005, 4000, 25
	o := intercepting(2)
	o.Tenants[1].Cap = config.PortRate{Part: lowCap}
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, o)
	b.inject(fault.KillAgent, 0)
	b.inject(fault.KillAgent, 1)
	b.forgetKernel(1)
	time.Sleep(lane.FloorWindow) // The heartbeat runs out.
	began := time.Now()
	for range fetches {
		p := b.connect(0, 1)
		b.transfer(p.client, p.server, 10)
		b.transfer(p.server, p.client, size)
		p.close()
	}
	if times := fetches * size / float64((capacity * lowCap).Over(time.Since(began)+lane.FloorWindow)); times > 1.05 {
		t.Errorf("the tenant has had %.2f times its cap", times)
	}
}

func TestAServerInAPodIsGuardedToo(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(2))
	near, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	restart := b.inject(fault.KillAgent, 0)
	streams := floodWays([]pair{b.between(near, far)})
	b.eventually("the server guards it", func() bool { return b.metric(1, "in_place_connections_at_floor") == "1" })
	b.await(300*coflow.KB, streams...)
	restart()
	b.eventually("a claim has replaced the guard", func() bool { return b.metric(1, "in_place_connections_at_floor") == "0" })
	b.finish(streams...)
}
