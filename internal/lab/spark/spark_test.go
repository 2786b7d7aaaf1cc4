package spark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const tenant = "etl"

var (
	jar       = os.Getenv("SHUFFLEFAIR_SPARK_JAR")
	homes     = map[string]string{}
	isolation error
	// room keeps a small machine from starting more JVMs than it can serve before their timeouts.
	room = make(chan struct{}, max(1, runtime.NumCPU()/2))
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	if jar != "" {
		for _, version := range Versions {
			var err error
			homes[version], err = Fetch(context.Background(), version, os.Stderr)
			if err != nil {
				fmt.Fprintln(os.Stderr, err)
				os.Exit(1)
			}
		}
		// These JVMs end before the optimising compiler has repaid its work.
		os.Setenv("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1 "+os.Getenv("JAVA_TOOL_OPTIONS"))
		isolation = netns.Isolate()
	}
	os.Exit(m.Run())
}

func enter(t *testing.T) (leave func()) {
	if jar == "" {
		t.Skip("run 'make test-spark', which needs a JDK, Maven and Python with pip")
	}
	t.Parallel()
	room <- struct{}{}
	leave = sync.OnceFunc(func() { <-room })
	t.Cleanup(leave)
	return leave
}

// A rig is Spark on a cluster, for one test.
type rig struct {
	*testing.T
	*Standalone
	ctx      context.Context
	makeRoom func() // for another test, once this one has little left to do but wait
}

func start(t *testing.T, version string, o cluster.Options, conf Conf) rig {
	leave := enter(t)
	ctx, cancel := context.WithTimeout(t.Context(), max(10*time.Minute, *havocFor)+5*time.Minute) // Nothing else bounds a job.
	t.Cleanup(cancel)
	o.Tenants = []config.Tenant{{Name: tenant, Weight: 1}, {Name: "hog", Weight: 1}}
	var err error
	o.Dir, err = os.MkdirTemp("", "shufflefair-spark-")
	if err != nil {
		t.Fatal(err)
	}
	s, err := Start(ctx, Options{Home: homes[version], Jar: jar, Cluster: o, Conf: conf})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			t.Log("the logs are in", o.Dir)
		} else {
			os.RemoveAll(o.Dir)
		}
	})
	return rig{t, s, ctx, leave}
}

func eachVersion(t *testing.T, test func(t *testing.T, version string)) {
	t.Parallel()
	for _, version := range Versions {
		t.Run(version, func(t *testing.T) { test(t, version) })
	}
}

func must[T any](value T, err error) func(rig) T {
	return func(r rig) T {
		r.Helper()
		if err != nil {
			r.Fatal(err)
		}
		return value
	}
}

func (r rig) submit(name string, conf Conf) *App {
	r.Helper()
	app := must(r.Submit(r.ctx, name, 1, conf))(r)
	r.Cleanup(app.Close)
	return app
}

func (r rig) run(app *App, job Job) string {
	r.Helper()
	return must(app.Run(r.ctx, job))(r).Value
}

func (r rig) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("gave up waiting for", what)
		}
	}
}

// checkTunnelled compares Spark's count of remote bytes with the coordinators' and with the plugin's.
func (r rig) checkTunnelled(app *App) Stats {
	r.Helper()
	return r.checkCounts(app, false)
}

// checkCounts is checkTunnelled, but after an outage it lets bytes go uncounted by the coordinators if the plugin admits
// that they were outside their stage's coflow.
func (r rig) checkCounts(app *App, afterOutage bool) Stats {
	r.Helper()
	delivered := must(r.Tunnelled(r.ctx))(r)
	var stats Stats
	r.await("the plugin's metrics", func() bool {
		stats = must(app.Stats(r.ctx))(r)
		return stats.Counters["tunnelledBytes"] >= stats.RemoteBytes
	})
	if afterOutage {
		delivered += stats.Counters["unregisteredBytes"]
	}
	r.Logf("Spark fetched %d bytes, the plugin counted %d and the coordinators %d", stats.RemoteBytes, stats.Counters["tunnelledBytes"], delivered)
	for _, tunnelled := range []int64{delivered, stats.Counters["tunnelledBytes"]} {
		if stats.RemoteBytes == 0 || tunnelled < stats.RemoteBytes || tunnelled > stats.RemoteBytes*105/100 {
			r.Errorf("%d bytes were tunnelled, want within 5%% of %d", tunnelled, stats.RemoteBytes)
		}
	}
	if stats.Sum("fallbacks.") != 0 {
		r.Errorf("fetches went direct: %v", stats.Counters)
	}
	return stats
}

