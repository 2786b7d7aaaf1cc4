package agent

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// introduce gives a host's agent its first lease.
func (b *testbed) introduce(host int) {
	a := b.agents[host]
	a.lock()
	defer a.stepAndUnlock()
	a.core.Lease(a.now, &wire.Lease{
		Host: a.Host(), Incarnation: a.incarnation, Fence: wire.Fence{Term: 1, Seq: 1}, Answers: a.now,
		Settings: coflow.DefaultSettings(), Capacity: coflow.Mbps,
	})
}

// loseDisk empties the data directory, and leaves it there. A testbed's ledgers belong to that directory, and without it
// the first agent of any other process would tidy them away.
func loseDisk(a *Agent) error {
	entries, err := os.ReadDir(a.node.Paths.Data)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(a.node.Paths.Data, e.Name())))
	}
	return err
}

func TestWhichLedgersAnAgentTrusts(t *testing.T) {
	type finding struct{ whole, blank, tally bool }
	reboot := func(a *Agent) error { return os.Remove(a.ledger.path) }
	for name, c := range map[string]struct {
		mishap func(*Agent) error
		want   finding
	}{
		"a restart":     {func(*Agent) error { return nil }, finding{whole: true, tally: true}},
		"an empty disk": {loseDisk, finding{whole: true, tally: true}},
		"a reboot":      {reboot, finding{}},
		"both":          {func(a *Agent) error { return errors.Join(loseDisk(a), reboot(a)) }, finding{blank: true}},
		"an upgrade": {func(a *Agent) error {
			file := must(os.ReadFile(a.ledger.path))
			return errors.Join(reboot(a), os.WriteFile(filepath.Join(a.node.Paths.Data, ledgerName), file, 0o600))
		}, finding{tally: true}},
		"an agent elsewhere in between": {func(a *Agent) error {
			a.ledger.identity = "another"
			a.persistState(must(a.loadState()))
			return nil
		}, finding{tally: true}},
		"an agent with another tmpfs at that path in between": {func(a *Agent) error {
			a.ledger.device++
			a.persistState(must(a.loadState()))
			return nil
		}, finding{tally: true}},
		"an agent that did not note its tmpfs": {func(a *Agent) error {
			a.ledger.device = 0
			a.persistState(must(a.loadState()))
			return nil
		}, finding{whole: true, tally: true}},
		"a cleaner that has removed the findings": {func(a *Agent) error {
			return os.Remove(a.ledger.path + findingsSuffix)
		}, finding{tally: true}},
		"a failed write": {func(a *Agent) error {
			a.ledger.markIncomplete()
			return nil
		}, finding{tally: true}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, 1)
			b.introduce(0)
			first := b.agents[0]
			first.BeginConnection(must(first.Hold(b.ticket)))
			first.Close()
			stopped := clock.Now()
			b.expect(c.mishap(first), nil)
			for range 2 { // What one agent doubts, the next must doubt too.
				b.restart(0)
				a := b.agents[0]
				a.mu.Lock()
				got := finding{a.core.RecordsBegin() < stopped, a.core.IsBlank(), len(a.core.AllTallies()) > 0}
				a.mu.Unlock()
				if got != c.want {
					t.Errorf("got %+v, want %+v", got, c.want)
				}
			}
		})
	}
}

func TestABlankAgentTakesConnectionsOnlyForStandingCoflows(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1)
	b.restart(0)
	must(b.agents[0].Hold(b.trust.Ticket(coflow.StandingTicket(0, 1))))
	_, err := b.agents[0].Hold(b.ticket)
	b.expect(err, ErrUnheard)
	b.introduce(0)
	must(b.agents[0].Hold(b.ticket))
}

func TestABlankAgentsSuccessorIsBlankUntilOneHasHadALease(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1)
	expect := func(after string, blank bool, olderThan coflow.Time, older bool) {
		t.Helper()
		b.restart(0)
		a := b.agents[0]
		a.mu.Lock()
		defer a.mu.Unlock()
		if got := a.core.RecordsBegin() < olderThan; a.core.IsBlank() != blank || got != older {
			t.Errorf("after %s: blank is %v, and that the records are inherited is %v", after, a.core.IsBlank(), got)
		}
	}
	expect("a restart", true, clock.Now(), true)
	b.agents[0].Close()
	b.agents[0].ledger.markIncomplete()
	expect("a failed write", true, clock.Now(), false)
	b.introduce(0)
	b.agents[0].Close()
	b.expect(loseDisk(b.agents[0]), nil)
	expect("a lease and an empty disk", false, clock.Now(), true)
}

