package plan

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// prefetchRows is how many rows fit a processor's first cache, together with the state that they touch.
const prefetchRows = 32

// prefetch finds the rows' coflows, and reads one word from each cache line that applying the rows will touch. The cache
// misses of one loop can then overlap, which they could not if each row were applied as it came.
func (s *coflowShard) prefetch(rows []row, coflows []*activeCoflow) {
	sum := 0
	for i := range rows {
		sum += int(rows[i].reported.Coflow) + int(rows[i].reported.Ports[coflow.Ingress].Finished)
	}
	for i := range rows {
		coflows[i] = s.coflows.find(rows[i].reported.Coflow)
	}
	for _, c := range coflows {
		if c != nil {
			sum += len(c.hosts.entries) + c.ports + int(c.activeAt)
		}
	}
	for i, c := range coflows {
		if c != nil && len(c.hosts.slots) > 0 {
			sum += int(c.hosts.slots[c.hosts.home(rows[i].hostID)].entry)
		}
	}
	var entries [prefetchRows]*hostCoflow
	for i, c := range coflows {
		if c != nil {
			entries[i] = c.hosts.find(rows[i].hostID)
		}
	}
	for _, hc := range entries {
		if hc != nil {
			sum += int(hc.id) + int(hc.ports[coflow.Egress].Finished) + int(hc.ports[coflow.Ingress].Finished) + int(hc.heardAt)
		}
	}
	s.prefetched = sum
}

// prefetchMarks is like prefetch, for marks and their sinks.
func (s *coflowShard) prefetchMarks(marks []*wire.Mark, coflows []*activeCoflow) {
	sum := 0
	for i := range marks {
		coflows[i] = s.coflows.find(marks[i].Coflow)
	}
	for _, c := range coflows {
		if c != nil {
			sum += int(c.marks.total) + c.marks.sinks.count + int(c.marks.tallied) + int(c.formerService)
		}
	}
	for i, c := range coflows {
		if c != nil && c.marks.sinks.count > 0 {
			sum += int(c.marks.sinks.slots[c.marks.sinks.home(marks[i].Sink)].id)
		}
	}
	var sinks [prefetchRows]*sink
	for i, c := range coflows {
		if c != nil {
			sinks[i] = c.marks.sinks.find(marks[i].Sink)
		}
	}
	for _, found := range sinks {
		if found != nil {
			sum += int(found.Sink) + int(found.marked)
		}
	}
	s.prefetched = sum
}

// prefetchAcks is like prefetch, for acknowledgements. Each is also a final mark.
func (s *coflowShard) prefetchAcks(acks []*wire.Acked, coflows []*activeCoflow) {
	var sizes [prefetchRows]wire.Mark
	var ptrs [prefetchRows]*wire.Mark
	for i := range acks {
		ptrs[i] = &sizes[i]
		sizes[i].Coflow, sizes[i].Sink = acks[i].Coflow, wire.HostSink(acks[i].Receiver)
	}
	s.prefetchMarks(ptrs[:len(acks)], coflows)
	sum := 0
	for _, c := range coflows {
		if c != nil {
			sum += int(c.activeAt) + int(c.received) + len(c.savedAcks) + int(c.acked) + len(c.receivers.first) + len(c.marks.newlyFolded)
		}
	}
	for i, c := range coflows {
		if c == nil {
			continue
		}
		sum += middleOf(c.savedAcks) + middleOf(c.marks.folded) + middleOf(c.marks.newlyFolded)
		if block := acks[i].Flow / flowsPerBlock; block < coflow.FlowID(len(c.receivers.first)) {
			sum += int(c.receivers.first[block].known) + int(c.receivers.first[block].hosts[acks[i].Flow%flowsPerBlock])
		}
		if len(c.newAcks) > 0 {
			sum += int(c.newAcks[len(c.newAcks)-1])
		}
		if c.seal != nil {
			sum += middleOf(c.seal.Flows)
		}
	}
	s.prefetched += sum
}

// middleOf reads where a search of the set begins.
func middleOf(set coflow.FlowSet) int {
	if len(set) == 0 {
		return 0
	}
	return int(set[len(set)/2].First)
}
