package inplace_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// E8. The seal is that of a Flink job which has finished.
func TestAReceivedCoflowEndsThoughAClosedConnectionsServerIsLost(t *testing.T) {
	b, cf := sealAfterALostServer(t, true)
	ctx, cancel := context.WithTimeout(b.ctx, 15*time.Second)
	defer cancel()
	if _, err := b.job.Wait(ctx, cf.ID); err != nil {
		t.Errorf("the coflow has not ended well: %v", err)
	}
}

// K205.
func TestTheWordAloneDoesNotSpeakForALostServer(t *testing.T) {
	testenv.Long(t)
	b, cf := sealAfterALostServer(t, false)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	if ended, err := b.job.Wait(ctx, cf.ID); !ended.State.Ended() || ended.State == client.Complete || !strings.Contains(ended.Reason, "h1") {
		t.Errorf("the coflow is %v (%v), want it ended with no success and with its server's name", ended.State, err)
	}
}

func sealAfterALostServer(t *testing.T, acceptBroken bool) (*testbed, client.Coflow) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.transfer(p.server, p.client, coflow.MB)
	b.eventually("the leader hears of the connection", func() bool { return must(b.job.Get(b.ctx, cf.ID)).Service > 0 })
	b.run(1, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; policy drop; }")
	b.inject(fault.KillAgent, 1)
	b.check(p.client.Close())
	must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: acceptBroken}))
	return b, cf
}

// K205. The connection stays open throughout.
func TestTheWordWaitsUntilAClaimsBytesAreRead(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write(make([]byte, 100)))
	b.eventually("the leader hears of the connection", func() bool { return must(b.job.Get(b.ctx, cf.ID)).Service > 0 })
	ctx, cancel := context.WithTimeout(b.ctx, 8*time.Second)
	defer cancel()
	if got, _ := b.job.SealAndWait(ctx, cf.ID, client.Seal{Tunnels: true, Received: true}); got.State == client.Complete {
		t.Fatal("the coflow is complete, and its server has read nothing")
	}
	must(io.ReadFull(p.server, make([]byte, 100)))
	b.sealWithWord(cf)
}

// XA8. The reader's socket outlives the reset, and so do its bytes.
func TestTheWordWaitsForTheBytesOfAConnectionThatWasReset(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write(make([]byte, 100)))
	must(io.ReadFull(p.server, make([]byte, 1)))
	b.eventually("the leader hears of the connection", func() bool { return must(b.job.Get(b.ctx, cf.ID)).Service > 0 })
	b.check(p.client.SetLinger(0))
	b.check(p.client.Close())
	ctx, cancel := context.WithTimeout(b.ctx, 9*time.Second)
	defer cancel()
	if got, _ := b.job.SealAndWait(ctx, cf.ID, client.Seal{Tunnels: true, Received: true}); got.State == client.Complete {
		t.Error("the coflow is complete, and its server has read one byte of 100")
	}
}
