// Package engines runs real Dask and Flink on hosts in network namespaces. It needs root, and `make test-engines` runs it.
package engines

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/pip"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const (
	hosts      = 3 // Each has a worker, and the first also the engine's master and its client.
	workerPort = 7100
	capacity   = 50 * coflow.Mbps
	patience   = 3 * time.Minute
)

var (
	enabled             = os.Getenv("SHUFFLEFAIR_TEST_ENGINES") != ""
	daskHome, flinkHome string
	isolation           error
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	if enabled {
		daskHome = fetch("dask-2026.8.0", nil, "dask[dataframe,distributed]==2026.8.0", "numpy==2.4.6", "pandas==3.1.2", "pyarrow==27.0.0", "tornado==6.6.3")
		flinkHome = filepath.Join(fetch("flink-2.3.0", []string{"--no-deps"}, "apache-flink-libraries==2.3.0", "apache-flink==2.3.0"), "pyflink")
		isolation = netns.Isolate()
	}
	os.Exit(m.Run())
}

func fetch(name string, options []string, packages ...string) string {
	dir, err := pip.Install(context.Background(), name, os.Stderr, options, packages...)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	return dir
}

// A rig is a cluster, and an engine on it.
type rig struct {
	*testing.T
	*cluster.Cluster
	network *netns.Network
	dir     string
	workers []*cluster.Daemon
	orders  io.Writer
	results chan string

	flinkSettings string // more YAML for startFlink
	flinkRestarts int
}

func newRig(t *testing.T, inPlace bool, edit func(*config.Cluster)) *rig {
	if !enabled {
		t.Skip("run 'make test-engines', which needs root, a JDK, Maven and Python with pip")
	}
	network, err := netns.New(netns.Config{Hosts: hosts})
	if err != nil {
		testenv.Missing(t, fmt.Sprint(err, isolation))
	}
	t.Cleanup(func() { network.Close() })
	ports := config.Ports{{First: workerPort, Last: workerPort + 99}}
	o := cluster.Options{Hosts: hosts, Capacity: capacity, Network: network, Edit: func(c *config.Cluster) {
		c.TunnelPorts = ports
		for i := range c.Hosts {
			c.Hosts[i].TunnelAPI = "127.0.0.1:7404"
		}
		if edit != nil {
			edit(c)
		}
	}}
	if inPlace {
		if err := o.ScheduleInPlace(ports); err != nil {
			testenv.Missing(t, err)
		}
	}
	return &rig{T: t, Cluster: cluster.ForTest(t, o), network: network, dir: t.TempDir(), results: make(chan string, 1), flinkRestarts: 8}
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	if !cluster.Eventually(patience, done) {
		r.Fatal("gave up waiting for", what)
	}
}

func (r *rig) ip(host int) string { return r.network.Addr(host).String() }

func (r *rig) command(host int, env []string, argv ...string) *exec.Cmd {
	argv = r.network.Wrap(host, argv...)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), env...)
	return cmd
}

func (r *rig) launch(name string, cmd *exec.Cmd) *cluster.Daemon {
	d := &cluster.Daemon{Name: name, LogFile: filepath.Join(r.dir, name+".log")}
	d.StartForTest(r.T, cmd)
	return d
}

// launchClient starts a program that runs a job for each line of its input, and prints a line "RESULT ..." for each.
func (r *rig) launchClient(cmd *exec.Cmd) {
	var err error
	r.orders, err = cmd.StdinPipe()
	r.check(err)
	output, err := cmd.StdoutPipe()
	r.check(err)
	r.launch("client", cmd)
	go func() {
		defer close(r.results)
		lines := bufio.NewScanner(output)
		lines.Buffer(nil, 1<<20)
		for lines.Scan() {
			if result, ok := strings.CutPrefix(lines.Text(), "RESULT "); ok {
				r.results <- result
			}
		}
	}()
}

// run returns a job's result. It calls strike, unless that is nil, once the shuffle is under way.
func (r *rig) run(order string, strike func()) string {
	r.Helper()
	before := r.onTheWire()
	fmt.Fprintln(r.orders, order)
	if strike != nil {
		r.await("a shuffle", func() bool { return len(r.results) > 0 || r.onTheWire()-before > 6*coflow.MB })
		if len(r.results) > 0 {
			r.Fatal("the job ended before the fault:", <-r.results)
		}
		strike()
	}
	return r.result()
}

func (r *rig) result() string {
	r.Helper()
	select {
	case result, ok := <-r.results:
		if !ok {
			r.Fatal("the engine's client has ended")
		}
		return result
	case <-time.After(patience):
		r.Fatal("gave up waiting for the job")
		return ""
	}
}

func (r *rig) onTheWire() (sent coflow.Bytes) {
	counters, err := r.network.Counters()
	r.check(err)
	for _, host := range counters {
		sent += host[0]
	}
	return sent
}
