package host

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
	"github.com/shufflefair/shufflefair/internal/sched/host/paths"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A hostPort is what the schedulers of a host's two ports have in common. It keeps a gate, and the coflows' figures, in
// step with the flows.
type hostPort struct {
	side           coflow.Side
	gate           *gate.Gate
	window         window
	moved, crossed coflow.Bytes // all payload, and that which has crossed the rack's uplink
	// The port has granted so much that it expects to carry soon, and so much that is overdue and may yet come. On egress
	// only lanes have any: what TCP is about to send, and what it has failed to.
	live, late coflow.Bytes
	// delayed is the part of late that is sure to come, and perhaps all at once. So the port keeps room for all of it.
	// See journal/bugs/in-place/behind-a-long-queue.md.
	delayed  coflow.Bytes
	backlogs [2]int      // how many flows are backlogged: streams, and those in place
	event    trace.Event // scratch, so that tracing allocates nothing

	config  *Config
	terms   *lease.Terms
	paths   *paths.Table
	coflows *Coflows
	counts  *Counts
}

// These index backlogs.
const streamBacklog, laneBacklog = 0, 1

func newHostPort(side coflow.Side, g *gate.Gate, c *Config, terms *lease.Terms, table *paths.Table, coflows *Coflows, counts *Counts) *hostPort {
	return &hostPort{
		side: side, gate: g, window: window{gate: g, terms: terms, outside: &table.Outside},
		config: c, terms: terms, paths: table, coflows: coflows, counts: counts,
	}
}

// wakesBy is when the host must next run, so that it notices its own pauses while flows wait. Short ones hardly hold up lanes.
// The time is rounded, so that a busy host seldom has to set its alarm again.
func (p *hostPort) wakesBy(now coflow.Time) coflow.Time {
	switch {
	case !p.gate.Backlogged():
		return coflow.Never
	case p.isUnhurried():
		return (now + laneSleep).Truncate(health.MaxSleep / 2)
	}
	return (now + health.MaxSleep).Truncate(health.MaxSleep / 2)
}

// isUnhurried reports whether only lanes wait, on clear paths. The kernel wakes the core for all that those need at once.
func (p *hostPort) isUnhurried() bool {
	return p.backlogs[streamBacklog] == 0 && p.gate.CongestedFlows() == 0
}

// join brings a flow to the gate.
func (p *hostPort) join(f *flow) {
	ticket := f.coflow.ticket
	ticket.Weight = p.terms.Weight(&ticket)
	p.gate.Join(&f.gated, &f.portCoflow().gated, ticket, f.Key, f.offset)
}

// leave takes an ending flow away from the gate.
func (p *hostPort) leave(now coflow.Time, f *flow) {
	p.setActivity(now, f, inactive)
	p.setHeld(now, f, false)
	p.setBuffered(now, f, 0)
	if f.gated.Joined() {
		p.gate.Leave(now, &f.gated)
	}
}

// setBacklogged tells the gate whether a flow has a claim to the slice, and in what health.
func (p *hostPort) setBacklogged(now coflow.Time, f *flow, backlogged bool) {
	grade := gate.Absent
	if backlogged && f.isExternal {
		grade = gate.Healthy
	} else if backlogged && f.readerState == reading {
		grade = f.peer.Health(now)
		if f.napping { // It may count as backlogged in a nap or not, so it keeps what share it can, and lessens no other's.
			grade = min(grade, p.gate.Harmless())
		}
	} else if backlogged && f.readerState == untried {
		grade = gate.Faulty
	}
	p.gate.SetBuffered(&f.gated, f.ready, f.more && !f.fin)
	p.gate.SetBacklog(now, &f.gated, grade)
	if f.lane != nil && f.readerState == reading {
		f.gated.LaneMoved(f.movedAt)
	}
	if backlogged && !f.backlogged() {
		f.backloggedAt = now
		p.boundShare(now, f)
		p.setActivity(now, f, backloggedNow)
	} else if !backlogged && f.backlogged() {
		p.setActivity(now, f, backloggedLately)
	}
}

// setActivity keeps a coflow's busyClock, and its count of the flows that make up its width.
func (p *hostPort) setActivity(now coflow.Time, f *flow, to activity) {
	c, was := f.coflow, f.activity
	f.activity = to
	if was == backloggedNow {
		p.backlogs[f.backlogKind]--
	}
	if to == backloggedNow {
		f.backlogKind = streamBacklog
		if f.lane != nil {
			f.backlogKind = laneBacklog
		}
		p.backlogs[f.backlogKind]++
	}
	if p.side == coflow.Ingress && (was == backloggedNow) != (to == backloggedNow) {
		c.busy.follow(now, f, p.terms.Observing())
	}
	active := to != inactive
	if active == (was != inactive) {
		return
	}
	pc := f.portCoflow()
	if active {
		pc.Backlogged++
	} else {
		pc.Backlogged--
	}
	if c.burst != nil && c.burst.Moving(p.side, f.Peer, active) {
		p.coflows.placeInferred(now, c, c.attained())
	}
	if pc.Backlogged <= 1 || pc.gated.Queue() > 0 {
		p.coflows.noteRankChanged(now, c)
	} else {
		p.coflows.noteChanged(c)
	}
}

func (p *hostPort) grant(now coflow.Time, f *flow, n coflow.Bytes) {
	p.charge(now, f, n, (*gate.Gate).Grant)
}

