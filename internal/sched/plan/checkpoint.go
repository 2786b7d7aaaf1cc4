package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// CheckpointPeriod is how often Checkpoint must be called.
const CheckpointPeriod = 50 * time.Millisecond

// LateSave is how long a leader may leave a watermark unsaved before its leases must tell hosts to keep theirs.
const LateSave = 4 * time.Second

// A lost count only ranks a coflow wrongly, but a lost acknowledgement keeps it from completing. So a small coflow with a new
// one does not wait for its shard's turn. See journal/decisions/acknowledgements-are-saved-first.md.
const (
	// maxUrgentSaves is how many of a shard's coflows one checkpoint takes out of turn.
	maxUrgentSaves = 16
	// maxUrgentRows bounds the acknowledgements and unsaved watermarks of each.
	maxUrgentRows = 64
)

// A CheckpointNumber rises with each checkpoint, by the number of turns that it has taken.
type CheckpointNumber uint64

// Round is by how much the number rises while every coflow has its turn.
const Round CheckpointNumber = shards

// LastCheckpoint returns the number of the last one that was taken.
func (p *Planner) LastCheckpoint() CheckpointNumber { return CheckpointNumber(p.checkpoints) }

// Saved says that the log has all checkpoints up to one. It must be called at least as often as Checkpoint.
func (p *Planner) Saved(_ coflow.Time, upTo CheckpointNumber) {
	p.savedUpTo = upTo
	p.followFinalSaves()
}

// Progress is a checkpoint of one coflow, or the part of a checkpoint that has changed.
type Progress struct {
	Coflow coflow.ID
	Marks  []Watermark // After a Merge, they are sorted by flow and then by attempt.
	// Folded has the flows whose first attempts' watermarks are final, and FoldedBytes is the sum of those watermarks.
	Folded      coflow.FlowSet
	FoldedBytes coflow.Bytes
	Sinks       []SinkBytes  // After a Merge, they are sorted.
	WithSums    coflow.Bytes // the attained service, if the sinks' sums have made it more than the watermarks come to
	Busiest     coflow.Bytes // the most through one port
	Width       uint32       // how many hosts have reported the coflow to one leader
	Counts      []Count      // sorted by host and then by incarnation
	Acked       coflow.FlowSet
	Retries     []Retry          // sorted by flow
	Tallies     []verdict.Record // sorted by host
	Idle        Idleness

	// These are only for a coflow that has ended. See finalcounts.go.
	Settled bool // The log need keep its watermarks no longer.
	Exact   bool // Its count lacks nothing.
	Outrun  bool // It has moved more bytes after all, which its count lacks. With Settled, the count is cut short for want of room.
	Reopens bool // Its count was settled and is so no more.
	// Without names the hosts that were unheard when the count settled, in order. Only what they have received can still be added.
	// It comes with Settled or Reopens, and never changes in place.
	Without []coflow.Host
}

// A Count is what one incarnation of one agent had received. Leaders saved these in place of watermarks up to protocol 8.
// Marks may stand for the same bytes, so the counts' sum is only a floor for the service.
type Count struct {
	Host        coflow.Host
	Incarnation uint64
	Bytes       coflow.Bytes
}

func (c Count) compare(other Count) int {
	return cmp.Or(cmp.Compare(c.Host, other.Host), cmp.Compare(c.Incarnation, other.Incarnation))
}

// Sort makes a checkpoint quicker to merge. The planner leaves the sorting to a thread that has more time.
func (p *Progress) Sort() {
	slices.SortFunc(p.Marks, Watermark.compare)
	slices.SortFunc(p.Sinks, SinkBytes.compare)
}

// uniteLike returns the union of a set and some more flows. The acknowledged flows are usually the folded ones, and there
// may be millions of ranges of them, so the result shares the memory of like if it is equal to that.
func uniteLike(like, set, more coflow.FlowSet) coflow.FlowSet {
	all := set.Union(more)
	if len(more) > 0 && slices.Equal(all, like) {
		return like
	}
	return all
}

// Service is the attained service that the checkpoint holds.
func (p *Progress) Service() coflow.Bytes { return p.ServiceWith(p.OpenBytes()) }

// ServiceWith is Service for a caller that has OpenBytes at hand.
func (p *Progress) ServiceWith(open coflow.Bytes) coflow.Bytes {
	var counted coflow.Bytes
	for _, c := range p.Counts {
		counted += c.Bytes
	}
	return max(addBytes(p.FoldedBytes, open), p.WithSums, counted)
}

func (p *Progress) marked() coflow.Bytes { return addBytes(p.FoldedBytes, p.OpenBytes()) }

// OpenBytes is the sum of the marks that are not folded.
func (p *Progress) OpenBytes() (total coflow.Bytes) {
	for _, m := range p.Marks {
		total = addBytes(total, m.Bytes)
	}
	return total
}

// BusiestPort is the most that one port is known to have carried.
func (p *Progress) BusiestPort() coflow.Bytes {
	most := p.Busiest
	var received coflow.Bytes
	for i, c := range p.Counts {
		if i > 0 && p.Counts[i-1].Host != c.Host {
			received = 0
		}
		received += c.Bytes
		most = max(most, received)
	}
	return most
}

// Checkpoint returns what has changed in the next coflow shard. All shards at once would make a log entry so large that
// it held up registrations. When reports are far apart it takes two shards, because the reports then use up more of the
// second that a failover may roll back.
func (p *Planner) Checkpoint() []Progress { return p.CheckpointIn(new(CheckpointBuffer)) }

