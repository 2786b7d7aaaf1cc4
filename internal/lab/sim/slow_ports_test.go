//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func init() { faultsByName["break-links"] = injected(fault.BreakLinks) }

// crowdSlowPort has so many coflows wait to leave host 0 for another, on ports of 1 Mbps. They arrive within the first round.
func crowdSlowPort(t *testing.T, coflows int, to coflow.Host, then round, more func(*script)) {
	testenv.Long(t)
	playScript(t, testbed{3, coflow.Mbps, map[string]float64{victim: 1}, []round{{length: 50 * time.Second}, then}}, func(s *script) {
		s.admitThousands(t)
		for i := range time.Duration(coflows) {
			s.after(i*20*ms, func() { s.shuffle(victim, []transfer{giant(0, to)}, nothing) })
		}
		more(s)
	})
}

func TestProbesOfThousandsOfCoflowsFitASlowPort(t *testing.T) {
	crowdSlowPort(t, 1000, 1, round{length: 10 * time.Second}, func(s *script) {
		for i := range time.Duration(1000) {
			s.after(20*time.Second+i*20*ms, func() { s.shuffle(victim, []transfer{giant(0, 2)}, nothing) })
		}
	})
}

func TestAThousandCoflowsOpenAgainOnASlowPort(t *testing.T) {
	crowdSlowPort(t, 1000, 1, round{"break-links", 100 * ms, 0}, func(*script) {})
}

// Each coflow may open one flow out of turn, and most of its flows could not move if they were open.
func TestTheFlowThatOpensOutOfTurnIsOneThatCanMove(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	play := func(t *testing.T, fault round, flows func(*script) []transfer) {
		rounds := []round{{length: 40 * time.Second}, fault, {length: 10 * time.Second}}
		playScript(t, testbed{3, coflow.Mbps, map[string]float64{victim: 1}, rounds}, func(s *script) {
			s.admitThousands(t)
			start := func() { s.shuffle(victim, flows(s), nothing) }
			for i := range time.Duration(500) {
				s.after(i*50*ms, start)
			}
			for i := range time.Duration(20) { // These come after the fault has begun.
				s.after(48*time.Second+i*500*ms, start)
			}
		})
	}
	t.Run("readers that rest", func(t *testing.T) {
		play(t, round{"break-links", 100 * ms, 0}, func(s *script) []transfer {
			unread := giant(0, 1)
			unread.pace = func(now coflow.Time, _ coflow.Bytes) (time.Duration, coflow.Bytes) { return max(s.stopAt-now, 0), 0 }
			return []transfer{unread, giant(0, 1), unread}
		})
	})
	t.Run("a dead receiver", func(t *testing.T) {
		play(t, round{"kill-agent", 20 * time.Second, 2}, func(*script) []transfer {
			return []transfer{giant(0, 1), giant(0, 2), giant(0, 2), giant(0, 2)}
		})
	})
}
