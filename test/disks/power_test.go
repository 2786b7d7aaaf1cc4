//go:build linux

package disks

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A ledger holds what the cluster has acknowledged.
type ledger struct {
	mu     sync.Mutex
	told   map[string]client.Coflow
	serial atomic.Int64
	total  int
	ids    map[client.ID]bool
}

func (l *ledger) note(cf client.Coflow) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.told == nil {
		l.told = map[string]client.Coflow{}
	}
	l.told[cf.Name] = cf
}

func longSeal(n int) client.Seal {
	ids := make([]client.FlowID, n)
	for i := range ids {
		ids[i] = uint64(i) << 40
	}
	return client.Flows(ids...)
}

// load registers, seals and cancels until stop is called. Long seals make the log rotate and be compacted often.
func (l *ledger) load(s *site, workers, sealed int) (stop func()) {
	ctx, cancel := context.WithTimeout(s.Context(), 2*time.Minute)
	c := s.connect("ads")
	var working sync.WaitGroup
	seal := longSeal(sealed)
	for range workers {
		working.Go(func() {
			for ctx.Err() == nil {
				cf, err := c.Register(ctx, client.Registration{Name: fmt.Sprint("job-", l.serial.Add(1)), IdleTimeout: 20 * time.Second})
				if err == nil {
					l.note(cf)
					cf, err = c.Seal(ctx, cf.ID, seal)
				}
				if err == nil {
					l.note(cf)
					cf, err = c.Cancel(ctx, cf.ID, "done")
				}
				if err == nil {
					l.note(cf)
				}
			}
		})
	}
	return func() { cancel(); working.Wait(); _ = c.Close() }
}

// check looks for all that was acknowledged since the last check.
func (l *ledger) check(s *site) {
	s.Helper()
	c := s.connect("ads")
	defer c.Close()
	if l.ids == nil {
		l.ids = map[client.ID]bool{}
	}
	var checking sync.WaitGroup
	var bad atomic.Int64
	turns := make(chan struct{}, 16)
	ctx := s.within(30 * time.Second)
	for name, was := range l.told {
		if l.ids[was.ID] {
			s.Errorf("ID %d was given twice", was.ID)
		}
		l.ids[was.ID] = true
		turns <- struct{}{}
		checking.Go(func() {
			defer func() { <-turns }()
			is, err := c.Find(ctx, "", name)
			if (err != nil || is.ID != was.ID || was.Sealed && !is.Sealed || is.State < was.State) && bad.Add(1) < 3 {
				s.Errorf("%s was acknowledged as %d %v sealed=%v, and is %d %v sealed=%v: %v", name, was.ID, was.State, was.Sealed, is.ID, is.State, is.Sealed, err)
			}
		})
	}
	checking.Wait()
	if bad.Load() > 0 {
		s.Fatalf("%d of %d acknowledged coflows are lost", bad.Load(), len(l.told))
	}
	l.total += len(l.told)
	for _, was := range l.told { // or they would use up the cluster's room
		if !was.State.Ended() {
			_, _ = c.Cancel(ctx, was.ID, "left over")
		}
	}
	clear(l.told)
}

func seconds() time.Duration {
	n, _ := strconv.Atoi(os.Getenv("SECONDS_EACH"))
	return time.Duration(max(n, 20)) * time.Second
}

// await polls closely for a file, and reports whether it came.
func await(pattern string, limit time.Duration) bool {
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(200 * time.Microsecond) {
		if found, _ := filepath.Glob(pattern); len(found) > 0 {
			return true
		}
	}
	return false
}

