package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// agentAhead is by how much the agents' clocks are ahead of the leader's in these tests.
const agentAhead = time.Hour

// A renewalScene has one host, which has a lease from the start.
type renewalScene struct {
	reportsFor, answersFor, deafFor time.Duration
}

// play returns how many renewals there were, and when the lease first had less left than a failover needs.
func (s renewalScene) play(t *testing.T) (renewals int, shortAt coflow.Time) {
	var r Renewals
	var begins, deafAt coflow.Time
	life := coflow.DefaultSettings().Lease
	for now := coflow.Time(0); ; now += RenewalPeriod {
		if now%wire.MaxReportGap == 0 && now <= s.reportsFor {
			r.Hear(now, &wire.Report{SentAt: agentAhead + now})
			if now <= s.answersFor {
				r.NoteLease(now, &wire.Lease{Answers: agentAhead + now})
				begins = now
			}
		}
		if now < s.deafFor {
			deafAt = now
		}
		for _, renewal := range r.TakeDue(now, life, deafAt) {
			renewals++
			begins = renewal.From - agentAhead
		}
		if begins > now {
			t.Fatalf("at %v a lease counts from %v", now, begins)
		}
		if now-begins >= life/2 {
			return renewals, now
		}
	}
}

func TestRenewalsStandInForThePlannerOnlyWhileItIsBehind(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		renewalScene
		mostRenewals int
		from, until  coflow.Time // the lease runs short
	}{
		"the planner keeps up":           {renewalScene{reportsFor: 10 * s, answersFor: 10 * s}, 0, 11 * s, 11 * s},
		"it is behind":                   {renewalScene{reportsFor: 10 * s}, 25, 11 * s, 11 * s},
		"reports are left in the socket": {renewalScene{deafFor: 10 * s}, 20, 11 * s, 13 * s},
		"the planner has hung":           {renewalScene{reportsFor: time.Hour}, 75, 30 * s, 31 * s},
	} {
		if renewals, shortAt := c.play(t); renewals > c.mostRenewals || shortAt < c.from || shortAt > c.until {
			t.Errorf("%s: after %d renewals the lease ran short at %v", name, renewals, shortAt)
		}
	}
}

func TestAReportThatIsReadLateStillRenewsItsLease(t *testing.T) {
	const life = 2 * time.Second
	var r Renewals
	r.Hear(0, &wire.Report{SentAt: agentAhead})
	r.Hear(life, &wire.Report{SentAt: agentAhead + wire.Heartbeat})
	r.NoteLease(life, &wire.Lease{Answers: agentAhead + wire.Heartbeat})
	if got := r.TakeDue(life, life, 0); !slices.Equal(got, []Renewal{{From: wire.ClockAfter(agentAhead, life)}}) {
		t.Errorf("the renewals are %v", got)
	}
	if got := r.TakeDue(2*life, life, 0); got != nil {
		t.Errorf("a silent host has the renewals %v", got)
	}
}

func TestARestartedAgentIsRenewedByItsOwnClock(t *testing.T) {
	var r Renewals
	r.Hear(0, &wire.Report{Incarnation: 1, SentAt: agentAhead})
	r.Hear(1, &wire.Report{Incarnation: 2, SentAt: time.Minute})
	r.NoteLease(2, &wire.Lease{Incarnation: 1, Answers: agentAhead})
	if got := r.TakeDue(3, time.Second, 0); !slices.Equal(got, []Renewal{{0, 2, time.Minute}}) {
		t.Errorf("the renewals are %v", got)
	}
}
