package coordinator

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
)

// U12. Reports and leases are lost, proposals are applied twice, and leaders fail at any moment.
func TestUnregisteredBytesAreCountedOnceThroughFailovers(t *testing.T) {
	dice, log := rand.New(rand.NewPCG(1, 2)), registry.New()
	var host usage.Book
	var leader *usageMeter
	var used, counted coflow.Bytes
	failOver := func() {
		leader = new(usageMeter)
		leader.begin(log.UsedBatches())
	}
	report := func() {
		r := &wire.Report{Incarnation: 7}
		r.Used, r.UsedNumber = host.TakeUsed()
		leader.record([]*wire.Report{r})
	}
	save := func() {
		if news := leader.take(); len(news.Use) > 0 {
			for range 1 + dice.IntN(2) {
				if _, err := log.Apply(0, news); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	lease := func() { host.Hear(&wire.Lease{NextUsed: leader.nextUsed(&wire.Lease{Incarnation: 7})}) }
	use := func() { used += 100; host.AddUsed(0, "fetch", 100) }
	steps := []func(){failOver, report, save, lease, use, func() { host.TakeUsed() }}

	failOver()
	lease()
	for range 2000 {
		steps[dice.IntN(len(steps))]()
	}
	for range 2 {
		report()
		save()
		lease()
	}
	rows, _ := log.Usage(registry.Caller{Admin: true}, 0, math.MaxUint32, 100)
	for _, row := range rows {
		counted += row.Bytes
	}
	if counted != used {
		t.Errorf("the ledger has %d bytes of %d", counted, used)
	}
}
