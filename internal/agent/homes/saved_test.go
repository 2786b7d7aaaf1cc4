package homes_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// destroy takes a host's agent, its disk and its memory.
func (b *testbed) destroy(host int) (replace func() error) {
	replace = must(b.Inject(b.ctx, fault.WipeAgent, host))
	b.check(agent.ForgetMemory(b.Layout.Host(b.Config.Hosts[host].Name)))
	return replace
}

// killPeers leaves the home with no custodian.
func (b *testbed) killPeers() (revive func() error) {
	first, second := must(b.Inject(b.ctx, fault.KillAgent, 1)), must(b.Inject(b.ctx, fault.KillAgent, 2))
	return func() error { return errors.Join(first(), second()) }
}

func (b *testbed) expectRegistered(given answer) {
	b.t.Helper()
	brief, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	found, err := b.to.Find(brief, "", given.Name)
	for ; errors.Is(err, client.ErrNotFound); time.Sleep(10 * time.Millisecond) {
		found, err = b.to.Find(brief, "", given.Name)
	}
	if !given.Provisional || found.ID != given.ID {
		b.t.Errorf("the job was given %+v, and the leader has coflow %d: %v", given, found.ID, err)
	}
}

// K201
func TestAHomesCallsOutlastAReboot(t *testing.T) {
	b := newTestbed(t)
	sealed, cancelled := b.post("/v1/register", nil).ID, b.post("/v1/register", nil).ID
	revive, revivePeers := must(b.Inject(b.ctx, fault.KillCoordinators, 0)), b.killPeers()
	b.sealInVain(sealed)
	b.inVain("/v1/cancel", map[string]any{"id": cancelled})
	given := b.post("/v1/register", atOnce)
	b.restartHome(fault.RebootHost)
	b.restartHome(fault.RebootHost)
	b.check(errors.Join(revive(), revivePeers()))
	b.expectRegistered(given)
	b.expectEnd(sealed, client.Complete)
	b.expectEnd(cancelled, client.Cancelled)
}

// untilDelivered is the seal of a block that has confirmed its bytes.
func untilDelivered(id client.ID) map[string]any {
	return map[string]any{"id": id, "received": true, "accept_broken": true, "until": "delivered"}
}

func wordAlone(id client.ID) map[string]any {
	return map[string]any{"id": id, "received": true, "until": "delivered"}
}

