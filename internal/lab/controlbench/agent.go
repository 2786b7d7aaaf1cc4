package controlbench

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/host"
	"github.com/shufflefair/shufflefair/internal/uplink"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const capacity = 25_000 * coflow.Mbps

// An event is a change on one port: some flows open, or one finishes, or else the coflow crosses a threshold.
type event struct {
	at       coflow.Time
	use      *use
	side     coflow.Side
	opened   uint32
	finishes bool
	flow     coflow.FlowID
	receiver coflow.Host
	size     coflow.Bytes
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)        { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any          { *a = (*a)[:len(*a)-1]; return nil }

// A use is a coflow on a synthetic host.
type use struct {
	id      coflow.ID
	ports   [2]port
	script  []event // until the agent takes it
	acks    []wire.Acked
	listed  bool
	changed bool
	ended   bool
}

// An echo is a sender's acknowledgement.
type echo struct {
	due coflow.Time
	use *use
	ack wire.Acked
}

// A port carries its part of a coflow at an even rate.
type port struct {
	total, largest coflow.Bytes
	from, until    coflow.Time
	open, finished uint32

	waveAt coflow.Time // of the last opening in the script, which is at index wave
	wave   int
}

func (p *port) at(now coflow.Time) wire.PortUse {
	done := min(max(float64(now-p.from)/float64(p.until-p.from+1), 0), 1)
	return wire.PortUse{
		Bytes: coflow.Bytes(done * float64(p.total)), Largest: coflow.Bytes(done * float64(p.largest)),
		Open: p.open, Backlogged: p.open, Finished: p.finished,
	}
}

// A change waits for a lease that answers the report that carried it.
type change struct{ at, reportedAt coflow.Time }

// An agent moves no data, but reports and takes leases by the rules of the real one, over the real link.
type agent struct {
	cell *cell
	link *uplink.Client
	next atomic.Int64 // when step has something to do

	mu         sync.Mutex
	report     wire.Report // the next one
	agenda     agenda
	uses       []*use
	ids        []coflow.ID // of uses
	changed    []*use
	echoes     []echo
	changes    []change
	nextReport coflow.Time
	fullAt     coflow.Time
	sharedAt   coflow.Time
	pace       host.Pace
	leaseEnds  coflow.Time   // of the last lease that was live when it came, or 0
	termAt     coflow.Time   // when the first such lease of the present term came
	margin     time.Duration // the least that a lease has had left
	expired    int64
}

func (a *agent) expect(u *use) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range u.script {
		heap.Push(&a.agenda, e)
	}
	u.script = nil
	a.reportBy(coflow.Never)
}

func (a *agent) reportBy(at coflow.Time) {
	a.nextReport = min(a.nextReport, at)
	next := a.nextReport
	if len(a.agenda) > 0 {
		next = min(next, a.agenda[0].at)
	}
	a.next.Store(int64(next))
}

func (a *agent) step(now coflow.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.agenda) > 0 && a.agenda[0].at <= now {
		if due := a.agenda[0].at; a.cell.measuring(due) {
			a.cell.result.Lag.Add(now - due)
		}
		a.apply(a.agenda[0])
		heap.Pop(&a.agenda)
	}
	if now >= a.nextReport {
		a.send(now)
	}
	a.reportBy(coflow.Never)
}

func (a *agent) apply(e event) {
	u, p := e.use, &e.use.ports[e.side]
	if !u.listed {
		u.listed, a.uses, a.ids = true, append(a.uses, u), append(a.ids, u.id)
	}
	a.touch(u)
	p.open += e.opened
	a.changes = append(a.changes, change{e.at, coflow.Never})
	due := a.pace.Change(e.at)
	if e.finishes {
		p.open, p.finished = p.open-1, p.finished+1
		ack := wire.Acked{Coflow: u.id, Flow: e.flow, Receiver: e.receiver, Bytes: e.size}
		u.acks = append(u.acks, ack)
		a.queueAck(e.at, u, ack)
		if p.open == 0 && e.side == coflow.Ingress { // this may be what completes the coflow
			due = a.pace.Completion(e.at)
		}
	}
	if a.cell.ReportEvery == 0 {
		a.reportBy(due)
	}
}

func (a *agent) touch(u *use) {
	if !u.changed {
		u.changed, a.changed = true, append(a.changed, u)
	}
}

func (a *agent) queueAck(now coflow.Time, u *use, ack wire.Acked) {
	if ack.Receiver == a.report.Host {
		a.report.Acks = append(a.report.Acks, ack)
	} else {
		a.echoes = append(a.echoes, echo{now + host.SendersWait, u, ack})
	}
}

