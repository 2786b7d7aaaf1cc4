//go:build linux

package members

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// prepareToGrow does what 'member add' asks of a cluster of one. It restarts all that runs.
func (s *site) prepareToGrow(newcomers ...string) {
	s.describeNewcomers(s.config("c0"), newcomers...)
	s.moveFoundersPorts()
	nodes := slices.DeleteFunc([]string{"c0", "c1", "h0", "h1"}, func(node string) bool { return s.Node(node).PID() == 0 })
	s.stop(nodes...)
	s.start(nodes...)
}

// moveFoundersPorts gives c0 other ports for clients and agents, in the file that all nodes share.
func (s *site) moveFoundersPorts() {
	text := s.read(s.config("c0"))
	old := map[int]string{apiPort: s.address("c0", apiPort), agentsPort: s.address("c0", agentsPort)}
	s.portShift += 10
	for port, address := range old {
		text = bytes.ReplaceAll(text, []byte(address), []byte(s.address("c0", port)))
	}
	s.must(os.WriteFile(s.config("c0"), text, 0o600))
}

// withoutNewcomers returns the configuration as it is now, with c0 as the only coordinator.
func (s *site) withoutNewcomers() []byte {
	text, _, _ := bytes.Cut(s.read(s.config("c0")), []byte("\n[[coordinators]]\nname = \"c1\""))
	return text
}

// One member of three returns with a copy of its disk from the time when it was the only member. The other two are
// healthy, and have a leader. It is saved only if that leader's call comes before its own election, a few milliseconds
// after its start. Pausing the others for 150 ms settles that race, which it otherwise loses about two times in five.
func TestAnOldDiskOfALoneMemberMakesNoSecondLeader(t *testing.T) {
	for name, alone := range map[string]func(*testing.T) *site{
		"after recover": func(t *testing.T) *site {
			s := newSite(t, 3, 0)
			s.start("c0", "c1", "c2")
			s.awaitHealth(3)
			s.run("member", "lead", "c0")
			s.kill("c0", "c1", "c2")
			s.run("recover", "--yes", "--config", s.config("c0"))
			s.start("c0")
			s.awaitHealth(1)
			return s
		},
		"after growing from one": func(t *testing.T) *site {
			s := newSite(t, 1, 0)
			s.start("c0")
			s.awaitHealth(1)
			s.prepareToGrow("c1", "c2")
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := alone(t)
			rewind := s.copyDisk("c0")
			s.start("c1", "c2")
			s.add("c1")
			s.add("c2")
			s.awaitHealth(3)
			acknowledged := s.register(s.connect("ads"), "acknowledged")

			s.kill("c0")
			s.register(s.connect("ads", "c1", "c2"), "without c0") // so the others have a leader
			rewind()
			s.signal(syscall.SIGSTOP, "c1", "c2")
			s.start("c0")
			time.Sleep(150 * time.Millisecond)
			s.signal(syscall.SIGCONT, "c1", "c2")
			time.Sleep(3 * time.Second)
			checkOneCluster(s, acknowledged)
		})
	}
}

// The same with an empty disk, while c0's own configuration still lists only c0. The others are paused for the first
// second of its run, which stands for a network that comes up late.
//
// A lone member insists that its file list the first newcomer. So either the file is put back afterwards, and only roster.json
// tells of the others, or roster.json is lost with the disk, and only the file does.
func TestAnEmptyDiskOfAOnceLoneMemberMakesNoSecondCluster(t *testing.T) {
	t.Run("with its first configuration", func(t *testing.T) {
		emptyTheFounder(t, func(s *site, first []byte) { s.must(os.WriteFile(s.config("c0"), first, 0o600)) })
	})
	t.Run("without roster.json", func(t *testing.T) {
		emptyTheFounder(t, func(s *site, _ []byte) { s.must(os.Remove(filepath.Join(s.home("c0"), "roster.json"))) })
	})
}

// Nothing on such a machine differs from one that must start alone. But a client that has seen the others is still running.
func TestAFounderThatLosesEveryTraceOfTheOthersMakesNoSecondCluster(t *testing.T) {
	emptyTheFounder(t, loseEveryTrace)
}

// The same, and nobody who has seen the others can reach it.
func TestAFounderThatNobodyTellsOfTheOthersMakesNoSecondCluster(t *testing.T) {
	emptyTheFounder(t, func(s *site, first []byte) {
		loseEveryTrace(s, first)
		s.closeClients()
	})
}

func loseEveryTrace(s *site, firstConfig []byte) {
	s.must(os.WriteFile(s.config("c0"), firstConfig, 0o600))
	s.must(os.Remove(filepath.Join(s.home("c0"), "roster.json")))
}

