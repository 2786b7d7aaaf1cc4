//go:build linux

package members

import (
	"context"
	"sync"
	"testing"
	"time"
)

// The only coordinator is replaced as the runbook says, while jobs look their coflows up.
func TestLookUpsGoOnAfterTheLastFollowerIsRemoved(t *testing.T) {
	s := newSite(t, 1, 0)
	s.start("c0")
	s.awaitHealth(1)
	s.prepareToGrow("c1")
	s.start("c1")
	s.add("c1")
	s.run("member", "lead", "c1")
	s.awaitHealth(2)

	c := s.connect("ads")
	cf := s.register(c, "watched")
	busy, rest := context.WithTimeout(t.Context(), 30*time.Second)
	var jobs sync.WaitGroup
	for range 16 {
		jobs.Go(func() {
			for busy.Err() == nil {
				_, _ = c.Get(busy, cf.ID) // only the last look-up is judged
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	out, err := s.try("member", "remove", "c0", "--timeout", "10s", "--coordinators", s.address("c1", apiPort))
	rest()
	jobs.Wait()
	if err != nil {
		t.Errorf("member remove: %v: %s", err, out)
	}
	fresh := s.connect("ads", "c1")
	s.register(fresh, "a write still works")
	if _, err := fresh.Get(s.within(10*time.Second), cf.ID); err != nil {
		t.Errorf("the leader answers no look-up: %v", err)
	}
}
