package host

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
)

func (a *actor) wantEarlier(want coflow.Bytes) {
	a.stage.t.Helper()
	a.stage.run(Heartbeat)
	var got coflow.Bytes
	for _, r := range a.reports {
		for _, u := range r.Uses {
			got = u.Earlier
		}
	}
	if got != want {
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

	h.Reconfirm(s.now, ticket, numbered(1), 1)
	h.Reconfirm(s.now, ticket, numbered(3), 300)
	h.Reconfirm(s.now, ticket, numbered(3), 300)
	h.wantEarlier(301)

	if _, err := s.hosts[0].Open(s.now, ticket, numbered(4), 1, 4000, ""); err != nil { // before its reader is back
		t.Fatal(err)
	}
	s.run(gate.ReviewPeriod)
	h.Reconfirm(s.now, ticket, numbered(4), 4000)
	h.wantEarlier(4301)

	s.flow(numbered(5), 0, 1, 50_000, coflow.GB) // this agent has counted it itself
	s.run(gate.ReviewPeriod)
	h.Confirm(s.now, h.finished[len(h.finished)-1])
	h.Reconfirm(s.now, ticket, numbered(5), 50_000)
	h.wantEarlier(4301)
}

func TestAFlowThatHasBeenForgottenIsNotInheritedAgain(t *testing.T) {
	const flows = outcomeBudget / outcomeSize
	s := newStage(t, 1)
	h := s.hosts[0]
	for range 2 {
		for id := range coflow.FlowID(flows) {
			h.Reconfirm(s.now, ticket, numbered(id), 1)
		}
		h.wantEarlier(flows)
		for id := range coflow.FlowID(flows) {
			h.Reconfirm(s.now, ticket, numbered(flows+id), 0)
		}
		s.run(2 * gate.ReviewPeriod)
	}
}
