//go:build linux

package disks

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// evict does to a node's credentials what a shortage of memory does.
func (s *site) evict(name string) {
	files, _ := filepath.Glob(filepath.Join(s.home(name), "*.pem"))
	for _, path := range files {
		file, err := os.Open(path)
		s.must(err)
		s.must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		s.must(file.Close())
	}
}

func TestOneBadDiskStopsNoShuffle(t *testing.T) {
	for _, who := range []string{"leader", "follower", "agent"} {
		for _, fault := range []string{"errors", "hung", "hung-uncached", "frozen"} {
			t.Run(who+"/"+fault, func(t *testing.T) {
				t.Parallel()
				s := newSite(t, 3, 2)
				for _, name := range append(slices.Clone(s.members), "h1") {
					s.onDrive(name, 128<<20)
				}
				s.start("c0", "c1", "c2", "h0", "h1")
				victim := s.awaitHealth(3)
				s.awaitReady("h0", "h1")
				if who == "follower" {
					victim = s.members[(slices.Index(s.members, victim)+1)%3]
				} else if who == "agent" {
					victim = "h1"
				}
				var l ledger
				stopLoad, stopTraffic := l.load(s, 1, 10), s.traffic()
				c := s.connect("ads")
				finish := s.longFlow(c, s.register(c, "long"))
				time.Sleep(time.Second)
				d := s.drives[victim]
				switch fault {
				case "errors":
					d.set(failing)
				case "hung-uncached":
					s.evict(victim)
					fallthrough
				case "hung":
					d.set(hung)
				case "frozen":
					s.shell("fsfreeze", "-f", d.home)
				}
				began := time.Now()
				time.Sleep(5 * time.Second)
				ready := s.ready(victim)
				passed, findings := s.doctor()
				t.Logf("/readyz of %s: %.150s\ndoctor passes: %v %.500s", victim, ready, passed, findings)
				time.Sleep(time.Until(began.Add(12 * time.Second)))
				d.set(well)
				if fault == "frozen" {
					s.shell("fsfreeze", "-u", d.home)
				}
				done, longest, failures := stopTraffic()
				_, pause, err := finish()
				t.Logf("%d shuffles; the longest took %v; the long flow paused for %v", done, longest, pause)
				if len(failures) > 0 || err != nil || longest > 5*time.Second || pause > time.Second {
					t.Errorf("one bad disk, for %v, held a shuffle for %v and the long flow for %v: %v %v", time.Since(began), longest, pause, failures, err)
				}
				if who != "agent" && (ready == "ready" || passed) {
					t.Errorf("the fault is not shown")
				}
				s.powerCut(s.members...)
				stopLoad()
				s.start(s.members...)
				s.awaitHealth(3)
				l.check(s)
			})
		}
	}
}

// Disks refuse one entry for a moment, and their members are restarted. All is then well, until the machines reboot.
func TestARestartAfterAFailedSyncLosesNothing(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for _, row := range [][2]int{{1, 1}, {1, 3}, {3, 3}} {
			struck, members := row[0], row[1]
			t.Run(fmt.Sprintf("restart=%v/%d-of-%d", restart, struck, members), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, members, 2)
				for _, name := range s.members {
					s.onDrive(name, 64<<20)
				}
				s.start(s.members...)
				s.awaitHealth(members)
				c := s.connect("ads")
				var l ledger
				big := s.register(c, "big")
				victims := s.members[members-struck:]
				for _, name := range victims {
					d := s.drives[name] // Only the long entry is refused, so the file system's own journal stays well.
					d.with(func() { d.reject = holdsLongSeal })
				}
				_, _ = c.Seal(s.within(time.Second), big.ID, longSeal(4000))
				for _, name := range victims {
					if !eventually(time.Second, func() bool { return strings.Contains(s.ready(name), "cannot write its log") }) {
						t.Fatalf("the fault did not strike %s: %s", name, s.ready(name))
					}
				}
				if restart {
					s.stop(victims...)
				}
				for _, d := range s.drives {
					d.with(func() { d.reject = nil })
				}
				if restart {
					s.start(victims...)
				}
				s.awaitHealth(members)
				for i := range 50 {
					l.note(s.register(c, fmt.Sprint("after-", i)))
				}
				s.stop(s.members...)
				for _, d := range s.drives { // an orderly reboot
					d.unmount()
					d.mount()
				}
				s.start(s.members...)
				time.Sleep(time.Second)
				for _, name := range s.members {
					if strings.Contains(s.tail(name), "damaged") {
						s.kill(name)
						out, _ := s.try("recover", "--yes", "--config", s.config(name))
						t.Errorf("%s does not start, and recover says: %s", name, out)
					}
				}
				if !t.Failed() {
					s.awaitHealth(members)
					l.check(s)
				}
			})
		}
	}
}

// holdsLongSeal knows one by its IDs, which are multiples of 2^40 and written as varints.
func holdsLongSeal(data []byte) bool {
	return bytes.Count(data, []byte{0x80, 0x80, 0x80, 0x80, 0x80}) > 100
}

