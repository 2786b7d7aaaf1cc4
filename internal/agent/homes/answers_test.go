package homes_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// takeTicket asks the home for a ticket, and never says that it has arrived.
func (b *testbed) takeTicket(token string) string {
	return b.registerAtHome(token, &apiv1.RegisterRequest{Name: "unconfirmed", Provisional: true}).GetTicket()
}

// recordOf returns the file in which the home keeps a registration.
func (b *testbed) recordOf(id client.ID) string {
	b.t.Helper()
	for _, place := range []string{"/dev/shm", "/run/shufflefair"} {
		if found := must(filepath.Glob(fmt.Sprintf("%s/shufflefair-*/*.home/owed-%d", place, id))); len(found) == 1 {
			return found[0]
		}
	}
	b.t.Fatalf("the home has no record of coflow %d", id)
	return ""
}

// M1.
func TestADifferentSecondSealIsNotDelivered(t *testing.T) {
	b := newTestbed(t)
	cf := b.provisional("")
	b.move(cf, 0)()
	must(b.job.Seal(b.ctx, cf.ID, client.FirstFlows(2)))
	if err := b.job.SealAndWaitDelivered(b.ctx, cf.ID, client.FirstFlows(1)); !errors.Is(err, client.ErrConflict) {
		t.Errorf("with flow 1 sealed and unsent, the answer was %v", err)
	}
}

// M2. The leader's ticket does not name the home, which is neither end of the tunnel.
func TestAnUnreadUploadUnderTheLeadersTicketIsNotDelivered(t *testing.T) {
	b := newTestbed(t)
	cf := must(b.job.Get(b.ctx, b.post("/v1/register", atOnce).ID))
	b.upload(cf)
	b.expectUndelivered(cf.ID, client.FirstFlows(0))
}

// upload writes to a tunnel from h1 to h2, and returns the server's end.
func (b *testbed) upload(cf client.Coflow) net.Conn {
	server := must(net.Listen("tcp", net.JoinHostPort(b.TunnelTarget(2), "9000")))
	defer server.Close()
	port := must(tunnel.Open(b.ctx, must(b.TunnelAPI(1)), tunnel.Request{Ticket: cf.Ticket, Host: "h2", Port: 9000}))
	near := must(net.Dial("tcp", port.Address))
	must(near.Write([]byte(payload)))
	far := must(server.Accept())
	b.t.Cleanup(func() {
		near.Close()
		far.Close()
		port.Close()
	})
	return far
}

// Y1.
func TestACancelledCoflowIsNeitherSealedNorDelivered(t *testing.T) {
	b := newTestbed(t)
	id := b.post("/v1/register", atOnce).ID
	b.post("/v1/cancel", map[string]any{"id": id})
	sealed := b.post("/v1/seal", map[string]any{"id": id, "hosts": []string{}, "received": true, "provisional": true})
	if waited := b.post("/v1/wait", map[string]any{"id": id, "until": "delivered"}); sealed.Error != "coflow_closed" || waited.State != "cancelled" {
		t.Errorf("the seal gave %+v, and the wait %+v", sealed, waited)
	}
}

// M6, M7, O7, O8, U3. Once a job has its answer, nothing is left that its host or its token could take with it.
func TestDeliveredIsSaidOnlyOfACommittedCompletion(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	cf := b.deliver(b.job, "")
	b.expectUndelivered(cf.ID, client.FirstFlows(1))
	b.check(revive())
	b.check(b.job.SealAndWaitDelivered(b.ctx, cf.ID, client.FirstFlows(1)))
	if found := must(b.to.Find(b.ctx, "", cf.Name)); found.State != client.Complete {
		t.Errorf("it is delivered, and the leader has %+v", found)
	}
}

// AB2. The Python package reports delivered on this answer.
func TestAProvisionalSealSucceedsOnlyOnceItsCoflowIsComplete(t *testing.T) {
	b := newTestbed(t)
	seal := func(id client.ID) string {
		return b.post("/v1/seal", map[string]any{"id": id, "hosts": []string{}, "received": true, "caller": 1, "provisional": true}).Error
	}
	own := b.post("/v1/register", map[string]any{"caller": 1})
	far := b.upload(must(b.from.Register(b.ctx, client.Registration{Name: own.Name, Entrances: []string{"h1"}, Caller: 3})))
	if got := seal(own.ID); got != "no_coordinator" {
		t.Errorf("with another caller's upload unread, the error was %q", got)
	}
	must(far.Read(make([]byte, 1)))
	b.check(far.Close())
	_, _ = b.to.Wait(b.ctx, own.ID)
	if lost, sound := seal(own.ID), seal(b.post("/v1/register", map[string]any{"caller": 1, "provisional": true}).ID); lost != "coflow_closed" || sound != "" {
		t.Errorf("the error was %q after a loss, and %q with none", lost, sound)
	}
}

// M4.
func TestAProvisionalTicketIsStoredBeforeItIsGiven(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	first := b.provisional("first")
	dir := filepath.Dir(b.recordOf(first.ID))
	for range 5 {
		_, err := os.Stat(filepath.Join(dir, fmt.Sprint("owed-", b.provisional("").ID)))
		b.check(err)
	}
	b.check(os.RemoveAll(dir))
	brief, cancel := context.WithTimeout(b.ctx, 500*time.Millisecond)
	defer cancel()
	if cf, err := b.job.Register(brief, client.Registration{Provisional: true}); err == nil {
		t.Errorf("a home that can store nothing gave %+v", cf)
	}
	b.inVain("/v1/register", atOnce)
	b.check(revive())
	if cf := must(b.job.Register(b.ctx, client.Registration{Provisional: true})); cf.Provisional {
		t.Errorf("with a leader it gave %+v", cf)
	}
}