func TestPowerCutsLoseNothing(t *testing.T) {
	for _, members := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, members, 2)
			for _, name := range s.members {
				s.onDrive(name, 256<<20)
			}
			var l ledger
			s.start(s.members...)
			s.awaitHealth(members)
			s.run("tenant", "set", "ads", "--max-active", "100000")
			s.powerCut(s.members...)
			cuts := map[string]int{}
			for end := time.Now().Add(seconds()); time.Now().Before(end); {
				s.start(s.members...)
				if rand.N(5) == 0 {
					time.Sleep(rand.N(150 * time.Millisecond))
					s.powerCut(s.members...)
					cuts["start"]++
					continue
				}
				s.awaitHealth(members)
				l.check(s)
				if rand.N(3) == 0 { // one in twenty writes of long entries and snapshots fails
					cuts["(with errors)"]++
					for _, d := range s.drives {
						d.with(func() { d.reject = func(data []byte) bool { return holdsLongSeal(data) && rand.N(20) == 0 } })
					}
				}
				stop := l.load(s, 16, 4000)
				one := s.members[rand.N(members)]
				draft := filepath.Join(s.disk(one), "snapshots", ".draft-*")
				when := "any time"
				switch kind := rand.N(4); {
				case kind == 0 && await(draft, 4*time.Second):
					when = "snapshot"
					time.Sleep(rand.N(15 * time.Millisecond))
				case kind == 1 && await(filepath.Join(s.disk(one), "log", "spare"), 2*time.Second):
					when = "rotation"
					eventuallyGone(filepath.Join(s.disk(one), "log", "spare"))
				case kind == 2 && members > 1:
					s.powerCut(one)
					if rand.N(2) == 0 {
						s.must(os.RemoveAll(s.disk(one)))
					}
					time.Sleep(2 * time.Second)
					s.start(one)
					if await(draft, time.Second) {
						when = "catching up"
					}
					time.Sleep(rand.N(15 * time.Millisecond))
				default:
					time.Sleep(rand.N(700 * time.Millisecond))
				}
				s.powerCut(s.members...)
				stop()
				cuts[when]++
			}
			s.start(s.members...)
			s.awaitHealth(members)
			l.check(s)
			t.Logf("cuts: %v; %d coflows checked; c0 lost %d sectors that were not flushed", cuts, l.total, s.drives["c0"].lost)
		})
	}
}

func eventuallyGone(path string) {
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Microsecond) {
		if _, err := os.Stat(path); err != nil {
			return
		}
	}
}

// cutDuring runs a command, and takes the machine's power at its nth write. It reports whether the command had succeeded by then.
func (s *site) cutDuring(name string, nth int, arguments ...string) bool {
	d := s.drives[name]
	s.shell("sync", "-f", d.home)
	d.with(func() {
		d.watch = func([]byte) {
			nth--
			if nth == 0 {
				d.state = off
			}
		}
	})
	_, err := s.try(arguments...)
	s.powerCut(name)
	return err == nil
}

func TestPowerCutsDuringAnOperatorsCommand(t *testing.T) {
	for _, command := range []string{"recover", "restore", "rotate", "join"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 1)
			s.onDrive("c0", 128<<20)
			s.start("c0")
			var l ledger
			var cuts int
			for nth, finished := 1, false; !finished && nth < 60; nth++ {
				s.awaitReady("c0")
				l.note(s.register(s.connect("ads"), fmt.Sprint("job", nth)))
				backup, next := filepath.Join(s.dir, "backup"), filepath.Join(s.dir, fmt.Sprint("next", nth))
				s.run("backup", backup)
				s.kill("c0")
				switch config := "--config=" + s.config("c0"); command {
				case "recover":
					time.Sleep(time.Second)
					finished = s.cutDuring("c0", nth, "recover", "--yes", config)
				case "restore":
					time.Sleep(time.Second)
					finished = s.cutDuring("c0", nth, "restore", backup, "--yes", config)
				case "rotate":
					s.certs("c0", "new-authority", next)
					finished = true
					for _, step := range [][]string{{"trust", next}, {"sign-with", next}, {"retire"}} {
						if !s.cutDuring("c0", nth, append([]string{"certs", config}, step...)...) {
							finished = false
							s.certs("c0", step...)
						}
						cuts++
					}
					cuts--
					s.must(os.WriteFile(s.path("ca.pem"), s.read(filepath.Join(s.home("c0"), "ca.pem")), 0o644))
				case "join":
					s.start("c0")
					if s.drives["h5"] == nil {
						s.onDrive("h5", 32<<20)
					}
					s.must(os.RemoveAll(filepath.Join(s.home("h5"), "node")))
					s.must(os.WriteFile(next, []byte(field(s, s.run("token", "invite", "--host", "h5", "--json"), "token")), 0o600))
					join := []string{"join", "--token-file", next, "--dir", filepath.Join(s.home("h5"), "node"), "--name", "h5",
						"--address", s.address("h5", peersPort), "--capacity", "1Gbps"}
					finished = s.cutDuring("h5", nth, join...)
					if out, err := s.try(join...); err != nil {
						t.Errorf("after a cut at write %d: %s", nth, out)
					}
					s.kill("c0")
				}
				cuts++
				s.start("c0")
				s.awaitReady("c0")
				l.check(s)
			}
			t.Log(cuts, " cuts")
		})
	}
}

