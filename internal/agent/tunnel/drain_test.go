package tunnel_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// E6
func TestAnEnginesTunnelPassesADrainAtBothEnds(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	for _, host := range []string{"h0", "h1"} {
		must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: host, Draining: new(true)}))
	}
	b.await("both agents confirmed the drain", func() bool {
		hosts := must(b.Admin.Admin().GetStatus(b.ctx, &apiv1.GetStatusRequest{Hosts: true})).Hosts
		return hosts[0].Drained && hosts[1].Drained
	})
	r := b.request()
	r.DespiteDrain = true
	entrance := b.open(r)
	b.uploadThrough(entrance.Address, b.listen(allowedPort))
	b.expect(entrance, tunnel.Finished, "")
	b.expectCompletes(b.coflow)
}
