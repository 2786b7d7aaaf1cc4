package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A row is what one report says of one coflow, with all that the coflow's shard must know of the report.
type row struct {
	reported *wire.HostCoflow
	host     *host
	session  uint32
	hostID   coflow.Host
	full     bool // The report is a full one.
}

// A batch is what one host shard passes to one coflow shard.
type batch struct {
	rows    []row
	marks   []wire.Mark
	acks    []wire.Acked
	tallies []hostTally
}

// A hostTally is a tally, and the host for which it counts.
type hostTally struct {
	wire.CoflowTally
	host coflow.Host
}

// Hear takes in agents' reports. Each costs less if many come at once.
func (p *Planner) Hear(now coflow.Time, reports ...*wire.Report) {
	if len(reports) == 0 {
		return
	}
	rows := 0
	if slices.ContainsFunc(reports, p.isFromNewAgent) {
		p.takeLastAnswers()
	}
	for _, r := range reports {
		s := p.hostShardOf(r.Host)
		s.reports = append(s.reports, r)
		rows += Rows(r)
		p.noteRefusedMoves(r)
		p.noteUncounted(r.Uncounted)
	}
	p.dispatched = slices.DeleteFunc(append(p.dispatched[:0], p.hostShards...), func(s *hostShard) bool { return len(s.reports) == 0 })
	p.runShards(rows/dispatchesPerRow, func(shard int) {
		s := p.hostShards[shard]
		for _, r := range s.reports {
			s.dispatch(now, r)
		}
		s.reports = s.reports[:0]
	})
	p.runShards(rows, func(shard int) { p.coflowShards[shard].applyReports(now, shard) })
	p.resyncHosts(now)
}

// dispatch notes what a report says of its host, and puts the rest into the coflow shards' batches.
func (s *hostShard) dispatch(now coflow.Time, r *wire.Report) {
	h := s.planner.hosts[r.Host]
	if h == nil || h.replaced.hasSent(r) {
		return
	}
	if !h.inContact || r.Incarnation != h.incarnation {
		s.beginSession(now, h, r.Incarnation)
	}
	if r.Seq <= h.seq {
		return
	}
	s.noteReport(now, h, r)
	if s.planner.needsAnswer(h, r) {
		s.scheduleLease(now, h, atOnce)
	}
	for i := range r.Coflows {
		b := shardOf(s.batches, r.Coflows[i].Coflow)
		b.rows = append(b.rows, row{&r.Coflows[i], h, h.session, h.id, r.Full})
	}
	for _, mark := range r.Marks {
		b := shardOf(s.batches, mark.Coflow)
		b.marks = append(b.marks, mark)
	}
	for _, tally := range r.Tallies {
		b := shardOf(s.batches, tally.Coflow)
		entrance := h.id
		if tally.AtExit {
			entrance = tally.Entrance
		}
		b.tallies = append(b.tallies, hostTally{tally, entrance})
	}
	for _, ack := range r.Acks {
		b := shardOf(s.batches, ack.Coflow)
		b.acks = append(b.acks, ack)
	}
}

func (s *hostShard) noteReport(now coflow.Time, h *host, r *wire.Report) {
	if r.Full { // The rows of a full report bring all of the host's seals back.
		h.sealed = nil
		h.closures = 0
	}
	h.synced = r.Full || h.synced && r.Seq == h.seq+1
	h.seq = r.Seq
	h.answers = r.SentAt
	h.heardAt = now
	h.floor = r.Floor
	s.setMoreAcks(h, r.MoreAcks)
	h.busy = r.Busy
	h.draining = r.Draining
	h.crowded = r.Crowded
	if r.Uptime > 0 {
		h.startedAt = now - r.Uptime
	}
	h.configured = r.Capacity
	h.totals = r.Ports
	if len(r.Delays) > 0 {
		h.delays, h.delaysAt = r.Delays, now
	}
	h.crossings = append(h.crossings[:0], r.Crossings...)
	s.addShares(r.Shares)
	marker := s.planner.fence(h.markerLease)
	ordersRead := r.Unread == wire.Fence{} || r.Unread.Compare(marker) > 0
	if h.synced && h.markerLease != 0 && r.Lease.Compare(marker) >= 0 && ordersRead {
		h.freshAt = h.markerAt
		h.markerLease = 0
	}
}

