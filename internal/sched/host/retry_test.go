package host

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/outcome"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var retry = coflow.FlowKey{Coflow: first.Coflow, Attempt: 1}

func (s *testNet) endCoflow(state coflow.State) {
	for _, a := range s.hosts {
		a.lease(func(l *wire.Lease) {
			l.Settings.Lease = time.Minute
			l.Ended = []wire.Ended{{Coflow: first.Coflow, State: state}}
		})
	}
}

func TestTheLeaderHearsAtOnceThatARetryHasBegunAndFromBothEndsThatItFailed(t *testing.T) {
	s := newTestNet(t, 2)
	s.run(time.Second)
	out := s.flow(retry, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Millisecond)
	told := wire.Acked{Coflow: retry.Coflow, Attempt: 1, Receiver: 1, Stage: wire.Begun}
	if got := s.hosts[1].acks(); !slices.Equal(got, []wire.Acked{told}) {
		t.Errorf("the receiver said %+v", got)
	}
	s.hosts[0].Sender.Abort(s.now, out, "the task failed")
	s.run(time.Second)
	told.Stage = wire.Failed
	for _, a := range s.hosts {
		if got := a.acks(); !slices.Contains(got, told) {
			t.Errorf("host %d said %+v", a.id, got)
		}
	}
}

func TestARetryOutlivesTheCompletionOfItsCoflow(t *testing.T) {
	for name, late := range map[string]bool{"it had begun": false, "it begins afterwards": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestNet(t, 2)
			s.flow(first, 0, 1, 1, 1)
			s.run(time.Second)
			s.hosts[1].Receiver.Confirm(s.now, s.hosts[1].finished[0])
			if late {
				s.endCoflow(coflow.Complete)
				s.run(time.Second)
			}
			s.flow(retry, 0, 1, port.Over(linger+time.Second), coflow.GB)
			s.endCoflow(coflow.Complete)
			s.run(linger + 2*time.Second)
			s.hosts[1].Receiver.Confirm(s.now, s.hosts[1].finished[1])
			s.run(time.Second)
			for h, a := range s.hosts {
				s.wantEnd(h, retry, nil)
				if len(a.Coflows.byID) > 0 {
					t.Errorf("host %d has kept the coflow", h)
				}
			}
		})
	}
}

func TestARetryEndsWithACoflowThatDidNotComplete(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(retry, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Millisecond)
	s.endCoflow(coflow.Cancelled)
	s.wantEnd(0, retry, ErrCoflowEnded)
	s.wantEnd(1, retry, ErrCoflowEnded)
	if _, err := s.hosts[0].Sender.Open(s.now, ticket, coflow.FlowKey{Coflow: first.Coflow, Attempt: 2}, 1, 0, ""); !errors.Is(err, ErrCoflowEnded) {
		t.Errorf("a later one got %v", err)
	}
}

func TestALateReaderDoesNotWaitForEverForItsWriter(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	a.config.PeerTimeout = 4 * linger
	if _, err := a.Receiver.Attach(s.now, ticket, retry, 0, coflow.GB); err != nil {
		t.Fatal(err)
	}
	s.endCoflow(coflow.Complete)
	s.run(a.config.PeerTimeout - time.Second)
	if err, ended := a.ends[retry]; ended { // ZC10
		t.Errorf("its writer may still be waiting for its own agent, and it has ended: %v", err)
	}
	s.run(2 * time.Second)
	s.wantEnd(0, retry, ErrCoflowEnded)
}

// ZC3. Another attempt has completed the coflow. The new agent hears of that before, between or after the flow's two ends.
func TestAFirstAttemptResumesInACompleteCoflow(t *testing.T) {
	for _, order := range []string{"end reader sender", "end sender reader", "sender end reader", "reader end sender"} {
		s := newTestNet(t, 2)
		a := s.hosts[1]
		a.Coflows.Watch(s.now, ticket)
		var in *Inbound
		for _, event := range strings.Fields(order) {
			var err error
			switch event {
			case "end":
				s.endCoflow(coflow.Complete)
			case "reader":
				in, err = a.Receiver.Reattach(s.now, ticket, first, 0, 0, coflow.GB)
			default:
				a.Receiver.hearOpen(s.now, 0, &wire.Message{Kind: wire.Open, Key: first, Flags: wire.HadReader})
			}
			if err != nil {
				t.Fatalf("%s: %v", order, err)
			}
			s.hosts[0].delay = time.Minute
			a.Step(s.now)
		}
		if err, ended := a.ends[first]; ended || !in.linked() {
			t.Errorf("%s: the two ends have not met again: %v", order, err)
		}
	}
}

