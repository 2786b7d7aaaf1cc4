package cli

import (
	"io"
	"sync"
	"time"
)

const (
	// logPatience is how long a daemon waits for its log to take a line, if the log has taken all earlier ones.
	logPatience = 20 * time.Millisecond
	maxLogQueue = 1 << 20
)

// A logQueue keeps a log that nobody reads from stopping its daemon. Lines queue behind one that is stuck, and are dropped
// when the queue is full. While the log is well, each line is written before Write returns, so that a crash loses none.
type logQueue struct {
	to io.Writer
	// dropped makes the line that says how many others were dropped.
	dropped func(lines int) []byte

	mu      sync.Mutex
	queued  []byte
	lost    int
	drained chan struct{} // nil unless lines are being written
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if len(q.queued) < maxLogQueue {
		q.queued = append(q.queued, line...)
	} else {
		q.lost++
	}
	idle := q.drained == nil
	if idle {
		q.drained = make(chan struct{})
		go q.drain()
	}
	q.mu.Unlock()
	if idle {
		q.wait(logPatience)
	}
	return len(line), nil
}

// wait returns when all lines are written, or after a time.
func (q *logQueue) wait(patience time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
}

func (q *logQueue) drain() {
	for lines := q.take(); lines != nil; lines = q.take() {
		_, _ = q.to.Write(lines) // There is nowhere to report an error.
	}
}

// take empties the queue. If it is empty already, the drain is over.
func (q *logQueue) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines := q.queued
	if q.lost > 0 {
		lines = append(lines, q.dropped(q.lost)...)
	}
	q.queued = nil
	q.lost = 0
	if lines == nil {
		close(q.drained)
		q.drained = nil
	}
	return lines
}
