package homes_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A testbed is a cluster of real processes. Its job's home is h0, and its flows go from h1 to h2.
type testbed struct {
	*cluster.Cluster
	t             *testing.T
	ctx           context.Context
	job, from, to *client.Client
}

func withAPI(c *config.Cluster) { c.TunnelPorts = []config.PortRange{{First: 9000, Last: 9000}} }

// newTestbed returns once the home has a quota, all of whose slots are free.
func newTestbed(t *testing.T, tenants ...config.Tenant) *testbed {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	b := &testbed{Cluster: cluster.ForTest(t, cluster.Options{Hosts: 3, Faulty: true, Tenants: tenants, Edit: withAPI}), t: t, ctx: ctx}
	b.job, b.from, b.to = b.Client(cluster.DefaultTenant, 0), b.Client(cluster.DefaultTenant, 1), b.Client(cluster.DefaultTenant, 2)
	b.awaitFreeQuota()
	return b
}

// awaitFreeQuota asks the home itself. A client can leave a slot taken: it gives up on a home that is slow, and it can see
// a coflow end before the home has heard of the registration.
func (b *testbed) awaitFreeQuota() {
	token, request := b.Secrets.TenantTokens[cluster.DefaultTenant], &apiv1.RegisterRequest{Provisional: true}
	for try := 0; request.ProvisionalTicket == ""; try++ {
		time.Sleep(20 * time.Millisecond)
		request.Name = fmt.Sprint("first-", try) // The home admits no name twice.
		request.ProvisionalTicket = b.registerAtHome(token, request).GetTicket()
	}
	durable := b.registerAtHome(token, request)
	must(b.job.SealAndWait(b.ctx, client.ID(durable.GetId()), client.FirstFlows(0)))
}

// registerAtHome waits for the home's answer, however long that takes. It returns nil for a refusal.
func (b *testbed) registerAtHome(token string, request *apiv1.RegisterRequest) *apiv1.Coflow {
	conn := must(net.Dial("unix", wire.HomeSocket(b.Socket(0))))
	defer conn.Close()
	reply := must(rpc.NewClient(b.ctx, conn, time.Minute).Call(b.ctx, nil, wire.Call{
		Path:    apiv1.CoflowServiceRegisterProcedure,
		Headers: []wire.CallHeader{rpc.Protobuf, {Name: "Authorization", Value: "Bearer " + token}},
		Body:    must(proto.Marshal(request)),
	}))
	answer := new(apiv1.RegisterResponse)
	b.check(proto.Unmarshal(reply.Body, answer))
	return answer.Coflow
}

func (b *testbed) awaitQuota(job *client.Client) (ticket string) {
	for provisional := false; !provisional; {
		cf := must(job.Register(b.ctx, client.Registration{Provisional: true}))
		must(job.SealAndWait(b.ctx, cf.ID, client.FirstFlows(0)))
		provisional, ticket = cf.Provisional, cf.Ticket
	}
	return ticket
}

func (b *testbed) check(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *testbed) provisional(name string) client.Coflow {
	b.t.Helper()
	cf := must(b.job.Register(b.ctx, client.Registration{Name: name, Provisional: true, Hosts: []string{"h1", "h2"}}))
	if !cf.Provisional || cf.Width != 2 {
		b.t.Fatalf("the answer was %+v", cf)
	}
	return cf
}

const payload = "a small shuffle"

// move carries one flow, and returns what confirms it.
func (b *testbed) move(cf client.Coflow, flow client.FlowID) (confirm func()) {
	w := must(b.from.Send(b.ctx, cf.Ticket, client.Flow{ID: flow}, "h2"))
	must(io.WriteString(w, payload))
	closed := make(chan error, 1)
	go func() { closed <- w.Close() }()
	r := must(b.to.Receive(b.ctx, cf.Ticket, client.Flow{ID: flow}, client.ConfirmExplicitly))
	if got := must(io.ReadAll(r)); string(got) != payload {
		b.t.Errorf("the reader got %q", got)
	}
	return func() { b.check(errors.Join(r.Confirm(b.ctx), <-closed)) }
}

