package pace

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAHostShedsCountsButNoHeartbeatForALeaderThatIsFarBehind(t *testing.T) {
	for backoff, want := range map[time.Duration]int{wire.SheddingBackoff - 1: 30, wire.SheddingBackoff: 10} {
		var p Pace
		p.Hear(&wire.Lease{ReportGap: wire.MaxReportGap, Backoff: backoff})
		now, counted := coflow.Time(time.Second), 0
		for range 30 {
			counts, next := p.Report(now, 0.5)
			if counts {
				counted++
			}
			if next <= now || next > now+wire.MaxReportGap {
				t.Fatalf("the report at %v is followed at %v", now, next)
			}
			now = next
		}
		if counted != want {
			t.Errorf("with a backoff of %v, %d of 30 heartbeats have counts; want %d", backoff, counted, want)
		}
	}
}

func TestCountsAreNeverOlderThanAHeartbeatHoweverOftenAHostReports(t *testing.T) {
	for _, every := range []time.Duration{time.Millisecond, 70 * time.Millisecond, time.Hour} {
		var pace Pace
		for now, countedAt := time.Second, time.Duration(0); now < 10*time.Second; {
			counts, next := pace.Report(now, float64(now%7)/7)
			if age := now - countedAt; countedAt > 0 && (age > Heartbeat || counts && age < Heartbeat*2/3) {
				t.Fatalf("with a change every %v, counts were %v old, and reported: %v", every, age, counts)
			}
			if counts {
				countedAt = now
			}
			now = min(now+every, next)
		}
	}
}

func TestOnlyOverloadHoldsUpAnUrgentReport(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ gap, backoff, change, urgent, beat time.Duration }{
		{0, 0, Gap, 0, Heartbeat},
		{60 * ms, 0, 60 * ms, 0, Heartbeat},
		{time.Hour, 48 * ms, wire.MaxReportGap, 48 * ms, wire.MaxReportGap},
	} {
		var pace Pace
		now := time.Second
		pace.Hear(&wire.Lease{ReportGap: c.gap, Backoff: c.backoff})
		_, beat := pace.Report(now, 0)
		got := [...]time.Duration{pace.Change(now, 0) - now, pace.Urgent(now) - now, beat - now}
		if want := [...]time.Duration{c.change, c.urgent, c.beat}; got != want {
			t.Errorf("with a gap of %v and a backoff of %v, a change, a completion and a heartbeat wait %v, want %v", c.gap, c.backoff, got, want)
		}
	}
}

func TestOnlyAnOldCoflowInALargeClusterWaitsToReportItsLastFlow(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ gap, age, want time.Duration }{
		{0, time.Minute, 0},
		{wire.MaxReportGap, 100 * ms, 0},
		{wire.MaxReportGap, 800 * ms, 50 * ms},
	} {
		var pace Pace
		pace.Hear(&wire.Lease{ReportGap: c.gap})
		if got := pace.Drained(time.Hour, c.age) - time.Hour; got != c.want {
			t.Errorf("with a gap of %v, a coflow of %v waits %v, want %v", c.gap, c.age, got, c.want)
		}
	}
}

func TestAnOldCoflowsChangeWaitsForAPartOfItsAgeUnlessTheClusterIsSmall(t *testing.T) {
	for _, c := range []struct{ gap, age, want time.Duration }{
		{Gap, time.Minute, Gap}, {2 * Gap, Heartbeat - 1, 2 * Gap}, {2 * Gap, Heartbeat, Heartbeat / 2},
	} {
		var pace Pace
		pace.Hear(&wire.Lease{ReportGap: c.gap})
		pace.Report(time.Hour, 0)
		if got := pace.Change(time.Hour, c.age) - time.Hour; got != c.want {
			t.Errorf("with a gap of %v, that of a coflow of %v waits %v, want %v", c.gap, c.age, got, c.want)
		}
	}
}

func TestAnAgentThatIsBehindReportsFewerChangesAndAllElse(t *testing.T) {
	const ms = time.Millisecond
	now := time.Hour
	timer := NewTimer(now)
	reportChanges := func(overdue time.Duration) (gap time.Duration) {
		for range 400 {
			now = timer.Due() + overdue
			timer.Begin(now, 0)
			timer.ReportChange(now, 0)
		}
		if timer.Due() > now+Heartbeat || timer.Urgent(now) != now {
			t.Errorf("%v behind, a heartbeat waits %v, and an urgent report %v", overdue, timer.Due()-now, timer.Urgent(now)-now)
		}
		return (timer.Change(now, 0) - now).Round(ms)
	}
	for _, c := range []struct {
		overdue, want time.Duration
		isBehind      bool
	}{{0, Gap, false}, {2 * ms, Gap, false}, {10 * ms, 80 * ms, true}, {time.Second, Heartbeat, true}, {0, Gap, false}} {
		if got := reportChanges(c.overdue); got != c.want || timer.IsBehind() != c.isBehind {
			t.Errorf("%v behind, changes wait %v, want %v; it counts as behind: %v", c.overdue, got, c.want, timer.IsBehind())
		}
	}
	now = timer.Due() + time.Second
	timer.Begin(now, 0)
	if timer.Change(now, 0) != now+Gap {
		t.Error("one stall has put it behind")
	}
}
