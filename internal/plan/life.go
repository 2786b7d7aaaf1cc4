package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// CheckpointPeriod is how often Checkpoint must be called.
	CheckpointPeriod = 50 * time.Millisecond
	// auditPeriod is how often the planner looks for lost hosts and abandoned coflows, and repeats its endings.
	auditPeriod = time.Second
	// hostTimeout is how long a silent host's last report goes on counting for ranks and rates. Silence ends no coflow.
	hostTimeout = time.Minute
	// endsKeptFor is the number of audits after which a book asks the registry again how a coflow has ended.
	endsKeptFor = 60
	// gathering is long enough for every living agent to have found a new leader, and repeated its acknowledgements.
	gathering = 3 * time.Second

	// MaxFlows bounds a coflow, since the leader and its agents remember each flow until the coflow ends.
	MaxFlows = 1 << 24
	// maxNeighbourhoods leaves room for the ragged ends of a seal's ranges.
	maxNeighbourhoods = MaxFlows / 16 * 65 / 64
	// tenantNeighbourhoods bounds all of a tenant's coflows together, to about a gigabyte. Those with few are not counted.
	tenantNeighbourhoods, fewNeighbourhoods = 8 * maxNeighbourhoods, 128
)

// A life is what decides when a coflow ends, and what a later leader must know of it.
type life struct {
	activeAt coflow.Time
	unsaved  bool
	ended    coflow.State // once that is durable
	seal     *coflow.Seal
	idle     time.Duration

	past      Progress        // what checkpoints hold, and the counts of hosts whose agents have gone or restarted
	newCounts []Count         // of those, the ones since the last checkpoint that no use will save
	newAcks   []coflow.FlowID // likewise
	acked     uint64          // flows, in past and newAcks together
	unheard   uint64          // of those, the ones that only an earlier leader has heard of
	flowBytes coflow.Bytes    // the sizes of the others
	awaited   uint64          // flows that the seal names, and nobody has acknowledged
	receivers receivers
	retries   retries
	witnesses []witness

	backloggedAt coflow.Time
	ending       *Ending // found, and not yet durable
}

// receivers remembers who acknowledged each flow. Jobs number their flows densely, so neighbours share an entry.
type receivers map[coflow.FlowID]*neighbours

type neighbours struct {
	known    uint16 // a bit for each
	hosts    [16]coflow.Host
	attempts [16]uint8 // the lowest bits are enough to tell a retry from a second use of the ID
}

// A delivery says which attempt at a flow was acknowledged, and by whom.
type delivery struct {
	host    coflow.Host
	attempt uint8
}

// note returns the first delivery that was noted for the flow, and whether that was before this call.
func (r *receivers) note(flow coflow.FlowID, d delivery) (first delivery, known bool) {
	if *r == nil {
		*r = receivers{}
	}
	n, i := (*r)[flow/16], flow%16
	if n == nil {
		n = new(neighbours)
		(*r)[flow/16] = n
	}
	known = n.known&(1<<i) != 0
	if !known {
		n.known |= 1 << i
		n.hosts[i], n.attempts[i] = d.host, d.attempt
	}
	return delivery{n.hosts[i], n.attempts[i]}, known
}

// Seal tells the planner which flows complete a coflow.
func (p *Planner) Seal(now coflow.Time, id coflow.ID, s coflow.Seal) {
	e := p.entry(id)
	if e == nil || e.seal != nil {
		return
	}
	e.seal = &coflow.Seal{Flows: s.Flows, Tunnels: s.Tunnels} // Leases repeat this, and need no hosts.
	e.activeAt = now
	e.retries.keepTo(s.Flows)
	acked := e.past.Acked.Union(coflow.SetOf(e.newAcks))
	e.awaited = acked.Union(s.Flows).Len() - acked.Len()
	e.book.sealed = append(e.book.sealed, e)
	if s.Tunnels {
		e.summon(now, s.Hosts)
		p.sealing = append(p.sealing, e)
	}
	e.settle(now)
}

