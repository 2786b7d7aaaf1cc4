package blackbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// briefIdle stands in for the ten minutes after which a coflow is abandoned.
const briefIdle = 8 * time.Second

func (x trial) registerImpatient(name string) client.Coflow {
	c, err := x.Register(x.ctx, client.Registration{Name: name, IdleTimeout: briefIdle})
	x.hosts[0].must(err)
	return c
}

// taskOn is a program of its own on a host. Closing it is what its exit does.
func (x trial) taskOn(host int) *client.Client {
	task := x.OnHost(filepath.Join(x.hosts[host].dir, "agent.sock"))
	x.t.Cleanup(func() { task.Close() })
	return task
}

// runTasks sends one attempt from a task to a task, requires success at both ends, and lets both exit.
func (x trial) runTasks(ticket string, flow client.Flow, from, to, size int, beforeSending ...func()) {
	x.t.Helper()
	sender, receiver := x.taskOn(from), x.taskOn(to)
	defer sender.Close()
	defer receiver.Close()
	r, err := receiver.Receive(x.ctx, ticket, flow, client.ConfirmExplicitly)
	x.hosts[to].must(err)
	read := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, r)
		read <- errors.Join(err, r.Confirm(x.ctx))
	}()
	for _, do := range beforeSending {
		do()
	}
	w, err := sender.Send(x.ctx, ticket, flow, hostName(to))
	x.hosts[from].must(err)
	_, err = w.Write(randomBytes(size))
	x.hosts[from].must(errors.Join(err, w.Close()))
	x.hosts[to].must(<-read)
}

func (x trial) expectComplete(id client.ID, seal client.Seal) client.Coflow {
	x.t.Helper()
	c, err := x.SealAndWait(x.ctx, id, seal)
	if c.State != client.Complete {
		x.t.Fatalf("every flow has succeeded at both ends, and the coflow is %v: %v", c.State, err)
	}
	return c
}

// A flow succeeds, its tasks exit, and its agents are killed. A flow within one host has only one. The coordinators and
// the network stay healthy, and no disk is lost. Flow 1 is open meanwhile, as in any shuffle, so the receiving agent keeps
// flow 0's acknowledgement for its next heartbeat. Three coflows make up for a heartbeat that comes early.
func TestASuccessSurvivesKills(t *testing.T) {
	testenv.Long(t)
	for name, story := range map[string]struct {
		from   int
		signal syscall.Signal
	}{"control": {0, syscall.SIGTERM}, "one agent": {1, syscall.SIGKILL}, "both agents": {0, syscall.SIGKILL}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newTrial(t, 90*time.Second)
			for round := range 3 {
				c := x.registerImpatient(fmt.Sprint("shuffle-", round))
				r, err := x.on["h1"].Receive(x.ctx, c.Ticket, client.Flow{ID: 1})
				x.hosts[1].must(err)
				go io.Copy(io.Discard, r)
				sibling, err := x.on["h2"].Send(x.ctx, c.Ticket, client.Flow{ID: 1}, "h1")
				x.hosts[2].must(err)
				sibling.Write([]byte{1})
				x.hosts[2].must(sibling.Flush())

				x.runTasks(c.Ticket, client.Flow{}, story.from, 1, 100)
				x.hosts[1].stop(story.signal)
				if story.from == 0 {
					x.hosts[0].stop(story.signal)
					x.hosts[0].start()
				}
				x.hosts[1].start()

				x.hosts[2].must(sibling.Close())
				x.expectComplete(c.ID, client.FirstFlows(2))
				time.Sleep(settleTime)
			}
		})
	}
}

// A flow ends while no coordinator runs. Both agents stop in good order and save its acknowledgement, and their
// certificates are renewed before they start again.
func TestSavedAcksSurviveARenewal(t *testing.T) {
	testenv.Long(t)
	for _, renew := range []bool{false, true} {
		t.Run(fmt.Sprint("renewed=", renew), func(t *testing.T) {
			t.Parallel()
			x := newTrial(t, 60*time.Second)
			c := x.registerImpatient("unheard")
			for _, member := range x.coordinators {
				member.kill()
			}
			x.runTasks(c.Ticket, client.Flow{}, 0, 1, 100)
			x.hosts[0].stop(syscall.SIGTERM)
			x.hosts[1].stop(syscall.SIGTERM)
			for _, member := range x.coordinators {
				member.start()
			}
			x.settle()
			for _, h := range x.hosts[:2] {
				if renew {
					x.must("certs", "renew", "--config", filepath.Join(h.dir, "shufflefair.toml"))
				}
				h.start()
			}
			x.expectComplete(c.ID, client.FirstFlows(1))
		})
	}
}