// The founder is rolled back whole, and the other members are paused. The agents run while it leads.
func TestAgentsIgnoreAFounderThatWasRolledBackAndKeepTheirCoflows(t *testing.T) {
	for _, disk := range []string{"old", "empty", "empty, and it restarts"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 2)
			s.start("c0", "h0", "h1")
			s.run("doctor", "--wait", "20s")
			first := s.read(s.config("c0"))
			rewind := s.copyDisk("c0")
			s.prepareToGrow("c1", "c2")
			s.start("c1", "c2")
			s.add("c1")
			s.add("c2")
			s.awaitHealth(3)
			for _, file := range s.agentStates() {
				if !eventually(30*time.Second, func() bool { return strings.Contains(string(s.read(file)), s.address("c2", agentsPort)) }) {
					t.Fatalf("%s does not name c2", file)
				}
			}
			s.kill("c0")
			ads := s.connect("ads", "c1", "c2")
			cf := s.register(ads, "under way")
			s.must(s.transfer(s.within(10*time.Second), ads, cf, "bytes"))

			rewind()
			if disk != "old" {
				s.must(os.RemoveAll(s.disk("c0")))
			}
			loseEveryTrace(s, first)
			s.signal(syscall.SIGSTOP, "c1", "c2", "h0", "h1")
			s.leadAlone()
			if disk == "empty, and it restarts" {
				s.kill("c0")
				s.leadAlone()
			}
			s.signal(syscall.SIGCONT, "h0", "h1")
			// Meanwhile each agent dials all the members that it knows of, several times.
			if taken, err := s.connect("search", "c0").Register(s.within(3*time.Second), client.Registration{}); err == nil {
				t.Errorf("c0 acknowledged coflow %d", taken.ID)
			}
			s.signal(syscall.SIGCONT, "c1", "c2")
			s.expectDisowned()
			s.kill("c0")
			s.start("c0")
			if !eventually(10*time.Second, func() bool { return strings.Contains(s.log("c0"), "in an earlier run") }) {
				t.Error("c0 starts again")
			}
			if _, err := ads.SealAndWait(s.within(20*time.Second), cf.ID, client.FirstFlows(1)); err != nil {
				t.Errorf("a coflow whose flow was delivered does not complete: %v", err)
			}
		})
	}
}

// All members are gone for good, and the operator starts one anew. The agents remember the others.
func TestAnOperatorCanFormALoneClusterWhereALargerOneWas(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.start("c0", "h0", "h1")
	s.awaitHealth(1)
	s.prepareToGrow("c1")
	s.start("c1")
	s.add("c1")
	s.run("doctor", "--wait", "20s")
	s.kill("c0", "c1")
	s.must(os.RemoveAll(s.disk("c0")))
	loseEveryTrace(s, s.withoutNewcomers())
	s.startWith("c0", "--trust-disk")
	s.run("doctor", "--wait", "20s")
	s.stop("c0")
	s.start("c0")
	s.run("doctor", "--wait", "20s")
}

// emptyTheFounder grows a cluster from c0, and restarts that with an empty disk. Before, it calls alsoLose with c0's first configuration.
func emptyTheFounder(t *testing.T, alsoLose func(s *site, first []byte)) {
	s := newSite(t, 1, 0)
	s.start("c0")
	s.awaitHealth(1)
	first := s.read(s.config("c0"))
	s.prepareToGrow("c1", "c2")
	s.start("c1", "c2")
	time.Sleep(time.Second)
	s.add("c1")
	s.add("c2")
	s.awaitHealth(3)
	acknowledged := s.register(s.connect("ads"), "acknowledged")

	s.kill("c0")
	s.register(s.connect("ads", "c1", "c2"), "without c0")
	s.must(os.RemoveAll(s.disk("c0")))
	alsoLose(s, first)
	s.signal(syscall.SIGSTOP, "c1", "c2")
	s.start("c0")
	time.Sleep(time.Second)
	early, err := s.connect("search", "c0").Register(s.within(time.Second), client.Registration{Name: "early"})
	s.signal(syscall.SIGCONT, "c1", "c2")
	time.Sleep(3 * time.Second)
	if err == nil {
		_, err := s.connect("search", "c1", "c2").Find(s.within(5*time.Second), "", early.Name)
		t.Errorf("c0 alone acknowledged coflow %d to search; ads has had coflow %d all along. The majority says of it: %v", early.ID, acknowledged.ID, err)
	}
	checkOneCluster(s, acknowledged)
}