// Endings returns the endings found since the last call.
func (p *Planner) Endings() (found []Ending) {
	for _, b := range p.books {
		found, b.endings = append(found, b.endings...), b.endings[:0]
	}
	return found
}

// acknowledge takes the word of either end. A sender gives its own late, for a receiver that has died or is cut off.
func (e *entry) acknowledge(now coflow.Time, ack wire.Acked) {
	if e.ending != nil {
		return
	}
	if ack.Attempt > 0 && (e.seal == nil || e.seal.Flows.Has(ack.Flow)) && e.retries.note(ack) {
		e.activeAt = now
		e.unsaved = true
	}
	if ack.Stage == wire.Delivered {
		e.deliver(now, ack)
	}
	if e.acked > MaxFlows || e.footprint() > maxNeighbourhoods {
		e.end(coflow.Failed, fmt.Sprintf("it has too many flows: use at most %d in one coflow, and number them densely", MaxFlows))
	}
	e.settle(now)
}

// deliver counts a flow towards the seal once, however many of its attempts arrive.
func (e *entry) deliver(now coflow.Time, ack wire.Acked) {
	this := delivery{ack.Receiver, uint8(ack.Attempt)}
	first, known := e.receivers.note(ack.Flow, this)
	if known {
		// Two flows with one ID would stand for one another, and the coflow could complete with either missing.
		if p := e.book.planner; first.attempt == this.attempt && first.host != this.host {
			e.end(coflow.Failed, fmt.Sprintf("attempt %d of flow %d was received by both %s and %s: give each flow its own ID, and a retry a higher attempt",
				ack.Attempt, ack.Flow, p.name(first.host), p.name(this.host)))
		}
		return
	}
	e.activeAt, e.flowBytes = now, min(e.flowBytes+ack.Bytes, math.MaxInt64/2)
	if e.past.Acked.Has(ack.Flow) {
		e.unheard--
	} else {
		e.newAcks, e.acked, e.unsaved = append(e.newAcks, ack.Flow), e.acked+1, true
		if e.seal != nil && e.seal.Flows.Has(ack.Flow) {
			e.awaited--
		}
	}
}

// footprint measures the memory that a coflow's flows take, in neighbourhoods.
func (e *entry) footprint() int { return len(e.receivers) + len(e.retries.byFlow) }

// settle completes a coflow without tunnels, if it can.
func (e *entry) settle(now coflow.Time) {
	if e.seal != nil && !e.seal.Tunnels && e.allAcked(now) {
		e.end(coflow.Complete, "")
	}
}

// allAcked gives agents a while to repeat what a checkpoint already says, since that lacks the flows' sizes.
func (e *entry) allAcked(now coflow.Time) bool {
	return e.awaited == 0 && e.retries.running == 0 && (e.unheard == 0 || now >= e.book.planner.since+gathering)
}

// end takes the receivers' counts, which include aborted attempts, unless the finished flows alone come to more. They do
// when a receiver was restarted or cut off before it could report, and then only the senders know of aborted attempts.
func (e *entry) end(state coflow.State, reason string) {
	if e.ending != nil {
		return
	}
	service := e.service
	if service < e.flowBytes {
		service = max(e.flowBytes, e.sent())
	}
	e.ending = &Ending{Coflow: e.ticket.Coflow, State: state, Reason: reason, Service: service, Busiest: e.busiest}
	e.book.endings = append(e.book.endings, *e.ending)
}

