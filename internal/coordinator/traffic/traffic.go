// Package traffic keeps the leader's record of what coflows have moved through which ports, so that it can be played
// again in the simulator. It reads the same reports as the planner, and also those that come after a coflow's end: a
// small coflow is often complete before its senders have mentioned it.
package traffic

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// MaxPorts bounds the record of ended coflows to about 70 MB. The oldest coflows are dropped first.
	MaxPorts = 1 << 21
	// maxOpen bounds the open records, since agents could otherwise name coflows without end.
	maxOpen = 1 << 17
	// A coflow's record is closed once it has ended and no report has mentioned it for this long.
	settleAfter = time.Second
)

// A Port is what one coflow has moved through one port.
type Port struct {
	Host    coflow.Host
	Flows   uint32
	Open    uint32 // the flows that were unfinished at the last report; if there are any, Bytes may be too low
	Bytes   coflow.Bytes
	Crossed coflow.Bytes  // the part of Bytes that has also passed the uplink of the host's rack
	FirstAt coflow.Time   // when the leader first heard that there were bytes to move
	Busy    time.Duration // as in wire.PortCoflow
}

// A Coflow is the record of one coflow. Its times are on the registry's clock.
type Coflow struct {
	ID                    coflow.ID
	Tenant                coflow.Tenant
	State                 coflow.State
	RegisteredAt, EndedAt coflow.Time
	SealedAt              coflow.Time // of a coflow of connections, whose job seals it when it has its bytes; or 0
	Ports                 [2][]Port   // by side, in order of host
}

// Size is the number of ports in the record.
func (c *Coflow) Size() int { return len(c.Ports[coflow.Egress]) + len(c.Ports[coflow.Ingress]) }

// A Log is one unbroken record. Its methods are not safe for concurrent use.
type Log struct {
	// From and Until are the span in which no coflow is missing.
	From, Until coflow.Time

	open   map[coflow.ID]*openRecord
	put    map[coflow.ID]Coflow // those from Put that have not ended
	closed []Coflow             // in the order in which they were closed
	size   int                  // the ports of the closed records
}

// An openRecord is the record of a coflow that may still be reported.
type openRecord struct {
	known             registry.Coflow // Its ID is 0 until the registry has been asked.
	heardAt, sealedAt coflow.Time
	hosts             map[coflow.Host]*hostCoflow
}

// A hostCoflow adds up the counters of a host's agents, which start again from 0 with each incarnation.
type hostCoflow struct {
	incarnation uint64
	earlier     [2]Port
	ports       [2]Port
}

// NewLog starts a record.
func NewLog(now coflow.Time) *Log {
	return &Log{From: now, Until: now, open: map[coflow.ID]*openRecord{}, put: map[coflow.ID]Coflow{}}
}

// Add takes in a report.
func (l *Log) Add(now coflow.Time, r *wire.Report) {
	l.addRows(now, r, r.Coflows)
	l.addRows(now, r, r.LastRows)
}

func (l *Log) addRows(now coflow.Time, r *wire.Report, rows []wire.HostCoflow) {
	for i := range rows {
		reported := &rows[i]
		f := l.hear(now, reported.Coflow)
		if f == nil {
			continue
		}
		u := f.hosts[r.Host]
		if u == nil {
			u = &hostCoflow{incarnation: r.Incarnation}
			f.hosts[r.Host] = u
		}
		u.add(now, r, reported)
	}
}

// Sealed notes the seal of a coflow of connections.
func (l *Log) Sealed(now coflow.Time, id coflow.ID) {
	if f := l.hear(now, id); f != nil {
		f.sealedAt = cmp.Or(f.sealedAt, now)
	}
}

// hear finds or opens a coflow's record. It returns nil if there are too many.
func (l *Log) hear(now coflow.Time, id coflow.ID) *openRecord {
	f := l.open[id]
	if f == nil && len(l.open) < maxOpen {
		f = &openRecord{hosts: map[coflow.Host]*hostCoflow{}}
		l.open[id] = f
	}
	if f != nil {
		f.heardAt = now
	}
	return f
}

