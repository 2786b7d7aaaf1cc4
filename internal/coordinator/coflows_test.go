package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	rpc "connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestACoflowCompletesOnlyOnceSealedAndAcknowledged(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	startAgents(t, c)
	job := connect(t, c, "search")
	p := newPath(t, c, job)
	payload := make([]byte, 300_000)

	cf := must(job.Register(ctx, client.Registration{Name: "stage-1", Hosts: []string{"h0", "h1", "h0"}}))(t)
	if ticket := must(trust.ReadTicket(cf.Ticket))(t); ticket.Coflow != cf.ID || ticket.Weight != 3 || ticket.Width != 2 {
		t.Fatalf("the ticket says %+v", ticket)
	}
	must(0, p.carry(ctx, cf.Ticket, 0, payload))(t)
	must(job.Seal(ctx, cf.ID, client.FirstFlows(2)))(t)
	eventually(t, "a checkpoint of the first flow", func() bool { return must(job.Get(ctx, cf.ID))(t).Service == 300_000 })
	if now := must(job.Get(ctx, cf.ID))(t); now.State != client.Active || now.Flows != 2 {
		t.Fatalf("with one of two flows acknowledged: %+v", now)
	}
	must(0, p.carry(ctx, cf.Ticket, 1, payload))(t)
	if done := must(job.Wait(ctx, cf.ID))(t); done.Service != 600_000 || done.Ticket != "" {
		t.Fatalf("at the end: %+v", done)
	}
	if after := must(job.Cancel(ctx, cf.ID, "too late"))(t); after.State != client.Complete {
		t.Fatalf("a cancel turned a complete coflow %v", after.State)
	}

	retry := must(job.Register(ctx, client.Registration{Name: "stage-1.1", Continues: "stage-1"}))(t)
	if ticket := must(trust.ReadTicket(retry.Ticket))(t); ticket.Inherited != 600_000 {
		t.Fatalf("the retried stage inherited %d bytes", ticket.Inherited)
	}
	if _, err := job.Register(ctx, client.Registration{Name: "stage-1"}); !errors.As(err, new(*client.EndedError)) {
		t.Fatalf("registering an ended coflow's name gave %v", err)
	}
}

func TestAJobsEarlierRunsAreCountedOrPut(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	startAgents(t, c)
	job := connect(t, c, "search")
	p := newPath(t, c, job)
	history := &apiv1.PutJobsRequest{Tenant: "search", Jobs: []*apiv1.JobRuns{{Job: "index", Bytes: []int64{5e9, 6e9}}}}
	wantCode(t, rpc.CodePermissionDenied)(job.Admin().PutJobs(ctx, history))
	admin := connect(t, c, "admin").Admin()
	wantCode(t, rpc.CodeNotFound)(admin.PutJobs(ctx, &apiv1.PutJobsRequest{Tenant: "nobody"}))
	wantCode(t, rpc.CodeInvalidArgument)(admin.PutJobs(ctx, &apiv1.PutJobsRequest{Tenant: "search", Jobs: []*apiv1.JobRuns{{}}}))
	must(admin.PutJobs(ctx, history))(t)

	third := must(job.Register(ctx, client.Registration{Job: "index"}))(t)
	must(0, p.carry(ctx, third.Ticket, 0, make([]byte, 300_000)))(t)
	third = must(job.SealAndWait(ctx, third.ID, client.FirstFlows(1)))(t)
	if third.Job != "index" || third.Expected != 0 {
		t.Errorf("after two runs: %+v", third)
	}
	if fourth := must(job.Register(ctx, client.Registration{Job: "index"}))(t); fourth.Expected != 300_000 {
		t.Errorf("after three runs: %+v", fourth)
	}
	if other := must(connect(t, c, "ads").Register(ctx, client.Registration{Job: "index"}))(t); other.Expected != 0 {
		t.Errorf("another tenant's job of that name: %+v", other)
	}
}

