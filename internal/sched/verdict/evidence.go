package verdict

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Record is what leaders know of one coflow's connections on one host. Checkpoints hold these.
type Record struct {
	Host coflow.Host
	coflow.Tally
	Answered bool   // The host has answered the seal, and no leader need ask it again.
	Version  uint64 // Of two records, the one with the higher version has the present Answered.
}

func byHost(r Record, h coflow.Host) int { return cmp.Compare(r.Host, h) }

// Merge adds records to a sorted list. Order and repetition do not matter. It changes neither list, since snapshots share them.
func Merge(sorted, more []Record) []Record {
	if len(more) == 0 {
		return sorted
	}
	e := Restore(sorted)
	for _, news := range more {
		r := e.recordOf(news.Host)
		r.Tally = r.Merge(news.Tally)
		if news.Version > r.Version {
			r.Answered, r.Version = news.Answered, news.Version
		}
	}
	return e.records
}

// Evidence is one leader's records of one coflow. The zero value has none.
type Evidence struct {
	records []Record // by host
	unsaved map[coflow.Host]struct{}
}

// Restore starts from what Merge has made of earlier leaders' checkpoints.
func Restore(saved []Record) Evidence { return Evidence{records: slices.Clone(saved)} }

func (e *Evidence) recordOf(h coflow.Host) *Record {
	i, found := slices.BinarySearchFunc(e.records, h, byHost)
	if !found {
		e.records = slices.Insert(e.records, i, Record{Host: h})
	}
	return &e.records[i]
}

// Of returns a host's record, if it has one.
func (e *Evidence) Of(h coflow.Host) (_ Record, found bool) {
	i, found := slices.BinarySearchFunc(e.records, h, byHost)
	if !found {
		return Record{Host: h}, false
	}
	return e.records[i], true
}

// All yields the records, by host.
func (e *Evidence) All() iter.Seq[Record] { return slices.Values(e.records) }

// Len is the number of hosts that have a record.
func (e *Evidence) Len() int { return len(e.records) }

// Hear takes a host's report. A connection that is open voids an earlier answer.
func (e *Evidence) Hear(h coflow.Host, t coflow.Tally, open bool) {
	r := e.recordOf(h)
	e.update(r, t, r.Answered && !open)
}

// Close takes a host's answer to the seal, with any doubt that the leader has of it.
func (e *Evidence) Close(h coflow.Host, doubt coflow.Tally) { e.update(e.recordOf(h), doubt, true) }

func (e *Evidence) update(r *Record, t coflow.Tally, answered bool) {
	t = r.Merge(t)
	if t == r.Tally && answered == r.Answered && r.Version > 0 {
		return
	}
	*r = Record{r.Host, t, answered, r.Version + 1}
	if e.unsaved == nil {
		e.unsaved = map[coflow.Host]struct{}{}
	}
	e.unsaved[r.Host] = struct{}{}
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
