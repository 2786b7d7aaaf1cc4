package host

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

func (a *actor) lastUse() (last wire.Use) {
	for _, r := range a.reports {
		for _, u := range r.Uses {
			last = u
		}
	}
	return last
}

func (a *actor) wantEarlier(want coflow.Bytes) {
	a.stage.t.Helper()
	a.stage.run(Heartbeat)
	if got := a.lastUse().Earlier; got != want {
		a.stage.t.Fatalf("it reports %d bytes of its predecessors, want %d", got, want)
	}
}

func numbered(id coflow.FlowID) coflow.FlowKey { return coflow.FlowKey{Coflow: first.Coflow, Flow: id} }

func TestWhatReadersProveOfEarlierAgentsIsReportedOnce(t *testing.T) {
	s := newStage(t, 2)
	h := s.hosts[1]
	resume := func(id coflow.FlowID, held coflow.Bytes) *Inbound {
		in, err := h.Attach(s.now, ticket, numbered(id), held, coflow.GB)
		if err != nil {
			t.Fatal(err)
		}
		return in
	}
	h.Proven(resume(1, 1))
	resume(2, 20) // without a receipt
	h.wantEarlier(1)

	h.Reconfirm(s.now, ticket, numbered(1), 1, 0)
	h.Reconfirm(s.now, ticket, numbered(3), 300, 0)
	h.Reconfirm(s.now, ticket, numbered(3), 300, 0)
	h.wantEarlier(301)

	if _, err := s.hosts[0].Open(s.now, ticket, numbered(4), 1, 4000, ""); err != nil { // before its reader is back
		t.Fatal(err)
	}
	s.run(gate.ReviewPeriod)
	h.Reconfirm(s.now, ticket, numbered(4), 4000, 0)
	h.wantEarlier(4301)

	s.flow(numbered(5), 0, 1, 50_000, coflow.GB) // this agent has counted it itself
	s.run(gate.ReviewPeriod)
	h.Confirm(s.now, h.finished[len(h.finished)-1])
	h.Reconfirm(s.now, ticket, numbered(5), 50_000, 0)
	h.wantEarlier(4301)
}

func TestOnlyBytesWithoutAReceiptAreSpentAtOnce(t *testing.T) {
	s := newStage(t, 2)
	h := s.hosts[1]
	receive := func(id coflow.FlowID, held, size coflow.Bytes, proven bool) *Inbound {
		in, err := h.Attach(s.now, ticket, numbered(id), held, coflow.GB)
		if err != nil {
			t.Fatal(err)
		}
		if proven {
			h.Proven(in)
		}
		out, err := s.hosts[0].Open(s.now, ticket, numbered(id), 1, held, "")
		if err != nil {
			t.Fatal(err)
		}
		s.hosts[0].Supply(s.now, out, size, false)
		s.run(2 * Heartbeat)
		return in
	}
	wantSpent := func(want coflow.Bytes) {
		t.Helper()
		s.run(Heartbeat)
		if got := h.lastUse().Spent; got != want {
			t.Fatalf("it reports %d bytes as spent, want %d", got, want)
		}
	}
	in := receive(1, 1000, 3000, true)
	receive(2, 100, 300, false)
	receive(coflow.FirstTunnelFlow, 0, 10, true)
	wantSpent(210)
	h.AbortReceive(s.now, in, "its reader may never hear of this")
	wantSpent(210)
	h.Spend(ticket.Coflow, in.Provable())
	wantSpent(3210)

	h.reports = nil
	h.wantEarlier(1000) // again, since the first time may have been before any lease
}

func TestAFlowThatHasBeenForgottenIsNotInheritedAgain(t *testing.T) {
	const flows = outcomeBudget / outcomeSize
	s := newStage(t, 1)
	h := s.hosts[0]
	for range 2 {
		for id := range coflow.FlowID(flows) {
			h.Reconfirm(s.now, ticket, numbered(id), 1, 0)
		}
		h.wantEarlier(flows)
		for id := range coflow.FlowID(flows) {
			h.Reconfirm(s.now, ticket, numbered(flows+id), 0, 0)
		}
		s.run(2 * gate.ReviewPeriod)
	}
}

func TestASenderThatDiedWithAFlowsDoneLearnsOfItAfterTheCoflowCompletes(t *testing.T) {
	undelivered := coflow.FlowKey{Coflow: first.Coflow, Attempt: 1}
	for _, c := range []struct {
		name       string
		key        coflow.FlowKey
		heardFirst bool // of the coflow's end, before its client came back
		silent     bool // the receiver
		want       error
	}{
		{"its client comes back first", first, false, false, nil},
		{"the leader's word comes first", first, true, false, nil},
		{"another attempt was the one delivered", undelivered, true, false, ErrCoflowEnded},
		{"the receiver never answers", first, true, true, ErrCoflowEnded},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t, 2)
			sender, receiver := s.hosts[0], s.hosts[1]
			complete := func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: coflow.Complete}} }
			s.flow(first, 0, 1, 1000, coflow.GB)
			s.run(time.Second)
			receiver.Confirm(s.now, receiver.finished[0])
			receiver.lease(complete)
			s.breakLink(0, 1)
			sender.start()
			sender.Reconfirm(s.now, ticket, coflow.FlowKey{Coflow: first.Coflow, Flow: 1}, 1, 0)
			if receiver.paused = c.silent; c.heardFirst {
				sender.lease(complete)
			}
			if _, err := sender.TakeOver(s.now, ticket, c.key, 1, 0, ""); err != nil {
				t.Fatal(err)
			}
			sender.lease(complete)
			s.run(linger + time.Second)
			s.wantEnd(0, c.key, c.want)
		})
	}
}

func TestAnEndedCoflowTakesOnlyFlowsThatMayLackTheirDone(t *testing.T) {
	for _, state := range []coflow.State{coflow.Complete, coflow.Cancelled} {
		s := newStage(t, 2)
		sender := s.hosts[0]
		sender.Reconfirm(s.now, ticket, coflow.FlowKey{Coflow: first.Coflow, Flow: 1}, 1, 0)
		sender.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: state}} })
		if _, err := sender.Open(s.now, ticket, first, 1, 0, ""); !errors.Is(err, ErrCoflowEnded) {
			t.Errorf("a new flow of a %v coflow: %v", state, err)
		}
		if _, err := sender.TakeOver(s.now, ticket, first, 1, 0, ""); (err == nil) != (state == coflow.Complete) {
			t.Errorf("an earlier agent's flow of a %v coflow: %v", state, err)
		}
		if s.run(linger + time.Second); sender.endings != 1 {
			t.Errorf("the shell heard %d times that the coflow is %v", sender.endings, state)
		}
	}
}
