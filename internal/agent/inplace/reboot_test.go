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
	if ended, err := b.job.Wait(b.ctx, cf.ID); ended.State != client.Unverified {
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
	b.complete(cf)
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

// rebootBoth takes a coflow's connection through a reboot of both its hosts, just after its last bytes were read.
func (b *testbed) rebootBoth(cf client.Coflow, size coflow.Bytes, stopsAgents bool) {
	p := b.claim(b.connect(0, 1), cf)
	b.transfer(p.client, p.server, size)
	if near, far := b.AgentPID(0), b.AgentPID(1); stopsAgents {
		b.check(errors.Join(syscall.Kill(near, syscall.SIGTERM), syscall.Kill(far, syscall.SIGTERM)))
		b.eventually("the agents have stopped", func() bool { return syscall.Kill(near, 0) != nil && syscall.Kill(far, 0) != nil })
	}
	restarts := []func(){b.inject(fault.RebootHost, 0), b.inject(fault.RebootHost, 1)}
	p.close()
	for host, restart := range restarts {
		b.forgetKernel(host)
		restart()
	}
	b.check(b.AwaitLeases(b.ctx))
}

// T346
func TestAnOrderlyRebootOfBothHostsLosesNoByteOfACount(t *testing.T) {
	testenv.Long(t)
	const size = 200 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	b.rebootBoth(cf, size, true)
	b.eventually("the coflow counts all bytes", func() bool { return must(b.job.Get(t.Context(), cf.ID)).Service == int64(size) })
}

func TestACountIsNeverExactAfterBothHostsHaveCrashed(t *testing.T) {
	testenv.Long(t)
	const size = 200 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	b.rebootBoth(cf, size, false)
	must(b.job.SealAndWait(b.ctx, cf.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: true}))
	later := b.register()
	b.complete(later)
	b.eventually("a later count is exact", func() bool { return !must(b.job.Get(b.ctx, later.ID)).ServiceIsLowerBound })
	if ended := must(b.job.Get(b.ctx, cf.ID)); !ended.ServiceIsLowerBound || ended.Service > int64(size) {
		t.Errorf("%d bytes were read, and the coflow is %+v", size, ended)
	}
}

// Nobody answers the agent, so it takes as long as it may to catch up.
func TestAConnectionThatOpensWhileARebootedAgentCatchesUpIsScheduled(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	endOutage := b.inject(fault.KillCoordinators, 0)
	restart := must(b.Inject(b.ctx, fault.KillAgent, 0))
	node := must(config.Read(filepath.Join(b.Layout.Host("h0"), config.FileName)))
	b.check(os.RemoveAll(node.InPlace.PinsOf("h0")))
	logged := len(b.log(0))
	resume := b.inject(fault.PauseAgent, 1)
	restarted := make(chan error, 1)
	go func() { restarted <- restart() }()
	for !strings.Contains(b.log(0)[logged:], "no connection to a coordinator") {
		b.check(b.ctx.Err())
		time.Sleep(time.Millisecond)
	}
	p := b.connect(0, 1)
	began := time.Now()
	up, down := flood(p.client, p.server), flood(p.server, p.client)
	b.check(<-restarted)
	resume()
	endOutage()
	b.await(5*coflow.MB, up, down)
	for _, s := range []*stream{up, down} {
		if moved, most := coflow.Bytes(s.received.Load()), capacity.Over(time.Since(began)+100*time.Millisecond); moved > most {
			t.Errorf("%v has arrived, and the port carries only %v", moved, most)
		}
	}
	b.finish(up, down)
	if escapes := b.metric(0, "in_place_escapes_total"); escapes != "0" {
		t.Errorf("%s connections have escaped", escapes)
	}
}

// T346. The agents are gone while the last bytes move at the floor, so that neither can have saved them.
func TestACountThatLacksBytesWhichNoAgentSawNeverPassesForExact(t *testing.T) {
	testenv.Long(t)
	const size = 20 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.transfer(p.client, p.server, size)
	restarts := []func(){b.inject(fault.RebootHost, 0), b.inject(fault.RebootHost, 1)}
	b.transfer(p.client, p.server, size)
	p.close()
	for host, restart := range restarts {
		b.forgetKernel(host)
		restart()
	}
	b.check(b.AwaitLeases(b.ctx))
	b.expectLowerBound(cf, 0, 2*size)
}

// expectLowerBound demands a true count of a coflow that may lack bytes, before its end and once later counts are exact.
func (b *testbed) expectLowerBound(cf client.Coflow, least, sent coflow.Bytes) {
	b.Helper()
	check := func(least coflow.Bytes) {
		if shown := must(b.job.Get(b.ctx, cf.ID)); !shown.ServiceIsLowerBound || shown.Service < int64(least) || shown.Service > int64(sent) {
			b.Errorf("%d bytes were sent and read, and the coflow is %+v", sent, shown)
		}
	}
	check(0)
	must(b.job.Cancel(b.ctx, cf.ID, ""))
	check(0)
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	check(least)
}
