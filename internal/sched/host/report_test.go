package host

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
	"github.com/shufflefair/shufflefair/internal/sched/host/pace"
)

func (a *testHost) acks() (all []wire.Acked) {
	for _, r := range a.reports {
		all = append(all, r.Acks...)
	}
	return all
}

func TestASenderReportsADeliveryWithItsNextReport(t *testing.T) {
	for _, ends := range []bool{false, true} {
		s := newTestNet(t, 2)
		s.flow(first, 0, 1, coflow.MB, coflow.GB)
		s.run(100 * time.Millisecond)
		sender := s.hosts[0]
		receiver := s.hosts[1]
		receiver.Receiver.Confirm(s.now, receiver.finished[0])
		s.run(pace.Gap)
		want := []wire.Acked{{Coflow: first.Coflow, Receiver: 1, Bytes: coflow.MB}}
		if !slices.Equal(receiver.acks(), want) || sender.acknowledged() {
			t.Fatalf("the receiver has said %v and the sender %v", receiver.acks(), sender.acks())
		}
		if ends { // The final count may still lack the size.
			sender.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: coflow.Complete}} })
		}
		s.run(Heartbeat)
		if !slices.Equal(sender.acks(), want) {
			t.Errorf("the sender has said %v, want %v", sender.acks(), want)
		}
	}
}

func TestANewLeaderHearsOfADeliveryFromItsReceiverFirst(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.MB, coflow.GB)
	s.run(100 * time.Millisecond)
	sender, receiver := s.hosts[0], s.hosts[1]
	receiver.Receiver.Confirm(s.now, receiver.finished[0])
	s.run(time.Second)
	for _, a := range s.hosts {
		a.reports = nil
		a.LeaderChanged(s.now)
	}
	s.run(acklog.SenderDelay - ms)
	if len(receiver.acks()) != 1 || len(sender.acks()) != 0 {
		t.Errorf("the receiver has said %v and the sender %v", receiver.acks(), sender.acks())
	}
}

func TestARestartedReceiverStillKnowsAFlowsSize(t *testing.T) {
	s := newTestNet(t, 1)
	s.hosts[0].Receiver.Reconfirm(s.now, ticket, first, 77, 0)
	s.run(time.Millisecond)
	if !slices.Equal(s.hosts[0].acks(), []wire.Acked{{Coflow: first.Coflow, Bytes: 77}}) {
		t.Errorf("it has said %v", s.hosts[0].acks())
	}
}

func TestBothEndsAndTheirSuccessorsTellAnUnprovedSizeFromAnEmptyFlow(t *testing.T) {
	for _, size := range []coflow.Bytes{0, 77} {
		s := newTestNet(t, 2)
		key := coflow.FlowKey{Coflow: first.Coflow, Attempt: math.MaxUint32}
		want := wire.Acked{Coflow: key.Coflow, Attempt: key.Attempt, Receiver: 1, Unproved: size > 0}
		claimed := size
		if want.Unproved {
			claimed = Unproved
		}
		s.hosts[1].Receiver.Reconfirm(s.now, ticket, key, claimed, 0)
		out, err := s.hosts[0].Sender.TakeOver(s.now, ticket, key, 1, size, "")
		if err != nil {
			t.Fatal(err)
		}
		s.hosts[0].Sender.Supply(s.now, out, size, true)
		s.run(Heartbeat)
		for i, a := range s.hosts {
			told := a.acks()
			saved, _ := a.Acks.Save()
			a.reports = nil
			a.incarnation++
			a.start()
			a.RestoreAcks(s.now, saved)
			s.run(acklog.SenderDelay + 2*Heartbeat)
			if !slices.Equal(told, []wire.Acked{want}) || !slices.Equal(a.acks(), told) {
				t.Errorf("of %d bytes, host %d has said %+v, and its successor %+v", size, i, told, a.acks())
			}
		}
	}
}

func TestATenantCannotMakeAHostRememberFlowsWithoutEnd(t *testing.T) {
	const most = 3
	s := newTestNet(t, 2)
	h := s.hosts[0]
	h.Acks.logs = acklog.New(h.id, most)
	for attempt := range uint32(10 * most) {
		h.Receiver.Reconfirm(s.now, ticket, coflow.FlowKey{Coflow: first.Coflow, Attempt: attempt}, 1, 0)
	}
	s.run(time.Millisecond)
	if len(h.acks()) != most {
		t.Errorf("it has kept %d acknowledgements, want %d", len(h.acks()), most)
	}
	open := func(id coflow.ID, tenant coflow.Tenant) error {
		t := ticket
		t.Coflow = id
		t.Tenant = tenant
		_, err := h.Sender.Open(s.now, t, coflow.FlowKey{Coflow: id}, 1, 0, "")
		return err
	}
	if own, other := open(100, ticket.Tenant), open(101, ticket.Tenant+1); !errors.Is(own, ErrTooManyFlows) || other != nil {
		t.Errorf("its next flow got %v, and another tenant's %v", own, other)
	}
	h.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: coflow.Complete}} })
	if err := open(100, ticket.Tenant); err != nil {
		t.Errorf("once the coflow has ended: %v", err)
	}
}

