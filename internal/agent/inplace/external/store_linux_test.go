package external_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
)

// BenchmarkStore measures one tenant's HTTPS traffic with a store on shaped links, alone and then beside another tenant's small
// fetches between two hosts. Run it as root, with -benchtime 1x. journal/decisions/hosts-with-no-agent.md has its results.
func BenchmarkStore(b *testing.B) {
	for _, load := range []string{"endless", "single", "pooled", "woken", "fresh", "capped", "dead", "upload"} {
		for _, roundTrip := range []time.Duration{0, 20 * time.Millisecond} {
			for _, congestion := range []string{"cubic", "bbr"} {
				for _, arm := range []string{"plain", "external"} {
					b.Run(fmt.Sprintf("%s/%v/%s/%s", load, roundTrip, congestion, arm), func(b *testing.B) {
						const capacity = 400 * coflow.Mbps
						links := netns.Config{Rate: netns.RateFor(capacity / 0.97), Congestion: congestion, Packet: 500 * time.Microsecond}
						measure(b, newTestbed(b, setup{links: links, capacity: capacity, scale: 62, hasPeer: true, roundTrip: roundTrip, isPlain: arm == "plain"}), load)
					})
				}
			}
		}
	}
}

// unevenSize is that of a range of a table's file: most are small, and most bytes are in the few large ones.
func unevenSize() coflow.Bytes { return min(coflow.Bytes(200e3/(1-rand.Float64())), 16*coflow.MB) }

// startLoad returns a function that ends the traffic.
func (b *testbed) startLoad(load string) (finish func()) {
	if load == "pooled" || load == "woken" {
		return b.startPool(load == "woken")
	}
	c := b.client(etl)
	connections := 8
	if load == "single" {
		connections = 1
	} else if load == "dead" {
		b.killAgent()
	} else if load == "capped" { // Each connection waits long for its turns.
		connections = 64
		b.apply("[tenants.etl]\ncap = '10Mbps'", false)
	}
	return b.repeat(connections, func() error {
		switch load {
		case "upload":
			return c.put(2 * coflow.MB)
		case "capped":
			return c.get(100 * coflow.KB)
		case "dead":
			return c.get(coflow.MB)
		case "fresh":
			defer c.http.CloseIdleConnections()
			return c.get(unevenSize())
		}
		return c.get(16 * coflow.MB)
	})
}

// startPool uses 300 connections in turn, 8 at a time. If they are woken, it uses them all at once, and then none for a while.
func (b *testbed) startPool(isWoken bool) (finish func()) {
	pool := make(chan *client, 300)
	for range cap(pool) {
		pool <- b.client(etl)
	}
	fetch := func(size coflow.Bytes) error {
		one := <-pool
		defer func() { pool <- one }()
		return one.get(size)
	}
	for range cap(pool) / 10 {
		b.together(10, func() error { return fetch(500 * coflow.KB) })
	}
	if !isWoken {
		return b.repeat(8, func() error { return fetch(unevenSize()) })
	}
	return b.repeat(1, func() error {
		b.together(cap(pool), func() error { return fetch(200 * coflow.KB) })
		time.Sleep(300 * time.Millisecond)
		return nil
	})
}

func measure(report *testing.B, b *testbed, load string) {
	const span, small = 3 * time.Second, 500 * coflow.KB
	from, to := 1, 0
	if load == "upload" {
		from, to = 0, 1
	}
	b.serve(b.on(from), listedPort)
	rival := b.clientIn(b.on(to), bi, netip.AddrPortFrom(b.network.Addr(from), listedPort))
	fetches := func(span time.Duration) (took []time.Duration) {
		for began := time.Now(); time.Since(began) < span; time.Sleep(70 * time.Millisecond) {
			took = append(took, b.together(1, func() error { return rival.get(small) }))
		}
		slices.Sort(took)
		return took
	}
	idle := fetches(time.Second / 2)

	finish := b.startLoad(load)
	time.Sleep(time.Second)
	ctx, stop := context.WithCancel(b.ctx)
	var watching sync.WaitGroup
	var peak coflow.Rate
	watching.Go(func() { peak = must(b.network.Peak(ctx, 100*time.Millisecond)) })
	agent := must(procfs.NewProc(cmp.Or(b.AgentPID(0), b.AgentPID(1))))
	moved, counts, spent, began := b.moved.Load(), must(b.network.TCPCounts("RetransSegs")), must(agent.Stat()).CPUTime(), time.Now()
	time.Sleep(span)
	seconds := time.Since(began).Seconds()
	report.ReportMetric(float64(b.moved.Load()-moved)*8e-6/seconds, "Mbps")
	report.ReportMetric((must(agent.Stat()).CPUTime()-spent)/seconds, "agent-cores")
	moved, began = b.moved.Load(), time.Now()
	beside := fetches(span)
	report.ReportMetric(float64(b.moved.Load()-moved)*8e-6/time.Since(began).Seconds(), "Mbps-both")
	report.ReportMetric(float64(must(b.network.TCPCounts("RetransSegs"))["RetransSegs"]-counts["RetransSegs"]), "resent")
	stop()
	watching.Wait()
	finish()
	report.ReportMetric(float64(peak/b.capacity), "peak")
	report.ReportMetric(idle[len(idle)/2].Seconds()*1e3, "ms-idle")
	report.ReportMetric(beside[len(beside)/2].Seconds()*1e3, "ms-p50")
	report.ReportMetric(beside[len(beside)-1].Seconds()*1e3, "ms-worst")
	report.ReportMetric(0, "ns/op")
}
