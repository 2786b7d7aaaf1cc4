package host

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/ahead"
	"github.com/shufflefair/shufflefair/internal/sched/host/burst"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
	"github.com/shufflefair/shufflefair/internal/sched/host/outcome"
	"github.com/shufflefair/shufflefair/internal/sched/host/pace"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// Coflows is the table of a host's coflows. It ranks them at both gates, and lists those of which the leader must hear.
type Coflows struct {
	life       coflow.Life
	byID       map[coflow.ID]*hostCoflow
	all        []*hostCoflow         // the same, oldest first, since a map's order would make runs differ
	perTenant  map[coflow.Tenant]int // how many each has, if Admit has needed that since the last review
	changed    []*hostCoflow         // those that belong in the next report, first those that have waited longest
	flows      int                   // of all coflows, on both ports
	nextReview coflow.Time           // or Never while there is nothing to review

	finalCounts []*finalCount // See finalcounts.go.
	stopping    bool          // See Stop.
	answered    coflow.Time   // A leader has said if a coflow that came here before this time has ended.

	// This is what remains of forgotten coflows.
	closed        outcome.Coflows
	oldDeliveries outcome.Deliveries // also those that an earlier agent has saved

	passed [2]ahead.Port // by side; see waits.go

	gates [2]*gate.Gate // by side
	terms *lease.Terms
	timer *pace.Timer
	usage *usage.Book
}

func newCoflows(terms *lease.Terms, timer *pace.Timer, book *usage.Book) *Coflows {
	return &Coflows{byID: map[coflow.ID]*hostCoflow{}, nextReview: coflow.Never, gates: terms.Gates(), terms: terms, timer: timer, usage: book}
}

// of finds or adds a coflow.
func (cs *Coflows) of(now coflow.Time, id coflow.ID) *hostCoflow {
	c := cs.byID[id]
	if c == nil {
		c = &hostCoflow{id: id, since: now, progress: progress{readAt: now}}
		c.counts = counts.NewCoflow(id, &c.ticket)
		c.state = cs.closed.StateOf(id)
		cs.byID[id] = c
		cs.all = append(cs.all, c)
		cs.reviewSoon(now)
		cs.noteChanged(c)
	}
	if id.Standing() {
		c.activeAt = now
	}
	return c
}

// forTicket finds or adds a ticket's coflow, and makes it known to the gates. A ticket of another life gets a coflow
// that has ended and is in no table, so nothing that is done with it touches this life's coflow of the same ID.
func (cs *Coflows) forTicket(now coflow.Time, t coflow.Ticket) *hostCoflow {
	if t.Life.Differs(cs.life) {
		return &hostCoflow{id: t.Coflow, ticket: t, state: coflow.Forgotten}
	}
	cs.life = cmp.Or(cs.life, t.Life)
	c := cs.of(now, t.Coflow)
	if !c.ticketed {
		c.ticket = t
		c.ticketed = true
		for side, g := range cs.gates {
			c.ports[side].gated = g.NewCoflow(now, t)
		}
		if c.id.Inferred() {
			c.burst = new(burst.Tracker)
			cs.placeInferred(now, c, c.attained())
		}
	}
	return c
}

// A tenant may have as many coflows on a host as it leaves of coflowsPool, and at least coflowsReserve. Admission does not
// bound them, since tickets outlast their coflows.
const coflowsPool, coflowsReserve = 100_000, 1000

// Admit returns the reason why a tenant may not bring a coflow to this host, or nil.
func (cs *Coflows) Admit(id coflow.ID, tenant coflow.Tenant) error {
	if len(cs.all) < coflowsPool/2 || cs.byID[id] != nil {
		return nil
	}
	if cs.perTenant == nil {
		cs.perTenant = map[coflow.Tenant]int{}
		for _, c := range cs.all {
			cs.perTenant[c.ticket.Tenant]++
		}
	}
	if cs.perTenant[tenant] >= max(coflowsPool-len(cs.all), coflowsReserve) {
		return fmt.Errorf("coflow %d: %w, or coflows of this tenant; try again when some have ended", id, ErrTooManyFlows)
	}
	cs.perTenant[tenant]++
	return nil
}

// Watch makes a coflow known to the leader, so that Shell.Ended follows even if none of its flows comes here. It returns
// the coflow's state if it has ended already.
func (cs *Coflows) Watch(now coflow.Time, t coflow.Ticket) coflow.State {
	return cs.forTicket(now, t).state
}

// Queue returns the queue in which a port has a coflow, if it knows the coflow.
func (cs *Coflows) Queue(id coflow.ID, side coflow.Side) (queue uint8, known bool) {
	if c := cs.byID[id]; c != nil && c.ticketed {
		return c.ports[side].gated.Queue(), true
	}
	return 0, false
}

// place gives the gates the leader's latest terms for each coflow that has flows here.
func (cs *Coflows) place(now coflow.Time) {
	for _, c := range cs.all {
		if !c.ticketed || c.terms.Factor == 0 || c.open() == 0 {
			continue
		}
		for side, g := range cs.gates {
			g.Place(now, &c.ports[side].gated, c.terms.Queue, float64(c.terms.Factor), c.terms.Rates[side])
			g.SetUrgency(&c.ports[side].gated, c.terms.Urgency)
		}
	}
}

// noteChanged puts a coflow into the next report, whenever that is made.
func (cs *Coflows) noteChanged(c *hostCoflow) {
	if !c.changed {
		c.changed = true
		cs.changed = append(cs.changed, c)
	}
}

