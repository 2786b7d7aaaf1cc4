//go:build linux

package disks

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
)

// K201. The host has no peer, and loses all that it has not synced.
func TestAProvisionalTicketSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	d := s.onDrive("h0", 32<<20)
	s.start("c0", "h0")
	s.awaitReady("c0", "h0")
	c := s.connect("ads")
	job := c.OnHost(s.socket("h0"))
	register := func(patience time.Duration) (client.Coflow, error) {
		return job.Register(s.within(patience), client.Registration{Provisional: true})
	}
	if !eventually(time.Minute, func() bool { cf, _ := register(time.Minute); return cf.Provisional }) {
		t.Fatal("the home has got no quota")
	}
	s.kill("c0")
	given, err := register(time.Minute)
	s.must(err)
	d.set(hung)
	if cf, err := register(time.Second); err == nil {
		t.Errorf("the ticket of coflow %d is saved nowhere", cf.ID)
	}
	s.powerCut("h0")
	s.must(agent.ForgetMemory(s.home("h0")))
	_ = job.Close()
	s.start("c0", "h0")
	s.awaitReady("c0", "h0")
	if !eventually(30*time.Second, func() bool { found, _ := c.Find(s.within(time.Minute), "", given.Name); return found.ID == given.ID }) {
		t.Errorf("coflow %d is not registered", given.ID)
	}
}
