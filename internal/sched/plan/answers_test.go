package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var (
	ofHost0   = coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}}
	ofAll     = coflow.Seal{Tunnels: true}
	reset     = coflow.Tally{Outcome: coflow.Lost, Cause: "a reset"}
	connected = wire.Report{Coflows: []wire.HostCoflow{{Coflow: 1, Held: true}}, Tallies: []wire.CoflowTally{{Coflow: 1, Open: true}}}
)

const restarted = "has started or restarted"

// tallied is the report of a host whose connections have all ended.
func tallied(t coflow.Tally) wire.Report {
	return wire.Report{Coflows: []wire.HostCoflow{{Coflow: 1}}, Tallies: []wire.CoflowTally{{Coflow: 1, Tally: t}}}
}

// restart gives a host a new agent, whose first report is r.
func (l *term) restart(h coflow.Host, r wire.Report) {
	l.incarnations[h]++
	l.seq[h] = 0
	l.leases[h] = wire.Lease{}
	l.report(h, r)
}

// failOver returns the next leader's term, in which no host has reported.
func (l *term) failOver() *term {
	l.pass(shards * CheckpointPeriod)
	next := newTerm(l.t, l.saved)
	next.incarnations, next.starts = l.incarnations, l.starts
	for _, s := range l.starts {
		next.Started(s)
	}
	next.activeCoflow(1).inherited = true
	return next
}

// removeHost2 takes that host out of the cluster, at some point of the log.
func (l *term) removeHost2(at Turnover) {
	hosts := map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort}
	l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings(), Hosts: hosts, Removals: []Removal{{2, at}}})
}

func TestWhatAHostHasToldOutlivesItsLeader(t *testing.T) {
	doubt := coflow.Tally{Outcome: coflow.InDoubt, Cause: "a cut"}
	for _, c := range []struct {
		told   coflow.Tally
		seal   coflow.Seal
		want   coflow.State
		reason string
	}{
		{reset, ofAll, coflow.Failed, "a reset"},
		{reset, coflow.Seal{}, coflow.Failed, "a reset"},
		{reset, coflow.Seal{Tunnels: true, AcceptBroken: true}, coflow.Unverified, "a reset"},
		{reset, coflow.Seal{Tunnels: true, AcceptBroken: true, Received: true}, coflow.Complete, ""},
		{doubt, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{1}}, coflow.Unverified, "host 0 cannot show"},
		{doubt, coflow.Seal{}, coflow.Unverified, "a cut"},
		{coflow.Tally{}, coflow.Seal{}, coflow.Complete, ""},
	} {
		l := newTerm(t, Progress{})
		l.report(0, tallied(c.told))
		l.beat(2*time.Second, 0, 1, 2)
		l.want(coflow.Active, "")
		l = l.failOver() // No agent repeats it.
		l.Seal(l.now, 1, c.seal)
		l.beat(time.Second, 0, 1, 2)
		l.want(c.want, c.reason)
	}
}

func TestARestartTouchesOnlyTheSealsThatNeedItsHost(t *testing.T) {
	for name, c := range map[string]struct {
		told     wire.Report // by host 0
		restarts coflow.Host
		seal     coflow.Seal
		want     coflow.State
	}{
		"it is named":                 {wire.Report{}, 0, ofHost0, coflow.Unverified},
		"its connections had ended":   {tallied(coflow.Tally{}), 0, ofHost0, coflow.Unverified},
		"only another is named":       {tallied(coflow.Tally{}), 1, ofHost0, coflow.Complete},
		"it has told of a connection": {connected, 0, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{1}}, coflow.Unverified},
		"also to a seal of flows":     {connected, 0, coflow.Seal{}, coflow.Unverified},
		"it has carried only streams": {receiving(1, 1), 0, coflow.Seal{}, coflow.Complete},
		"none is named":               {wire.Report{}, 2, ofAll, coflow.Unverified},
		"the job vouches":             {connected, 0, coflow.Seal{Tunnels: true, Received: true}, coflow.Complete},
	} {
		for _, listening := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", leader listens=", listening), func(t *testing.T) {
				l := newTerm(t, Progress{})
				l.report(0, c.told)
				if !listening {
					l = l.failOver()
				}
				l.restart(c.restarts, wire.Report{})
				l.Seal(l.now, 1, c.seal)
				l.beat(time.Second, 0, 1, 2)
				l.want(c.want, map[coflow.State]string{coflow.Unverified: restarted}[c.want])
			})
		}
	}
}

