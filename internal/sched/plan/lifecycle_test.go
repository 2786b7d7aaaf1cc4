package plan

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// beat has some hosts report, with nothing to say, for a while.
func (l *term) beat(span time.Duration, hosts ...coflow.Host) {
	for end := l.now + span; l.now < end; l.pass(100 * time.Millisecond) {
		for _, h := range hosts {
			l.report(h, wire.Report{})
		}
		l.Saved(l.now, l.LastCheckpoint())
	}
}

func attempt(flow coflow.FlowID, number uint32, stage wire.Stage, receiver coflow.Host) wire.Report {
	return wire.Report{Acks: []wire.Acked{{Coflow: 1, Flow: flow, Attempt: number, Stage: stage, Receiver: receiver}}}
}

func TestHostsThatAreCutOffKeepTheirOpenTunnelsCoflowActive(t *testing.T) {
	sealed := func(t *testing.T) *term {
		l := newTerm(t, Progress{})
		l.report(0, receiving(1, 1))
		l.report(1, receivingOn(1, 1, 1))
		l.Seal(l.now, 1, noWord)
		l.beat(hostTimeout-time.Second, 2)
		l.want(coflow.Active, "")
		return l
	}
	t.Run("and they return", func(t *testing.T) {
		l := sealed(t)
		l.beat(time.Second, 0, 1, 2)
		l.Seal(l.now, 1, withWord)
		l.report(0, receiving(5, 0))
		l.want(coflow.Active, "")
		l.report(1, receivingOn(1, 5, 0))
		l.wantComplete(10)
	})
	t.Run("and they stay away", func(t *testing.T) {
		l := sealed(t)
		l.beat(3*time.Second, 2)
		l.want(coflow.Unverified, verdict.NoWord)
	})
}

func TestNoSilentHostHoldsUpTheWord(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, withWord)
	l.want(coflow.Complete, "")
}

func TestALateReportOfADeadAgentDoesNotCloseItsSuccessorsTunnels(t *testing.T) {
	l := newTerm(t, Progress{})
	l.incarnations[0] = 2
	l.report(0, receiving(1, 1))
	l.Seal(l.now, 1, noWord)
	l.beat(2*time.Second, 0)
	l.Hear(l.now, &wire.Report{Host: 0, Incarnation: 1, Seq: 1, Full: true})
	l.pass(wire.MaxReportGap)
	l.seq[0] = 0 // which makes the next report a full one
	again := receiving(1, 1)
	again.SentAt = time.Hour
	l.report(0, again)
	l.beat(2*housekeepingPeriod, 0)
	l.want(coflow.Active, "")
}

func TestSilenceFailsACoflowOnlyOnceItIsAbandoned(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(1, 1))
	for n := range coflow.Bytes(15 + DeadAfter/time.Minute) { // Another host sees it move for longer than it may idle.
		l.report(1, receiving(n, 0))
		l.beat(time.Minute, 1, 2)
	}
	l.beat(8*time.Minute+55*time.Second+sealGrace, 1, 2)
	l.want(coflow.Active, "")
	l.beat(7*time.Second, 1, 2)
	l.want(coflow.Failed, "host 0 took part, and has been silent")
}

func TestAHintedHostThatIsDeadFailsNothing(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}, Hosts: []coflow.Host{0, 2}, Idle: 10 * time.Minute})
	l.beat(9*time.Minute, 0)
	l.want(coflow.Active, "")
}

func TestALeaderThatWasPausedBlamesNobodyForIt(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(1, 1))
	l.now += time.Hour
	l.pass(5 * time.Second)
	l.want(coflow.Active, "")
	if !l.Host(l.now, 0).Contact {
		t.Error("the host was given up")
	}
}