// midShuffle runs a job, and calls strike once one of its coflows has been served 5 MB.
func (r rig) midShuffle(app *App, job Job, strike func(client.Coflow)) (Result, error) {
	r.Helper()
	must(r.Tunnelled(r.ctx))(r)
	var result Result
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = app.Run(r.ctx, job)
		ended <- err
	}()
	var busy []client.Coflow
	var blind time.Duration // the longest time between two looks
	looked := time.Now()
	r.await("a shuffle", func() bool {
		busy = slices.DeleteFunc(must(r.Admin.List(r.ctx, client.Filter{Tenant: tenant}))(r), func(cf client.Coflow) bool {
			return cf.Sealed || cf.State != client.Active || cf.Service < int64(5*coflow.MB)
		})
		blind = max(blind, time.Since(looked))
		looked = time.Now()
		return len(busy) > 0 || len(ended) > 0
	})
	if len(busy) == 0 {
		for _, cf := range must(r.Admin.List(r.ctx, client.Filter{Tenant: tenant, Limit: 3}))(r) {
			r.Logf("%s is %v with %d bytes", cf.Name, cf.State, cf.Service)
		}
		err := <-ended
		r.Fatalf("the job ended before the fault, after %.1f s with the error %v; looks were up to %v apart", result.Seconds, err, blind)
	}
	strike(busy[0])
	err := <-ended
	return result, err
}

func (r rig) expectEnd(cf client.Coflow, want client.State) {
	r.Helper()
	if ended, err := r.Admin.Wait(r.ctx, cf.ID); ended.State != want {
		r.Errorf("coflow %q is %v (%v), want %v", cf.Name, ended.State, err, want)
	}
}

func (r rig) outage(kind fault.Kind, target int, length time.Duration) {
	r.Helper()
	undo := must(r.Inject(r.ctx, kind, target))(r)
	time.Sleep(length)
	if err := undo(); err != nil {
		r.Fatal(err)
	}
}

func (r rig) killExecutor(host int) {
	r.Helper()
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		cwd, _ := os.Readlink(dir + "/cwd")
		argv, _ := os.ReadFile(dir + "/cmdline")
		if strings.HasPrefix(cwd, r.dir(host)+"/") && bytes.Contains(argv, []byte("CoarseGrainedExecutorBackend")) {
			syscall.Kill(must(strconv.Atoi(filepath.Base(dir)))(r), syscall.SIGKILL)
			return
		}
	}
	r.Fatal("no executor runs on host", host)
}

// demanding turns on what is most likely to trip a plugin.
var demanding = Conf{
	"spark.sql.shuffle.partitions":                                "12",
	"spark.sql.adaptive.advisoryPartitionSizeInBytes":             "4m",
	"spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes": "4m",
	"spark.sql.adaptive.forceOptimizeSkewedJoin":                  "true",
	"spark.network.maxRemoteBlockSizeFetchToMem":                  "2m",
}

func TestResultsEqualStockSparks(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		r := start(t, version, cluster.Options{Hosts: 4}, secured)
		sql := []Job{{"aggregate", 60_000, 6}, {"sort", 60_000, 6}, {"skewed_join", 60_000, 6}}
		python := Job{"python", 60_000, 6}
		speculating := Conf{"spark.speculation": "true", "spark.speculation.quantile": "0.8", "spark.speculation.efficiency.enabled": "false", "spark.speculation.minTaskRuntime": "8s"}
		want := map[Job]string{}
		stock := r.submit("stock", demanding.with(speculating))
		for _, job := range append(sql, python) {
			want[job] = r.run(stock, job)
		}
		stock.Close()
		if !strings.HasSuffix(want[sql[2]], "split") {
			t.Error("adaptive execution did not split the skewed partition")
		}

		app := r.submit("nightly", demanding.with(speculating).with(r.Plugin(tenant)))
		for _, job := range append(sql, python) {
			if job == python {
				r.checkTunnelled(app) // a task that is cut short fetches bytes that Spark never counts
			}
			if got := r.run(app, job); got != want[job] {
				t.Errorf("%s gave %s, and stock Spark %s", job.Name, got, want[job])
			}
		}
		must(r.Tunnelled(r.ctx))(r)
		if stats := must(app.Stats(r.ctx))(r); stats.FailedTasks != 1 || stats.StageRetries != 0 || stats.Sum("fallbacks.") != 0 {
			t.Errorf("got %+v, want only the task that fails on purpose", stats)
		}
		for _, cf := range must(r.Admin.List(r.ctx, client.Filter{}))(r) {
			if cf.Tenant != tenant || cf.State != client.Complete || !strings.HasPrefix(cf.Name, "spark/nightly/app-") || !strings.Contains(cf.Name, "/stage-") {
				t.Errorf("coflow %q of %s is %v", cf.Name, cf.Tenant, cf.State)
			}
		}
	})
}

