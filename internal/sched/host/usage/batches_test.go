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
