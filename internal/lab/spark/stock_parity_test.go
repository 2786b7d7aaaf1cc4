package spark

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// These tests are of jobs that stock Spark finishes.

// begin starts a job, and returns a function that waits for it for so long.
func (r rig) begin(app *App, job Job) func(time.Duration) (Result, error) {
	ctx, cancel := context.WithCancel(r.ctx)
	var result Result
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = app.Run(ctx, job)
		ended <- err
	}()
	return func(patience time.Duration) (Result, error) {
		defer cancel()
		select {
		case err := <-ended:
			return result, err
		case <-time.After(patience):
			return Result{}, context.DeadlineExceeded
		}
	}
}

// pluginsWarnings returns what the plugin has said in an application's log.
func (r rig) pluginsWarnings(name string) (lines []string) {
	for line := range strings.Lines(string(must(os.ReadFile(r.log(name)))(r))) {
		if strings.Contains(line, "WARN Plugin") {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return lines
}

// Spark asks for blocks beyond its first 48 MB on whichever thread reads the task's input.
func TestATaskMayReadItsInputOnAnotherThread(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		r := start(t, version, cluster.Options{Hosts: 3, Capacity: 2000 * coflow.Mbps}, nil)
		classes := t.TempDir()
		javac := exec.Command("javac", "-proc:none", "-cp", filepath.Join(homes[version], "jars", "*"), "-d", classes, "testdata/HelperThread.java")
		if out, err := javac.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		conf := Conf{"spark.driver.extraClassPath": classes, "spark.executor.extraClassPath": classes}
		job := Job{"helper_thread", 240_000, 24}
		stock := r.submit("stock", conf)
		want := must(stock.Run(r.ctx, job))(r)
		stock.Close()

		got, err := r.begin(r.submit("scheduled", conf.with(r.Plugin(tenant))), job)(90 * time.Second)
		if err != nil || got.Value != want.Value {
			t.Errorf("stock Spark counted %s in %.1f s; with the plugin, %q and %v: %q", want.Value, want.Seconds, got.Value, err, r.pluginsWarnings("scheduled"))
		}
	})
}

// maxWait is for how long a fetch waits for an agent. Time in the queue, or behind other coflows, is not that.
func TestAnAgentsRestartAfterALongWaitFailsNoJob(t *testing.T) {
	const maxWait = 20 * time.Second // for 10 minutes
	r := start(t, newest, cluster.Options{Hosts: 3, Capacity: 8 * coflow.Mbps}, nil)
	app := r.submit("patient", r.Plugin(tenant).with(Conf{"spark.shufflefair.maxWait": maxWait.String()}))
	strikeAfter := func(r rig, job Job, wait time.Duration) {
		got, err := r.midShuffle(app, job, func(client.Coflow) {
			time.Sleep(wait)
			r.outage(fault.KillAgent, 0, 500*time.Millisecond)
		})
		if stats := must(app.Stats(r.ctx))(r); err != nil || stats.StageRetries+stats.FailedTasks != 0 {
			r.Errorf("got %+v with %d stages failed or retried: %.300v", got, stats.StageRetries, err)
		}
	}
	job := Job{"query", 140_000, 2} // one block each way, which takes about 36 s
	r.step("control: early in a long block", func(r rig) { strikeAfter(r, job, 0) })
	r.step("late in a long block", func(r rig) { strikeAfter(r, job, maxWait) })
}

var lossPatience = flag.Duration("loss-patience", 3*time.Minute, "how long a job may take after the silent loss of a host")

