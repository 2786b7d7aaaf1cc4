package inplace_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// These tests show open bugs of claims that the server's agent never answers.

// The server's kernel does not know the connection, so its request waits, though its program has been told that it is claimed.
func TestAPoolsFirstClaimMovesWhileTheServersAgentIsDown(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "LB1", Symptom: "the request has not arrived", Parallel: true}) {
		return
	}
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf, pool, first, p := b.register(), b.openPool(), b.connect(0, 1), b.connect(0, 1)
	pool.order(tunnel.OpClaim, first, cf)
	b.inject(fault.PauseAgent, 1) // The client's agent would see a death at once, and give no early answer.
	pool.order(tunnel.OpClaim, p, cf)
	b.inject(fault.KillAgent, 1)
	must(p.client.Write([]byte{1}))
	p.server.SetReadDeadline(time.Now().Add(2 * time.Second))
	if _, err := p.server.Read(make([]byte, 1)); err != nil {
		t.Errorf("the request has not arrived: %v", err)
	}
}
