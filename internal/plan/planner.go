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
	Period = 2 * time.Millisecond
	// parts is the number of books, and of desks.
	parts = 8
	// rowsPerThread take several times as long as waking a thread does.
	rowsPerThread = 768
	// These are what drafting a lease costs, and scoring a coflow or telling its hosts.
	rowsPerLease, rowsPerCoflow = 4, 4
)

// A Planner is one leader's view of the cluster. Its methods are not safe for concurrent use.
// Everything is updated by differences, so its cost follows the rate of change and not the size of the cluster.
//
// Coflows are divided among books, and hosts among desks. Desks deal reports out to books, books leave notices for
// hosts, and desks make leases of the notices. No two books write to the same memory, nor do two desks, and books and
// desks take turns. So each turn can be spread over threads without a lock, and comes out the same whether it is or not.
type Planner struct {
	config   Config
	revision uint64 // of the setup
	rules    *policy.Rules
	weights  map[coflow.Tenant]float64
	names    map[coflow.Host]string
	backoff  time.Duration
	since    coflow.Time

	books [parts]*book
	desks [parts]*desk

	hosts   map[coflow.Host]*host
	roll    []*host  // the same, by number
	active  []*entry // of all books, in no order
	sealing []*entry // sealed with tunnels, and waiting for their witnesses

	summonedAt           coflow.Time // a seal needs a report that each host has made at or after this time
	nextAudit, nextRates coflow.Time
	audits               uint64
	checkpoints          uint64
}

// New returns a planner that knows nothing yet.
func New(now coflow.Time, c Config) *Planner {
	c.tenantNeighbourhoods = cmp.Or(c.tenantNeighbourhoods, tenantNeighbourhoods)
	p := &Planner{
		config:    c,
		rules:     policy.New(coflow.DefaultSettings()),
		hosts:     map[coflow.Host]*host{},
		since:     now,
		nextAudit: now,
		nextRates: now,
	}
	for i := range parts {
		p.books[i], p.desks[i] = &book{planner: p, entries: map[coflow.ID]*entry{}}, &desk{planner: p}
	}
	return p
}

func (p *Planner) bookOf(id coflow.ID) *book { return p.books[id%parts] }

func (p *Planner) entry(id coflow.ID) *entry { return p.bookOf(id).entries[id] }

// spread does a turn of so many rows.
func (p *Planner) spread(rows int, do func(part int)) {
	if threads := min(rows/rowsPerThread, parts); threads > 1 && p.config.Spread != nil {
		p.config.Spread(threads, parts, do)
		return
	}
	for part := range parts {
		do(part)
	}
}

// Configure takes the operator's settings. Hosts learn of them with their next leases, within a heartbeat.
func (p *Planner) Configure(now coflow.Time, c Cluster) {
	p.revision = c.Revision
	p.names = c.Names
	newRules := c.Settings != p.rules.Settings
	if p.weights = c.Weights; newRules {
		p.rules = policy.New(c.Settings)
	}
	for _, e := range p.active {
		if weight := p.weigh(e.ticket); newRules || weight != e.weight {
			e.weight = weight
			e.score(now)
			e.tellTerms(soon)
		}
	}
	p.roll = slices.DeleteFunc(p.roll, func(h *host) bool {
		_, kept := c.Hosts[h.id]
		if !kept {
			p.deskOf(h.id).depart(h)
			delete(p.hosts, h.id)
		}
		return !kept
	})
	for id, capacity := range c.Hosts {
		h := p.hosts[id]
		if h == nil {
			h = &host{id: id, heardAt: now, due: coflow.Never}
			p.hosts[id], p.roll = h, append(p.roll, h)
		}
		h.capacity = capacity
		h.mode = c.Modes[id]
	}
	slices.SortFunc(p.roll, func(a, b *host) int { return cmp.Compare(a.id, b.id) })
	p.nextRates = now // the old ones may not fit
}

func (p *Planner) weigh(t coflow.Ticket) float64 { return cmp.Or(p.weights[t.Tenant], t.Weight) }

// Admit starts to schedule a coflow.
func (p *Planner) Admit(now coflow.Time, a Admission) {
	b := p.bookOf(a.Ticket.Coflow)
	if b.entries[a.Ticket.Coflow] != nil {
		return
	}
	e := &entry{book: b, ticket: a.Ticket, weight: p.weigh(a.Ticket), stated: a.Hosts, index: len(p.active), admittedAt: now}
	e.life = life{idle: a.Idle, activeAt: now}
	e.past.Merge(Progress{Counts: a.Progress.Counts, Acked: a.Progress.Acked})
	e.retries.restore(a.Progress.Retries)
	e.service, e.acked, e.unheard = e.past.Service(), e.past.Acked.Len(), e.past.Acked.Len()
	for _, c := range e.past.Counts {
		e.busiest = max(e.busiest, c.Bytes)
	}
	b.entries[a.Ticket.Coflow], p.active = e, append(p.active, e)
	e.score(now)
	e.catchUp(now)
}

// End forgets a coflow whose end is durable, and lets its hosts know.
func (p *Planner) End(id coflow.ID, state coflow.State) {
	e := p.entry(id)
	if e == nil {
		return
	}
	last := len(p.active) - 1
	p.active[e.index], p.active[last].index = p.active[last], e.index
	p.active[last], p.active = nil, p.active[:last]
	e.ended, e.book.ended = state, append(e.book.ended, e)
	delete(e.book.entries, id)
	e.book.remember(id, state)
}

// Plan brings the order up to date, and emits the leases that are due.
// A lease is valid only during the call. Calls for different hosts may overlap if there is a Spread.
func (p *Planner) Plan(now coflow.Time, emit func(*wire.Lease)) {
	if now >= p.nextAudit {
		p.audit(now)
	}
	if now >= p.nextRates {
		p.sweep(now)
	}
	rows := 0
	for _, b := range p.books {
		rows += (len(b.reshaped) + len(b.sealed) + len(b.ended)) * rowsPerCoflow
	}
	p.spread(rows, func(part int) { p.books[part].review(now) })
	if now >= p.nextRates {
		p.planRates(now)
	}
	p.finishSealing(now)

	rows = 0
	for part, d := range p.desks {
		rows += d.fresh * rowsPerLease
		for _, b := range p.books {
			rows += len(b.notices[part])
		}
	}
	p.spread(rows, func(part int) {
		for _, b := range p.books {
			b.notices[part] = p.desks[part].file(now, b.notices[part])
		}
		p.desks[part].pay(now, emit)
	})
}
