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
	// statedFor is how long the width that a job has stated stands in for the one that agents observe.
	statedFor = 30 * time.Millisecond
	// A factor is sent again once it has moved by this part. Less would not change any port's queue by much.
	factorDrift        = 0.2
	defaultHostTimeout = time.Minute
)

// A Planner is one leader's view of the cluster. Its methods are not safe for concurrent use.
// Everything is updated by differences, so its cost follows the rate of change and not the size of the cluster.
type Planner struct {
	config  Config
	rules   *policy.Rules
	weights map[coflow.Tenant]float64
	gap     time.Duration

	hosts   map[coflow.Host]*host
	roll    []*host // the same, by number
	entries map[coflow.ID]*entry
	active  []*entry // the same, in no order

	reshaped []*entry // to be scored in the next plan
	owing    []*host  // to get a lease in the next plan
	sealing  []*entry // sealed with tunnels, and waiting to hear from every host
	endings  []Ending

	nextAudit, nextRates coflow.Time
	checkpoints          uint64
	lease                wire.Lease // scratch
	stamp                uint64     // counts leases, to mark the tenants that one already names
	tenantStamps         map[coflow.Tenant]*uint64
}

// A host is an agent, as it last reported.
type host struct {
	id         coflow.Host
	capacity   coflow.Rate // the operator's word, or 0
	configured coflow.Rate // the agent's

	incarnation uint64
	seq         uint64
	synced      bool        // no report has been missed since a full one
	answers     coflow.Time // on its clock
	heardAt     coflow.Time // on ours; at first, when we learnt of it
	contact     bool
	floor       bool
	totals      [2]wire.PortTotals
	shares      []wire.Share

	uses     []*use
	byCoflow map[coflow.ID]*use
	sealed   []wire.Sealed // news for its next lease
	ended    []wire.Ended
	owed     bool
	leases   uint64

	// Its newest report was made after freshAt, on our clock: it mentioned the lease that left at probeAt.
	freshAt, probeAt coflow.Time
	probe            uint64

	load [2]float64 // scratch for planning rates
}

// An entry is an active coflow.
type entry struct {
	ticket      coflow.Ticket
	stated      []coflow.Host
	index       int // in active
	admittedAt  coflow.Time
	tenantStamp *uint64

	uses     []*use
	ports    int    // with backlogged flows
	open     int    // flow ends and holds
	moving   [2]int // flows, by side
	finished [2]int
	busiest  coflow.Bytes
	largest  coflow.Bytes
	service  coflow.Bytes

	queue    uint8
	factor   float32
	reshaped bool
	planned  bool // it may have rates

	life
}

// A use is a coflow on a host.
type use struct {
	entry           *entry
	host            *host
	ports           [2]wire.PortUse
	held            bool
	rates           [2]coflow.Rate
	counted, saved  coflow.Bytes // of what it has received: in the entry's service, and in a checkpoint
	inHost, inEntry int
}

// New returns a planner that knows nothing yet.
func New(now coflow.Time, c Config) *Planner {
	c.HostTimeout = cmp.Or(c.HostTimeout, defaultHostTimeout)
	return &Planner{
		config:       c,
		rules:        policy.New(coflow.DefaultSettings()),
		hosts:        map[coflow.Host]*host{},
		entries:      map[coflow.ID]*entry{},
		tenantStamps: map[coflow.Tenant]*uint64{},
		nextAudit:    now,
		nextRates:    now,
	}
}

// Configure takes the operator's settings. Hosts learn of them with their next leases, within a heartbeat.
func (p *Planner) Configure(now coflow.Time, c Cluster) {
	p.weights = c.Weights
	if c.Settings != p.rules.Settings {
		p.rules = policy.New(c.Settings)
		for _, e := range p.active {
			p.reshape(e)
		}
	}
	p.roll = slices.DeleteFunc(p.roll, func(h *host) bool {
		_, kept := c.Hosts[h.id]
		if !kept {
			p.lose(now, h, "was removed from the cluster")
			delete(p.hosts, h.id)
		}
		return !kept
	})
	for id, capacity := range c.Hosts {
		h := p.hosts[id]
		if h == nil {
			h = &host{id: id, heardAt: now, byCoflow: map[coflow.ID]*use{}}
			p.hosts[id], p.roll = h, append(p.roll, h)
		}
		h.capacity = capacity
	}
	slices.SortFunc(p.roll, func(a, b *host) int { return cmp.Compare(a.id, b.id) })
	p.nextRates = now // the old ones may not fit
}

// SetReportGap tells agents to leave at least d between reports, or with 0, to use their own judgement.
func (p *Planner) SetReportGap(d time.Duration) { p.gap = d }

// Admit starts to schedule a coflow.
func (p *Planner) Admit(now coflow.Time, a Admission) {
	if p.entries[a.Ticket.Coflow] != nil {
		return
	}
	e := &entry{ticket: a.Ticket, stated: a.Hosts, index: len(p.active), admittedAt: now}
	e.life = life{idle: a.Idle, activeAt: now}
	e.past.Merge(a.Progress)
	e.service = e.past.Service()
	for _, c := range e.past.Counts {
		e.busiest = max(e.busiest, c.Bytes)
	}
	if e.tenantStamp = p.tenantStamps[a.Ticket.Tenant]; e.tenantStamp == nil {
		e.tenantStamp = new(uint64)
		p.tenantStamps[a.Ticket.Tenant] = e.tenantStamp
	}
	p.entries[a.Ticket.Coflow], p.active = e, append(p.active, e)
	p.score(now, e)
}

