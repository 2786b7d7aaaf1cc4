package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// usesPerBlock fill half a page.
const usesPerBlock = 12

// A host is an agent, as it last reported.
type host struct {
	id         coflow.Host
	capacity   coflow.Rate // the operator's word, or 0
	configured coflow.Rate // the agent's
	load       [2]float64  // scratch for planning rates

	incarnation uint64
	seq         uint64
	synced      bool        // no report has been missed since a full one
	answers     coflow.Time // on its clock
	renews      coflow.Time // likewise, of a report that is still in the backlog, or 0
	heardAt     coflow.Time // on ours; at first, when we learnt of it
	contact     bool
	floor       bool
	totals      [2]wire.PortTotals
	shares      []wire.Share

	places   []place // sorted by coflow
	spare    []*use
	sealed   []wire.Sealed // news for its next lease
	ended    []wire.Ended
	owed     bool
	prompt   bool // the lease that it is owed should not wait for its next report
	leasedAt coflow.Time
	leases   uint64

	// Its newest report was made after freshAt, on our clock: it mentioned the lease that left at probeAt.
	freshAt, probeAt coflow.Time
	probe            uint64
}

// A place holds what it takes to find a use and to name it in a lease. A host's places lie side by side, because the
// leader's time goes into waiting for memory, and a lease should not have to visit each use.
type place struct {
	id    coflow.ID
	use   *use
	entry *entry
	open  bool
}

func (h *host) find(id coflow.ID) (int, bool) {
	low, high := 0, len(h.places)
	for low < high { // slices.BinarySearchFunc would copy each place, and call a function for it
		if middle := (low + high) / 2; h.places[middle].id < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(h.places) && h.places[low].id == id
}

// newUse keeps a host's uses on few pages of memory.
func (h *host) newUse() *use {
	if len(h.spare) == 0 {
		block := make([]use, usesPerBlock)
		for i := range block {
			h.spare = append(h.spare, &block[len(block)-1-i])
		}
	}
	u := h.spare[len(h.spare)-1]
	h.spare = h.spare[:len(h.spare)-1]
	return u
}

func (h *host) drop(id coflow.ID) {
	i, _ := h.find(id)
	*h.places[i].use = use{}
	h.spare = append(h.spare, h.places[i].use)
	h.places = slices.Delete(h.places, i, i+1)
}
