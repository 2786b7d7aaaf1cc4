package inplace_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A gapWatch keeps one direction of a connection backlogged, and notes the longest time for which nothing arrived.
type gapWatch struct {
	mu   sync.Mutex
	last time.Time
	gaps *waits
	got  atomic.Int64
}

func watchGaps(from, to *net.TCPConn) *gapWatch {
	w := &gapWatch{last: time.Now(), gaps: &waits{}}
	from.SetWriteBuffer(128 << 10)
	go func() {
		for chunk := make([]byte, 32<<10); ; {
			if _, err := from.Write(chunk); err != nil {
				return
			}
		}
	}()
	go func() {
		for room := make([]byte, 64<<10); ; {
			n, err := to.Read(room)
			if err != nil {
				return
			}
			w.got.Add(int64(n))
			w.endGap()
		}
	}()
	return w
}

func (w *gapWatch) endGap() {
	w.mu.Lock()
	defer w.mu.Unlock()
	gap := since(w.last)
	w.gaps.add(gap)
	w.last = gap.to
}

// restart returns the gaps up to now, and forgets them.
func (w *gapWatch) restart() *waits {
	w.mu.Lock()
	defer w.mu.Unlock()
	gaps := w.gaps
	gaps.add(since(w.last))
	w.last, w.gaps = time.Now(), &waits{}
	return gaps
}

// machineStall returns how late a sleeper was at worst while during ran.
func machineStall(during func()) (worst time.Duration) {
	ctx, stop := context.WithCancel(context.Background())
	var probe sync.WaitGroup
	probe.Go(func() {
		for ctx.Err() == nil {
			began := time.Now()
			time.Sleep(10 * time.Millisecond)
			worst = max(worst, time.Since(began)-10*time.Millisecond)
		}
	})
	during()
	stop()
	probe.Wait()
	return worst
}

func (b *testbed) expectProgress(watches []*gapWatch, during func()) {
	b.Helper()
	for _, w := range watches {
		w.restart()
	}
	began := time.Now()
	stall := machineStall(during)
	var all []*waits
	for _, w := range watches {
		all = append(all, w.restart())
	}
	stalls := stallsSoFar()
	stolen, stallOfACore := stalls.within(since(began))
	stall = max(stall, stallOfACore)
	var gaps []time.Duration
	var late, lateByClock int
	for _, w := range all {
		byClock, had := w.worst(stalls)
		gaps = append(gaps, byClock)
		if byClock > time.Second {
			lateByClock++
		}
		if had > time.Second {
			late++
		}
	}
	slices.Sort(gaps)
	ms := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	summary := fmt.Sprintf("%d of %d coflows stood still for over 1 s; the median's longest gap was %v and the worst %v; the machine stalled for at most %v, and for %v in all",
		lateByClock, len(gaps), ms(gaps[len(gaps)/2]), ms(gaps[len(gaps)-1]), ms(stall), ms(stolen))
	if stall > 100*time.Millisecond {
		b.Skip("void: " + summary)
	}
	b.judge(lateByClock == 0, late == 0, summary)
}

// The largest receive buffer that a host allows decides the unit of its windows.
var unitsByBuffer = map[string]string{"6 MB": "6291456", "32 MB": "33554432", "128 MB": "134217728", "256 MB": "268435456", "1 GB": "1073741824"}

func (b *testbed) allowReceiveBuffers(most string) {
	for host := range b.servers {
		b.run(host, "sysctl", "net.ipv4.tcp_rmem=4096 131072 "+most)
	}
}

// Forty coflows of one connection each share a port, and nothing fails.
func TestEveryCoflowInPlaceMovesEachSecond(t *testing.T) {
	testenv.Long(t)
	for name, most := range unitsByBuffer {
		t.Run("buffers of up to "+name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
			b.allowReceiveBuffers(most)
			var watches []*gapWatch
			for range 40 {
				p := b.claim(b.connect(0, 1), b.register())
				watches = append(watches, watchGaps(p.client, p.server))
			}
			b.expectProgress(watches, func() { time.Sleep(15 * time.Second) })
		})
	}
}

func TestCoflowsInPlaceMoveWithoutALeader(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 3})
	var watches []*gapWatch
	for i := range 60 {
		p := b.claim(b.connect(i%2*2, 1), b.register())
		if i%4 < 2 {
			watches = append(watches, watchGaps(p.client, p.server))
		} else {
			watches = append(watches, watchGaps(p.server, p.client))
		}
	}
	b.expectProgress(watches, func() {
		for range 8 {
			mend := b.inject(fault.KillCoordinators, 0)
			time.Sleep(2 * time.Second)
			mend()
			time.Sleep(2 * time.Second)
		}
	})
}

// The promise excuses a cut and one second after it.
func TestAConnectionInPlaceMovesSoonAfterACut(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	w := watchGaps(p.client, p.server)
	time.Sleep(time.Second)
	other := b.network.Addr(0).String()
	b.run(1, "nft", "add table netdev cut; add chain netdev cut in { type filter hook ingress device eth0 priority 0; }; add rule netdev cut in ip saddr "+other+" drop")
	time.Sleep(7 * time.Second)
	b.run(1, "nft", "delete table netdev cut")
	time.Sleep(time.Second)
	b.expectProgress([]*gapWatch{w}, func() { time.Sleep(8 * time.Second) })
}

// Their first segments alone are twice what the port carries in 100 ms.
func TestManyConnectionsThatStartAtOnceKeepToThePort(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	cf := b.register()
	var pairs []pair
	for range 1000 {
		pairs = append(pairs, b.claim(b.connect(0, 1), cf))
	}
	time.Sleep(time.Second)
	watching, stop := context.WithTimeout(b.ctx, 2*time.Second)
	defer stop()
	go func() {
		time.Sleep(300 * time.Millisecond)
		for _, p := range pairs {
			p.server.Write(make([]byte, 8*coflow.KB))
		}
	}()
	if peak := float64(must(b.network.Peak(watching, 100*time.Millisecond)) / capacity); peak > promised {
		t.Errorf("the kernel counted %.0f%% of the port in the busiest 100 ms", 100*peak)
	}
}

// A warm connection is claimed for the lowest queue on a full port, and writes as soon as the claim has returned. It may have
// the port's turn until the test gets to look, so that port is slow, and what it carries meanwhile is allowed for.
func TestAClaimHoldsFromTheMomentThatItReturns(t *testing.T) {
	testenv.Long(t)
	const most = 70 * coflow.KB // TCP counts a segment that was held back as sent.
	b := newSlowTestbed(t)
	for range 8 {
		hog := b.claim(b.connect(0, 1), b.register())
		flood(hog.client, hog.server)
	}
	lowest := client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))}
	data := make([]byte, 2*coflow.MB)
	var early []int64
	for range 200 {
		p := b.connect(0, 1)
		b.transfer(p.client, p.server, 4*coflow.MB)
		before := bytesSent(p.client)
		b.claim(p, lowest)
		claimed := time.Now()
		p.client.SetWriteDeadline(claimed.Add(2 * time.Millisecond))
		p.client.Write(data)
		if sent := bytesSent(p.client) - before; sent > int64(most+slowCapacity.Over(time.Since(claimed))) {
			early = append(early, sent)
		}
		p.client.SetLinger(0)
		p.close()
	}
	if len(early) > 0 {
		t.Errorf("%d of 200 connections sent over %d bytes at once, and one sent %d", len(early), most, slices.Max(early))
	}
}
