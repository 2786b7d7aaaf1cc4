//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// With this seed, a firewall removes all signals between hosts 0 and 1. The floor then opens every window unasked.
func TestACrowdWithoutSignalsKeepsToItsPortWhenItsSendersAgentReturns(t *testing.T) {
	t.Parallel()
	c := inPlace(3, 100*coflow.Mbps, append(crowdToHostZero(300, 1, 20*coflow.KB), toHostZero(2, 10*coflow.Mbps, 8*time.Second))...)
	c.Seed, c.Chaos, c.Threads, c.Settings.Slice = 7, true, 1, 0.01
	c.Changes = []Change{{Setting: record.Capacity, Target: 0, Value: 0.1}}
	c.Faults = []fault.Fault{{Kind: fault.KillAgent, Target: 1, Start: 2 * time.Second, Length: 2 * time.Second}}
	play(t, c)
}

// G35 is mended where the kernel outlives the disk.
func TestAnEmptyDiskInPlaceKeepsToALoweredCapacity(t *testing.T) {
	t.Parallel()
	expectAtWorst(t, missALoweredCapacity(t, InPlace), nil)
}
