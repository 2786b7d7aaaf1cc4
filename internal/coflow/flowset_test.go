package coflow

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestFlowSetAgainstAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set FlowSet
		members := map[FlowID]bool{}
		for _, first := range rapid.SliceOf(rapid.Uint64Max(60)).Draw(t, "firsts") {
			r := FlowRange{FlowID(first), FlowID(first + rapid.Uint64Max(5).Draw(t, "length"))}
			set.AddRange(r)
			for id := r.First; id < r.End; id++ {
				members[id] = true
			}
		}
		var others []FlowID
		for _, id := range rapid.SliceOfN(rapid.Uint64Max(70), 0, 4).Draw(t, "others") {
			others = append(others, FlowID(id))
		}
		if !set.Valid() || set.Len() != uint64(len(members)) {
			t.Fatalf("%v should hold %v", set, members)
		}
		other := SetOf(slices.Clone(others))
		union := set.Union(other)
		for id := range FlowID(72) {
			if !union.Valid() || union.Has(id) != (members[id] || slices.Contains(others, id)) {
				t.Fatalf("%v is not the union of %v and %v", union, set, other)
			}
			if set.Has(id) != members[id] {
				t.Fatalf("%v is wrong about %d", set, id)
			}
		}
	})
}

func TestAddSetAndOverlapsAgreeWithUnion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func() FlowSet {
			return SetOf(rapid.SliceOf(rapid.Map(rapid.Uint64Max(40), func(n uint64) FlowID { return FlowID(n) })).Draw(t, "flows"))
		}
		set, other := slices.Grow(draw(), rapid.IntRange(0, 40).Draw(t, "room")), draw()
		want := slices.Clone(set.Union(other))
		if set.Overlaps(other) != (want.Len() < set.Len()+other.Len()) {
			t.Fatalf("%v overlaps %v: %v", set, other, set.Overlaps(other))
		}
		set.AddSet(other)
		if !slices.Equal(set, want) {
			t.Fatalf("got %v, want %v", set, want)
		}
	})
}
