package spark

import (
	"context"
	"flag"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// This tries the plugin at full size. It is off because it is too slow for every run. Turn it on after a change to its
// connections. No gain was measured. See journal/decisions/quick-tests.md.
var long = flag.Bool("long", false, "have one executor fetch from 2,000 servers on 50 hosts, and not from 100 on 5")

func TestOneExecutorAmongManyServers(t *testing.T) {
	enter(t)
	hosts := 5
	serversEach := 20
	if *long {
		hosts = 50
		serversEach = 40
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	c := cluster.ForTest(t, cluster.Options{Hosts: hosts + 1, HostsPerProcess: 10, Members: 1, Edit: func(c *config.Cluster) {
		c.TunnelPorts = tunnelPorts
	}})
	r := rig{T: t}
	own := ip(c.Config.Hosts[hosts])
	classes := t.TempDir()
	classPath := classes + ":" + jar + ":" + filepath.Join(homes[newest], "jars", "*")
	conf := secured.with(Conf{
		"spark.plugins": "io.shufflefair.spark.Plugin", "spark.shufflefair.agent": must(c.Caller(hosts))(r).API,
		"spark.shufflefair.tokenFile": c.Layout.TenantToken(cluster.DefaultTenant), "spark.ui.enabled": "false",
		"spark.driver.host": own, "spark.driver.blockManager.port": "7100",
	})
	java := append(conf.format("-D%s=%s"), "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED", "-cp", classPath, "Crowd")

	var connections atomic.Int64
	for _, h := range c.Config.Hosts[:hosts] {
		for i := range serversEach {
			address := net.JoinHostPort(ip(h), strconv.Itoa(7100+i))
			server := must(net.Listen("tcp", address))(r)
			defer server.Close()
			go passOn(server, net.JoinHostPort(own, "7100"), &connections)
			java = append(java, address)
		}
	}
	if out, err := exec.CommandContext(ctx, "javac", "-proc:none", "-cp", classPath, "-d", classes, "testdata/Crowd.java").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	log := must(os.Create(filepath.Join(classes, "log")))(r)
	defer log.Close()
	run := exec.CommandContext(ctx, "java", java...)
	run.Stdout = t.Output()
	run.Stderr = log
	if err := run.Run(); err != nil {
		text, _ := os.ReadFile(log.Name())
		t.Fatalf("%v: %s", err, text[max(0, len(text)-6000):])
	}

	if got := connections.Load(); got != int64(hosts*serversEach) {
		t.Errorf("three stages opened %d connections to %d servers", got, hosts*serversEach)
	}
	for _, cf := range must(c.Admin.List(ctx, client.Filter{}))(r) {
		for ended := must(c.Admin.Wait(ctx, cf.ID))(r); ended.Service <= 0; ended = must(c.Admin.Get(ctx, cf.ID))(r) {
			if !ended.ServiceIsLowerBound {
				t.Fatalf("%s carried nothing", cf.Name)
			}
		}
	}
}

// passOn joins each connection to a new one to another address, until the listener is closed.
func passOn(l net.Listener, to string, count *atomic.Int64) {
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		count.Add(1)
		far, err := net.Dial("tcp", to)
		if err != nil {
			near.Close()
			continue
		}
		for _, way := range [][2]net.Conn{{near, far}, {far, near}} {
			go func() {
				// Without the wrapper, the copy would splice, and hold a pipe for each idle connection.
				io.Copy(struct{ io.Writer }{way[0]}, struct{ io.Reader }{way[1]})
				way[0].Close()
			}()
		}
	}
}
