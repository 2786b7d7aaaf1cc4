package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Report takes in an agent's report.
func (p *Planner) Report(now coflow.Time, r *wire.Report) { p.hear(now, r, r.Seq) }

// Hear takes in reports that have waited in a Backlog.
func (p *Planner) Hear(now coflow.Time, runs []*Run) {
	for _, run := range runs {
		p.hear(now, &run.report, run.first)
	}
}

// hear takes in a report that stands for all of its agent's from the first on.
func (p *Planner) hear(now coflow.Time, r *wire.Report, first uint64) {
	h := p.hosts[r.Host]
	if h == nil {
		return
	}
	if !h.contact || r.Incarnation != h.incarnation {
		p.retire(h)
		h.contact, h.incarnation, h.seq, h.synced = true, r.Incarnation, 0, false
	}
	if r.Seq <= h.seq {
		return
	}
	h.renews = 0
	h.synced = r.Full || h.synced && first == h.seq+1
	h.seq, h.answers, h.heardAt, h.floor, h.configured, h.totals = r.Seq, r.SentAt, now, r.Floor, r.Capacity, r.Ports
	if len(r.Shares) > 0 {
		h.shares = append(h.shares[:0], r.Shares...)
	}
	if r.Full {
		h.sealed, h.ended = h.sealed[:0], h.ended[:0]
	}
	for i, u := range p.fetch(h, r.Uses) {
		p.hearUse(now, h, u, &r.Uses[i], r.Full)
	}
	for _, ack := range r.Acks {
		p.hearAck(now, r.Host, ack)
	}
	if h.synced && h.probe != 0 && r.Lease.Compare(p.fence(h.probe)) >= 0 {
		h.freshAt, h.probe = h.probeAt, 0
	}
	p.owe(h)
}

// fetch finds the uses that a report names, with nil for a new one. Reading a word of each here lets their cache misses
// overlap, which they would not if each were dealt with as it was found.
func (p *Planner) fetch(h *host, told []wire.Use) []*use {
	p.found = p.found[:0]
	for i := range told {
		var u *use
		if at, known := h.find(told[i].Coflow); known {
			u = h.places[at].use
		}
		p.found = append(p.found, u)
	}
	sum := 0
	for _, u := range p.found {
		if u != nil {
			sum += int(u.saved) + int(u.ports[coflow.Egress].Open) + u.inEntry
		}
	}
	for _, u := range p.found {
		if u != nil {
			e := u.entry
			sum += int(e.queue) + int(e.busiest) + e.ports + int(e.activeAt)
		}
	}
	p.fetched = sum
	return p.found
}

func (p *Planner) hearUse(now coflow.Time, h *host, u *use, told *wire.Use, full bool) {
	isNew := u == nil
	if isNew {
		at, repeated := h.find(told.Coflow)
		if repeated { // within this report, which no honest agent does
			return
		}
		e := p.entries[told.Coflow]
		if e == nil {
			// A coflow that is not known to have ended may be one that a newer leader has admitted.
			if state := p.stateOf(told.Coflow); state.Ended() {
				h.ended = append(h.ended, wire.Ended{Coflow: told.Coflow, State: state})
			}
			return
		}
		u = h.newUse()
		*u = use{entry: e, host: h, inEntry: len(e.uses)}
		u.saved = e.past.count(h.id, h.incarnation)
		u.counted = Count{h.id, h.incarnation, u.saved}
		h.places, e.uses = slices.Insert(h.places, at, place{id: told.Coflow, use: u, entry: e}), append(e.uses, u)
	}
	e := u.entry
	if (isNew || full) && e.seal != nil {
		h.sealed = append(h.sealed, wire.Sealed{Coflow: told.Coflow, Seal: *e.seal})
	}
	if told.Ports != u.ports {
		e.activeAt = now
	}
	p.update(u, &told.Ports, told.Held)
	if received := u.ports[coflow.Ingress].Bytes; received > u.counted.Bytes {
		e.service, u.counted.Bytes, e.unsaved = e.service+received-u.counted.Bytes, received, true
	}
	if e.busiest >= e.busiestMark || e.service >= e.serviceMark {
		p.reshape(e)
	}
}

// update replaces what is known of a use, and keeps its coflow's sums.
func (p *Planner) update(u *use, ports *[2]wire.PortUse, held bool) {
	e, wasOpen := u.entry, u.open()
	for side := range ports {
		was, now := &u.ports[side], &ports[side]
		if now.Backlogged != was.Backlogged || now.Finished != was.Finished {
			p.reshape(e)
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
	if open := u.open() > 0; open != (wasOpen > 0) {
		at, _ := u.host.find(e.ticket.Coflow)
		u.host.places[at].open = open
	}
}

func (u *use) open() int {
	n := int(u.ports[coflow.Egress].Open) + int(u.ports[coflow.Ingress].Open)
	if u.held {
		n++
	}
	return n
}

// retire forgets an incarnation of an agent, except for the bytes that it has delivered.
func (p *Planner) retire(h *host) {
	for _, at := range h.places {
		u, e := at.use, at.entry
		p.update(u, &[2]wire.PortUse{}, false)
		if count := u.counted; count.Bytes > 0 {
			e.past.Merge(Progress{Counts: []Count{count}})
			e.retired = append(e.retired, count)
		}
		last := len(e.uses) - 1
		e.uses[u.inEntry], e.uses[last].inEntry = e.uses[last], u.inEntry
		e.uses = e.uses[:last]
	}
	h.places, h.sealed, h.ended, h.shares = nil, nil, nil, nil
}
