//go:build linux

package disks

import (
	"syscall"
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

// The leader is paused, so neither its commit nor the disk can answer for a ticket. It stays in reach until the lease runs out.
func TestUnderALeaderAProvisionalTicketWaitsForNoDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	d := s.onDrive("h0", 32<<20)
	s.start("c0", "h0")
	s.awaitReady("c0", "h0")
	job, leader := s.connect("ads").OnHost(s.socket("h0")), s.Node("c0").PID()
	isGiven := func() bool {
		s.awaitQuota(job)
		s.must(syscall.Kill(leader, syscall.SIGSTOP))
		defer func() { s.must(syscall.Kill(leader, syscall.SIGCONT)) }()
		d.set(hung)
		defer d.set(well)
		cf, _ := job.Register(s.within(time.Second), client.Registration{Provisional: true})
		return cf.Provisional
	}
	if !eventually(30*time.Second, isGiven) {
		t.Error("each ticket has waited")
	}
}