// N103. By the leader's clock, which has stood still, the new agent is far older than the coflow.
func TestAPauseOfTheLeadersMachineHidesNoRebootOfAnUnheardHost(t *testing.T) {
	for _, logStalls := range []bool{false, true} {
		l := newTerm(t, Progress{})
		l.logStalls = logStalls
		l.Seal(l.now, 1, ofHost0)
		l.restart(0, wire.Report{Uptime: time.Minute})
		l.beat(time.Second, 0, 1, 2)
		l.want(coflow.Unverified, restarted)
	}
}

// N81 is the first of these.
func TestAnAgentAnswersOnlyForCoflowsThatFollowItInTheLog(t *testing.T) {
	for name, c := range map[string]struct {
		admission Admission
		want      coflow.State
	}{
		"one that follows":                   {Admission{Turnover: 4}, coflow.Complete},
		"one whose ticket came first":        {Admission{Turnover: 3}, coflow.Unverified},
		"one whose ticket was redeemed late": {Admission{}, coflow.Unverified},
		"one from before a restore":          {Admission{Turnover: 4, Revived: true}, coflow.Unverified},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.restart(0, wire.Report{})
			l = l.failOver()
			c.admission.Ticket = coflow.Ticket{Coflow: 3, Weight: 1}
			l.Admit(l.now, c.admission)
			l.Seal(l.now, 3, ofHost0)
			l.beat(time.Second, 0)
			l.want(c.want, "")
		})
	}
}

func TestOnlyTheWholeJobsWordCoversARestore(t *testing.T) {
	here := []coflow.Host{0}
	for want, seal := range map[coflow.State]coflow.Seal{
		coflow.Unverified: {Tunnels: true, Hosts: here, Vouched: here},
		coflow.Complete:   {Tunnels: true, Hosts: here, Received: true},
	} {
		l := newTerm(t, Progress{})
		l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}, Turnover: 4, Revived: true})
		l.Seal(l.now, 3, seal)
		l.beat(time.Second, 0)
		l.want(want, "")
	}
}

// D121.
func TestARevivedCoflowOfStreamsNeedsEveryHostsWord(t *testing.T) {
	for name, c := range map[string]struct {
		lastHost func(*term)
		want     coflow.State
	}{
		"it has had only streams": {func(l *term) { l.report(2, wire.Report{}) }, coflow.Complete},
		"it is silent":            {func(*term) {}, coflow.Unverified},
		"it has had connections":  {func(l *term) { l.report(2, wire.Report{HadConnections: true}) }, coflow.Unverified},
		"its agent has restarted": {func(l *term) { l.incarnations[2] = 1; l.report(2, wire.Report{}) }, coflow.Unverified},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}, Turnover: 3, Revived: true})
			l.Seal(l.now, 3, coflow.Seal{})
			l.beat(2*ackGracePeriod, 0, 1)
			l.want(coflow.Active, "")
			for l.now < 2*revivedPatience {
				c.lastHost(l)
				l.beat(Period, 0, 1)
			}
			l.want(c.want, "")
		})
	}
}

// K61.
func TestATicketForAnyHostNeedsEveryHostsWordOrTheJobs(t *testing.T) {
	for want, received := range map[coflow.State]bool{coflow.Active: false, coflow.Complete: true} {
		l := newTerm(t, Progress{})
		l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0, coflow.AnyHost}, Received: received})
		l.beat(time.Minute, 0, 1)
		l.want(want, "")
		l.beat(time.Second, 0, 1, 2)
		l.want(coflow.Complete, "")
	}
}

func TestAStartIsProposedOnceUnlessItIsLost(t *testing.T) {
	l := newTerm(t, Progress{})
	l.logStalls = true
	l.pass(Period)
	l.restart(0, wire.Report{})
	start := []Start{{Host: 0, Incarnation: 1}}
	expect := func(span time.Duration, want []Start) {
		t.Helper()
		l.beat(span, 0, 1)
		if got := l.Starts(); !slices.Equal(got, want) {
			t.Errorf("the leader proposes %v, want %v", got, want)
		}
	}
	expect(0, start)
	expect(housekeepingPeriod/2, nil)
	expect(housekeepingPeriod, start)
	l.record(start...)
	expect(2*housekeepingPeriod, nil)
}

