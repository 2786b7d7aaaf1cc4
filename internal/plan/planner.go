package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// Period is how often Plan must be called.
	Period = 5 * time.Millisecond
	// leaseGap is how long after a host's last lease one that answers no report may follow.
	leaseGap = 25 * time.Millisecond
	// Under overload even answers are spaced, up to this far, since agents may not heed the gap that they are asked for.
	longestPromptGap = 40 * time.Millisecond
	// statedFor is how long the width that a job has stated stands in for the one that agents observe.
	statedFor = 30 * time.Millisecond
	// A factor is sent again once it has moved by this part. Less would not change any port's queue by much.
	factorDrift = 0.2
	// While only its counts change, a coflow is scored again when they have grown by this part, or to its queue's end.
	countDrift         = 0.05
	defaultHostTimeout = time.Minute
)

// A Planner is one leader's view of the cluster. Its methods are not safe for concurrent use.
// Everything is updated by differences, so its cost follows the rate of change and not the size of the cluster.
type Planner struct {
	config  Config
	rules   *policy.Rules
	tenants map[coflow.Tenant]*tenant
	gap     time.Duration

	hosts   map[coflow.Host]*host
	roll    []*host // the same, by number
	entries map[coflow.ID]*entry
	active  []*entry // the same, in no order

	reshaped []*entry // to be scored in the next plan
	owing    []*host  // to get a lease in the next plan
	sealing  []*entry // sealed with tunnels, and waiting to hear from every host
	since    coflow.Time
	rumours  []rumour // oldest first
	endings  []Ending
	lately   [4096]wire.Ended // by ID, modulo its length

	nextAudit, nextRates coflow.Time
	checkpoints          uint64
	lease                wire.Lease // scratch
	stamp                uint64     // counts leases, to mark the tenants that one already names
	found                []*use     // scratch, beside a report's uses
	fetched              int        // the sum of reads that are made only to fill the cache
}

// A tenant is shared by its coflows.
type tenant struct {
	weight float64 // or 0 to take the ticket's
	stamp  uint64  // of the last lease that named it
}

// An entry is an active coflow. What leases read comes first, and then what reports write.
type entry struct {
	tenant  *tenant
	queue   uint8
	planned bool // it may have rates
	factor  float32
	ticket  coflow.Ticket

	reshaped bool
	busiest  coflow.Bytes
	largest  coflow.Bytes
	service  coflow.Bytes
	// It is scored again when either reaches its mark.
	busiestMark, serviceMark coflow.Bytes
	ports                    int    // with backlogged flows
	open                     int    // flow ends and holds
	moving                   [2]int // flows, by side
	finished                 [2]int

	admittedAt coflow.Time
	life
	uses   []*use
	stated []coflow.Host
	index  int // in active
}

// A use is a coflow on a host.
type use struct {
	entry   *entry
	host    *host
	counted Count        // what it has received, as included in the entry's service
	saved   coflow.Bytes // of that, in a checkpoint
	ports   [2]wire.PortUse
	held    bool
	rates   [2]coflow.Rate
	inEntry int
}

// New returns a planner that knows nothing yet.
func New(now coflow.Time, c Config) *Planner {
	c.HostTimeout = cmp.Or(c.HostTimeout, defaultHostTimeout)
	return &Planner{
		config:    c,
		rules:     policy.New(coflow.DefaultSettings()),
		hosts:     map[coflow.Host]*host{},
		entries:   map[coflow.ID]*entry{},
		tenants:   map[coflow.Tenant]*tenant{},
		since:     now,
		nextAudit: now,
		nextRates: now,
	}
}

// Configure takes the operator's settings. Hosts learn of them with their next leases, within a heartbeat.
func (p *Planner) Configure(now coflow.Time, c Cluster) {
	for _, t := range p.tenants {
		t.weight = 0
	}
	for id, weight := range c.Weights {
		p.tenant(id).weight = weight
	}
	if c.Settings != p.rules.Settings {
		p.rules = policy.New(c.Settings)
		for _, e := range p.active {
			p.reshape(e)
		}
	}
	p.roll = slices.DeleteFunc(p.roll, func(h *host) bool {
		_, kept := c.Hosts[h.id]
		if !kept {
			p.lose(h, "was removed from the cluster")
			delete(p.hosts, h.id)
		}
		return !kept
	})
	for id, capacity := range c.Hosts {
		h := p.hosts[id]
		if h == nil {
			h = &host{id: id, heardAt: now}
			p.hosts[id], p.roll = h, append(p.roll, h)
		}
		h.capacity = capacity
	}
	slices.SortFunc(p.roll, func(a, b *host) int { return cmp.Compare(a.id, b.id) })
	p.nextRates = now // the old ones may not fit
}

func (p *Planner) tenant(id coflow.Tenant) *tenant {
	if p.tenants[id] == nil {
		p.tenants[id] = new(tenant)
	}
	return p.tenants[id]
}

// SetReportGap tells agents to leave at least d between reports, or with 0, to use their own judgement.
func (p *Planner) SetReportGap(d time.Duration) { p.gap = d }

