package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

var (
	noWord    = coflow.Seal{Tunnels: true}
	withWord  = coflow.Seal{Tunnels: true, Received: true}
	reset     = coflow.Tally{Outcome: coflow.Lost, Cause: "a reset"}
	connected = wire.Report{Coflows: []wire.HostCoflow{{Coflow: 1}}, Tallies: []wire.CoflowTally{{Coflow: 1, Open: true}}}
)

// promptly is within how long a coflow with no word ends, if all hosts report.
const promptly = 2*wire.Heartbeat + 2*reviewPeriod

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
		{reset, noWord, coflow.Failed, "host 0 " + verdict.Break + " (a reset)"},
		{reset, withWord, coflow.Failed, "a reset"},
		{reset, coflow.Seal{}, coflow.Failed, "a reset"},
		{reset, coflow.Seal{Tunnels: true, AcceptBroken: true}, coflow.Unverified, "host 0 " + verdict.Doubt + ": a reset"},
		{reset, coflow.Seal{Tunnels: true, AcceptBroken: true, Received: true}, coflow.Complete, ""},
		{doubt, noWord, coflow.Unverified, "host 0 " + verdict.Doubt + ": a cut"},
		{doubt, withWord, coflow.Complete, ""},
		{coflow.Tally{}, noWord, coflow.Unverified, verdict.NoWord + ": seal with `received`"},
		{coflow.Tally{}, withWord, coflow.Complete, ""},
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

// U20 and D230.
func TestOnlyTheSealDecidesWhateverBefallsAHost(t *testing.T) {
	for name, fault := range map[string]func(*term){
		"nothing":              func(*term) {},
		"an entrance starts":   func(l *term) { l.report(0, connected); l.restart(0, wire.Report{}) },
		"a bystander starts":   func(l *term) { l.restart(2, wire.Report{}) },
		"an entrance leaves":   func(l *term) { l.report(2, connected); l.removeHost2(4) },
		"a bystander leaves":   func(l *term) { l.removeHost2(4) },
		"a backup is restored": func(l *term) { l.activeCoflow(1).revived = true; l.restart(0, wire.Report{}) },
	} {
		for _, c := range []struct {
			seal   coflow.Seal
			want   coflow.State
			reason string
		}{{noWord, coflow.Unverified, verdict.NoWord}, {withWord, coflow.Complete, ""}, {coflow.Seal{}, coflow.Complete, ""}} {
			for _, failsOver := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %+v, %v", name, c.seal, failsOver), func(t *testing.T) {
					l := newTerm(t, Progress{})
					if failsOver {
						l = l.failOver()
					}
					fault(l)
					l.Seal(l.now, 1, c.seal)
					l.beat(MaxSilence+promptly, 0, 1) // Host 2 is silent, if it is still there.
					l.want(c.want, c.reason)
				})
			}
		}
	}
}

func TestNoSealAsksAHost(t *testing.T) {
	leases := func(seal *coflow.Seal) (all uint64) {
		l := newTerm(t, Progress{})
		if seal != nil {
			l.Seal(l.now, 1, *seal)
		}
		for end := l.now + time.Second; l.now < end; l.pass(wire.Heartbeat / 4) {
			for h := range coflow.Host(3) {
				l.report(h, wire.Report{SentAt: 1 + l.now})
			}
		}
		for _, h := range l.sortedHosts {
			all += h.leases
		}
		return all
	}
	if sealed, unsealed := leases(&noWord), leases(nil); sealed != unsealed {
		t.Errorf("the leader sends %d leases, and %d with no seal", sealed, unsealed)
	}
}

func TestASealWithNoWordAwaitsEveryLiveHostsNextReport(t *testing.T) {
	for want, last := range map[coflow.State]wire.Report{coflow.Failed: tallied(reset), coflow.Unverified: {}} {
		l := newTerm(t, Progress{})
		l.beat(time.Second, 0, 1, 2)
		l.Seal(l.now, 1, noWord)
		l.report(2, wire.Report{}) // It left before the seal.
		l.beat(promptly, 0, 1)
		l.want(coflow.Active, "")
		l.report(2, last)
		l.pass(reviewPeriod)
		l.want(want, "")
	}
}

func TestASealWithNoWordWaitsWhileAConnectionMayYetBreak(t *testing.T) {
	for name, open := range map[string]wire.Report{"at its entrance": connected, "at its exit": receiving(1, 1)} {
		for want, last := range map[coflow.State]coflow.Tally{coflow.Failed: reset, coflow.Unverified: {}} {
			t.Run(fmt.Sprint(name, " ", want), func(t *testing.T) {
				l := newTerm(t, Progress{})
				l.report(0, open)
				l.Seal(l.now, 1, noWord)
				l.beat(time.Minute, 0, 1, 2)
				l.beat(hostTimeout/2, 1, 2) // Its host is cut off from the leader.
				l.want(coflow.Active, "")
				l.report(0, tallied(last))
				l.beat(promptly, 0, 1, 2)
				l.want(want, "")
			})
		}
	}
}