// End forgets a coflow whose end is durable, and lets its hosts know.
func (p *Planner) End(_ coflow.Time, id coflow.ID, state coflow.State) {
	e := p.entries[id]
	if e == nil {
		return
	}
	for _, u := range e.uses {
		u.host.ended = append(u.host.ended, wire.Ended{Coflow: id, State: state})
		if u.open() > 0 {
			p.owe(u.host)
		}
		u.host.drop(u)
	}
	last := len(p.active) - 1
	p.active[e.index], p.active[last].index = p.active[last], e.index
	p.active[last], p.active = nil, p.active[:last]
	e.uses, e.ended = nil, true
	delete(p.entries, id)
}

func (h *host) drop(u *use) {
	last := len(h.uses) - 1
	h.uses[u.inHost], h.uses[last].inHost = h.uses[last], u.inHost
	h.uses[last], h.uses = nil, h.uses[:last]
	delete(h.byCoflow, u.entry.ticket.Coflow)
}

// Report takes in an agent's report.
func (p *Planner) Report(now coflow.Time, r *wire.Report) {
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
	h.synced = r.Full || h.synced && r.Seq == h.seq+1
	h.seq, h.answers, h.heardAt, h.floor, h.configured, h.totals = r.Seq, r.SentAt, now, r.Floor, r.Capacity, r.Ports
	if len(r.Shares) > 0 {
		h.shares = append(h.shares[:0], r.Shares...)
	}
	if r.Full {
		h.sealed, h.ended = h.sealed[:0], h.ended[:0]
	}
	for i := range r.Uses {
		p.hearUse(now, h, &r.Uses[i], r.Full)
	}
	for _, ack := range r.Acks {
		if e := p.entries[ack.Coflow]; e != nil {
			p.hearAck(now, e, ack)
		}
	}
	if h.synced && h.probe != 0 && r.Lease.Compare(p.fence(h.probe)) >= 0 {
		h.freshAt, h.probe = h.probeAt, 0
	}
	p.owe(h)
}

func (p *Planner) hearUse(now coflow.Time, h *host, told *wire.Use, full bool) {
	u := h.byCoflow[told.Coflow]
	isNew := u == nil
	if isNew {
		e := p.entries[told.Coflow]
		if e == nil {
			// A coflow that is not known to have ended may be one that a newer leader has admitted.
			if state := p.config.StateOf(told.Coflow); state.Ended() {
				h.ended = append(h.ended, wire.Ended{Coflow: told.Coflow, State: state})
			}
			return
		}
		u = &use{entry: e, host: h, inHost: len(h.uses), inEntry: len(e.uses)}
		u.counted = e.past.count(h.id, h.incarnation)
		u.saved = u.counted
		h.byCoflow[told.Coflow], h.uses, e.uses = u, append(h.uses, u), append(e.uses, u)
	}
	e := u.entry
	if e.seal != nil && (isNew || full) {
		h.sealed = append(h.sealed, wire.Sealed{Coflow: told.Coflow, Seal: *e.seal})
	}
	if told.Ports != u.ports {
		e.activeAt = now
	}
	p.update(u, told.Ports, told.Held)
	if received := u.ports[coflow.Ingress].Bytes; received > u.counted {
		e.service, u.counted, e.unsaved = e.service+received-u.counted, received, true
	}
}

// update replaces what is known of a use, and keeps its coflow's sums.
func (p *Planner) update(u *use, ports [2]wire.PortUse, held bool) {
	e := u.entry
	e.open -= u.open()
	for side, now := range ports {
		was := &u.ports[side]
		e.ports += min(int(now.Backlogged), 1) - min(int(was.Backlogged), 1)
		e.moving[side] += int(now.Backlogged) - int(was.Backlogged)
		e.finished[side] += max(int(now.Finished)-int(was.Finished), 0)
		e.busiest, e.largest = max(e.busiest, now.Bytes), max(e.largest, now.Largest)
		if now.Backlogged == 0 {
			u.rates[side] = 0
		}
	}
	u.ports, u.held = ports, held
	e.open += u.open()
	p.reshape(e)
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
	for len(h.uses) > 0 {
		u := h.uses[0]
		e := u.entry
		p.update(u, [2]wire.PortUse{}, false)
		if count := (Count{h.id, h.incarnation, u.counted}); u.counted > 0 {
			e.past.Merge(Progress{Counts: []Count{count}})
			e.retired = append(e.retired, count)
		}
		last := len(e.uses) - 1
		e.uses[u.inEntry], e.uses[last].inEntry = e.uses[last], u.inEntry
		e.uses = e.uses[:last]
		h.drop(u)
	}
	h.sealed, h.ended, h.shares = nil, nil, nil
}

func (p *Planner) reshape(e *entry) {
	if !e.reshaped {
		e.reshaped, p.reshaped = true, append(p.reshaped, e)
	}
}

func (p *Planner) owe(h *host) {
	if !h.owed && h.contact {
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
	queue, factor := p.rules.Queue(p.rules.Score(shape)), float32(p.rules.Factor(shape))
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
					p.owe(u.host)
				}
			}
		}
	}
	clear(p.reshaped)
	p.reshaped = p.reshaped[:0]
	if now >= p.nextRates {
		p.planRates(now)
	}
	p.finishSealing(now)
	if now >= p.nextAudit {
		p.audit(now)
	}
	for _, h := range p.owing {
		h.owed = false
		if lease := p.draft(now, h); Check(lease) == nil {
			emit(lease)
		}
	}
	p.owing = p.owing[:0]
}
