package tunnel_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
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
	b.expectAllRead(b.coflow)
}

// QC8
func TestAForwardOutlastsARestartDuringADrain(t *testing.T) {
	testenv.Need(t, "ss")
	t.Parallel()
	b := newTestbed(t)
	address, interrupt := b.forward("h0", allRead)
	drain := func(on bool) {
		must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: "h0", Draining: &on}))
	}
	drain(true)
	b.restart(0)
	time.Sleep(2 * time.Second) // The command is refused, which nothing shows.
	drain(false)
	b.await("the port is back", func() bool {
		listeners := must(exec.Command("ss", "-Hltn", "src", address).Output())
		return len(listeners) > 0
	})
	b.uploadThrough(address, b.listen(allowedPort))
	interrupt()
}

// OG4. A new agent confirms no drain for some seconds, so the upload comes after a first confirmation.
func TestADrainedHostsUsageIsInTheLog(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: "h1", Draining: new(true)}))
	drained := func() bool {
		return must(b.Admin.Admin().GetStatus(b.ctx, &apiv1.GetStatusRequest{Hosts: true})).Hosts[1].Drained
	}
	b.await("h1 was drained", drained)
	r := b.request()
	r.Ticket, r.DespiteDrain = must(b.job.StandingTicket(b.ctx)), true
	entrance := b.open(r)
	near, far := b.connect(entrance, b.listen(allowedPort))
	b.await("the leader heard of the tunnel", func() bool { return !drained() })
	const size = 10_000
	must(near.Write(make([]byte, size)))
	b.finishWell(entrance, near, far)
	b.await("h1 was drained again", drained)
	var charged int64
	for _, row := range must(b.Admin.Insight().GetUsage(b.ctx, &apiv1.GetUsageRequest{})).Rows {
		charged += row.Bytes
	}
	if charged < size {
		t.Errorf("the ledger has %d of %d bytes", charged, size)
	}
}

// ZO3
func TestARemovalIsExactOnlyIfTheDrainedHostIsHeard(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	for _, name := range []string{"h0", "h1"} {
		must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: name, Draining: new(true)}))
	}
	b.await("both were drained", func() bool {
		hosts := must(b.Admin.Admin().GetStatus(b.ctx, &apiv1.GetStatusRequest{Hosts: true})).Hosts
		return hosts[0].Drained && hosts[1].Drained
	})
	namesALoss := func(removed string) bool {
		must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: removed}))
		return strings.Contains(must(b.Admin.Insight().GetUsage(b.ctx, &apiv1.GetUsageRequest{})).LowerBound, "lost")
	}
	if namesALoss("h1") {
		t.Error("a host that was drained and heard has left a gap")
	}
	must(b.Inject(b.ctx, fault.KillAgent, 0))
	if !namesALoss("h0") {
		t.Error("a host that fell silent after its drain has left no gap")
	}
}