func TestTheWordWaitsForAnOpenConnectionsEnd(t *testing.T) {
	for want, last := range map[coflow.State]coflow.Tally{coflow.Failed: reset, coflow.Complete: {}} {
		for _, open := range []wire.Report{connected, receiving(1, 1)} {
			l := newTerm(t, Progress{})
			l.report(0, open)
			l.Seal(l.now, 1, withWord)
			l.beat(stillAfter-time.Second, 0, 1, 2)
			l.want(coflow.Active, "")
			l.report(0, tallied(last))
			l.want(want, "")
		}
	}
}

// E8 and K205.
func TestTheWordPassesAnOpenConnectionOnlyOnceItRestsAndIsRead(t *testing.T) {
	for name, c := range map[string]struct {
		rest   wire.Rest
		living []coflow.Host
		after  time.Duration
		want   coflow.State
		reason string
	}{
		"all is read":           {wire.Drained, everyHostOfTerm, stillAfter, coflow.Complete, ""},
		"bytes are unread":      {wire.Unread, everyHostOfTerm, 10 * time.Minute, coflow.Failed, "host 0 has not been seen to end, and may hold unread bytes"},
		"its host is silent":    {wire.Drained, []coflow.Host{1, 2}, witnessPatience, coflow.Unverified, "host 0 " + verdict.Silence},
		"its far end is silent": {wire.Drained, []coflow.Host{0, 2}, witnessPatience, coflow.Unverified, "host 1 " + verdict.Silence},
		"a bystander is silent": {wire.Drained, []coflow.Host{0, 1}, stillAfter, coflow.Complete, ""},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.report(0, connected)
			l.Seal(l.now, 1, withWord)
			for moved := range coflow.Bytes(20) {
				l.beat(time.Second, 0, 1, 2)
				l.report(0, receiving(1+moved, 1))
			}
			l.report(0, resting(c.rest, 1))
			l.beat(c.after-time.Second, c.living...)
			l.want(coflow.Active, "")
			l.beat(2*time.Second+promptly, c.living...)
			l.want(c.want, c.reason)
		})
	}
}

func TestACoflowIsSettledOnlyWithNothingOpenOrBroken(t *testing.T) {
	for name, c := range map[string]struct {
		reports []wire.Report
		want    bool
	}{
		"nothing is known":    {nil, true},
		"one is open":         {[]wire.Report{connected}, false},
		"a flow is open":      {[]wire.Report{receiving(1, 1)}, false},
		"it has ended":        {[]wire.Report{connected, tallied(coflow.Tally{})}, true},
		"it has broken":       {[]wire.Report{connected, tallied(reset)}, false},
		"nobody could see it": {[]wire.Report{tallied(coflow.Tally{Outcome: coflow.InDoubt})}, true},
	} {
		for _, provisional := range []bool{false, true} {
			l := newTerm(t, Progress{})
			if provisional {
				l.coflowShardOf(1).coflows.remove(1)
				l.active, l.config.Expects = nil, func(coflow.ID) bool { return true }
			}
			l.beat(promptly, 0, 1, 2)
			for _, r := range c.reports {
				l.report(0, r)
			}
			if got := l.IsSettled(l.now, 1); got != c.want {
				t.Errorf("%s, and provisional is %v: settled is %v", name, provisional, got)
			}
		}
	}
}

func TestANewLeaderHearsTheLiveHostsBeforeItTakesTheWord(t *testing.T) {
	l := newTerm(t, Progress{}).failOver()
	l.Seal(l.now, 1, withWord)
	l.beat(MaxSilence/2, 1, 2)
	if l.IsSettled(l.now, 1) {
		t.Error("the coflow is settled")
	}
	l.want(coflow.Active, "")
	l.report(0, tallied(reset))
	l.want(coflow.Failed, "a reset")
}

func TestAReportThatFollowsALostOneEndsNothing(t *testing.T) {
	for _, seal := range []coflow.Seal{noWord, withWord} {
		l := newTerm(t, Progress{})
		l.report(0, connected)
		l.Seal(l.now, 1, seal)
		l.beat(time.Second, 0)
		l.seq[0]++ // This one had the loss.
		l.report(0, wire.Report{Coflows: []wire.HostCoflow{{Coflow: 1}}})
		l.beat(2*housekeepingPeriod, 0)
		l.want(coflow.Active, "")
	}
}

func TestACallerThatNeverSealsLeavesNoSuccess(t *testing.T) {
	for want, told := range map[coflow.State]coflow.Tally{coflow.Unverified: {}, coflow.Failed: reset} {
		l := newTerm(t, Progress{})
		l.activeCoflow(1).idle = time.Minute
		l.report(0, tallied(told))
		l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Received: true, AcceptBroken: true, Partial: true})
		l.beat(time.Minute-time.Second, 0, 1, 2)
		l.want(coflow.Active, "")
		l.beat(3*time.Second, 0, 1, 2)
		l.want(want, "shares its name")
		if want == coflow.Unverified && !l.found[0].Unaccepted {
			t.Error("clients would take it for a success")
		}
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
