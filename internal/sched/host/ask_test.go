package host

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

// giantFlow opens an endless flow of a coflow that is in the lowest queue from the start.
func (s *testNet) giantFlow(key coflow.FlowKey, from, to coflow.Host) *Outbound {
	s.attained = 100 * coflow.TB
	defer func() { s.attained = 0 }()
	return s.flow(key, from, to, coflow.TB, coflow.TB)
}

func (out *Outbound) pending() coflow.Bytes { return out.asked() - out.offset }

func TestAFlowTriesAFrameStreamsAWindowAndIsBlockedBySilence(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	receiver := s.hosts[1]
	out := s.giantFlow(first, 0, 1)
	frame := sender.gates[coflow.Egress].Frame(&out.gated)
	s.run(1)
	if out.askState != trying || out.pending() != frame {
		t.Fatalf("at first it is in state %d, and asks for %d bytes", out.askState, out.pending())
	}
	s.run(20 * ms)
	if out.askState != streaming || out.pending() < port.Over(flowWindow) {
		t.Fatalf("with prompt credit it is in state %d, and asks for %d bytes", out.askState, out.pending())
	}
	receiver.paused = true
	s.run(10 * ms)
	sent := sender.sent
	s.run(50 * ms)
	if out.askState != blocked || sender.sent != sent || sender.Sender.sched.committed != [len(sender.Sender.sched.committed)]windowUse{} {
		t.Fatalf("without credit it is in state %d, has sent %d more messages and commits %v", out.askState, sender.sent-sent, sender.Sender.sched.committed)
	}
	receiver.paused = false
	s.runUntil(func() bool { return out.askState != blocked })
	if out.askState != trying {
		t.Errorf("late credit has put it in state %d", out.askState)
	}
	s.runUntil(func() bool { return out.askState == streaming })
}

func TestASenderAsksForOneWindowAndTurnsToOtherFlowsWhenThatGoesUnanswered(t *testing.T) {
	s := newTestNet(t, 2)
	s.hosts[1].paused = true
	var flows []*Outbound
	for id := range coflow.ID(20) {
		flows = append(flows, s.giantFlow(coflow.FlowKey{Coflow: 1 + id}, 0, 1))
	}
	s.run(1)
	var asked coflow.Bytes
	for _, out := range flows {
		asked += out.pending()
	}
	if asked < port.Over(sendWindow) || asked > port.Over(sendWindow+ms) || flows[0].pending() == 0 {
		t.Errorf("it asks for %v of its port, and for %d bytes of its oldest coflow", port.Time(asked), flows[0].pending())
	}
	s.run(4 * (askTimeout + ms))
	if flows[19].pending() == 0 {
		t.Error("its youngest coflow has not asked")
	}
}

func TestASmallCoflowAsksPastTheCommitmentsToLargeOnes(t *testing.T) {
	s := newTestNet(t, 2)
	for id := range coflow.FlowID(20) {
		s.giantFlow(coflow.FlowKey{Coflow: 1, Flow: id}, 0, 1)
	}
	s.hosts[0].Step(s.now)
	small := s.flow(first, 0, 1, coflow.MB, coflow.MB)
	large := s.giantFlow(coflow.FlowKey{Coflow: 8}, 0, 1)
	s.hosts[0].Step(s.now)
	if small.pending() < port.Over(sendWindow) || large.pending() > 0 {
		t.Errorf("the small coflow asks for %d bytes, and another large one for %d", small.pending(), large.pending())
	}
}

// Otherwise a few reserved bytes would take a whole window past the coflows that rank higher.
func TestAnAskEndsWithTheRankThatWonIt(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	out := s.giantFlow(first, 0, 1)
	sender.gates[coflow.Egress].Probe(&out.gated, 1)
	s.run(1)
	if out.pending() == 0 || out.pending() > coflow.KB {
		t.Errorf("with the rank of a probe it asks for %d bytes", out.pending())
	}
}

