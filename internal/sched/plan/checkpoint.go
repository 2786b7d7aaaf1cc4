package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// CheckpointPeriod is how often Checkpoint must be called.
const CheckpointPeriod = 50 * time.Millisecond

// LateSave is how long a leader may leave a mark unsaved before its leases must tell hosts to keep theirs.
const LateSave = 4 * time.Second

// A lost count only ranks a coflow wrongly, but a lost acknowledgement keeps it from completing. So a small coflow with a new
// one does not wait for its shard's turn. See journal/decisions/acknowledgements-are-saved-first.md.
const (
	// maxUrgentSaves is how many of a shard's coflows one checkpoint takes out of turn.
	maxUrgentSaves = 16
	// maxUrgentRows bounds the acknowledgements and unsaved marks of each.
	maxUrgentRows = 64
)

// Progress is a checkpoint of one coflow, or the part of a checkpoint that has changed.
type Progress struct {
	Coflow coflow.ID
	Marks  []Mark // After a Merge, they are sorted by flow and then by attempt.
	// Folded has the flows whose first attempts' marks are final, and FoldedBytes is the sum of those marks.
	Folded      coflow.FlowSet
	FoldedBytes coflow.Bytes
	Sinks       []SinkBytes  // After a Merge, they are sorted.
	WithSums    coflow.Bytes // the attained service, if the sinks' sums have made it more than the marks come to
	Exact       bool         // The coflow has ended, and its count lacks nothing. See finalcounts.go.
	Busiest     coflow.Bytes // the most through one port
	Width       uint32       // how many hosts have reported the coflow to one leader
	Counts      []Count      // sorted by host and then by incarnation
	Acked       coflow.FlowSet
	Retries     []Retry          // sorted by flow
	Tallies     []verdict.Record // sorted by host
	Idle        Idleness
}

// A Count is what one incarnation of one agent had received. Leaders saved these in place of marks up to protocol 8.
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
	slices.SortFunc(p.Marks, Mark.compare)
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
func (p *Progress) Service() coflow.Bytes {
	var counted coflow.Bytes
	for _, c := range p.Counts {
		counted += c.Bytes
	}
	return max(p.marked(), p.WithSums, counted)
}

func (p *Progress) marked() coflow.Bytes {
	total := p.FoldedBytes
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
func (p *Planner) Checkpoint() []Progress {
	if p.ReportGap() > youngAge || p.backoff > 0 {
		return p.checkpoint(2)
	}
	return p.checkpoint(1)
}

// FullCheckpoint takes the place of Checkpoint while a term is young, and returns what has changed in every shard.
// It also reports whether every host has been heard, so that no later report will be much ahead of it.
func (p *Planner) FullCheckpoint() (_ []Progress, heardAll bool) {
	return p.checkpoint(shards), p.HasHeardAll()
}

// HasHeardAll reports whether every host has sent a full report.
func (p *Planner) HasHeardAll() bool {
	return !slices.ContainsFunc(p.sortedHosts, func(h *host) bool { return !h.synced })
}

func (p *Planner) checkpoint(shardsToSave int) []Progress {
	p.ageEarlyReports()
	var inTurn [shards]bool // Further shards share these turns.
	for range shardsToSave {
		p.checkpoints++
		inTurn[p.checkpoints%shards] = true
	}
	parts := len(p.coflowShards)
	unsaved := make([][]unsavedCoflow, parts)
	p.runShards(len(p.active)*shardsToSave/shards, func(shard int) { unsaved[shard] = p.coflowShards[shard].takeUnsaved(inTurn[shard%shards]) })
	all := slices.Concat(unsaved...)
	slices.SortFunc(all, func(a, b unsavedCoflow) int { return cmp.Compare(a.id, b.id) })
	final := p.saveFinalCounts(inTurn)
	saved := make([]Progress, len(all), len(all)+len(final))
	p.runShards(len(all)*rowsPerSave, func(shard int) {
		for i := len(all) * shard / parts; i < len(all)*(shard+1)/parts; i++ {
			saved[i] = all[i].coflow.save()
		}
	})
	for _, count := range final {
		saved = append(saved, Progress{Coflow: count.coflow, WithSums: count.saved, Exact: count.exact})
	}
	return saved
}

// An unsavedCoflow can be sorted without a look at the coflow.
type unsavedCoflow struct {
	id     coflow.ID
	coflow *activeCoflow
}

// takeUnsaved returns the coflows that the checkpoint is to have. Out of turn those are only the urgent ones.
func (s *coflowShard) takeUnsaved(inTurn bool) (taken []unsavedCoflow) {
	take := func(id coflow.ID, c *activeCoflow) {
		if c.unsaved {
			c.unsaved = false
			taken = append(taken, unsavedCoflow{id, c})
		}
	}
	if inTurn {
		for id, c := range s.coflows {
			take(id, c)
		}
	}
	for _, c := range s.urgentSaves {
		if c.maySaveUrgently() {
			take(c.ticket.Coflow, c)
		}
	}
	s.urgentSaves = emptied(s.urgentSaves)
	return taken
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

// save returns what has changed since the coflow was last saved.
func (c *activeCoflow) save() Progress {
	changed := Progress{
		Coflow:  c.ticket.Coflow,
		Busiest: c.busiest,
		Width:   uint32(len(c.hosts.entries)),
		Acked:   coflow.SetOf(c.newAcks),
		Retries: c.retries.save(),
		Tallies: c.evidence.Save(),
		Idle:    c.savedIdleness,
	}
	c.marks.save(&changed)
	c.settled.Acked = uniteLike(c.marks.folded, c.settled.Acked, changed.Acked)
	c.newAcks = nil
	return changed
}
