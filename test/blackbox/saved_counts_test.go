package blackbox

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	lab "github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A byteMeter counts what applications have read.
type byteMeter struct{ atomic.Int64 }

func (m *byteMeter) Write(p []byte) (int, error) {
	m.Add(int64(len(p)))
	return len(p), nil
}

// expectCountAfterFailover lets everything rest with every agent in contact, and then kills the leader.
func (x trial) expectCountAfterFailover(id client.ID, delivered int64) {
	x.t.Helper()
	time.Sleep(settleTime)
	x.settle()[0].kill()
	count := x.count(id)
	if short := delivered - count; short > 0 {
		x.t.Errorf("the new leader shows %d bytes, and %d were delivered over %v before the failover: %d short, or %.2f s of the port",
			count, delivered, settleTime, short, float64(short)/x.capacity)
	}
}

// The receiving host goes down with its reader, and the job retries. The sending host and the coordinators stay healthy.
// No report has the last bytes before a blow. In the control the reader dies alone. A flow within one host has no other witness.
func TestACountSurvivesReboots(t *testing.T) {
	testenv.Long(t)
	for name, story := range map[string]struct {
		from int
		harm string
	}{"control": {0, ""}, "killed": {0, "kill-agent"}, "wiped": {0, "wipe-agent"}, "wiped and rebooted": {0, "wipe-host"}, "one host": {1, "kill-agent"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newTrial(t, 120*time.Second)
			c := x.register("retried")
			var delivered byteMeter
			for attempt := range uint32(16) {
				task, flow := x.taskOn(1), client.Flow{Attempt: attempt}
				r, err := task.Receive(x.ctx, c.Ticket, flow)
				x.hosts[1].must(err)
				w, err := x.on[hostName(story.from)].Send(x.ctx, c.Ticket, flow, "h1")
				x.hosts[0].must(err)
				go w.Write(randomBytes(5e6))
				_, err = io.CopyN(&delivered, r, 1_000_000+15_000*int64(attempt)) // at every phase of the heartbeat
				x.hosts[1].must(err)
				restart := func() {}
				if story.harm != "" {
					restart = x.injectOn(story.harm, 1)
				}
				task.Close()
				restart()
				w.Abort("its reader has died")
			}
			x.expectCountAfterFailover(c.ID, delivered.Load())
		})
	}
}

// No program dies and no disk is lost: only the agent that receives a tunnel's bytes is killed.
func TestATunnelsCountSurvivesKills(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	x := newTrial(t, 120*time.Second)
	c := x.registerFor(0, "tunnels", 0)
	forward, near, far := x.forward("tunnels")
	defer forward.Wait()
	defer forward.Process.Kill()
	var delivered byteMeter
	for round := range int64(4) {
		go near.Write(randomBytes(5e6))
		_, err := io.CopyN(&delivered, far, 1_000_000+60_000*round)
		x.hosts[1].must(err)
		x.injectOn("kill-agent", 1)()
		near.Close()
		far.Close()
		time.Sleep(settleTime)
		server, err := net.Listen("tcp", x.hosts[1].address(serverPort))
		x.hosts[1].must(err)
		near, err = net.Dial("tcp", x.hosts[0].address(serverPort))
		x.hosts[0].must(err)
		far, err = server.Accept()
		x.hosts[1].must(err)
		server.Close()
	}
	x.expectCountAfterFailover(c.ID, delivered.Load())
}

// The sender tells the leader of a flow and its size, since the receiver is cut off. Then only a checkpoint has the size.
func TestACompleteCoflowShowsItsSizes(t *testing.T) {
	testenv.Long(t)
	for _, failover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", failover), func(t *testing.T) {
			t.Parallel()
			const size = 500_000
			x := newTrial(t, 60*time.Second)
			c := x.register("sized")
			defer x.injectOn("cut-leases", 1)()
			x.runTasks(c.Ticket, client.Flow{}, 0, 1, size)
			time.Sleep(settleTime)
			x.hosts[0].kill()
			if failover {
				x.settle()[0].kill()
			}
			c = x.expectComplete(c.ID, client.FirstFlows(1))
			if failover && c.Service == client.Withheld && c.ServiceInDoubt != "" { // The new leader hears neither host.
				c.Service = c.ServiceSaved
			}
			if c.Service != size {
				t.Errorf("the coflow is complete with %d bytes, and its one flow had %d", c.Service, size)
			}
		})
	}
}

// A retry succeeds at a host that is cut off. The aborted attempt at another host must not hide its size.
func TestAnAbortHidesNoFinishedFlow(t *testing.T) {
	retryAtAnotherHost(t, func(x trial, ticket string, size int) {
		t.Cleanup(x.injectOn("cut-leases", 1))
		x.runTasks(ticket, client.Flow{Attempt: 1}, 0, 1, size)
	})
}

