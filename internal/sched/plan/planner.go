package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

const (
	// Period is how often Plan must be called while something is Due.
	Period = 2 * time.Millisecond
	// shards is the least number of coflow shards, and also of host shards. It is doubled until each has at most hostsPerShard.
	shards, maxShards = 8, 64
	hostsPerShard     = 1250
)

// Work is estimated in rows, to choose a number of threads. A row is the cost of applying one line of a report.
const (
	rowsPerThread = 768 // This much work takes several times as long as waking a thread.
	rowsPerReport = 3   // to note who has sent one
	rowsPerLease  = 12  // to build one lease
	rowsPerSave   = 16  // to save one coflow
	rowsPerCoflow = 4   // to score one coflow, or to update its hosts
	rowsPerChange = 4   // to admit, seal or end one
)

// A Planner is one leader's view of the cluster. Its methods are not safe for concurrent use.
// Everything is updated by differences, so its cost follows the rate of change and not the size of the cluster.
type Planner struct {
	config    Config
	revision  uint64 // of the setup
	rules     *policy.Rules
	weights   map[coflow.Tenant]float64
	tenants   *policy.Tenants
	names     map[coflow.Host]string
	idle      time.Duration
	backoff   time.Duration // See SetBackoff.
	startedAt coflow.Time
	removals  []Removal

	throttle, mostThrottle int // See SetThrottle.

	coflowShards []*coflowShard
	hostShards   []*hostShard // as many, which is a power of two
	heard        Bundle       // scratch for Hear

	hosts       map[coflow.Host]*host
	sortedHosts []*host // the same hosts, by number
	racks       []rack
	active      []*activeCoflow // of all shards, in no order
	closures    closures
	missing     []coflow.Host // See findMissing.

	// See silence.go.
	hidden       []*host
	returnedAt   coflow.Time // the latest of any host
	awaitsHidden bool        // in this round of housekeeping

	plannedAt          coflow.Time
	liveHeardSince     coflow.Time // Every live host has reported since then. See reviewConnections.
	nextReview         coflow.Time
	nextHousekeeping   coflow.Time
	nextRates          coflow.Time
	nextUplinks        coflow.Time
	nextMissingLeases  coflow.Time
	newMissing         []coflow.Host // those of which no round of leases has told yet
	nextMissing        coflow.Time
	housekeepingRounds uint64
	checkpoints        uint64 // how many times a shard has been saved
	finalSaves         finalSaves
	savedUpTo          CheckpointNumber // See Saved.

	lastAwaited, awaitedUpTo AwaitedNumber // the last that was taken, and that the log has

	hasOldEarlyReports bool
}

// New returns a planner that knows nothing yet.
func New(now coflow.Time, c Config) *Planner {
	c.tenantMemory = cmp.Or(c.tenantMemory, tenantMemory)
	p := &Planner{
		config:           c,
		rules:            policy.New(coflow.DefaultSettings()),
		hosts:            map[coflow.Host]*host{},
		startedAt:        now,
		nextHousekeeping: now,
		nextRates:        now,
	}
	count := shards
	for count < maxShards && count*hostsPerShard < c.Hosts {
		count *= 2
	}
	p.heard.shards = count
	for range count {
		p.coflowShards = append(p.coflowShards, &coflowShard{planner: p, coflows: newCoflowTable(), updates: make([][]update, count)})
		p.hostShards = append(p.hostShards, &hostShard{planner: p, sessionAt: now})
	}
	return p
}

// Shards is the number that a Backlog must sort reports for.
func (p *Planner) Shards() int { return len(p.coflowShards) }

// shardOf returns the element that belongs to a host, of a list that has one for each shard.
func shardOf[T any](list []T, h coflow.Host) *T {
	return &list[int(h)&(len(list)-1)]
}

// shardAmong picks a coflow's shard. Quotas begin a multiple of the shards apart, so the ID alone gives the first coflows of
// all homes to the same few. Only a cluster that needs further shards would wait for those.
func shardAmong(count int, id coflow.ID) int {
	if count > shards {
		id += id / coflow.QuotaIDs
	}
	return int(id) & (count - 1)
}

func (p *Planner) coflowShardOf(id coflow.ID) *coflowShard {
	return p.coflowShards[shardAmong(len(p.coflowShards), id)]
}

func (p *Planner) hostShardOf(h coflow.Host) *hostShard { return *shardOf(p.hostShards, h) }

// activeCoflow returns nil if the coflow is not active.
func (p *Planner) activeCoflow(id coflow.ID) *activeCoflow {
	return p.coflowShardOf(id).coflows.find(id)
}

// runShards calls do for each shard, on as many threads as so many rows of work are worth.
func (p *Planner) runShards(rows int, do func(shard int)) {
	if threads := min(rows/rowsPerThread, len(p.hostShards)); threads > 1 && p.config.Spread != nil {
		p.config.Spread(threads, len(p.hostShards), do)
		return
	}
	for shard := range p.hostShards {
		do(shard)
	}
}

// Configure takes the operator's settings. Hosts learn of them with their next leases, within a heartbeat.
func (p *Planner) Configure(now coflow.Time, cluster Cluster) {
	p.revision = cluster.Revision
	p.names = cluster.Names
	p.config.ClosedUpTo = max(p.config.ClosedUpTo, cluster.ClosedUpTo)
	p.idle = cluster.Idle
	p.weights, p.tenants = cluster.Weights, cluster.Tenants
	newRules := cluster.Settings != p.rules.Settings
	if newRules {
		p.rules = policy.New(cluster.Settings)
	}
	for _, c := range p.active {
		if weight := p.weightOf(c.ticket); newRules || weight != c.weight {
			c.weight = weight
			c.score(now)
			c.sendTermsToAll(soon)
		}
	}
	p.configureHosts(now, cluster)
	p.configureRacks(now, cluster.Racks)
	p.nextRates = now // The old rates may not fit the new capacities.
}

