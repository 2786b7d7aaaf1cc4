package spark

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// released is a directory with the binary and the jar of the last release.
var released = os.Getenv("SHUFFLEFAIR_RELEASED")

// It follows "Upgrading" in docs/operations.md, in the middle of a job whose application keeps the last release's jar.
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
	job := Job{"sort", 200_000, 6}
	want := r.run(old, job)
	counter := map[bool]string{false: "tunnelledBytes", true: "inPlaceBytes"}[inPlace]
	connections := r.awaitCounter(old, counter, must(old.Stats(r.ctx))(r).RemoteBytes).Counters["connections"]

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
	binaries.install(t, "c", newBinary)
	if err := restart(); err != nil {
		t.Fatal(err)
	}
	binaries.install(t, "h", newBinary)
	for host := range o.Hosts {
		if len(ended) > 0 {
			t.Fatalf("the job ended before the upgrade of host %d", host)
		}
		r.outage(fault.KillAgent, host, time.Second) // Meanwhile, agents of both releases run.
	}
	r.operate(newBinary, "doctor", "--wait", "1m", "--strict")
	if err := <-ended; err != nil || running.Value != want {
		t.Fatalf("the running job gave %s, want %s: %v", running.Value, want, err)
	}
	if now := must(old.Stats(r.ctx))(r).Counters; inPlace && (now["connections"] != connections || now["brokenTunnels"] != 0) {
		t.Errorf("the %d connections in place have not survived: %v", connections, now)
	}
	r.expectScheduledRun(old, job, want, counter)
	r.expectScheduledRun(r.submit("new", demanding.with(r.Plugin(tenant))), job, want, counter)
}

// expectScheduledRun demands that the application has had no failure so far, that all of a job's fetches add to a
// counter, and that every coflow of the cluster completes. It closes the application.
func (r rig) expectScheduledRun(app *App, job Job, want, counter string) {
	r.Helper()
	defer app.Close()
	before := r.checkUnharmed(app)
	if got := r.run(app, job); got != want {
		r.Errorf("after the upgrade the job gave %s, want %s", got, want)
	}
	after := r.checkUnharmed(app)
	r.awaitCounter(app, counter, before.Counters[counter]+after.RemoteBytes-before.RemoteBytes)
	for _, cf := range must(r.Admin.List(r.ctx, client.Filter{}))(r) {
		r.expectEnd(cf, client.Complete)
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