// charge charges n bytes to a flow at the gate, and tells the leader if that demotes its coflow.
func (p *hostPort) charge(now coflow.Time, f *flow, n coflow.Bytes, as func(*gate.Gate, coflow.Time, *gate.Flow, coflow.Bytes)) {
	gated := &f.portCoflow().gated
	queue := gated.Queue()
	as(p.gate, now, &f.gated, n)
	if gated.Queue() != queue {
		p.coflows.noteRankChanged(now, f.coflow)
	}
}

// advance takes a flow past bytes that have been sent or received.
func (p *hostPort) advance(now coflow.Time, f *flow, n coflow.Bytes) {
	f.gated.Moved(n)
	if f.readerState == resting {
		f.gated.Unread(n)
	}
	f.movedAt = now
	f.coflow.stirredAt = now
	f.creditAt = now
	pc := f.portCoflow()
	f.offset += n
	f.credit -= n
	pc.Largest = max(pc.Largest, f.offset)
	p.moved += n
	p.coflows.passed[p.side].Passed(&pc.waited, f.Tenant(), n)
	p.counts.coflows.noteLate(now, f, n)
	if f.crossesUplink() {
		p.crossed += n
		pc.Crossed += n
		p.paths.Uplink.Moved(f.Tenant(), p.side, n)
	}
	if b := f.coflow.burst; b != nil {
		b.Passed(now, f.side, n)
	}
	p.counts.passed(f, n)
}

// reviewFlow adds a flow to its coflow's figures of this review.
func (p *hostPort) reviewFlow(now coflow.Time, f *flow) {
	if f.backlogged() {
		p.boundShare(now, f)
		if f.crossesUplink() {
			p.paths.Uplink.Count(p.onUplink(now, f))
		}
	}
	f.noteFarEnd(now)
	f.tellMissing(now)
	f.unanswered += gate.ReviewPeriod
	if !f.unwatched() || f.peer.Silence(now) < gate.ReviewPeriod {
		f.unanswered = 0
	}
	if f.activity == backloggedLately || f.activity == windingDown {
		p.setActivity(now, f, f.activity-1)
	}
	pc := f.portCoflow()
	pc.waiting = pc.waiting || f.backlogged() && now-f.backloggedAt >= longWait
	if b := f.coflow.burst; b != nil && f.isStarved(now) {
		b.Waiting()
	}
	if f.stalled {
		pc.stalling++
	}
}

// needsPing reports whether a flow's peer has gone silent, and the flow is unwatched or lessens other flows' shares of the slice.
func (p *hostPort) needsPing(now coflow.Time, f *flow) bool {
	if f.unwatched() || f.mustNoticePause() {
		return f.peer.Quiet(now)
	}
	if f.lane != nil && !p.gate.UsesSlice(now, &f.gated) { // It is left to the port's ration.
		return false
	}
	return f.backlogged() && f.readerState == reading && p.terms.Rules().Promises() && f.peer.NeedsPing(now)
}

// awaitsMatch reports whether a flow's peer is to owe an answer to its reservation. No credit or payload answers for a lane, so that
// takes a ping, of which a peer needs no more for many lanes than for one.
func (f *flow) awaitsMatch(now coflow.Time) bool {
	return f.gated.Unmatched() && (f.lane == nil || f.peer.NeedsPing(now))
}

// watchPath follows any change to a flow that is at the gate.
func (p *hostPort) watchPath(now coflow.Time, f *flow) {
	if f.peer != nil && f.gated.Joined() {
		path, bottleneck := p.paths.Route(now, p.side, &f.peer.Peer, p.gate.Tier(&f.gated, f.offset+f.credit))
		p.gate.SetPath(&f.gated, path, bottleneck)
	}
}

// boundShare gives a backlogged flow its tenant's terms on the uplink.
func (p *hostPort) boundShare(now coflow.Time, f *flow) {
	var share paths.Share
	if f.crossesUplink() {
		share = p.paths.Uplink.Share(now, p.onUplink(now, f), p.terms.Rules().Slice)
	}
	f.gated.BoundShare(share.PerFlow)
	f.gated.CapOnUplink(share.Cap)
	f.behind = share.Behind && p.terms.Rules().Promises()
	p.gate.SetBehindOnUplink(&f.gated, f.behind || f.senderIsBehind)
}

func (p *hostPort) onUplink(now coflow.Time, f *flow) paths.Flow {
	certainty := paths.Certain
	if f.readerState != reading || f.napping || !f.peer.IsWell(now) {
		certainty = paths.Doubtful
	} else if now-f.backloggedAt < countsAfter {
		certainty = paths.Likely
	}
	return paths.Flow{
		Tenant: f.Tenant(), Weight: cmp.Or(p.terms.Weight(&f.coflow.ticket), 1), Terms: p.terms.Tenants().Of(f.Tenant()), Side: p.side, Certainty: certainty,
	}
}

func (p *hostPort) totals() wire.PortTotals {
	return wire.PortTotals{Granted: p.gate.Granted, Moved: p.moved, Crossed: p.crossed, Outside: p.paths.Outside.Rate(p.side)}
}

func (p *hostPort) traceBytes(now coflow.Time, kind trace.Kind, f *flow, offset, n coflow.Bytes) {
	if p.config.Trace != nil {
		p.event = trace.Event{At: now, Kind: kind, Side: p.side, Peer: f.Peer, Flow: f.Key, Offset: offset, Bytes: n}
		p.config.Trace.Trace(&p.event)
	}
}
