package e2e

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Three tenants' giants leave h0. ann's are the oldest, and take all but the slice. cat's receiver then stops. The promise leaves
// cat out from then on, so bob is due half of the slice, which is 5% of the port.
func TestATenantsShareGrowsWhileANeighboursReceiverIsStopped(t *testing.T) {
	testenv.Long(t)
	for _, harm := range []fault.Kind{fault.KillAgent, fault.PauseAgent} {
		t.Run(string(harm), func(t *testing.T) {
			t.Parallel()
			s := site{cluster.ForTest(t, cluster.Options{
				Hosts: 4, Capacity: capacity,
				Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}, {Name: "cat", Weight: 3}},
			})}
			s.admin(t, "settings --scale 64000000") // All coflows are then in the lowest queue, and the oldest goes first.
			for _, to := range []int{1, 2, 1, 2} {
				s.startBulkFlow(t, "ann", 0, to)
			}
			bob := s.startBulkFlow(t, "bob", 0, 2)
			s.startBulkFlow(t, "cat", 0, 3)
			time.Sleep(5 * time.Second)
			undo, err := s.Inject(t.Context(), harm, 3)
			check(t, err)
			defer func() { check(t, undo()) }()
			time.Sleep(2 * time.Second)
			const span = 20 * time.Second
			before := bob.received.Load()
			time.Sleep(span)
			share := 0.05 * float64(capacity)
			got := float64(bob.received.Load() - before)
			t.Logf("bob has %.3f of the port: %.1f s of his share short in %v", got/float64(capacity.Over(span)), span.Seconds()-got/share, span)
			if span.Seconds()-got/share > 1 {
				t.Error("tenant_share forgives 1 s")
			}
		})
	}
}
