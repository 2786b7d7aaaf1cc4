package host

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

func TestSavedCountsAreHandedOnAndToldToEachLeader(t *testing.T) {
	s := newStage(t, 2)
	h := s.hosts[1]
	var want []wire.SavedCount
	for life := range uint64(keptCounts + 1) {
		h.config.Incarnation = life
		_, before := h.SaveAcks()
		size := coflow.Bytes(1000 + life)
		s.flow(numbered(coflow.FlowID(life)), 0, 1, size, coflow.GB)
		s.run(2 * Heartbeat)
		saved, version := h.SaveAcks()
		if version <= before {
			t.Fatalf("the version stayed at %d, so a new count would not be written", version)
		}
		want = append(want, wire.SavedCount{Coflow: first.Coflow, Incarnation: life, Received: size, Spent: size})
		want = want[max(len(want)-keptCounts, 0):]

		s.breakLink(0, 1)
		s.hosts[0].start()
		h.start()
		h.RecallAcks(s.now, saved)
		for range 2 {
			h.reports = nil
			h.LeaderChanged(s.now)
			s.run(Heartbeat)
			if got := h.reports[0].Counts; !slices.Equal(got, want) {
				t.Fatalf("a new leader is told %v, want %v", got, want)
			}
		}
	}
}
