package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

type discard struct{}

func (discard) Apply(entries ...Entry) []any    { return make([]any, len(entries)) }
func (discard) Snapshot() func(io.Writer) error { return func(io.Writer) error { return nil } }
func (discard) Restore(io.Reader) error         { return nil }

// loopbackLeader starts three members on real sockets and disks, in this process and without TLS.
func loopbackLeader(b *testing.B) *Replica {
	var listeners []net.Listener
	var members []Member
	for i := range 3 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		listeners = append(listeners, l)
		members = append(members, Member{Name: fmt.Sprint("c", i), Address: l.Addr().String()})
	}
	leaders := make(chan int, 100)
	replicas := make([]*Replica, len(members))
	for i, m := range members {
		r, err := Open(Config{
			Name: m.Name, Dir: b.TempDir(), Members: members, Listener: listeners[i], Logger: slog.New(slog.DiscardHandler),
			Lead: func(context.Context, uint64) { leaders <- i },
			Dial: func(ctx context.Context, to Member) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", to.Address)
			},
		}, discard{})
		if err != nil {
			b.Fatal(err)
		}
		replicas[i] = r
		b.Cleanup(func() { _ = r.Close() })
	}
	return replicas[<-leaders]
}

// measure shares b.N calls among clients, and reports their latency.
func measure(b *testing.B, clients int, call func() error) {
	took := make([]time.Duration, b.N)
	var running sync.WaitGroup
	for client := range clients {
		running.Go(func() {
			for i := client; i < b.N; i += clients {
				began := time.Now()
				if err := call(); err != nil {
					b.Error(err)
					return
				}
				took[i] = time.Since(began)
			}
		})
	}
	running.Wait()
	slices.Sort(took)
	b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}

func BenchmarkPropose(b *testing.B) {
	leader := loopbackLeader(b)
	for _, load := range []struct{ clients, bytes int }{{1, 100}, {8, 100}, {256, 100}, {1, 100_000}} {
		b.Run(fmt.Sprintf("%d clients of %d bytes", load.clients, load.bytes), func(b *testing.B) {
			entry := make([]byte, load.bytes)
			measure(b, load.clients, func() error { _, err := leader.Propose(b.Context(), entry); return err })
		})
	}
}

func BenchmarkConfirm(b *testing.B) {
	leader := loopbackLeader(b)
	for _, clients := range []int{1, 64} {
		b.Run(fmt.Sprint(clients, " clients"), func(b *testing.B) {
			measure(b, clients, func() error { return leader.Confirm(b.Context()) })
		})
	}
}

// BenchmarkSendingALargeCopy reports the longest that a heartbeat would wait, in a process that collects garbage meanwhile.
func BenchmarkSendingALargeCopy(b *testing.B) {
	m := &consensus.Message{Copy: &consensus.Copy{Snapshot: &consensus.Snapshot{State: bytes.Repeat([]byte{1}, 400<<20)}}}
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	var longest time.Duration
	running.Go(func() {
		for last := time.Now(); clock.Pause(ctx, time.Millisecond); last = time.Now() {
			longest = max(longest, time.Since(last))
		}
	})
	running.Go(func() {
		for clock.Pause(ctx, 10*time.Millisecond) {
			debug.FreeOSMemory()
		}
	})
	for b.Loop() {
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		e := newEncoder(near)
		if err := errors.Join(e.encode(m), e.Flush(), near.Close()); err != nil {
			b.Fatal(err)
		}
	}
	stop()
	running.Wait()
	b.ReportMetric(float64(longest.Milliseconds()), "longest-pause-ms")
}