func TestAWriterThatMissedItsDoneIsToldOfSuccessLongAfterItsCoflowCompleted(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	receiver := s.hosts[1]
	sender.config.PeerTimeout = time.Minute
	s.flow(first, 0, 1, 1000, coflow.GB)
	s.run(time.Second)
	receiver.Receiver.Confirm(s.now, receiver.finished[0])
	s.endCoflow(coflow.Complete)
	for range 200 {
		s.breakLink(0, 1)
		sender.Step(s.now)
		receiver.Step(s.now)
		s.now += 100 * time.Millisecond
	}
	s.run(time.Second)
	s.wantEnd(0, first, nil)
}

func TestAcknowledgementsOutliveTheirAgentAndDoNotPileUp(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	for range 4 {
		a.Receiver.Reconfirm(s.now, ticket, retry, 77, 0)
		saved, _ := a.Acks.Save()
		a.start()
		a.RestoreAcks(s.now, saved)
	}
	s.run(time.Millisecond)
	if got := a.acks(); !slices.Equal(got, []wire.Acked{{Coflow: retry.Coflow, Attempt: 1, Bytes: 77}}) {
		t.Errorf("the leader was told %+v", got)
	}
}

func TestAFlowIsNotDeliveredAgainAfterItsReaderHasLeftAndBothAgentsHaveRestarted(t *testing.T) {
	for writer, delivered := range map[coflow.Writer]bool{5: true, 6: false} {
		s := newTestNet(t, 2)
		sender := s.hosts[0]
		receiver := s.hosts[1]
		s.flow(first, 0, 1, 1000, coflow.GB).Writer = 5
		s.run(time.Second)
		receiver.Receiver.Confirm(s.now, receiver.finished[0])
		s.breakLink(0, 1)
		saved, _ := receiver.Acks.Save()
		sender.start()
		receiver.start()
		receiver.RestoreAcks(s.now, saved)
		out, err := sender.Sender.TakeOver(s.now, ticket, first, 1, 0, "")
		if err != nil {
			t.Fatal(err)
		}
		out.Writer = writer
		s.run(time.Second)
		if err, ended := sender.ends[first]; (ended && err == nil) != delivered {
			t.Errorf("writer %d has ended: %v, with %v", writer, ended, err)
		}
	}
}

func TestARetryWhoseReaderLeftDuringARestartIsOver(t *testing.T) {
	for _, returns := range []bool{false, true} {
		s := newTestNet(t, 1)
		a := s.hosts[0]
		attach := func() {
			if _, err := a.Receiver.Attach(s.now, ticket, retry, 0, coflow.MB); err != nil {
				t.Fatal(err)
			}
		}
		attach()
		saved := a.Acks.TakeNew()
		a.start()
		a.RestoreAcks(s.now, saved)
		s.run(readerTimeout - time.Second)
		if returns {
			attach()
		}
		s.run(2 * time.Second)
		if over := slices.ContainsFunc(a.acks(), func(ack wire.Acked) bool { return ack.Stage == wire.Failed }); over == returns {
			t.Errorf("its reader came back: %v, and the leader was told %+v", returns, a.acks())
		}
	}
}

func TestOnlyTheNextAgentHearsThatAReaderHasLeft(t *testing.T) {
	s := newTestNet(t, 2)
	b := s.hosts[1]
	in, err := b.Receiver.Attach(s.now, ticket, first, 0, coflow.MB)
	if err != nil {
		t.Fatal(err)
	}
	b.Receiver.Abort(s.now, in, "its task died")
	for range 2 {
		s.run(time.Second)
		saved, _ := b.Acks.Save()
		b.start()
		b.RestoreAcks(s.now, saved)
	}
	if _, err := s.hosts[0].Sender.Open(s.now, ticket, first, 1, 0, ""); err != nil {
		t.Fatal(err)
	}
	s.run(time.Second)
	s.wantEnd(0, first, ErrAborted)
	if b.acknowledged() {
		t.Error("the leader was told of the flow")
	}
}

