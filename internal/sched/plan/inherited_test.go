package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func succeeding(t *testing.T, last Predecessor) *term {
	l := newTerm(t, Progress{})
	l.config.Predecessor = last
	return l
}

// C132 and U8. Host 2 is silent. The others' reports have no say in whether it is waited for.
func TestANewLeaderWaitsForASilentHostUnlessItKnowsThatCountsWereCurrent(t *testing.T) {
	for name, story := range map[string]struct {
		last  Predecessor
		waits bool
	}{
		"they were current":            {Predecessor{Vouched: true}, false},
		"they lagged, or nobody knows": {Predecessor{}, true},
		"the last waited for it too":   {Predecessor{Vouched: true, Owed: Owed{By: []coflow.Host{1, 2}}}, true},
		"the last waited for another":  {Predecessor{Vouched: true, Owed: Owed{By: []coflow.Host{1}}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := succeeding(t, story.last)
			l.report(0, wire.Report{})
			l.report(1, wire.Report{})
			for _, after := range []time.Duration{0, time.Hour} {
				if hosts := l.Gaps(l.now + after).Hosts; slices.Equal(hosts, []coflow.Host{2}) != story.waits || len(hosts) > 1 {
					t.Errorf("after %v it waits for %v", after, hosts)
				}
			}
			l.removeHost2(4)
			if hosts := l.Gaps(l.now).Hosts; len(hosts) > 0 {
				t.Errorf("it waits for %v after their removal", hosts)
			}
		})
	}
}

func TestANewLeaderGivesTheRestartedAgentsPeersTime(t *testing.T) {
	l := succeeding(t, Predecessor{})
	l.report(0, wire.Report{})
	l.report(1, wire.Report{})
	l.restart(2, wire.Report{})
	if now, later := l.Gaps(l.now), l.Gaps(l.now+peersTellWithin); len(now.Hosts) != 1 || len(later.Hosts) != 0 {
		t.Errorf("it lacks %+v, and later %+v", now, later)
	}
}

// N33. A full report has only as many watermarks as their tenant's rate allows.
func TestANewLeaderWaitsForTheMarksThatAFirstReportLeftOut(t *testing.T) {
	l := succeeding(t, Predecessor{Vouched: true})
	for _, step := range []struct{ more, lacks []coflow.Tenant }{
		{[]coflow.Tenant{7, 8}, []coflow.Tenant{7, 8}},
		{[]coflow.Tenant{8, 9}, []coflow.Tenant{8}},
		{[]coflow.Tenant{7}, nil},
	} {
		l.report(0, wire.Report{MoreAcks: step.more})
		if lacks := l.Gaps(l.now).Tenants; !slices.Equal(lacks, step.lacks) {
			t.Errorf("it lacks counts of tenants %v, want %v", lacks, step.lacks)
		}
	}
}

// N111. The tenant has more to tell than its rate allows, for as long as it likes.
func TestALeaderInDoubtNeverGivesUpOnATenantWhoseReportsLag(t *testing.T) {
	for _, vouched := range []bool{false, true} {
		l := succeeding(t, Predecessor{Vouched: vouched})
		l.report(0, wire.Report{MoreAcks: []coflow.Tenant{7}})
		if lacks := l.Gaps(l.now + time.Hour).Tenants; slices.Contains(lacks, 7) == vouched {
			t.Errorf("the last leader vouched: %v. After an hour this one lacks the counts of tenants %v", vouched, lacks)
		}
	}
}

// No later leader would wait for such a host, so it must not be in contact with this one.
func TestAHostGetsNoLeaseUntilTheLogHasItsFirstStart(t *testing.T) {
	l := newTerm(t, Progress{})
	l.hosts[2].recorded, l.logStalls = Start{}, true
	l.report(2, wire.Report{})
	l.pass(time.Second / 2)
	if l.leases[2].Fence.Seq != 0 || slices.Contains(l.Gaps(l.now).Hosts, 2) {
		t.Fatalf("it has the lease %+v, and the leader lacks %+v", l.leases[2].Fence, l.Gaps(l.now))
	}
	l.record(l.Starts()...)
	l.pass(Period)
	if l.leases[2].Fence.Seq == 0 {
		t.Error("its start is in the log, and it has no lease")
	}
}

// The leader's readers fall ever further behind, though a report comes in every heartbeat and none waits for the planner.
func TestCountsAreAsOldAsTheirReportsHoweverLatelyThoseWereRead(t *testing.T) {
	l := newTerm(t, Progress{})
	l.pass(time.Second)
	l.report(0, wire.Report{SentAt: l.now})
	madeAt, named := l.now, l.leases[0]
	for range 10 {
		madeAt += wire.Heartbeat / 2
		l.pass(wire.Heartbeat)
		l.leases[0] = named
		l.report(0, wire.Report{SentAt: madeAt, LeaseAge: madeAt - named.Answers})
		if upTo := l.CountedUpTo(l.now); upTo > madeAt || upTo < madeAt-wire.Heartbeat/4 {
			t.Fatalf("at %v the last report is from %v, and the leader claims all bytes up to %v", l.now, madeAt, upTo)
		}
	}
	before := l.CountedUpTo(l.now)
	l.report(0, wire.Report{SentAt: l.now, LacksGrowth: true})
	if upTo := l.CountedUpTo(l.now); upTo != before {
		t.Errorf("a report without counts has moved them from %v to %v", before, upTo)
	}
}
