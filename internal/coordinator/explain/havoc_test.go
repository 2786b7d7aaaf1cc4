package explain_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Jobs note each ending that they are told of, while coordinators fail and lose their disks. Every answer must have one true record of
// each, or a gap where it ended. And once all is well again, none may be missing.
func TestRecordsMatchWhatJobsWereToldThroughFaults(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Hosts: 1, Faulty: true})
	job := c.Client(cluster.DefaultTenant, 0)
	var mu sync.Mutex
	var told []client.Coflow
	ctx, stop := context.WithCancel(t.Context())
	var jobs sync.WaitGroup
	defer jobs.Wait()
	defer stop()
	for worker := range 4 {
		jobs.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				cf, err := job.Register(ctx, client.Registration{Name: fmt.Sprintf("etl/job-%d/%d", worker, i)})
				if err == nil {
					cf, err = job.Cancel(ctx, cf.ID, cf.Name)
				}
				if err == nil {
					mu.Lock()
					told = append(told, cf)
					mu.Unlock()
				}
				time.Sleep(100 * time.Millisecond) // This keeps the tenant to its rate of records.
			}
		})
	}
	check := func() (missing, all int) {
		mu.Lock()
		before := slices.Clone(told)
		mu.Unlock()
		records, gaps := map[client.ID]*apiv1.Record{}, []*apiv1.Gap{}
		for request, more := (&apiv1.ListRecordsRequest{Limit: 200}), true; more; more = request.Page != "" {
			page, err := job.Insight().ListRecords(t.Context(), request)
			if err != nil {
				t.Fatal(err)
			}
			for _, r := range page.Records {
				if records[client.ID(r.Id)] != nil {
					t.Fatalf("%v is listed twice", r)
				}
				records[client.ID(r.Id)] = r
			}
			gaps, request.Page = append(gaps, page.Gaps...), page.Next
		}
		for _, cf := range before {
			holds := func(g *apiv1.Gap) bool {
				return !cf.EndedAt.Before(g.Since.AsTime()) && !cf.EndedAt.After(g.Until.AsTime())
			}
			switch r := records[cf.ID]; {
			case r == nil && !slices.ContainsFunc(gaps, holds):
				t.Fatalf("%+v has no record, and is in none of the gaps %v", cf, gaps)
			case r == nil:
				missing++
			case r.Name != cf.Name || r.Reason != cf.Name || client.State(r.State) != cf.State || !r.EndedAt.AsTime().Equal(cf.EndedAt):
				t.Fatalf("%+v has the record %v", cf, r)
			}
		}
		return missing, len(before)
	}
	kinds := []fault.Kind{fault.KillLeader, fault.WipeMember, fault.CutLeader, fault.RewindMember, fault.KillCoordinators, fault.PauseLeader}
	rand.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	for _, kind := range kinds {
		_, was := check()
		coordinatortest.Eventually(t, "more coflows to end", func() bool { time.Sleep(200 * time.Millisecond); _, all := check(); return all > was+30 })
		member := rand.N(3)
		if kind == fault.RewindMember {
			if err := c.KeepDisk(member); err != nil {
				t.Fatal(err)
			}
		}
		undo, err := c.Inject(t.Context(), kind, member)
		if err == nil && (kind == fault.KillLeader || kind == fault.CutLeader || kind == fault.PauseLeader) {
			check()
		}
		if err == nil {
			err = undo()
		}
		if err != nil {
			t.Fatal(kind, err)
		}
		coordinatortest.Eventually(t, "every member to be back", func() bool {
			status, err := c.Admin.Admin().GetStatus(t.Context(), &apiv1.GetStatusRequest{})
			return err == nil && !slices.ContainsFunc(status.Members, func(m *apiv1.Member) bool { return m.Problem != "" })
		})
	}
	stop()
	jobs.Wait()
	coordinatortest.Eventually(t, "every coflow to have its record", func() bool {
		time.Sleep(200 * time.Millisecond)
		missing, all := check()
		t.Logf("after %v, %d of %d records are missing", kinds, missing, all)
		return missing == 0
	})
}
