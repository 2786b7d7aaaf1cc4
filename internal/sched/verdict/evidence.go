package verdict

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Record is what leaders have heard of one coflow's connections on one host. Checkpoints hold these.
type Record struct {
	Host coflow.Host
	coflow.Tally
}

func byHost(r Record, h coflow.Host) int { return cmp.Compare(r.Host, h) }

// Merge adds records to a sorted list. Order and repetition do not matter. It changes neither list, since snapshots share them.
func Merge(sorted, more []Record) []Record {
	if len(more) == 0 {
		return sorted
	}
	e := Evidence{records: slices.Clone(sorted)}
	for _, news := range more {
		r := e.recordOf(news.Host)
		r.Tally = r.Merge(news.Tally)
	}
	return e.records
}

// Evidence is one leader's records of one coflow. The zero value has none.
type Evidence struct {
	records []Record // by host
	worst   Record
	unsaved map[coflow.Host]struct{}
}

// Restore starts from what Merge has made of earlier leaders' checkpoints.
func Restore(saved []Record) (e Evidence) {
	for _, r := range saved {
		e.Hear(r)
	}
	e.unsaved = nil
	return e
}

func (e *Evidence) recordOf(h coflow.Host) *Record {
	i, found := slices.BinarySearchFunc(e.records, h, byHost)
	if !found {
		e.records = slices.Insert(e.records, i, Record{Host: h})
	}
	return &e.records[i]
}

// Len is the number of hosts that have a record.
func (e *Evidence) Len() int { return len(e.records) }

// Worst returns the first record that had the worst outcome. That is Clean if no host has seen anything amiss.
func (e *Evidence) Worst() Record { return e.worst }

// Hear takes a host's report, and returns its tally before and after, which are equal if it has no news.
func (e *Evidence) Hear(news Record) (before, after coflow.Tally) {
	if news.Tally == (coflow.Tally{}) { // Most hosts have nothing to record.
		return before, after
	}
	r := e.recordOf(news.Host)
	before, r.Tally = r.Tally, r.Merge(news.Tally)
	if r.Outcome > e.worst.Outcome {
		e.worst = *r
	}
	if r.Tally != before {
		if e.unsaved == nil {
			e.unsaved = map[coflow.Host]struct{}{}
		}
		e.unsaved[r.Host] = struct{}{}
	}
	return before, r.Tally
}

// Save returns the records that have changed since the last call, by host.
func (e *Evidence) Save() (changed []Record) {
	for h := range e.unsaved {
		changed = append(changed, *e.recordOf(h))
	}
	e.unsaved = nil
	slices.SortFunc(changed, func(a, b Record) int { return byHost(a, b.Host) })
	return changed
}
