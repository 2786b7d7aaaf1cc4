package host

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func numbered(id coflow.FlowID) coflow.FlowKey { return coflow.FlowKey{Coflow: first.Coflow, Flow: id} }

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
		{"the receiver never answers", first, true, true, ErrPeerLost},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newTestNet(t, 2)
			sender := s.hosts[0]
			receiver := s.hosts[1]
			complete := func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: coflow.Complete}} }
			s.flow(first, 0, 1, 1000, coflow.GB)
			s.run(time.Second)
			receiver.Receiver.Confirm(s.now, receiver.finished[0])
			receiver.lease(complete)
			s.breakLink(0, 1)
			sender.start()
			sender.Receiver.Reconfirm(s.now, ticket, coflow.FlowKey{Coflow: first.Coflow, Flow: 1}, 1, 0)
			receiver.paused = c.silent
			if c.heardFirst {
				sender.lease(complete)
			}
			if _, err := sender.Sender.TakeOver(s.now, ticket, c.key, 1, 0, ""); err != nil {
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
		s := newTestNet(t, 2)
		sender := s.hosts[0]
		sender.Receiver.Reconfirm(s.now, ticket, coflow.FlowKey{Coflow: first.Coflow, Flow: 1}, 1, 0)
		sender.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: state}} })
		if _, err := sender.Sender.Open(s.now, ticket, first, 1, 0, ""); !errors.Is(err, ErrCoflowEnded) {
			t.Errorf("a new flow of a %v coflow: %v", state, err)
		}
		if _, err := sender.Sender.TakeOver(s.now, ticket, first, 1, 0, ""); (err == nil) != (state == coflow.Complete) {
			t.Errorf("an earlier agent's flow of a %v coflow: %v", state, err)
		}
		s.run(linger + time.Second)
		if sender.endings != 1 {
			t.Errorf("the shell heard %d times that the coflow is %v", sender.endings, state)
		}
	}
}
