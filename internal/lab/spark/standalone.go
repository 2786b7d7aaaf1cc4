// Package spark runs real Apache Spark beside a lab cluster, with a standalone worker on each host, and compares it
// with and without the plugin. An application is a Python process that runs the jobs of jobs.py one at a time, as Go asks.
//
// The reasons are in journal/decisions/spark-plugin.md.
package spark

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/pip"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Versions are the releases that are tested: the newest of each line.
var Versions = []string{"3.5.10", "4.3.0"}

// Fetch returns the home of a release of Spark, which pip installs into the user's cache the first time.
func Fetch(ctx context.Context, version string, progress io.Writer) (string, error) {
	for _, tool := range []string{"java", "python3"} {
		if _, err := exec.LookPath(tool); err != nil {
			return "", fmt.Errorf("running Spark needs %s: install a JDK (17 or 21), python3 and its pip", tool)
		}
	}
	dir, err := pip.Install(ctx, "pyspark-"+version, progress, []string{"--no-deps"}, "pyspark=="+version)
	return filepath.Join(dir, "pyspark"), err
}

// Conf is a set of Spark's settings.
type Conf map[string]string

func (c Conf) with(more Conf) Conf {
	both := Conf{}
	maps.Copy(both, c)
	maps.Copy(both, more)
	return both
}

// Options describe a Standalone.
type Options struct {
	Home, Jar string
	Cluster   cluster.Options // Dir is needed. The last host has the master and the drivers, and each other one a worker
	Conf      Conf            // for the daemons and every application
}

