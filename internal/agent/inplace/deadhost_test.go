package inplace_test

import (
	"context"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The seal is that of a Flink job which has finished.
func TestAReceivedCoflowEndsThoughAClosedConnectionsServerIsLost(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "E8", Symptom: "the coflow has not ended", Parallel: true}) {
		return
	}
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.transfer(p.server, p.client, coflow.MB)
	b.run(1, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; policy drop; }")
	b.inject(fault.KillAgent, 1)
	b.check(p.client.Close())
	must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: true}))
	ctx, cancel := context.WithTimeout(b.ctx, 15*time.Second)
	defer cancel()
	if _, err := b.job.Wait(ctx, cf.ID); err != nil {
		t.Errorf("the coflow has not ended well: %v", err)
	}
}
