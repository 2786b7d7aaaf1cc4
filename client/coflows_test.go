package client

import "testing"

// Added one by one, these would take many minutes.
func TestFlowsTakesMillionsOfFallingIDs(t *testing.T) {
	ids := make([]FlowID, 2<<20)
	for i := range ids {
		ids[i] = 2 * FlowID(len(ids)-1-i)
	}
	set := Flows(append(ids, 1, 2)...).Flows
	if !set.Valid() || set.Len() != uint64(len(ids)+1) || !set.Has(1) || set.Has(3) {
		t.Errorf("%d flows in %d ranges", set.Len(), len(set))
	}
}