// Admit starts to schedule a coflow.
func (p *Planner) Admit(now coflow.Time, a Admission) {
	if p.entries[a.Ticket.Coflow] != nil {
		return
	}
	e := &entry{ticket: a.Ticket, tenant: p.tenant(a.Ticket.Tenant), stated: a.Hosts, index: len(p.active), admittedAt: now}
	e.life = life{idle: a.Idle, activeAt: now}
	e.past.Merge(a.Progress)
	e.service, e.acked = e.past.Service(), e.past.Acked.Len()
	for _, c := range e.past.Counts {
		e.busiest = max(e.busiest, c.Bytes)
	}
	p.entries[a.Ticket.Coflow], p.active = e, append(p.active, e)
	p.score(now, e)
}

// End forgets a coflow whose end is durable, and lets its hosts know.
func (p *Planner) End(id coflow.ID, state coflow.State) {
	e := p.entries[id]
	if e == nil {
		return
	}
	for _, u := range e.uses {
		u.host.ended = append(u.host.ended, wire.Ended{Coflow: id, State: state})
		if u.open() > 0 {
			p.owe(u.host)
		}
		u.host.drop(id)
	}
	last := len(p.active) - 1
	p.active[e.index], p.active[last].index = p.active[last], e.index
	p.active[last], p.active = nil, p.active[:last]
	e.uses, e.ended = nil, true
	delete(p.entries, id)
	p.lately[id%coflow.ID(len(p.lately))] = wire.Ended{Coflow: id, State: state}
}

// stateOf seldom has to wait for the registry, although a small coflow often ends before its senders have reported it.
func (p *Planner) stateOf(id coflow.ID) coflow.State {
	known := &p.lately[id%coflow.ID(len(p.lately))]
	if known.Coflow != id || !known.State.Ended() {
		*known = wire.Ended{Coflow: id, State: p.config.StateOf(id)}
	}
	return known.State
}

func (p *Planner) reshape(e *entry) {
	if !e.reshaped {
		e.reshaped, p.reshaped = true, append(p.reshaped, e)
	}
}

// owe gives a host a lease in the next plan, unless the planner is overloaded.
func (p *Planner) owe(h *host) {
	h.prompt = true
	p.oweSoon(h)
}

// oweSoon gives a host a lease once its last is no longer new. A busy host reports before then, and one lease serves both.
func (p *Planner) oweSoon(h *host) {
	if !h.owed && (h.contact || h.renews > 0) {
		h.owed, p.owing = true, append(p.owing, h)
	}
}

func (e *entry) shape(now coflow.Time) policy.Shape {
	s := policy.Shape{
		Ports:    e.ports,
		Moving:   max(e.moving[coflow.Egress], e.moving[coflow.Ingress]),
		Finished: max(e.finished[coflow.Egress], e.finished[coflow.Ingress]),
		Total:    e.service,
		Busiest:  e.busiest + e.ticket.Inherited,
		Largest:  e.largest,
	}
	if now-e.admittedAt < statedFor && s.Finished == 0 { // some of its hosts may not have reported yet
		s.Ports = max(s.Ports, int(e.ticket.Width))
	}
	return s
}

// score places a coflow afresh, and reports whether its hosts should hear of it.
func (p *Planner) score(now coflow.Time, e *entry) bool {
	shape := e.shape(now)
	if shape.Ports == 0 && e.factor != 0 {
		return false // between waves it keeps its place
	}
	score := p.rules.Score(shape)
	queue, factor := p.rules.Queue(score), float32(p.rules.Factor(shape))
	growth := min(1+countDrift, p.rules.Threshold(queue)/score)
	e.busiestMark = coflow.Bytes(float64(shape.Busiest)*growth) - e.ticket.Inherited
	e.serviceMark = coflow.Bytes(float64(e.service) * growth)
	drifted := factor > e.factor*(1+factorDrift) || factor < e.factor/(1+factorDrift)
	if queue == e.queue && !drifted {
		return false
	}
	e.queue, e.factor = queue, factor
	return true
}

// Plan brings the order up to date, and emits a lease for each host that has reported or whose terms have changed.
// A lease is valid only during the call.
func (p *Planner) Plan(now coflow.Time, emit func(*wire.Lease)) {
	for _, e := range p.reshaped {
		if e.reshaped = false; !e.ended && p.score(now, e) {
			for _, u := range e.uses {
				if u.ports[coflow.Egress].Backlogged+u.ports[coflow.Ingress].Backlogged > 0 {
					p.oweSoon(u.host)
				}
			}
		}
	}
	clear(p.reshaped)
	p.reshaped = p.reshaped[:0]
	if now >= p.nextRates {
		p.planRates(now)
	}
	p.believeRumours(now)
	p.finishSealing(now)
	if now >= p.nextAudit {
		p.audit(now)
	}
	promptGap, otherGap := min(p.gap/2, longestPromptGap), max(leaseGap, 2*p.gap)
	p.owing = slices.DeleteFunc(p.owing, func(h *host) bool {
		if since := now - h.leasedAt; h.leases > 0 && (since < promptGap || since < otherGap && !h.prompt) {
			return false
		}
		h.owed, h.prompt, h.leasedAt = false, false, now
		if lease := p.draft(now, h); Check(lease) == nil {
			emit(lease)
		}
		return true
	})
}