// K201
func TestAProvisionalCoflowOutlastsItsHomesDisk(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	given := b.post("/v1/register", atOnce)
	for !b.isInCustody() {
		b.check(b.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	b.destroy(0)
	b.check(revive())
	b.expectRegistered(given)
}

func (b *testbed) isInCustody() bool {
	return slices.ContainsFunc(b.Config.Hosts[1:], func(h config.Host) bool {
		calls, _ := os.ReadFile(filepath.Join(b.Layout.Host(h.Name), b.Config.Paths.Data, "calls"))
		return len(calls) > 0
	})
}

// K202. The home never returns, and its custodians reboot.
func TestDeliveredOutlastsItsHost(t *testing.T) {
	b := newTestbed(t)
	committed := b.post("/v1/register", nil).ID
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	all := []client.ID{committed, b.post("/v1/register", atOnce).ID}
	for _, id := range all {
		if got := b.post("/v1/seal", untilDelivered(id)); !got.Provisional {
			t.Fatalf("with no coordinator, the seal gave %+v", got)
		}
	}
	block, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error { s.ConfirmReceived(); return nil }, client.UntilDelivered())
	b.check(err)
	b.destroy(0)
	rebootFirst, rebootSecond := must(b.Inject(b.ctx, fault.RebootHost, 1)), must(b.Inject(b.ctx, fault.RebootHost, 2))
	b.check(revive())
	must(b.Leader(b.ctx))
	time.Sleep(2 * time.Second) // The leader then misses the home, and would hold a mere word up for it.
	b.check(errors.Join(rebootFirst(), rebootSecond()))
	for _, id := range append(all, block.ID) {
		b.expectEnd(id, client.Complete)
	}
}

// K202. The leader would not complete this coflow, so no host may promise that.
func TestAHostSaysNoDeliveredWhileItsUploadIsUnread(t *testing.T) {
	b := newTestbed(t)
	cf := b.post("/v1/register", nil)
	server := must(net.Listen("tcp", net.JoinHostPort(b.TunnelTarget(2), "9000")))
	defer server.Close()
	port := must(tunnel.Open(b.ctx, must(b.TunnelAPI(0)), tunnel.Request{Ticket: cf.Ticket, Host: "h2", Port: 9000}))
	defer port.Close()
	near := must(net.Dial("tcp", port.Address))
	defer near.Close()
	must(near.Write([]byte(payload)))
	defer must(server.Accept()).Close()
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	if got := b.post("/v1/seal", wordAlone(cf.ID)); got.Error != "no_coordinator" {
		t.Errorf("the seal gave %+v", got)
	}
}

// XG1. The coflow's entrance is another host.
func TestAHostSaysNoDeliveredOfConnectionsThatItHasNotSeen(t *testing.T) {
	b := newTestbed(t)
	cf := b.post("/v1/register", nil)
	b.upload(client.Coflow{Ticket: cf.Ticket})
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	if got := b.post("/v1/seal", wordAlone(cf.ID)); got.Error != "no_coordinator" {
		t.Errorf("the seal gave %+v", got)
	}
}

// uploadFromHome has an upload read to its end.
func (b *testbed) uploadFromHome(cf answer) {
	server := must(net.Listen("tcp", net.JoinHostPort(b.TunnelTarget(2), "9000")))
	defer server.Close()
	port := must(tunnel.Open(b.ctx, must(b.TunnelAPI(0)), tunnel.Request{Ticket: cf.Ticket, Host: "h2", Port: 9000}))
	near := must(net.Dial("tcp", port.Address)).(*net.TCPConn)
	must(near.Write([]byte(payload)))
	b.check(near.CloseWrite())
	far := must(server.Accept())
	must(io.ReadAll(far))
	b.check(far.Close())
	must(io.ReadAll(near))
	b.check(near.Close())
	port.Close()
}

// XG1. The last agent may have seen a break.
func TestAHostSaysNoDeliveredOfACoflowThatIsOlderThanItsAgent(t *testing.T) {
	b := newTestbed(t)
	cf := b.post("/v1/register", nil)
	b.restartHome(fault.KillAgent)
	b.uploadFromHome(cf)
	b.awaitFreeQuota() // So nothing but the coflow's age stands in the way.
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	if got := b.post("/v1/seal", wordAlone(cf.ID)); got.Error != "no_coordinator" {
		t.Errorf("the seal gave %+v", got)
	}
}

// deliverInAnOutage returns a coflow whose job has given the word alone, for an upload that was read, and has been told delivered.
func (b *testbed) deliverInAnOutage() (id client.ID, revive func() error) {
	cf := b.post("/v1/register", nil)
	b.uploadFromHome(cf)
	revive = must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	if got := b.post("/v1/seal", wordAlone(cf.ID)); !got.Provisional {
		b.t.Fatalf("with no coordinator, the seal gave %+v", got)
	}
	return cf.ID, revive
}

// XG1, XG2
func TestACustodianGetsTheJobsOwnSealAndNoToken(t *testing.T) {
	b := newTestbed(t)
	id, revive := b.deliverInAnOutage()
	copies := 0
	for _, h := range b.Config.Hosts[1:] {
		calls, _ := os.ReadFile(filepath.Join(b.Layout.Host(h.Name), b.Config.Paths.Data, "calls"))
		for line := range bytes.Lines(calls) {
			var stored struct{ Record []byte }
			var signed, call apiv1.HandOverRequest
			if json.Unmarshal(line, &stored) != nil || stored.Record == nil { // The second custodian may still be writing.
				continue
			}
			b.check(proto.Unmarshal(stored.Record, &signed))
			b.check(proto.Unmarshal(signed.Relayed, &call))
			copies++
			if len(call.EncryptedToken) > 0 {
				t.Errorf("%s has the job's token", h.Name)
			}
			if call.Seal.GetAcceptBroken() {
				t.Errorf("%s has a seal that accepts broken connections", h.Name)
			}
		}
	}
	if copies == 0 {
		t.Error("no custodian has the seal")
	}
	b.check(revive())
	b.expectEnd(id, client.Complete)
}

// K202
func TestDeliveredByTheWordAloneOutlastsItsHost(t *testing.T) {
	b := newTestbed(t)
	id, revive := b.deliverInAnOutage()
	b.destroy(0)
	rebootFirst, rebootSecond := must(b.Inject(b.ctx, fault.RebootHost, 1)), must(b.Inject(b.ctx, fault.RebootHost, 2))
	b.check(revive())
	must(b.Leader(b.ctx))
	time.Sleep(2 * time.Second) // The leader then misses the home.
	b.check(errors.Join(rebootFirst(), rebootSecond()))
	b.expectEnd(id, client.Complete)
}

// K202
func TestAHostThatIsAloneSaysOfNothingThatItIsDelivered(t *testing.T) {
	b := newTestbed(t)
	id := b.post("/v1/register", nil).ID
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.killPeers()
	if got := b.post("/v1/seal", untilDelivered(id)); got.Error != "no_coordinator" {
		t.Errorf("the seal gave %+v", got)
	}
}

func TestACustodianRelaysOnlyWhatAHomeHasSigned(t *testing.T) {
	b := newTestbed(t)
	node := func(host string) *trust.Node {
		return must(config.LoadAgent(config.Overrides{File: b.Layout.Host(host) + "/" + config.FileName})).Trust
	}
	held := must(trust.ReadTicket(b.takeTicket(b.Secrets.TenantTokens[cluster.DefaultTenant]))).Origin.Quota
	id := b.post("/v1/register", nil).ID
	call := must(proto.Marshal(&apiv1.HandOverRequest{UnderQuota: uint64(held), Cancel: &apiv1.CancelRequest{Id: uint64(id)}}))
	relay := func(pass string) error {
		request := &apiv1.HandOverRequest{Relayed: call, HomesPass: pass}
		return b.to.As(node("h1").Pass()).Call(b.ctx, apiv1.CoflowServiceHandOverProcedure, request, new(apiv1.HandOverResponse))
	}
	for what, pass := range map[string]string{
		"no pass": "", "one for another call": node("h0").PassFor(call[1:]), "the custodian's own": node("h1").PassFor(call),
	} {
		if err := relay(pass); !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if found := node("h1").CheckPass(node("h0").PassFor(nil)); found.Name != "" {
		t.Errorf("a pass for one call passes for that of %s", found.Name)
	}
	b.check(relay(node("h0").PassFor(call)))
	b.expectEnd(id, client.Cancelled)
}

// A73. There is no custodian, so only the log can have saved it.
func TestASuccessOutlastsItsHostAndTheLeader(t *testing.T) {
	b := newTestbed(t)
	b.killPeers()
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	w, r := must(b.job.Send(b.ctx, cf.Ticket, client.Flow{}, "h0")), must(b.job.Receive(b.ctx, cf.Ticket, client.Flow{}))
	go func() { _, _ = io.Copy(io.Discard, r) }()
	must(io.WriteString(w, payload))
	b.check(w.Close())
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.destroy(0)
	b.check(revive())
	must(b.to.Seal(b.ctx, cf.ID, client.FirstFlows(1)))
	b.expectEnd(cf.ID, client.Complete)
}

func TestATicketOutlastsTheDiskOfAHostThatIsAlone(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "K201", Symptom: "has no ending and no reason", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.killPeers()
	given := b.post("/v1/register", atOnce)
	b.destroy(0)
	b.check(revive())
	if _, err := b.to.Get(b.ctx, given.ID); given.Provisional && errors.Is(err, client.ErrNotFound) {
		t.Errorf("coflow %d has no ending and no reason", given.ID)
	}
}