func TestABacklogOfAcknowledgementsLeavesAtItsOwnPace(t *testing.T) {
	s := newTestNet(t, 1)
	h := s.hosts[0]
	id := coflow.FlowID(0)
	h.reports = nil
	for range pace.Gap / time.Millisecond {
		for range acklog.PerReport + 1 {
			id++
			h.Receiver.Reconfirm(s.now, ticket, coflow.FlowKey{Coflow: first.Coflow, Flow: id}, 1, 0)
		}
		h.LeaderChanged(s.now)
		s.run(time.Millisecond)
	}
	if len(h.reports) != 1 {
		t.Errorf("%d of the largest reports left within %v", len(h.reports), pace.Gap)
	}
}

func TestTermsThatAreToldOnceWaitForTheTicketAndOutliveALateLease(t *testing.T) {
	s := newTestNet(t, 2)
	if _, err := s.hosts[0].Sender.Open(s.now, ticket, first, 1, 0, ""); err != nil {
		t.Fatal(err)
	}
	s.run(3 * time.Second)
	receiver := s.hosts[1]
	receiver.lease(func(l *wire.Lease) {
		l.Answers = 0
		l.Coflows = []wire.CoflowTerms{{Coflow: first.Coflow, Queue: 6, Factor: 1}}
	})
	if _, err := receiver.Receiver.Attach(s.now, ticket, first, 0, coflow.GB); err != nil {
		t.Fatal(err)
	}
	receiver.lease(func(*wire.Lease) {})
	if queue, _ := receiver.Coflows.Queue(first.Coflow, coflow.Ingress); queue != 6 {
		t.Errorf("the coflow is in queue %d, want 6", queue)
	}
}

func TestASenderReportsDeliveriesAgainToANewLeader(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.MB, coflow.GB)
	s.run(100 * time.Millisecond)
	s.hosts[1].Receiver.Confirm(s.now, s.hosts[1].finished[0])
	sender := s.hosts[0]
	for leaders := 1; leaders <= 2; leaders++ {
		s.run(acklog.SenderDelay + 2*Heartbeat)
		if len(sender.acks()) != leaders {
			t.Fatalf("%d leaders have been told %v", leaders, sender.acks())
		}
		sender.LeaderChanged(s.now)
	}
}

// The job's word ends the coflow just after a failover, and the receiver may have lost its disk.
func TestASendersAcknowledgementIsNotDelayedPastItsCoflowsEnd(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.MB, coflow.GB)
	s.run(20 * time.Millisecond)
	s.hosts[1].Receiver.Confirm(s.now, s.hosts[1].finished[0])
	s.run(time.Second)
	sender := s.hosts[0]
	sender.reports = nil
	sender.LeaderChanged(s.now)
	s.run(10 * ms)
	s.endCoflow(coflow.Complete)
	s.run(Heartbeat + ms)
	if got := sender.acks(); len(got) != 1 || got[0].Bytes != coflow.MB {
		t.Errorf("by its first report after the end, the sender has said %v", got)
	}
}

// On a path that loses messages each gap calls for a full report, and the receiver may be dead.
func TestFullReportsDoNotPutOffASendersAcknowledgement(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.MB, coflow.GB)
	s.run(20 * time.Millisecond)
	s.hosts[1].Receiver.Confirm(s.now, s.hosts[1].finished[0])
	sender := s.hosts[0]
	for range acklog.SenderDelay/(100*ms) + 2 {
		sender.LeaderChanged(s.now)
		s.run(100 * ms)
	}
	if len(sender.acks()) == 0 {
		t.Error("it has told no leader")
	}
}

// counted is the host's latest count, if it has only one coflow.
func (a *testHost) counted(side coflow.Side) (n coflow.Bytes) {
	for _, r := range a.reports {
		for _, u := range r.Coflows {
			n = u.Ports[side].Bytes
		}
	}
	return n
}

