package runbench

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	RunChild()
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// trial is light enough for two busy cores under the race detector: one coflow that trickles between all three hosts
// for the whole length, and a small one every 100 ms, some with waves or a retry.
func trial(t *testing.T, length time.Duration) Trial {
	w := &workload.Workload{Hosts: 3, Link: 10 * coflow.Mbps, Scale: 2500, Tenants: []workload.Tenant{{Name: "a", Weight: 1}, {Name: "b", Weight: 3}}}
	long := workload.Coflow{ID: "long"}
	for h := range coflow.Host(3) {
		long.Flows = append(long.Flows, workload.Flow{Src: h, Dst: (h + 1) % 3, Bytes: (w.Link / 20).Over(length), Produce: w.Link / 20})
	}
	w.Coflows = append(w.Coflows, long)
	for i := range coflow.Host(length / (100 * time.Millisecond)) {
		w.Coflows = append(w.Coflows, workload.Coflow{ID: strconv.Itoa(int(i)), Tenant: int(i % 2), At: time.Duration(i) * 100 * time.Millisecond, Flows: []workload.Flow{
			{Src: i % 3, Dst: (i + 2) % 3, Bytes: 3000, RetryAt: coflow.Bytes(i%2) * 1000},
			{Src: (i + 1) % 3, Dst: (i + 2) % 3, Bytes: 1000, After: time.Duration(i%4) * time.Millisecond},
		}})
	}
	settings := coflow.DefaultSettings()
	settings.Scale = w.Scale
	return Trial{Workload: w, Settings: settings, Record: t.TempDir(), Patience: 30 * time.Second}
}

func check(t *testing.T, r *Result, w *workload.Workload, mustCheck ...string) {
	t.Helper()
	var least coflow.Bytes
	for i := range w.Coflows {
		least += w.Coflows[i].Bytes()
	}
	if err := report.Failure(r.Err()); err != nil || r.Verified < least {
		t.Errorf("%v, with %d of %d bytes checked", err, r.Verified, least)
	}
	for _, promise := range append(mustCheck, report.ExactlyOnce, report.CompleteAfterAck, report.RegistrationDurable, report.PortCapacity) {
		if r.Promises[promise].Checked == 0 {
			t.Errorf("the audit had nothing to look at for %s", promise)
		}
	}
	checkTimeTable(t, r)
	if t.Failed() {
		var text strings.Builder
		r.Print(&text)
		t.Log("\n" + text.String())
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	for _, test := range []struct {
		name, faults string
		length       time.Duration
		mustCheck    []string
	}{
		{"leaders", "kill-leader@2s+1s,pause-leader@5s+1s,cut-leader@7s+1s,mute-leader@9s+1s,deafen-leader@11s+1s", 13, []string{report.ServiceRollback}},
		{"disks", "wipe-member:0@1s+500ms,slow-disk:1@3s+1s,full-disk:2@5s+1s,rewind-member:1@8s+500ms,lag-planner@9s+1s", 11, nil},
		{"agents", "kill-agent:0@1s+500ms,pause-agent:1@2s+1s,break-links@3s+1200ms,cut-agent:2@4s+3s,kill-agent:2@6s+100ms", 9, []string{report.Floor}},
		{"no coordinators", "kill-coordinators@2s+5s", 9, []string{report.Floor, report.ServiceRollback}},
		{"jobs", "tunnels@500ms+1s,retry-here:0@2s+1s,retry-elsewhere:1@3s+1s,reboot-host:2@4s,late-requests@5s+3s", 9, nil},
		{"setup", "lower-capacity:0@1s+5s,wipe-agent:0@3s,rewind-agent:0@4s,restart-agent:1@5s,cut-leader-agents@5s+4s", 10, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			trial := trial(t, test.length*time.Second)
			r := must(Run(t.Context(), trial, Testbed{Faults: must(fault.Parse(test.faults, 1, 3, trial.Workload))}))
			check(t, r, trial.Workload, test.mustCheck...)
		})
	}
}

func TestHostsShareProcessesInALargeCluster(t *testing.T) {
	testenv.Long(t)
	trial := trial(t, time.Second)
	trial.Workload.Hosts = maxWarmHosts + 1
	playForProgress(t, trial, Testbed{Members: 1, HostsPerProcess: 43})
}