// applyReports takes the marks before the acknowledgements, so that a coflow does not complete without its last bytes.
func (s *coflowShard) applyReports(now coflow.Time, shard int) {
	s.applyRows(now, shard)
	s.applyMarks(shard)
	s.applyTallies(shard)
	s.applyAcks(now, shard)
}

func (s *coflowShard) applyRows(now coflow.Time, shard int) {
	for _, hosts := range s.planner.dispatched {
		b := &hosts.batches[shard]
		s.rows = append(s.rows, b.rows...)
		b.rows = b.rows[:0]
	}
	var coflows [prefetchRows]*activeCoflow
	for rows := range slices.Chunk(s.rows, prefetchRows) {
		s.prefetch(rows, coflows[:len(rows)])
		for i := range rows {
			if c := coflows[i]; c != nil {
				c.applyRow(now, &rows[i])
			} else {
				s.applyInactiveRow(now, &rows[i])
			}
		}
	}
	s.rows = s.rows[:0]
}

// applyInactiveRow deals with a row about a coflow that has ended, or has not been admitted yet.
func (s *coflowShard) applyInactiveRow(now coflow.Time, r *row) {
	state := s.stateOf(r.reported.Coflow)
	if !state.Ended() { // The coflow may have a provisional ticket, or a newer leader may have admitted it.
		s.keepEarlyRow(*r)
		return
	}
	s.finalCounts.announce(now, r.reported.Coflow)
	u := s.addUpdate(r.host, r.hostID, r.reported.Coflow)
	u.ended = state
	if r.reported.Held || !state.Finished() {
		u.urgency = urgent
	}
}

func (s *coflowShard) applyMarks(shard int) {
	var coflows [prefetchRows]*activeCoflow
	for _, hosts := range s.planner.dispatched {
		b := &hosts.batches[shard]
		for marks := range slices.Chunk(b.marks, prefetchRows) {
			s.prefetchMarks(marks, coflows[:len(marks)])
			for i, mark := range marks {
				s.applyMark(coflows[i], mark)
			}
		}
		b.marks = b.marks[:0]
	}
}

// applyMark takes the mark's coflow if that is active, or else nil.
func (s *coflowShard) applyMark(c *activeCoflow, mark wire.Mark) {
	if mark.Sum && mark.Subtotal != 0 {
		s.checkSubtotal(mark)
	}
	if c != nil {
		c.applyMark(mark)
	} else if count := s.finalCounts.byID[mark.Coflow]; count != nil {
		count.marks.raise(mark)
	} else {
		s.keepEarlyMark(mark)
	}
}

func (s *coflowShard) applyTallies(shard int) {
	for _, hosts := range s.planner.dispatched {
		b := &hosts.batches[shard]
		for _, tally := range b.tallies {
			if c := s.coflows[tally.Coflow]; c != nil {
				c.applyTally(tally)
			} else {
				s.keepEarlyTally(tally)
			}
		}
		b.tallies = b.tallies[:0]
	}
}

// applyAcks first takes the retries that have begun, so that no delivery in the same reports completes their coflows.
func (s *coflowShard) applyAcks(now coflow.Time, shard int) {
	for _, begun := range [...]bool{true, false} {
		for _, hosts := range s.planner.dispatched {
			for _, ack := range hosts.batches[shard].acks {
				if (ack.Stage == wire.Begun) == begun {
					s.acks = append(s.acks, ack)
				}
			}
		}
	}
	for _, hosts := range s.planner.dispatched {
		hosts.batches[shard].acks = hosts.batches[shard].acks[:0]
	}
	var coflows [prefetchRows]*activeCoflow
	for acks := range slices.Chunk(s.acks, prefetchRows) {
		s.prefetchAcks(acks, coflows[:len(acks)])
		for i, ack := range acks {
			if c := coflows[i]; c != nil {
				c.acknowledge(now, ack)
			} else if count := s.finalCounts.byID[ack.Coflow]; count != nil {
				count.marks.raise(count.marks.sizeOf(ack))
			} else {
				s.keepEarlyAck(ack)
			}
		}
	}
	s.acks = s.acks[:0]
}

