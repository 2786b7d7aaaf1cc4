//go:build linux

package members

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// grownSite returns three members that have grown from c0, and a function that rolls c0 back whole once it is down.
func grownSite(t *testing.T) (_ *site, rollBack func()) {
	s := newSite(t, 1, 0)
	s.startWith("c0", "--trust-disk") // Otherwise any proof would stop it, however old.
	s.register(s.connect("ads"), "alone")
	first := s.read(s.config("c0"))
	note := filepath.Join(s.home("c0"), "formed")
	rewind := s.copyDisk("c0")
	s.describeNewcomers(s.config("c0"), "c1", "c2")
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

// showProof shows a proof of growth to c0, as anyone may who can reach it, and returns c0's own.
func (s *site) showProof(proof string) string {
	s.Helper()
	c := s.connect("ads", "c0")
	defer c.Close()
	answer, err := client.Service(c, apiv1.NewCoflowServiceClient).WatchLeader(s.within(20*time.Second), &apiv1.WatchLeaderRequest{Growth: proof})
	s.must(err)
	return answer.Growth
}

// awaitProof returns the proof of growth that c0 hands out.
func (s *site) awaitProof() (proof string) {
	s.Helper()
	if !eventually(20*time.Second, func() bool { proof = s.showProof(""); return proof != "" }) {
		s.Fatal("c0 gives no proof of growth")
	}
	return proof
}

// showProofOnce is showProof for a member that may never lead again.
func (s *site) showProofOnce(proof string) {
	c := s.connect("ads", "c0")
	_, _ = client.Service(c, apiv1.NewCoflowServiceClient).WatchLeader(s.within(5*time.Second), &apiv1.WatchLeaderRequest{Growth: proof})
}

func (s *site) expectDisowned() {
	s.Helper()
	if !eventually(30*time.Second, func() bool { _, err := os.Stat(filepath.Join(s.disk("c0"), "disowned")); return err == nil }) {
		s.Fatal("c0 goes on alone")
	}
}

// C40. The other members are out of reach while the founder starts. Afterwards they have no leader that could call it.
func TestAMemberWithNoLeaderStopsAFounderThatWasRolledBack(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*site){
		"one runs":     func(s *site) { s.signal(syscall.SIGCONT, "c1") },
		"both restart": func(s *site) { s.kill("c1", "c2"); s.start("c1", "c2") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, rollBack := grownSite(t)
			s.signal(syscall.SIGSTOP, "c1", "c2")
			s.kill("c0")
			rollBack()
			s.start("c0")
			s.register(s.connect("ads", "c0"), "lost")
			comeBack(s)
			s.expectDisowned()
		})
	}
}

// C41. Before anyone tells it, the founder changes its setup more often than the cluster has since the copy, and restarts.
func TestAFounderCannotOutgrowAProofByItself(t *testing.T) {
	t.Parallel()
	s, rollBack := grownSite(t)
	proof := s.awaitProof()
	s.kill("c0", "c1", "c2")
	rollBack()
	s.start("c0")
	admin := client.Service(s.connect("admin", "c0"), apiv1.NewAdminServiceClient)
	for i := range 30 {
		_, err := admin.PutTenant(s.within(20*time.Second), &apiv1.PutTenantRequest{Name: fmt.Sprint("t", i)})
		s.must(err)
	}
	s.kill("c0")
	s.start("c0")
	s.register(s.connect("ads", "c0"), "lost")
	s.showProofOnce(proof)
	s.expectDisowned()
}

// Anyone can keep a proof, and show it long after the cluster has rightly come down to one member.
func TestAnOldProofStopsNoMemberThatIsRightlyAlone(t *testing.T) {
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
			s.describeNewcomers(s.config("c0"), "c1", "c2")
			s.start("c1", "c2")
			s.add("c1")
			s.add("c2")
			s.awaitHealth(3)
			proof := s.awaitProof()
			if way == "remove" {
				s.run("member", "remove", "c2")
				s.run("member", "remove", "c1") // Both run on.
			} else {
				s.kill("c1", "c2")
			}
			s.kill("c0")
			s.must(os.WriteFile(s.config("c0"), first, 0o600))
			switch way {
			case "recover":
				s.run("recover", "--yes", "--config", s.config("c0"))
			case "restore":
				s.run("restore", backup, "--yes", "--config", s.config("c0"))
			case "form anew": // This one needs the operator's word, which may come late and then loses nothing.
				s.must(os.RemoveAll(s.disk("c0")))
				loseEveryTrace(s, first)
			}
			s.start("c0")
			ads := s.connect("ads", "c0")
			kept := s.register(ads, "kept")
			if way == "form anew" {
				s.showProofOnce(proof)
				s.expectDisowned()
				s.kill("c0")
				s.startWith("c0", "--trust-disk")
			}
			for range 2 {
				s.showProof(proof)
				time.Sleep(1500 * time.Millisecond) // Removed members may show theirs too.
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
