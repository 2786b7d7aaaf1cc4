package agent

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/host"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A flow that is being served needs milliseconds of the port in hand, and thousands of flows cannot all have that. But
// the client keeps every byte until it is acknowledged, so the agent's copy is only a cache: each flow gets up to half
// of what is free, and when little is, those that are not being served give theirs back.
const (
	stockBudget     coflow.Bytes = 48 << 20
	leastWindow     coflow.Bytes = 8 << 10              // which a flow always has, so that it can be served at once
	inHand                       = 4 * time.Millisecond // covers the flow's credit, and the time that a client takes to send more
	leastFullWindow coflow.Bytes = 120 << 10            // on a slow port; a waiting flow is not widened to it from its first window
	staleAfter                   = 20 * time.Millisecond
	// A client is asked for more, or told of acknowledgements, in steps of at most this.
	maxStride coflow.Bytes = 1 << 20
)

// stock is the account of all sources' windows.
type stock struct {
	reserved  coflow.Bytes
	reclaimed coflow.Time // when last
}

// A source is a flow's sending end. It holds the bytes between its client and the gate.
type source struct {
	address
	out *host.Outbound

	sent     coflow.Bytes // where bytes starts
	bytes    rope.Rope
	limit    coflow.Bytes // up to which the client has been asked
	size     coflow.Bytes // or -1, until the client has closed the flow
	reserved coflow.Bytes // its part of the stock
	served   coflow.Time  // when last, or when it was opened
	widened  bool         // it has outgrown its first window

	resumed bool // it began with an earlier agent

	acked, toldAcked coflow.Bytes
	flushAt          coflow.Bytes // if not 0, the client waits for sent to get here
}

func (a *Agent) openSource(at address, ticket coflow.Ticket, m *wire.Local) error {
	to, known := a.directory.byName[m.Peer]
	if !known || to.Revoked {
		return fmt.Errorf("%w %q: `shufflefair status` lists the cluster's hosts", wire.UnknownHost, m.Peer)
	}
	if m.Start == wire.Fresh {
		if err := a.directory.checkDrained(a.Host(), to.Host); err != nil {
			return err
		}
	}
	out, err := a.core.Open(a.now, ticket, at.key, to.Host, m.Offset, m.Text)
	if err != nil {
		return err
	}
	s := &source{address: at, out: out, sent: m.Offset, size: -1, served: a.now, acked: m.Offset, toldAcked: m.Offset}
	out.Owner, at.session.ends[at.number], s.resumed = s, s, m.Start == wire.Resumed
	if window := s.window(); window < wire.FirstWindow {
		s.rewind(window)
	} else {
		s.setLimit(s.sent + wire.FirstWindow)
	}
	return nil
}

func (s *source) end() coflow.Bytes { return s.sent + coflow.Bytes(s.bytes.Len()) }

func (s *source) handle(m *wire.Local, payload *rope.Rope) error {
	switch {
	case m.Op == wire.OpData && (s.size < 0 || m.Offset+coflow.Bytes(payload.Len()) <= s.size):
		s.take(m.Offset, payload)
	case m.Op == wire.OpEnd && s.size < 0 && m.Offset >= s.end():
		s.size = m.Offset
		s.setLimit(s.limit)
	case m.Op == wire.OpFlush:
		s.flushAt = m.Offset
		s.answerFlush()
	default:
		return misplaced(m)
	}
	s.supply()
	return nil
}

// take keeps the part of payload that comes next and was asked for. The rest was under way when the client was told
// to rewind, and will come again.
func (s *source) take(offset coflow.Bytes, payload *rope.Rope) {
	end := min(offset+coflow.Bytes(payload.Len()), s.limit)
	if offset > s.end() || end <= s.end() {
		return
	}
	payload.Discard(int(s.end() - offset))
	if n := int(end - s.end()); n < payload.Len() {
		payload.Truncate(n)
	}
	payload.MoveTo(&s.bytes)
	// Most flows fit in their first window, and their clients are never woken. On a slow port it lasts so long that
	// more can wait until the flow is served, which spares the memory of those that wait their turn.
	if end == s.limit && !s.widened {
		s.widened = true
		if _, capacity := s.session.agent.core.Terms(); capacity.Time(s.limit-s.sent) < 4*time.Millisecond {
			s.refill()
		}
	}
}