func TestACoflowWaitsForARetryOfAFlowThatWasDelivered(t *testing.T) {
	for name, ending := range map[string]wire.Report{
		"on the same host":         attempt(0, 1, wire.Delivered, 1),
		"on another":               attempt(0, 1, wire.Delivered, 2),
		"that is given up":         attempt(0, 1, wire.Failed, 1),
		"that a third one follows": attempt(0, 2, wire.Delivered, 2),
	} {
		t.Run(name, func(t *testing.T) {
			old := newTerm(t, Progress{})
			old.report(1, ack(0, 1))
			old.report(1, attempt(0, 1, wire.Begun, 1))
			old.pass(shards * CheckpointPeriod)
			for _, l := range []*term{old, newTerm(t, old.saved)} { // A new leader waits too, before it hears from that host.
				l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(2)})
				l.report(0, ack(0, 1))
				l.report(0, ack(1, 0))
				l.pass(2 * ackGracePeriod)
				l.want(coflow.Active, "")
				l.report(2, ending)
				l.want(coflow.Complete, "")
			}
		})
	}
}

func TestARetryIsHeardBeforeTheDeliveriesInItsReport(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.report(1, wire.Report{Acks: append(ack(0, 1).Acks, attempt(0, 1, wire.Begun, 1).Acks...)})
	l.want(coflow.Active, "")
}

func TestARetryOutsideTheSealHoldsNothingUp(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(1, attempt(7, 1, wire.Begun, 1))
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.report(1, attempt(8, 1, wire.Begun, 1))
	l.report(1, ack(0, 1))
	l.want(coflow.Complete, "")
}

func TestRetriesComeOutAlikeInAnyOrderOfReportsAndCheckpoints(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		var live retries
		var saves []Progress
		var said [3][4][3]bool // by flow, attempt and stage
		for range rapid.IntRange(0, 12).Draw(rt, "reports") {
			flow := rapid.IntRange(0, 2).Draw(rt, "flow")
			number := rapid.Uint32Range(1, 3).Draw(rt, "attempt")
			stage := rapid.SampledFrom([]wire.Stage{wire.Begun, wire.Delivered, wire.Failed}).Draw(rt, "stage")
			live.note(recordOf(wire.Acked{Flow: coflow.FlowID(flow), Attempt: number, Stage: stage}))
			said[flow][number][stage] = true
			if rapid.Bool().Draw(rt, "save") {
				saves = append(saves, Progress{Retries: live.save()})
			}
		}
		var all Progress
		for _, save := range rapid.Permutation(append(saves, Progress{Retries: live.save()})).Draw(rt, "saves") {
			all.Merge(save)
		}
		var restored retries
		restored.restore(all.Retries)
		want := 0
		for _, attempts := range said {
			for n := len(attempts) - 1; n > 0 && !attempts[n][wire.Delivered]; n-- {
				if attempts[n][wire.Begun] && !attempts[n][wire.Failed] {
					want++
				}
			}
		}
		if live.running != want || restored.running != want {
			rt.Fatalf("%d run, and %d after a failover; want %d", live.running, restored.running, want)
		}
	})
}

func TestTunnelsToAnUnheardExitCountByWhatTheirEntranceSent(t *testing.T) {
	l := newTerm(t, Progress{})
	sent := wire.HostCoflow{Coflow: 1, Ports: [2]wire.PortCoflow{coflow.Egress: {Bytes: 7, Finished: 1}}}
	l.report(0, wire.Report{Coflows: []wire.HostCoflow{sent}, Marks: []wire.Watermark{{Coflow: 1, Flow: coflow.FirstTunnelFlow, Bytes: 7}}})
	l.Seal(l.now, 1, withWord)
	l.beat(300*time.Millisecond, 0)
	l.wantComplete(7)
}

func TestANewLeaderHearsTheExitsBeforeItCompletesTheirCoflow(t *testing.T) {
	inherited := func() *term {
		l := newTerm(t, Progress{})
		l.activeCoflow(1).inherited = true
		l.Seal(l.now, 1, withWord)
		l.beat(MaxSilence/2, 0, 2) // The entrance has restarted, and knows nothing.
		l.want(coflow.Active, "")
		return l
	}
	l := inherited()
	l.report(1, receiving(7, 0))
	l.wantComplete(7)

	l = inherited()
	l.beat(MaxSilence/2+reviewPeriod, 0, 2) // A host that stays silent holds the coflow up no longer than that.
	l.want(coflow.Complete, "")
}

