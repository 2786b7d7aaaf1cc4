package tunnel_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestObservingLetsATunnelRunFree(t *testing.T) {
	testenv.Long(t)
	const slow, size = 2 * coflow.Mbps, 500 * coflow.KB
	b := newTestbed(t)
	set := func(mode string) {
		must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{
			Name: cluster.HostName(0), MoreNames: []string{cluster.HostName(1)}, Mode: &mode, CapacityMbps: new(float64(slow / coflow.Mbps)),
		}))
	}
	target := b.listen(allowedPort)
	near, far := b.connect(b.open(b.request()), target)
	load := func() float64 {
		if b.ctx.Err() != nil {
			t.Fatal("the tunnel never followed the mode")
		}
		began := time.Now()
		b.exchange(near, far, size)
		return float64(size) / float64(slow.Over(time.Since(began)))
	}
	set("enforce")
	for load() > 1.05 {
	}
	set("observe")
	for load() < 4 {
	}
	set("enforce")
	for load() > 1.05 {
	}
}
