package sim

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// No message arrives sooner than one hop after it was sent. So within a window of one hop nodes cannot affect each other,
// and run in parallel. Each node takes its events in an order of (time, sender, sender's count), and so the result does
// not depend on the number of threads. A thread that has nothing to do sleeps, so that runs can share a machine.

// nodesPerThread is how many nodes must have work in a window for it to be worth waking one more thread.
const nodesPerThread = 200

// A node is a host, the fabric, or the one that holds the coordinators and the jobs.
type node interface {
	// deliver takes an event that lies in the future.
	deliver(e *event)
	// run handles all that is due before end, and returns when it next has something to do.
	run(end coflow.Time) (next coflow.Time)
}

// A shard is some nodes that one thread runs at a time.
type shard struct {
	engine  *engine
	first   int // of its nodes
	nodes   []node
	next    []coflow.Time // by node
	mail    [2][][]event  // to each shard; one set is written while the other is read
	soonest coflow.Time   // of its nodes and its mail
	ran     int           // how many of its nodes had something to do in the last window
	claimed atomic.Uint64 // the last window in which a thread took it
	_       [64]byte      // keeps neighbours off its cache line
}

type engine struct {
	hop     time.Duration
	shards  []*shard
	shardOf []int32 // by node
	end     coflow.Time

	nodesPerThread int

	window   atomic.Uint64
	_        [64]byte
	pending  atomic.Int64
	_        [64]byte
	finished bell // a helper has ended the window
}

// newEngine deals the hosts evenly to so many shards, and gives the other nodes, which follow them, one more.
func newEngine(hosts, others, threads int, hop time.Duration) *engine {
	nodes := hosts + others
	e := &engine{hop: hop, shardOf: make([]int32, nodes), finished: make(bell, 1), nodesPerThread: nodesPerThread}
	for i := range threads + 1 {
		first := hosts * i / threads
		end := hosts * (i + 1) / threads
		if i == threads {
			end = nodes
		}
		s := &shard{engine: e, first: first, nodes: make([]node, end-first), next: make([]coflow.Time, end-first)}
		s.mail = [2][][]event{make([][]event, threads+1), make([][]event, threads+1)}
		for n := first; n < end; n++ {
			e.shardOf[n] = int32(i)
		}
		e.shards = append(e.shards, s)
	}
	return e
}

// seat installs a node, and returns the shard through which it posts.
func (e *engine) seat(id int, n node) *shard {
	s := e.shards[e.shardOf[id]]
	s.nodes[id-s.first] = n
	return s
}

// post returns an event for the caller to fill in. It must be at least a hop away.
func (s *shard) post(to int32, at coflow.Time) *event {
	box := &s.mail[s.engine.window.Load()&1][s.engine.shardOf[to]]
	*box = append(*box, event{at: at, to: to})
	s.soonest = min(s.soonest, at)
	return &(*box)[len(*box)-1]
}

// run delivers the mail of the last window, and runs each of the shard's nodes that has something due in this one.
func (s *shard) run(index int, window uint64) {
	for _, from := range s.engine.shards {
		box := &from.mail[window&1^1][index]
		if len(*box) == 0 {
			continue
		}
		for i := range *box {
			e := &(*box)[i]
			n := int(e.to) - s.first
			s.nodes[n].deliver(e)
			s.next[n] = min(s.next[n], e.at)
		}
		*box = (*box)[:0]
	}
	s.soonest = coflow.Never
	s.ran = 0
	end := s.engine.end
	for n, next := range s.next {
		if next < end {
			next = s.nodes[n].run(end)
			s.next[n] = next
			s.ran++
		}
		s.soonest = min(s.soonest, next)
	}
}

// run advances until done, which is asked between windows, and returns the time reached.
func (e *engine) run(done func(now coflow.Time) bool) coflow.Time {
	bells := make([]bell, len(e.shards)-2) // one for each thread but this one
	var helpers sync.WaitGroup
	defer helpers.Wait()
	for i := range bells {
		bells[i] = make(bell, 1)
		defer close(bells[i])
		helpers.Go(func() {
			for bells[i].wait() {
				e.work(i+1, e.window.Load())
			}
		})
	}
	ran := 0 // nodes, in the last window
	for now := coflow.Time(0); !done(now); {
		e.end = now + e.hop
		e.pending.Store(int64(len(e.shards)))
		window := e.window.Add(1)
		for _, b := range bells[:min(ran/e.nodesPerThread, len(bells))] {
			b.ring()
		}
		e.work(0, window)
		for e.pending.Load() > 0 {
			e.finished.wait()
		}
		now = coflow.Never
		ran = 0
		for _, s := range e.shards {
			ran += s.ran
			now = min(now, s.soonest)
		}
	}
	return e.end
}

// work runs a thread's own shard, whose memory it has in cache, and then any that a slower thread has not begun. So a
// window never waits for a thread that has no processor, unless that lost it in the middle of a shard.
func (e *engine) work(own int, window uint64) {
	for i := range e.shards {
		index := (own + len(e.shards) - i) % len(e.shards)
		s := e.shards[index]
		if s.claimed.Load() != window-1 || !s.claimed.CompareAndSwap(window-1, window) {
			continue
		}
		s.run(index, window)
		if e.pending.Add(-1) == 0 && own != 0 {
			e.finished.ring()
		}
	}
}

// A bell wakes one thread. A ring that nobody waits for is kept, and further ones are dropped.
type bell chan struct{}

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait sleeps until the bell rings, and reports false once it is closed.
func (b bell) wait() bool {
	_, open := <-b
	return open
}
