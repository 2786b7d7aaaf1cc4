package plan

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestACoflowTableIsLikeAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := rapid.SliceOfN(rapid.Uint64(), 1, 40).Draw(t, "ids")
		table, naive := newCoflowTable(), map[uint64]*activeCoflow{}
		for _, toggled := range rapid.SliceOfN(rapid.SampledFrom(ids), 100, 200).Draw(t, "toggled") {
			if naive[toggled] == nil {
				naive[toggled] = new(activeCoflow)
				table.add(coflow.ID(toggled), naive[toggled])
			} else {
				delete(naive, toggled)
				table.remove(coflow.ID(toggled))
			}
			isWrong := func(id uint64) bool { return table.find(coflow.ID(id)) != naive[id] }
			if slices.ContainsFunc(ids, isWrong) || len(slices.Collect(table.all)) != len(naive) {
				t.Fatalf("the table has %v, want %v", table.slots, naive)
			}
		}
	})
}
