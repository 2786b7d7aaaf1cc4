package tunnel

import (
	"context"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// movedGrace is how long a connection that has been moved keeps its program waiting for a far agent that cannot be dialled.
	movedGrace = 5 * time.Second
	// parkGrace is how long an owner has to park a connection whose far agent cannot be dialled, from its last read or write.
	parkGrace = time.Second
)

// Unreachable breaks the pooled connections to a host soon, so that their owners need not wait out a time-out to
// choose what to do. Other tunnels cannot be opened again, and so sit out a cut for as long as they can.
//
// So does a pooled connection whose program is not waiting for it, since a reset would fail its coflow: one that is
// delivering its last bytes after a park, or has bytes that are still unread. Each failed dial looks at it again.
// One that is delivering them after a move has a program that waits, and so is spared only for movedGrace.
func (s observer) Unreachable(host string, why error) {
	s.suspects.add(host)
	s.mu.Lock()
	defer s.mu.Unlock()
	message := fmt.Sprintf("the agent of %s cannot be reached: %v", host, why)
	inUse := map[*pooledEntrance]*binding{}
	for m := range s.pooledEntrances[host] {
		switch {
		case m.slot.parking != nil: // It has lost nothing, and the agent may be back before it is wanted.
			m.cancel(&Error{Stale, message})
		case m.socket == nil:
			m.cancel(&Error{PeerUnreachable, message})
		case m.last.current.Err() != nil || m.isWatched:
		case m.open > 1 && m.last.cutAt.IsZero():
			m.last.cutAt = time.Now()
		case m.open == 1 || time.Since(m.last.cutAt) > movedGrace-parkGrace:
			m.isWatched = true
			inUse[m] = m.last
		}
	}
	if len(inUse) > 0 {
		s.spawn(func() { s.breakIfWaiting(host, inUse, &Error{PeerUnreachable, message}) })
	}
}

// breakIfWaiting fails those bindings whose programs neither read, write nor park for parkGrace, while a host stays out of
// reach. A program that has its whole answer looks just like one that waits for more, until it parks.
func (s *Service) breakIfWaiting(host string, inUse map[*pooledEntrance]*binding, why error) {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for m := range inUse {
			m.isWatched = false
		}
	}()
	before := map[*pooledEntrance]progress{}
	for m := range inUse {
		before[m] = m.socket.progress()
	}
	if !clock.Pause(s.ctx, parkGrace) {
		return
	}
	reading, cancel := context.WithTimeout(s.ctx, parkGrace) // The agent may have stood still, with a park unread.
	defer cancel()
	for m, last := range inUse {
		now := m.socket.progress()
		m.orders.catchUp(reading)
		if !now.unread && now == before[m] && last.current.Err() == nil && !s.agent.IsLinkedTo(host) {
			m.fail(last, why)
		}
	}
}
