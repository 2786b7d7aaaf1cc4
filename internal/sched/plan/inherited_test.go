package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func succeeding(t *testing.T, last Predecessor) *term {
	l := newTerm(t, Progress{})
	l.config.Term, l.config.Predecessor = last.Term+1, last
	return l
}

// C132 and U8. Host 2 is silent.
func TestANewLeaderWaitsForASilentHostUnlessItKnowsThatCountsWereCurrent(t *testing.T) {
	current, lagged := wire.Report{CountsTerm: 5}, wire.Report{CountsTerm: 5, CountsLagged: true}
	old := wire.Report{CountsTerm: 5, Floor: true}
	last := Predecessor{Term: 5, ListedAbsent: true}
	for name, story := range map[string]struct {
		last  Predecessor
		words [2]wire.Report
		waits bool
	}{
		"they were current":            {last, [2]wire.Report{current, {}}, false},
		"one knows that they lagged":   {last, [2]wire.Report{current, lagged}, true},
		"nobody knows":                 {last, [2]wire.Report{}, true},
		"VC4: an older leader lagged":  {last, [2]wire.Report{{CountsTerm: 4, CountsLagged: true}, {}}, true},
		"the last made up for that":    {last, [2]wire.Report{{CountsTerm: 4, CountsLagged: true}, current}, false},
		"VC2: an absent host's word":   {Predecessor{5, true, []coflow.Host{0}, Owed{}}, [2]wire.Report{current, {}}, true},
		"one host's old word":          {last, [2]wire.Report{old, {}}, true},
		"most hosts' old words":        {last, [2]wire.Report{old, old}, false},
		"only an older leader said so": {last, [2]wire.Report{{CountsTerm: 4}, {}}, true},
		"it had left before":           {Predecessor{5, true, []coflow.Host{2}, Owed{}}, [2]wire.Report{lagged, lagged}, false},
		"it may have come back":        {Predecessor{5, true, []coflow.Host{2}, Owed{}}, [2]wire.Report{lagged, {CountsTerm: 5, CountsLagged: true, HostReturned: true}}, true},
		"a lag before the upgrade":     {Predecessor{Term: 5}, [2]wire.Report{lagged, {}}, true},
		"a backup":                     {Predecessor{Term: 5}, [2]wire.Report{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := succeeding(t, story.last)
			l.report(0, story.words[0])
			l.report(1, story.words[1])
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
	l := succeeding(t, Predecessor{Term: 5, ListedAbsent: true})
	l.report(0, wire.Report{CountsTerm: 5, CountsLagged: true})
	l.report(1, wire.Report{})
	l.restart(2, wire.Report{})
	if now, later := l.Gaps(l.now), l.Gaps(l.now+peersTellWithin); len(now.Hosts) != 1 || len(later.Hosts) != 0 {
		t.Errorf("it lacks %+v, and later %+v", now, later)
	}
}

// N33. A full report has only as many watermarks as their tenant's rate allows.
func TestANewLeaderWaitsForTheMarksThatAFirstReportLeftOut(t *testing.T) {
	l := succeeding(t, Predecessor{Term: 5})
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

func TestAHostIsAbsentOnlyOnceAllThatItToldIsSaved(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(1, wire.Report{})
	l.beat(2*absentAfter, 0)
	if absent := l.Absent(l.now, time.Second, []coflow.Host{0, 2}); !slices.Equal(absent, []coflow.Host{2}) {
		t.Errorf("while the log lags, %v are absent", absent)
	}
	if absent := l.Absent(l.now, l.now, nil); !slices.Equal(absent, []coflow.Host{1, 2}) {
		t.Errorf("%v are absent", absent)
	}
}

// Host 0 was cut off just before the lag began, and its lease still runs. Those that heard the warning are silent.
func TestANewLeaderWaitsThoughItsOnlyWitnessHasMissedTheLag(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "C132", Symptom: "it waits for nobody"}) {
		return
	}
	l := succeeding(t, Predecessor{Term: 5, ListedAbsent: true})
	l.report(0, wire.Report{CountsTerm: 5})
	if len(l.Gaps(l.now).Hosts) == 0 {
		t.Error("it waits for nobody")
	}
}

func TestAFollowerIsAWitnessIfAllHostsHaveDiedWithItsLeader(t *testing.T) {
	for name, story := range map[string]struct {
		term    uint64
		word    Word
		age     time.Duration
		awaited int
	}{
		"the counts were current":      {5, CountsCurrent, time.Second, 0},
		"it has long been cut off":     {5, CountsCurrent, wordLife, 2},
		"an older leader said so":      {4, CountsCurrent, time.Second, 2},
		"they lagged":                  {5, CountsLag, time.Second, 2},
		"an absent host had come back": {5, CountsLagAndHostReturned, time.Hour, 3},
		"it has restarted":             {0, 0, time.Hour, 2},
	} {
		l := succeeding(t, Predecessor{Term: 5, ListedAbsent: true, Absent: []coflow.Host{2}})
		l.HearLastLeader(story.term, story.word, story.age)
		if hosts := l.Gaps(l.now).Hosts; len(hosts) != story.awaited {
			t.Errorf("%s: it waits for %v", name, hosts)
		}
	}
}
