package controlbench

import (
	"cmp"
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
	flow     coflow.FlowID
	size     coflow.Bytes
	receiver coflow.Host
	opened   uint32
	side     coflow.Side
	finishes bool
}

// A use is a coflow on a synthetic host.
type use struct {
	ports   [2]port
	script  []event // what is still to come, in order
	acks    []wire.Acked
	since   coflow.Time // its first event
	demoted coflow.Time // when it leaves the first queue, or Never
	ended   bool
}

// A cue is what an agent must know of a use between reports. An agent's lie side by side, so that it can look at all.
type cue struct {
	id      coflow.ID
	use     *use
	changes coflow.Time // when its next event is, or Never
	hurries coflow.Time // the next that asks for a report. Its host is taken to have other coflows.
	drains  coflow.Time // when its ingress port next has no flow left, which may be what completes the coflow
	started bool
	open    [2]bool // by side
}

func (c *cue) look() {
	u := c.use
	c.changes, c.drains, c.open = coflow.Never, coflow.Never, [2]bool{u.ports[0].open > 0, u.ports[1].open > 0}
	if len(u.script) > 0 {
		c.changes = u.script[0].at
	}
	c.hurries = coflow.Never
	if i := slices.IndexFunc(u.script, func(e event) bool { return e.at-u.since >= host.Heartbeat || e.at >= u.demoted }); i >= 0 {
		c.hurries = u.script[i].at
	}
	open := u.ports[coflow.Ingress].open
	for i := range u.script {
		if e := &u.script[i]; e.side == coflow.Ingress {
			if open += e.opened; e.finishes {
				if open--; open == 0 {
					c.drains = e.at
					return
				}
			}
		}
	}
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
	cell       *cell
	link       *uplink.Client
	nextReport atomic.Int64 // written under mu

	mu        sync.Mutex
	report    wire.Report // the next one
	cues      []cue
	echoes    []echo
	changes   []change
	fullAt    coflow.Time
	sharedAt  coflow.Time
	pace      host.Pace
	leaseEnds coflow.Time   // of the last lease that was live when it came, or 0
	termAt    coflow.Time   // when the first such lease of the present term came
	margin    time.Duration // the least that a lease has had left
	expired   int64
}

func (a *agent) expect(id coflow.ID, u *use) {
	u.since = u.script[0].at
	c := cue{id: id, use: u}
	c.look()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.cues = append(a.cues, c)
	a.await(c.hurries, c.drains)
}

// await brings the next report forward, for a change and a drained port that are to come.
func (a *agent) await(change, drain coflow.Time) {
	if a.cell.ReportEvery == 0 {
		a.reportBy(min(a.pace.Change(change), a.pace.Urgent(drain)))
	}
}

func (a *agent) reportBy(at coflow.Time) { a.nextReport.Store(min(a.nextReport.Load(), int64(at))) }

// catchUp plays a use's events until now. Nothing shows them before a report does, so they can wait for it.
func (a *agent) catchUp(now coflow.Time, c *cue) {
	u := c.use
	for ; len(u.script) > 0 && u.script[0].at <= now; u.script = u.script[1:] {
		e := &u.script[0]
		p := &u.ports[e.side]
		a.changes = append(a.changes, change{e.at, now})
		if p.open += e.opened; e.finishes {
			p.open, p.finished = p.open-1, p.finished+1
			ack := wire.Acked{Coflow: c.id, Flow: e.flow, Receiver: e.receiver, Bytes: e.size}
			if u.acks = append(u.acks, ack); !a.report.Full {
				a.queueAck(e.at, u, ack)
			}
		}
	}
	c.started = true
	c.look()
}

func (a *agent) queueAck(now coflow.Time, u *use, ack wire.Acked) {
	if ack.Receiver == a.report.Host {
		a.report.Acks = append(a.report.Acks, ack)
	} else {
		a.echoes = append(a.echoes, echo{now + host.SendersWait, u, ack})
	}
}

func (a *agent) send() {
	a.mu.Lock()
	defer a.mu.Unlock()
	r, now, due := &a.report, clock.Now(), coflow.Time(a.nextReport.Load())
	if a.cell.measuring(due) {
		a.cell.result.Lag.Add(now - due)
	}
	counts, beat := a.pace.Report(now, rand.Float64())
	if r.Full {
		a.echoes, a.fullAt = nil, now
	}
	change, drain := coflow.Never, coflow.Never
	for i := range a.cues {
		c := &a.cues[i]
		changed := c.changes <= now
		if changed {
			a.catchUp(now, c)
		}
		grown := c.open[coflow.Ingress] || c.open[coflow.Egress] && a.pace.CountsSent(c.id) // Every open coflow makes some progress.
		if u := c.use; changed || r.Full && c.started || counts && grown {
			r.Uses = append(r.Uses, wire.Use{Coflow: c.id, Ports: [2]wire.PortUse{u.ports[0].at(now), u.ports[1].at(now)}})
		}
		if r.Full {
			for _, ack := range c.use.acks {
				a.queueAck(now, c.use, ack)
			}
		}
		change, drain = min(change, c.hurries), min(drain, c.drains)
	}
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
	if every := a.cell.ReportEvery; every > 0 {
		beat = now + every - (now-due)%every // a late report does not put off the next
	}
	a.nextReport.Store(int64(beat))
	a.await(change, drain)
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
	a.report.Lease = l.Fence
	a.pace.Hear(l)
	if l.Prompt {
		a.reportBy(a.pace.Urgent(now))
	}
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
		if i := slices.IndexFunc(a.cues, func(c cue) bool { return c.id == ended.Coflow }); i >= 0 {
			a.catchUp(now, &a.cues[i]) // a change that is yet to be reported still waits for its answer
			a.cues[i].use.ended = true
			a.cues[i] = a.cues[len(a.cues)-1]
			a.cues = a.cues[:len(a.cues)-1]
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
	for i := range a.cues {
		a.catchUp(now, &a.cues[i])
	}
	a.answer(now, coflow.Never)
	a.endLease(now)
	r.LeastMargin, r.Expired = min(r.LeastMargin, a.margin), r.Expired+a.expired
	if a.termAt < coflow.Time(a.cell.origin.Load())+a.cell.Duration {
		a.termAt = now
	}
	r.LastNewTerm = max(r.LastNewTerm, a.termAt)
}
