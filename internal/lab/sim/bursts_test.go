//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Two giants of equal tenants meet at host 0, on ports of 25 Gbps and with no fault. Once both are in the lowest queue,
// the older takes all but the slice. Then some long-lived flows begin to send in bursts, so that the victim's share
// is large between the bursts and small during them. It is owed the integral.
func TestAShareThatComesAndGoesIsPaid(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	bursts := func(s *script, src, dst coflow.Host, flows int, length time.Duration) []transfer {
		x := giant(src, dst)
		x.drip = s.Workload.Link.Over(length) / coflow.Bytes(flows)
		return slices.Repeat([]transfer{x}, flows)
	}
	for name, later := range map[string]func(*script){
		"a heavy tenant's bursts": func(s *script) {
			s.shuffle(victim, []transfer{giant(1, 5)}, nothing)
			s.shuffle("heavy", bursts(s, 4, 0, 1, 60*ms), nothing)
		},
		"its own bursts": func(s *script) {
			s.shuffle("old", []transfer{giant(1, 5)}, nothing)
			s.shuffle(victim, bursts(s, 1, 4, 200, 110*ms), nothing)
		},
	} {
		t.Run(name, func(t *testing.T) {
			weights := map[string]float64{"old": 1, victim: 1, "heavy": 50}
			playScript(t, testbed{6, 25_000 * coflow.Mbps, weights, []round{{length: 190 * time.Second}}}, func(s *script) {
				s.shuffle("old", []transfer{giant(2, 0), giant(3, 0)}, nothing)
				s.after(100*ms, func() { s.shuffle(victim, []transfer{giant(1, 0)}, nothing) })
				s.after(115*time.Second, func() { later(s) })
			})
		})
	}
}