func (p *Planner) configureHosts(now coflow.Time, cluster Cluster) {
	p.removals = cluster.Removals
	p.sortedHosts = slices.DeleteFunc(p.sortedHosts, func(h *host) bool {
		_, kept := cluster.Hosts[h.id]
		if !kept {
			p.hostShardOf(h.id).endSession(h)
			delete(p.hosts, h.id)
		}
		return !kept
	})
	for id, capacity := range cluster.Hosts {
		h := p.hosts[id]
		if h == nil {
			h = &host{id: id, heardAt: now, toldAt: now, due: coflow.Never, newsDue: coflow.Never}
			p.hosts[id] = h
			p.sortedHosts = append(p.sortedHosts, h)
		}
		h.capacity = capacity
		h.mode = cluster.Modes[id]
	}
	slices.SortFunc(p.sortedHosts, func(a, b *host) int { return cmp.Compare(a.id, b.id) })
	p.findHidden(now)
	p.sweepLostHosts()
}

func (p *Planner) weightOf(t coflow.Ticket) float64 { return cmp.Or(p.weights[t.Tenant], t.Weight) }

func (s *coflowShard) admit(now coflow.Time, a *Admission) *activeCoflow {
	c := &activeCoflow{
		shard:       s,
		ticket:      a.Ticket,
		weight:      s.planner.weightOf(a.Ticket),
		statedHosts: len(a.Hosts),
		expected:    a.Expected,
		jobsUrgency: a.Urgency,
		admittedAt:  now,
		lifecycle:   lifecycle{idle: a.Idle, activeAt: now, inherited: a.Inherited, proposedService: math.MaxInt64},
	}
	c.turnover, c.revived = a.Turnover, a.Revived
	c.addEntrances(now, a.Entrances)
	c.restore(now, a.Progress)
	c.marks.sinks.expected = int32(len(a.Hosts) / 2)
	s.coflows.add(a.Ticket.Coflow, c)
	c.score(now)
	c.applyEarlyReports(now)
	return c
}

// restore starts a coflow from what earlier leaders have saved.
func (c *activeCoflow) restore(now coflow.Time, saved Progress) {
	c.savedAcks = slices.Clone(saved.Acked)
	c.retries.restore(saved.Retries)
	c.savedIdleness = saved.Idle
	c.activeAt -= saved.Idle.For
	c.evidence = verdict.Restore(saved.Tallies)
	c.addWitnesses(hostsIn(&saved))
	c.marks.restore(saved)
	c.formerService = saved.Service()
	c.acked = c.savedAcks.Len()
	c.unsized = c.acked
	c.busiest = saved.BusiestPort()
}

// forget takes a coflow whose end is durable.
func (s *coflowShard) forget(c *activeCoflow, state coflow.State) {
	c.ended = state
	s.ended = append(s.ended, c)
	s.coflows.remove(c.ticket.Coflow)
	s.rememberEnd(c.ticket.Coflow, state)
	s.finalCounts.add(c)
}

// Plan brings the order of coflows up to date, and emits the leases that are due.
// A lease is valid only during its call of emit. Calls for different hosts may overlap if Config has a Spread.
func (p *Planner) Plan(now coflow.Time, emit func(*wire.Lease)) {
	p.plannedAt = now
	if now >= p.nextHousekeeping {
		p.keepHouse(now)
	}
	if now >= p.nextRates {
		p.sweepLostHosts()
	}
	rows := 0
	for _, s := range p.coflowShards {
		rows += (len(s.toScore) + len(s.sealed) + len(s.ended)) * rowsPerCoflow
	}
	p.runShards(rows, func(shard int) { p.coflowShards[shard].queueUpdates(now) })
	if now >= p.nextRates {
		p.planRates(now)
	}
	if now >= p.nextMissing {
		p.findMissing(now)
		p.findHidden(now)
	}
	if now >= p.nextUplinks {
		p.countCrossings(now)
	}
	if now >= p.nextReview {
		p.reviewConnections(now)
	}
	p.emitLeases(now, emit)
}

// manyDue leases in one shard take longer to look through than a plan that finds none of them due.
const manyDue = 64

// Due returns a time before which Plan would do nothing, unless another method is called first.
func (p *Planner) Due() coflow.Time {
	due := min(p.nextHousekeeping, p.nextRates, p.nextMissing, p.nextUplinks, p.nextReview)
	hasUpdates := func(updates []update) bool { return len(updates) > 0 }
	for _, s := range p.hostShards {
		if len(s.due) >= manyDue {
			return p.plannedAt
		}
		for _, scheduled := range s.due {
			due = min(due, scheduled.due)
		}
		if s.withMoreSeals != nil {
			due = min(due, s.nextExtraLease)
		}
	}
	for _, s := range p.coflowShards {
		if len(s.toScore)+len(s.sealed)+len(s.ended) > 0 || slices.ContainsFunc(s.updates, hasUpdates) {
			return p.plannedAt
		}
	}
	return due
}

// emitLeases is the host shards' turn.
func (p *Planner) emitLeases(now coflow.Time, emit func(*wire.Lease)) {
	rows := 0
	for shard, hosts := range p.hostShards {
		rows += hosts.newlyDue * rowsPerLease
		for _, coflows := range p.coflowShards {
			rows += len(coflows.updates[shard])
		}
	}
	p.runShards(rows, func(shard int) {
		hosts := p.hostShards[shard]
		for _, coflows := range p.coflowShards {
			hosts.applyUpdates(now, coflows.updates[shard])
			coflows.updates[shard] = coflows.updates[shard][:0]
		}
		hosts.emitLeases(now, emit)
	})
}