// A Standalone is a lab cluster with Spark on it.
type Standalone struct {
	*cluster.Cluster
	Workers int

	options Options
	ctx     context.Context // ends every process of Spark
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Every host has an address of its own, so all can use the same ports.
const (
	masterPort = "7077"
	apiPort    = "7404"
)

// workerCores may be set in Options.Conf, to leave no room for executors that would replace lost ones.
const workerCores = "spark.worker.cores"

var tunnelPorts = config.Ports{{First: 7100, Last: 7199}, {First: 7337, Last: 7337}}

// Start returns once the cluster runs and Spark's master knows its workers. The context bounds only the start.
func Start(ctx context.Context, o Options) (*Standalone, error) {
	s := &Standalone{Workers: o.Cluster.Hosts - 1, options: o}
	edit := o.Cluster.Edit
	o.Cluster.Edit = func(c *config.Cluster) {
		if edit != nil {
			edit(c)
		}
		c.TunnelPorts = tunnelPorts
		c.Admission.KeepEnded = config.Duration(24 * time.Hour) // Tunnelled adds them all up
		for i, h := range c.Hosts {
			c.Hosts[i].TunnelAPI = s.api(h)
		}
	}
	var err error
	s.Cluster, err = cluster.Start(ctx, o.Cluster)
	if err != nil {
		return nil, err
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	if err := s.startDaemons(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Standalone) startDaemons(ctx context.Context) error {
	daemon := func(host int, name string, args ...string) error {
		cmd := s.command(host, append([]string{filepath.Join(s.options.Home, "bin", "spark-class")}, args...)...)
		cmd.Env = append(cmd.Env, "SPARK_DAEMON_MEMORY=384m",
			"SPARK_DAEMON_JAVA_OPTS=-XX:+UseSerialGC -XX:TieredStopAtLevel=1 "+strings.Join(s.options.Conf.format("-D%s=%s"), " "))
		_, err := s.launch(cmd, name)
		return err
	}
	err := daemon(s.Workers, "master", "org.apache.spark.deploy.master.Master",
		"--host", sparkHost(s.Config.Hosts[s.Workers]), "--port", masterPort, "--webui-port", "0")
	if err != nil {
		return err
	}
	// A worker that finds no master waits several seconds before it tries again.
	for {
		if conn, err := net.Dial("tcp", s.master()); err == nil {
			conn.Close()
			break
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the master of Spark did not start: see %s: %w", s.log("master"), ctx.Err())
		case <-time.After(100 * time.Millisecond):
		}
	}
	for host := range s.Workers {
		err = errors.Join(err, daemon(host, fmt.Sprint("worker", host), "org.apache.spark.deploy.worker.Worker",
			"--host", sparkHost(s.Config.Hosts[host]), "--webui-port", "0", "--cores", cmp.Or(s.options.Conf[workerCores], "64"), "--memory", "64g",
			"--work-dir", s.dir(host), "spark://"+s.master()))
	}
	if err != nil {
		return err
	}
	return s.awaitWorkers(ctx)
}

// awaitWorkers waits until the master knows every worker. The master spreads an application's executors only over those
// that it knows, so an early application could have all of them on one host, and shuffle nothing over the network.
func (s *Standalone) awaitWorkers(ctx context.Context) error {
	for host := range s.Workers {
		path := s.log(fmt.Sprint("worker", host))
		for log, _ := os.ReadFile(path); !bytes.Contains(log, []byte("Successfully registered with master")); log, _ = os.ReadFile(path) {
			if !clock.Pause(ctx, 100*time.Millisecond) {
				return fmt.Errorf("a worker of Spark did not register: see %s: %w", path, ctx.Err())
			}
		}
	}
	return nil
}

func ip(h config.Host) string {
	ip, _, _ := net.SplitHostPort(h.Address)
	return ip
}

// sparkHost keeps the brackets of an IPv6 address, which Spark demands.
func sparkHost(h config.Host) string { return h.Address[:strings.LastIndex(h.Address, ":")] }

func (s *Standalone) api(h config.Host) string {
	if s.options.Cluster.Network != nil {
		return net.JoinHostPort("127.0.0.1", apiPort)
	}
	return net.JoinHostPort(ip(h), apiPort)
}

func (s *Standalone) master() string {
	return net.JoinHostPort(ip(s.Config.Hosts[s.Workers]), masterPort)
}
func (s *Standalone) dir(host int) string {
	return filepath.Join(string(s.Layout), fmt.Sprint("spark", host))
}
func (s *Standalone) log(name string) string { return filepath.Join(string(s.Layout), name+".log") }

func (c Conf) format(layout string) (words []string) {
	for _, key := range slices.Sorted(maps.Keys(c)) {
		words = append(words, fmt.Sprintf(layout, key, c[key]))
	}
	return words
}

// command prepares a process on a host. It and its children die when the Standalone closes.
func (s *Standalone) command(host int, argv ...string) *exec.Cmd {
	if n := s.options.Cluster.Network; n != nil {
		argv = n.Wrap(host, argv...)
	}
	h := s.Config.Hosts[host]
	cmd := exec.CommandContext(s.ctx, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), "SPARK_HOME="+s.options.Home, "SPARK_LOCAL_IP="+ip(h), "SPARK_LOCAL_HOSTNAME="+sparkHost(h),
		"SPARK_LOCAL_DIRS="+s.dir(host), "SHUFFLEFAIR_TUNNEL_API="+s.api(h), "PYSPARK_PYTHON=python3",
		// A pip installation does not say which Scala it has, and Spark then looks for a source tree.
		"SPARK_SCALA_VERSION=2.13")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cluster.DieWithParent(cmd.SysProcAttr)
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// launch starts a process with its output in a log, and returns a channel that is closed when it has ended.
func (s *Standalone) launch(cmd *exec.Cmd, name string) (<-chan struct{}, error) {
	log, err := os.Create(s.log(name))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stderr = log
	if cmd.Stdout == nil {
		cmd.Stdout = log
	}
	started := make(chan error)
	ended := make(chan struct{})
	s.running.Go(func() {
		// The child dies with the thread that forked it, and a cluster that stops a node ends a thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(ended)
		err := cmd.Start()
		started <- err
		if err == nil {
			cmd.Wait()
		}
	})
	return ended, <-started
}

// Close stops Spark, and then the cluster.
func (s *Standalone) Close() error {
	s.stop()
	s.running.Wait()
	return s.Cluster.Close()
}
