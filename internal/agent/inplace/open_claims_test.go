package inplace_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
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

// The client's host cannot know whether the server's has counted those bytes for the coflow.
func TestUsageHasWhatMovesAfterAnAgentDiesWithAClaimUnanswered(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "LB2", Symptom: "200000 bytes have moved, and the ledger has", Parallel: true}) {
		return
	}
	const size = 100 * coflow.KB
	b := newTestbed(t, intercepting(2))
	cf, p := b.register(), b.connect(0, 1)
	b.transfer(p.server, p.client, size)
	b.expectUsage(size, 20*time.Second)
	resume := b.inject(fault.PauseAgent, 1)
	caller, answer := b.caller(0), make(chan error, 1)
	go func() { answer <- caller.Claim(b.ctx, p.claimFor(cf)) }()
	for range 10 { // No event shows that the agent has the claim, but it has then served ten later calls.
		time.Sleep(100 * time.Millisecond)
		b.metric(0, "in_place_connections")
	}
	restartClients, restartServers := b.inject(fault.KillAgent, 0), b.inject(fault.KillAgent, 1)
	if refusal, refused := errors.AsType[*tunnel.Error](<-answer); refused {
		t.Skipf("the machine stalled, so the claim had ended before the kill: %v", refusal)
	}
	b.transfer(p.server, p.client, size)
	p.close()
	resume()
	restartClients()
	restartServers()
	b.check(b.AwaitLeases(b.ctx))
	b.expectUsage(2*size, 3*time.Second)
}