func TestANewCoflowRecallsAGiantsUnusedCredit(t *testing.T) {
	s := newTestNet(t, 3)
	giant := s.giantFlow(coflow.FlowKey{Coflow: 1}, 1, 0)
	s.run(20 * ms)
	s.hosts[1].paused = true
	s.run(2 * ms)
	in := s.hosts[0].Receiver.flows.byKey[giant.Key]
	held := in.credit
	offset := in.offset
	s.flow(first, 2, 0, coflow.MB, coflow.MB)
	s.run(ms)
	s.hosts[1].paused = false
	s.run(2 * 100 * time.Microsecond)
	if held == 0 || in.credit > 0 || in.offset != offset {
		t.Errorf("of %d bytes of credit it has used %d and keeps %d", held, in.offset-offset, in.credit)
	}
}

func TestAStaleAskIsGivenOneFrame(t *testing.T) {
	s := newTestNet(t, 2)
	receiver := s.hosts[1]
	out := s.giantFlow(first, 0, 1)
	s.run(20 * ms)
	in := receiver.Receiver.flows.byKey[first]
	receiver.Receiver.Taken(s.now, in, in.offset, in.offset)
	s.run(10 * ms)
	s.hosts[0].paused = true
	receiver.Receiver.Taken(s.now, in, in.offset, coflow.TB)
	s.run(5 * ms)
	if frame := receiver.gates[coflow.Ingress].Frame(&in.gated); in.credit != frame || out.pending() <= frame {
		t.Errorf("it asked for %d bytes long ago, and is given %d", out.pending(), in.credit)
	}
}

func TestCreditThatCouldNotBeUsedInTimeGoesBack(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	out := s.giantFlow(first, 0, 1)
	s.run(20 * ms)
	isCredit := func(l packet) bool { return l.message.Kind == wire.Credit }
	s.runUntil(func() bool { return slices.ContainsFunc(s.inFlight, isCredit) })
	sender.Receive(s.now, 1, s.intercept(isCredit))
	held := out.credit
	offset := out.offset
	s.inFlight = nil
	sender.Step(s.now + creditHold + ms)
	if m := s.inFlight[0].message; m.Kind != wire.Return || m.Bytes != held || out.offset != offset {
		t.Errorf("with %d bytes of old credit it sends %+v", held, m)
	}
}

func TestExpiredCreditCountsAgainstItsSenderAndNotThePort(t *testing.T) {
	s := newTestNet(t, 2)
	receiver := s.hosts[1]
	s.giantFlow(first, 0, 1)
	s.run(20 * ms)
	s.hosts[0].paused = true
	s.run(creditTTL / 2)
	held := receiver.Receiver.flows.byKey[first].credit
	if held == 0 || receiver.Receiver.sched.live != held {
		t.Fatalf("of %d bytes of credit, %d count against the port", held, receiver.Receiver.sched.live)
	}
	s.run(creditTTL)
	if receiver.Receiver.sched.live != 0 || receiver.Receiver.sched.inWindow != (windowUse{}) || receiver.Host.net.peer(0).expired != held {
		t.Errorf("later %d count against the port, and %d against the sender", receiver.Receiver.sched.live, receiver.Host.net.peer(0).expired)
	}
}

func TestAWindowShrinksByTheQueueThatItsClassDoesNotTolerate(t *testing.T) {
	h := newTestNet(t, 1).hosts[0]
	for _, c := range []struct {
		queue                time.Duration
		bulk, small, overdue time.Duration
	}{
		{bulkQueue, creditWindow, creditWindow, creditWindow},
		{bulkQueue + ms, creditWindow - ms, creditWindow, creditWindow},
		{urgentQueue + ms, 0, creditWindow - ms, creditWindow},
		{time.Second, 0, 0, creditWindow},
	} {
		h.Receiver.sched.window.queue.Median = c.queue
		for class, want := range map[gate.Class]time.Duration{gate.BulkClass: c.bulk, gate.TopClass: c.small, gate.OverdueClass: c.overdue} {
			if got := h.Receiver.sched.window.allowed(class, creditWindow); got != want {
				t.Errorf("behind a queue of %v, class %d has a window of %v, want %v", c.queue, class, got, want)
			}
		}
	}
}

