package inplace_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Nobody answers the agent, so it takes 0.7 s to catch up. On a slow machine the kill may come later, and then shows nothing.
// Without a floor the connection moves 5 KB a second, and misses the test's deadline.
func TestABootsFirstAgentLeavesTheFloorIfItDiesWhileItCatchesUp(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(2))
	restart := b.inject(fault.KillAgent, 0)
	b.forgetKernel(0)
	resumePeer, resumeLeader := b.inject(fault.PauseAgent, 1), b.inject(fault.PauseLeader, 0)
	restart()
	b.eventually("the agent has started", func() bool {
		answer, err := b.caller(0).HTTP.Get("http://" + metricsAddress + "/healthz")
		return err == nil && answer.Body.Close() == nil
	})
	b.inject(fault.KillAgent, 0)
	resumeLeader()
	resumePeer()

	p := b.connect(0, 1)
	s := flood(p.server, p.client)
	b.await(2*coflow.MB, s)
	b.expectLoadsUnder(floorOfFlow * withSignals)
	b.finish(s)
}
