package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// No count delays an ending, and flows may outlive one, so a coflow's last watermarks come after its end. The planner goes on adding
// them up, and checkpoints carry the rise. Only the watermarks tell new bytes from those that are counted already, so they must
// outlive the leader until the count is settled: until every host that was in contact during the coflow has told all that it has.
//
// The log keeps those that it had at the end. Hosts keep the others until a lease says that the log has the settled count or,
// if that takes over settleHeartbeats, the watermarks themselves.
//
// Some hosts are not waited for: see reopening.go.
//
// A count is exact once every host has told all, since any of them may have carried an attempt that nobody else knows of.
// See journal/decisions/a-count-rises-after-the-end.md and journal/decisions/a-count-settles.md.

const (
	// settleHeartbeats take longer than a count does to settle while all hosts report. It waits for the last row, and then for a
	// lease and a report of every host.
	settleHeartbeats = 5
	// finalCountPatience is how long after its last row a coflow's count may become exact. It is then one of the lateCounts.
	finalCountPatience = 10 * time.Second
)

// A finalCount is what is kept of a coflow between its end and its exact count.
type finalCount struct {
	coflow                 coflow.ID
	tenant                 coflow.Tenant
	birth                  Turnover // See Admission.Turnover.
	marks                  marks
	saved                  coflow.Bytes     // as of the last checkpoint since the end, or else the ending
	busiest                coflow.Bytes     // as of the end
	settled, exact, outrun bool             // See Progress.
	reopens                bool             // See Progress.
	without                []coflow.Host    // See Progress.
	decidedWith            CheckpointNumber // the last that has settled or reopened it
	savesMarks             bool             // It has taken too long to settle.
	lateSize               int              // what it takes among the lateCounts, or 0 before it is one
	risen                  bool             // It is in their list of that name.
	changed                bool             // It is in the list of that name.
	beganAt, endedAt       coflow.Time      // The first is 0 if its flows may be older than the term.
	// lastRowAt is endedAt, or when a host last reported the coflow. Any later lease tells its host of the end.
	lastRowAt coflow.Time
}

// save overwrites a Progress. The list of sinks is appended to store.
func (c *finalCount) save(to *Progress, store *[]SinkBytes) {
	*to = Progress{Coflow: c.coflow, Busiest: max(c.busiest, c.marks.busiestSink()), Settled: c.settled, Exact: c.exact, Outrun: c.outrun, Reopens: c.reopens}
	if c.settled || c.reopens {
		to.Without = c.without
	}
	if c.savesMarks && !c.settled {
		c.marks.save(to, store)
	}
	to.WithSums, c.changed, c.reopens = c.saved, false, false
}

// size is in bytes.
func (c *finalCount) size() int { return c.marks.memory() + c.marks.folding*markSize }

// finalCounts are those of one coflow shard.
type finalCounts struct {
	byID    map[coflow.ID]*finalCount
	all     []*finalCount // the oldest first
	changed []*finalCount // for the checkpoint that is being made
	memory  int           // that they took when they were last saved
	late    lateCounts
	outrun  map[coflow.ID]bool // Their counts are gone, and may pass for exact.
	// These counts are gone, and are settled for good once the log has those checkpoints.
	closing      map[coflow.ID]CheckpointNumber
	cutShortUpTo coflow.ID // as in Config, for this term
	lastShut     coflow.ID // The log has last said of this one that its count cannot reopen.
	// The checkpoints that have been taken have all that was told before unsavedSince, or its sum if that is settled.
	unsavedSince coflow.Time
}

// noteChange puts a count into the checkpoint that is being made.
func (f *finalCounts) noteChange(c *finalCount) {
	c.saved = max(c.saved, c.marks.withSums())
	if !c.changed {
		c.changed = true
		f.changed = append(f.changed, c)
	}
}

func (c *finalCount) hasNews() bool {
	return c.marks.withSums() > c.saved || c.savesMarks && !c.settled && c.marks.hasUnsaved()
}

