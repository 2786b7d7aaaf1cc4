package homes_test

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// Only the seal tells the next leader of the retry.
func TestNoLeaderCompletesACoflowDuringARetryWhoseHostsAreCutOff(t *testing.T) {
	b := newTestbed(t)
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	b.move(cf, 0)()
	retry := client.Flow{Attempt: 1}
	r := must(b.job.Receive(b.ctx, cf.Ticket, retry))
	mend := must(b.Inject(b.ctx, fault.CutAgent, 0))
	b.check(must(b.Inject(b.ctx, fault.KillCoordinators, 0))())
	seal := client.FirstFlows(1)
	seal.Attempts = map[client.FlowID]uint32{retry.ID: retry.Attempt}
	must(b.to.Seal(b.ctx, cf.ID, seal))
	time.Sleep(time.Second)
	if shown := must(b.to.Get(b.ctx, cf.ID)); shown.State != client.Active {
		t.Errorf("during its retry the coflow is %v", shown.State)
	}
	go must(b.from.Send(b.ctx, cf.Ticket, retry, "h0")).Close()
	must(io.ReadAll(r))
	b.check(mend())
	must(b.to.Wait(b.ctx, cf.ID))
}

func TestAListenerGetsARetryAndTheFlowBehindItInAnOutage(t *testing.T) {
	b := newTestbed(t)
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	listener := must(b.to.Listen(b.ctx, cf.Ticket))
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	offer := func(flow client.Flow) *client.Reader {
		must(io.WriteString(must(b.from.Send(b.ctx, cf.Ticket, flow, "h2")), payload))
		return must(listener.Accept())
	}
	retry := offer(client.Flow{Attempt: 1})
	must(offer(client.Flow{ID: 1}).Read(make([]byte, 1)))
	must(retry.Read(make([]byte, 1)))
}

func TestTheRetryOfAFailedFlowMovesInAnOutage(t *testing.T) {
	b := newTestbed(t)
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	w := must(b.from.Send(b.ctx, cf.Ticket, client.Flow{}, "h2"))
	must(io.WriteString(w, payload))
	dying := must(b.to.Receive(b.ctx, cf.Ticket, client.Flow{}))
	must(dying.Read(make([]byte, 1)))
	dying.Abort("its task died")
	if w.Close() == nil {
		t.Fatal("the first attempt has succeeded")
	}
	retry := client.Flow{Attempt: 1}
	w = must(b.from.Send(b.ctx, cf.Ticket, retry, "h0"))
	must(io.WriteString(w, payload))
	go w.Close()
	if got := must(io.ReadAll(must(b.job.Receive(b.ctx, cf.Ticket, retry)))); string(got) != payload {
		t.Errorf("the retry has delivered %q", got)
	}
	b.check(revive())
	must(b.job.Seal(b.ctx, cf.ID, client.FirstFlows(1)))
	must(b.job.Wait(b.ctx, cf.ID))
}

// Neither host knows that the first attempt was not delivered.
func TestARetryMovesInAnOutage(t *testing.T) {
	b := newTestbed(t)
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	listener := must(b.to.Listen(b.ctx, cf.Ticket))
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	must(io.WriteString(must(b.from.Send(b.ctx, cf.Ticket, client.Flow{Attempt: 1}, "h2")), payload))
	retry := must(listener.Accept())
	time.AfterFunc(2*time.Second, func() { retry.Close() })
	if _, err := retry.Read(make([]byte, 1)); err != nil {
		t.Error("the retry has had no byte for 2 s")
	}
}
