//go:build linux

package members

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Forty tenants end coflows with names of 40 bytes, up to 8,000 each. The default limits keep 10,000 each, for 5 minutes.
func TestABusyClusterCanBeBackedUp(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "C4", Symptom: "no other call in progress"}) {
		return
	}
	const workers, rounds, perRound = 8, 4, 250
	var tenants []string
	for i := range 40 {
		tenants = append(tenants, fmt.Sprint("team", i))
	}
	s := newSite(t, 1, 0, tenants...)
	s.start("c0")
	s.awaitHealth(1)
	ctx := s.within(4 * time.Minute)
	for round := range rounds {
		var jobs sync.WaitGroup
		for _, tenant := range tenants {
			c := s.connect(tenant)
			for worker := range workers {
				jobs.Go(func() {
					for i := range perRound {
						cf, err := c.Register(ctx, client.Registration{Name: fmt.Sprintf("app-20270105093000-%04d/shuffle-%04d-%03d", worker, i, round)})
						if err == nil {
							_, err = c.Cancel(ctx, cf.ID, "the stage is over")
						}
						if err != nil {
							t.Error(err)
							return
						}
					}
				})
			}
		}
		jobs.Wait()
		ended := (round + 1) * len(tenants) * workers * perRound
		out, err := s.try("backup", filepath.Join(s.dir, "registry"), "--timeout", "20s")
		if err != nil {
			t.Fatalf("with %d ended coflows and no other call in progress: %v\n%s", ended, err, out)
		}
		t.Logf("with %d ended coflows: %s", ended, out)
	}
}