// add takes a coflow whose end is durable. The next Plan gives it a time.
func (f *finalCounts) add(c *activeCoflow) {
	count := &finalCount{
		coflow: c.ticket.Coflow, tenant: c.ticket.Tenant, birth: c.turnover, marks: c.marks, busiest: c.busiest,
		endedAt: coflow.Never, lastRowAt: coflow.Never,
	}
	if !c.inherited {
		count.beganAt = c.admittedAt
	}
	if c.ending != nil && c.ending.State == c.ended {
		count.saved = c.proposedService
	}
	count.marks.lacking = count.marks.lacking || c.revived
	f.index(count)
}

// inherit takes a coflow that has ended under an earlier leader. That one may have known that the count lacks bytes.
func (f *finalCounts) inherit(now coflow.Time, a *Admission) {
	count := &finalCount{coflow: a.Ticket.Coflow, tenant: a.Ticket.Tenant, saved: a.Progress.Service(), endedAt: now, lastRowAt: now}
	count.marks.restore(a.Progress)
	count.marks.lacking, count.settled, count.without = true, a.Progress.Settled, a.Progress.Without
	f.index(count)
}

func (f *finalCounts) index(count *finalCount) {
	if f.byID == nil {
		f.byID = map[coflow.ID]*finalCount{}
	}
	f.byID[count.coflow] = count
	f.all = append(f.all, count)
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

// noteUncounted takes a host's word that some coflows' counts may lack bytes. Each shard is given all of them.
func (s *coflowShard) noteUncounted(ids []coflow.ID) {
	for _, id := range ids {
		if m := s.marksOf(id); m != nil {
			m.lacking = true
		} else if f := &s.finalCounts; s.planner.coflowShardOf(id) == s && s.stateOf(id).Ended() && s.stateOf(id) != coflow.Forgotten {
			if f.outrun == nil {
				f.outrun = map[coflow.ID]bool{}
			}
			f.outrun[id] = true
		}
	}
}

// hasUntoldCounts reports whether any host's last report has left out some of a tenant's acknowledgements, watermarks or rows.
func (p *Planner) hasUntoldCounts(tenant coflow.Tenant) bool {
	return slices.ContainsFunc(p.hostShards, func(s *hostShard) bool { return s.withMoreAcks[tenant] > 0 })
}

// manyFinalCounts in one shard take so long to go through that they wait for the shard's turn, as active coflows do.
const manyFinalCounts = 256

// countFacts are what the shards must know of the whole cluster to review their final counts.
type countFacts struct {
	// After these times every host, and every host in contact, has made a report that the planner has with all earlier ones.
	allHeardSince, presentHeardSince coflow.Time

	turnover        Turnover
	owingTurnover   Turnover       // that of the agents alone whose first account the log lacks
	absent          []coflow.Host  // in order
	presentTurnover Turnover       // that of the hosts in contact alone
	lastLeft        coflow.Time    // when the last of the hosts that are now absent became so
	room            [maxShards]int // All tenants' final counts together may take tenantMemory. This is what the shards before each leave.
}

func (p *Planner) countFacts() *countFacts {
	facts := &countFacts{allHeardSince: coflow.Never, presentHeardSince: coflow.Never, turnover: p.lastTurnover()}
	for _, h := range p.sortedHosts {
		since := h.freshAt
		if !h.synced {
			since = 0
		}
		facts.allHeardSince = min(facts.allHeardSince, since)
		if h.owesAccount {
			facts.owingTurnover = max(facts.owingTurnover, cmp.Or(h.start(), math.MaxUint64))
		}
		if h.isHeard(p.plannedAt) {
			facts.presentHeardSince = min(facts.presentHeardSince, since)
			facts.presentTurnover = max(facts.presentTurnover, cmp.Or(h.start(), math.MaxUint64))
			continue
		}
		facts.absent = append(facts.absent, h.id)
		if h.recorded.Number != 0 {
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

// isToldBy reports whether some hosts have told all that they have of a count, if they have all been heard since some time.
func (p *Planner) isToldBy(heardSince coflow.Time, c *finalCount) bool {
	return heardSince > c.lastRowAt && !p.hasUntoldCounts(c.tenant)
}

// isToldByAll also waits for the first account of each agent that is younger than the coflow. An earlier one's disk may have saved
// some of the count's bytes, and would bill them if it came back before the log showed it to be old. See package usage.
func (p *Planner) isToldByAll(facts *countFacts, c *finalCount) bool {
	return facts.owingTurnover <= c.birth && p.isToldBy(facts.allHeardSince, c)
}

// reviewFinalCounts lists the counts that have changed, and forgets those that will not change again.
func (s *coflowShard) reviewFinalCounts(facts *countFacts, room int) {
	p, f := s.planner, &s.finalCounts
	maps.DeleteFunc(f.closing, func(_ coflow.ID, with CheckpointNumber) bool { return with <= p.savedUpTo })
	s.reviewLateCounts(facts)
	for _, id := range slices.Sorted(maps.Keys(f.outrun)) {
		f.noteChange(&finalCount{coflow: id, outrun: true})
	}
	f.outrun, f.memory, f.unsavedSince = nil, 0, p.plannedAt
	f.all = slices.DeleteFunc(f.all, func(c *finalCount) bool {
		size := c.size()
		givenUp := p.plannedAt-c.lastRowAt >= finalCountPatience || size > max(room-f.memory, smallCoflow)
		if !givenUp {
			f.memory += size
		}
		if p.savedUpTo < c.decidedWith { // A checkpoint that is lost is proposed again, so a later one could overtake it.
			f.unsavedSince = min(f.unsavedSince, c.endedAt)
			return false
		}
		allTold := p.isToldByAll(facts, c)
		settles := allTold && (!c.settled || c.without != nil)
		if allTold {
			c.without = nil
		} else if !c.settled && p.isToldBy(facts.presentHeardSince, c) {
			settles = c.settleWithoutAbsent(facts)
		}
		c.settled = c.settled || settles
		c.exact = allTold && !givenUp && !c.marks.lacking && facts.turnover <= c.birth // What a former agent had yet to tell is lost.
		c.savesMarks = c.savesMarks || givenUp || p.plannedAt-c.endedAt >= settleHeartbeats*p.heartbeat()
		if settles || c.reopens {
			c.decidedWith = p.LastCheckpoint()
		}
		if settles || c.reopens || c.exact || c.hasNews() {
			f.noteChange(c)
		}
		if !c.settled && !c.savesMarks {
			f.unsavedSince = min(f.unsavedSince, c.endedAt)
		}
		switch {
		case !allTold && p.savedUpTo < c.decidedWith:
			return false
		case allTold || givenUp && c.settled:
			f.forget(c)
		case givenUp:
			f.late.add(c)
		default:
			return false
		}
		return true
	})
}

// finalSaves follows the final counts into the log.
type finalSaves struct {
	upTo coflow.Time // The log has what was told of ended coflows before then.
	// It will have that up to next once it has the checkpoint nextWith.
	next     coflow.Time
	nextWith CheckpointNumber
}

func (p *Planner) followFinalSaves() {
	if f := &p.finalSaves; p.savedUpTo >= f.nextWith {
		*f = finalSaves{upTo: f.next, next: coflow.Never, nextWith: p.LastCheckpoint()}
		for _, s := range p.coflowShards {
			f.next = min(f.next, s.finalCounts.unsavedSince)
		}
	}
}

// savedReports turns finalSaves into times on one agent's clock.
type savedReports struct {
	upTo             coflow.Time
	next, nextCameAt coflow.Time // of a later report, or 0
}

// savedUpTo returns a lease's SavedUpTo, if the log has what came before some time.
func (h *host) savedUpTo(cameBefore coflow.Time) coflow.Time {
	s := &h.saved
	if s.nextCameAt < cameBefore {
		*s = savedReports{upTo: max(s.upTo, s.next)}
	}
	if s.next == 0 && h.synced {
		s.next, s.nextCameAt = h.answers, h.heardAt
	}
	return s.upTo
}