func (u *hostCoflow) add(now coflow.Time, r *wire.Report, reported *wire.HostCoflow) {
	for side, port := range reported.Ports {
		p := &u.ports[side]
		if r.Incarnation != u.incarnation {
			u.earlier[side] = *p
		}
		if p.FirstAt == 0 && (port.Bytes > 0 || port.Backlogged > 0) {
			p.FirstAt = now
		}
		p.Host = r.Host
		p.Open = port.Open
		p.Bytes = max(p.Bytes, u.earlier[side].Bytes+port.Bytes)
		p.Crossed = max(p.Crossed, u.earlier[side].Crossed+port.Crossed)
		p.Busy = max(p.Busy, port.Busy)
		p.Flows = max(p.Flows, port.Open+port.Finished)
	}
	u.incarnation = r.Incarnation
}

// Put takes the whole record of a coflow that the registry does not know. One that has not ended replaces the last.
func (l *Log) Put(c Coflow) {
	if !c.State.Ended() {
		l.put[c.ID] = c
		return
	}
	delete(l.put, c.ID)
	l.close(c)
}

// Unsettled lists the coflows whose state the next Review needs from the registry.
func (l *Log) Unsettled() (ids []coflow.ID) {
	for id, f := range l.open {
		if !f.known.State.Ended() {
			ids = append(ids, id)
		}
	}
	return ids
}

// Review takes coflows as the registry has them, and closes the records that are finished.
func (l *Log) Review(now coflow.Time, found []registry.Coflow) {
	l.Until = now
	current := map[coflow.ID]bool{}
	for _, c := range found {
		if f := l.open[c.ID]; f != nil {
			f.known = c
			current[c.ID] = !c.State.Ended()
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.open)) {
		f := l.open[id]
		if current[id] || now < max(f.heardAt, f.known.EndedAt)+settleAfter {
			continue
		}
		delete(l.open, id)
		if f.known.State.Ended() { // Otherwise the registry does not know it, or no longer does.
			l.close(f.record())
		}
	}
}

func (l *Log) close(c Coflow) {
	if c.Size() == 0 {
		return
	}
	l.closed = append(l.closed, c)
	l.size += c.Size()
	for l.size > MaxPorts {
		oldest := &l.closed[0]
		l.From = max(l.From, oldest.EndedAt)
		l.size -= oldest.Size()
		*oldest = Coflow{}
		l.closed = l.closed[1:]
	}
}

func (f *openRecord) record() Coflow {
	c := Coflow{ID: f.known.ID, Tenant: f.known.Tenant, State: f.known.State, RegisteredAt: f.known.RegisteredAt, SealedAt: f.sealedAt}
	if c.State.Ended() {
		c.EndedAt = f.known.EndedAt
	}
	for side := range c.Ports {
		for _, u := range f.hosts {
			if u.ports[side].Bytes > 0 || u.ports[side].Open > 0 {
				c.Ports[side] = append(c.Ports[side], u.ports[side])
			}
		}
		slices.SortFunc(c.Ports[side], func(a, b Port) int { return cmp.Compare(a.Host, b.Host) })
	}
	return c
}

// Page returns the coflows with IDs above after that had not ended by the time since, in order of ID. It stops once
// they have so many ports, and then reports that there may be more.
func (l *Log) Page(after coflow.ID, since coflow.Time, ports int) (page []Coflow, more bool) {
	records := map[coflow.ID]func() Coflow{}
	for id, f := range l.open {
		if id > after && f.known.ID != 0 && (!f.known.State.Ended() || f.known.EndedAt >= since) {
			records[id] = f.record
		}
	}
	for id, c := range l.put {
		if id > after {
			records[id] = func() Coflow { return c }
		}
	}
	for i := range l.closed { // A late report may have reopened a record, and the earlier record says more.
		if c := &l.closed[len(l.closed)-1-i]; c.ID > after && c.EndedAt >= since {
			records[c.ID] = func() Coflow { return *c }
		}
	}
	for _, id := range slices.Sorted(maps.Keys(records)) {
		if ports <= 0 {
			return page, true
		}
		c := records[id]()
		page = append(page, c)
		ports -= 1 + c.Size()
	}
	return page, false
}
