package inplace_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The sender has written and closed, and the server has read nothing, when both hosts reboot. No leader has heard of it.
func TestARebootLeavesACoflowWithAConnectionOpenUnverified(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}}))
	endOutage := b.inject(fault.KillCoordinators, 0)
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write(make([]byte, 20*coflow.KB)))
	b.check(p.client.Close())
	time.Sleep(time.Second) // A claim does not wait for the disk.
	restarts := []func(){b.inject(fault.KillAgent, 0), b.inject(fault.KillAgent, 1)}
	p.close()
	for host := range restarts {
		pins := must(config.Read(filepath.Join(b.Layout.Host(cluster.HostName(host)), config.FileName))).InPlace.Pins
		for _, entry := range must(os.ReadDir(pins)) {
			if entry.IsDir() { // The files are the kernel's own.
				b.check(os.RemoveAll(filepath.Join(pins, entry.Name())))
			}
		}
	}
	for _, restart := range restarts {
		restart()
	}
	endOutage()
	b.seal(cf)
	if ended, err := b.job.Wait(b.ctx, cf.ID); ended.State != client.Unverified || !strings.Contains(ended.Reason, "restarted") {
		t.Errorf("the coflow is %v (%v), and its server has read nothing", ended.State, err)
	}
}

func TestALostDiskFailsNoCoflowInPlace(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	time.Sleep(time.Second) // A checkpoint shows the connection as open.
	endOutage := b.inject(fault.KillCoordinators, 0)
	b.inject(fault.WipeAgent, 0)()
	endOutage()
	b.check(b.AwaitLeases(b.ctx))
	b.transfer(p.client, p.server, 20*coflow.KB)
	b.check(p.client.CloseWrite())
	must(io.ReadAll(p.server))
	b.check(p.server.Close())
	must(io.ReadAll(p.client))
	b.check(p.client.Close())
	b.complete(cf)
}

// The leader has last heard of the connection as open, and only the client's host knows better.
func TestARebootOfTheServersHostFailsNothingOnceTheClientsHasSeenTheEnd(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	time.Sleep(time.Second) // A checkpoint shows the connection as open.
	endOutage := b.inject(fault.KillCoordinators, 0)
	b.transfer(p.client, p.server, 100)
	p.close()
	for b.metric(0, "in_place_connections") != "0" && b.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	restart := b.inject(fault.RebootHost, 1)
	b.forgetKernel(1)
	restart()
	endOutage()
	must(b.job.SealAndWait(b.ctx, cf.ID, client.Seal{Tunnels: true, Hosts: []string{"h0"}}))
}

func TestARebootOfTheServersHostLeavesACoflowWithBytesUnreadUnverified(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write([]byte("upload")))
	p.client.Close()
	restart := b.inject(fault.RebootHost, 1)
	b.forgetKernel(1)
	b.duringCut(func() { p.server.Close() }) // A reboot sends no reset.
	restart()
	must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true, Hosts: []string{"h0"}}))
	b.expectEnd(cf, client.Unverified, "in place")
}

// The server has read all, and could still answer. The client's agent must find out that it never will.
func TestARebootOfTheServersHostEndsTheWaitForALateAnswer(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.transfer(p.client, p.server, 100)
	p.client.Close()
	must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true, Hosts: []string{"h0"}}))
	b.expectActive(cf)
	restart := b.inject(fault.RebootHost, 1)
	b.forgetKernel(1)
	b.duringCut(func() { p.server.Close() })
	restart()
	b.expectEnd(cf, client.Unverified, "in place")
}

func TestAClaimWaitsForAFarAgentThatIsLoadingItsPrograms(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2, SlowKernel: 6 * time.Second})
	restart := b.inject(fault.KillAgent, 1)
	node := must(config.LoadAgent(config.Overrides{File: filepath.Join(b.Layout.Host("h1"), config.FileName)}))
	b.check(os.RemoveAll(node.InPlace.PinsOf("h1")))
	restart()
	p := b.claim(b.connect(0, 1), b.register())
	b.transfer(p.client, p.server, 20*coflow.KB)
}

// The server's TCP has nothing to send, so only its agent can find out that the client is gone.
func TestARebootOfTheClientsHostResetsAServerThatWaitsForAnAnswer(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	b.check(p.server.SetKeepAlive(false))
	must(p.server.Write([]byte("unread")))
	b.check(p.server.CloseWrite())
	must(p.client.Read(make([]byte, 1)))
	time.Sleep(time.Second) // The FIN is acknowledged.
	b.duringCut(func() {    // The reboot sends no reset, and is over before the server's agent misses its peer.
		restart := b.inject(fault.RebootHost, 0)
		p.client.Close()
		b.forgetKernel(0)
		restart()
	})
	b.check(p.server.SetReadDeadline(time.Now().Add(30 * time.Second)))
	if _, err := p.server.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the server's read ends with %v", err)
	}
}
