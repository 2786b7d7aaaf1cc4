package plan

import "github.com/shufflefair/shufflefair/internal/coflow"

// A coflowTable finds a shard's active coflows. Every item of every report is looked up here. That takes one cache miss,
// where a map takes three in a row, and the order of its coflows is the same in every run.
type coflowTable struct {
	slots []coflowSlot // a power of two, and at most half full
	count int
}

type coflowSlot struct {
	id     coflow.ID
	coflow *activeCoflow // nil if the slot is free
}

func newCoflowTable() coflowTable { return coflowTable{slots: make([]coflowSlot, 8)} }

// homeAmong is the slot at which the search for a key begins. It is a multiplicative hash.
func homeAmong(slots int, key uint64) int {
	return int(key * 0x9e3779b97f4a7c15 >> 32 * uint64(slots) >> 32)
}

func (t *coflowTable) home(id coflow.ID) int { return homeAmong(len(t.slots), uint64(id)) }

// slotOf returns the index of the coflow's slot, or of the free one that it would take.
func (t *coflowTable) slotOf(id coflow.ID) int {
	i := t.home(id)
	for t.slots[i].id != id && t.slots[i].coflow != nil {
		i = (i + 1) & (len(t.slots) - 1)
	}
	return i
}

// find returns nil if the coflow is not active.
func (t *coflowTable) find(id coflow.ID) *activeCoflow { return t.slots[t.slotOf(id)].coflow }

// add takes a coflow that is not in the table.
func (t *coflowTable) add(id coflow.ID, c *activeCoflow) {
	t.count++
	if old := t.slots; 2*t.count > len(old) {
		t.slots = make([]coflowSlot, 2*len(old))
		for _, s := range old {
			if s.coflow != nil {
				t.slots[t.slotOf(s.id)] = s
			}
		}
	}
	t.slots[t.slotOf(id)] = coflowSlot{id, c}
}

// remove takes a coflow that is in the table. Later ones move up into the gap, unless that would put them before their homes.
func (t *coflowTable) remove(id coflow.ID) {
	gap, mask := t.slotOf(id), len(t.slots)-1
	for i := (gap + 1) & mask; t.slots[i].coflow != nil; i = (i + 1) & mask {
		if (i-t.home(t.slots[i].id))&mask >= (i-gap)&mask {
			t.slots[gap], gap = t.slots[i], i
		}
	}
	t.slots[gap] = coflowSlot{}
	t.count--
}

func (t *coflowTable) all(yield func(*activeCoflow) bool) {
	for _, s := range t.slots {
		if s.coflow != nil && !yield(s.coflow) {
			return
		}
	}
}