func TestARunThatCannotFinishSaysSo(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	trial := trial(t, time.Second)
	trial.Patience = time.Second
	r := must(Run(t.Context(), trial, Testbed{Members: 1, Faults: []fault.Fault{{Kind: fault.KillCoordinators, Start: 500 * time.Millisecond}}}))
	if r.Err() == nil || r.Unfinished == 0 || !strings.Contains(strings.Join(r.Problems, " "), "gave up") {
		t.Errorf("%v, %d unfinished, problems %q", r.Err(), r.Unfinished, r.Problems)
	}
}

func TestHostsPlayApartAndTheirPartsMerge(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	playApart(t)
}

func TestHostsThatPlayApartCanUseTunnels(t *testing.T) {
	t.Parallel()
	playApart(t, load.Streams, load.Tunnels)
}

func playApart(t *testing.T, transports ...load.Transport) {
	whole := trial(t, 3*time.Second)
	out := t.TempDir()
	allowTunnels := func(c *config.Cluster) { c.TunnelPorts = config.Ports{{First: 1024, Last: 65535}} }
	c := cluster.ForTest(t, cluster.Options{Hosts: 3, Record: whole.Record, Edit: allowTunnels})
	site := Site{Admin: c.Admin, Config: c.Config, Socket: func(h config.Host) string { return c.Socket(int(h.Number)) }}
	for _, change := range must(site.Changes(t.Context(), &whole, true)) {
		if err := change.Apply(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if left := must(site.Changes(t.Context(), &whole, true)); len(left) > 0 {
		t.Fatalf("after the changes, %s", left[0].What)
	}
	if whole.Idle != 10*time.Minute {
		t.Errorf("the audit would be told of an idle time-out of %v, and not the cluster's", whole.Idle)
	}
	var hosts errgroup.Group
	for h := range 3 {
		own := whole // as on a machine of its own, it has only its agent's record
		own.Record = t.TempDir()
		gate := must(filepath.Glob(filepath.Join(whole.Record, "hosts", strconv.Itoa(h)+"-gate-*")))[0]
		if err := cmp.Or(os.Mkdir(own.Record+"/hosts", 0o755), os.Link(gate, own.Record+"/hosts/"+filepath.Base(gate))); err != nil {
			t.Fatal(err)
		}
		hosts.Go(func() error {
			seat := Participant{Host: cluster.HostName(h), Transports: transports, Out: filepath.Join(out, strconv.Itoa(h))}
			_, err := Join(t.Context(), own, site, seat)
			return err
		})
	}
	if err := hosts.Wait(); err != nil {
		t.Fatal(err)
	}
	parts := must(LoadParts(out))
	merged := must(Merge(out, parts, whole.Workload, nil))
	check(t, merged, whole.Workload)
	if merged.Staleness.P50 == 0 || merged.Leader == nil || merged.Leader.MessagesPerS <= merged.Leader.ReportsPerS || merged.Path.Complete.P99 == 0 {
		t.Errorf("staleness %+v, leader %+v, path %+v", merged.Staleness, merged.Leader, merged.Path)
	}
	if r := must(Merge(out, parts[1:], whole.Workload, nil)); r.Err() == nil || !slices.Equal(r.Fleet.Lost, []coflow.Host{0}) {
		t.Errorf("without the part of host 0: %v, and %v lost", r.Err(), r.Fleet.Lost)
	}
	parts[1].Verified /= 2
	if r := must(Merge(out, parts, whole.Workload, nil)); r.Err() == nil {
		t.Error("a run passed although half of a host's bytes never arrived")
	}
	if _, err := Merge(out, parts, trial(t, time.Second).Workload, nil); err == nil {
		t.Error("the parts passed for those of another workload")
	}
}

func TestCalibrateFindsOffsetAndDrift(t *testing.T) {
	truth := record.Clock{Offset: 3 * time.Hour, Drift: 50e-6}
	local := func(run coflow.Time) coflow.Time { return truth.Offset + coflow.Time(float64(run)*(1+truth.Drift)) }
	reading := func(run coflow.Time) load.Reading { return load.Reading{At: local(run), Offset: local(run) - run} }
	found := calibrate(reading(time.Hour), reading(time.Hour+40*time.Second))
	if later := time.Hour + time.Minute; (found.ToRun(local(later)) - later).Abs() > time.Microsecond {
		t.Errorf("found %+v, want %+v", found, truth)
	}
}