// Jobs take attempt numbers from counters of their own, and the API allows 32 bits.
func TestARetryMayHaveAnyHigherAttempt(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	x := newTrial(t, 40*time.Second)
	for _, attempt := range []uint32{255, 256} {
		c := x.register(fmt.Sprint("attempt-", attempt))
		x.runTasks(c.Ticket, client.Flow{}, 0, 1, 100)
		x.runTasks(c.Ticket, client.Flow{Attempt: attempt}, 0, 2, 100)
		time.Sleep(time.Second)
		c, _ = x.Get(x.ctx, c.ID)
		if c.State != client.Active {
			t.Fatalf("after attempts 0 and %d the coflow is %v: %s", attempt, c.State, c.Reason)
		}
		x.expectComplete(c.ID, client.FirstFlows(1))
	}
}

// A speculative reader loses, and its task exits while its agent restarts in good order.
func TestAGoneSpeculativeReader(t *testing.T) {
	testenv.Long(t)
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			t.Parallel()
			x := newTrial(t, 120*time.Second)
			c, err := x.Register(x.ctx, client.Registration{Name: "speculation", IdleTimeout: 20 * time.Second})
			x.hosts[0].must(err)
			loser := x.taskOn(2)
			r, err := loser.Receive(x.ctx, c.Ticket, client.Flow{Attempt: 1})
			x.hosts[2].must(err)
			time.Sleep(time.Second)
			x.runTasks(c.Ticket, client.Flow{}, 0, 1, 100)
			if restart {
				x.hosts[2].stop(syscall.SIGTERM)
			}
			r.Close()
			loser.Close()
			if restart {
				x.hosts[2].start()
			}
			x.expectComplete(c.ID, client.FirstFlows(1))
		})
	}
}

// One agent freezes for good in the middle of a flow. Its kernel goes on answering, so the link stays up.
func TestAnAgentFrozenForGood(t *testing.T) {
	testenv.Long(t)
	for name, frozen := range map[string]int{"sender": 0, "receiver": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newTrial(t, 170*time.Second+3*briefIdle)
			c := x.registerImpatient("frozen")
			x.expect("the seal", errorOf(x.Seal(x.ctx, c.ID, client.FirstFlows(1))), nil)
			r, sent := x.start(c.Ticket, client.Flow{}, "h1", 20e6)
			read := make(chan error, 1)
			go func() {
				_, err := io.Copy(io.Discard, r)
				read <- err
			}()
			time.Sleep(2 * time.Second)
			x.hosts[frozen].pause()
			select {
			case <-[]<-chan error{read, sent}[frozen]:
			case <-time.After(150 * time.Second): // two time-outs of a minute
				t.Error("the flow's end on the healthy host has had no error")
			}
			x.expectState(c.ID, client.Active) // For all that the leader knows, that host is cut off and still moves other flows.
			x.must("host", "remove", x.hosts[frozen].name)
			patience, stop := context.WithTimeout(x.ctx, 3*briefIdle)
			defer stop()
			x.Wait(patience, c.ID)
			c, _ = x.Get(x.ctx, c.ID)
			if c.State != client.Failed || !strings.Contains(c.Reason, x.hosts[frozen].name) {
				t.Errorf("its frozen host is removed, and a coflow with an idle time-out of %v is %v: %s", briefIdle, c.State, c.Reason)
			}
		})
	}
}

// A job hangs with a flow open. Its tenant's other jobs come in bursts on the same hosts.
func TestAHungJobOfABusyTenant(t *testing.T) {
	testenv.Long(t)
	for _, busy := range []bool{false, true} {
		t.Run(fmt.Sprint("busy=", busy), func(t *testing.T) {
			t.Parallel()
			x := newTrial(t, 90*time.Second)
			c := x.registerImpatient("hung")
			_, err := x.on["h1"].Receive(x.ctx, c.Ticket, client.Flow{})
			x.hosts[1].must(err)
			_, err = x.on["h0"].Send(x.ctx, c.Ticket, client.Flow{}, "h1")
			x.hosts[0].must(err)
			began := time.Now()
			for ; time.Since(began) < 5*briefIdle; time.Sleep(3 * time.Second) {
				c, _ = x.Get(x.ctx, c.ID)
				if c.State.Ended() {
					t.Logf("it was %v after %v", c.State, time.Since(began).Round(time.Second))
					return
				}
				var jobs sync.WaitGroup
				for i := 0; busy && i < 30; i++ {
					other := x.register("")
					jobs.Go(func() {
						x.expect("another job's flow", x.move(other.Ticket, 0, "h1", 20_000), nil)
						x.expect("its end", errorOf(x.SealAndWait(x.ctx, other.ID, client.FirstFlows(1))), nil)
					})
				}
				jobs.Wait()
			}
			t.Errorf("no flow of it has opened, moved or finished for %v, and a coflow with an idle time-out of %v is %v", 5*briefIdle, briefIdle, c.State)
		})
	}
}