func (a *agent) send(now coflow.Time) {
	r := &a.report
	counts, beat := a.pace.Report(now, rand.Float64())
	if r.Full {
		r.Acks, a.echoes, a.fullAt = r.Acks[:0], nil, now
		for _, u := range a.uses {
			a.touch(u)
			for _, ack := range u.acks {
				a.queueAck(now, u, ack)
			}
		}
	} else if counts {
		for _, u := range a.uses {
			if u.ports[0].open+u.ports[1].open > 0 { // every open coflow makes some progress between heartbeats
				a.touch(u)
			}
		}
	}
	for _, u := range a.changed {
		if u.changed = false; !u.ended {
			r.Uses = append(r.Uses, wire.Use{Coflow: u.id, Ports: [2]wire.PortUse{u.ports[0].at(now), u.ports[1].at(now)}})
		}
	}
	a.changed = a.changed[:0]
	for ; len(a.echoes) > 0 && a.echoes[0].due <= now; a.echoes = a.echoes[1:] {
		if e := a.echoes[0]; !e.use.ended {
			r.Acks = append(r.Acks, e.ack)
		}
	}
	moved := capacity.Over(now - a.cell.born)
	if now-a.sharedAt >= time.Second {
		for t := range a.cell.traffic.tenants {
			r.Shares = append(r.Shares, wire.Share{Tenant: coflow.Tenant(t), Entitled: moved / 400, Received: moved / 40})
		}
		a.sharedAt = now
	}
	for i := len(a.changes) - 1; i >= 0 && a.changes[i].reportedAt == coflow.Never; i-- {
		a.changes[i].reportedAt = now
	}
	if every := a.cell.ReportEvery; every == 0 {
		a.nextReport = beat
	} else {
		a.nextReport = now + every - (now-a.nextReport)%every // a late report does not put off the next
	}
	r.Seq, r.SentAt, r.Floor = r.Seq+1, now, now >= a.leaseEnds
	r.Ports = [2]wire.PortTotals{{Granted: moved, Moved: moved}, {Granted: moved, Moved: moved}}
	a.link.Report(r)
	r.Full, r.Uses, r.Acks, r.Shares = false, r.Uses[:0], r.Acks[:0], r.Shares[:0]
}

func (a *agent) leaderChanged() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.resync(clock.Now())
}

func (a *agent) resync(now coflow.Time) {
	a.report.Full = true
	a.reportBy(now)
}

func (a *agent) takeLease(l *wire.Lease) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, last := clock.Now(), a.report.Lease
	if l.Fence.Compare(last) <= 0 {
		return
	}
	if missed := l.Fence.Seq > 1 && (l.Fence.Term != last.Term || l.Fence.Seq != last.Seq+1); missed || l.Resync && l.Answers >= a.fullAt {
		a.resync(now)
	}
	a.report.Lease, a.pace.Asked = l.Fence, l.ReportGap
	if l.Fence.Term != last.Term {
		a.termAt = 0
	}
	if ends := l.Begins() + l.Settings.Lease; ends > now {
		if a.leaseEnds == 0 {
			a.cell.leased.Add(1)
		}
		a.endLease(now)
		a.leaseEnds, a.termAt = ends, cmp.Or(a.termAt, now)
	}
	if !l.Resync {
		a.answer(now, l.Answers)
	}
	for _, ended := range l.Ended {
		if i := slices.Index(a.ids, ended.Coflow); i >= 0 {
			a.uses[i].ended = true
			a.uses, a.ids = slices.Delete(a.uses, i, i+1), slices.Delete(a.ids, i, i+1)
		}
	}
}

func (a *agent) answer(now, reportedBy coflow.Time) {
	n := 0
	for ; n < len(a.changes) && a.changes[n].reportedAt <= reportedBy; n++ {
		if at := a.changes[n].at; a.cell.measuring(at) {
			a.cell.result.Staleness.Add(now - at)
		}
	}
	a.changes = slices.Delete(a.changes, 0, n)
}

// endLease notes how much of the present lease was left when it was no longer needed.
func (a *agent) endLease(now coflow.Time) {
	if a.leaseEnds != 0 {
		a.margin = min(a.margin, a.leaseEnds-now)
		if now >= a.leaseEnds {
			a.expired++
		}
	}
}

// finish stops the agent for good. What is still unanswered counts as answered now, the least that it would have waited.
func (a *agent) finish(now coflow.Time, r *cellResult) {
	a.mu.Lock()
	a.answer(now, coflow.Never)
	a.endLease(now)
	r.LeastMargin, r.Expired = min(r.LeastMargin, a.margin), r.Expired+a.expired
	if a.termAt < coflow.Time(a.cell.origin.Load())+a.cell.Duration {
		a.termAt = now
	}
	r.LastNewTerm = max(r.LastNewTerm, a.termAt)
}
