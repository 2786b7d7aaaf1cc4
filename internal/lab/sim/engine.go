package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// No message arrives sooner than one hop after it was sent. So within a window of one hop nodes cannot affect each other,
// and run in parallel. Each node takes its events in an order of (time, sender, sender's count), and so the result does
// not depend on the number of threads.

// A node is a host, or the one that holds the coordinators and the jobs.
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
	claimed atomic.Uint64 // the last window in which a thread took it
	_       [64]byte      // keeps neighbours off its cache line
}

type engine struct {
	hop     time.Duration
	shards  []*shard
	shardOf []int32 // by node
	end     coflow.Time

	window  atomic.Uint64
	_       [64]byte
	pending atomic.Int64
	_       [64]byte
	stopped atomic.Bool
}

// newEngine deals all nodes but the last evenly to so many shards, and gives the last one its own.
func newEngine(nodes, threads int, hop time.Duration) *engine {
	e := &engine{hop: hop, shardOf: make([]int32, nodes)}
	for i := range threads + 1 {
		first, end := (nodes-1)*i/threads, min((nodes-1)*(i+1)/threads, nodes)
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
	end := s.engine.end
	for n, next := range s.next {
		if next < end {
			next = s.nodes[n].run(end)
			s.next[n] = next
		}
		s.soonest = min(s.soonest, next)
	}
}

// run advances until done, which is asked between windows, and returns the time reached.
func (e *engine) run(done func(now coflow.Time) bool) coflow.Time {
	threads := len(e.shards) - 1
	var workers sync.WaitGroup
	for i := 1; i < threads; i++ {
		workers.Go(func() { e.help(i) })
	}
	defer workers.Wait()
	defer e.stopped.Store(true)
	for now := coflow.Time(0); !done(now); {
		e.end = now + e.hop
		e.pending.Store(int64(len(e.shards)))
		e.work(0, e.window.Add(1))
		for spins := 0; e.pending.Load() > 0; spins++ {
			pause(spins)
		}
		now = coflow.Never
		for _, s := range e.shards {
			now = min(now, s.soonest)
		}
	}
	return e.end
}

func (e *engine) help(own int) {
	for seen, spins := uint64(0), 0; !e.stopped.Load(); spins++ {
		if window := e.window.Load(); window != seen {
			e.work(own, window)
			seen, spins = window, 0
		}
		pause(spins)
	}
}

// work runs a thread's own shard, whose memory it has in cache, and then any that a slower thread has not begun.
func (e *engine) work(own int, window uint64) {
	for i := range e.shards {
		index := (own + len(e.shards) - i) % len(e.shards)
		if s := e.shards[index]; s.claimed.Load() == window-1 && s.claimed.CompareAndSwap(window-1, window) {
			s.run(index, window)
			e.pending.Add(-1)
		}
	}
}

// pause waits for a window's end, which takes microseconds: far too short to sleep for.
func pause(spins int) {
	if spins&0x3fff == 0x3fff {
		runtime.Gosched()
	}
}