func TestAttemptsAtAnUnheardReceiverCountByWhatTheirSenderSent(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	twice := wire.HostCoflow{Coflow: 1, Ports: [2]wire.PortCoflow{coflow.Egress: {Bytes: 14, Finished: 1}}}
	l.report(0, wire.Report{Coflows: []wire.HostCoflow{twice}, Marks: []wire.Watermark{{Coflow: 1, Bytes: 7}}, Acks: []wire.Acked{{Coflow: 1, Attempt: 1, Receiver: 1, Bytes: 7}}})
	l.wantComplete(14)
}

func TestABacklogAloneDoesNotKeepACoflowAlive(t *testing.T) {
	sending := wire.Report{Coflows: []wire.HostCoflow{{Coflow: 1, Ports: [2]wire.PortCoflow{coflow.Egress: {Open: 1, Backlogged: 1}}}}}
	for name, c := range map[string]struct {
		policy coflow.Policy
		living []coflow.Host
		want   coflow.State
	}{
		"a frozen receiver":                  {coflow.Default, []coflow.Host{0}, coflow.Failed},
		"a frozen receiver under a baseline": {coflow.AaloStrict, []coflow.Host{0}, coflow.Failed},
		"a frozen sender under a baseline":   {coflow.AaloStrict, []coflow.Host{1}, coflow.Failed},
		"starved by a baseline":              {coflow.AaloStrict, []coflow.Host{0, 1}, coflow.Active},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			settings := coflow.DefaultSettings()
			settings.Policy = c.policy
			l.Configure(0, Cluster{Settings: settings, Hosts: map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort}})
			l.report(0, sending)
			l.report(1, receiving(0, 1))
			l.beat(DeadAfter+2*time.Minute, c.living...)
			l.want(c.want, "")
		})
	}
}

func TestAttemptsAreToldApartInFull(t *testing.T) {
	for _, number := range []uint32{1 << 8, 1 << 16, 1 << 31} {
		l := newTerm(t, Progress{})
		l.report(1, attempt(0, number, wire.Delivered, 1))
		l.report(2, attempt(0, 0, wire.Delivered, 2))
		l.want(coflow.Active, "")
		l.report(2, attempt(0, number, wire.Delivered, 2))
		l.want(coflow.Failed, "received by both")
	}
}

func TestALaterAttemptWithTwoReceiversFailsItsCoflow(t *testing.T) {
	for _, attempts := range [][2]uint32{{0, 1}, {1, 0}} {
		l := newTerm(t, Progress{})
		l.report(1, attempt(0, attempts[0], wire.Delivered, 1))
		l.report(1, attempt(0, attempts[1], wire.Delivered, 1))
		l.report(0, attempt(0, attempts[1], wire.Delivered, 1)) // Its sender tells of it too.
		l.want(coflow.Active, "")
		l.report(2, attempt(0, attempts[1], wire.Delivered, 2))
		l.want(coflow.Failed, "received by both")
	}
}

func TestAFlowThatIsDeliveredAgainCountsOnceTowardsTheLimit(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(1, attempt(0, 0, wire.Delivered, 1))
	l.report(1, attempt(0, 1, wire.Delivered, 1))
	l.report(1, attempt(0, 2, wire.Delivered, 1))
	c := l.activeCoflow(1)
	if blocks := c.receivers.usedBlocks() + len(c.retries.byFlow); blocks != 2 {
		t.Errorf("one flow and its retries count as %d blocks", blocks)
	}
}

func TestACompletionThatIsProposedAgainHasTheLatestCount(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.SetOf([]coflow.FlowID{0})})
	l.report(1, ack(0, 1))
	l.wantComplete(flowSize)
	retry := ack(0, 1)
	retry.Acks[0].Attempt = 1
	l.report(1, retry)
	l.found = nil
	l.beat(2*time.Second, 0, 1, 2)
	l.wantComplete(2 * flowSize)
}

