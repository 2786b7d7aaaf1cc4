package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Each leader has a minute, and hears of a flow that is open and has one that is delivered.
func TestTheIdleTimeRunsOnAcrossFailovers(t *testing.T) {
	for name, c := range map[string]struct {
		stirsIn, sealedIn int    // the term just before which that happens
		terms             [2]int // the least and the most that it may last
	}{
		"nothing happens": {0, 0, [2]int{10, 14}},
		"a flow moves":    {8, 0, [2]int{18, 22}},
		"it is sealed":    {0, 8, [2]int{18, 22}},
	} {
		t.Run(name, func(t *testing.T) {
			var saved Progress
			for term := range c.terms[1] {
				l := newTerm(t, saved)
				l.activeCoflow(1).inherited = term > 0
				if term >= c.sealedIn {
					l.Seal(l.now, 1, coflow.Seal{Flows: coflow.SetOf([]coflow.FlowID{0, 1})})
				}
				report := receiving(flowSize, 1)
				report.Acks = ack(0, 1).Acks
				report.Coflows[0].StillFor = time.Duration(term) * time.Minute
				if term >= c.stirsIn {
					report.Coflows[0].StillFor -= time.Duration(c.stirsIn) * time.Minute
				}
				l.report(1, report)
				l.beat(time.Minute, 0, 1, 2)
				if len(l.found) > 0 {
					l.want(coflow.Failed, "abandoned")
					if term+1 < c.terms[0] {
						t.Fatalf("it was abandoned after only %d terms", term+1)
					}
					return
				}
				saved = l.saved
			}
			t.Fatalf("it is active after %d terms", c.terms[1])
		})
	}
}

func TestARowThatWaitsForItsTurnAbandonsNoCoflow(t *testing.T) {
	const idle = 2 * time.Second
	for waiting, endsAfter := range map[coflow.Tenant]time.Duration{0: idle + sealGrace + marksPatience, 1: idle + sealGrace} {
		l := newTerm(t, Progress{})
		l.activeCoflow(1).idle = idle
		l.report(1, receiving(7, 1))
		for len(l.found) == 0 && l.now < time.Minute {
			l.report(1, wire.Report{MoreAcks: []coflow.Tenant{waiting}})
			l.report(0, wire.Report{})
			l.report(2, wire.Report{})
		}
		l.want(coflow.Failed, "abandoned")
		if l.now < endsAfter || l.now > endsAfter+2*housekeepingPeriod {
			t.Errorf("while tenant %d waits, a coflow of tenant 0 is abandoned after %v, want %v", waiting, l.now, endsAfter)
		}
	}
}

// S43. The log stops for twice the time-out. The leader knows that once a checkpoint has waited for LateSave.
func TestTimeInWhichTheLogTakesNothingIsNotIdle(t *testing.T) {
	const idle = 2 * time.Minute
	for _, left := range []time.Duration{idle, 20 * time.Second, 15 * time.Second, 10 * time.Second} {
		l := newTerm(t, Progress{})
		l.activeCoflow(1).idle = idle
		l.removeAllHosts() // No silence then puts the time-out off.
		l.pass(idle - left)
		for saved := l.saved.Idle; l.saved.Idle == saved; {
			l.pass(CheckpointPeriod)
		}
		l.pass(LateSave)
		late := true
		l.config.SavesAreLate = func() bool { return late }
		l.pass(2 * idle)
		l.want(coflow.Active, "")
		late = false
		l.pass(left + sealGrace)
		l.want(coflow.Failed, "abandoned")
	}
}

// The log stops too late for any checkpoint to have waited for LateSave when the time-out ends.
func TestALogThatStopsJustBeforeTheIdleTimeOutAbandonsNoCoflow(t *testing.T) {
	const idle = 2 * time.Minute
	l := newTerm(t, Progress{})
	l.activeCoflow(1).idle = idle
	l.removeAllHosts()
	l.pass(idle - LateSave/2)
	l.want(coflow.Active, "")
	stopped := l.now
	l.config.SavesAreLate = func() bool { return l.now > stopped+LateSave }
	l.pass(idle)
	l.want(coflow.Active, "")
}