func TestAnAbortHidesNoRetryWhoseHostIsCutOffOnceItHasBegun(t *testing.T) {
	retryAtAnotherHost(t, func(x trial, ticket string, size int) {
		x.runTasks(ticket, client.Flow{Attempt: 1}, 0, 1, size, func() { t.Cleanup(x.injectOn("cut-leases", 1)) })
	})
}

func retryAtAnotherHost(t *testing.T, retry func(x trial, ticket string, size int)) {
	testenv.Long(t)
	t.Parallel()
	const size = 500_000
	x := newTrial(t, 60*time.Second)
	c := x.register("hidden")
	r, _ := x.start(c.Ticket, client.Flow{}, "h2", 10*size)
	_, err := io.CopyN(io.Discard, r, 2*size)
	x.hosts[2].must(err)
	r.Close()
	retry(x, c.Ticket, size)
	c = x.expectComplete(c.ID, client.FirstFlows(1))
	for c.Service >= size && c.Service < 3*size && c.ServiceIsLowerBound { // The aborted attempt's last report may follow the end.
		c, err = x.Get(x.ctx, c.ID)
		x.hosts[0].must(err)
	}
	if c.Service < 3*size {
		t.Errorf("the coflow is complete with %d bytes, and applications have read %d", c.Service, 3*size)
	}
}

// The receiving host goes down with its reader, and the sender's agent, which is the only other witness, dies too.
func TestACountSurvivesARebootAndTheSendersKill(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	x := newTrial(t, 120*time.Second)
	x.expectCountAfterFailover(x.harmBothEnds("kill-agent"))
}

func TestACountSurvivesTwoLostDisks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	x := newTrial(t, 120*time.Second)
	x.expectCountAfterFailover(x.harmBothEnds("wipe-agent"))
}

// N30. Nothing is left that knows of each attempt's last moments.
func TestACountIsALowerBoundAfterTwoLostDisksAndReboots(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	x := newTrial(t, 120*time.Second)
	id, _ := x.harmBothEnds("wipe-host")
	x.settle()
	_, err := x.Cancel(x.ctx, id, "")
	x.hosts[0].must(err)
	x.hosts[0].must(lab.AwaitFinalCounts(x.ctx, x.Client))
	if c, err := x.Get(x.ctx, id); err != nil || !c.ServiceIsLowerBound {
		t.Errorf("its count of %d passes for exact: %v", c.Service, err)
	}
}

// harmBothEnds strikes both agents of a flow, whose tasks die too. It returns the coflow, and how much was read.
func (x trial) harmBothEnds(harm string) (client.ID, int64) {
	c := x.register("retried")
	var delivered byteMeter
	for attempt := range uint32(6) {
		sender, receiver, flow := x.taskOn(0), x.taskOn(1), client.Flow{Attempt: attempt}
		r, err := receiver.Receive(x.ctx, c.Ticket, flow)
		x.hosts[1].must(err)
		w, err := sender.Send(x.ctx, c.Ticket, flow, "h1")
		x.hosts[0].must(err)
		go w.Write(randomBytes(5e6))
		_, err = io.CopyN(&delivered, r, 1_000_000+40_000*int64(attempt)) // at every phase of the heartbeat
		x.hosts[1].must(err)
		restartSender, restartReceiver := x.injectOn(harm, 0), x.injectOn(harm, 1)
		sender.Close()
		receiver.Close()
		restartSender()
		restartReceiver()
	}
	return c.ID, delivered.Load()
}

// An agent dies with a reader whose bytes have been counted, and the job has the same attempt sent again from its first byte.
func TestAnAttemptThatStartsAgainCountsOnce(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 400_000
	x := newTrial(t, 60*time.Second)
	c := x.register("again")
	sender, receiver := x.taskOn(0), x.taskOn(1)
	r, err := receiver.Receive(x.ctx, c.Ticket, client.Flow{})
	x.hosts[1].must(err)
	w, err := sender.Send(x.ctx, c.Ticket, client.Flow{}, "h1")
	x.hosts[0].must(err)
	_, err = w.Write(randomBytes(size / 2))
	x.hosts[0].must(err)
	_, err = io.CopyN(io.Discard, r, size/2)
	x.hosts[1].must(err)
	time.Sleep(settleTime)
	restartSender, restartReceiver := x.injectOn("kill-agent", 0), x.injectOn("kill-agent", 1)
	sender.Close()
	receiver.Close()
	restartSender()
	restartReceiver()
	x.runTasks(c.Ticket, client.Flow{}, 0, 1, size)
	c = x.expectComplete(c.ID, client.FirstFlows(1))
	if c.Service != size {
		t.Errorf("the coflow is complete with %d bytes, and its one flow had %d", c.Service, size)
	}
}
