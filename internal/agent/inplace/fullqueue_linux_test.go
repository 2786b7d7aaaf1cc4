package inplace_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// T360. Behind a full queue the other agent seems absent and no ping is answered. A slow machine can only make them fewer.
func TestUnansweredPingsGrowRare(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	var isFull atomic.Bool
	var pings atomic.Int64
	p := b.claim(b.middlebox(func(from int, segment []byte) bool {
		const flagsAt, ping = 47, 1
		if isFull.Load() && from == 0 && isSignal(segment) && segment[flagsAt]&ping != 0 {
			pings.Add(1)
		}
		return !isFull.Load()
	}), b.register())
	b.transfer(p.client, p.server, 10*coflow.KB)
	b.inject(fault.KillAgent, 1)
	began := time.Now()
	isFull.Store(true)
	sending := flood(p.client, p.server)
	b.eventually("the gap has had time to grow", func() bool { return pings.Load() >= 7 })
	if took := time.Since(began); took < 3*time.Second {
		t.Errorf("seven pings took only %v", took)
	}
	isFull.Store(false)
	b.await(100*coflow.KB, sending)
}

// T360. The handshake's last ACK is lost, and the server's agent hears of the claim only when its time is up.
func TestAPromisedClaimOutlastsALostAckAndALateAnswer(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	s := newLossySwitch(t, cluster.Options{Hosts: 2})
	cf, pool := s.register(), s.openPool()
	pool.order(tunnel.OpClaim, s.connect(0, 1), cf)
	resume := s.inject(fault.PauseAgent, 1)
	s.drop(0, fmt.Sprintf("tcp dport %d tcp flags & syn == 0", serverPort))
	conn := must(s.network.Dial(s.ctx, 0, netip.AddrPortFrom(s.network.Addr(1), serverPort).String())).(*net.TCPConn)
	defer conn.Close()
	pool.order(tunnel.OpClaim, pair{client: conn, to: 1}, cf)
	time.Sleep(2100 * time.Millisecond) // The server repeats its SYN-ACK at 1 s and at 3.
	s.heal()
	resume()
	deadline, _ := s.ctx.Deadline()
	s.check(s.servers[1].(*net.TCPListener).SetDeadline(deadline))
	server := must(s.servers[1].Accept()).(*net.TCPConn)
	defer server.Close()
	s.check(server.SetDeadline(deadline))
	must(conn.Write([]byte{1}))
	if _, err := io.ReadFull(server, make([]byte, 1)); err != nil {
		t.Errorf("the server's read: %v", err)
	}
}
