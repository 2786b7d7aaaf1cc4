package clamp

import (
	"math"
	"slices"
	"testing"
)

func TestASearchFindsEachSlotHoweverLateItIsFilled(t *testing.T) {
	const slots = 64
	k := &Kernel{slots: make([]bpfSlot, slots), known: make([]bool, slots), agent: &bpfAgent{NextSlot: math.MaxUint32 - 1}}
	k.pods.all.Store(new([]*Pod))
	draw := func() uint32 {
		k.agent.NextSlot++
		return k.slotOfTurn(k.agent.NextSlot - 1)
	}
	take := func(number uint32) { k.slots[number].Taken = uint32(bpfTakenTAKEN_SLOT) }
	fill := func(number uint32) {
		take(number)
		k.slots[number].Mss, k.slots[number].Tuple.PeerPort = 1, 1
	}
	expect := func(what string, want ...uint32) {
		t.Helper()
		var got []uint32
		for _, c := range k.FindAll() {
			got = append(got, c.Number)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: found %v, want %v", what, got, want)
		}
	}
	earlier := k.slotOfTurn(k.agent.NextSlot - slots/2)
	fill(earlier)
	expect("an earlier agent's", earlier)
	drawn, taken := draw(), draw()
	take(taken)
	expect("none is filled")
	fill(drawn)
	expect("taken after a search", drawn)
	expect("one is still empty")
	fill(taken)
	expect("filled after three searches", taken)
	if k.search.from != k.agent.NextSlot {
		t.Errorf("the next search would look at %d slots, though none has been taken", k.agent.NextSlot-k.search.from)
	}
}
