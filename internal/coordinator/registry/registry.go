// Package registry is the state machine that the coordinators replicate: what the operator has set, and the life of
// every coflow from admission to compaction.
//
//	Register -> Queued -> Active -> Complete, Unverified, Cancelled or Failed -> Forgotten
//
// Each entry of the log is a Command. Admission is in admission.go, quotas.go and redeem.go, a coflow's later life in
// lifecycle.go, its job's earlier runs in jobs.go, the ledger of bytes in usage.go, and the operator's settings in setup.go.
// The leader's planner follows the changes as an Observer.
//
// A Registry reads no clock and depends on no map's order, so the same commands with the same times give the same
// state on every member. It is not safe for concurrent use.
//
// The reasons are in journal/decisions/admission.md and journal/decisions/late-requests.md.
package registry

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// These errors say why a command was turned down. Each is returned wrapped in the details.
var (
	ErrInvalid  = errors.New("invalid")
	ErrNotFound = errors.New("not found")
	ErrConflict = errors.New("conflict")
	// ErrForeign is about another tenant's coflow. It is an ErrNotFound and reads the same, so the caller learns nothing.
	ErrForeign = fmt.Errorf("%w", ErrNotFound)
)

// A Command is one entry of the replicated log: a Register, Redeem, Delegate, Fence,
// Reserve, Seal, Cancel, End, Checkpoint, Starts, PutJobs, Use, Expire or Configure.
// The registry may keep its slices.
type Command interface {
	apply(r *Registry, now coflow.Time) (Coflow, error)
}

// An Observer hears what a planner needs to know, from inside Apply. It may keep what it is given, and must not
// apply commands.
type Observer interface {
	Configure(plan.Cluster)
	Started(plan.Start)
	Admit(plan.Admission)
	Seal(coflow.ID, coflow.Seal) // only after Admit
	End(coflow.ID, coflow.State) // also for a coflow that was never admitted
}

// A Registry holds the replicated state.
type Registry struct {
	setup         *Setup
	lastID        coflow.ID
	reservingTerm uint64         // that of the last Reserve
	quotas        []Quota        // by ID
	slots         int            // of all quotas
	clock         coflow.Arrival // that of the newest coflow
	closedUpTo    coflow.Arrival // See ClosedUpTo.
	coflows       map[coflow.ID]*record
	live          map[coflow.ID]*record          // the coflows that have not ended, which are far fewer
	tenants       map[coflow.Tenant]*tenantState // one for each tenant of setup
	counts        Counts
	lists         [2]int // by pool, what all tenants hold; see lists.go
	starts        map[coflow.Host]plan.Start
	turnover      plan.Turnover
	departures    []departure // the oldest first
	ledger        ledger
	observer      Observer
}

// A tenantState holds one tenant's coflows.
type tenantState struct {
	named    map[string]*record // all of its coflows, by name
	active   int
	slots    int        // of its quotas
	lists    [2]holding // by pool
	width    int        // the sum of its active coflows' knownWidth
	activeOn hostCounts // for each host, how many of its active coflows have stated that host
	queued   []*record  // oldest first
	ended    []*record  // in the order in which they ended

	endedEntrances int // of all the coflows in ended

	generation coflow.Generation // See Fence.
	jobs       jobHistory
}

func (a *tenantState) keepEnded(c *record) {
	c.highestEnded = c.order()
	if len(a.ended) > 0 {
		last := a.ended[len(a.ended)-1]
		c.highestEnded = max(c.order(), last.highestEnded)
		c.endNumber = last.endNumber + 1
	}
	a.ended = append(a.ended, c)
	a.endedEntrances += len(c.entrances)
}

// Counts say how many coflows are in each stage.
type Counts struct{ Queued, Active, Ended int }

// New returns a registry with default settings, and no tenants or hosts.
func New() *Registry {
	return &Registry{
		setup:    &Setup{Settings: coflow.DefaultSettings()},
		coflows:  map[coflow.ID]*record{},
		live:     map[coflow.ID]*record{},
		tenants:  map[coflow.Tenant]*tenantState{},
		starts:   map[coflow.Host]plan.Start{},
		observer: noObserver{},
	}
}

// Apply carries out a command at the time that its proposer gave it, and returns the coflow that it was about, if
// any. An error means that nothing changed, except after a Fence.
func (r *Registry) Apply(now coflow.Time, c Command) (Coflow, error) { return c.apply(r, now) }

// Replay tells o the setup and every active coflow, oldest first, and from then on every change.
// It replaces the last observer; nil leaves none.
func (r *Registry) Replay(o Observer) {
	r.observer = o
	if o == nil {
		r.observer = noObserver{}
		return
	}
	o.Configure(r.cluster())
	for _, s := range r.sortedStarts() {
		o.Started(s)
	}
	for _, c := range slices.SortedFunc(maps.Values(r.live), byID) {
		if c.State == coflow.Active {
			r.announce(c, true)
		}
	}
}

