// Package outbox batches an agent's writes. Frames are queued under the agent's lock, and each connection that got any is
// flushed once, after that is released. See journal/decisions/wake-ups.md.
package outbox

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// On a slow port frames are small, and waking a reader for each would cost more than all other work on them. So a
// client's outlet is corked, as with TCP_CORK, until it holds uncorkBytes or maxCorkDelay has passed.
const (
	uncorkBytes  = 64 << 10
	maxCorkDelay = 5 * time.Millisecond
)

// An Outlet is the writing half of a connection.
type Outlet struct {
	Conn      *sock.Conn
	unflushed bool // it is in Outbox.unflushed
	corked    bool // it is in Outbox.corked
}

// An Outbox lists the outlets that are owed a flush. Its zero value is empty. It is not safe for concurrent use.
type Outbox struct {
	unflushed []*Outlet // are due at the next Take
	corked    []*Outlet // hold bytes that may wait for more, until uncorkAt
	uncorkAt  coflow.Time
}

// Queue puts a frame on o, and returns how many bytes are waiting there.
func (b *Outbox) Queue(o *Outlet, header []byte, payload *bufchain.Chain) (waiting int) {
	b.flushSoon(o)
	return o.Conn.Queue(header, payload)
}

// QueueCorked is like Queue, for bytes that more will follow. They leave with those, or after maxCorkDelay at the latest.
func (b *Outbox) QueueCorked(now coflow.Time, o *Outlet, header []byte, payload *bufchain.Chain) (waiting int) {
	waiting = o.Conn.Queue(header, payload)
	if waiting >= uncorkBytes {
		b.flushSoon(o)
	} else if !o.corked {
		if len(b.corked) == 0 {
			b.uncorkAt = now + maxCorkDelay
		}
		o.corked = true
		b.corked = append(b.corked, o)
	}
	return waiting
}

func (b *Outbox) flushSoon(o *Outlet) {
	if !o.unflushed {
		o.unflushed = true
		b.unflushed = append(b.unflushed, o)
	}
}

// Uncork makes the corked outlets due if their delay is nearly over, and returns when it must be called again.
func (b *Outbox) Uncork(now coflow.Time) coflow.Time {
	if len(b.corked) > 0 && now < b.uncorkAt-maxCorkDelay/4 {
		return b.uncorkAt
	}
	for _, o := range b.corked {
		o.corked = false
		b.flushSoon(o)
	}
	clear(b.corked)
	b.corked = b.corked[:0]
	return coflow.Never
}

// Take appends the connections that are due, which the caller must flush.
func (b *Outbox) Take(conns []*sock.Conn) []*sock.Conn {
	for _, o := range b.unflushed {
		conns = append(conns, o.Conn)
		o.unflushed = false
	}
	clear(b.unflushed)
	b.unflushed = b.unflushed[:0]
	return conns
}
