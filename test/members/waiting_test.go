//go:build linux

package members

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// C10. No disk is touched, and no machine restarts: a process is killed and started again.
func TestASealedCoflowEndsOnceAMajorityRuns(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "C10", Symptom: "two of three members run"}) {
		return
	}
	s := newSite(t, 3, 2)
	s.start("c0", "c1", "c2", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	s.kill("c0")
	c := s.connect("ads")
	cf := s.register(c, "sealed")
	_, err := c.Seal(s.within(5*time.Second), cf.ID, client.FirstFlows(1))
	s.must(err)
	s.kill("c1")
	s.start("c1")
	s.must(s.transfer(s.within(10*time.Second), c, cf, "bytes"))
	if _, err := c.Wait(s.within(15*time.Second), cf.ID); err != nil {
		t.Errorf("two of three members run, and the flow is delivered: %v\n%s", err, lastLine(s.log("c1"), "cannot"))
	}
}

// To the running member this looks like C10, but the disk lacks a registration.
func TestAMemberThatCrashesAndReturnsWithAnOldDiskWaits(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 0)
	s.start("c0", "c1", "c2")
	s.awaitHealth(3)
	rewind := s.copyDisk("c1")
	s.awaitHealth(3)
	s.kill("c0")
	c := s.connect("ads")
	kept := s.register(c, "kept")
	s.kill("c1")
	rewind()
	s.start("c1")
	if _, err := c.Register(s.within(3*time.Second), client.Registration{Name: "early"}); err == nil {
		t.Error("a registration was confirmed by an old disk")
	}
	s.start("c0")
	s.awaitHealth(3)
	if again := s.register(c, "kept"); again.ID != kept.ID {
		t.Errorf("coflow %d has come back as %d", kept.ID, again.ID)
	}
}

// The coordinator may refuse to start with this file, or serve. It must not look healthy and serve nothing.
func TestALimitThatTheRegistryRefusesStopsTheStart(t *testing.T) {
	s := newSite(t, 1, 0)
	text := strings.Replace(string(s.read(s.config("c0"))), "[admission]", "[admission]\nkeep_ended = '48h'", 1)
	s.must(os.WriteFile(s.config("c0"), []byte(text), 0o600))
	s.start("c0")
	if _, err := s.connect("ads").Register(s.within(5*time.Second), client.Registration{Name: "first"}); err != nil {
		if out, refused := s.try("member", "list", "--timeout", "3s"); refused == nil {
			t.Errorf("registering: %v\n%s", err, out)
		}
	}
}

// C140. The fifth member may have the only current disk, so the other four neither guess nor keep silent about it.
func TestAfterAPowerCutFourOfFiveWaitForTheFifthAndLoseNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5, 0)
	s.start("c0", "c1", "c2", "c3", "c4")
	s.awaitHealth(5)
	c := s.connect("ads")
	kept := s.register(c, "kept")
	s.signal(syscall.SIGSTOP, "c0", "c1", "c2", "c3", "c4")
	s.kill("c0", "c1", "c2", "c3", "c4")
	s.start("c0", "c1", "c2", "c3")
	if !eventually(30*time.Second, func() bool {
		out, _ := s.try("member", "list", "--timeout", "3s")
		return strings.Contains(out, "until it hears from c4")
	}) {
		t.Error("the members do not say whom they wait for")
	}
	if _, err := c.Register(s.within(2*time.Second), client.Registration{Name: "early"}); err == nil {
		t.Error("a registration was confirmed by disks that may be old")
	}
	s.start("c4")
	s.awaitHealth(5)
	if again := s.register(c, "kept"); again.ID != kept.ID {
		t.Errorf("coflow %d has come back as %d", kept.ID, again.ID)
	}
	s.register(c, "later")
}
