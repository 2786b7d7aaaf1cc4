package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A mention is one use in a report, with what its book must know of the report.
type mention struct {
	told        *wire.Use
	host        *host
	incarnation uint64
	life        uint32
	number      coflow.Host
	full        bool
	latest      bool // every other incarnation that has been heard of came before this one
}

// A legacy is a count that one of a host's dead agents left to its successor.
type legacy struct {
	host coflow.Host
	wire.SavedCount
}

// A pile is what one desk has dealt to one book.
type pile struct {
	mentions []mention
	legacies []legacy
	acks     []wire.Acked
}

// fetchAhead is as many mentions as a processor's first cache holds, with their entries and uses.
const fetchAhead = 32

// Hear takes in agents' reports. Many at once cost less each.
func (p *Planner) Hear(now coflow.Time, reports ...*wire.Report) {
	if len(reports) == 0 {
		return
	}
	rows := 0
	for _, r := range reports {
		d := p.deskOf(r.Host)
		d.reports, rows = append(d.reports, r), rows+Rows(r)
	}
	p.spread(rows/4, func(part int) {
		d := p.desks[part]
		for _, r := range d.reports {
			d.deal(now, r)
		}
		d.reports = d.reports[:0]
	})
	p.spread(rows, func(part int) { p.books[part].read(now, part) })
}

// deal notes what a report says of its host, and deals its rows out to the books.
func (d *desk) deal(now coflow.Time, r *wire.Report) {
	p := d.planner
	h := p.hosts[r.Host]
	if h == nil {
		return
	}
	if !h.contact || r.Incarnation != h.incarnation {
		d.depart(h)
		if r.Incarnation != h.incarnation {
			h.renews = 0
		}
		h.contact, h.incarnation, h.seq, h.synced = true, r.Incarnation, 0, false
		h.firstLease = h.leases + 1
	}
	if r.Seq <= h.seq {
		return
	}
	if r.SentAt >= h.renews {
		h.renews = 0
	}
	if r.Full { // it is told them all again
		h.sealed = nil
	}
	h.synced = r.Full || h.synced && r.Seq == h.seq+1
	h.seq, h.answers, h.heardAt, h.floor, h.configured, h.totals = r.Seq, r.SentAt, now, r.Floor, r.Capacity, r.Ports
	if len(r.Shares) > 0 {
		h.shares = append(h.shares[:0], r.Shares...)
	}
	if h.synced && h.probe != 0 && r.Lease.Compare(p.fence(h.probe)) >= 0 {
		h.freshAt, h.probe = h.probeAt, 0
	}
	if p.needsAnswer(h, r) {
		d.owe(now, h, atOnce)
	}
	// Incarnations have no order, and a dead one's report may come late. But one that has taken a lease was alive then.
	latest := r.Lease == p.fence(r.Lease.Seq) && r.Lease.Seq >= h.firstLease
	for i := range r.Uses {
		pile := &d.piles[r.Uses[i].Coflow%parts]
		pile.mentions = append(pile.mentions, mention{&r.Uses[i], h, h.incarnation, h.life, h.id, r.Full, latest})
	}
	for _, count := range r.Counts {
		pile := &d.piles[count.Coflow%parts]
		pile.legacies = append(pile.legacies, legacy{h.id, count})
	}
	for _, ack := range r.Acks {
		pile := &d.piles[ack.Coflow%parts]
		pile.acks = append(pile.acks, ack)
	}
}

// read takes the counts first, so that a coflow does not complete without its last bytes.
func (b *book) read(now coflow.Time, part int) {
	for _, d := range b.planner.desks {
		pile := &d.piles[part]
		b.mentions, pile.mentions = append(b.mentions, pile.mentions...), pile.mentions[:0]
	}
	var found [fetchAhead]*entry
	for mentions := range slices.Chunk(b.mentions, fetchAhead) {
		b.fetch(mentions, found[:len(mentions)])
		for i := range mentions {
			if m := &mentions[i]; found[i] != nil {
				found[i].hear(now, m)
			} else if state := b.stateOf(m.told.Coflow); state.Ended() {
				n := b.notify(m.host, m.number, m.told.Coflow)
				n.ended = state
				if m.told.Held || state != coflow.Complete {
					n.haste = urgent
				}
			} else { // It may be provisional, or a newer leader may have admitted it.
				b.keepMention(*m)
			}
		}
	}
	b.mentions = b.mentions[:0]
	b.readLegacies(part)
	b.readAcks(now, part)
}

