package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A hostCoflow is a coflow's state on one host, as that host last reported it.
type hostCoflow struct {
	host    *host
	id      coflow.Host
	session uint32 // the host's session when it last reported the coflow, or 0 once the host has been dropped
	index   uint32 // in its table
	held    bool   // The host still takes tunnels for the coflow, or has yet to tell some of its tallies or watermarks.

	rest           wire.Rest
	hasUnsentTerms bool
	urged          urgency // the last with which a lease has been scheduled for those

	rates   [2]coflow.Rate // as planned
	ports   [2]wire.PortCoflow
	heardAt coflow.Time
}

// open counts the ends of flows on the host. Taking tunnels counts as one more.
func (hc *hostCoflow) open() int {
	n := openFlows(&hc.ports)
	if hc.held {
		n++
	}
	return n
}

// isAwaitedBy reports whether the host must hear of a seal at once. It must stop taking tunnels, and say when its last has ended.
func (hc *hostCoflow) isAwaitedBy(s *coflow.Seal) bool { return hc.held || s.Tunnels && hc.open() > 0 }

// A hostTable holds one coflow's hostCoflows side by side, with an open-addressed hash table to find them by host.
// The leader spends its time waiting for memory, and a map of pointers would cost a cache miss for each host.
// An entry is never removed.
type hostTable struct {
	entries []hostCoflow
	slots   []slot // at most half full
}

type slot struct {
	host  coflow.Host
	entry uint32 // one more than the index in entries, or 0 if the slot is free
}

// home is the slot at which the search for a host begins. It is a multiplicative hash.
func (t *hostTable) home(h coflow.Host) int {
	return int(uint64(h*0x9e3779b9) * uint64(len(t.slots)) >> 32)
}

// slotOf returns the host's slot, or the free one that the host would take.
func (t *hostTable) slotOf(h coflow.Host) *slot {
	for i := t.home(h); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		if s := &t.slots[i]; s.entry == 0 || s.host == h {
			return s
		}
	}
}

// find returns nil if the host has no entry. It also finds a host that has been dropped.
func (t *hostTable) find(h coflow.Host) *hostCoflow {
	if len(t.slots) == 0 {
		return nil
	}
	if s := t.slotOf(h); s.entry != 0 {
		return &t.entries[s.entry-1]
	}
	return nil
}

// findOrNext returns the host's entry, or else the memory that it would take, or else nil.
func (t *hostTable) findOrNext(h coflow.Host) *hostCoflow {
	if hc := t.find(h); hc != nil {
		return hc
	}
	return nextOf(t.entries)
}

// findOrAdd returns the host's entry, which is valid until the next call. The first call makes room for the expected
// number of hosts.
func (t *hostTable) findOrAdd(h coflow.Host, expected int, spare *spareTables) *hostCoflow {
	if hc := t.find(h); hc != nil {
		return hc
	}
	if t.entries == nil {
		*t = spare.take(expected)
	}
	if len(t.entries) == cap(t.entries) {
		t.grow(len(t.entries))
	}
	t.entries = append(t.entries, hostCoflow{id: h, index: uint32(len(t.entries))})
	*t.slotOf(h) = slot{h, uint32(len(t.entries))}
	return &t.entries[len(t.entries)-1]
}

func (t *hostTable) grow(more int) {
	t.entries = append(make([]hostCoflow, 0, len(t.entries)+more), t.entries...)
	t.slots = make([]slot, 2*cap(t.entries))
	for i := range t.entries {
		h := t.entries[i].id
		*t.slotOf(h) = slot{h, uint32(i + 1)}
	}
}

// all yields the entries of the hosts that have not been dropped.
func (t *hostTable) all(yield func(*hostCoflow) bool) {
	for i := range t.entries {
		if hc := &t.entries[i]; hc.session != 0 && !yield(hc) {
			return
		}
	}
}

const (
	// Tables begin with room for a multiple of tableStep hosts, and those of up to tableSizes steps are used again.
	tableStep, tableSizes = 4, 64
	// maxSpareEntries bounds the spare tables of one shard, at about 3 MB.
	maxSpareEntries = 16 << 10
)

// spareTables are the hostTables of ended coflows. Those would otherwise be most of the planner's garbage.
type spareTables struct {
	bySteps [tableSizes + 1][]hostTable
	entries int
}

// take returns an empty table with room for some hosts.
func (s *spareTables) take(hosts int) (t hostTable) {
	steps := max((hosts+tableStep-1)/tableStep, 1)
	if steps > tableSizes || len(s.bySteps[steps]) == 0 {
		t.grow(steps * tableStep)
		return t
	}
	last := len(s.bySteps[steps]) - 1
	t = s.bySteps[steps][last]
	s.bySteps[steps] = slices.Delete(s.bySteps[steps], last, last+1)
	s.entries -= cap(t.entries)
	clear(t.slots)
	return hostTable{t.entries[:0], t.slots}
}

func (s *spareTables) put(t hostTable) {
	if steps := cap(t.entries) / tableStep; steps > 0 && steps <= tableSizes && s.entries < maxSpareEntries {
		s.bySteps[steps] = append(s.bySteps[steps], t)
		s.entries += cap(t.entries)
	}
}

func openFlows(ports *[2]wire.PortCoflow) int {
	return int(ports[coflow.Egress].Open) + int(ports[coflow.Ingress].Open)
}