func (b *testbed) expectComplete(cf client.Coflow) {
	b.t.Helper()
	ended, err := b.to.Wait(b.ctx, cf.ID)
	if named := must(b.to.Find(b.ctx, "", cf.Name)); err != nil || named.ID != cf.ID {
		b.t.Errorf("coflow %d ended as %+v (%v), and its name is that of %d", cf.ID, ended, err, named.ID)
	}
	b.check(cluster.AwaitService(b.ctx, b.to, cf.ID, int64(len(payload))))
}

// There are more shuffles than slots, and their job is gone before the coordinators are back.
func TestShufflesRunWithNoCoordinatorAndCompleteLater(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	var all []client.Coflow
	for i := range 100 {
		cf := b.provisional(fmt.Sprint("stage-", i))
		b.move(cf, 0)()
		b.sealInVain(cf.ID)
		all = append(all, cf)
	}
	brief, cancel := context.WithTimeout(b.ctx, 100*time.Millisecond)
	defer cancel()
	if cf, err := all[0].Durable(brief); err == nil {
		t.Errorf("with no coordinator, %+v was acknowledged", cf)
	}
	b.check(errors.Join(b.job.Close(), revive()))
	for _, cf := range all {
		b.expectComplete(cf)
	}
}

func TestDeliveredWaitsForTheLastReceiver(t *testing.T) {
	b := newTestbed(t)
	cf := b.provisional("")
	b.move(cf, 0)()
	b.move(cf, 2)() // The seal will not name it.
	confirmLast := b.move(cf, 1)
	delivered := make(chan error, 1)
	go func() { delivered <- b.job.SealAndWaitDelivered(b.ctx, cf.ID, client.FirstFlows(2)) }()
	for !must(b.job.Get(b.ctx, cf.ID)).Sealed {
	}
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	if len(delivered) > 0 {
		t.Fatalf("before its last flow was confirmed, the answer was %v", <-delivered)
	}
	confirmLast()
	b.check(revive())
	b.check(<-delivered)
}

func (b *testbed) expectUndelivered(id client.ID, seal client.Seal) {
	b.t.Helper()
	brief, cancel := context.WithTimeout(b.ctx, 500*time.Millisecond)
	defer cancel()
	if b.job.SealAndWaitDelivered(brief, id, seal) == nil {
		b.t.Errorf("coflow %d is delivered after %+v", id, seal)
	}
}

// M2. The retry may have either of the coflow's two tickets.
func TestDeliveredWaitsForARetryOfADeliveredFlow(t *testing.T) {
	b := newTestbed(t)
	for _, leaders := range []bool{false, true} {
		cf := b.provisional("")
		b.move(cf, 0)()
		ticket := cf.Ticket
		if leaders {
			ticket = must(b.job.Get(b.ctx, cf.ID)).Ticket
		}
		retry := client.Flow{Attempt: 1}
		must(io.WriteString(must(b.job.Send(b.ctx, ticket, retry, "h0")), payload))
		must(must(b.job.Receive(b.ctx, ticket, retry)).Read(make([]byte, 1)))
		b.move(cf, 1)()
		seal := client.FirstFlows(2)
		seal.Attempts = map[client.FlowID]uint32{retry.ID: retry.Attempt}
		b.expectUndelivered(cf.ID, seal)
	}
}

func TestDeliveredWaitsForARetryOfWhichTheHomeHasNotHeard(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t)
	cf := b.provisional("")
	b.move(cf, 0)()
	later := b.provisional("")
	b.move(later, 0)()
	b.check(b.job.SealAndWaitDelivered(b.ctx, later.ID, client.FirstFlows(1)))
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	must(b.CutLinks())
	brief, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	must(b.to.Receive(brief, cf.Ticket, client.Flow{Attempt: 1}))
	if b.job.SealAndWaitDelivered(brief, cf.ID, client.FirstFlows(1)) == nil {
		t.Error("the coflow is delivered after a reader has asked for a retry")
	}
}