// A CheckpointBuffer is memory for a checkpoint. The zero value is ready.
type CheckpointBuffer struct {
	saved []Progress
	sinks [maxShards][]SinkBytes // one list for each thread's part
}

// CheckpointIn is like Checkpoint, but its result is valid only until the buffer is used again.
func (p *Planner) CheckpointIn(b *CheckpointBuffer) []Progress {
	if p.ReportGap() > youngAge || p.backoff > 0 {
		return p.checkpoint(2, b)
	}
	return p.checkpoint(1, b)
}

// FullCheckpoint takes the place of Checkpoint while a term is young, and returns what has changed in every shard.
// It also reports whether every host has been heard, so that no later report will be much ahead of it.
func (p *Planner) FullCheckpoint() (_ []Progress, heardAll bool) {
	return p.checkpoint(shards, new(CheckpointBuffer)), p.HasHeardAll()
}

// IsSmall reports whether every checkpoint can be a full one, which leaves most of a failover's second to the disks.
func (p *Planner) IsSmall() bool { return len(p.sortedHosts) <= 100 && len(p.active) <= 256 }

// HasHeardAll reports whether every host has sent a full report.
func (p *Planner) HasHeardAll() bool {
	return !slices.ContainsFunc(p.sortedHosts, func(h *host) bool { return !h.synced })
}

// HostsKeepComing reports whether some host's first report has been taken within a heartbeat.
func (p *Planner) HostsKeepComing(now coflow.Time) bool {
	return slices.ContainsFunc(p.hostShards, func(s *hostShard) bool { return now < s.sessionAt+wire.Heartbeat })
}

// LacksFirstReport reports whether the planner has yet to take the first report of any of some hosts. If that was not a
// full one, it gives the host a while to send one.
func (p *Planner) LacksFirstReport(now coflow.Time, hosts []coflow.Host) bool {
	return slices.ContainsFunc(hosts, func(id coflow.Host) bool {
		h := p.hosts[id]
		return h != nil && (h.seq == 0 || !h.synced && now < p.startedAt+ackGracePeriod)
	})
}

func (p *Planner) checkpoint(shardsToSave int, b *CheckpointBuffer) []Progress {
	p.ageEarlyReports()
	var inTurn [shards]bool // Further shards share these turns.
	for range shardsToSave {
		p.checkpoints++
		inTurn[p.checkpoints%shards] = true
	}
	facts := p.countFacts()
	p.runShards(len(p.active)*shardsToSave/shards, func(shard int) {
		s := p.coflowShards[shard]
		s.listUnsaved(inTurn[shard%shards])
		if inTurn[shard%shards] || len(s.finalCounts.all) <= manyFinalCounts {
			s.reviewFinalCounts(facts, facts.room[shard])
		}
	})
	var active []*activeCoflow
	var final []*finalCount
	for _, s := range p.coflowShards {
		active, final = append(active, s.unsaved...), append(final, s.finalCounts.changed...)
		s.unsaved, s.finalCounts.changed = emptied(s.unsaved), emptied(s.finalCounts.changed)
	}
	b.saved = slices.Grow(b.saved[:0], len(active)+len(final))
	saved, parts := b.saved[:len(active)+len(final)], len(p.coflowShards)
	p.runShards(len(active)*rowsPerSave, func(part int) { // Only a few shards have their turns, so all threads share their coflows.
		next, sinks := len(active)*part/parts, b.sinks[part][:0]
		for some := range slices.Chunk(active[next:len(active)*(part+1)/parts], prefetchRows/2) {
			p.coflowShards[part].prefetchSaves(some)
			for _, c := range some {
				c.save(&saved[next], &sinks)
				next++
			}
		}
		for i := len(final) * part / parts; i < len(final)*(part+1)/parts; i++ {
			final[i].save(&saved[len(active)+i], &sinks)
		}
		b.sinks[part] = sinks
	})
	return saved
}

// listUnsaved lists the coflows that the checkpoint is to have. Out of turn those are only the urgent ones.
func (s *coflowShard) listUnsaved(inTurn bool) {
	take := func(c *activeCoflow) {
		if c.unsaved {
			c.unsaved = false
			s.unsaved = append(s.unsaved, c)
		}
	}
	if inTurn {
		for c := range s.coflows.all {
			take(c)
		}
	}
	for _, c := range s.urgentSaves {
		if c.maySaveUrgently() {
			take(c)
		}
	}
	s.urgentSaves = emptied(s.urgentSaves)
}

// saveUrgently asks for a place in the next checkpoint.
func (c *activeCoflow) saveUrgently() {
	if s := c.shard; len(s.urgentSaves) < maxUrgentSaves && c.maySaveUrgently() {
		s.urgentSaves = append(s.urgentSaves, c)
	}
}

// maySaveUrgently leaves out a coflow whose ending is already on its way to the log.
func (c *activeCoflow) maySaveUrgently() bool {
	return c.ending == nil && !c.ended.Ended() && c.acked <= maxUrgentRows && len(c.marks.unsaved) <= maxUrgentRows
}

// save overwrites a Progress with what has changed since the coflow was last saved.
func (c *activeCoflow) save(to *Progress, sinks *[]SinkBytes) {
	*to = Progress{}
	to.Coflow, to.Busiest, to.Width, to.Idle = c.ticket.Coflow, c.busiest, uint32(len(c.hosts.entries)), c.savedIdleness
	to.Acked, to.Retries, to.Tallies = coflow.SetOf(c.newAcks), c.retries.save(), c.evidence.Save()
	c.marks.save(to, sinks)
	c.savedAcks = uniteLike(c.marks.folded, c.savedAcks, to.Acked)
	c.newAcks = nil
}
