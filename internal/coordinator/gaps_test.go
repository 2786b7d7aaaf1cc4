package coordinator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A restored cluster cannot know what its lost disks had, so all of its past is a gap.
// ZO21
func TestARestoreAfterAnEmptyStartNamesThePastAsAGap(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, admin := patient(t), connect(t, c, "admin")
	backup := must(client.Service(admin, apiv1.NewMembershipServiceClient).Backup(ctx, &apiv1.BackupRequest{}))(t).Backup
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(c.Coordinator("c0"), config.FileName)}))(t)
	must(0, c.Stop(0))(t)
	must(0, os.RemoveAll(node.Paths.Data))(t)
	must(0, c.Restart(0))(t)
	awaitRecords(t, admin, 0)
	coordinatortest.Eventually(t, "the history to be stored", c.Members[0].HasStoredRecords)
	must(0, c.Stop(0))(t)
	must(coordinator.Refound(ctx, node, backup))(t)
	must(0, c.Restart(0))(t)

	var page *apiv1.ListRecordsResponse
	coordinatortest.Eventually(t, "an answer from the disk", func() bool {
		page, _ = admin.Insight().ListRecords(ctx, &apiv1.ListRecordsRequest{})
		return page != nil && !strings.Contains(page.MayLack, "cannot read")
	})
	if len(page.Gaps) == 0 || time.Since(page.Gaps[0].Since.AsTime()) < 24*time.Hour {
		t.Errorf("yesterday passes for complete: the gaps are %v", page.Gaps)
	}
}

// ZG10
func TestASearchThatWaitsForOtherTenantsStillReadsTheDisk(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	job, leader := connect(t, c, "ads"), c.Members[0]
	cancelled(t, job, "nightly")
	awaitRecords(t, connect(t, c, "admin"), 1)
	coordinatortest.Eventually(t, "the history to be stored", leader.HasStoredRecords)

	endOthers := leader.BeginSearch("other tenants")
	before := leader.Searchers()
	var page *apiv1.ListRecordsResponse
	answered := make(chan error)
	go func() {
		var err error
		page, err = job.Insight().ListRecords(t.Context(), &apiv1.ListRecordsRequest{})
		answered <- err
	}()
	coordinatortest.Eventually(t, "the search to wait for its turn", func() bool { return leader.Searchers() > before })
	time.Sleep(history.GiveUpAfter + time.Second)
	endOthers()
	must(0, <-answered)(t)
	if len(page.Records) != 1 {
		t.Errorf("after its wait it lists %d records, and says %q", len(page.Records), page.MayLack)
	}
}

// ZC6, ZO8 and ZO22. A stream's span vouches for its time, so it must end where its leader's majority did.
func TestALeaderVouchesForNoTimeAfterItsLastMajority(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	cancelled(t, connect(t, c, "ads"), "before")
	old := c.Leader(t)
	vouchedUpTo := c.Members[old].WatchChronicle()
	c.Cut(old)
	cutAt := time.Now()
	coordinatortest.Eventually(t, "the leader to step down", func() bool { return !c.Members[old].Stats().Leading })
	if upTo := vouchedUpTo(); upTo.After(cutAt.Add(time.Millisecond)) {
		t.Errorf("it was cut off at %v, and vouches for the time up to %v", cutAt, upTo)
	}
}

// ZO8. The burst's host goes on reporting it to the next leader, which would record its bytes again.
func TestALeaderEndsNoBurstAfterItsLastMajority(t *testing.T) {
	t.Parallel()
	const silence = 3 * time.Second // after which a burst is over
	c := coordinatortest.New(t, 3)
	cancelled(t, connect(t, c, "ads"), "before")
	old := c.Leader(t)
	hear, hasEnded := c.Members[old].WatchBurst()
	c.Cut(old)
	hear(clock.Now() - silence + time.Millisecond)
	coordinatortest.Eventually(t, "the leader to step down", func() bool { return !c.Members[old].Stats().Leading })
	if hasEnded() {
		t.Error("it took its own absence for its host's silence, and ended the burst")
	}
}

// XJ3
func TestARecordGetsItsNameAfterItsCoflowIsForgotten(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := coordinatortest.New(t, 1)
	startAgents(t, c)
	orphan, job := unredeemed(t, c), connect(t, c, "ads")
	must(0, newPath(t, c, job).carry(patient(t), orphan.Ticket, 0, []byte("early")))(t)
	coordinatortest.Eventually(t, "an adoption", func() bool { _, err := job.Get(t.Context(), orphan.ID); return err == nil })
	must(job.SealAndWait(patient(t), orphan.ID, client.FirstFlows(1)))(t)
	must(connect(t, c, "admin").Admin().UpdateSettings(patient(t), &apiv1.UpdateSettingsRequest{Limits: &apiv1.Limits{Retained: new(uint32(1))}}))(t)
	cancelled(t, job, "later")
	coordinatortest.Eventually(t, "it to be forgotten", func() bool { _, err := job.Get(t.Context(), orphan.ID); return err != nil })
	if _, err := redeem(t, job, &apiv1.RegisterRequest{Name: "etl/nightly/stage-1", ProvisionalTicket: orphan.Ticket}); err == nil {
		t.Fatal("a forgotten coflow has been redeemed")
	}
	coordinatortest.Eventually(t, "its name", func() bool {
		page, _ := job.Insight().ListRecords(t.Context(), &apiv1.ListRecordsRequest{Filter: &apiv1.RecordFilter{Application: "nightly"}})
		return len(page.GetRecords()) == 1 && page.Records[0].Id == uint64(orphan.ID)
	})
}
