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
		r := rows[i].reported
		sum += s.coflows.touch(r.Coflow) + int(r.Ports[coflow.Ingress].Bytes) + int(r.StillFor)
	}
	for i := range rows {
		coflows[i] = s.coflows.find(rows[i].reported.Coflow)
	}
	for _, c := range coflows {
		if c != nil {
			sum += len(c.hosts.entries) + c.ports + int(c.ticket.Coflow) + int(c.admittedAt) + c.touchCounts()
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
			entries[i] = c.hosts.findOrNext(rows[i].hostID)
		}
	}
	for _, hc := range entries {
		if hc != nil {
			sum += int(hc.id) + int(hc.ports[coflow.Egress].Finished) + int(hc.ports[coflow.Ingress].Finished) + int(hc.heardAt)
		}
	}
	s.prefetched = sum
}

func (t *coflowTable) touch(id coflow.ID) int { return int(t.slots[t.home(id)].id) }

// touchCounts reads what any news of a coflow's service needs.
func (c *activeCoflow) touchCounts() int {
	return int(c.received) + int(c.marks.total) + int(c.marks.sinks.count)
}

func (t *sinkTable) touch(id wire.Sink) int {
	if t.count == 0 {
		return 0
	}
	home := t.home(id)
	return int(t.slots[home].Sink) + int(t.slots[min(home+1, len(t.slots)-1)].marked)
}

// prefetchMarks is like prefetch, for watermarks and their sinks.
func (s *coflowShard) prefetchMarks(marks []*wire.Watermark, coflows []*activeCoflow) {
	var keys [prefetchRows]sinkKey
	for i, mark := range marks {
		keys[i] = sinkKey{mark.Coflow, mark.Sink}
	}
	s.prefetchSinks(keys[:len(marks)], coflows)
}

type sinkKey struct {
	coflow coflow.ID
	sink   wire.Sink
}

func (s *coflowShard) prefetchSinks(keys []sinkKey, coflows []*activeCoflow) {
	sum := 0
	for _, key := range keys {
		sum += s.coflows.touch(key.coflow)
	}
	for i, key := range keys {
		coflows[i] = s.coflows.find(key.coflow)
	}
	for _, c := range coflows {
		if c != nil {
			sum += c.touchCounts()
		}
	}
	for i, c := range coflows {
		if c != nil {
			sum += c.marks.sinks.touch(keys[i].sink)
		}
	}
	s.prefetched = sum
}

// prefetchAcks is like prefetch, for acknowledgements. Each is also a final watermark.
func (s *coflowShard) prefetchAcks(acks []*wire.Acked, coflows []*activeCoflow) {
	var keys [prefetchRows]sinkKey
	for i, ack := range acks {
		keys[i] = sinkKey{ack.Coflow, wire.HostSink(ack.Receiver)}
	}
	s.prefetchSinks(keys[:len(acks)], coflows)
	sum := 0
	for _, c := range coflows {
		if c != nil {
			sum += len(c.marks.newlyFolded) + len(c.savedAcks) + int(c.acked) + len(c.receivers.first) + c.retries.running
		}
	}
	for i, c := range coflows {
		if c == nil {
			continue
		}
		sum += middleOf(c.savedAcks) + middleOf(c.marks.folded) + middleOf(c.marks.newlyFolded)
		if block := acks[i].Flow / flowsPerBlock; block < coflow.FlowID(len(c.receivers.first)) {
			sum += int(c.receivers.first[block].known) + int(c.receivers.first[block].hosts[flowsPerBlock-1])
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

// prefetchSaves is like prefetch, for the coflows of a checkpoint.
func (s *coflowShard) prefetchSaves(coflows []*activeCoflow) {
	sum := 0
	for _, c := range coflows {
		sum += len(c.hosts.entries) + int(c.ticket.Coflow) + c.touchCounts() + len(c.marks.unsaved) + len(c.newAcks) +
			len(c.retries.unsaved) + c.evidence.Len() + int(c.savedIdleness.For)
	}
	for _, c := range coflows {
		slots := c.marks.sinks.slots
		for i := range min(len(slots), prefetchRows) {
			sum += int(slots[i].Sink)
		}
	}
	s.prefetched = sum
}

// prefetchHosts is like prefetch, for the ends of the lists that updates are about to add to.
func (s *hostShard) prefetchHosts(updates []update) {
	sum := 0
	for i := range updates {
		sum += len(updates[i].to.terms) + int(updates[i].to.coflows)
	}
	for i := range updates {
		u, h := &updates[i], updates[i].to
		if next := nextOf(h.terms); next != nil && u.terms.coflow != nil {
			sum += int(next.entry)
		}
		if next := nextOf(h.sealed); next != nil && (u.seal != nil || u.ended.Ended()) {
			sum += int(next.coflow)
		}
		if next := nextOf(h.ended); next != nil && u.ended.Ended() {
			sum += int(next.Coflow)
		}
	}
	s.prefetched = sum
}

// prefetchLease is like prefetch, for what waits for a host's lease.
func (s *hostShard) prefetchLease(h *host) {
	for _, t := range h.terms {
		s.prefetched += len(t.coflow.hosts.entries) + int(t.coflow.ticket.Tenant) + int(t.coflow.queue)
	}
	for _, t := range h.terms {
		if hc := t.hostCoflow(); hc != nil {
			s.prefetched += int(hc.urged)
		}
	}
	for _, unsent := range h.sealed {
		s.prefetched += middleOf(unsent.seal.Flows)
	}
}

// nextOf returns where an append to a list would go, or nil if the list must grow.
func nextOf[T any](list []T) *T {
	if len(list) == cap(list) {
		return nil
	}
	return &list[:len(list)+1][len(list)]
}
