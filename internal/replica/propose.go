package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/replica/consensus"
)

const (
	// maxProposals bounds the entries that are in the log and not yet applied.
	maxProposals = 1024
	// maxWaiting bounds each line of proposals. Callers have tighter bounds of their own.
	maxWaiting = 1 << 16
)

// A Proposal is an entry for the log. It holds no goroutine while it waits: tens of thousands of those, all woken at
// once, would stand between the runtime and the heartbeats.
type Proposal struct {
	Entry []byte // the log keeps it; an empty one does not reach Apply
	First bool   // it goes ahead of those that are not, however many wait
	// Done is told, once, what Apply made of the entry when it is durable on a majority. It must not block.
	// After ErrLeadershipLost, the entry may still take effect.
	Done func(result any, err error)

	leadership *leadership
	at         Position
}

func fail(proposals []*Proposal, err error) {
	for _, p := range proposals {
		p.Done(nil, err)
	}
}

// A line holds the proposals that are not in the log yet.
type line struct {
	mu          sync.Mutex
	first, rest []*Proposal
	closed      bool
	ready       chan struct{} // wakes feed
}

func (l *line) join(p *Proposal) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	among := &l.rest
	if p.First {
		among = &l.first
	}
	switch {
	case l.closed:
		return ErrNotLeader
	case len(*among) == maxWaiting:
		return ErrBusy
	}
	*among = append(*among, p)
	clock.Wake(l.ready)
	return nil
}

// resume wakes feed if any proposals wait.
func (l *line) resume() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.first)+len(l.rest) > 0 {
		clock.Wake(l.ready)
	}
}

// take returns up to limit proposals from the front.
func (l *line) take(limit int) (taken []*Proposal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, among := range []*[]*Proposal{&l.first, &l.rest} {
		front := (*among)[:min(len(*among), limit-len(taken))]
		taken = append(taken, front...)
		*among = (*among)[len(front):]
		clear(front)
	}
	return taken
}

// close turns away all later proposals, and returns those that wait.
func (l *line) close() []*Proposal {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	return l.take(2 * maxWaiting)
}

// Submit appends an entry to the log, and never blocks. Proposals that wait together share a write.
func (r *Replica) Submit(p Proposal) {
	var err error
	p.leadership, err = r.served()
	if err = cmp.Or(err, r.writable()); err == nil {
		err = r.line.join(&p)
	}
	if err != nil {
		p.Done(nil, err)
	}
}

// Propose submits an entry that goes first, and waits for the outcome. After the end of ctx, it may still take effect.
func (r *Replica) Propose(ctx context.Context, entry []byte) (any, error) {
	return await(ctx, func(done func(any, error)) { r.Submit(Proposal{Entry: entry, First: true, Done: done}) })
}

func await(ctx context.Context, submit func(done func(any, error))) (any, error) {
	var result any
	done := make(chan error, 1)
	submit(func(applied any, err error) {
		result = applied
		done <- err
	})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// feed moves proposals from the line to the log for as long as the member runs, and leaves none in the line.
func (r *Replica) feed() {
	for {
		select {
		case <-r.line.ready:
		case <-r.ctx.Done():
			fail(r.line.close(), ErrNotLeader)
			return
		}
		var refused []*Proposal
		var reason error
		r.step(func(node *consensus.Node, now time.Duration) { refused, reason = r.admit(node, now) })
		fail(refused, reason)
	}
}

// admit gives the node as many proposals as there is room for, and returns any that must be refused.
func (r *Replica) admit(node *consensus.Node, now time.Duration) (refused []*Proposal, reason error) {
	switch err := node.Writable(); {
	case errors.Is(err, consensus.ErrChanging):
		return nil, nil
	case err != nil:
		return r.line.take(2 * maxWaiting), err
	}
	var admitted []*Proposal
	var entries [][]byte
	for _, p := range r.line.take(max(maxProposals-int(r.unapplied.Load()), 0)) {
		if p.leadership == r.current {
			admitted = append(admitted, p)
			entries = append(entries, p.Entry)
		} else {
			refused = append(refused, p)
		}
	}
	if len(admitted) > 0 {
		first, err := node.Propose(now, entries...)
		if err != nil {
			refused = append(refused, admitted...)
		} else {
			r.track(first, admitted...)
		}
	}
	if len(refused) > 0 { // they took no room
		r.line.resume()
	}
	return refused, ErrNotLeader
}

// track remembers proposals that have just entered the log in a row, so that they are answered.
func (r *Replica) track(at Position, proposals ...*Proposal) {
	for _, p := range proposals {
		p.at = at
		at.Index++
	}
	r.current.proposed = append(r.current.proposed, proposals...)
	r.unapplied.Add(int64(len(proposals)))
}