// AB3.
func TestAWaitForALostTicketSaysSo(t *testing.T) {
	b := newTestbed(t)
	unredeemed := b.provisional("").ID + 1
	if got := b.post("/v1/wait", map[string]any{"id": unredeemed}); got.Error != "coflow_closed" {
		t.Errorf("the answer was %+v", got)
	}
}

// M7. A second link to the file sees what a kill in the middle of a write would leave.
func TestARecordIsNeverRewrittenInPlace(t *testing.T) {
	b := newTestbed(t)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	id := b.post("/v1/register", atOnce).ID
	record := b.recordOf(id)
	link := filepath.Join(filepath.Dir(record), "link")
	b.check(os.Link(record, link))
	before := string(must(os.ReadFile(link)))
	b.exchange("/v1/seal", map[string]any{"id": id, "received": true}, true)
	if string(must(os.ReadFile(link))) != before || string(must(os.ReadFile(record))) == before {
		t.Error("the record was not replaced by a new file")
	}
}

// M5.
func TestATicketThatNeverArrivedLeavesItsQuotaInUse(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.takeTicket(b.Secrets.TenantTokens[cluster.DefaultTenant])
	time.Sleep(11 * time.Second) // The home gives up on it after ten.
	if got := b.post("/v1/register", atOnce); !got.Provisional {
		t.Errorf("the next answer was %+v", got)
	}
}

// M5.
func TestASlowHomeStillAdmitsDuringAnOutage(t *testing.T) {
	b := newTestbed(t)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	wake, woken := must(b.Inject(b.ctx, fault.PauseAgent, 0)), make(chan error, 1)
	time.AfterFunc(600*time.Millisecond, func() { woken <- wake() })
	b.provisional("")
	b.check(<-woken)
}

// M6. An agent of protocol 12 kept a seal in the same record as the registration, and had confirmed it.
func TestASealThatAnEarlierReleaseStoredOutlastsARevocation(t *testing.T) {
	b := newTestbed(t)
	token := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant}))
	job := b.job.As(token.Token)
	b.awaitQuota(job)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	cf := b.deliver(job, "sealed at home")
	path := b.recordOf(cf.ID)
	var stored struct {
		Clock  uint64
		Record struct {
			Owner     json.RawMessage
			Request   []byte
			HoldsSlot bool
		}
	}
	owed := new(apiv1.HandOverRequest)
	b.check(json.Unmarshal(must(os.ReadFile(path)), &stored))
	b.check(proto.Unmarshal(stored.Record.Request, owed))
	owed.Seal = &apiv1.SealRequest{Id: uint64(cf.ID), Ranges: []*apiv1.FlowRange{{End: 1}}}
	stored.Record.Request = must(proto.Marshal(owed))
	b.check(revive())
	must(cf.Durable(b.ctx))
	restart := must(b.Inject(b.ctx, fault.KillAgent, 0))
	b.check(os.WriteFile(path, must(json.Marshal(stored)), 0o600))
	must(b.Admin.Admin().RevokeToken(b.ctx, &apiv1.RevokeTokenRequest{Id: token.Id}))
	b.check(restart())
	b.expectComplete(cf)
}

// V1.
func TestACancelThatNoLeaderAnsweredTakesEffectAfterTheOutage(t *testing.T) {
	b := newTestbed(t)
	committed := b.post("/v1/register", nil).ID
	var revive func() error
	failure := errors.New("on purpose")
	_, err := b.job.Coflow(b.ctx, "block", func(*client.Scope) error {
		revive = must(b.Inject(b.ctx, fault.KillCoordinators, 0))
		return failure
	})
	if !errors.Is(err, failure) {
		t.Fatal(err)
	}
	provisional := b.post("/v1/register", atOnce).ID
	b.sealInVain(provisional)
	for _, id := range []client.ID{committed, provisional} {
		b.inVain("/v1/cancel", map[string]any{"id": id})
	}
	b.check(errors.Join(b.job.Close(), revive()))
	for _, id := range []client.ID{committed, provisional, b.awaitName("block").ID} {
		if ended, err := b.to.Wait(b.ctx, id); ended.State != client.Cancelled {
			t.Errorf("coflow %d is %v: %v", id, ended.State, err)
		}
	}
}

// V1.
func TestACancelOutlastsARestartInTheSameOutage(t *testing.T) {
	testenv.Long(t)
	newTestbed(t).cancelAcrossARestart()
}

func TestACancelWithNoQuotaOutlastsARestartInTheSameOutage(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t)
	unused := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant}))
	b.Secrets.TenantTokens[cluster.DefaultTenant] = unused.Token
	b.cancelAcrossARestart()
}

func (b *testbed) cancelAcrossARestart() {
	id := b.post("/v1/register", nil).ID
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.inVain("/v1/cancel", map[string]any{"id": id})
	b.restartHome(fault.KillAgent)
	b.check(revive())
	brief, cancel := context.WithTimeout(b.ctx, 10*time.Second)
	defer cancel()
	if ended, err := b.to.Wait(brief, id); ended.State != client.Cancelled {
		b.t.Errorf("the coflow is not cancelled: %v", err)
	}
}

// QH1. Its caller may close its connections only after this answer.
func TestAProvisionalSealWithoutReceivedAwaitsNoConnection(t *testing.T) {
	b := newTestbed(t)
	own := b.post("/v1/register", map[string]any{"caller": 1})
	b.upload(must(b.from.Register(b.ctx, client.Registration{Name: own.Name, Entrances: []string{"h1"}, Caller: 3})))
	if got := b.post("/v1/seal", map[string]any{"id": own.ID, "hosts": []string{}, "provisional": true}); got.Error != "" {
		t.Errorf("with a connection open, the seal gave %+v", got)
	}
}