// readLegacies must follow the mentions, since one of those may be the latest only of the incarnations heard before it.
func (b *book) readLegacies(part int) {
	for _, d := range b.planner.desks {
		pile := &d.piles[part]
		for _, l := range pile.legacies {
			if e := b.entries[l.Coflow]; e != nil {
				e.inherit(l)
			} else {
				b.keepLegacy(l)
			}
		}
		pile.legacies = pile.legacies[:0]
	}
}

// readAcks takes the retries that have begun first, so that no delivery in the same reports completes their coflows.
func (b *book) readAcks(now coflow.Time, part int) {
	for _, begun := range [...]bool{true, false} {
		for _, d := range b.planner.desks {
			for _, ack := range d.piles[part].acks {
				if (ack.Stage == wire.Begun) != begun {
					continue
				}
				if e := b.entries[ack.Coflow]; e != nil {
					e.acknowledge(now, ack)
				} else {
					b.keepAck(ack)
				}
			}
		}
	}
	for _, d := range b.planner.desks {
		d.piles[part].acks = d.piles[part].acks[:0]
	}
}

// fetch finds the entries that are mentioned, and reads a word from each line of memory that hearing them will touch.
// That lets the cache misses overlap, which they would not if each mention were dealt with as it came.
func (b *book) fetch(mentions []mention, found []*entry) {
	sum := 0
	for i := range mentions {
		sum += int(mentions[i].told.Coflow) + int(mentions[i].told.Ports[coflow.Ingress].Finished)
	}
	for i := range mentions {
		found[i] = b.entries[mentions[i].told.Coflow]
	}
	for _, e := range found {
		if e != nil {
			sum += len(e.uses.places) + e.ports + int(e.activeAt)
		}
	}
	for i, e := range found {
		if e != nil && len(e.uses.table) > 0 {
			sum += int(e.uses.table[e.uses.home(mentions[i].number)].place)
		}
	}
	var uses [fetchAhead]*use
	for i, e := range found {
		if e != nil {
			uses[i] = e.uses.find(mentions[i].number)
		}
	}
	for _, u := range uses {
		if u != nil {
			sum += int(u.counted.Host) + int(u.ports[coflow.Egress].Finished) + int(u.ports[coflow.Ingress].Finished) + int(u.heardAt)
		}
	}
	b.fetched = sum
}

func (e *entry) hear(now coflow.Time, m *mention) {
	u := e.uses.claim(m.number, len(e.stated))
	isNew := u.life != m.life || u.host != m.host
	if isNew {
		e.retire(now, u)
		u.host, u.life, u.saved = m.host, m.life, e.past.count(m.number, m.incarnation)
		u.counted, u.proven = Count{m.number, m.incarnation, u.saved}, e.past.count(m.number, allIncarnations) > 0
		u.spent, u.spending = e.past.count(m.number|spentMark, m.incarnation), false
	}
	if m.told.Spent > u.spent {
		u.spent, u.spending, e.unsaved = m.told.Spent, true, true
	}
	if m.told.Ports != u.ports {
		e.activeAt = now
	}
	wasOpen, rates := u.open() > 0, u.rates
	e.update(u, &m.told.Ports, m.told.Held)
	u.heardAt = now
	if received := u.ports[coflow.Ingress].Bytes; u.proven || m.told.Earlier > 0 {
		e.recount(u, received, m)
	} else if received > u.counted.Bytes {
		e.service, u.counted.Bytes, e.unsaved = e.service+received-u.counted.Bytes, received, true
	}
	if e.busiest >= e.busiestMark || e.service >= e.serviceMark {
		e.reshape()
	}
	needsTerms := u.open() > 0 && (m.full || !wasOpen) || u.rates != rates
	closed := wasOpen && u.open() == 0
	if !isNew && !m.full && !needsTerms && !closed {
		return
	}
	n := e.notify(u)
	n.closed = closed
	if needsTerms {
		n.terms, n.haste = e.termsOf(u), e.hasteOfTerms(now, 0)
	}
	if isNew || m.full {
		n.seal = e.seal
		if e.seal != nil && u.held {
			n.haste = atOnce
		}
	}
	if isNew {
		n.coflows = 1
	}
}

