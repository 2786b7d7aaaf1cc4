//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// A leader that hands over goes on answering until its heir stands, and what it has answered may be lost with it.
func TestTheRecordShowsWhenAHandoverHasEnded(t *testing.T) {
	t.Parallel()
	s := newScript(t, scriptSettings(0.1), testbed{3, 100 * coflow.Mbps, mixedWeights, []round{{length: 5 * time.Second}}})
	s.schedule(fault.Fault{Kind: fault.CutLeaderAgents, Start: time.Second, Length: 8 * time.Second}, s.sim.machines)
	var first *leader
	var ledAt coflow.Time
	s.open++
	s.tick(warmUp, 20*time.Microsecond, func() {
		if first == nil || first == s.leader {
			first = s.leader
			ledAt = s.now
		}
	}, s.done)
	s.sim.engine.run(s.sim.watchdog(t.Context()))
	if first == s.leader {
		t.Fatal("the leader has not handed over")
	}
	if !slices.ContainsFunc(s.history.Faults, func(f record.Fault) bool { return f.Effect == record.LeaderLost && f.End >= ledAt }) {
		t.Errorf("it still led at %v, and the record has only %v", ledAt, s.history.Faults)
	}
}
