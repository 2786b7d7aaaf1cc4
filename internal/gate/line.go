package gate

import "github.com/shufflefair/shufflefair/internal/policy"

// A Line holds lanes that wait for the same thing, as a heap for each level. The zero value is empty.
type Line struct {
	levels uint16 // a bit for each level that has a lane
	heaps  [policy.Levels][]place
}

// A place copies its lane's rank, so that sifting touches no other memory.
type place struct {
	rank policy.Rank
	lane *Lane
}

func (q *Line) push(l *Lane) {
	level := l.rank.Level
	q.levels |= 1 << level
	q.heaps[level] = append(q.heaps[level], place{})
	sift(q.heaps[level], len(q.heaps[level])-1, place{l.rank, l})
}

func (q *Line) remove(l *Lane) {
	level := l.rank.Level
	heap := q.heaps[level]
	last := len(heap) - 1
	moved := heap[last]
	heap[last] = place{}
	q.heaps[level] = heap[:last]
	if l.index != last {
		sift(heap[:last], l.index, moved)
	}
	if last == 0 {
		q.levels &^= 1 << level
	}
}

// sift puts p into the hole at i, and restores the heap's order.
func sift(heap []place, i int, p place) {
	move := func(from int) {
		heap[i] = heap[from]
		heap[i].lane.index, i = i, from
	}
	for i > 0 && p.rank.Before(heap[(i-1)/2].rank) {
		move((i - 1) / 2)
	}
	for child := 2*i + 1; child < len(heap); child = 2*i + 1 {
		if child+1 < len(heap) && heap[child+1].rank.Before(heap[child].rank) {
			child++
		}
		if !heap[child].rank.Before(p.rank) {
			break
		}
		move(child)
	}
	heap[i], p.lane.index = p, i
}