// noteRankChanged is like noteChanged, for a change that the leader's order depends on, and may bring the report
// forward. A coflow that is younger than a heartbeat will probably end before the leader could act. So it waits, unless
// it has left the first queue and either competes with another coflow here or is of unknown width. It may then be a
// giant, which only the leader can see.
func (cs *Coflows) noteRankChanged(now coflow.Time, c *hostCoflow) {
	cs.noteChanged(c)
	cs.terms.Trace(now, trace.Changed, 0)
	demoted := max(c.ports[coflow.Egress].gated.Queue(), c.ports[coflow.Ingress].gated.Queue()) > 0
	contended := cs.flows > c.open()
	switch {
	case demoted && c.ticket.Width == 0 && !c.widthFlagged:
		c.widthFlagged = true
		cs.timer.ReportUrgently(now)
	case cs.terms.Rules().IsCentral():
		cs.timer.ReportChange(now, 0)
	case demoted && contended, now-c.since >= Heartbeat:
		cs.timer.ReportChange(now, c.ageForPace(now))
	}
}

// ageForPace is 0 for a coflow that crosses a rack's uplink, which only the leader can divide, and only by current reports.
func (c *hostCoflow) ageForPace(now coflow.Time) time.Duration {
	if c.ports[coflow.Egress].Crossed+c.ports[coflow.Ingress].Crossed > 0 {
		return 0
	}
	return now - c.since
}

// watchedAfter is how long a coflow stands still before its flows ask whether their peers live.
const watchedAfter = time.Minute

// noteStirred has the next report say that a coflow has moved, although its counts may not have.
func (cs *Coflows) noteStirred(now coflow.Time, c *hostCoflow) {
	c.stirredAt = now
	c.stirred = true
	cs.noteChanged(c)
}

// MovedAtFloor keeps a coflow from passing for abandoned, although only the kernels move its bytes.
func (cs *Coflows) MovedAtFloor(now coflow.Time, t coflow.Ticket) {
	cs.noteStirred(now, cs.forTicket(now, t))
}

func (cs *Coflows) reviewSoon(now coflow.Time) {
	cs.nextReview = min(cs.nextReview, now+gate.ReviewPeriod)
}

// review finishes each coflow's figures of this review. It forgets the coflows that have ended, once closeEnded has left
// them no flows.
func (cs *Coflows) review(now coflow.Time, closeEnded func(coflow.Time, *hostCoflow) (empty bool)) {
	cs.all = slices.DeleteFunc(cs.all, func(c *hostCoflow) bool {
		cs.finishFigures(now, c)
		if c.burst != nil {
			cs.reviewInferred(now, c)
		}
		cs.noteUsage(now, c)
		if c.id.Standing() {
			return cs.forgetStanding(now, c)
		}
		if !c.state.Ended() {
			return false
		}
		empty := closeEnded(now, c)
		if !empty || c.holds > 0 && (c.state.Finished() || c.late.resetting) || now < c.activeAt+linger || c.askIfUnbilled() || c.late.awaitsAccount != 0 {
			return false
		}
		cs.oldDeliveries.AddAll(c.ticket.Tenant, &c.ports[coflow.Ingress].outcomes)
		cs.closed.Add(c.id, c.state)
		c.late.resetting = false // No Release could find it any more.
		delete(cs.byID, c.id)
		return true
	})
	cs.perTenant = nil
	outcome.Trim(cs.outcomes)
}

func (cs *Coflows) finishFigures(now coflow.Time, c *hostCoflow) {
	cs.reviewRest(now, c)
	c.standsStill = !c.id.Standing() && now-c.stirredAt >= watchedAfter
	for side := range c.ports {
		p := &c.ports[side]
		to := p.gated.ThrottledTo()
		if p.Stalled != p.stalling || (p.ThrottledTo == 0) != (to == 0) { // A change of degree can wait for another report.
			cs.noteChanged(c)
		}
		p.Stalled = p.stalling
		p.ThrottledTo = to
		p.Behind, p.YieldsTo, p.AtCap = p.gated.Terms(now) // A coflow that has any of these is large, and its counts are reported often.
		p.stalling = 0
		p.Waiting = p.waiting
		p.waiting = false
	}
}

func (cs *Coflows) outcomes(yield func(coflow.Tenant, *outcome.Cache) bool) {
	for _, c := range cs.all {
		for side := range c.ports {
			if !yield(c.ticket.Tenant, &c.ports[side].outcomes) {
				return
			}
		}
	}
}

// forgetStanding forgets a standing coflow that has been out of use for a while, since no leader will ever end it.
func (cs *Coflows) forgetStanding(now coflow.Time, c *hostCoflow) (forgotten bool) {
	in := &c.ports[coflow.Ingress]
	out := &c.ports[coflow.Egress]
	if c.holds > 0 || in.Open+out.Open > 0 || len(in.gated.Flows()) > 0 {
		c.activeAt = now
	}
	if now < c.activeAt+linger {
		return false
	}
	delete(cs.byID, c.id)
	return true
}

// forgetAll follows the end of a life.
func (cs *Coflows) forgetAll() {
	for _, id := range cs.usage.Unanswered() {
		cs.usage.Counted(id)
	}
	cs.all = nil
	clear(cs.byID)
	cs.oldDeliveries = outcome.Deliveries{}
	cs.closed = outcome.Coflows{}
}
