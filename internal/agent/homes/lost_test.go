package homes_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// K201, XG3. The host's removal ends its quota as the fence would after 11 minutes.
func TestATicketThatNoOtherMachineKnowsOfEndsWithAReason(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.killPeers()
	given := b.post("/v1/register", atOnce)
	b.destroy(0)
	b.check(revive())
	must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: "h0"}))

	found := must(b.to.Get(b.ctx, given.ID))
	if !given.Provisional || found.State != client.Failed || !strings.Contains(found.Reason, "provisional ticket") {
		t.Errorf("the job was given %+v, and the leader has %+v", given, found)
	}
	if _, err := b.to.Wait(b.ctx, given.ID); !errors.As(err, new(*client.EndedError)) {
		t.Errorf("a wait gave %v", err)
	}
	if _, err := b.to.Seal(b.ctx, given.ID, client.FirstFlows(0)); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a seal gave %v", err)
	}
}

// XG3. The custodians keep the acknowledgement and lack the registration, so the leader adopts the ticket.
func TestASuccessOutlastsTheHomeOfItsProvisionalCoflow(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	given := b.provisional("")
	w, r := must(b.job.Send(b.ctx, given.Ticket, client.Flow{}, "h0")), must(b.job.Receive(b.ctx, given.Ticket, client.Flow{}))
	go func() { _, _ = io.Copy(io.Discard, r) }()
	must(io.WriteString(w, payload))
	b.check(w.Close())
	b.destroy(0)
	revivePeers := b.killPeers()
	for _, h := range b.Config.Hosts[1:] {
		b.check(os.RemoveAll(filepath.Join(b.Layout.Host(h.Name), b.Config.Paths.Data, "calls")))
	}
	b.check(errors.Join(revive(), revivePeers()))
	_, err := b.to.Get(b.ctx, given.ID)
	for ; errors.Is(err, client.ErrNotFound); time.Sleep(10 * time.Millisecond) {
		_, err = b.to.Get(b.ctx, given.ID)
	}
	b.check(err)
	must(b.to.Seal(b.ctx, given.ID, client.FirstFlows(1)))
	b.expectEnd(given.ID, client.Complete)
}