func TestALoneFlowFillsALongPath(t *testing.T) {
	s := newTestNet(t, 2)
	s.hosts[1].delay = 5 * ms
	out := s.giantFlow(first, 0, 1)
	s.run(200 * ms)
	before := out.offset
	s.run(time.Second)
	if got := out.offset - before; got < port.Over(900*ms) {
		t.Errorf("over an RTT of 10 ms it has %.2f of the port", float64(got)/float64(port))
	}
}

// It would fill the sender's window, and so shut out every other flow of its class.
func TestCreditThatWasNeverAskedForEndsTheFlow(t *testing.T) {
	s := newTestNet(t, 3)
	s.giantFlow(coflow.FlowKey{Coflow: 1}, 0, 1)
	s.giantFlow(first, 0, 2)
	s.run(10 * ms)
	s.hosts[0].Receive(s.now, 2, &wire.Message{Key: first, Kind: wire.Credit, Bytes: coflow.GB})
	before := s.hosts[1].got
	s.run(200 * ms)
	if got := s.hosts[1].got - before; got < port.Over(190*ms) {
		t.Errorf("the other flow has %v of the port in 200 ms", port.Time(got))
	}
	s.wantEnd(0, first, ErrProtocol)
}

func TestABlockedFlowWhoseBytesAreTakenBackAsksAgainForTheNext(t *testing.T) {
	s := newTestNet(t, 2)
	s.hosts[1].paused = true
	out := s.flow(first, 0, 1, coflow.MB, coflow.GB)
	s.run(20 * time.Millisecond)
	s.hosts[0].Sender.Supply(s.now, out, 0, false)
	s.hosts[0].Sender.Supply(s.now, out, coflow.MB, true)
	s.run(time.Millisecond)
	if out.want == 0 {
		t.Error("it asks for nothing")
	}
}

// An agent keeps only a few kilobytes of each waiting flow, and fetches more for those that are served.
func TestFewOfAThousandFlowsWithLittleInHandAskAtOnce(t *testing.T) {
	s := newTestNet(t, 2)
	s.hosts[1].paused = true
	var flows []*Outbound
	for id := range coflow.FlowID(1000) {
		out := s.flow(coflow.FlowKey{Coflow: 1, Flow: id}, 0, 1, coflow.GB, coflow.GB)
		out.HasMore(true)
		s.hosts[0].Sender.Supply(s.now, out, coflow.KB, false)
		flows = append(flows, out)
	}
	stocked := flows[len(flows)-1]
	s.hosts[0].Sender.Supply(s.now, stocked, port.Over(500*time.Microsecond), false)
	s.run(100 * time.Microsecond)
	asking := 0
	for _, out := range flows {
		if out.want > 0 {
			asking++
		}
	}
	if stocked.want == 0 || asking > 6 {
		t.Errorf("%d flows ask, and the one with a frame in hand asks for %d bytes", asking, stocked.want)
	}
}

func TestAGiantsIdleCreditDoesNotKeepABetterLaneFromAsking(t *testing.T) {
	s := newLaneNet(t, 3)
	giant := s.connect(coflow.Ticket{Coflow: 1, Weight: 1, Inherited: 100 * coflow.GB}, 0, 1, coflow.GB).out
	better := s.connect(large(2), 0, 2, coflow.KB).out
	s.carry(10*ms, 2)
	h := s.hosts[0]
	h.Sender.sched.commit(giant, port.Over(10*sendWindow), gate.BulkClass)
	if h.Sender.sched.hasRoom(&giant.gated) || !h.Sender.sched.hasRoom(&better.gated) {
		t.Error("the giant's commitments must hold back the giant, and only that")
	}
	h.Sender.sched.commit(giant, 0, gate.BulkClass)
	h.Sender.sched.commit(better, port.Over(10*sendWindow), gate.BulkClass)
	if h.Sender.sched.hasRoom(&giant.gated) || h.Sender.sched.hasRoom(&better.gated) {
		t.Error("the better lane's commitments must hold back both")
	}
}