// recount is for a host whose agent has restarted during the coflow. That is rare, so it is worked out in the past.
func (e *entry) recount(u *use, received coflow.Bytes, m *mention) {
	host, earlier := m.number, m.told.Earlier
	if m.latest { // what a later one has spent may be among these bytes
		earlier += e.past.spentByOthers(host, m.incarnation)
	}
	e.past.Merge(Progress{Counts: []Count{u.counted}})
	before := e.past.received(host)
	if all := (Count{host, allIncarnations, earlier + received}); all.Bytes > e.past.count(host, allIncarnations) {
		e.past.Merge(Progress{Counts: []Count{all}})
		e.newCounts, e.unsaved, u.proven = append(e.newCounts, all), true, true
	}
	if received > u.counted.Bytes {
		u.counted.Bytes, e.unsaved = received, true
		e.past.Merge(Progress{Counts: []Count{u.counted}})
	}
	e.service += e.past.received(host) - before
}

// inherit takes a dead incarnation's saved count as it would take a late report. Counts of one incarnation merge by their
// maximum, so a copy or an old disk adds nothing.
func (e *entry) inherit(l legacy) {
	if u := e.uses.find(l.host); u != nil && u.life != 0 {
		e.past.Merge(Progress{Counts: []Count{u.counted}})
		if u.counted.Incarnation == l.Incarnation { // Its own late reports must not add these bytes again.
			u.counted.Bytes = max(u.counted.Bytes, l.Received)
		}
	}
	before := e.past.received(l.host)
	for _, count := range [...]Count{{l.host, l.Incarnation, l.Received}, {l.host | spentMark, l.Incarnation, l.Spent}} {
		if count.Bytes > e.past.count(count.Host, count.Incarnation) {
			e.past.Merge(Progress{Counts: []Count{count}})
			e.newCounts = append(e.newCounts, count)
			e.unsaved = true
		}
	}
	e.service += e.past.received(l.host) - before
	if e.service >= e.serviceMark {
		e.reshape()
	}
}

// update replaces what is known of a use, and keeps its coflow's sums.
func (e *entry) update(u *use, ports *[2]wire.PortUse, held bool) {
	wasOpen := u.open()
	for side := range ports {
		was, now := &u.ports[side], &ports[side]
		if now.Backlogged != was.Backlogged || now.Finished != was.Finished {
			e.reshape()
		}
		e.ports += min(int(now.Backlogged), 1) - min(int(was.Backlogged), 1)
		e.moving[side] += int(now.Backlogged) - int(was.Backlogged)
		e.finished[side] += max(int(now.Finished)-int(was.Finished), 0)
		e.busiest, e.largest = max(e.busiest, now.Bytes), max(e.largest, now.Largest)
		if now.Backlogged == 0 {
			u.rates[side] = 0
		}
	}
	u.ports, u.held = *ports, held
	e.open += u.open() - wasOpen
}

// depart ends a life of a host. Finding its uses takes a look at every coflow, so one sweep does that for many hosts.
func (d *desk) depart(h *host) {
	d.departed = d.departed || h.contact
	h.life++
	h.contact, h.terms, h.sealed, h.ended, h.shares = false, nil, nil, nil, nil
}

// sweep retires the uses of hosts that have departed.
func (p *Planner) sweep(now coflow.Time) {
	departed := false
	for _, d := range p.desks {
		departed, d.departed = departed || d.departed, false
	}
	if !departed {
		return
	}
	for _, e := range p.active {
		for u := range e.uses.all {
			if u.life != u.host.life {
				e.retire(now, u)
			}
		}
	}
}

// retire forgets a use, except for the bytes that it has delivered.
func (e *entry) retire(now coflow.Time, u *use) {
	if u.life == 0 {
		return
	}
	if u.open() > 0 { // Forgetting its flows does not end them.
		e.witnesses = append(e.witnesses, witness{host: u.counted.Host, since: now})
	}
	e.update(u, &[2]wire.PortUse{}, false)
	e.notify(u).coflows, u.life = -1, 0
	for _, count := range [...]Count{u.counted, u.spentCount()} {
		if count.Bytes > 0 {
			e.past.Merge(Progress{Counts: []Count{count}})
			e.newCounts = append(e.newCounts, count)
		}
	}
}
