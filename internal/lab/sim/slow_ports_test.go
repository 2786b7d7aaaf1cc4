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
