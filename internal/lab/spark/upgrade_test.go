package spark

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// released is a directory with the binary and the jar of the last release.
var released = os.Getenv("SHUFFLEFAIR_RELEASED")

// It follows "Upgrading from 0.2.0" in the changelog.
func TestRunningApplicationsFinishThroughTheUpgrade(t *testing.T) {
	if released == "" {
		t.Skip("run 'make test-upgrade', which builds the last release from this clone's history")
	}
	t.Run("tunnels", func(t *testing.T) { upgradeUnderSpark(t, false) })
	t.Run("in place", func(t *testing.T) { upgradeUnderSpark(t, true) })
}

// An installation is a directory with one binary for the coordinators and one for the agents, named by their nodes' first letter.
type installation string

func (i installation) of(node string) string { return filepath.Join(string(i), node[:1]) }

func (i installation) install(t *testing.T, nodes, binary string) {
	if err := errors.Join(os.RemoveAll(i.of(nodes)), os.Symlink(binary, i.of(nodes))); err != nil {
		t.Fatal(err)
	}
}

func upgradeUnderSpark(t *testing.T, inPlace bool) {
	oldBinary, newBinary := filepath.Join(released, "shufflefair"), os.Getenv("SHUFFLEFAIR_BINARY")
	oldPlugin := Conf{"spark.jars": filepath.Join(released, "shufflefair-spark.jar")}
	binaries := installation(t.TempDir())
	binaries.install(t, "c", oldBinary)
	binaries.install(t, "h", oldBinary)
	o := cluster.Options{Hosts: 3, Capacity: 100 * coflow.Mbps, Network: network(t, 3), Executable: binaries.of, OtherRelease: true}
	if inPlace {
		if err := o.ScheduleInPlace(tunnelPorts); err != nil {
			testenv.Missing(t, err)
		}
	}
	r := start(t, newest, o, nil)
	r.operate(oldBinary, "doctor", "--wait", "30s")
	old := r.submit("old", demanding.with(r.Plugin(tenant)).with(oldPlugin))
	job := Job{"sort", 60_000, 6}
	want := r.run(old, job)
	oldMaps := r.pinnedMaps()
	if inPlace == (len(oldMaps) == 0) {
		t.Fatalf("the old agents have pinned %d maps", len(oldMaps))
	}

	r.operate(oldBinary, "backup", filepath.Join(t.TempDir(), "backup"))
	received := func() coflow.Bytes { return must(o.Network.Counters())(r)[0][coflow.Ingress] }
	before := received()
	var running Result
	ended := make(chan error, 1)
	go func() {
		var err error
		running, err = old.Run(r.ctx, job)
		ended <- err
	}()
	r.await("a shuffle", func() bool { return received() > before+2*coflow.MB })
	restart := must(r.Inject(r.ctx, fault.KillCoordinators, 0))(r)
	if len(ended) > 0 {
		t.Fatal("the job ended before the upgrade began")
	}
	binaries.install(t, "c", newBinary)
	if err := errors.Join(restart(), <-ended); err != nil {
		t.Fatal(err)
	}
	if next := r.run(old, job); running.Value != want || next != want {
		t.Errorf("the running job gave %s and its application's next %s, want %s", running.Value, next, want)
	}
	if stats := must(old.Stats(r.ctx))(r); stats.StageRetries+stats.FailedTasks != 0 || stats.Sum("fallbacks.") != 0 {
		t.Errorf("want no retry, failure or fallback: %+v", stats)
	}
	old.Close()

	binaries.install(t, "h", newBinary)
	for host := range o.Hosts {
		r.outage(fault.KillAgent, host, 0)
	}
	r.operate(newBinary, "doctor", "--wait", "1m", "--strict")
	r.await("the kernel to be rid of the old maps, and so of their programs", func() bool { return !slices.ContainsFunc(oldMaps, isLoaded) })
	for _, cf := range must(r.Admin.List(r.ctx, client.Filter{}))(r) {
		if !cf.State.Ended() { // Its application could not seal it, and it would expire after 10 minutes.
			must(r.Admin.Cancel(r.ctx, cf.ID, "upgraded"))(r)
		}
	}

	app := r.submit("new", demanding.with(r.Plugin(tenant)))
	if got := r.run(app, job); got != want {
		t.Errorf("after the upgrade the job gave %s, want %s", got, want)
	}
	counter := map[bool]string{false: "tunnelledBytes", true: "inPlaceBytes"}[inPlace]
	r.awaitCounter(app, counter, r.checkUnharmed(app).RemoteBytes)
	r.expectEnd(r.lastCoflow(), client.Complete)
	app.Close()
	if _, err := r.Submit(r.ctx, "late", 1, r.Plugin(tenant).with(oldPlugin)); err == nil {
		t.Error("an application with the old jar has started")
	} else if !strings.Contains(string(must(os.ReadFile(r.log("late")))(r)), "upgrade the caller") {
		t.Errorf("an application with the old jar is not told what to do: %v", err)
	}
}

// operate runs a command of the administrator's.
func (r rig) operate(binary string, arguments ...string) {
	r.Helper()
	cmd := exec.CommandContext(r.ctx, binary, arguments...)
	cmd.Dir = string(r.Layout)
	cmd.Env = []string{"SHUFFLEFAIR_CONFIG=" + config.FileName, "SHUFFLEFAIR_TOKEN=" + r.Secrets.AdminToken}
	if out, err := cmd.CombinedOutput(); err != nil {
		r.Errorf("%s: %v\n%s", arguments[0], err, out)
	}
}

func (r rig) pinnedMaps() (ids []ebpf.MapID) {
	if r.Config.InPlace.Pins == "" {
		return nil
	}
	for _, pin := range must(filepath.Glob(filepath.Join(r.Config.InPlace.PinsOf("h0"), "..", "*", "*")))(r) {
		if m, err := ebpf.LoadPinnedMap(pin, nil); err == nil { // The other pins are links and programs.
			id, _ := must(m.Info())(r).ID()
			ids = append(ids, id)
			m.Close()
		}
	}
	return ids
}

func isLoaded(id ebpf.MapID) bool {
	m, err := ebpf.NewMapFromID(id)
	if err == nil {
		m.Close()
	}
	return !errors.Is(err, os.ErrNotExist)
}
