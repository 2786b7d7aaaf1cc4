package connlimit

import "net/netip"

// A fairQueue serves its sources in rotation. Once its room is full, as much again is left for sources that have nothing in it.
type fairQueue[T any] struct {
	room, size int
	of         map[netip.Addr][]T
	rotation   []netip.Addr // the keys of that map
}

func newFairQueue[T any](room int) fairQueue[T] {
	return fairQueue[T]{room: room, of: map[netip.Addr][]T{}}
}

func everySource(netip.Addr) bool { return true }

func (q *fairQueue[T]) push(source netip.Addr, item T) (fits bool) {
	own := q.of[source]
	if q.size >= 2*q.room || q.size >= q.room && own != nil {
		return false
	}
	if own == nil {
		q.rotation = append(q.rotation, source)
	}
	q.of[source] = append(own, item)
	q.size++
	return true
}

// pop takes the oldest item of the next source that is ready.
func (q *fairQueue[T]) pop(ready func(netip.Addr) bool) (item T, found bool) {
	for range len(q.rotation) {
		source := q.rotation[0]
		q.rotation = q.rotation[1:]
		own := q.of[source]
		found = ready(source)
		if found {
			item = own[0]
			clear(own[:1])
			own = own[1:]
			q.size--
		}
		if len(own) == 0 {
			delete(q.of, source)
		} else {
			q.of[source] = own
			q.rotation = append(q.rotation, source)
		}
		if found {
			break
		}
	}
	return item, found
}
