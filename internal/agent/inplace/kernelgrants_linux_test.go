package inplace_test

import (
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Both agents are stopped again and again, too briefly for the floor to begin.
func TestStarvedCoflowsMoveWhileBothAgentsStandStill(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	b.expectMovesWhileAgentsStand(b.startCrowd(20, 0, 1)[10:]) // The older ones may have their turns.
}

// A host with no lease lends its kernel nothing.
func TestStarvedCoflowsMoveWithNoLeaseWhileBothAgentsStandStill(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	watches := b.startCrowd(20, 0, 1)[10:]
	b.inject(fault.KillCoordinators, 0)
	for host := range 2 {
		b.eventually("the lease has expired", func() bool { return b.metric(host, "agent_at_floor") == "1" })
	}
	b.expectMovesWhileAgentsStand(watches)
}

func (b *testbed) expectMovesWhileAgentsStand(watches []*gapWatch) {
	signalBoth := func(s syscall.Signal) {
		for host := range 2 {
			b.check(syscall.Kill(b.AgentPID(host), s))
		}
	}
	// A minimum comes about 210 ms after the sender's agent has shut the window, which it does between two stops. With this
	// period, that is in a stop. With one of 100 ms it never is, so a late wake-up must not lengthen the period.
	const period = 80 * time.Millisecond
	first := time.Now()
	awaitNextStop := func() {
		time.Sleep(20 * time.Millisecond)
		time.Sleep(period - time.Since(first)%period)
	}
	moved := map[int]bool{}
	for stops := 0; len(moved) < len(watches); awaitNextStop() {
		if stops == 200 || b.ctx.Err() != nil {
			b.Fatalf("only %d of %d coflows have moved during %d stops", len(moved), len(watches), stops)
		}
		began := time.Now()
		signalBoth(syscall.SIGSTOP)
		var got [2][]int64
		for look, after := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
			time.Sleep(after)
			for _, w := range watches {
				got[look] = append(got[look], w.got.Load())
			}
		}
		if time.Since(began) < 70*time.Millisecond {
			stops++
			for i := range watches {
				if got[1][i] > got[0][i] {
					moved[i] = true
				}
			}
		}
		signalBoth(syscall.SIGCONT)
	}
}

// On these ports a busy connection has a standing grant of 64 KB. Without signals, the floor adds nothing for 4 s.
func TestGrantsExpireWhenTheirAgentDies(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) {
		for host := range c.Hosts {
			c.Hosts[host].Capacity = config.Rate(10_000 * coflow.Mbps)
		}
	}})
	var blocked atomic.Bool
	p := b.claim(b.middlebox(func(_ int, s []byte) bool { return !blocked.Load() || !isSignal(s) }), b.register())
	for range 5 {
		b.transfer(p.client, p.server, 200*coflow.KB)
	}
	b.inject(fault.KillAgent, 0)
	b.inject(fault.KillAgent, 1)
	for range 3 { // The heartbeat runs out. Each packet then had the floor add to the standing grant (T359).
		time.Sleep(150 * time.Millisecond)
		b.transfer(p.client, p.server, 1)
	}
	b.check(p.server.SetReadDeadline(time.Now().Add(time.Second)))
	blocked.Store(true)
	go p.client.Write(make([]byte, 60*coflow.KB))
	if got, _ := io.Copy(io.Discard, p.server); got > 4096 {
		t.Errorf("%d bytes came on grants that no agent counts", got)
	}
}