func TestFaultsMidShuffle(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		r := start(t, version, cluster.Options{Hosts: 4, Capacity: 50 * coflow.Mbps}, nil)
		app := r.submit("survivor", demanding.with(r.Plugin(tenant)))
		job := Job{"sort", 150_000, 6}
		want := r.run(app, job)
		survive := func(what string, strike func(client.Coflow)) Stats {
			t.Helper()
			if got := must(r.midShuffle(app, job, strike))(r); got.Value != want {
				t.Errorf("%s: the sort gave %s, want %s", what, got.Value, want)
			}
			must(r.Tunnelled(r.ctx))(r)
			stats := must(app.Stats(r.ctx))(r)
			t.Logf("%s: %d stage retries, %d failed tasks, %d broken tunnels and %d ms of waiting so far",
				what, stats.StageRetries, stats.FailedTasks, stats.Counters["brokenTunnels"], stats.Sum("waitMs."))
			return stats
		}

		stats := survive("leader killed", func(client.Coflow) { r.outage(fault.KillLeader, 0, 2*time.Second) })
		if stats.StageRetries+stats.FailedTasks != 0 || stats.Counters["brokenTunnels"] != 0 {
			t.Errorf("the job noticed the leader's death: %+v", stats)
		}
		stats = survive("coordinators killed", func(client.Coflow) { r.outage(fault.KillCoordinators, 0, 5*time.Second) })
		if stats.StageRetries+stats.FailedTasks != 0 || stats.Counters["brokenTunnels"] != 0 {
			t.Errorf("the job noticed the coordinators' death: %+v", stats)
		}
		r.checkCounts(app, true)

		var struck client.Coflow
		stats = survive("agent killed", func(cf client.Coflow) { struck = cf; r.outage(fault.KillAgent, 1, 3*time.Second) })
		if stats.StageRetries+stats.FailedTasks != 0 || stats.Counters["brokenTunnels"] == 0 || stats.Sum("waitMs.") == 0 {
			t.Errorf("want broken tunnels and waiting, and nothing else, from an agent's death: %+v", stats)
		}
		for _, cf := range must(r.Admin.List(r.ctx, client.Filter{}))(r) {
			if cf.State == client.Failed {
				t.Errorf("coflow %q has failed, though no task has: %s", cf.Name, cf.Reason)
			}
		}
		r.expectEnd(struck, client.Complete)

		stats = survive("executor killed", func(cf client.Coflow) { struck = cf; r.killExecutor(2) })
		if stats.StageRetries == 0 || stats.Sum("fallbacks.") != 0 {
			t.Errorf("want a stage retry, and no fallback, from an executor's death: %+v", stats)
		}
		if !slices.ContainsFunc(must(r.Admin.List(r.ctx, client.Filter{}))(r), func(cf client.Coflow) bool { return cf.Inherited > 0 && cf.State == client.Complete }) {
			t.Error("no retried stage has inherited its first attempt's service, and completed")
		}
		r.expectEnd(struck, client.Cancelled)

		_, err := r.midShuffle(app, job, func(cf client.Coflow) { must(r.Admin.Cancel(r.ctx, cf.ID, "enough"))(r) })
		if err == nil || !strings.Contains(err.Error(), "cancelled: enough") {
			t.Errorf("cancelling the coflow gave the job %v, want the operator's reason", err)
		}
	})
}

// Its tasks read every byte, so the agents' evidence alone would complete the coflow.
func TestAFailedStageIsNeverComplete(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		r := start(t, version, cluster.Options{Hosts: 3}, nil)
		app := r.submit("doomed", r.Plugin(tenant))
		if _, err := app.Run(r.ctx, Job{"doomed", 10_000, 4}); err == nil {
			t.Fatal("the job has succeeded")
		}
		r.expectEnd(r.lastCoflow(), client.Cancelled)
		r.run(app, smallQuery)
		r.expectEnd(r.lastCoflow(), client.Complete)
	})
}

