package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Three tenants send to h0, and nothing fails. ann's giant takes all that is left of the port, so bob's has only the
// slice. cat has a large weight, and writes a burst to one long-lived flow now and then. Between those bursts bob is
// owed half of the slice. The test owes him nothing at all during them, and so asks less than the promise does.
func TestATenantGetsItsShareBetweenTheBurstsOfAHeavierOne(t *testing.T) {
	testenv.Long(t)
	for name, weight := range map[string]float64{"equal weights": 1, "weight 10": 10, "weight 50": 50} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const slice, period, burst = 0.1, 290 * time.Millisecond, 80 * time.Millisecond
			s := site{cluster.ForTest(t, cluster.Options{
				Hosts: 4, Capacity: capacity,
				Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}, {Name: "cat", Weight: weight}},
			})}
			s.admin(t, "settings --scale 64000000") // All coflows are then in the lowest queue, and the oldest goes first.
			cat := s.register(t, "cat")
			s.startBulkFlow(t, "ann", 2, 0)
			s.startBulkFlow(t, "bob", 1, 3) // His sender has other work, as most do.
			bob := s.startBulkFlow(t, "bob", 1, 0)

			writer, err := s.Client("cat", 3).Send(t.Context(), cat.Ticket, client.Flow{}, "h0")
			check(t, err)
			reader, err := s.Client("cat", 0).Receive(t.Context(), cat.Ticket, client.Flow{})
			check(t, err)
			arrived := &bulkFlow{}
			go func() { _, _ = reader.WriteTo(arrived) }()

			var idle atomic.Int64 // the time in which cat had nothing to send
			play := func(span time.Duration) {
				for stop := time.Now().Add(span); time.Now().Before(stop); {
					start, upTo := time.Now(), arrived.received.Load()+int64(capacity.Over(burst))
					_, err := writer.Write(make([]byte, capacity.Over(burst)))
					check(t, err)
					check(t, writer.Flush())
					for arrived.received.Load() < upTo {
						time.Sleep(2 * time.Millisecond)
					}
					rest := max(period-time.Since(start), period/2)
					time.Sleep(rest)
					idle.Add(int64(rest))
				}
			}
			play(3 * time.Second)
			idle.Store(0)
			before := bob.received.Load()
			play(time.Minute)
			share := slice * float64(capacity) / 2
			got, owed := float64(bob.received.Load()-before), share*time.Duration(idle.Load()).Seconds()
			t.Logf("in a minute bob got %.0f bytes and was owed at least %.0f: %.1f s of his share short", got, owed, (owed-got)/share)
			if owed-got > share {
				t.Error("tenant_share forgives 1 s")
			}
		})
	}
}