// Its disk is the old one, and so is the ledger that goes with that.
func TestAnAgentThatReturnsToItsOldPlaceDoubtsTheLedgerThere(t *testing.T) {
	inMemory := func(t *testing.T) string {
		dir := must(os.MkdirTemp(sharedMemory, "socket"))
		t.Cleanup(func() { os.RemoveAll(dir) })
		return dir
	}
	for name, places := range map[string]func(t *testing.T, old, other *config.Paths){
		"from a copy of its directory": func(t *testing.T, _, other *config.Paths) { other.Credentials = other.Data },
		"from a socket in memory":      func(t *testing.T, _, other *config.Paths) { other.Socket = filepath.Join(inMemory(t), "s") },
		"from one socket in memory to another": func(t *testing.T, old, other *config.Paths) {
			old.Socket, other.Socket = filepath.Join(inMemory(t), "s"), filepath.Join(inMemory(t), "s")
		},
		"to a socket in memory": func(t *testing.T, old, _ *config.Paths) { old.Socket = filepath.Join(inMemory(t), "s") },
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, 1)
			old := b.nodes[0].Paths
			old.Credentials = old.Data
			other := old
			other.Data += "-copy"
			places(t, &old, &other)
			var began coflow.Time
			for _, paths := range []config.Paths{old, other, old} {
				b.agents[0].Close()
				b.nodes[0].Paths = paths
				began = clock.Now()
				b.start(0)
				b.introduce(0)
			}
			a := b.agents[0]
			a.mu.Lock()
			defer a.mu.Unlock()
			if a.core.RecordsBegin() < began-1 {
				t.Error("it vouches for the time in which it kept another ledger")
			}
		})
	}
}

func TestALedgersPlaceIsToldFromOtherMounts(t *testing.T) {
	node := *newTestbed(t, 1).nodes[0]
	node.Self.Name = "another" // The testbed's agent has a ledger too.
	node.Paths.Socket = "/dev/none/s"
	runtime.LockOSThread() // The thread ends with the test, and its mounts with it.
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		testenv.Missing(t, "it takes a mount namespace: "+err.Error())
	}
	must(0, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	var found [2]memory
	for i := range found {
		must(0, unix.Mount("none", sharedMemory, "tmpfs", 0, ""))
		found[i] = must(findMemory(&node))
	}
	if found[0].identity == found[1].identity && found[0].device == found[1].device {
		t.Errorf("nothing tells the ledgers of two file systems apart: %+v", found)
	}
	must(0, unix.Mount("", sharedMemory, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
	if m, err := findMemory(&node); err == nil {
		t.Errorf("the agent would pass for the keeper of %s, which it cannot write", m.path)
	}
}

func TestARivalLedgerIsFoundAfterAMoveAndARotation(t *testing.T) {
	for name, change := range map[string]func(*testbed, *config.Node[config.Host]){
		"a move":     func(_ *testbed, n *config.Node[config.Host]) { n.Self.Address = "elsewhere:1" },
		"a rotation": func(b *testbed, n *config.Node[config.Host]) { b.trust.Rotate(n.Trust) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, 1)
			b.agents[0].Close()
			node := b.nodes[0]
			change(b, node)
			node.Paths.Credentials = filepath.Dir(node.Paths.Data)
			if rivals := must(findMemory(node)).rivals; !slices.Contains(rivals, b.agents[0].ledger.path) {
				t.Errorf("the rivals are %v, want %s", rivals, b.agents[0].ledger.path)
			}
		})
	}
}

func TestALedgersOwnTraceIsNoRival(t *testing.T) {
	node := *newTestbed(t, 1).nodes[0]
	node.Self.Name = "another" // The testbed's agent has a ledger too.
	dir := must(os.MkdirTemp(sharedMemory, "socket"))
	defer os.RemoveAll(dir)
	node.Paths.Socket = filepath.Join(dir, "s")
	for range 2 {
		if rivals := must(findMemory(&node)).rivals; len(rivals) > 0 {
			t.Errorf("a restart would doubt its ledger for %v", rivals)
		}
	}
}

func TestAPrivateDirectoryIsFoundAgain(t *testing.T) {
	for name, prepare := range map[string]func(place, usual string) error{
		"under a group's directory": func(place, _ string) error { return os.Chmod(place, 0o770|os.ModeSetgid) },
		"if a file has its name":    func(_, usual string) error { return os.WriteFile(usual, nil, 0o700) },
		"or a link":                 func(_, usual string) error { return os.Symlink(t.TempDir(), usual) },
		"or an open directory":      func(_, usual string) error { return errors.Join(os.Mkdir(usual, 0o700), os.Chmod(usual, 0o777)) },
	} {
		t.Run(name, func(t *testing.T) {
			place := t.TempDir()
			usual := filepath.Join(place, privateName())
			if err := prepare(place, usual); err != nil {
				t.Fatal(err)
			}
			_, free := os.Lstat(usual)
			first, second := must(makePrivate(place)), must(makePrivate(place))
			if free == nil {
				os.Remove(usual)
			}
			if third := must(makePrivate(place)); first != second || first != third || (first == usual) != (free != nil) {
				t.Errorf("three agents took %s, %s and %s", first, second, third)
			}
		})
	}
}

// X74
func TestTheLedgerGoesWhereTenantsCannotWrite(t *testing.T) {
	const disk = "/proc" // It is surely no tmpfs.
	runtime := must(os.MkdirTemp(sharedMemory, "run"))
	defer os.Remove(runtime)
	for _, c := range [][3]string{{disk, runtime, runtime}, {disk, runtime + "/none", sharedMemory}, {runtime, sharedMemory, runtime}} {
		if got := choosePlace(c[0], c[1], disk); got != c[2] {
			t.Errorf("with the socket in %s and the runtime directory %s, the ledger is in %s", c[0], c[1], got)
		}
	}
	unit := string(must(os.ReadFile("../../deploy/systemd/shufflefair-agent.service")))
	if !strings.Contains(unit, "\nRuntimeDirectory="+filepath.Base(runtimeDir)+"\nRuntimeDirectoryPreserve=yes\n") {
		t.Errorf("the systemd unit does not keep %s", runtimeDir)
	}
}