// Every coordinator has lost its disk and there is no backup, so the operator starts them empty and restarts the agents.
// Jobs must register again, but no new coflow may complete on what an old one has delivered.
func TestAFreshClusterTrustsNoOldAck(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	x := newTrial(t, 60*time.Second)
	old := x.register("before")
	x.runTasks(old.Ticket, client.Flow{}, 0, 1, 1000)
	for _, n := range x.coordinators {
		n.kill()
		n.wipe()
	}
	for _, n := range x.coordinators {
		n.start()
	}
	for i := range x.hosts {
		x.injectOn("stop-agent", i)()
	}
	x.must("doctor", "--wait", "20s")

	other := x.connect("web")
	c, err := other.Register(x.ctx, client.Registration{Name: "after"})
	x.hosts[0].must(err)
	_, err = other.Seal(x.ctx, c.ID, client.FirstFlows(1))
	x.hosts[0].must(err)
	time.Sleep(settleTime)
	c, _ = other.Get(x.ctx, c.ID)
	if c.State != client.Active {
		t.Errorf("coflow %d of tenant web has opened no flow, and is %v with %d bytes; coflow %d was tenant etl's", c.ID, c.State, c.Service, old.ID)
	}
}

// Two callers share a name. One has no connection, gives its word, and its host is then shut down for good.
func TestACallersWordOutlivesTheLeader(t *testing.T) {
	testenv.Long(t)
	for _, failover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", failover), func(t *testing.T) {
			t.Parallel()
			x := newTrial(t, 60*time.Second)
			x.registerFor(1, "shared", 0)
			c := x.registerFor(2, "shared", 0)
			whole := x.download(c.Ticket) // The first seal closes the coflow to new connections.
			x.expect("the first word", errorOf(x.Seal(x.ctx, c.ID, client.Seal{Tunnels: true, Received: true, Caller: 1})), nil)
			x.hosts[2].stop(syscall.SIGTERM)
			if failover {
				x.settle()[0].kill()
			}
			time.Sleep(settleTime)
			x.expectState(c.ID, client.Active)
			x.expectComplete(c.ID, client.Seal{Tunnels: true, Received: whole, Caller: 2})
		})
	}
}

// The leader changes every 5 s, and a majority runs throughout.
func TestAbandonedDespiteFailovers(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	x := newTrial(t, 90*time.Second)
	c := x.registerImpatient("abandoned")
	for began := time.Now(); time.Since(began) < 5*briefIdle; {
		time.Sleep(5 * time.Second)
		c, _ = x.Get(x.ctx, c.ID)
		if c.State.Ended() {
			return
		}
		leader := x.settle()[0]
		leader.stop(syscall.SIGTERM)
		leader.start()
	}
	t.Errorf("it has had no flow for %v, and a coflow with an idle time-out of %v is %v", 5*briefIdle, briefIdle, c.State)
}

// A flow succeeds while no leader hears either host, and both then lose their disks. Their memory still has the flow,
// and a reader that lives on confirms it again. After two reboots, one that has exited leaves only what a third host has
// been given. A success need not wait for more than a second machine, so the coflow may then fail as abandoned.
func TestASuccessSurvivesTwoLostDisks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, story := range map[string]struct {
		readerExits bool
		harm        string
	}{
		"the reader lives": {false, "wipe-agent"}, "lives, reboots": {false, "wipe-host"},
		"the reader exits": {true, "wipe-agent"}, "exits, reboots": {true, "wipe-host"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			readerExits := story.readerExits
			x := newTrial(t, 90*time.Second)
			register := x.register
			if readerExits {
				register = x.registerImpatient
			}
			c := register("forgotten")
			mendSender, mendReceiver := x.injectOn("cut-leases", 0), x.injectOn("cut-leases", 1)
			time.Sleep(time.Second) // What a cut holds back first outlives a reset, so that must be a mere heartbeat.
			sender, receiver := x.taskOn(0), x.taskOn(1)
			w, err := sender.Send(x.ctx, c.Ticket, client.Flow{}, "h1")
			x.hosts[0].must(err)
			r, err := receiver.Receive(x.ctx, c.Ticket, client.Flow{}, client.ConfirmExplicitly)
			x.hosts[1].must(err)
			sent := make(chan error, 1)
			go func() { _, err := w.Write(randomBytes(1000)); sent <- errors.Join(err, w.Close()) }()
			_, err = io.Copy(io.Discard, r)
			x.hosts[1].must(errors.Join(err, r.Confirm(x.ctx), <-sent))
			sender.Close()
			if readerExits {
				receiver.Close()
			}
			restartSender, restartReceiver := x.injectOn(story.harm, 0), x.injectOn(story.harm, 1)
			for _, host := range x.hosts[:2] { // The reports that the cuts have held back are lost.
				x.network.reset(between(host.name, "c"))
			}
			mendSender()
			mendReceiver()
			restartSender()
			restartReceiver()
			if readerExits && story.harm == "wipe-host" {
				// If a report that the cut has held back arrives after all, the coflow rightly completes.
				if c, _ := x.SealAndWait(x.ctx, c.ID, client.FirstFlows(1)); c.State == client.Failed && strings.Contains(c.Reason, "abandoned") {
					return
				}
			}
			x.expectComplete(c.ID, client.FirstFlows(1))
		})
	}
}
