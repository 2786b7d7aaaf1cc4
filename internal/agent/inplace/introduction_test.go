package inplace_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// LB1. The server's agent has never had the connection. Its kernel must let the request in, hold the answer, and keep both for the count.
func TestAPoolsFirstClaimMovesWhileTheServersAgentIsDown(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	const size = 600 * coflow.KB // The floor may pay a third of that at once.
	for name, c := range map[string]struct {
		killed []int
		closed bool
	}{
		"it stands still":     {},
		"it dies":             {killed: []int{1}},
		"both agents die":     {killed: []int{0, 1}},
		"it closes meanwhile": {killed: []int{1}, closed: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf, pool, first, p := b.register(), b.openPool(), b.connect(0, 1), b.connect(0, 1)
			pool.order(tunnel.OpClaim, first, b.register())
			resume := b.inject(fault.PauseAgent, 1) // The client's agent would see a death at once, and give no early answer.
			pool.order(tunnel.OpClaim, p, cf)
			var restarts []func()
			for _, host := range c.killed {
				restarts = append(restarts, b.inject(fault.KillAgent, host))
			}
			// The claim would lapse after a minute, and the connection then run free.
			b.check(p.server.SetReadDeadline(time.Now().Add(30 * time.Second)))
			if took := b.fetch(p, size); took < 200*time.Millisecond { // The floor needs 300 ms, and the port itself 60.
				t.Errorf("%d bytes took %v, so the server was not held to the floor", size, took)
			}
			if c.closed {
				p.close()
			}
			resume()
			for _, restart := range restarts {
				restart()
			}
			b.check(b.AwaitLeases(b.ctx))
			p.close()
			b.expectCount(cf, requestSize+size)
		})
	}
}

// The client's agent stands still, so it cannot hear that its promise is void.
func TestAHostThatHasComeToEncryptTakesNoIntroduction(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf, pool, p := b.register(), b.openPool(), b.connect(0, 1)
	pool.order(tunnel.OpClaim, b.connect(0, 1), cf)
	resumeServer := b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, cf)
	resumeClient, restart := b.inject(fault.PauseAgent, 0), b.inject(fault.KillAgent, 1)
	resumeServer()
	b.setEncryption(1, true)
	restart()
	b.eventually("the agent has a lease", func() bool { return b.metric(1, "agent_at_floor") == "0" })
	must(p.client.Write([]byte("secret")))
	b.check(p.server.SetReadDeadline(time.Now().Add(time.Second)))
	if _, err := p.server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the server's read returned %v", err)
	}
	resumeClient()
	b.expectEndedForEncryption(p)
}

// The server's kernel draws an ACK from its TCP with four bytes that it has had. Any others could enter the stream. TCP names them in that ACK.
func TestAnIntroductionRepeatsOnlyOldBytes(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	var port atomic.Uint32
	var namesOldBytes atomic.Bool
	first := b.middlebox(func(from int, s []byte) bool {
		if header := s[:4*(s[12]>>4)]; from == 1 && uint32(binary.BigEndian.Uint16(s[2:])) == port.Load() {
			ack := binary.BigEndian.Uint32(s[8:])
			block := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, ack-4), ack)
			namesOldBytes.CompareAndSwap(false, bytes.HasSuffix(header, block))
		}
		return true
	})
	pool, p := b.openPool(), b.dial(0, 1, first.client.RemoteAddr().(*net.TCPAddr).AddrPort(), b.servers[1])
	port.Store(uint32(p.client.LocalAddr().(*net.TCPAddr).Port))
	pool.order(tunnel.OpClaim, first, b.register())
	cf := b.register()
	b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, cf)
	b.transfer(p.client, p.server, requestSize)
	if !namesOldBytes.Load() {
		t.Error("the server's TCP has not had the four bytes before its next")
	}
}