func TestBytesThatDieWithTheirAgentCountOnceAtEachEnd(t *testing.T) {
	const size = 10 * coflow.MB
	s := newTestNet(t, 2)
	out := s.flow(first, 0, 1, size, coflow.GB)
	sender := s.hosts[0]
	receiver := s.hosts[1]
	s.run(20 * time.Millisecond)
	held := receiver.got
	receiver.clogged = true
	s.run(2 * Heartbeat)
	if receiver.got != size || held == size {
		t.Errorf("%d bytes came, and the reader got %d", receiver.got, held)
	}

	s.breakLink(0, 1)
	receiver.start()
	receiver.clogged = false
	if _, err := receiver.Receiver.Attach(s.now, ticket, first, held, coflow.GB); err != nil {
		t.Fatal(err)
	}
	s.run(10 * time.Millisecond)
	sender.Sender.Supply(s.now, out, size, true)
	s.run(2 * Heartbeat)
	if sent, received := sender.marked(), receiver.marked(); sent != size || received != size || sender.counted(coflow.Egress) != size {
		t.Errorf("of %d bytes, %d count as sent and %d as received", size, sent, received)
	}
}

func TestAFlowsLastBytesAreReportedAtOnceAndOnlyOnce(t *testing.T) {
	for how, end := range map[string]func(*testHost, *Inbound){
		"confirmed": func(a *testHost, in *Inbound) { a.Receiver.Confirm(a.net.now, in) },
		"aborted":   func(a *testHost, in *Inbound) { a.Receiver.Abort(a.net.now, in, "") },
	} {
		s := newTestNet(t, 2)
		receiver := s.hosts[1]
		receiver.clogged = true
		s.flow(first, 0, 1, coflow.MB, coflow.GB)
		s.run(50 * time.Millisecond)
		end(receiver, receiver.finished[0])
		s.run(time.Millisecond)
		atOnce := receiver.marked()
		s.run(Heartbeat)
		if atOnce != coflow.MB || receiver.marked() != coflow.MB {
			t.Errorf("%s, %d bytes were counted, and then %d", how, atOnce, receiver.marked())
		}
	}
}

func TestACountThatMerelyGrowsIsReportedWithinAHeartbeat(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	receiver := s.hosts[1]
	for range 10 {
		delivered := receiver.got
		s.run(Heartbeat)
		if reported := min(receiver.marked(), receiver.counted(coflow.Ingress)); reported < delivered {
			t.Fatalf("%d bytes had come a heartbeat ago, and %d are reported", delivered, reported)
		}
	}
}

func TestOneCoflowsBacklogOfAcknowledgementsDelaysNoOther(t *testing.T) {
	s := newTestNet(t, 1)
	h := s.hosts[0]
	other := ticket
	for id := range coflow.FlowID(2 * acklog.PerReport) {
		h.Receiver.Reconfirm(s.now, ticket, coflow.FlowKey{Coflow: ticket.Coflow, Flow: id}, 1, 0)
	}
	other.Coflow++
	h.Receiver.Reconfirm(s.now, other, coflow.FlowKey{Coflow: other.Coflow, Flow: 1 << 40}, coflow.GB, 0)
	s.run(time.Millisecond)
	if len(h.reports) != 1 || !slices.Contains(h.acks(), wire.Acked{Coflow: other.Coflow, Flow: 1 << 40, Bytes: coflow.GB}) {
		t.Errorf("%d reports have left, and the first lacks the other coflow's flow", len(h.reports))
	}
}

func TestOnlyAnUnbrokenBacklogIsReportedAsWaiting(t *testing.T) {
	s := newTestNet(t, 2)
	waiting := func() (bySide [2]bool) {
		for side, a := range s.hosts {
			for _, r := range a.reports {
				for _, u := range r.Coflows {
					bySide[side] = u.Ports[side].Waiting
				}
			}
		}
		return bySide
	}
	out := s.flow(first, 0, 1, 0, coflow.GB)
	write := func(n coflow.Bytes) { s.hosts[0].Sender.Supply(s.now, out, out.ready+n, false) }
	for range 20 {
		write(port.Over(45 * time.Millisecond))
		s.run(50 * time.Millisecond)
		if waiting() != [2]bool{} {
			t.Fatalf("at %v, a writer that leaves gaps is reported as waiting: %v", s.now, waiting())
		}
	}
	write(port.Over(time.Second))
	s.run(longWait + 2*Heartbeat)
	if waiting() != [2]bool{true, true} {
		t.Errorf("a long backlog is reported as %v", waiting())
	}
}

func TestAYoungCoflowCostsOnlyItsAcknowledgementUnlessItMayBeWide(t *testing.T) {
	for width, extra := range map[uint32]int{2: 0, 0: 1} {
		s := newTestNet(t, 2)
		for _, a := range s.hosts {
			a.lease(func(l *wire.Lease) { l.Settings.Scale = 10 })
		}
		s.run(time.Millisecond)
		sender := s.hosts[0]
		receiver := s.hosts[1]
		sender.reports = nil
		receiver.reports = nil
		stated := ticket
		stated.Width = width
		out, _ := sender.Sender.Open(s.now, stated, first, 1, 0, "")
		sender.Sender.Supply(s.now, out, 10*coflow.MB, true) // which passes three thresholds
		in, _ := receiver.Receiver.Attach(s.now, stated, first, 0, coflow.GB)
		s.run(Heartbeat * 3 / 4)
		receiver.Receiver.Confirm(s.now, in)
		s.run(time.Millisecond)
		if len(sender.reports) != extra || len(receiver.reports) != 1+extra || !receiver.acknowledged() {
			t.Errorf("with a stated width of %d, the sender made %d reports and the receiver %d", width, len(sender.reports), len(receiver.reports))
		}
	}
}