func TestASealThatWaitsIsAnsweredOnlyForItsOwnFlows(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	job := connect(t, c, "search")
	cf := must(job.Register(ctx, client.Registration{}))(t)
	timedOut := must(client.Service(job, apiv1.NewCoflowServiceClient).Seal(ctx,
		&apiv1.SealRequest{Id: uint64(cf.ID), FirstFlows: 1, Wait: durationpb.New(time.Millisecond)}))(t)
	if got := timedOut.Coflow; !got.Sealed || got.State != apiv1.State_STATE_ACTIVE {
		t.Fatalf("at its timeout: %v", got)
	}
	ended := make(chan client.Coflow, 1)
	go func() {
		done, _ := job.SealAndWait(ctx, cf.ID, client.FirstFlows(1))
		ended <- done
	}()
	must(0, c.Stop(settled(t, c)))(t)
	must(job.Get(ctx, cf.ID))(t)
	if len(ended) > 0 {
		t.Fatalf("before its flow: %+v", <-ended)
	}
	must(0, newPath(t, c, job).carry(ctx, cf.Ticket, 0, []byte("all")))(t)
	if done := <-ended; done.State != client.Complete {
		t.Fatalf("after its flow: %+v", done)
	}
	if _, err := job.SealAndWait(ctx, cf.ID, client.FirstFlows(2)); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a seal that names another flow gave %v", err)
	}
}

func TestWaitsHoldNoGoroutineAndAreGivenBack(t *testing.T) {
	c := coordinatortest.New(t, 1, func(c *config.Cluster) {
		c.Tenants[0].MaxActive = 1
		c.Tenants[0].MaxQueued = 1
	})
	ctx := patient(t)
	job := connect(t, c, "ads")
	cf := must(job.Register(ctx, client.Registration{}))(t)
	api := client.Service(job, apiv1.NewCoflowServiceClient)
	hasRoom := func() bool {
		soon, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		_, err := api.Wait(soon, &apiv1.WaitRequest{Id: uint64(cf.ID), Timeout: durationpb.New(time.Millisecond)})
		return err == nil
	}
	const bound = 1024 // on this tenant's waits
	before := runtime.NumGoroutine()
	waiting, giveUp := context.WithCancel(ctx)
	var waits sync.WaitGroup
	for range bound {
		waits.Go(func() { _, _ = job.Wait(waiting, cf.ID) })
	}
	eventually(t, "the waits to reach their bound", func() bool { return !hasRoom() })
	if extra := runtime.NumGoroutine() - before - bound; extra > bound/4 {
		t.Errorf("%d waits hold %d goroutines beside their callers'", bound, extra)
	}
	giveUp()
	waits.Wait()
	eventually(t, "room for a wait", hasRoom)
}

func TestAnAbandonedCoflowFailsAndTheQueueMovesOn(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1, func(c *config.Cluster) {
		c.Tenants[0].MaxActive = 1
		c.Admission.KeepEnded = config.Duration(3 * time.Second)
	})
	ctx := patient(t)
	job := connect(t, c, "ads")
	first := must(job.Register(ctx, client.Registration{IdleTimeout: time.Second}))(t)
	ended := make(chan error)
	go func() {
		_, err := job.Wait(ctx, first.ID)
		ended <- err
	}()
	if second := must(job.Register(ctx, client.Registration{}))(t); second.Ticket == "" {
		t.Fatalf("after queueing: %+v", second)
	}
	if err := <-ended; !errors.As(err, new(*client.EndedError)) || !strings.Contains(err.Error(), "abandoned") {
		t.Fatalf("the first ended with %v", err)
	}
	eventually(t, "the first to be forgotten", func() bool {
		_, err := job.Get(ctx, first.ID)
		return errors.Is(err, client.ErrNotFound)
	})
}