func TestAHomeLeavesToTheLeaderWhatOnlyThatCanRecordOrRefuse(t *testing.T) {
	b := newTestbed(t)
	if cf := must(b.job.Register(b.ctx, client.Registration{Provisional: true, Entrances: []string{"h0", "h1"}})); !cf.Provisional {
		t.Error("the home has left an entrance on another host to the leader, which has no use for it")
	}
	if cf, err := b.job.Register(b.ctx, client.Registration{Provisional: true, Entrances: []string{"nowhere"}}); err == nil {
		t.Errorf("an entrance on an unknown host gave %+v", cf)
	}
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	first := b.post("/v1/register", map[string]any{"caller": 1, "provisional": true})
	if second := b.post("/v1/register", map[string]any{"name": first.Name, "provisional": true, "caller": 3}); second.Ticket != "" {
		t.Error("a second caller has a ticket, and the first one's word would cover its connections")
	}
	if b.post("/v1/seal", map[string]any{"id": first.ID, "hosts": []string{"nowhere"}, "provisional": true}).Error == "" {
		t.Error("the home has taken a seal that names an unknown host")
	}
}

// M4, U3.
func TestRegisterAcknowledgesUnlessItsCallerAllowsLess(t *testing.T) {
	b := newTestbed(t)
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	if named := must(b.to.Find(b.ctx, "", cf.Name)); cf.Provisional || named.ID != cf.ID {
		t.Errorf("the answer was %+v, and another host finds %+v", cf, named)
	}
	if got := b.post("/v1/register", nil); got.Provisional || must(b.to.Find(b.ctx, "", got.Name)).ID != got.ID {
		t.Errorf("over HTTP the answer was %+v", got)
	}
}

func TestOnlyACallerThatAsksStartsWithoutTheLeader(t *testing.T) {
	b := newTestbed(t)
	job := must(client.New(client.Config{
		Coordinators: b.Config.APIAddresses(), Token: b.Secrets.TenantTokens[cluster.DefaultTenant], CA: b.Secrets.Authority.PEM(), Agent: b.Socket(0),
	}))
	defer job.Close()
	shared := must(b.to.Register(b.ctx, client.Registration{Name: "shared"}))
	if again := must(job.Register(b.ctx, client.Registration{Name: "shared"})); again.Provisional || again.ID != shared.ID {
		t.Errorf("the name of coflow %d gave %+v", shared.ID, again)
	}
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	cf := must(job.Register(b.ctx, client.Registration{Provisional: true}))
	if !cf.Provisional {
		t.Errorf("with no coordinator, %+v was acknowledged", cf)
	}
	must(job.Coflow(b.ctx, "its own", func(*client.Scope) error { return revive() }, client.Unshared()))
	must(cf.Durable(b.ctx))
}

func TestABlocksOptionsReachItsRegistration(t *testing.T) {
	b := newTestbed(t)
	job := must(client.New(client.Config{
		Coordinators: b.Config.APIAddresses(), Token: b.Secrets.TenantTokens[cluster.DefaultTenant], CA: b.Secrets.Authority.PEM(), Agent: b.Socket(0),
	}))
	defer job.Close()
	cf := must(job.Coflow(b.ctx, "tonight", func(*client.Scope) error { return nil }, client.RunOf("nightly"), client.WithUrgency(client.Background)))
	if cf.Job != "nightly" || cf.Urgency != client.Background {
		t.Errorf("the coflow is of the job %q, with the urgency %q", cf.Job, cf.Urgency)
	}
}

func TestAJobOutlastsItsHome(t *testing.T) {
	for _, kind := range []fault.Kind{fault.KillAgent, fault.PauseAgent, fault.WipeAgent, fault.RewindAgent} {
		t.Run(string(kind), func(t *testing.T) {
			b := newTestbed(t)
			b.check(b.KeepAgentDisk(0))
			revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
			cf := b.provisional("begun in an outage")
			heal := must(b.Inject(b.ctx, kind, 0))
			b.move(cf, 0)()
			b.check(revive())
			b.check(b.job.SealAndWaitDelivered(b.ctx, cf.ID, client.FirstFlows(1)))
			b.expectComplete(cf)
			if homeless := must(b.job.Register(b.ctx, client.Registration{Provisional: true})); homeless.Provisional {
				t.Errorf("with no home, the answer was %+v", homeless)
			}
			b.check(heal())
			for renewed := false; !renewed; { // The new agent begins with its predecessor's quota, and then has none for a moment.
				next := must(b.job.Register(b.ctx, client.Registration{Provisional: true}))
				if must(next.Durable(b.ctx)).ID == cf.ID {
					t.Fatalf("ID %d was given out again", cf.ID)
				}
				must(b.job.SealAndWait(b.ctx, next.ID, client.FirstFlows(0)))
				renewed = next.Provisional && must(trust.ReadTicket(next.Ticket)).Origin != must(trust.ReadTicket(cf.Ticket)).Origin
			}
			if next := must(b.provisional("").Durable(b.ctx)); next.ID == cf.ID {
				t.Errorf("ID %d was given out again", cf.ID)
			}
		})
	}
}