func (s *source) supply() {
	if a := s.session.agent; s.session.ends[s.number] == localEnd(s) {
		a.core.Supply(a.now, s.out, s.end(), s.end() == s.size)
	}
}

// release moves the next n bytes to payload.
func (s *source) release(n coflow.Bytes, payload *rope.Rope) {
	s.bytes.Share(payload, 0, int(n))
	s.bytes.Discard(int(n))
	s.sent, s.served = s.sent+n, s.session.agent.now
	s.setLimit(s.limit)
	if s.widened {
		s.refill()
	}
	s.answerFlush()
}

func (s *source) answerFlush() {
	if s.flushAt > 0 && s.sent >= s.flushAt {
		s.flushAt = 0
		s.tell(wire.Local{Op: wire.OpFlush, Offset: s.sent}, nil)
	}
}

// window is how much the flow should have in hand.
func (s *source) window() coflow.Bytes {
	a := s.session.agent
	_, capacity := a.core.Terms()
	full := min(max(capacity.Over(inHand), leastFullWindow), stockBudget/4)
	share := (stockBudget - a.stock.reserved + s.reserved) / 2
	if share < full && a.now-a.stock.reclaimed > staleAfter {
		a.stock.reclaimed = a.now
		a.later(a.reclaim)
	}
	return min(max(share, leastWindow), full)
}

func (s *source) refill() {
	if s.size >= 0 && s.limit >= s.size {
		return
	}
	if window := s.window(); s.sent+window-s.limit >= min(window/2, maxStride) {
		s.setLimit(s.sent + window)
		s.want()
	}
}

func (s *source) want() {
	s.toldAcked = s.acked
	s.tell(wire.Local{Op: wire.OpWant, Offset: s.acked, Limit: s.limit}, nil)
}

func (s *source) setLimit(limit coflow.Bytes) {
	s.limit = limit
	if s.size >= 0 {
		limit = min(limit, s.size)
	}
	reserved := max(limit-s.sent, 0)
	s.session.agent.stock.reserved += reserved - s.reserved
	s.reserved = reserved
}

// rewind has the client go on from the end of what is in hand, with a new window.
func (s *source) rewind(window coflow.Bytes) {
	s.widened = true
	s.setLimit(s.sent + window)
	s.tell(wire.Local{Op: wire.OpRewind, Offset: s.end(), Limit: s.limit}, nil)
}

func (s *source) seek(offset coflow.Bytes) {
	s.bytes.Reset()
	s.sent = offset
	s.rewind(s.window())
	s.answerFlush()
	s.session.agent.later(s.supply)
}

func (s *source) acknowledge(offset coflow.Bytes) {
	if s.acked = offset; s.acked-s.toldAcked >= 2*maxStride {
		s.want()
	}
}

// reclaim takes back the windows of flows that are not being served, until half the budget is free.
func (a *Agent) reclaim() {
	for session := range a.sessions {
		for _, e := range session.ends {
			if a.stock.reserved <= stockBudget/2 {
				return
			}
			if s, ok := e.(*source); ok && s.reserved > leastWindow && a.now-s.served > staleAfter {
				a.counts.WindowsReclaimed++
				s.bytes.Truncate(min(s.bytes.Len(), int(leastWindow)))
				s.rewind(leastWindow)
				s.supply()
			}
		}
	}
}

func (s *source) abort(reason string) {
	a := s.session.agent
	a.core.AbortSend(a.now, s.out, reason)
}

func (s *source) ended(err error) {
	if err == nil && !s.resumed && s.sent != s.size {
		err = fmt.Errorf("%v was delivered before, by another writer: %w", s.key, host.ErrDuplicateFlow)
	}
	s.bytes.Reset()
	s.setLimit(s.sent)
	s.session.agent.counts.count(coflow.Egress, err)
	s.close(err)
}