// checkOneCluster passes if c0 gives no answer at all, or the same as the others.
func checkOneCluster(s *site, acknowledged client.Coflow) {
	s.Helper()
	if found, err := s.connect("ads", "c0").Get(s.within(5*time.Second), acknowledged.ID); errors.Is(err, client.ErrNotFound) {
		s.Errorf("c0 denies the acknowledged coflow %d: %v", acknowledged.ID, err)
	} else if err == nil && found.Name != acknowledged.Name {
		s.Errorf("c0 says that coflow %d is named %q", found.ID, found.Name)
	}
	taken, err := s.connect("search", "c0").Register(s.within(5*time.Second), client.Registration{Name: "through c0"})
	if err != nil {
		s.Logf("c0 takes no registration: %v", err)
		return
	}
	if _, err := s.connect("search", "c1", "c2").Find(s.within(5*time.Second), "", taken.Name); err != nil {
		s.Errorf("c0 acknowledged coflow %d, which the majority has never heard of: %v", taken.ID, err)
	}
	if s.Failed() {
		for _, name := range []string{"c0", "c1"} {
			out, _ := s.try("member", "list", "--coordinators", s.address(name, apiPort), "--timeout", "3s")
			s.Logf("member list at %s:\n%s", name, out)
		}
	}
}

func (s *site) expectRefusal(newcomer, advice string) {
	s.Helper()
	var out string
	refused := eventually(20*time.Second, func() bool {
		var err error
		out, err = s.try("member", "add", newcomer, s.address(newcomer, raftPort))
		return err != nil && strings.Contains(out, advice)
	})
	if !refused {
		s.Fatalf("member add says: %s", out)
	}
}

// Neither a restart nor a restore to an empty disk lets it grow on the ports that its old images have.
func TestAMemberThatHasServedAloneGrowsOnlyOnNewPorts(t *testing.T) {
	const advice = "give it new ports"
	s := newSite(t, 1, 0)
	s.start("c0")
	kept := s.register(s.connect("ads"), "from the cluster of one")
	backup := filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	s.describeNewcomers(s.config("c0"), "c1")
	s.start("c1")
	s.expectRefusal("c1", advice)
	s.kill("c0")
	s.start("c0")
	s.expectRefusal("c1", advice)
	s.kill("c0", "c1")
	s.must(os.RemoveAll(s.disk("c0")))
	s.run("restore", backup, "--yes", "--config", s.config("c0"))
	s.start("c0", "c1")

	for range 2 { // The second time, it is alone because it has removed the other.
		s.expectRefusal("c1", advice)
		s.prepareToGrow()
		s.add("c1")
		s.awaitHealth(2)
		_, err := s.connect("ads", "c1").Get(s.within(20*time.Second), kept.ID)
		s.must(err)

		s.run("member", "lead", "c0")
		s.run("member", "remove", "c1")
		s.kill("c0", "c1")
		s.start("c0")
		s.register(s.connect("ads", "c0"), "alone again, with c1 still listed")
		s.start("c1")
	}
}

func TestALoneMemberAddsOnlyWhomItsConfigurationLists(t *testing.T) {
	s := newSite(t, 1, 0)
	s.start("c0")
	s.awaitHealth(1)
	s.prepareToGrow("c1")
	copied := filepath.Join(s.dir, "copy.toml")
	s.describeNewcomers(copied, "c2")
	s.start("c1", "c2")
	s.expectRefusal("c2", "first add c2 under [[coordinators]]")
	s.must(os.Rename(copied, s.config("c0")))
	s.add("c2")
	s.awaitHealth(2)
}

// Its files never let it start without the others, so no copy of them does.
func TestARecoveredMemberThatListsItsReplacementsKeepsItsPorts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 0)
	s.start("c0", "c1", "c2")
	s.awaitHealth(3)
	s.run("member", "lead", "c0")
	kept := s.register(s.connect("ads"), "kept")
	s.kill("c0", "c1", "c2")
	s.run("recover", "--yes", "--config", s.config("c0"))
	survivor, err := config.Read(s.config("c0"))
	s.must(err)
	survivor.Coordinators = survivor.Coordinators[:1]
	s.must(survivor.Write(s.config("c0")))
	s.describeNewcomers(s.config("c0"), "c3", "c4")
	s.start("c0")
	s.register(s.connect("ads", "c0"), "alone")
	s.start("c3", "c4")
	s.add("c3")
	s.add("c4")
	s.awaitHealth(3)
	_, err = s.connect("ads", "c3").Get(s.within(20*time.Second), kept.ID)
	s.must(err)
}
