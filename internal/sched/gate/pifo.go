package gate

import (
	"math/bits"

	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A pifo is a push-in, first-out queue of flows: a binary heap for each level. The zero value is empty.
type pifo struct {
	levels uint16 // a bit for each level that has a flow
	heaps  [policy.Levels][]slot
}

// A slot holds its flow's rank, so that sifting touches no other memory.
type slot struct {
	rank  policy.Rank
	entry *entry
}

// An entry is one flow's place in one pifo.
type entry struct {
	flow   *Flow
	waits  bool   // the flow has the need
	since  uint64 // the gate's turn at which the flow began to wait
	queued bool   // it is in a heap, which means that the flow waits and is not paused
	level  policy.Level
	index  int
}

// first returns the flow with the lowest rank, or nil.
func (q *pifo) first() *Flow {
	if q.levels == 0 {
		return nil
	}
	return q.heaps[bits.TrailingZeros16(q.levels)][0].entry.flow
}

// set puts an entry into the queue, moves it or takes it out.
func (q *pifo) set(e *entry, rank policy.Rank, queued bool) {
	if e.queued && queued && e.level == rank.Level {
		sift(q.heaps[e.level], e.index, slot{rank, e})
		return
	}
	if e.queued {
		q.remove(e)
	}
	e.queued = queued
	if queued {
		e.level = rank.Level
		q.levels |= 1 << e.level
		q.heaps[e.level] = append(q.heaps[e.level], slot{})
		sift(q.heaps[e.level], len(q.heaps[e.level])-1, slot{rank, e})
	}
}

func (q *pifo) remove(e *entry) {
	heap := q.heaps[e.level]
	last := len(heap) - 1
	moved := heap[last]
	heap[last] = slot{}
	q.heaps[e.level] = heap[:last]
	if e.index != last {
		sift(heap[:last], e.index, moved)
	}
	if last == 0 {
		q.levels &^= 1 << e.level
	}
}

// sift puts s into the hole at i, and restores the heap's order.
func sift(heap []slot, i int, s slot) {
	move := func(from int) {
		heap[i] = heap[from]
		heap[i].entry.index = i
		i = from
	}
	for i > 0 && s.rank.Before(heap[(i-1)/2].rank) {
		move((i - 1) / 2)
	}
	for child := 2*i + 1; child < len(heap); child = 2*i + 1 {
		if child+1 < len(heap) && heap[child+1].rank.Before(heap[child].rank) {
			child++
		}
		if !heap[child].rank.Before(s.rank) {
			break
		}
		move(child)
	}
	heap[i] = s
	s.entry.index = i
}
