//go:build linux

package members

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// Forty tenants end coflows with names of 40 bytes, up to 8,000 each. The default limits keep 10,000 each, for 5 minutes.
func TestABusyClusterCanBeBackedUp(t *testing.T) {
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

// All that the default limits keep for forty tenants is backed up while jobs go on and the leadership moves. It is then
// restored, and passed on to two other members.
func TestAFullRegistryIsBackedUpUnderLoadAndRestored(t *testing.T) {
	const workers, kept = 8, 10_000
	var tenants []string
	for i := range 40 {
		tenants = append(tenants, fmt.Sprint("team", i))
	}
	s := newSite(t, 1, 0, tenants...)
	s.must(os.WriteFile(s.config("c0"), bytes.Replace(s.read(s.config("c0")), []byte("[admission]"), []byte("[admission]\nkeep_ended = '1h'"), 1), 0o600))
	s.start("c0")
	s.awaitHealth(1)
	ctx := s.within(20 * time.Minute)
	var jobs sync.WaitGroup
	endCoflows := func(tenant string, worker int, more func(ended int) bool) {
		c := s.connect(tenant)
		jobs.Go(func() {
			for i := 0; more(i); i++ {
				cf, err := c.Register(ctx, client.Registration{Name: fmt.Sprintf("app-20270105093000-%04d/shuffle-%08d", worker, i)})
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
	for _, tenant := range tenants {
		for worker := range workers {
			endCoflows(tenant, worker, func(ended int) bool { return ended < kept/workers })
		}
	}
	jobs.Wait()
	s.prepareToGrow("c1", "c2")
	s.start("c1", "c2")
	s.add("c1")
	s.add("c2")

	var enough atomic.Bool
	defer jobs.Wait()
	defer enough.Store(true)
	for _, tenant := range tenants[1:] {
		endCoflows(tenant, workers, func(int) bool { return !enough.Load() })
	}
	var backups sync.WaitGroup
	file := func(n int) string { return filepath.Join(s.dir, fmt.Sprint("registry", n)) }
	for n := range 4 {
		backups.Go(func() {
			if out, err := s.try("backup", file(n), "--timeout", "3m"); err != nil {
				t.Errorf("backup %d: %v: %s", n, err, out)
			}
		})
	}
	time.Sleep(time.Second)
	_, _ = s.try("member", "lead", "c1") // Under this load it may be refused.
	backups.Wait()
	enough.Store(true)
	jobs.Wait()

	s.kill(s.members...)
	for n := range 4 {
		s.must(os.RemoveAll(s.disk("c0")))
		s.run("restore", file(n), "--yes", "--config", s.config("c0"))
	}
	s.start(s.members...)
	s.add("c1")
	s.add("c2")
	s.awaitHealth(3)
	s.kill("c0")
	for _, tenant := range tenants {
		all, err := s.connect(tenant).List(ctx, client.Filter{})
		s.must(err)
		if len(all) < kept {
			t.Errorf("%s has %d coflows", tenant, len(all))
		}
	}
}
