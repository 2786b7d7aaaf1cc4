package plan

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// statedFor is how long the width that a job has stated stands in for the one that agents observe, beyond the
	// wait for their first reports.
	statedFor = 30 * time.Millisecond
	// A factor is sent again once it has moved by this part. Less would not change any port's queue by much.
	factorDrift = 0.2
	// While only its counts change, a coflow is scored again when they have grown by this part, or to its queue's end.
	countDrift = 0.05
	// keptEnds cover seconds of the largest cluster's burst.
	keptEnds = 8192
)

// A book holds a share of the coflows. In its turn it only reads the planner and the hosts.
type book struct {
	planner *Planner
	entries map[coflow.ID]*entry
	early   map[coflow.ID]*earlyNews

	reshaped, sealed, ended []*entry // to be dealt with in the next plan

	mentions []mention // scratch
	notices  [parts][]notice
	endings  []Ending
	lately   [2]map[coflow.ID]coflow.State // how coflows have ended; see remember
	fetched  int                           // the sum of reads that are made only to fill the cache
}

// An entry is an active coflow. What reports touch comes first.
type entry struct {
	uses    roster
	busiest coflow.Bytes
	largest coflow.Bytes
	service coflow.Bytes
	// It is scored again when either reaches its mark.
	busiestMark, serviceMark coflow.Bytes
	ports                    int    // with backlogged flows
	open                     int    // flow ends and holds
	moving                   [2]int // flows, by side
	finished                 [2]int
	reshaped                 bool // it waits to be scored again
	planned                  bool // it may have rates
	queue                    uint8
	factor                   float32
	life

	book       *book
	ticket     coflow.Ticket
	weight     float64
	admittedAt coflow.Time
	stated     []coflow.Host
	index      int // in active
}

// remember keeps two generations of ends, and forgets the older when the newer is full.
func (b *book) remember(id coflow.ID, state coflow.State) {
	if b.lately[0] == nil || len(b.lately[0]) == keptEnds {
		b.ageEnds()
	}
	b.lately[0][id] = state
}

// ageEnds also runs as time passes, so that agents stop taking retries of a complete coflow once the registry has forgotten it.
func (b *book) ageEnds() { b.lately[0], b.lately[1] = map[coflow.ID]coflow.State{}, b.lately[0] }

// stateOf seldom has to wait for the registry, although a small coflow often ends before its senders have reported it.
func (b *book) stateOf(id coflow.ID) coflow.State {
	for _, ends := range b.lately {
		if state, known := ends[id]; known {
			return state
		}
	}
	state := b.planner.config.StateOf(id)
	if state.Ended() {
		b.remember(id, state)
	}
	return state
}

func (e *entry) reshape() {
	if !e.reshaped {
		e.reshaped, e.book.reshaped = true, append(e.book.reshaped, e)
	}
}

// review tells hosts what has become of their coflows.
func (b *book) review(now coflow.Time) {
	for _, e := range b.reshaped {
		e.reshaped = false
		was := e.queue
		if !e.ended.Ended() && e.score(now) {
			e.tellTerms(e.hasteOfTerms(now, was))
		}
	}
	for _, e := range b.sealed {
		for u := range e.uses.all {
			n := e.notify(u)
			if n.seal = e.seal; u.held {
				n.haste = atOnce
			}
		}
	}
	for _, e := range b.ended {
		for u := range e.uses.all {
			n := e.notify(u)
			if n.ended, n.coflows = e.ended, -1; e.ended != coflow.Complete && u.open() > 0 {
				n.haste = atOnce
			}
		}
	}
	b.reshaped, b.sealed, b.ended = emptied(b.reshaped), emptied(b.sealed), emptied(b.ended)
}

func emptied[T any](list []*T) []*T {
	clear(list)
	return list[:0]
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
	if now-e.admittedAt < statedFor+e.book.planner.firstReportsWithin() && s.Finished == 0 { // some of its hosts may not have reported yet
		s.Ports = max(s.Ports, int(e.ticket.Width))
	}
	return s
}

// score places a coflow afresh, and reports whether its hosts should hear of it.
func (e *entry) score(now coflow.Time) bool {
	rules, shape := e.book.planner.rules, e.shape(now)
	if shape.Ports == 0 && e.factor != 0 {
		return false // between waves it keeps its place
	}
	score := rules.Score(shape)
	queue, factor := rules.Queue(score), float32(rules.Factor(shape))
	growth := min(1+countDrift, rules.Threshold(queue)/score)
	e.busiestMark = coflow.Bytes(float64(shape.Busiest)*growth) - e.ticket.Inherited
	e.serviceMark = coflow.Bytes(float64(e.service) * growth)
	drifted := factor > e.factor*(1+factorDrift) || factor < e.factor/(1+factorDrift)
	if queue == e.queue && !drifted {
		return false
	}
	e.queue, e.factor = queue, factor
	return true
}

// notify leaves a blank notice about a coflow, for its caller to fill in at once.
func (b *book) notify(h *host, number coflow.Host, id coflow.ID) *notice {
	tray := &b.notices[number%parts]
	*tray = append(*tray, notice{to: h, terms: terms{CoflowTerms: wire.CoflowTerms{Coflow: id}}})
	return &(*tray)[len(*tray)-1]
}

func (e *entry) notify(u *use) *notice { return e.book.notify(u.host, u.counted.Host, e.ticket.Coflow) }

func (e *entry) termsOf(u *use) terms {
	return terms{
		wire.CoflowTerms{Coflow: e.ticket.Coflow, Queue: e.queue, Factor: e.factor, Rates: u.rates},
		wire.TenantTerms{Tenant: e.ticket.Tenant, Weight: e.weight},
	}
}

func (e *entry) tell(u *use, h haste) {
	n := e.notify(u)
	n.terms, n.haste = e.termsOf(u), h
}

// tellTerms leaves out the hosts on which nothing is open. They are told when something is.
func (e *entry) tellTerms(h haste) {
	for u := range e.uses.all {
		if u.ports[coflow.Egress].Backlogged+u.ports[coflow.Ingress].Backlogged > 0 {
			e.tell(u, h)
		} else if u.open() > 0 {
			e.tell(u, withNextLease)
		}
	}
}
