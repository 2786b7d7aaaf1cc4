package homes_test

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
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
func TestAListenerYieldsARetryOnlyOnceALeaderHasIt(t *testing.T) {
	if b := newTestbed(t); b.acceptsRetryInOutage() {
		t.Error("a retry has begun that no leader knows of")
	}
}

func TestARetryMovesInAnOutage(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "C160", Symptom: "has had no byte", Parallel: true}) {
		return
	}
	if b := newTestbed(t); !b.acceptsRetryInOutage() {
		t.Error("the retry has had no byte for 2 s")
	}
}

// acceptsRetryInOutage also checks that the retry arrives afterwards.
func (b *testbed) acceptsRetryInOutage() bool {
	cf := must(b.job.Register(b.ctx, client.Registration{}))
	listener := must(b.to.Listen(b.ctx, cf.Ticket))
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	must(io.WriteString(must(b.from.Send(b.ctx, cf.Ticket, client.Flow{Attempt: 1}, "h2")), payload))
	accepted := make(chan *client.Reader, 1)
	go func() { accepted <- must(listener.Accept()) }()
	time.Sleep(2 * time.Second)
	early := len(accepted) > 0
	b.check(revive())
	must((<-accepted).Read(make([]byte, 1)))
	return early
}