// No leader will abandon a coflow that is complete, so its hosts must notice a frozen agent by themselves.
func TestALateRetryEndsOnlyIfItsOtherEndFreezes(t *testing.T) {
	for name, room := range map[string]coflow.Bytes{"while it moves": coflow.GB, "while its reader rests": 1000} {
		for frozen := range 2 {
			t.Run(fmt.Sprint(name, ", host ", frozen), func(t *testing.T) {
				s := newTestNet(t, 2)
				s.hosts[0].lease(func(l *wire.Lease) { l.Capacity = port / 100 })
				s.flow(retry, 0, 1, coflow.GB, room)
				s.endCoflow(coflow.Complete)
				timeout := s.hosts[0].config.PeerTimeout
				s.run(timeout + time.Second)
				if len(s.hosts[0].ends)+len(s.hosts[1].ends) > 0 {
					t.Fatalf("with both agents running, it ended: %v, %v", s.hosts[0].ends, s.hosts[1].ends)
				}
				s.hosts[frozen].paused = true
				s.run(timeout + time.Second)
				s.wantEnd(1-frozen, retry, ErrPeerLost)
			})
		}
	}
}

// The receiver's agent is new, and the sender's stays away for longer than an ended coflow lingers.
func TestAResumedRetryOfACompleteCoflowWaitsForItsSender(t *testing.T) {
	for _, from := range []coflow.Bytes{0, coflow.MB} {
		s := newTestNet(t, 2)
		a := s.hosts[1]
		a.config.PeerTimeout = 20 * time.Second
		in, err := a.Receiver.Attach(s.now, ticket, retry, from, coflow.GB)
		if err != nil {
			t.Fatal(err)
		}
		if from == 0 {
			s.hosts[0].delay = time.Minute
			a.Receiver.ExpectSender(in, 0)
		}
		s.endCoflow(coflow.Complete)
		s.run(2 * linger)
		if err, ended := a.ends[retry]; ended {
			t.Errorf("from byte %d, it ended early: %v", from, err)
		}
		if busy := a.reports[len(a.reports)-1].Busy; busy != 1 {
			t.Errorf("from byte %d, a drain would wait for %d coflows", from, busy)
		}
		s.run(a.config.PeerTimeout)
		if a.ends[retry] == nil {
			t.Errorf("from byte %d, it waits for ever", from)
		}
	}
}

func TestADrainWaitsForARetryOfACompleteCoflow(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(retry, 0, 1, port.Over(time.Minute), port.Over(time.Minute))
	s.endCoflow(coflow.Complete)
	s.run(2 * Heartbeat)
	for _, a := range s.hosts {
		if busy := a.reports[len(a.reports)-1].Busy; busy != 1 {
			t.Errorf("host %d says that it is busy with %d coflows", a.id, busy)
		}
	}
}

func TestFlowsThatAreConfirmedAgainAfterARestartCountOnce(t *testing.T) {
	const flows = 100
	s := newTestNet(t, 1)
	a := s.hosts[0]
	confirmAll := func() {
		for id := range coflow.FlowID(flows) {
			key := numbered(id)
			key.Attempt = uint32(id % 3)
			a.Receiver.Reconfirm(s.now, ticket, key, 1000, 1)
		}
	}
	confirmAll()
	saved := a.Acks.TakeNew()
	a.start()
	a.RestoreAcks(s.now, saved)
	confirmAll()
	if a.Acks.logs.Len() != flows {
		t.Errorf("%d flows count as %d towards the tenant's limit", flows, a.Acks.logs.Len())
	}
}

func TestAConfirmationFailsIfItsFlowHasFailedAtTheNewAgent(t *testing.T) {
	s := newTestNet(t, 2)
	out := s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Millisecond)
	s.hosts[0].Sender.Abort(s.now, out, "the task failed")
	s.run(time.Second)
	if err := s.hosts[1].Receiver.Reconfirm(s.now, ticket, first, 1000, 0); !errors.Is(err, ErrAborted) {
		t.Errorf("nothing is acknowledged, and its reader is told %v", err)
	}
}

