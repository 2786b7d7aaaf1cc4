package plan

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// CheckpointPeriod is how often Checkpoint must be called.
const CheckpointPeriod = 50 * time.Millisecond

// Progress is a checkpoint of one coflow, or the part of a checkpoint that has changed.
type Progress struct {
	Coflow  coflow.ID
	Counts  []Count // After a Merge, they are sorted by host and then by incarnation.
	Acked   coflow.FlowSet
	Retries []Retry        // sorted by flow
	Tallies []coflow.Tally // sorted
	Excused []coflow.Host  // sorted: those that have had nothing open since a seal of tunnels
	Idle    Idleness
}

// A Count is what one incarnation of one agent has received. Each incarnation has its own count, so that a new leader
// neither adds a repeated report twice nor loses the bytes of an agent that has died.
type Count struct {
	Host        coflow.Host
	Incarnation uint64
	Bytes       coflow.Bytes
}

func (c Count) compare(other Count) int {
	return cmp.Or(cmp.Compare(c.Host, other.Host), cmp.Compare(c.Incarnation, other.Incarnation))
}

// Sort makes a checkpoint quicker to merge. The planner leaves the sorting to a thread that has more time.
func (p *Progress) Sort() { slices.SortFunc(p.Counts, Count.compare) }

// Merge folds in a checkpoint. Order and repetition do not matter.
func (p *Progress) Merge(more Progress) {
	i := 0
	for _, c := range more.Counts {
		isNext := i < len(p.Counts) && p.Counts[i].Host == c.Host && p.Counts[i].Incarnation == c.Incarnation
		if !isNext { // A sorted checkpoint seldom needs this search.
			var found bool
			i, found = slices.BinarySearchFunc(p.Counts, c, Count.compare)
			if !found {
				p.Counts = slices.Insert(p.Counts, i, c)
			}
		}
		p.Counts[i].Bytes = max(p.Counts[i].Bytes, c.Bytes)
		i++
	}
	p.Acked = p.Acked.Union(more.Acked)
	p.Retries = mergeRetries(p.Retries, more.Retries)
	p.Tallies = mergeTallies(p.Tallies, more.Tallies)
	if more.Idle.Version > p.Idle.Version {
		p.Idle = more.Idle
	}
	if len(more.Excused) > 0 { // The list is made anew, since snapshots share it.
		p.Excused = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Excused, more.Excused))))
	}
}

// Service is the attained service that the checkpoint holds.
func (p *Progress) Service() (total coflow.Bytes) {
	for _, c := range p.Counts {
		total += c.Bytes
	}
	return total
}

// ByHost yields what each host has received over all of its incarnations.
func (p *Progress) ByHost() iter.Seq[coflow.Bytes] {
	return func(yield func(coflow.Bytes) bool) {
		var received coflow.Bytes
		for i, c := range p.Counts {
			received += c.Bytes
			if i+1 < len(p.Counts) && p.Counts[i+1].Host == c.Host {
				continue
			}
			if !yield(received) {
				return
			}
			received = 0
		}
	}
}

func (p *Progress) count(host coflow.Host, incarnation uint64) coflow.Bytes {
	if i, found := slices.BinarySearchFunc(p.Counts, Count{Host: host, Incarnation: incarnation}, Count.compare); found {
		return p.Counts[i].Bytes
	}
	return 0
}

// Checkpoint returns what has changed in the next coflow shard. All shards at once would make a log entry so large that
// it held up registrations. When reports are far apart it takes two shards, because the reports then use up more of the
// second that a failover may roll back.
func (p *Planner) Checkpoint() []Progress {
	shardsToSave := 1
	if p.ReportGap() > youngAge || p.backoff > 0 {
		shardsToSave = 2
	}
	var unsaved []*activeCoflow
	rows := 0
	for range shardsToSave {
		p.checkpoints++
		for _, c := range p.coflowShards[p.checkpoints%shards].coflows {
			if c.unsaved {
				unsaved = append(unsaved, c)
				rows += len(c.hosts.entries)
			}
		}
	}
	saved := make([]Progress, len(unsaved))
	p.runShards(rows/savesPerRow, func(shard int) {
		for i := len(saved) * shard / shards; i < len(saved)*(shard+1)/shards; i++ {
			saved[i] = unsaved[i].save()
		}
	})
	slices.SortFunc(saved, func(a, b Progress) int { return cmp.Compare(a.Coflow, b.Coflow) })
	return saved
}

// save returns what has changed since the coflow was last saved.
func (c *activeCoflow) save() Progress {
	changed := Progress{
		Coflow:  c.ticket.Coflow,
		Counts:  slices.Grow(c.newCounts, len(c.hosts.entries)/2+1), // About half of the hosts receive.
		Acked:   coflow.SetOf(c.newAcks),
		Retries: c.retries.save(),
		Tallies: c.tallies.save(),
		Excused: c.newExcused,
		Idle:    c.savedIdleness,
	}
	for hc := range c.hosts.all {
		if hc.counted.Bytes > hc.saved {
			changed.Counts = append(changed.Counts, hc.counted)
			hc.saved = hc.counted.Bytes
		}
	}
	c.settled.Acked = c.settled.Acked.Union(changed.Acked)
	c.newCounts = nil
	c.newAcks = nil
	c.newExcused = nil
	c.unsaved = false
	return changed
}