func TestMistakesAreNeverSilent(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		r := start(t, version, cluster.Options{Hosts: 3}, nil)
		refused := func(name string, conf Conf, want string) {
			t.Helper()
			app, err := r.Submit(r.ctx, name, 1, r.Plugin(tenant).with(conf))
			if err == nil {
				app.Close()
			}
			if log := must(os.ReadFile(r.log(name)))(r); err == nil || !bytes.Contains(log, []byte("shufflefair: "+want)) {
				t.Errorf("%s: want no start, and %q; got %v", name, want, err)
			}
		}
		wrong := filepath.Join(t.TempDir(), "token")
		os.WriteFile(wrong, []byte("guess"), 0o600)
		refused("wrong-token", Conf{"spark.shufflefair.tokenFile": wrong}, "the coordinators refuse the token")

		undo := must(r.Inject(r.ctx, fault.KillAgent, r.Workers))(r)
		refused("no-agent", nil, "no agent answers at")
		undo()

		must(r.Inject(r.ctx, fault.KillAgent, 0))(r)
		app := r.submit("direct", r.Plugin(tenant).with(Conf{"spark.shufflefair.whenUnavailable": "direct"}))
		r.run(app, Job{"query", 10_000, 8})
		r.await("both executors to count a fallback", func() bool {
			counters := must(app.Stats(r.ctx))(r).Counters
			return counters["fallbacks.agent_down"] > 0 && counters["fallbacks.peer_unreachable"] > 0
		})
		if log := must(os.ReadFile(r.log("direct")))(r); !bytes.Contains(log, []byte("fetching unscheduled")) {
			t.Error("the driver's log does not mention the fallbacks")
		}
	})
}

// One block takes longer than Spark's default timeout of 2 minutes, which only a whole block resets.
func TestStageHeldInTheSlice(t *testing.T) {
	const (
		held     = 150 * time.Second
		capacity = 16 * coflow.Mbps
	)
	eachVersion(t, func(t *testing.T, version string) {
		settings := coflow.DefaultSettings()
		settings.Scale = 1e6 // everything falls to the lowest queue at once, where the older coflow goes first
		// Otherwise the tenants' weights would give the stage half of the port.
		settings.ShareLag = time.Hour
		// Only the shuffle service hangs up on clients that look idle. It binds every address, so it gets a namespace.
		service := Conf{"spark.shuffle.service.enabled": "true"}.with(secured)
		o := cluster.Options{Hosts: 3, Capacity: capacity, Settings: settings}
		if jar != "" {
			o.Network = network(t, o.Hosts)
		}
		r := start(t, version, o, service)
		app := r.submit("patient", r.Plugin(tenant).with(service))
		stopHog := r.hog()
		defer stopHog()
		ended := make(chan error, 1)
		go func() {
			_, err := app.Run(r.ctx, Job{"large_blocks", 100_000, 2})
			ended <- err
		}()
		r.await("the stage", func() bool { return len(must(r.Admin.List(r.ctx, client.Filter{Tenant: tenant}))(r)) > 0 })
		r.makeRoom()
		select {
		case err := <-ended:
			t.Fatal("the stage was not held:", err)
		case <-time.After(held):
		}
		served := must(r.Admin.List(r.ctx, client.Filter{Tenant: tenant}))(r)[0].Service
		t.Logf("held for %v, and served %.1f%% of a port", held, 100*float64(served)/float64(capacity.Over(held)))
		stopHog()
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
		if stats := r.checkTunnelled(app); stats.StageRetries+stats.FailedTasks != 0 || stats.Counters["brokenTunnels"] != 0 {
			t.Errorf("something timed out: %+v", stats)
		}
	})
}

func network(t *testing.T, hosts int) *netns.Network {
	if errors.Is(isolation, netns.ErrUnavailable) {
		testenv.Missing(t, isolation)
	}
	n, err := netns.New(netns.Config{Hosts: hosts})
	if err != nil {
		t.Fatal(err, isolation)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

// hog fills the ports of hosts 0 and 1, both ways, until it is stopped.
func (r rig) hog() (stop func()) {
	c := r.Client("hog", 0)
	cf := must(c.Register(r.ctx, client.Registration{}))(r)
	for from := range 2 {
		flow := client.Flow{ID: uint64(from)}
		w := must(r.Client("hog", from).Send(r.ctx, cf.Ticket, flow, cluster.HostName(1-from)))(r)
		go io.Copy(io.Discard, must(r.Client("hog", 1-from).Receive(r.ctx, cf.Ticket, flow))(r))
		go func() {
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 1<<20))
			}
		}()
	}
	return func() { c.Cancel(r.ctx, cf.ID, "done") }
}

// Only that the comparison runs, and tunnels what it should, is checked here. Its figures need a quiet machine.
func TestComparisonRuns(t *testing.T) {
	enter(t)
	network(t, 1)
	turns, err := Comparison{
		Home: homes[Versions[0]], Jar: jar, Workers: 2, Link: 200 * coflow.Mbps, Rounds: 1,
		SortBytes: 100 * coflow.MB, SortExecutors: 1, QueryBytes: 4 * coflow.MB, QueryEvery: time.Second,
	}.Run(t.Context(), t.Output())
	if err != nil {
		t.Fatal(err)
	}
	if stock, scheduled := turns[0], turns[1]; stock.Tunnelled != 0 || scheduled.Tunnelled == 0 || !(Summarize(turns).QueryP95 > 0) {
		t.Errorf("got %+v", turns)
	}
}
