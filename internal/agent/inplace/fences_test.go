package inplace_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// VF7.
func TestAClaimMayBeRepeatedAtAnAgentWithNoFencesAndNoLeader(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.inject(fault.KillCoordinators, 0)
	start := b.inject(fault.RestartAgent, 0)
	b.check(agent.ForgetMemory(b.Layout.Host("h0")))
	start()
	b.claim(p, cf)
	b.transfer(p.client, p.server, coflow.KB)
}
