package inplace_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// E8. The first seal is that of a Flink job which has finished.
func TestAReceivedCoflowEndsThoughAClosedConnectionsServerIsLost(t *testing.T) {
	t.Parallel()
	for _, acceptBroken := range []bool{true, false} {
		t.Run(fmt.Sprint("accept_broken=", acceptBroken), func(t *testing.T) { sealAfterALostServer(t, acceptBroken) })
	}
}

func sealAfterALostServer(t *testing.T, acceptBroken bool) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.transfer(p.server, p.client, coflow.MB)
	b.run(1, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; policy drop; }")
	b.inject(fault.KillAgent, 1)
	b.check(p.client.Close())
	must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: acceptBroken}))
	ctx, cancel := context.WithTimeout(b.ctx, 15*time.Second)
	defer cancel()
	if _, err := b.job.Wait(ctx, cf.ID); err != nil {
		t.Errorf("the coflow has not ended well: %v", err)
	}
}