// C112. A term may end before a round of the shards has.
func TestAFullCheckpointHasEveryShard(t *testing.T) {
	l := newTerm(t, Progress{})
	report := wire.Report{Seq: 1, Full: true}
	for id := range coflow.ID(shards) {
		l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 10 + id, Weight: 1}})
		report.Marks = append(report.Marks, wire.Watermark{Coflow: 10 + id, Bytes: flowSize})
	}
	l.Hear(l.now, &report)
	if saved, heardAll := l.FullCheckpoint(); len(saved) != shards || heardAll {
		t.Errorf("%d of %d coflows are saved; with two hosts unheard, heardAll is %v", len(saved), shards, heardAll)
	}
}

func TestACoflowMayRetryAllOfItsFlows(t *testing.T) {
	const flows = 1_100_000
	l := newTerm(t, Progress{})
	var report wire.Report
	for flow := range coflow.FlowID(flows) {
		report.Acks = append(report.Acks, wire.Acked{Coflow: 1, Flow: flow, Attempt: 1, Receiver: 1})
	}
	l.report(1, report)
	l.want(coflow.Active, "")
}

func TestARetryIsOverOnceNoHostHasItsReader(t *testing.T) {
	for name, c := range map[string]struct {
		failOver, returns, named bool
		beating                  []coflow.Host
		want                     coflow.State
	}{
		"its agent has lost its disk":                   {beating: []coflow.Host{1}, want: coflow.Complete},
		"also after a failover":                         {failOver: true, beating: []coflow.Host{0, 1, 2}, want: coflow.Complete},
		"but not if the reader has returned":            {returns: true, beating: []coflow.Host{0, 1, 2}, want: coflow.Active},
		"its host is silent":                            {returns: true, beating: []coflow.Host{0, 2}, want: coflow.Complete},
		"another host is silent after a failover":       {failOver: true, beating: []coflow.Host{0, 1}, want: coflow.Complete},
		"but a named one is awaited from a silent host": {named: true, beating: []coflow.Host{0, 2}, want: coflow.Active},
		"also by a new leader":                          {named: true, failOver: true, beating: []coflow.Host{0, 1}, want: coflow.Active},
		"and from a host that has lost it":              {named: true, beating: []coflow.Host{0, 1, 2}, want: coflow.Active},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			waiting := wire.Report{Acks: []wire.Acked{{Coflow: 1, Attempt: 1, Stage: wire.Begun, Receiver: 1}, {Coflow: 1, Receiver: 2}}}
			l.report(1, waiting)
			if c.failOver {
				l = l.failOver()
			}
			seal := coflow.Seal{Flows: coflow.FirstFlows(1)}
			if c.named {
				seal = sealOfTheRetry
			}
			l.Seal(l.now, 1, seal)
			l.restart(1, wire.Report{})
			if c.returns {
				l.report(1, waiting)
			}
			l.beat(readerPatience/2, c.beating...)
			l.want(coflow.Active, "")
			l.beat(2*readerPatience, c.beating...)
			l.want(c.want, "")
		})
	}
}

// A73. The hosts of a flow may be lost with the leader, and only the log then knows that it arrived.
func TestAnAcknowledgementIsInTheNextCheckpoint(t *testing.T) {
	for name, c := range map[string]struct{ coflows, flows, want int }{
		"a few":          {coflows: shards, flows: 2, want: shards},
		"a crowd":        {coflows: shards * 100, flows: 1, want: 100 + (shards-1)*maxUrgentSaves},
		"wide ones wait": {coflows: shards, flows: maxUrgentRows + 1, want: 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			report := wire.Report{Seq: 1, Full: true}
			for id := range coflow.ID(c.coflows) {
				l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 10 + id, Weight: 1}})
				for flow := range coflow.FlowID(c.flows) {
					report.Acks = append(report.Acks, wire.Acked{Coflow: 10 + id, Flow: flow, Bytes: flowSize})
				}
			}
			l.Hear(l.now, &report)
			saved := l.Checkpoint()
			if len(saved) != c.want {
				t.Errorf("the next checkpoint has %d coflows, want %d", len(saved), c.want)
			}
			for range shards - 1 {
				saved = append(saved, l.Checkpoint()...)
			}
			if len(saved) != c.coflows {
				t.Errorf("a round of the shards has saved %d coflows, want each of %d once", len(saved), c.coflows)
			}
			for _, p := range saved {
				if p.Acked.Len() != uint64(c.flows) || p.Service() != coflow.Bytes(c.flows*flowSize) {
					t.Fatalf("coflow %d is saved with %d flows and %d bytes", p.Coflow, p.Acked.Len(), p.Service())
				}
			}
		})
	}
}

