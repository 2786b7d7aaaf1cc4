package plan

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// Clone returns a copy that no Merge of the original changes.
func (p *Progress) Clone() Progress {
	own := *p
	own.Marks, own.Sinks, own.Folded = slices.Clone(p.Marks), slices.Clone(p.Sinks), slices.Clone(p.Folded)
	if sameFlows(p.Acked, p.Folded) {
		own.Acked = own.Folded
	}
	return own
}

func sameFlows(a, b coflow.FlowSet) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

// Merge folds in a checkpoint. Order and repetition do not matter, but for settling and reopening. It changes lists in place: see Clone.
func (p *Progress) Merge(more Progress) {
	p.mergeMarks(&more, p.mergeFlows(&more))
	p.Settled, p.Exact, p.Outrun = p.Settled || more.Settled, p.Exact || more.Exact, p.Outrun || more.Outrun
	p.Settled = p.Settled && (more.Settled || !more.Reopens)
	if more.Settled || more.Reopens {
		p.Without = more.Without
	}
	p.Busiest = max(p.Busiest, more.Busiest)
	p.Width = max(p.Width, more.Width)
	if len(more.Counts) > 0 { // The list is made anew, since snapshots share it.
		all := slices.Concat(p.Counts, more.Counts)
		slices.SortFunc(all, func(a, b Count) int { return cmp.Or(a.compare(b), cmp.Compare(b.Bytes, a.Bytes)) })
		p.Counts = slices.CompactFunc(all, func(a, b Count) bool { return a.compare(b) == 0 })
	}
	p.Retries = mergeRetries(p.Retries, more.Retries)
	p.Tallies = verdict.Merge(p.Tallies, more.Tallies)
	if more.Idle.Version > p.Idle.Version {
		p.Idle = more.Idle
	}
}

// mergeFlows reports whether the folded ones are news. A leader folds each watermark once, and starts from all that earlier
// ones have saved. So an overlap is a repetition.
func (p *Progress) mergeFlows(more *Progress) (newlyFolded bool) {
	newlyFolded = len(more.Folded) > 0 && !p.Folded.Overlaps(more.Folded)
	if newlyFolded && sameFlows(p.Acked, p.Folded) && sameFlows(more.Acked, more.Folded) { // That is usual.
		p.Folded.AddSet(more.Folded)
		p.Acked = p.Folded
		return true
	}
	if newlyFolded {
		p.Folded = p.Folded.Union(more.Folded)
	}
	p.Acked = uniteLike(p.Folded, p.Acked, more.Acked)
	return newlyFolded
}

func (p *Progress) mergeMarks(more *Progress, newlyFolded bool) {
	if newlyFolded {
		p.FoldedBytes = addBytes(p.FoldedBytes, more.FoldedBytes)
		p.Marks = withoutFirstAttempts(p.Marks, more.Folded)
	}
	p.Sinks = mergeSinks(p.Sinks, more.Sinks, newlyFolded)
	p.WithSums = max(p.WithSums, more.WithSums)
	news := more.Marks
	if !slices.IsSortedFunc(news, Watermark.compare) {
		news = slices.SortedFunc(slices.Values(news), Watermark.compare)
	}
	var added []Watermark
	i := 0
	for _, m := range news {
		for i < len(p.Marks) && p.Marks[i].compare(m) < 0 {
			i++
		}
		switch last := len(added) - 1; {
		case i < len(p.Marks) && p.Marks[i].compare(m) == 0:
			p.Marks[i].raise(m)
		case last >= 0 && added[last].compare(m) == 0:
			added[last].raise(m)
		case m.Attempt > 0 || !p.Folded.Has(m.Flow):
			added = append(added, m)
		}
	}
	p.Marks = insertSorted(p.Marks, added, Watermark.compare)
}

// withoutFirstAttempts changes a sorted list in place. It seldom has any of the flows, and is then not read through.
func withoutFirstAttempts(marks []Watermark, flows coflow.FlowSet) []Watermark {
	for _, r := range flows {
		if i, _ := slices.BinarySearchFunc(marks, Watermark{Flow: r.First}, Watermark.compare); i < len(marks) && marks[i].Flow < r.End {
			return marks[:i+len(slices.DeleteFunc(marks[i:], func(m Watermark) bool { return m.Attempt == 0 && flows.Has(m.Flow) }))]
		}
	}
	return marks
}

// mergeSinks changes a sorted list in place. It adds up the folded bytes only if they are news.
func mergeSinks(sinks, more []SinkBytes, newlyFolded bool) []SinkBytes {
	if !slices.IsSortedFunc(more, SinkBytes.compare) {
		more = slices.SortedFunc(slices.Values(more), SinkBytes.compare)
	}
	var added []SinkBytes
	i := 0
	for _, s := range more {
		for i < len(sinks) && sinks[i].Sink < s.Sink {
			i++
		}
		var merged *SinkBytes
		if i < len(sinks) && sinks[i].Sink == s.Sink {
			merged = &sinks[i]
		} else {
			if len(added) == 0 || added[len(added)-1].Sink != s.Sink {
				added = append(added, SinkBytes{Sink: s.Sink})
			}
			merged = &added[len(added)-1]
		}
		merged.Sum = max(merged.Sum, s.Sum)
		if newlyFolded {
			merged.Folded = addBytes(merged.Folded, s.Folded)
		}
	}
	return insertSorted(sinks, added, SinkBytes.compare)
}

// insertSorted merges two sorted lists into the first, from their ends.
func insertSorted[T any](list, added []T, compare func(T, T) int) []T {
	old := len(list)
	list = append(list, added...)
	for left := len(added); left > 0; {
		if to := old + left - 1; old > 0 && compare(list[old-1], added[left-1]) > 0 {
			old--
			list[to] = list[old]
		} else {
			left--
			list[to] = added[left]
		}
	}
	return list
}
