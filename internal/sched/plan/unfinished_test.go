package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// newOlderTerm has a log of protocol 12.
func newOlderTerm(t *testing.T, saved Progress, inherited bool) *term {
	l := &term{t: t, saved: saved, Planner: New(0, Config{Term: 1, StateOf: func(coflow.ID) coflow.State { return coflow.Unknown }})}
	l.configureLog(true)
	l.record(Start{Host: 0}, Start{Host: 1}, Start{Host: 2})
	l.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Idle: time.Minute, Progress: saved, Turnover: 3, Inherited: inherited})
	return l
}

func (l *term) configureLog(isOlder bool) {
	hosts := map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort, 2: wholePort}
	l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings(), Hosts: hosts, LogIsOlder: isOlder})
}

// beatAsNewer is beat for agents of this release.
func (l *term) beatAsNewer(span time.Duration, hosts ...coflow.Host) {
	for end := l.now + span; l.now < end; l.pass(100 * time.Millisecond) {
		for _, h := range hosts {
			l.report(h, wire.Report{AsksFirst: true})
		}
	}
}

// AB5. Its ticket may be an older build's, which works on any host.
func TestASealBeforeTheUpgradeWaitsForAHostThatIsCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		inherited bool
		tickets   []bool // whether each works anywhere
		want      coflow.State
	}{
		"an earlier leader's ticket": {true, []bool{false}, coflow.Active},
		"an adopted ticket":          {false, nil, coflow.Active},
		"one that works anywhere":    {false, []bool{true, false}, coflow.Active},
		"one that lists its hosts":   {false, []bool{false}, coflow.Complete}, // OE1
	} {
		t.Run(name, func(t *testing.T) {
			for _, logIsOlder := range []bool{true, false} {
				l := newOlderTerm(t, Progress{}, c.inherited)
				for _, worksAnywhere := range c.tickets {
					l.Ticketed(l.now, 1, worksAnywhere)
				}
				l.configureLog(logIsOlder)
				l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}})
				l.beat(2*ackGracePeriod, 0)
				l.want(c.want, "")
				l.beat(2*time.Second, 0, 1, 2)
				l.want(coflow.Complete, "")
			}
		})
	}
}

func TestALaterLeaderAsksEveryHostOfOlderTickets(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}, Turnover: 3, Inherited: true, OlderTickets: true})
	l.Seal(l.now, 3, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{0}})
	l.beat(2*ackGracePeriod, 0)
	l.want(coflow.Active, "")
	l.beat(time.Second, 0, 1, 2)
	l.want(coflow.Complete, "")
}

// AB5. Host 2 is cut off, and may have begun a retry unasked.
func TestWhichSilentHostsHoldUpStreamsBeforeTheUpgrade(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*term)
		want   coflow.State
	}{
		"an older agent":                    {func(l *term) { l.beat(time.Second, 2) }, coflow.Active},
		"one that this leader never heard":  {func(*term) {}, coflow.Active},
		"one that has had no lease from it": {func(l *term) { l.report(2, wire.Report{AsksFirst: true}) }, coflow.Active},
		"a newer agent":                     {func(l *term) { l.beatAsNewer(time.Second, 2) }, coflow.Complete},
	} {
		t.Run(name, func(t *testing.T) {
			for _, release := range []func(*term){
				func(l *term) { l.beat(time.Second, 2) },
				func(l *term) { l.removeHost2(4) },
			} {
				l := newOlderTerm(t, Progress{}, false)
				c.before(l)
				l.configureLog(false)
				l.report(1, ack(0, 1))
				l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
				l.beatAsNewer(2*ackGracePeriod, 0, 1)
				l.want(c.want, "")
				release(l)
				l.beatAsNewer(time.Second, 0, 1)
				l.want(coflow.Complete, "")
			}
		})
	}
}

// The log has what an older leader makes of attempt 2's failure, or what a newer one does.
func TestAnOlderLogEndsNoWaitForALowerAttempt(t *testing.T) {
	for _, saved := range []Retry{{Begun: 2, Over: 2}, {Begun: 2}} {
		l := newOlderTerm(t, Progress{Retries: []Retry{saved}}, true)
		l.failAHigherAttempt()
		l.beatAsNewer(2*readerPatience, 0, 1, 2)
		l.want(coflow.Active, "")
		l.report(1, attempt(0, 1, wire.Delivered, 1))
		l.beatAsNewer(time.Second, 0, 1, 2)
		l.want(coflow.Complete, "")
	}
}

// VF4 and VF5. Attempt 2 has failed, or host 1 has answered an older leader. This leader follows `upgrade finish`.
func TestACoflowFromBeforeTheUpgradeKeepsItsRules(t *testing.T) {
	for name, c := range map[string]struct {
		saved Progress
		seal  coflow.Seal
		heard wire.Report // from host 1, which is silent otherwise
	}{
		"a lower attempt runs":   {Progress{Retries: []Retry{{Begun: 2, Over: 2}}}, coflow.Seal{Flows: coflow.FirstFlows(1)}, attempt(0, 1, wire.Begun, 1)},
		"one may run":            {Progress{Retries: []Retry{{Begun: 2}}}, coflow.Seal{Flows: coflow.FirstFlows(1)}, wire.Report{}},
		"an answer has no fence": {Progress{Tallies: []verdict.Record{{Host: 1, Answered: true, Version: 1}}}, coflow.Seal{Tunnels: true, Hosts: []coflow.Host{1}}, wire.Report{}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.End(1, coflow.Cancelled)
			l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Progress: c.saved, Turnover: 3, Inherited: true, OlderTickets: true})
			l.report(0, ack(0, 0))
			l.report(2, attempt(0, 2, wire.Failed, 2))
			if c.heard.Acks != nil {
				l.report(1, c.heard)
				l.beatAsNewer(time.Second, 1)
			}
			l.Seal(l.now, 1, c.seal)
			l.beatAsNewer(2*readerPatience, 0, 2)
			l.want(coflow.Active, "")
			l.report(1, attempt(0, 1, wire.Failed, 1))
			l.beatAsNewer(2*time.Second, 0, 1, 2)
			l.want(coflow.Complete, "")
		})
	}
}

// Host 2 may have been rolled back while it was cut off, and have begun a retry unasked.
func TestASilentHostThatWasUpgradedHoldsUpStreamsBeforeTheUpgrade(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "AB5", Symptom: "the coflow is complete"}) {
		return
	}
	l := newOlderTerm(t, Progress{}, false)
	l.beatAsNewer(time.Second, 0, 1, 2)
	l.beatAsNewer(10*time.Second, 0, 1)
	l.report(1, ack(0, 1))
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.beatAsNewer(time.Second, 0, 1)
	l.want(coflow.Active, "")
}
