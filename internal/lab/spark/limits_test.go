package spark

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// newest runs the tests whose subject is the same in every version.
var newest = Versions[len(Versions)-1]

// step runs a part of a test, which fails if it waits for anything like the plugin's 10 minutes of patience.
func (r rig) step(name string, part func(r rig)) {
	r.T.Run(name, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(r.ctx, 4*time.Minute)
		defer cancel()
		part(rig{t, r.Standalone, ctx, r.makeRoom})
	})
}

func (r rig) checkUnharmed(app *App) Stats {
	r.Helper()
	must(r.Tunnelled(r.ctx))(r)
	stats := must(app.Stats(r.ctx))(r)
	if stats.StageRetries+stats.FailedTasks != 0 || stats.Sum("fallbacks.") != 0 {
		r.Errorf("want no retry, failure or fallback: %+v", stats)
	}
	return stats
}

// Each executor needs two connections for one stage, and its host allows one among all of them.
func TestTheLimitOfTunnelsCannotDeadlock(t *testing.T) {
	r := start(t, newest, cluster.Options{Hosts: 3, Edit: func(c *config.Cluster) { c.MaxTunnels = 1 }}, nil)
	r.step("four queries at once", func(r rig) {
		app := must(r.Submit(r.ctx, "cramped", 2, r.Plugin(tenant)))(r)
		defer app.Close()
		r.run(app, Job{"queries_at_once", 10_000, 8})
		r.checkUnharmed(app)
		r.await("the limit to show in the metrics", func() bool { return must(app.Stats(r.ctx))(r).Counters["waitMs.agent_full"] > 0 })
	})
}

func TestOtherLimitsStopNoJob(t *testing.T) {
	r := start(t, newest, cluster.Options{Hosts: 3, Edit: func(c *config.Cluster) { c.Admission.MaxActive = 1 }}, nil)
	r.step("one active coflow", func(r rig) {
		app := r.submit("queued", r.Plugin(tenant))
		if got := r.run(app, Job{"overtaking", 1000, 4}); got != "1000 1001" {
			r.Errorf("counted %s", got)
		}
		if stats := r.checkUnharmed(app); stats.Counters["waitMs.not_admitted"] == 0 {
			r.Errorf("no stage waited for admission: %+v", stats)
		}
	})
	r.step("the 91st executor on a host", func(r rig) {
		for port := range 90 {
			taken := net.JoinHostPort(ip(r.Config.Hosts[0]), strconv.Itoa(int(tunnelPorts[0].First)+port))
			if l, err := net.Listen("tcp", taken); err == nil { // or an executor of the last step still has it
				defer l.Close()
			}
		}
		app := r.submit("latecomer", r.Plugin(tenant))
		r.run(app, Job{"query", 10_000, 8})
		if stats := r.checkUnharmed(app); stats.RemoteBytes == 0 {
			r.Error("nothing was fetched")
		}
	})
}

func TestHostsThatLeaveStopNoJob(t *testing.T) {
	service := Conf{"spark.shuffle.service.enabled": "true", "spark.shuffle.io.retryWait": "1s"}
	o := cluster.Options{Hosts: 3, Capacity: 50 * coflow.Mbps}
	if jar != "" {
		o.Network = network(t, o.Hosts)
	}
	r := start(t, newest, o, service.with(Conf{workerCores: "1"}))
	app := r.submit("survivor", demanding.with(r.Plugin(tenant)).with(service))
	job := Job{"sort", 100_000, 6}
	want := r.run(app, job)
	r.step("drained", func(r rig) {
		must(r.Admin.Admin().PutHost(r.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(1), Draining: new(true)}))(r)
		if got := r.run(app, job); got != want {
			r.Errorf("the sort gave %s, want %s", got, want)
		}
		r.checkTunnelled(app)
	})
	r.step("lost with its shuffle service", func(r rig) {
		got := must(r.midShuffle(app, job, func(client.Coflow) {
			must(r.Inject(r.ctx, fault.KillAgent, 1))(r)
			time.Sleep(3 * time.Second) // until every core that is left has a task that waits for this host
			r.killWorker(1)
		}))(r)
		r.Logf("the sort took %.1f s", got.Seconds)
		if stats := must(app.Stats(r.ctx))(r); got.Value != want || stats.StageRetries == 0 {
			r.Errorf("the sort gave %s with %+v, want %s after a stage retry", got.Value, stats, want)
		}
	})
}

// The kernel of a frozen server still takes connections. Spark's own time-outs must tell, as they do without the plugin:
// first on the connection that was open, and then on a new one, whose authentication gets no answer.
func TestAFrozenShuffleServiceCostsNoMaxWait(t *testing.T) {
	service := secured.with(Conf{
		"spark.shuffle.service.enabled": "true", "spark.network.timeout": "20s", "spark.network.timeoutInterval": "5s",
		"spark.executor.heartbeatInterval": "4s", "spark.shuffle.io.retryWait": "1s", "spark.shuffle.io.maxRetries": "1",
		"spark.worker.timeout": "20", workerCores: "1",
	})
	o := cluster.Options{Hosts: 3, Capacity: 50 * coflow.Mbps}
	if jar != "" {
		o.Network = network(t, o.Hosts)
	}
	r := start(t, newest, o, service)
	app := r.submit("survivor", r.Plugin(tenant).with(service).with(Conf{"spark.sql.adaptive.enabled": "false"}))
	want := r.run(app, Job{"keep_shuffle", 100_000, 4})
	r.signalWorker(1, syscall.SIGSTOP)
	got, err := r.begin(app, Job{Name: "read_shuffle"})(6 * time.Minute)
	if err != nil || got.Value != want {
		t.Fatalf("got %q and %.300v, want %s well within maxWait", got.Value, err, want)
	}
	t.Logf("the job took %.0f s", got.Seconds)
}

// killWorker kills a host's worker, with its executors and its shuffle service.
func (r rig) killWorker(host int) {
	r.Helper()
	r.signalWorker(host, syscall.SIGKILL)
}

func (r rig) signalWorker(host int, signal syscall.Signal) {
	r.Helper()
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		argv, _ := os.ReadFile(dir + "/cmdline")
		if bytes.Contains(argv, []byte("--work-dir\x00"+r.dir(host)+"\x00")) {
			syscall.Kill(-must(strconv.Atoi(filepath.Base(dir)))(r), signal)
			return
		}
	}
	r.Fatal("no worker runs on host", host)
}
