//go:build linux

package hostile

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// clientHello returns the first message of a handshake.
func clientHello(t *testing.T) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	hello := make([]byte, 16<<10)
	n, err := far.Read(hello)
	check(t, err)
	return hello[:n]
}

// replayHellos sends the same hello on one connection after another, many at a time, while during runs. It returns how
// many were answered in a second.
func replayHellos(t *testing.T, address string, during func()) (rate float64) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	hello, began := clientHello(t), time.Now()
	var answered atomic.Int64
	var strangers sync.WaitGroup
	for range 800 {
		strangers.Go(func() {
			for ctx.Err() == nil {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err != nil {
					continue
				}
				_ = conn.(*net.TCPConn).SetLinger(0)
				keep := context.AfterFunc(ctx, func() { conn.Close() })
				_, _ = conn.Write(hello)
				if n, _ := conn.Read(make([]byte, 1)); n > 0 {
					answered.Add(1)
				}
				keep()
				conn.Close()
			}
		})
	}
	during()
	stop()
	strangers.Wait()
	return float64(answered.Load()) / time.Since(began).Seconds()
}

// X86. Each answer to a hello takes half a millisecond, so 2,000 a second would leave a thread nothing else.
func TestReplayedHellosTakeOnlyAPartOfANodesTime(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1") // for the nodes
	s := newSite(t, 1, 2, 100*coflow.Mbps)
	flow := s.pour(0, 1)
	member := s.Config.Coordinators[0]
	for address, most := range map[string]float64{s.Config.Hosts[1].Address: 1200, member.API: 600, member.Raft: 600} {
		rate := replayHellos(t, address, func() {
			if moved, _ := flow.watch(1500 * time.Millisecond); moved == 0 {
				t.Errorf("ann's flow stands still while %s is flooded", address)
			}
			s.register("ann")
		})
		if rate > most {
			t.Errorf("%s answers %.0f hellos a second", address, rate)
		}
	}
}