func TestAFloodIsAnsweredAndBoundedAndSparesOtherTenants(t *testing.T) {
	t.Parallel()
	const active, queued, flooders, each = 100, 100, 50, 40 // ten times what admission allows
	c := coordinatortest.New(t, 3, func(c *config.Cluster) {
		c.Admission.MaxActive = 2 * active
		c.Admission.MaxQueued = queued
		c.Tenants[0].MaxActive = active
	})
	ctx := patient(t)
	flooder := connect(t, c, "ads")
	other := connect(t, c, "search")
	var answers [3]atomic.Int64 // refused, queued, admitted
	flood := func(prefix string) {
		var running sync.WaitGroup
		for i := range flooders {
			running.Go(func() {
				for j := range each {
					cf, err := flooder.TryRegister(ctx, client.Registration{Name: fmt.Sprint(prefix, i, "-", j)})
					if refusal, is := errors.AsType[*client.Refusal](err); err != nil && (!is || refusal.RetryAfter <= 0 || refusal.Reason == "") {
						t.Errorf("neither admitted, queued nor refused: %v", err)
					}
					answers[cf.State].Add(1)
				}
			})
		}
		for range 20 {
			if cf := must(other.TryRegister(ctx, client.Registration{}))(t); cf.State != client.Active {
				t.Errorf("the other tenant's coflow is %v", cf.State)
			}
		}
		running.Wait()
	}
	flood("first")
	if a, q, r := answers[client.Active].Load(), answers[client.Queued].Load(), answers[0].Load(); a != active || q != queued || r != flooders*each-a-q {
		t.Fatalf("%d admitted, %d queued and %d refused", a, q, r)
	}

	before := c.Members[c.Leader(t)].Stats().Replica.Applied
	flood("second")
	after := c.Members[c.Leader(t)].Stats()
	if wrote := after.Replica.Applied - before; wrote > 100 {
		t.Errorf("%d refusals and 20 registrations took %d log entries", flooders*each, wrote)
	}
	if n := after.Coflows; n.Active != active+40 || n.Queued != queued || n.Ended != 0 {
		t.Errorf("the registry holds %+v", n)
	}

	for _, cf := range must(flooder.List(ctx, client.Filter{States: []client.State{client.Active}}))(t) {
		must(flooder.Cancel(ctx, cf.ID, ""))(t)
	}
	if left := must(flooder.List(ctx, client.Filter{States: []client.State{client.Queued}}))(t); len(left) > 0 {
		t.Errorf("%d coflows are still queued although there is room", len(left))
	}
}

func TestListPagesThroughEverything(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	job := connect(t, c, "ads")
	var registering sync.WaitGroup
	ids := make(chan client.ID, 1100)
	for range 110 {
		registering.Go(func() {
			for range 10 {
				cf, err := job.TryRegister(ctx, client.Registration{})
				if err != nil {
					t.Error(err)
				}
				ids <- cf.ID
			}
		})
	}
	registering.Wait()
	var newest client.ID
	for range 1100 {
		newest = max(newest, <-ids)
	}
	for limit, want := range map[int]int{0: 1100, 7: 7, 1000: 1000, 1001: 1001, 5000: 1100} {
		found := must(job.List(ctx, client.Filter{Limit: limit}))(t)
		for i, cf := range found {
			if cf.ID != newest-client.ID(i) || cf.Ticket != "" {
				t.Fatalf("place %d has %+v", i, cf)
			}
		}
		if len(found) != want {
			t.Errorf("a limit of %d gave %d", limit, len(found))
		}
	}
}

func TestBadInputGetsASpecificErrorAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	job := connect(t, c, "ads")
	admin := connect(t, c, "admin")
	open := must(job.Register(ctx, client.Registration{}))(t)
	sealed := must(job.Register(ctx, client.Registration{}))(t)
	cancelled := must(job.Register(ctx, client.Registration{}))(t)
	must(job.Seal(ctx, sealed.ID, client.FirstFlows(3)))(t)
	must(job.Seal(ctx, sealed.ID, client.Flows(2, 0, 1)))(t)
	must(job.Cancel(ctx, cancelled.ID, "no longer needed"))(t)
	var sparse []client.FlowID
	for id := range client.FlowID(5000) {
		sparse = append(sparse, 2*id)
	}
	before := must(admin.List(ctx, client.Filter{}))(t)

	refused := func(kind error, says string) func(client.Coflow, error) {
		return func(_ client.Coflow, err error) {
			t.Helper()
			if !errors.Is(err, kind) || !strings.Contains(err.Error(), says) {
				t.Errorf("got %v, want %q saying %q", err, kind, says)
			}
		}
	}
	refused(client.ErrInvalid, `none named "h9"`)(job.Register(ctx, client.Registration{Hosts: []string{"h9"}}))
	refused(client.ErrInvalid, "printable")(job.Register(ctx, client.Registration{Name: strings.Repeat("n", 257)}))
	refused(client.ErrInvalid, "printable")(job.Register(ctx, client.Registration{Name: "a\nb"}))
	refused(client.ErrInvalid, "UTF-8")(job.Register(ctx, client.Registration{Name: "\xff"}))
	refused(client.ErrInvalid, "too long")(job.Register(ctx, client.Registration{Hosts: slices.Repeat([]string{"h0"}, 1<<20)}))
	refused(client.ErrInvalid, "idle timeout")(job.Register(ctx, client.Registration{IdleTimeout: -1}))
	refused(client.ErrInvalid, "name the tenant")(admin.Register(ctx, client.Registration{}))
	refused(client.ErrInvalid, `none named "nobody"`)(admin.Register(ctx, client.Registration{Tenant: "nobody"}))
	refused(client.ErrInvalid, "densely")(job.Seal(ctx, open.ID, client.Flows(sparse...)))
	refused(client.ErrInvalid, "2^63")(job.Seal(ctx, open.ID, client.Flows(1<<63)))
	refused(client.ErrConflict, "other flows")(job.Seal(ctx, sealed.ID, client.FirstFlows(4)))
	refused(client.ErrConflict, "no longer needed")(job.Seal(ctx, cancelled.ID, client.FirstFlows(1)))
	refused(client.ErrInvalid, "reason")(job.Cancel(ctx, open.ID, strings.Repeat("r", 513)))
	refused(client.ErrInvalid, "either an id or a name")(job.Get(ctx, 0))
	refused(client.ErrNotFound, "no coflow 99")(job.Wait(ctx, 99))
	refused(client.ErrNotFound, `"missing"`)(job.Find(ctx, "", "missing"))

	if after := must(admin.List(ctx, client.Filter{}))(t); !slices.Equal(before, after) {
		t.Errorf("the registry went from %+v to %+v", before, after)
	}
}

