package coordinator_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// registerOutOfOrder returns the IDs of so many coflows, newest first. The newest is from a quota, and has the lowest ID.
func registerOutOfOrder(t *testing.T, c *cluster, count int) (ids []uint64) {
	startAgents(t, c)
	unredeemed(t, c)
	ads := connect(t, c, "ads")
	for i := range count - 1 {
		ids = append(ids, uint64(must(ads.Register(patient(t), client.Registration{Name: fmt.Sprint("paged-", i)}))(t).ID))
	}
	last := must(newPath(t, c, ads).from.Register(patient(t), client.Registration{Name: "paged-last", Provisional: true}))(t)
	must(last.Durable(patient(t)))(t)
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