func TestADeadAgentsLateReportIsNoAnswer(t *testing.T) {
	for _, sentAt := range []coflow.Time{0, time.Hour} {
		l := newTerm(t, Progress{})
		l.logStalls = true
		l.Seal(l.now, 1, ofHost0)
		l.restart(0, connected)
		l.beat(time.Second, 0)
		l.Hear(l.now, &wire.Report{Host: 0, Seq: 1, Full: true, SentAt: sentAt})
		l.pass(2 * housekeepingPeriod)
		l.want(coflow.Active, "")
	}
}

func TestAReplacedAgentStartsAgainOnlyByALaterReport(t *testing.T) {
	for sentAt, want := range map[coflow.Time][]Start{61 * time.Second: nil, 63 * time.Second: {{Host: 0, Incarnation: 1}}} {
		l := newTerm(t, Progress{})
		l.restart(0, wire.Report{SentAt: 60 * time.Second})
		l.pass(2 * time.Second)
		l.restart(0, wire.Report{})
		l.Hear(l.now, &wire.Report{Host: 0, Incarnation: 1, Seq: 2, SentAt: sentAt})
		if got := l.Starts(); !slices.Equal(got, want) {
			t.Errorf("after a report of %v the leader proposes %v, want %v", sentAt, got, want)
		}
	}
}

func TestAReportThatFollowsALostOneIsNoAnswer(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, connected)
	l.Seal(l.now, 1, ofHost0)
	l.beat(time.Second, 0)
	l.seq[0]++ // This one had the loss.
	l.report(0, wire.Report{Coflows: []wire.HostCoflow{{Coflow: 1}}})
	l.beat(2*housekeepingPeriod, 0)
	l.want(coflow.Active, "")
}

// The host is back before the leader has next kept house.
func TestAnAnswerStandsThoughItsAgentRestarts(t *testing.T) {
	for name, c := range map[string]struct {
		last    wire.Report
		answers bool
		want    coflow.State
	}{
		"it had nothing open":     {answers: true, want: coflow.Complete},
		"it had not answered":     {want: coflow.Unverified},
		"it had a flow open":      {receiving(1, 1), true, coflow.Unverified},
		"it still took tunnels":   {wire.Report{Coflows: connected.Coflows}, true, coflow.Unverified},
		"it had orders unread":    {wire.Report{Unread: wire.Fence{Seq: 1}}, true, coflow.Unverified},
		"a connection was in use": {connected, true, coflow.Unverified},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.pass(100 * time.Millisecond)
			l.Seal(l.now, 1, ofAll)
			for i := 0; c.answers && i < 3; i++ {
				l.report(0, c.last)
				l.pass(50 * time.Millisecond)
			}
			l.restart(0, wire.Report{})
			l.beat(2*ackGracePeriod, 0, 1, 2)
			l.want(c.want, "")
		})
	}
}

func TestAConnectionThatOpensAfterAnAnswerVoidsIt(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, ofAll)
	l.beat(2*housekeepingPeriod, 0)
	l.report(0, connected)
	l = l.failOver()
	l.Seal(l.now, 1, ofAll)
	l.restart(0, wire.Report{})
	l.beat(time.Second, 0, 1, 2)
	l.want(coflow.Unverified, restarted)
}

func TestARemovalFailsNothingAndHoldsNothingUp(t *testing.T) {
	for name, c := range map[string]struct {
		seal coflow.Seal
		at   Turnover
		want coflow.State
	}{
		"the seal names the host": {coflow.Seal{Tunnels: true, Hosts: []coflow.Host{1, 2}}, 4, coflow.Unverified},
		"it names another":        {ofHost0, 4, coflow.Complete},
		"it names none":           {ofAll, 4, coflow.Unverified},
		"the coflow is younger":   {ofAll, 3, coflow.Complete},
		"the job vouches":         {coflow.Seal{Tunnels: true, Received: true}, 4, coflow.Complete},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.removeHost2(c.at)
			l.Seal(l.now, 1, c.seal)
			l.beat(time.Second, 0, 1)
			l.want(c.want, map[coflow.State]string{coflow.Unverified: "was removed"}[c.want])
		})
	}
}

func TestALaterLeaderKnowsWhetherARemovedHostHadAnswered(t *testing.T) {
	for want, answering := range map[coflow.State][]coflow.Host{coflow.Complete: {0, 2}, coflow.Unverified: {0}} {
		l := newTerm(t, Progress{})
		l.Seal(l.now, 1, ofAll)
		l.beat(housekeepingPeriod/2, answering...)
		l.removeHost2(4)
		l = l.failOver()
		l.removeHost2(4)
		l.Seal(l.now, 1, ofAll)
		l.beat(time.Second, 0, 1)
		l.want(want, "")
	}
}