func TestWhatACommandHasWrittenSurvivesAPowerCut(t *testing.T) {
	s := newSite(t, 1, 0)
	s.start("c0")
	s.awaitReady("c0")
	d := s.onDrive("h9", 32<<20)
	config := "--config=" + s.config("c0")
	for file, command := range map[string][]string{
		"cluster/admin.token": {"init", filepath.Join(d.home, "cluster")},
		"c0/node.pem":         {"certs", "issue", "c0", filepath.Join(d.home, "c0"), config},
		"authority":           {"certs", "new-authority", filepath.Join(d.home, "authority"), config},
		"token":               {"certs", "admin-token", filepath.Join(d.home, "token"), config},
	} {
		s.run(command...)
		s.powerCut("h9")
		if text, err := os.ReadFile(filepath.Join(d.home, file)); len(text) == 0 {
			t.Errorf("%s is empty or gone: %v", file, err)
		}
	}
}

// U7
func TestDamageAfterAPowerCutIsNotTakenForATornWrite(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 0)
	s.onDrive("c0", 64<<20)
	s.start("c0")
	const name = "the-last-acknowledged"
	s.register(s.connect("ads"), name)
	s.powerCut("c0")
	segments, _ := filepath.Glob(filepath.Join(s.disk("c0"), "log", "*.wal"))
	text := s.read(segments[0])
	clear(text[bytes.Index(text, []byte(name)):])
	s.must(os.WriteFile(segments[0], text, 0o600))
	if out, err := s.try("recover", "--yes", "--config", s.config("c0")); err == nil || !strings.Contains(out, "damaged") {
		t.Errorf("a log that lacks an acknowledged registration passed for whole: %v\n%s", err, out)
	}
}

// U6. The machine is the same, bit for bit, as one that has been off since the copy, and which must serve.
func TestALoneMemberWithAnOldDiskGoesOnFromThatDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 0)
	s.start("c0")
	c, old := s.connect("ads"), filepath.Join(s.dir, "old")
	cf := s.register(c, "revived")
	s.stop("c0")
	s.shell("cp", "-a", s.home("c0"), old)
	s.start("c0")
	_, err := c.Cancel(s.within(time.Minute), cf.ID, "")
	s.must(err)
	s.stop("c0")
	s.must(os.RemoveAll(s.home("c0")))
	s.must(os.Rename(old, s.home("c0")))
	s.start("c0")
	shown, err := c.Get(s.within(time.Minute), cf.ID)
	s.must(err)
	if shown.State != client.Active {
		t.Errorf("the disk has an active coflow, and it is %v", shown.State)
	}
	if shown, err = c.Cancel(s.within(time.Minute), cf.ID, ""); shown.State != client.Cancelled {
		t.Errorf("it is cancelled again, and is %v: %v", shown.State, err)
	}
}