func TestAHostReportsAConnectionAtOnceOnlyIfAnEndingMayWaitForThat(t *testing.T) {
	type step struct {
		event   string
		within  time.Duration // 0 if no report follows
		open    bool
		outcome coflow.Outcome
	}
	begin, told := step{event: "begin"}, step{"wait", wire.MaxReportGap, true, coflow.Clean}
	for name, c := range map[string]struct {
		gap   time.Duration
		steps []step
	}{
		"a short one":                  {0, []step{begin, {event: "end"}}},
		"one aloud":                    {0, []step{{"begin aloud", ms, true, coflow.Clean}, {"lose", ms, true, coflow.Lost}, {"end", ms, false, coflow.Lost}}},
		"one aloud in a large cluster": {Heartbeat, []step{{event: "begin aloud"}, told}},
		"a lost one":                   {0, []step{begin, {"lose", ms, true, coflow.Lost}, {"end", ms, false, coflow.Lost}}},
		"a long one":                   {0, []step{begin, told, {"end", ms, false, coflow.Clean}}},
		"a long one in a large cluster, sealed before its end": {Heartbeat, []step{begin, told, {event: "seal"}, {"end", ms, false, coflow.Clean}}},
		"a long one in a large cluster, sealed after its end":  {Heartbeat, []step{begin, told, {event: "end"}, {"seal", ms, false, coflow.Clean}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestNet(t, 1)
			a := s.hosts[0]
			cn := a.Connections
			s.run(ms)
			a.lease(func(l *wire.Lease) { l.ReportGap = c.gap })
			_ = cn.Hold(s.now, ticket)
			conn := cn.Open(s.now, ticket)
			for _, step := range c.steps {
				a.reports = nil
				switch step.event {
				case "begin":
					cn.Begin(s.now, conn)
				case "begin aloud":
					cn.BeginAloud(s.now, conn)
				case "lose":
					cn.Lose(s.now, ticket, "it was reset")
				case "end":
					cn.End(s.now, conn)
					cn.Release(s.now, ticket.Coflow)
				case "seal":
					a.lease(func(l *wire.Lease) {
						l.ReportGap, l.Sealed = c.gap, []wire.Sealed{{Coflow: ticket.Coflow, Seal: coflow.Seal{Tunnels: true}}}
					})
				}
				for end := s.now + max(step.within, ms); s.now < end && len(a.reports) == 0; {
					s.run(ms)
				}
				if step.within == 0 && len(a.reports) == 0 {
					continue
				}
				if step.within == 0 || len(a.reports) != 1 || len(a.reports[0].Tallies) != 1 {
					t.Fatalf("after %s, the reports %+v followed", step.event, a.reports)
				}
				if told := a.reports[0].Tallies[0]; told.Open != step.open || told.Outcome != step.outcome {
					t.Errorf("after %s the host has told %+v, want it open: %v, and %v", step.event, told, step.open, step.outcome)
				}
			}
		})
	}
}

func TestACoflowThatEndsBeforeItsFirstRowGetsALastOne(t *testing.T) {
	s := newTestNet(t, 2)
	s.run(Heartbeat)
	receiver := s.hosts[1]
	s.flow(first, 0, 1, 10*coflow.KB, coflow.GB)
	s.run(5 * ms)
	receiver.reports = nil
	receiver.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: coflow.Complete}} })
	s.run(3 * Heartbeat)
	var rows []wire.HostCoflow
	for _, r := range receiver.reports {
		rows = append(rows, r.LastRows...)
	}
	if len(rows) != 1 || rows[0].Coflow != first.Coflow || rows[0].Ports[coflow.Ingress].Bytes != 10*coflow.KB {
		t.Errorf("the last rows are %+v", rows)
	}
}

func TestAConnectionThatCameAndWentBetweenTwoReportsLeavesNoTally(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	s.run(ms)
	conn := a.Connections.Open(s.now, ticket)
	a.Connections.Begin(s.now, conn)
	a.Connections.End(s.now, conn)
	a.reports = nil
	s.run(Heartbeat)
	if len(a.reports) != 1 || len(a.reports[0].Tallies) > 0 || len(a.reports[0].Coflows) != 1 || a.reports[0].Coflows[0].Held {
		t.Errorf("the reports %+v followed", a.reports)
	}
}
