//go:build linux

package members

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// grownSite returns three members that have grown from c0, and a function that rolls c0 back whole once it is down.
func grownSite(t *testing.T) (_ *site, rollBack func()) {
	s := newSite(t, 1, 0)
	s.start("c0")
	s.register(s.connect("ads"), "alone")
	first := s.read(s.config("c0"))
	note := filepath.Join(s.home("c0"), "formed")
	rewind := s.copyDisk("c0")
	s.prepareToGrow("c1", "c2")
	s.start("c1", "c2")
	s.add("c1")
	s.add("c2")
	s.awaitHealth(3)
	s.closeClients()
	return s, func() {
		rewind()
		loseEveryTrace(s, first)
		s.must(os.RemoveAll(note))
	}
}

func (s *site) expectDisowned() {
	s.Helper()
	if !eventually(30*time.Second, func() bool { _, err := os.Stat(filepath.Join(s.disk("c0"), "disowned")); return err == nil }) {
		s.Fatal("c0 goes on alone")
	}
}

// C40. The other members are out of reach while the founder starts. Afterwards they have no leader that could call it, and
// one of them still takes it for the leader.
func TestAMemberWithNoLeaderStopsAFounderThatWasRolledBack(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*site){
		"one runs":     func(s *site) { s.signal(syscall.SIGCONT, "c1") },
		"both restart": func(s *site) { s.kill("c1", "c2"); s.start("c1", "c2") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, rollBack := grownSite(t)
			s.run("member", "lead", "c0")
			s.register(s.connect("ads", "c1"), "passed on")
			s.signal(syscall.SIGSTOP, "c1", "c2")
			s.kill("c0")
			rollBack()
			s.leadAlone()
			comeBack(s)
			if taken, err := s.connect("ads").Register(s.within(3*time.Second), client.Registration{}); err == nil {
				t.Errorf("coflow %d was acknowledged with no majority", taken.ID)
			}
			s.expectDisowned()
		})
	}
}

// leadAlone starts c0, and waits until it leads.
func (s *site) leadAlone() {
	s.Helper()
	terms := strings.Count(s.log("c0"), "msg=leading")
	s.start("c0")
	if !eventually(30*time.Second, func() bool { return strings.Count(s.log("c0"), "msg=leading") > terms }) {
		s.Fatal("c0 does not lead")
	}
}

// C41. The founder goes on alone, for few terms or for more than the cluster has had. Then the operator mends its
// configuration, and leaves its data.
func TestTheLogOfAFounderThatStrayedNeverJoinsTheClusters(t *testing.T) {
	t.Parallel()
	for _, terms := range []int{1, 8} {
		t.Run(fmt.Sprint(terms, " terms"), func(t *testing.T) {
			t.Parallel()
			s, rollBack := grownSite(t)
			kept := s.register(s.connect("ads"), "kept")
			current := s.read(s.config("c0"))
			s.kill("c0", "c1", "c2")
			rollBack()
			s.portShift -= 10
			outdated := s.connect("ads", "c0")
			s.portShift += 10
			for range terms {
				s.leadAlone()
				s.register(outdated, "astray")
				s.kill("c0")
			}
			s.must(os.WriteFile(s.config("c0"), current, 0o600))
			s.start("c0", "c1", "c2")
			disowned := func() bool { return strings.Contains(s.log("c0"), "empty its data directory") }
			eventually(30*time.Second, func() bool {
				_, err := s.connect("ads").Get(s.within(time.Second), kept.ID)
				return err == nil || disowned()
			})
			if disowned() {
				s.kill("c0")
				s.must(os.RemoveAll(s.disk("c0")))
				s.start("c0")
			}
			s.awaitHealth(3)
			s.run("member", "lead", "c0")
			ads := s.connect("ads")
			_, err := ads.Get(s.within(20*time.Second), kept.ID)
			s.must(err)
			if _, err := ads.Find(s.within(20*time.Second), "", "astray"); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("c0 has kept an entry that the others lack: %v", err)
			}
		})
	}
}

func TestAMemberThatIsRightlyAloneAgainGoesOn(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"remove", "recover", "restore", "form anew"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 0)
			first := s.read(s.config("c0"))
			s.start("c0")
			s.awaitHealth(1)
			backup := filepath.Join(s.dir, "backup")
			s.run("backup", backup)
			s.prepareToGrow("c1", "c2")
			s.start("c1", "c2")
			s.add("c1")
			s.add("c2")
			s.awaitHealth(3)
			if way == "remove" {
				s.run("member", "remove", "c2")
				s.run("member", "remove", "c1") // Both run on.
			} else {
				s.kill("c1", "c2")
			}
			s.kill("c0")
			s.must(os.WriteFile(s.config("c0"), first, 0o600))
			s.portShift = 0
			switch way {
			case "recover":
				s.run("recover", "--yes", "--config", s.config("c0"))
			case "restore":
				s.run("restore", backup, "--yes", "--config", s.config("c0"))
			case "form anew":
				s.must(os.RemoveAll(s.disk("c0")))
				loseEveryTrace(s, first)
			}
			s.start("c0")
			ads := s.connect("ads", "c0")
			kept := s.register(ads, "kept")
			for range 2 {
				time.Sleep(1500 * time.Millisecond) // Removed members may call it.
				s.register(ads, "")
				_, err := ads.Get(s.within(20*time.Second), kept.ID)
				s.must(err)
				s.kill("c0")
				s.start("c0")
			}
		})
	}
}

// C42. The agents have followed the only member in later terms than the copy of its data directory knows of.
func TestALoneMemberThatIsPutBackFromACopyIsObeyedByTheAgents(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	ads := s.connect("ads")
	waiting := s.register(ads, "waiting")
	rewind := s.copyDisk("c0")
	for range 2 {
		s.kill("c0")
		s.start("c0")
		s.run("doctor", "--wait", "20s")
	}
	if strings.Contains(s.log("c0"), "as from a backup") {
		t.Error("a plain restart was taken for an old disk")
	}
	s.stop("c0")
	rewind()
	s.start("c0")
	s.must(s.transfer(s.within(10*time.Second), ads, waiting, "bytes"))
	if _, err := ads.SealAndWait(s.within(20*time.Second), waiting.ID, client.FirstFlows(1)); err != nil {
		t.Errorf("a coflow whose flow was delivered does not complete: %v", err)
	}
}

// The whole machine is put back, with its note, so nothing tells the member that it has led before. The runbook says what to do.
func TestALoneMachineThatIsPutBackWholeIsNamedAndRecovered(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	ads := s.connect("ads")
	waiting := s.register(ads, "waiting")
	s.stop("c0")
	image := t.TempDir()
	s.must(os.CopyFS(image, os.DirFS(s.home("c0"))))
	for range 2 {
		s.start("c0")
		s.run("doctor", "--wait", "20s")
		s.stop("c0")
	}
	s.must(os.RemoveAll(s.home("c0")))
	s.must(os.CopyFS(s.home("c0"), os.DirFS(image)))
	s.start("c0")
	s.must(s.transfer(s.within(10*time.Second), ads, waiting, "bytes"))
	if !eventually(20*time.Second, func() bool { return strings.Contains(s.log("h0"), "shufflefair recover") }) {
		t.Error("the agent does not say why it follows no leader")
	}
	s.stop("c0")
	s.run("recover", "--yes", "--config", s.config("c0"))
	s.start("c0")
	if _, err := ads.SealAndWait(s.within(20*time.Second), waiting.ID, client.FirstFlows(1)); err != nil {
		t.Errorf("a coflow whose flow was delivered does not complete: %v", err)
	}
}
