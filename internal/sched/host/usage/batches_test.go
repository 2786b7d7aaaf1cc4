package usage

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// OG4
func TestADrainWaitsForItsBytesButNotForALaterTrickle(t *testing.T) {
	b := NewBook(7)
	for i, step := range []struct {
		next     uint64
		report   wire.Report
		confirms bool
	}{
		{1, wire.Report{Busy: 1}, false},
		{1, wire.Report{}, false},
		{2, wire.Report{}, false},
		{3, wire.Report{}, true},
		{3, wire.Report{}, true},
	} {
		b.Hear(&wire.Lease{UsedBy: 7, NextUsed: step.next})
		b.AddUsed(0, "trickle", 1)
		r := step.report
		r.Draining = true
		b.SettleDrain(&r, true)
		if r.Draining != step.confirms || r.UsedNumber != step.next {
			t.Errorf("report %d has batch %d, and confirms the drain: %t", i, r.UsedNumber, r.Draining)
		}
	}
}

// The first agent dies just after it has sent its empty first batch. The second bills some bytes, and hears no leader.
func TestBillsOutliveAnAgentThatSentOnlyItsFirstBatch(t *testing.T) {
	const earlier = 9
	first := NewBook(1)
	first.Restore(Saved{After: earlier})
	kept := first.Keep()
	first.Hear(&wire.Lease{UsedBy: earlier, NextUsed: 2})
	if first.Version() != kept.Version { // A kernel takes each version before the next report.
		kept = first.Keep()
	}
	var sent wire.Report
	first.TakeUsed(&sent)

	second := NewBook(2)
	second.RestoreKept(kept)
	second.AddUsed(0, "unheard", 1000)

	third := NewBook(3)
	third.RestoreKept(second.Keep())
	third.Hear(&wire.Lease{UsedBy: sent.UsedBy, NextUsed: sent.UsedNumber + 1})
	var r wire.Report
	third.TakeUsed(&r)
	if len(r.Used) != 1 || r.Used[0].Bytes != 1000 {
		t.Errorf("the report has %+v, and 1000 bytes are unbilled", r.Used)
	}
}