func shapedNetwork(t *testing.T, hosts int, rate coflow.Rate) *netns.Network {
	if errors.Is(isolation, netns.ErrUnavailable) {
		testenv.Missing(t, isolation)
	}
	n, err := netns.New(netns.Config{Hosts: hosts, Rate: rate, Queue: 10 * time.Millisecond})
	if err != nil {
		t.Fatal(err, isolation)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

// A host that loses its power or its link resets no connection.
func TestASilentlyLostHostCostsNoMaxWait(t *testing.T) {
	t.Parallel()
	quick := Conf{ // Spark's own time-outs, shortened alike for all
		"spark.network.timeout": "20s", "spark.network.timeoutInterval": "5s", "spark.executor.heartbeatInterval": "4s",
		"spark.shuffle.io.retryWait": "1s", "spark.worker.timeout": "20", workerCores: "1",
	}
	for _, way := range []string{"stock", "tunnels", "in place"} {
		t.Run(way, func(t *testing.T) {
			o := cluster.Options{Hosts: 3, Capacity: 90 * coflow.Mbps}
			if jar != "" {
				o.Network = shapedNetwork(t, o.Hosts, 100*coflow.Mbps)
			}
			if jar != "" && way == "in place" {
				inPlace, err := cluster.InPlaceOn(o.Network)
				if err != nil {
					testenv.Missing(t, err)
				}
				o.Edit = func(c *config.Cluster) { c.InPlace = inPlace }
			}
			r := start(t, newest, o, quick)
			conf := Conf{"spark.sql.adaptive.enabled": "false"}
			if way != "stock" {
				conf = conf.with(r.Plugin(tenant))
			}
			app := r.submit("survivor", conf)
			want := r.run(app, Job{"keep_shuffle", 200_000, 4})
			result := r.begin(app, Job{Name: "read_shuffle"})
			time.Sleep(1500 * time.Millisecond)
			unplug := o.Network.Wrap(1, "ip", "link", "set", "eth0", "down")
			if out, err := exec.Command(unplug[0], unplug[1:]...).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			must(r.Inject(r.ctx, fault.KillAgent, 1))(r)
			r.killWorker(1)
			got, err := result(*lossPatience)
			if err != nil || got.Value != want {
				t.Fatalf("got %q and %.300v, want %s within %v of the loss", got.Value, err, want, *lossPatience)
			}
			t.Logf("the job took %.0f s", got.Seconds)
		})
	}
}

// The operator's guide: create the next token, hand it out, and revoke the last.
func TestASessionsTokenMayBeReplacedWhileItsStageIsQueued(t *testing.T) {
	r := start(t, newest, cluster.Options{Hosts: 3}, nil)
	dir := t.TempDir()
	handOut := func() (id string) {
		made := must(r.Admin.Admin().CreateToken(r.ctx, &apiv1.CreateTokenRequest{Tenant: "hog"}))(r)
		must(0, os.WriteFile(filepath.Join(dir, "next"), []byte(made.Token), 0o600))(r)
		must(0, os.Rename(filepath.Join(dir, "next"), filepath.Join(dir, "hog.token")))(r)
		return made.Id
	}
	last := handOut()
	app := r.submit("shared", r.Plugin(tenant).with(Conf{"spark.shufflefair.tokenDir": dir}))
	job := Job{"as_session", 10_000, 4}
	want := r.run(app, job)

	must(r.Admin.Admin().PutTenant(r.ctx, &apiv1.PutTenantRequest{Name: "hog", MaxActive: new(uint32(1))}))(r)
	ahead := must(r.Client("hog", 0).Register(r.ctx, client.Registration{}))(r)
	result := r.begin(app, job)
	r.await("the stage to be queued", func() bool {
		return len(must(r.Admin.List(r.ctx, client.Filter{Tenant: "hog", States: []client.State{client.Queued}}))(r)) > 0
	})
	handOut()
	time.Sleep(3 * time.Second)
	must(r.Admin.Admin().RevokeToken(r.ctx, &apiv1.RevokeTokenRequest{Id: last}))(r)
	time.Sleep(3 * time.Second)
	must(r.Admin.Cancel(r.ctx, ahead.ID, "make room"))(r)
	if got, err := result(time.Minute); err != nil || got.Value != want {
		t.Errorf("got %q and %.400v, want %s", got.Value, err, want)
	}
	time.Sleep(10 * time.Second)
	for _, cf := range must(r.Admin.List(r.ctx, client.Filter{Tenant: "hog", States: []client.State{client.Active}}))(r) {
		t.Errorf("%s still holds the tenant's place, sealed: %v", cf.Name, cf.Sealed)
	}
}

// This Spark calls itself newer than the jar. It then loses a class that only a corrupt block and the plugin need.
func TestANewerSparkRunsWithTheJobsOwnNettyAndConnections(t *testing.T) {
	version := Versions[len(Versions)-1]
	r := start(t, version, cluster.Options{Hosts: 3}, nil)
	first := t.TempDir()
	shadow := func(name, content string) {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(first, name)), 0o755))(r)
		must(0, os.WriteFile(filepath.Join(first, name), []byte(content), 0o644))(r)
	}
	shadow("spark-version-info.properties", "version=9.0.0\n")
	newer := r.Plugin(tenant).with(Conf{"spark.driver.extraClassPath": first, "spark.executor.extraClassPath": first})
	netty := must(filepath.Glob(filepath.Join(homes[version], "jars", "netty-[bct]*.jar")))(r)
	app := r.submit("fits", newer.with(Conf{
		"spark.jars": strings.Join(append(netty, jar), ","), "spark.executor.userClassPathFirst": "true", "spark.shuffle.io.numConnectionsPerPeer": "2",
	}))
	job := Job{"query", 10_000, 64}
	want := r.run(app, job)
	r.checkTunnelled(app)
	if stats := r.awaitCounter(app, "connections", 4); stats.Counters["connections"] != 4 {
		t.Errorf("want two connections each way: %v", stats.Counters)
	}
	app.Close()

	coflows := len(must(r.Admin.List(r.ctx, client.Filter{}))(r))
	shadow("org/apache/spark/network/shuffle/checksum/Cause.class", "gone")
	if got := r.run(r.submit("unfit", newer), job); got != want || len(must(r.Admin.List(r.ctx, client.Filter{}))(r)) != coflows {
		t.Errorf("want %s and no new coflow, and got %s", want, got)
	}
	if said := strings.Join(r.pluginsWarnings("unfit"), "\n"); !strings.Contains(said, "run unscheduled, because this jar does not fit Spark 9.0.0") {
		t.Errorf("the plugin has said %q", said)
	}
}
