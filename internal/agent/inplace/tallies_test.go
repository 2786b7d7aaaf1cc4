package inplace_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func (b *testbed) failOver() {
	b.inject(fault.KillCoordinators, 0)()
	must(b.Leader(b.ctx))
}

// bytesSent leaves out what TCP has sent again.
func bytesSent(conn *net.TCPConn) (n int64) {
	must(conn.SyscallConn()).Control(func(fd uintptr) {
		info := must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
		n = int64(info.Bytes_sent - info.Bytes_retrans)
	})
	return n
}

// The connection's packets are lost, so its TCP sends one window of them and no more.
func TestACountInPlaceIsNeverMoreThanWasSent(t *testing.T) {
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.run(1, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport 8080 drop")
	p.client.SetWriteBuffer(1 << 20)
	must(p.client.Write(make([]byte, 500*coflow.KB)))
	time.Sleep(2 * time.Second)
	b.failOver()
	if counted, sent := must(b.job.Get(b.ctx, cf.ID)).Service, bytesSent(p.client); counted > sent {
		t.Errorf("the new leader counts %d bytes, and TCP has sent %d", counted, sent)
	}
}

// All agents are well. The coflows wait behind one another, so most of what they deliver is their first segment.
func TestACountInPlaceIsAtLeastWhatWasDelivered(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	var coflows []client.Coflow
	var streams []*stream
	for i := range 20 {
		coflows = append(coflows, b.register())
		p := b.claim(b.connect(0, 1), coflows[i])
		streams = append(streams, flood(p.client, p.server))
	}
	time.Sleep(time.Second)
	var delivered []int64
	for _, s := range streams {
		delivered = append(delivered, s.received.Load())
	}
	time.Sleep(2 * time.Second)
	b.failOver()
	short, example := 0, [2]int64{}
	for i, cf := range coflows {
		if counted := must(cluster.FirstCount(b.ctx, b.job, cf.ID)).Service; counted < delivered[i] {
			short, example = short+1, [2]int64{counted, delivered[i]}
		}
	}
	if short > 0 {
		t.Errorf("%d of 20 counts lack bytes that were read 2 s before the failover; one is %d of %d", short, example[0], example[1])
	}
}

func TestBytesAtTheKernelsFloorAreCounted(t *testing.T) {
	const size = 2 * coflow.MB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	restart := b.inject(fault.KillAgent, 0)
	b.transfer(p.client, p.server, size)
	restart()
	b.check(b.AwaitLeases(b.ctx))
	time.Sleep(time.Second)
	p.close()
	if got := b.complete(cf); got != size {
		t.Errorf("the coflow is complete with a count of %d, and %d bytes were read", got, size)
	}
}

// Four hosts each send four short messages to a fifth, whose port is full.
func TestLoansKeepToThePort(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(6))
	honest := b.claim(b.connect(5, 0), b.register())
	var pairs []pair
	for i := range 16 {
		pairs = append(pairs, b.connect(1+i%4, 0))
		go io.Copy(io.Discard, pairs[i].server)
	}
	b.await(2*coflow.MB, flood(honest.client, honest.server))
	peakOf := func(during func()) float64 {
		watching, stop := context.WithTimeout(b.ctx, time.Second)
		defer stop()
		time.AfterFunc(300*time.Millisecond, during)
		return float64(must(b.network.Peak(watching, 100*time.Millisecond)) / capacity)
	}
	before := peakOf(func() {})
	peak := peakOf(func() {
		for _, p := range pairs {
			p.client.Write(make([]byte, 55*coflow.KB))
		}
	})
	if peak > promised {
		t.Errorf("the kernel counted %.0f%% of the port in the busiest 100 ms, and %.0f%% without the messages", 100*peak, 100*before)
	}
}

// The floor is 2 MB a second here, which is what a connection gets if that agent is dead.
func TestAConnectionTowardsAPausedAgentGetsTheFloor(t *testing.T) {
	testenv.Long(t)
	for _, kind := range []fault.Kind{fault.KillAgent, fault.PauseAgent} {
		t.Run(string(kind), func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
			p := b.claim(b.connect(0, 1), b.register())
			up := flood(p.client, p.server)
			b.await(coflow.MB, up)
			b.inject(kind, 1)
			time.Sleep(time.Second)
			before := up.received.Load()
			time.Sleep(3 * time.Second)
			if moved := up.received.Load() - before; moved < 300_000 {
				t.Errorf("%d bytes arrived in 3 s", moved)
			}
		})
	}
}
