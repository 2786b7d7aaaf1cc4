package homes_test

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// C113. Only the log can tell the next leader of the retry.
func TestNoLeaderCompletesACoflowDuringARetryWhoseHostsAreCutOff(t *testing.T) {
	b := newTestbed(t)
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	b.move(cf, 0)()
	retry := client.Flow{Attempt: 1}
	r := must(b.job.Receive(b.ctx, cf.Ticket, retry))
	mend := must(b.Inject(b.ctx, fault.CutAgent, 0))
	b.check(must(b.Inject(b.ctx, fault.KillCoordinators, 0))())
	must(b.to.Seal(b.ctx, cf.ID, client.FirstFlows(1)))
	time.Sleep(time.Second)
	if shown := must(b.to.Get(b.ctx, cf.ID)); shown.State != client.Active {
		t.Errorf("during its retry the coflow is %v", shown.State)
	}
	go must(b.from.Send(b.ctx, cf.Ticket, retry, "h0")).Close()
	must(io.ReadAll(r))
	b.check(mend())
	must(b.to.Wait(b.ctx, cf.ID))
}

// C113.
func TestInAnOutageAListenerYieldsFirstAttemptsAndNoRetry(t *testing.T) {
	b := newTestbed(t)
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	listener := must(b.to.Listen(b.ctx, cf.Ticket))
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	retry, first := client.Flow{Attempt: 1}, client.Flow{ID: 1}
	for _, flow := range []client.Flow{retry, first} {
		go must(b.from.Send(b.ctx, cf.Ticket, flow, "h2")).Close()
	}
	if got := must(listener.Accept()).Flow(); got != first {
		t.Fatalf("with no coordinator the listener yields %+v", got)
	}
	b.check(revive())
	if got := must(listener.Accept()).Flow(); got != retry {
		t.Errorf("afterwards it yields %+v", got)
	}
}