// The runbook counts a write as failed only after 2 s. Here every disk is slow, as when one storage system serves all.
func TestSlowDisksElectALeader(t *testing.T) {
	for _, row := range [][2]int{{3, 300}, {3, 1200}, {5, 300}, {5, 600}, {5, 900}, {5, 1200}} {
		members, delay := row[0], time.Duration(row[1])
		t.Run(fmt.Sprint(members, "/", delay*time.Millisecond), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, members, 2)
			for _, name := range s.members {
				s.onDrive(name, 64<<20)
			}
			s.start(s.members...)
			leader := s.awaitHealth(members)
			for _, d := range s.drives {
				d.delay.Store(int64(delay * time.Millisecond))
			}
			c, began := s.connect("ads"), time.Now()
			s.register(c, "before")
			t.Logf("a registration takes %v", time.Since(began))
			s.kill(leader)
			began = time.Now()
			if _, err := c.Register(s.within(40*time.Second), client.Registration{}); err != nil {
				list, _ := s.try("member", "list", "--timeout", "3s")
				t.Fatalf("no leader for 40 s; /readyz says %q\n%s", s.ready(s.members[(slices.Index(s.members, leader)+1)%members]), list)
			}
			t.Logf("the failover took %v", time.Since(began))
		})
	}
}

func TestAMajorityOfHungDisksIsShownAndPasses(t *testing.T) {
	for _, victims := range [][]string{{"c0", "c1"}, {"c1", "c2"}, {"c0", "c1", "c2"}} {
		t.Run(fmt.Sprint(victims), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, 2)
			for _, name := range s.members {
				s.onDrive(name, 64<<20)
			}
			s.start("c0", "c1", "c2", "h0", "h1")
			s.awaitHealth(3)
			s.run("member", "lead", "c0")
			s.awaitReady("h0", "h1")
			var l ledger
			stopLoad, stopTraffic := l.load(s, 2, 10), s.traffic()
			time.Sleep(time.Second)
			for _, name := range victims {
				s.drives[name].set(hung)
			}
			time.Sleep(5 * time.Second)
			passed, findings := s.doctor()
			t.Logf("doctor: %.300s", findings)
			for _, name := range victims {
				if s.ready(name) == "ready" || passed {
					t.Errorf("the fault of %s is not shown", name)
				}
			}
			for _, name := range victims {
				s.drives[name].set(well)
			}
			s.awaitHealth(3)
			stopLoad()
			if _, _, failures := stopTraffic(); len(failures) > 0 {
				t.Error(failures)
			}
			l.check(s)
		})
	}
}

func TestALeaderThatCannotWriteGivesNoProvisionalTicket(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 0)
	s.onDrive("c0", 64<<20)
	s.start("c0")
	s.awaitReady("c0")
	c := s.connect("ads")
	s.register(c, "before")
	s.drives["c0"].set(hung)
	defer s.drives["c0"].set(well)
	_, _ = c.Register(s.within(time.Second), client.Registration{Name: "stuck"})
	if !eventually(30*time.Second, func() bool { return s.ready("c0") != "ready" }) {
		t.Fatal("the hung disk is not shown")
	}
	if cf, err := c.Register(s.within(2*time.Second), client.Registration{Name: "j1", Provisional: true}); err == nil {
		t.Errorf("no limit counts the ticket of coflow %d", cf.ID)
	}
}

// RA5
func TestAMemberWhoseDiskIsStuckForAWhileRestartsGracefullyInABareMajority(t *testing.T) {
	t.Parallel()
	restartWithAStuckDisk(t, 0)
}

// The second signal kills the member before its disk has taken a write.
func TestAMemberThatCannotWriteRestartsGracefullyInABareMajority(t *testing.T) {
	if !testenv.ExpectedToFail(t, testenv.Bug{ID: "RA5", Symptom: "two of three members run", Parallel: true}) {
		restartWithAStuckDisk(t, syscall.SIGTERM)
	}
}

func restartWithAStuckDisk(t *testing.T, secondSignal syscall.Signal) {
	s := newSite(t, 3, 0)
	d := s.onDrive("c1", 64<<20)
	s.start(s.members...)
	s.awaitHealth(3)
	s.run("member", "lead", "c0")
	s.kill("c2")
	c := s.connect("ads")
	s.register(c, "with two")
	d.set(hung)
	_, _ = c.Register(s.within(5*time.Second), client.Registration{Name: "unwritten"})
	s.Node("c1").Signal(syscall.SIGTERM)
	time.Sleep(3 * time.Second)
	s.Node("c1").Signal(secondSignal)
	d.set(well)
	s.End(0, "c1")
	s.start("c1")
	if _, err := c.Register(s.within(10*time.Second), client.Registration{Name: "after"}); err != nil {
		t.Error("two of three members run, and none leads:", err)
	}
}
