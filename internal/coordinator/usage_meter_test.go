package coordinator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
)

// U12. Reports and leases are lost, proposals are applied twice, and leaders fail at any moment.
func TestUnregisteredBytesAreCountedOnceThroughFailovers(t *testing.T) {
	if used, counted := useThroughFaults(t, 1, nil); counted != used {
		t.Errorf("the ledger has %d bytes of %d", counted, used)
	}
}

func TestUnregisteredBytesAreCountedOnceThroughRestartsOfTheirAgent(t *testing.T) {
	for seed := range uint64(20) {
		if used, counted := useThroughFaults(t, seed, func(*rand.Rand) int { return 0 }); counted != used {
			t.Errorf("seed %d: the ledger has %d bytes of %d", seed, counted, used)
		}
		if used, counted := useThroughFaults(t, seed, func(dice *rand.Rand) int { return dice.IntN(60) }); counted > used {
			t.Errorf("seed %d: with old disks, the ledger has %d bytes of %d", seed, counted, used)
		}
	}
}

// useThroughFaults also restarts the agent, if diskAge is set. That says by how many steps its disk goes back.
func useThroughFaults(t *testing.T, seed uint64, diskAge func(*rand.Rand) int) (used, counted coflow.Bytes) {
	dice, log := rand.New(rand.NewPCG(seed, 2)), registry.New()
	host, isLeased := usage.NewBook(7), false
	var leader *usageMeter
	var disks []usage.Saved
	take := func() (r wire.Report) {
		if isLeased {
			host.TakeUsed(&r)
		}
		return r
	}
	failOver := func() {
		leader = new(usageMeter)
		leader.begin(log.UsedBatches())
	}
	report := func() { leader.record([]*wire.Report{new(take())}, nil) }
	save := func() {
		if news := leader.take(); len(news.Use)+len(news.Batches) > 0 {
			for range 1 + dice.IntN(2) {
				if _, err := log.Apply(0, news); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	lease := func() {
		var l wire.Lease
		leader.confirm(&l)
		host.Hear(&l)
		isLeased = true
	}
	use := func() { used += 100; host.AddUsed(0, "fetch", 100) }
	steps := []func(){failOver, report, save, lease, use, func() { take() }}
	if diskAge != nil {
		steps = append(slices.Repeat(steps, 10), func() {
			host, isLeased = usage.NewBook(dice.Uint64()), false
			host.Restore(disks[max(len(disks)-1-diskAge(dice), 0)])
		})
	}

	failOver()
	lease()
	for range 2000 {
		disks = append(disks, host.Save())
		steps[dice.IntN(len(steps))]()
	}
	for range 2 + len(host.Save().Batches) {
		report()
		save()
		failOver() // The next leader reads what the log has.
		lease()
	}
	rows, _ := log.Usage(registry.Caller{Admin: true}, 0, math.MaxUint32, 100)
	for _, row := range rows {
		counted += row.Bytes
	}
	return used, counted
}

// VF9. The agent is killed just after its report, and returns once the upgrade is finished.
func TestBytesThatAnOlderLeaderWasToldAreNotToldAgain(t *testing.T) {
	killed, next := usage.NewBook(7), usage.NewBook(8)
	killed.Hear(&wire.Lease{})
	killed.AddUsed(0, "fetch", 100)
	next.Restore(killed.Save())
	next.Hear(&wire.Lease{NextUsed: 1})
	var first, second wire.Report
	killed.TakeUsed(&first)
	next.TakeUsed(&second)
	if len(first.Used) != 1 || len(second.Used) != 0 {
		t.Errorf("the agents tell %v and %v", first.Used, second.Used)
	}
}
