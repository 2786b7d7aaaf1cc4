package engines

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// An engine starts on a rig as its guide says, with its connector or without.
type engine func(r *rig, connector bool)

var engines = map[string]engine{"dask": startDask, "flink": startFlink}

func (r *rig) inCheckout(path string) string {
	path, err := filepath.Abs(filepath.Join("..", "..", path))
	r.check(err)
	return path
}

func (r *rig) daskEnv() []string {
	return []string{"PYTHONPATH=" + daskHome + ":" + r.inCheckout("python"), "DASK_TEMPORARY_DIRECTORY=" + r.dir, "OMP_NUM_THREADS=1"}
}

func startDask(r *rig, connector bool) {
	env := r.daskEnv()
	scheduler := r.command(0, env, "python3", "-m", "dask", "scheduler", "--host", r.ip(0), "--no-dashboard")
	if connector {
		scheduler.Args = append(scheduler.Args, "--preload", "shufflefair.dask")
		scheduler.Env = append(scheduler.Env, "SHUFFLEFAIR_JOB=nightly", "SHUFFLEFAIR_TOKEN_FILE="+r.Layout.TenantToken(cluster.DefaultTenant))
	}
	r.launch("scheduler", scheduler)
	address := "tcp://" + r.ip(0) + ":8786"
	for host := range hosts {
		r.workers = append(r.workers, r.launch(fmt.Sprint("worker", host), r.command(host, env, "python3", "-m", "dask", "worker", address,
			"--host", r.ip(host), "--worker-port", fmt.Sprint(workerPort), "--nthreads", "1", "--no-nanny", "--no-dashboard", "--death-timeout", "180")))
	}
	r.launchClient(r.command(0, append(env, "DASK_DISTRIBUTED__COMM__TIMEOUTS__CONNECT=180s"), "python3", r.inCheckout("test/engines/testdata/shuffles.py"), address))
}

func startFlink(r *rig, connector bool) {
	lib := filepath.Join(r.dir, "lib")
	r.check(os.Mkdir(lib, 0o755))
	stock, err := filepath.Glob(filepath.Join(flinkHome, "lib", "*.jar"))
	r.check(err)
	for _, jar := range append(stock, r.inCheckout("flink/target/shufflefair-flink.jar"), r.inCheckout("flink/target/shufflefair-flink-tests.jar")) {
		r.check(os.Symlink(jar, filepath.Join(lib, filepath.Base(jar))))
	}
	jvm := []string{"-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-Djava.io.tmpdir=" + r.dir}
	for _, name := range []string{"java.lang", "java.util", "java.nio", "sun.nio.ch", "java.util.concurrent.atomic"} {
		jvm = append(jvm, "--add-opens=java.base/"+name+"=ALL-UNNAMED")
	}
	env := make([][]string, hosts)
	for host := range hosts {
		settings := fmt.Sprintf(`
jobmanager.rpc.address: %[1]s
rest.address: %[1]s
taskmanager.host: %[2]s
taskmanager.data.port: %[3]d
jobmanager.memory.process.size: 1200m
taskmanager.memory.process.size: 2g
env.java.opts.all: %[4]s
heartbeat.interval: 1s
restart-strategy.type: fixed-delay
restart-strategy.fixed-delay.attempts: %[5]d
restart-strategy.fixed-delay.delay: 1s
`, r.ip(0), r.ip(host), workerPort, strings.Join(jvm, " "), r.flinkRestarts) + r.flinkSettings
		if connector {
			settings += `
shuffle-service-factory.class: io.shufflefair.flink.Connector
execution.job-status-changed-listeners: io.shufflefair.flink.Connector
shufflefair.token-file: ` + r.Layout.TenantToken(cluster.DefaultTenant)
		}
		dir := filepath.Join(r.dir, fmt.Sprint("flink", host))
		r.check(os.CopyFS(dir, os.DirFS(filepath.Join(flinkHome, "conf"))))
		r.check(os.WriteFile(filepath.Join(dir, "config.yaml"), []byte(settings), 0o644))
		env[host] = []string{"FLINK_CONF_DIR=" + dir, "FLINK_LOG_DIR=" + dir, "FLINK_PID_DIR=" + dir, "FLINK_LIB_DIR=" + lib}
	}
	start := func(host int, name, script string) *cluster.Daemon {
		return r.launch(name, r.command(host, env[host], "bash", filepath.Join(flinkHome, "bin", script), "start-foreground"))
	}
	r.awaitLog(start(0, "jobmanager", "jobmanager.sh"), "Starting the resource manager")
	for host := range hosts {
		r.workers = append(r.workers, start(host, fmt.Sprint("taskmanager", host), "taskmanager.sh"))
	}
	for _, worker := range r.workers {
		r.awaitLog(worker, "Successful registration")
	}
	r.launchClient(r.command(0, env[0], append(append([]string{"java"}, jvm...), "-cp", lib+"/*", "io.shufflefair.flink.Shuffles", r.ip(0))...))
}

func (r *rig) awaitLog(d *cluster.Daemon, text string) {
	r.Helper()
	r.await(fmt.Sprintf("%q from %s", text, d.Name), func() bool {
		r.check(d.Err())
		log, _ := os.ReadFile(d.LogFile)
		return bytes.Contains(log, []byte(text))
	})
}