// applyRow takes in what a host reports of the coflow, and queues whatever the host must be told in return.
func (c *activeCoflow) applyRow(now coflow.Time, r *row) {
	hc := c.hosts.findOrAdd(r.hostID, len(c.statedHosts))
	isNew := hc.session != r.session || hc.host != r.host
	if isNew {
		c.dropHost(now, hc)
		hc.host = r.host
		hc.session = r.session
	}
	if r.reported.Stirred || hasStirred(&hc.ports, &r.reported.Ports) {
		c.activeAt = max(c.activeAt, now-r.reported.StillFor)
	}
	wasOpen := hc.open() > 0
	oldRates := hc.rates
	c.setPorts(hc, &r.reported.Ports, r.reported.Held)
	hc.heardAt = now
	if max(c.busiest, c.demand) >= c.rescoreAtBusiest || c.moved() >= c.rescoreAtService {
		c.scoreSoon()
	}

	needsTerms := hc.open() > 0 && (r.full || !wasOpen) || hc.rates != oldRates
	closed := wasOpen && hc.open() == 0
	if !isNew && !r.full && !needsTerms && !closed {
		return
	}
	u := c.addUpdate(hc)
	u.closed = closed
	if needsTerms {
		u.terms = c.termsOf(hc)
		u.urgency = c.urgencyOfTerms(now, 0)
	}
	if isNew || r.full {
		u.seal = c.seal
		if c.seal != nil && hc.held {
			u.urgency = atOnce
		}
	}
	if isNew {
		u.coflowsDelta = 1
	}
}

// setPorts replaces what is known of the coflow on one host, and keeps the coflow's sums up to date.
func (c *activeCoflow) setPorts(hc *hostCoflow, ports *[2]wire.PortCoflow, held bool) {
	wasOpen := hc.open()
	for side := range ports {
		before := &hc.ports[side]
		after := &ports[side]
		if after.Backlogged != before.Backlogged || after.Finished != before.Finished {
			c.scoreSoon()
		}
		c.ports += min(int(after.Backlogged), 1) - min(int(before.Backlogged), 1)
		c.moving[side] += int(after.Backlogged) - int(before.Backlogged)
		c.finished[side] += max(int(after.Finished)-int(before.Finished), 0)
		c.busiest = max(c.busiest, after.Bytes)
		c.demand = max(c.demand, after.Bytes+after.Buffered)
		c.largest = max(c.largest, after.Largest)
		if after.Backlogged == 0 {
			hc.rates[side] = 0
		}
	}
	c.received += ports[coflow.Ingress].Bytes - hc.ports[coflow.Ingress].Bytes
	hc.ports = *ports
	hc.held = held
	c.open += hc.open() - wasOpen
}

// beginSession follows the first report of an incarnation, or the first after a long silence.
func (s *hostShard) beginSession(now coflow.Time, h *host, incarnation uint64) {
	s.endSession(h)
	if incarnation != h.incarnation {
		if h.seq > 0 {
			h.replaced = replacedAgent{h.incarnation, h.answers + now - h.heardAt}
		}
		h.freshAt, h.markerLease = 0, 0
	}
	h.inContact = true
	h.sessionAt, s.sessionAt = now, now
	h.incarnation = incarnation
	h.seq = 0
	h.synced = false
	s.proposeStart(h)
}

// endSession voids all that a host has reported. Finding the host's entries takes a look at every coflow, so that is left
// to sweepLostHosts, which does it for many hosts at once.
func (s *hostShard) endSession(h *host) {
	s.lostHosts = s.lostHosts || h.inContact
	h.session++
	s.setMoreAcks(h, nil)
	h.inContact = false
	h.terms = nil
	h.sealed = nil
	h.ended = nil
}

// sweepLostHosts drops from each coflow the hosts whose sessions have ended.
func (p *Planner) sweepLostHosts(now coflow.Time) {
	anyLost := false
	for _, s := range p.hostShards {
		anyLost = anyLost || s.lostHosts
		s.lostHosts = false
	}
	if !anyLost {
		return
	}
	for _, c := range p.active {
		for hc := range c.hosts.all {
			if hc.session != hc.host.session {
				c.dropHost(now, hc)
			}
		}
	}
}

// dropHost forgets the coflow's state on one host. Its marks stay.
func (c *activeCoflow) dropHost(now coflow.Time, hc *hostCoflow) {
	if hc.session == 0 {
		return
	}
	if hc.open() > 0 {
		c.askAgain(now, hc.id)
	}
	c.setPorts(hc, &[2]wire.PortCoflow{}, false)
	c.addUpdate(hc).coflowsDelta = -1
	hc.session = 0
}