func TestTenantsCannotTouchEachOther(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	owner := connect(t, c, "search")
	thief := connect(t, c, "ads")
	cf := must(owner.Register(ctx, client.Registration{Name: "secret"}))(t)

	_, absent := thief.Get(ctx, cf.ID+1)
	want := strings.Replace(absent.Error(), fmt.Sprint("coflow ", cf.ID+1), fmt.Sprint("coflow ", cf.ID), 1)
	hidden := func(_ client.Coflow, err error) {
		t.Helper()
		if !errors.Is(err, client.ErrNotFound) || err.Error() != want {
			t.Errorf("got %v, want what a coflow that does not exist gives: %s", err, want)
		}
	}
	hidden(thief.Get(ctx, cf.ID))
	hidden(thief.Wait(ctx, cf.ID))
	hidden(thief.Seal(ctx, cf.ID, client.FirstFlows(0)))
	hidden(thief.Cancel(ctx, cf.ID, ""))
	denied := func(_ any, err error) {
		t.Helper()
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("got %v, want a denial", err)
		}
	}
	denied(thief.Register(ctx, client.Registration{Tenant: "search"}))
	denied(thief.Find(ctx, "search", "secret"))
	denied(thief.List(ctx, client.Filter{Tenant: "search"}))
	denied(thief.As("").Get(ctx, cf.ID))
	denied(thief.As(trust.NewToken()).Get(ctx, cf.ID))
	if found := must(thief.List(ctx, client.Filter{}))(t); len(found) > 0 {
		t.Errorf("the list shows %+v", found)
	}
	if own := must(thief.Register(ctx, client.Registration{Name: "secret"}))(t); own.ID == cf.ID {
		t.Error("a name reached another tenant's coflow")
	}
	if now := must(owner.Get(ctx, cf.ID))(t); now.State != client.Active || now.Sealed {
		t.Errorf("the coflow has become %+v", now)
	}

	log := c.Log()
	for _, line := range []string{"another tenant's coflow", "only an administrator", "no token", "unknown or has been revoked"} {
		if !strings.Contains(log, line) {
			t.Errorf("the log does not say %q", line)
		}
	}
	for _, secret := range []string{cf.Ticket, c.TenantTokens["ads"], c.TenantTokens["search"]} {
		if strings.Contains(log, secret) {
			t.Error("the log holds a secret")
		}
	}
}

func TestAChangeOfTheIdleTimeOutReachesRunningCoflows(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1, func(c *config.Cluster) { c.Admission.AbandonAfter = config.Duration(time.Hour) })
	ctx := patient(t)
	job := connect(t, c, "ads")
	follows := must(job.Register(ctx, client.Registration{}))(t)
	own := must(job.Register(ctx, client.Registration{IdleTimeout: time.Hour}))(t)
	must(connect(t, c, "admin").Admin().UpdateSettings(ctx, &apiv1.UpdateSettingsRequest{Limits: &apiv1.Limits{IdleFor: durationpb.New(time.Second)}}))(t)
	if _, err := job.Wait(ctx, follows.ID); err == nil || !strings.Contains(err.Error(), "finish for 1s") {
		t.Errorf("the coflow with no time-out of its own ended with %v", err)
	}
	if cf := must(job.Get(ctx, own.ID))(t); cf.State != client.Active {
		t.Errorf("the coflow with its own time-out is %v", cf.State)
	}
}
