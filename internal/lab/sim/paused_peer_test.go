//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Six tenants' small shuffles fill the egress of host 0. Two giants leave by it too: the victim's, and a heavy
// neighbour's to host 5, whose agent is then paused for a minute. The promise leaves the flows of a paused agent out
// when the slice is divided, so the victim's share grows. With a killed agent it does.
func TestFlowsToAPausedAgentLeaveTheSlice(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, harm := range []string{"kill-agent", "pause-agent"} {
		t.Run(harm, func(t *testing.T) {
			busy := []string{"b0", "b1", "b2", "b3", "b4", "b5"}
			weights := map[string]float64{victim: 1, neighbour: 10}
			for _, name := range busy {
				weights[name] = 1
			}
			rounds := []round{{length: 12 * time.Second}, {harm, 55 * time.Second, 5}}
			playScript(t, testbed{6, 25_000 * coflow.Mbps, weights, rounds}, func(s *script) {
				for i := range 18 {
					dice := s.stream(i)
					s.loop(congestionBegins, func(again func()) {
						x := transfer{dst: coflow.Host(1 + dice.IntN(4)), size: s.bytes(dice, 20*ms, 60*ms)}
						s.shuffle(busy[i%len(busy)], []transfer{x}, again)
					})
				}
				s.shuffle(neighbour, []transfer{giant(0, 5)}, nothing)
				s.shuffle(victim, []transfer{giant(0, 1)}, nothing)
			})
		})
	}
}