// Both agents restart twice after the leader has forgotten the coflow. The ticket of a cancelled one must give no access.
func TestAResumedRetryOutlivesTheRecordOfItsCompleteCoflow(t *testing.T) {
	for _, state := range []coflow.State{coflow.Complete, coflow.Cancelled} {
		s := newTestNet(t, 2)
		s.flow(retry, 0, 1, coflow.GB, coflow.GB)
		s.run(time.Millisecond)
		s.endCoflow(state)
		for _, killed := range []bool{true, false} {
			for _, a := range s.hosts {
				saved, _ := a.Acks.Save()
				if killed {
					saved = a.Acks.TakeNew()
				}
				a.start()
				clear(a.ends)
				a.RestoreAcks(s.now, saved)
			}
			_, sending := s.hosts[0].Sender.TakeOver(s.now, ticket, retry, 1, coflow.MB, "")
			_, receiving := s.hosts[1].Receiver.Attach(s.now, ticket, retry, coflow.MB, coflow.GB)
			if err := errors.Join(sending, receiving); err != nil {
				t.Fatal(err)
			}
			s.endCoflow(coflow.Forgotten)
			for h, a := range s.hosts {
				if err := a.ends[retry]; (err == nil) != (state == coflow.Complete) {
					t.Errorf("the coflow was %v, and on host %d its retry has the error %v", state, h, err)
				}
			}
		}
	}
}

func TestALateRetryOutlivesTheRecordOfItsCoflowDespiteAKillAtItsStart(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Millisecond)
	s.endCoflow(coflow.Complete)
	retryAndKillUntilForgotten(t, s)
}

// The coflow is complete, but the lease that says so has not been sent.
func TestARetryOutlivesACompletionThatItsAgentNeverHeardOf(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "S63", Symptom: "it is forgotten"}) {
		return
	}
	retryAndKillUntilForgotten(t, newTestNet(t, 2))
}

func retryAndKillUntilForgotten(t *testing.T, s *testNet) {
	s.flow(retry, 0, 1, coflow.GB, coflow.GB)
	for _, a := range s.hosts {
		saved := a.Acks.TakeNew()
		a.start()
		a.RestoreAcks(s.now, saved)
	}
	_, sending := s.hosts[0].Sender.TakeOver(s.now, ticket, retry, 1, coflow.MB, "")
	_, receiving := s.hosts[1].Receiver.Attach(s.now, ticket, retry, coflow.MB, coflow.GB)
	if err := errors.Join(sending, receiving); err != nil {
		t.Fatal(err)
	}
	s.endCoflow(coflow.Forgotten)
	for h, a := range s.hosts {
		if err := a.ends[retry]; err != nil {
			t.Errorf("on host %d the retry has failed: %v", h, err)
		}
	}
}

// The table of old deliveries has room for only some of them.
func TestNoRetryThatWasDeliveredFailsAfterARestart(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	in, err := a.Receiver.Attach(s.now, ticket, retry, 0, coflow.MB)
	if err != nil {
		t.Fatal(err)
	}
	a.Receiver.Reconfirm(s.now, ticket, in.Key, 1000, 1)
	saved := a.Acks.TakeNew()
	a.start()
	a.RestoreAcks(s.now, saved)
	a.Coflows.oldDeliveries = outcome.Deliveries{}
	before := a.Acks.logs.Len()
	s.run(2 * readerTimeout)
	if a.Acks.logs.Len() != before {
		t.Errorf("its %d acknowledgements have become %d", before, a.Acks.logs.Len())
	}
}

// How long a coflow is kept is a setting, which no host knows.
func TestARetryMayBeginLongAfterTheCompletionWhileAnotherRuns(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(retry, 0, 1, 1, 1) // It is never confirmed.
	for range 12 {
		s.endCoflow(coflow.Complete)
		s.run(30 * time.Second)
	}
	if s.hosts[1].Coflows.byID[retry.Coflow] == nil {
		t.Fatal("the first retry is over")
	}
	late := coflow.FlowKey{Coflow: first.Coflow, Flow: 1, Attempt: 1}
	s.flow(late, 0, 1, 1, 1)
	s.run(time.Second)
	s.hosts[1].Receiver.Confirm(s.now, s.hosts[1].finished[1])
	s.run(time.Second)
	for h := range s.hosts {
		s.wantEnd(h, late, nil)
	}
}
