package inplace_test

import (
	"testing"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The test stands in for an agent of 0.2.0, and asks for its table of connections as that does.
func TestAnAgentLeavesNoPinInTheWayOfRelease020(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "O5", Symptom: "incompatible", Parallel: true}) {
		return
	}
	b := newTestbed(t, intercepting(2))
	b.inject(fault.KillAgent, 0)
	const mmapable = 1 << 10
	spec := &ebpf.MapSpec{Name: "slots", Type: ebpf.Array, KeySize: 4, ValueSize: 208, MaxEntries: 32768, Flags: mmapable, Pinning: ebpf.PinByName}
	slots, err := ebpf.NewMapWithOptions(spec, ebpf.MapOptions{PinPath: b.pins(0)})
	b.check(err)
	slots.Close()
}
