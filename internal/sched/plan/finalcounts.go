package plan

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// No count delays an ending, so a coflow's last watermarks may come after its end. The planner goes on adding them up, and
// checkpoints carry the rise. The count is exact once every host has told all that it has, since any of them may have
// carried an attempt that nobody else knows of. See journal/decisions/a-count-rises-after-the-end.md.

// finalCountPatience is how long after its end a coflow's count may become exact. It is then one of the lateCounts.
const finalCountPatience = 10 * time.Second

// A finalCount is what is kept of a coflow between its end and its exact count.
type finalCount struct {
	coflow              coflow.ID
	tenant              coflow.Tenant
	birth               Turnover // See Admission.Turnover.
	marks               marks
	saved               coflow.Bytes // as of the last checkpoint since the end, or else the ending
	exact               bool
	lateSize            int  // what it takes among the lateCounts, or 0 before it is one
	risen               bool // It is in their list of that name.
	admittedAt, endedAt coflow.Time
	// lastRowAt is endedAt, or when a host last reported the coflow. Any later lease tells its host of the end.
	lastRowAt coflow.Time
}

// size is in bytes. Nothing is folded after the end.
func (c *finalCount) size() int { return c.marks.memory() + c.marks.folding*markSize }

// finalCounts are those of one coflow shard.
type finalCounts struct {
	byID    map[coflow.ID]*finalCount
	all     []*finalCount // the oldest first
	changed []*finalCount // for the checkpoint that is being made
	memory  int           // that they took when they were last saved
	late    lateCounts
}

// add takes a coflow whose end is durable. The next Plan gives it a time.
func (f *finalCounts) add(c *activeCoflow) {
	count := &finalCount{
		coflow: c.ticket.Coflow, tenant: c.ticket.Tenant, birth: c.turnover, marks: c.marks,
		admittedAt: c.admittedAt, endedAt: coflow.Never, lastRowAt: coflow.Never,
	}
	if c.ending != nil && c.ending.State == c.ended {
		count.saved = c.proposedService
	}
	count.marks.lacking = count.marks.lacking || c.revived
	f.index(count)
	f.all = append(f.all, count)
}

func (f *finalCounts) index(count *finalCount) {
	if f.byID == nil {
		f.byID = map[coflow.ID]*finalCount{}
	}
	f.byID[count.coflow] = count
}

// announce notes that some host is about to be told of a coflow's end.
func (f *finalCounts) announce(now coflow.Time, id coflow.ID) {
	if count := f.byID[id]; count != nil {
		count.endedAt = min(count.endedAt, now)
		count.lastRowAt = now
	}
}

// marksOf returns those of an active coflow, or of one whose final count may rise, or else nil.
func (s *coflowShard) marksOf(id coflow.ID) *marks {
	if c := s.coflows.find(id); c != nil {
		return &c.marks
	}
	if count := s.finalCounts.byID[id]; count != nil {
		return &count.marks
	}
	return nil
}

// noteUncounted takes a host's word that it has stopped counting some coflows while their bytes still moved.
func (s *coflowShard) noteUncounted(ids []coflow.ID) {
	for _, id := range ids {
		if m := s.marksOf(id); m != nil {
			m.lacking = true
		}
	}
}

// allHeardSince returns a time after which every host has made a report that the planner has, with all earlier ones.
func (p *Planner) allHeardSince() coflow.Time {
	since := coflow.Never
	for _, h := range p.sortedHosts {
		if !h.synced {
			return 0
		}
		since = min(since, h.freshAt)
	}
	return since
}

// hasUntoldCounts reports whether any host's last report has left out some of a tenant's acknowledgements, watermarks or rows.
func (p *Planner) hasUntoldCounts(tenant coflow.Tenant) bool {
	return slices.ContainsFunc(p.hostShards, func(s *hostShard) bool { return s.withMoreAcks[tenant] > 0 })
}

// manyFinalCounts in one shard take so long to go through that they wait for the shard's turn, as active coflows do.
const manyFinalCounts = 256

// countFacts are what the shards must know of the whole cluster to review their final counts.
type countFacts struct {
	heardSince coflow.Time
	turnover   Turnover
	lastLeft   coflow.Time    // when the last of the hosts that are now absent became so
	room       [maxShards]int // All tenants' final counts together may take tenantMemory. This is what the shards before each leave.
}

func (p *Planner) countFacts() *countFacts {
	facts := &countFacts{heardSince: p.allHeardSince(), turnover: p.lastTurnover()}
	for _, h := range p.sortedHosts {
		if !h.isHeard(p.plannedAt) {
			facts.lastLeft = max(facts.lastLeft, h.heardAt+absentAfter)
		}
	}
	room := p.config.tenantMemory
	for shard, s := range p.coflowShards {
		facts.room[shard] = room
		room -= s.finalCounts.memory
	}
	return facts
}

func (p *Planner) isAllTold(c *finalCount, facts *countFacts) bool {
	return facts.heardSince > c.lastRowAt && !p.hasUntoldCounts(c.tenant)
}

// reviewFinalCounts lists the counts that have risen or become exact, and forgets those that will not change again.
func (s *coflowShard) reviewFinalCounts(facts *countFacts, room int) {
	p, f := s.planner, &s.finalCounts
	s.reviewLateCounts(facts)
	f.memory = 0
	f.all = slices.DeleteFunc(f.all, func(c *finalCount) bool {
		size := c.size()
		givenUp := p.plannedAt-c.endedAt >= finalCountPatience || size > max(room-f.memory, smallCoflow)
		if !givenUp {
			f.memory += size
		}
		allTold := p.isAllTold(c, facts)
		exact := allTold && !givenUp && !c.marks.lacking && facts.turnover <= c.birth // What a former agent had yet to tell is lost.
		if service := c.marks.withSums(); service > c.saved || exact {
			c.saved, c.exact = service, exact
			f.changed = append(f.changed, c)
		}
		if allTold {
			delete(f.byID, c.coflow)
		} else if givenUp {
			f.late.add(c, c.admittedAt < facts.lastLeft)
		}
		return allTold || givenUp
	})
}
