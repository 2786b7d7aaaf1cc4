package coordinator_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/homes"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// registerOutOfOrder returns the IDs of so many coflows, newest first. The newest is from a quota, and has the lowest ID.
func registerOutOfOrder(t *testing.T, c *cluster, count int) (ids []uint64) {
	startAgents(t, c)
	admit := func(name string) *homes.Coflow { // A client would give up on a slow home, and get an ID of the leader's.
		return c.Homes[0].Admit(homes.Credential{Token: c.TenantTokens["ads"]}, &apiv1.RegisterRequest{Name: name, Provisional: true})
	}
	// A dozen tries would make the home ask for a larger quota, whose IDs would be higher.
	for ctx, pause := patient(t), 50*time.Millisecond; admit(rand.Text()) == nil; pause *= 2 {
		if !clock.Pause(ctx, pause) {
			t.Fatal("the home has got no quota")
		}
	}
	ads := connect(t, c, "ads")
	for i := range count - 1 {
		ids = append(ids, uint64(must(ads.Register(patient(t), client.Registration{Name: fmt.Sprint("paged-", i)}))(t).ID))
	}
	last := admit("paged-last")
	must(redeem(t, ads, &apiv1.RegisterRequest{Name: last.Name, ProvisionalTicket: last.Ticket}))(t)
	if uint64(last.ID) > ids[0] {
		t.Fatal("the IDs are in order of age")
	}
	ids = append(ids, uint64(last.ID))
	slices.Reverse(ids)
	return ids
}

func idsAmong(page []*apiv1.Coflow, wanted []uint64) (ids []uint64) {
	for _, cf := range page {
		if slices.Contains(wanted, cf.Id) {
			ids = append(ids, cf.Id)
		}
	}
	return ids
}

// M8
func TestAListGoesOnAfterItsLastCoflowIsForgotten(t *testing.T) {
	t.Parallel()
	c, ctx := coordinatortest.New(t, 1), patient(t)
	want := registerOutOfOrder(t, c, 4)
	ads := connect(t, c, "ads")
	service := client.Service(ads, apiv1.NewCoflowServiceClient)
	first := must(service.List(ctx, &apiv1.ListRequest{Limit: 1}))(t)
	if got := idsAmong(must(service.List(ctx, &apiv1.ListRequest{Before: want[0]}))(t).Coflows, want); !slices.Equal(got, want[1:]) {
		t.Errorf("before an ID come %v, want %v", got, want[1:])
	}

	must(connect(t, c, "admin").Admin().UpdateSettings(ctx, &apiv1.UpdateSettingsRequest{Limits: &apiv1.Limits{Retained: new(uint32(1))}}))(t)
	must(ads.Cancel(ctx, client.ID(want[0]), ""))(t)
	must(ads.Cancel(ctx, client.ID(want[1]), ""))(t)
	coordinatortest.Eventually(t, "the newest coflow is forgotten", func() bool {
		_, err := ads.Get(ctx, client.ID(want[0]))
		return errors.Is(err, client.ErrNotFound)
	})
	rest := must(service.List(ctx, &apiv1.ListRequest{Before: first.Next}))(t)
	if got := idsAmong(append(first.Coflows, rest.Coflows...), want); !slices.Equal(got, want) {
		t.Errorf("the pages have %v, want %v", got, want)
	}
	if page, err := service.List(ctx, &apiv1.ListRequest{Before: want[0]}); err == nil {
		t.Errorf("a forgotten ID gave the page %v", page)
	}
}

func TestTheDashboardsPagesHaveEachCoflowOnceByAge(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	want := registerOutOfOrder(t, c, 60)
	service := client.Service(connect(t, c, "ads"), apiv1.NewInsightServiceClient)
	first := must(service.Search(patient(t), &apiv1.SearchRequest{}))(t)
	rest := must(service.Search(patient(t), &apiv1.SearchRequest{Before: first.Next}))(t)
	if got := idsAmong(append(first.Coflows, rest.Coflows...), want); !slices.Equal(got, want) {
		t.Errorf("the pages have %v, want %v", got, want)
	}
}
