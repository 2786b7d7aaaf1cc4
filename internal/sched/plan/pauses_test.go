package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// N100. The leader's machine is paused for a minute, so its clock stands still. Host 0 reboots after the coflow's registration.
func TestAPauseOfTheLeadersMachineHidesNoReboot(t *testing.T) {
	const pause = time.Minute
	for name, reports := range map[string][]wire.Report{
		"during the pause":            {{RecordsAge: pause}},
		"and is heard before it":      {{RecordsAge: time.Millisecond}},
		"and its agent then restarts": {{RecordsAge: pause}, {RecordsAge: pause, Ledger: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.SetFirstID(1)
			l.beat(time.Second, 0, 1, 2)
			for _, r := range reports {
				l.restart(0, r)
			}
			l.Seal(l.now, 1, ofHost0)
			l.beatSince(l.now-pause, time.Second, 0)
			l.want(coflow.Failed, forgotten)
			if from := l.leases[0].RecordsFrom; from != 0 {
				t.Errorf("the agent is told that its records cover coflow %d", from)
			}
			l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}, Idle: time.Minute})
			l.beatSince(-pause, time.Second, 0)
			if from := l.leases[0].RecordsFrom; from != 3 {
				t.Errorf("the agent is told of coflow %d, and not of the one after the pause", from)
			}
		})
	}
}

// The same, but this leader never heard the host before its reboot.
func TestAPauseOfTheLeadersMachineHidesNoRebootOfAnUnheardHost(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "N103", Symptom: "the coflow is complete"}) {
		return
	}
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, ofHost0)
	l.beatSince(l.now-time.Minute, time.Second, 0)
	l.want(coflow.Failed, forgotten)
}

// N102. The host rebooted a second after the registration, and its clock gains 400 ppm on the leader's for an hour.
func TestDriftHidesNoReboot(t *testing.T) {
	l := newTerm(t, Progress{})
	l.pass(time.Second)
	rebooted := l.now
	l.Seal(l.now, 1, ofHost0)
	l.now += time.Hour
	l.activeCoflow(1).idle = 2 * time.Hour
	l.beatSince(rebooted-time.Hour/2500, time.Second, 0)
	l.want(coflow.Failed, forgotten)
}

// N104. The leader cannot commit, so the host gets no lease, while its reports keep changing its terms.
func TestTheTermsOfAHostThatAwaitsItsFirstLeaseDoNotPileUp(t *testing.T) {
	l := newTerm(t, Progress{})
	l.join(0)
	l.logStalls = true
	h := l.hosts[0]
	for range 100 {
		(&update{to: h, terms: terms{CoflowTerms: wire.CoflowTerms{Coflow: 1, Factor: 1}}}).apply()
		l.report(0, wire.Report{Blank: true})
	}
	if len(h.terms) != 1 {
		t.Errorf("%d terms wait for one coflow", len(h.terms))
	}
}
