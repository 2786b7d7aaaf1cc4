package coordinator_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestAForgedProofOfGrowthStopsNobody(t *testing.T) {
	t.Parallel()
	ctx := patient(t)
	job := connect(t, coordinatortest.New(t, 1), "ads")
	must(job.Register(ctx, client.Registration{}))(t)

	// A cluster that forms later has a later epoch, and another authority.
	stranger := connect(t, coordinatortest.New(t, 3), "ads")
	must(stranger.Register(ctx, client.Registration{}))(t)
	foreign := must(client.Service(stranger, apiv1.NewCoflowServiceClient).WatchLeader(ctx, &apiv1.WatchLeaderRequest{}))(t).Growth
	if foreign == "" {
		t.Fatal("a cluster of three gives no proof")
	}
	for _, forged := range []string{foreign, "99999999999999 1 AAAA", "99999999999999 1", "nonsense"} {
		must(client.Service(job, apiv1.NewCoflowServiceClient).WatchLeader(ctx, &apiv1.WatchLeaderRequest{Growth: forged}))(t)
		must(job.Register(ctx, client.Registration{}))(t)
	}
}