func TestThreeHomesFillATenantsLimitAndNoMore(t *testing.T) {
	const limit = 64
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: limit})
	b.awaitQuota(b.from)
	tickets, provisional := 0, 0
	for i := range 2 * limit {
		cf := must([]*client.Client{b.job, b.from, b.to}[i%3].TryRegister(b.ctx, client.Registration{Provisional: true}))
		if cf.Ticket != "" {
			tickets++
		}
		if cf.Provisional {
			provisional++
		}
	}
	active := 0
	for active < limit { // The homes give their slots back.
		active = len(must(b.job.List(b.ctx, client.Filter{States: []client.State{client.Active}})))
	}
	if tickets > limit || active > limit || provisional == 0 {
		t.Errorf("%d coflows are active, and %d had tickets at once, %d of them provisional", active, tickets, provisional)
	}
}

type answer struct {
	ID                         client.ID
	Name, Ticket, State, Error string
	Provisional                bool
}

var atOnce = map[string]any{"provisional": true}

func (b *testbed) post(path string, body map[string]any) answer { return b.exchange(path, body, false) }

// exchange makes a call. An impatient caller stops sending, so the agent waits for no leader.
func (b *testbed) exchange(path string, body map[string]any, impatient bool) (a answer) {
	request := must(http.NewRequest(http.MethodPost, "http://"+must(b.TunnelAPI(0))+path, bytes.NewReader(must(json.Marshal(body)))))
	request.Header.Set("Authorization", "Bearer "+b.Secrets.TenantTokens[cluster.DefaultTenant])
	conn := must(net.Dial("tcp", request.Host)).(*net.TCPConn)
	defer conn.Close()
	deadline, _ := b.ctx.Deadline()
	b.check(errors.Join(conn.SetDeadline(deadline), request.Write(conn)))
	if impatient {
		b.check(conn.CloseWrite())
	}
	response := must(http.ReadResponse(bufio.NewReader(conn), request))
	defer response.Body.Close()
	b.check(json.NewDecoder(response.Body).Decode(&a))
	return a
}

// inVain makes a call during an outage, which must not confirm it.
func (b *testbed) inVain(path string, body map[string]any) {
	b.t.Helper()
	if got := b.exchange(path, body, true); got.Error != "no_coordinator" {
		b.t.Fatalf("with no coordinator, %s gave %+v", path, got)
	}
}

func (b *testbed) sealInVain(id client.ID) {
	b.t.Helper()
	b.inVain("/v1/seal", map[string]any{"id": id, "hosts": []string{}, "received": true, "provisional": true})
}

func TestTheHTTPAPISaysWhatItHasAcknowledged(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	first := b.post("/v1/register", atOnce)
	if again := b.post("/v1/register", map[string]any{"name": first.Name, "provisional": true}); !first.Provisional || again != first {
		t.Fatalf("in an outage the answer was %+v, and then %+v", first, again)
	}
	if refusal := b.post("/v1/register", map[string]any{"name": first.Name}); refusal.Error != "no_coordinator" {
		t.Errorf("in an outage it was acknowledged: %+v", refusal)
	}
	b.sealInVain(first.ID)
	b.inVain("/v1/wait", map[string]any{"id": first.ID, "until": "delivered"})
	if refusal := b.post("/v1/wait", map[string]any{"id": first.ID, "until": "noon"}); refusal.Error != "bad_request" {
		t.Errorf("a wait until noon gave %+v", refusal)
	}
	b.check(revive())
	must(b.Leader(b.ctx))
	if durable := b.post("/v1/register", map[string]any{"name": first.Name}); durable.Provisional || durable.ID != first.ID && durable.Error != "coflow_closed" {
		t.Errorf("afterwards the answer was %+v", durable)
	}
	must(b.to.Wait(b.ctx, first.ID))
}