// Setup returns what the operator has set. It never changes, so it may be read while commands are applied.
func (r *Registry) Setup() *Setup { return r.setup }

// Counts returns the numbers of coflows in the whole cluster.
func (r *Registry) Counts() Counts { return r.counts }

// CountsOf returns the numbers of one tenant's coflows.
func (r *Registry) CountsOf(t coflow.Tenant) Counts {
	a := r.tenants[t]
	if a == nil {
		return Counts{}
	}
	return Counts{Queued: len(a.queued), Active: a.active, Ended: len(a.ended)}
}

// LastID is the highest ID that has been given out, set aside or skipped.
func (r *Registry) LastID() coflow.ID { return r.lastID }

// LastArrival returns an order that no coflow is above.
func (r *Registry) LastArrival() coflow.Arrival { return r.clock.Or(r.lastID) }

// StateOf answers for any ID, also one that has been forgotten or has not been given out yet.
func (r *Registry) StateOf(id coflow.ID) coflow.State {
	switch c := r.coflows[id]; {
	case c != nil:
		return c.State
	case id == 0 || id > r.lastID:
		return coflow.Unknown
	}
	if _, provisional := r.Unredeemed(id); provisional {
		return coflow.Unknown
	}
	return coflow.Forgotten
}

// ClosedUpTo returns an order above which no coflow has been cancelled, has failed or is forgotten.
func (r *Registry) ClosedUpTo() coflow.Arrival { return max(r.closedUpTo, coflow.Arrival(r.lastID)) }

// Get returns a coflow that the caller may see.
func (r *Registry) Get(by Caller, id coflow.ID) (Coflow, error) {
	c, err := r.find(by, id)
	if err != nil {
		return Coflow{}, err
	}
	return c.Coflow, nil
}

// Named returns the tenant's coflow of that name.
func (r *Registry) Named(t coflow.Tenant, name string) (Coflow, bool) {
	if a := r.tenants[t]; a != nil && a.named[name] != nil {
		return a.named[name].Coflow, true
	}
	return Coflow{}, false
}

// A Query picks a page of coflows.
type Query struct {
	By     Caller
	States []coflow.State // An empty list matches every state.
	Named  string         // a part of the name, in lower case
	Before coflow.ID      // Only older coflows match. 0 starts from the newest.
	Limit  int
}

// List returns the newest coflows that match, newest first.
func (r *Registry) List(q Query) []Coflow {
	// Listing holds up the log. So this keeps at most two pages of candidates, and skips those up to cutoff, which are
	// known to be too old for the page.
	var page []*record
	var cutoff coflow.Arrival
	older := func(c *record) bool { return q.Before == 0 || c.ID < q.Before }
	if last := r.coflows[q.Before]; last != nil {
		older = func(c *record) bool { return c.order() < last.order() }
	}
	trim := func() {
		slices.SortFunc(page, func(a, b *record) int { return cmp.Compare(b.order(), a.order()) })
		if len(page) > q.Limit {
			cutoff = page[q.Limit].order()
			page = page[:q.Limit]
		}
	}
	wanted := func(s coflow.State) bool { return len(q.States) == 0 || slices.Contains(q.States, s) }
	named := func(c *record) bool { return q.Named == "" || strings.Contains(strings.ToLower(c.Name), q.Named) }
	offer := func(c *record) {
		if c.order() > cutoff && older(c) && q.By.Owns(c.Tenant) && wanted(c.State) && named(c) {
			page = append(page, c)
			if len(page) > 2*q.Limit {
				trim()
			}
		}
	}
	for _, c := range r.live {
		offer(c)
	}
	for t, a := range r.tenants {
		if q.By.Owns(t) && (len(q.States) == 0 || slices.ContainsFunc(q.States, coflow.State.Ended)) {
			for i := len(a.ended) - 1; i >= 0 && a.ended[i].highestEnded > cutoff; i-- {
				offer(a.ended[i])
			}
		}
	}
	trim()
	found := make([]Coflow, len(page))
	for i, c := range page {
		found[i] = c.Coflow
	}
	return found
}

func byID(a, b *record) int { return cmp.Compare(a.ID, b.ID) }

type noObserver struct{}

func (noObserver) Configure(plan.Cluster)      {}
func (noObserver) Started(plan.Start)          {}
func (noObserver) Admit(plan.Admission)        {}
func (noObserver) Seal(coflow.ID, coflow.Seal) {}
func (noObserver) End(coflow.ID, coflow.State) {}
