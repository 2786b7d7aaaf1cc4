package inplace_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestObservingLetsAClaimedConnectionRunFree(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	s := flood(p.server, p.client)
	b.await(100*coflow.KB, s)
	load := func() float64 { return b.loads(time.Second)[1][coflow.Egress] }

	must(b.Admin.Admin().UpdateSettings(b.ctx, &apiv1.UpdateSettingsRequest{Settings: &apiv1.Settings{Mode: new("observe")}}))
	for load() < 1.5 {
		b.check(b.ctx.Err())
	}
	if b.metric(0, "promises_suspended") != "1" {
		t.Error("the metrics do not show promises as suspended")
	}

	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(0), Mode: new("enforce")}))
	for load() > 1.05 {
		b.check(b.ctx.Err())
	}
	b.expectLoadsUnder(1.15)
	b.finish(s)
	p.close()
	b.seal(cf)
	if got := b.complete(cf); got != coflow.Bytes(s.sent.Load()) {
		t.Errorf("the coflow counts %d bytes of %d", got, s.sent.Load())
	}
}
