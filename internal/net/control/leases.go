package control

import (
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// leaseQueues divides a shard's hosts as the planner's threads do, so that no two of those wait for one lock.
	leaseQueues     = 16
	maxQueuedLeases = 4 << 10 // in one queue
)

// hostFrames are the bodies of some hosts' frames, in one buffer.
type hostFrames struct {
	frames []hostFrame
	bodies []byte
}

type hostFrame struct {
	frameType byte
	host      coflow.Host
	end       int // of its body
}

func (f *hostFrames) add(frameType byte, host coflow.Host, appendBody func([]byte) []byte) {
	f.bodies = appendBody(f.bodies)
	f.frames = append(f.frames, hostFrame{frameType, host, len(f.bodies)})
}

// drain passes on each frame in order, and leaves none.
func (f *hostFrames) drain(take func(frameType byte, host coflow.Host, body []byte)) {
	start := 0
	for _, frame := range f.frames {
		take(frame.frameType, frame.host, f.bodies[start:frame.end])
		start = frame.end
	}
	f.frames, f.bodies = f.frames[:0], reuse(f.bodies)
}

// A leaseQueue holds encoded leases that are not yet in outboxes.
type leaseQueue struct {
	mu      sync.Mutex
	waiting hostFrames
	taken   hostFrames // Only the shard's writer uses it.
}

// Send sends a lease to its host, or drops it if the host is not connected. It neither blocks nor keeps l.
func (s *Server) Send(l *wire.Lease) {
	s.Queue(l)
	s.Flush()
}

// Queue is like Send, but the lease may wait until Flush. Each writer then wakes only once for a whole plan.
func (s *Server) Queue(l *wire.Lease) {
	sh := s.shardOf(l.Host)
	q := &sh.leases[l.Host%leaseQueues]
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting.frames) == maxQueuedLeases {
		s.leasesDropped.Add(1)
		return
	}
	q.waiting.add(frameLease, l.Host, l.Append)
	if !sh.hasLeases.Load() {
		sh.hasLeases.Store(true)
	}
}

// Flush sends the leases that have been queued.
func (s *Server) Flush() {
	for _, sh := range s.shards {
		if sh.hasLeases.Load() && sh.hasLeases.Swap(false) {
			clock.Wake(sh.wake)
		}
	}
}

// moveToOutboxes moves the queued leases to their agents' outboxes, or their relays'. It appends to due the agents that were
// on none of the writer's lists.
func (sh *shard) moveToOutboxes(due []*agentConn) []*agentConn {
	s := sh.server
	s.mu.RLock()
	defer s.mu.RUnlock()
	now := clock.Now()
	relayed := false
	move := func(_ byte, host coflow.Host, lease []byte) {
		if via := s.routes.of(host).via; via != nil {
			relayed = true
			if !via.offer(frameLease, host, copyOf(lease)) {
				s.leasesDropped.Add(1)
			}
		} else if a := s.offerLease(host, copyOf(lease), now); a != nil && !a.due.Swap(true) {
			due = append(due, a)
		}
	}
	for i := range sh.leases {
		q := &sh.leases[i]
		q.mu.Lock()
		q.taken, q.waiting = q.waiting, q.taken
		q.mu.Unlock()
		s.leases.Add(uint64(len(q.taken.frames)))
		q.taken.drain(move)
	}
	if relayed {
		s.routes.wakeAll()
	}
	return due
}