func TestAFailedAttemptEndsNoWaitForALowerOne(t *testing.T) {
	l := newTerm(t, Progress{})
	for _, r := range []wire.Report{ack(0, 1), attempt(0, 1, wire.Begun, 1), attempt(0, 2, wire.Begun, 2), attempt(0, 2, wire.Failed, 2)} {
		l.report(r.Acks[0].Receiver, r)
	}
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.want(coflow.Active, "")
}

// The leader hears only of attempt 2, which fails.
func TestAFailedAttemptDoesNotStandForANamedLowerOne(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(2, attempt(0, 2, wire.Begun, 2))
	l.report(2, attempt(0, 2, wire.Failed, 2))
	l = l.failOver()
	l.report(2, ack(0, 2))
	l.Seal(l.now, 1, sealOfTheRetry)
	l.beat(time.Minute, 0, 2)
	l.want(coflow.Active, "")
}

func TestAnEarlierReleasesRecordOfARetryStandsForNoDelivery(t *testing.T) {
	l := newTerm(t, Progress{Acked: coflow.FirstFlows(1), Retries: []Retry{{Over: 1}}})
	l.Seal(l.now, 1, sealOfTheRetry)
	l.beat(time.Minute, 0, 1, 2)
	l.want(coflow.Active, "")
	l.report(1, attempt(0, 1, wire.Delivered, 1))
	l.want(coflow.Complete, "")
}

// RC3.
func TestAFailureOnOneHostEndsARetryOnlyThere(t *testing.T) {
	l := newTerm(t, Progress{})
	for _, r := range []wire.Report{ack(0, 1), attempt(0, 1, wire.Begun, 2), attempt(0, 1, wire.Begun, 1), attempt(0, 1, wire.Failed, 1)} {
		l.report(r.Acks[0].Receiver, r)
	}
	l = l.failOver()
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.report(2, attempt(0, 1, wire.Begun, 2))
	l.beat(time.Minute, 0, 1, 2)
	l.want(coflow.Active, "")
	l.report(2, attempt(0, 1, wire.Failed, 2))
	l.want(coflow.Complete, "")
}

func TestAnAbortedRetryWhoseReadersHostHasDiedHoldsUpNoCoflow(t *testing.T) {
	l := newTerm(t, Progress{})
	abort := attempt(0, 1, wire.Failed, 2)
	abort.Acks[0].Unproved = true
	l.report(0, abort)
	l.report(2, attempt(0, 1, wire.Begun, 2))
	l.report(1, ack(0, 1))
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.beat(2*readerPatience, 0, 1, 2)
	l.want(coflow.Active, "")
	l.beat(2*readerPatience, 0, 1)
	l.want(coflow.Complete, "")
}

// VC1.
func TestNoCoflowWaitsForAReaderOnARemovedHost(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.report(2, attempt(0, 1, wire.Begun, 2))
	l.report(1, ack(0, 1))
	l.removeHost2(4)
	l.beat(2*housekeepingPeriod, 0, 1)
	l.want(coflow.Complete, "")
}

// The retry runs from host 1 to host 2, which are cut off. Host 0 has aborted a second writer of it.
func TestADuplicatesAbortEndsNoRetryWhoseHostsAreCutOff(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(1, ack(0, 1))
	l.report(2, attempt(0, 1, wire.Begun, 2))
	l.report(2, receivingOn(2, 1, 1))
	abort := attempt(0, 1, wire.Failed, 2)
	abort.Acks[0].Unproved = true
	l.report(0, abort)
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)}) // A named attempt would be awaited whatever the abort did.
	l.beat(readerPatience-time.Second, 0)
	l.want(coflow.Active, "")
}