func TestAHostThatIsVouchedForIsAwaitedOnlyWhileItReports(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, connected)
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Received: true})
	l.beat(time.Minute, 0, 1, 2)
	l.want(coflow.Active, "")
	l.beat(MaxSilence+2*housekeepingPeriod, 1, 2)
	l.want(coflow.Complete, "")
}

func TestANewLeaderAwaitsOnlyTheHostsThatHadSomethingOpen(t *testing.T) {
	for _, seal := range []coflow.Seal{{Tunnels: true}, {Tunnels: true, Hosts: []coflow.Host{0, 1, 2}}} {
		l := newTerm(t, Progress{})
		l.report(0, receiving(1, 1))
		l.Seal(l.now, 1, seal)
		l.beat(2*housekeepingPeriod, 0, 1, 2)
		l = l.failOver()
		l.Seal(l.now, 1, seal)
		l.beat(2*ackGracePeriod, 1)
		l.want(coflow.Active, "")
		l.beat(time.Second, 0)
		l.want(coflow.Complete, "")
	}
}

func TestASealWaitsForTheOrdersThatCameBeforeItsLease(t *testing.T) {
	l := newTerm(t, Progress{})
	l.beat(time.Second, 0, 1, 2)
	l.Seal(l.now, 1, ofHost0)
	delay := func(unread func() wire.Fence) {
		for range 30 {
			l.report(0, wire.Report{Unread: unread()})
			l.pass(100 * time.Millisecond)
		}
	}
	next := func() wire.Fence { return l.fence(l.hosts[0].leases + 1) }
	first := next()
	delay(func() wire.Fence { return first })
	l.want(coflow.Active, "")
	delay(next) // There is always a delay, but each one ends.
	l.want(coflow.Complete, "")
}

func TestNoCheckpointExcusesAHostWhoseOrdersWait(t *testing.T) {
	l := newTerm(t, Progress{})
	l.beat(time.Second, 0, 1, 2)
	l.Seal(l.now, 1, ofHost0)
	for unread, end := l.fence(l.hosts[0].leases+1), l.now+3*time.Second; l.now < end; l.pass(100 * time.Millisecond) {
		l.report(0, wire.Report{Unread: unread})
	}
	l.seq[0]++ // The report that held the coflow open is lost.
	l.beat(time.Second, 0)
	l.want(coflow.Active, "")
	l = l.failOver()
	l.Seal(l.now, 1, ofHost0)
	l.beat(5*time.Second, 1, 2)
	l.want(coflow.Active, "")
	l.beat(time.Second, 0)
	l.want(coflow.Complete, "")
}

// RC2.
func TestNeitherOfTwoLivingAgentsAnswersForTheirHost(t *testing.T) {
	for want, reports := range map[coflow.State][]uint64{coflow.Complete: {1, 2, 1}, coflow.Unverified: {1, 2, 1, 2}} {
		l := newTerm(t, Progress{})
		for _, incarnation := range reports {
			l.pass(time.Second)
			l.incarnations[0], l.seq[0] = incarnation, 0
			l.report(0, wire.Report{SentAt: l.now})
		}
		l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}, Turnover: l.lastTurnover()})
		l.Seal(l.now, 3, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}})
		l.beat(time.Second, 0)
		l.want(want, "")
	}
}

func TestABystandersRestartLeavesNoCoflowUnverified(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U20", Symptom: "the coflow is unverified"}) {
		return
	}
	l := newTerm(t, Progress{})
	l.beat(time.Second, 0, 1, 2)
	l.restart(2, wire.Report{})
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
	l.beat(time.Second, 0, 1, 2)
	l.want(coflow.Complete, "")
}

// RC4. Host 1 is dead, and host 2 has restarted.
func TestARedemptionFreesASealedCoflowFromBystanders(t *testing.T) {
	for want, redeemed := range map[coflow.State]bool{coflow.Complete: true, coflow.Unverified: false} {
		l := newTerm(t, Progress{})
		adopted := Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}, Turnover: 3, Idle: time.Minute, AssumesAnyHost: true}
		l.Admit(l.now, adopted)
		l.restart(2, wire.Report{})
		l.Seal(l.now, 3, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0, coflow.AnyHost}})
		l.beat(10*time.Second, 0, 2)
		l.want(coflow.Active, "")
		if redeemed {
			adopted.AssumesAnyHost = false
			l.Admit(l.now, adopted)
			l.Seal(l.now, 3, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}})
		}
		l.beat(time.Minute, 0, 2)
		l.want(want, "")
	}
}