// audit fails the coflows that are abandoned, and repeats the endings that have not become durable.
func (p *Planner) audit(now coflow.Time) {
	if overdue := now - p.nextAudit; overdue > auditPeriod {
		p.discount(now, overdue)
	}
	p.nextAudit = now + auditPeriod
	p.audits++
	for _, b := range p.books {
		b.dropEarlyNews()
		if p.audits%endsKeptFor == 0 {
			b.ageEnds()
		}
	}
	for _, h := range p.roll {
		if h.contact && now-h.heardAt >= hostTimeout {
			p.deskOf(h.id).depart(h)
		}
	}
	p.sweep(now)
	for _, e := range p.active {
		if e.ending != nil {
			e.book.endings = append(e.book.endings, *e.ending)
			continue
		}
		e.settle(now)
		e.witnesses = slices.DeleteFunc(e.witnesses, p.excused)
		if e.moving != [2]int{} {
			e.backloggedAt = now
		}
		if e.idle > 0 && now-max(e.activeAt, e.backloggedAt) >= e.idle {
			e.end(coflow.Failed, fmt.Sprintf("abandoned: no flow was seen to open, move or finish for %v%s", e.idle, e.lacks()))
		}
	}
	p.curb()
}

// discount leaves out a span for which the leader itself did not run. It heard nothing then, whatever hosts and jobs did.
func (p *Planner) discount(now coflow.Time, span time.Duration) {
	for _, h := range p.roll {
		h.heardAt = min(h.heardAt+span, now)
	}
	for _, e := range p.active {
		e.activeAt = min(max(e.activeAt, e.backloggedAt)+span, now)
	}
}

// curb fails the largest coflows of a tenant that has too many flows to remember, before they cost every tenant its leader.
func (p *Planner) curb() {
	var large []*entry
	for _, e := range p.active {
		if e.ending == nil && e.footprint() > fewNeighbourhoods {
			large = append(large, e)
		}
	}
	slices.SortStableFunc(large, func(a, b *entry) int { return cmp.Compare(a.footprint(), b.footprint()) })
	kept := map[coflow.Tenant]int{}
	for _, e := range large {
		if kept[e.ticket.Tenant] += e.footprint(); kept[e.ticket.Tenant] > p.config.tenantNeighbourhoods {
			e.end(coflow.Failed, "its tenant's active coflows have too many flows between them: run fewer at once, and number their flows densely")
		}
	}
}

// Checkpoint returns what has changed in the next book. All of them would make a log entry that holds up registrations.
// Under a long gap it takes two, since reports then use up more of the second that a failover may roll back.
func (p *Planner) Checkpoint() []Progress {
	books := 1
	if p.ReportGap() > youth || p.backoff > 0 {
		books = 2
	}
	var unsaved []*entry
	rows := 0
	for range books {
		p.checkpoints++
		for _, e := range p.books[p.checkpoints%parts].entries {
			if e.unsaved {
				unsaved, rows = append(unsaved, e), rows+len(e.uses.places)
			}
		}
	}
	saved := make([]Progress, len(unsaved))
	p.spread(rows/8, func(part int) {
		for i := len(saved) * part / parts; i < len(saved)*(part+1)/parts; i++ {
			saved[i] = unsaved[i].save()
		}
	})
	slices.SortFunc(saved, func(a, b Progress) int { return cmp.Compare(a.Coflow, b.Coflow) })
	return saved
}

func (e *entry) save() Progress {
	changed := Progress{Coflow: e.ticket.Coflow, Counts: slices.Grow(e.newCounts, len(e.uses.places)/2+1), Acked: coflow.SetOf(e.newAcks)}
	changed.Retries = e.retries.save()
	for u := range e.uses.all {
		if u.counted.Bytes > u.saved {
			changed.Counts, u.saved = append(changed.Counts, u.counted), u.counted.Bytes
		}
		if u.spending {
			changed.Counts, u.spending = append(changed.Counts, u.spentCount()), false
		}
	}
	e.past.Acked = e.past.Acked.Union(changed.Acked)
	e.newCounts, e.newAcks, e.unsaved = nil, nil, false
	return changed
}

func (p *Progress) count(host coflow.Host, incarnation uint64) coflow.Bytes {
	if i, found := slices.BinarySearchFunc(p.Counts, Count{Host: host, Incarnation: incarnation}, Count.compare); found {
		return p.Counts[i].Bytes
	}
	return 0
}
