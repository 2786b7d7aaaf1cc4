package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// maxProposals bounds the entries that are in the log and not yet applied. No more commit in one round trip, so the burst of
	// 20,000 hosts needs that to take under 90 ms. Entries of over maxProposedBytes in all are held to fewProposals.
	maxProposals, fewProposals, maxProposedBytes = 6144, 1024, 16 << 20
	// maxBatch is a part of fewProposals, so that under a backlog one batch is replicated while another is applied.
	maxBatch = fewProposals / 4
	// maxWaiting bounds each of the two queues of proposals. Callers have tighter bounds of their own.
	maxWaiting = 1 << 16

	// A batch of proposals costs every member a write, and two messages for each follower, whatever its size. So batches
	// are limited by a token bucket: one for each batchGap, after a burst of batchBurst. A quiet log never waits.
	batchGap   = 1400 * time.Microsecond
	batchBurst = 16
)

// A Proposal is an entry for the log. It holds no goroutine while it waits, because tens of thousands of goroutines
// that woke at once would delay the heartbeats.
type Proposal struct {
	Entry   []byte // The log keeps this slice. An empty entry does not reach Apply.
	Decoded any    // optional; see Entry
	First   bool   // The proposal goes ahead of all that are not First, however many wait.
	// Done is called once, with the result of Apply, when the entry is durable on a majority. It must not block.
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

// A proposalQueue holds the proposals that are not in the log yet.
type proposalQueue struct {
	mu          sync.Mutex
	first, rest []*Proposal
	closed      bool
	ready       chan struct{} // wakes feed
}

func (l *proposalQueue) add(p *Proposal) error {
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
func (l *proposalQueue) resume() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.first)+len(l.rest) > 0 {
		clock.Wake(l.ready)
	}
}

// take returns up to limit proposals from the front.
func (l *proposalQueue) take(limit int) (taken []*Proposal) {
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
func (l *proposalQueue) close() []*Proposal {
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
		err = r.queue.add(&p)
	}
	if err != nil {
		p.Done(nil, err)
	}
}

// Propose submits an entry that goes first, and waits for the outcome. After the end of ctx, it may still take effect.
func (r *Replica) Propose(ctx context.Context, entry []byte) (any, error) {
	return r.ProposeDecoded(ctx, entry, nil)
}

// ProposeDecoded is like Propose, and spares this member's Apply the decoding.
func (r *Replica) ProposeDecoded(ctx context.Context, entry []byte, decoded any) (any, error) {
	return await(ctx, func(done func(any, error)) {
		r.Submit(Proposal{Entry: entry, Decoded: decoded, First: true, Done: done})
	})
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

// SetBatchGap lengthens the time between the batches of a busy log.
func (r *Replica) SetBatchGap(gap time.Duration) { r.batchGap.Store(int64(gap)) }

// feed moves proposals from the queue to the log for as long as the member runs, and leaves none in the queue.
func (r *Replica) feed() {
	batches := clock.Pacer{Burst: batchBurst}
	defer func() { fail(r.queue.close(), ErrNotLeader) }()
	for {
		select {
		case <-r.queue.ready:
		case <-r.ctx.Done():
			return
		}
		var refused []*Proposal
		var reason error
		var full bool
		r.step(func(node *consensus.Node, now time.Duration) { full, refused, reason = r.admit(node, now) })
		fail(refused, reason)
		if full { // Waiting would not make the next one larger.
			continue
		}
		batches.Gap = max(batchGap, time.Duration(r.batchGap.Load()))
		if wait := batches.Take(time.Since(r.started)); wait > 0 && !clock.Pause(r.ctx, wait) {
			return
		}
	}
}

// admit gives the node as many proposals as there is room for, and returns whether that was a full batch, and any that must be refused.
func (r *Replica) admit(node *consensus.Node, now time.Duration) (full bool, refused []*Proposal, reason error) {
	switch err := node.Writable(); {
	case errors.Is(err, consensus.ErrChanging):
		return false, nil, nil
	case err != nil:
		return false, r.queue.take(2 * maxWaiting), err
	}
	var admitted []*Proposal
	var entries [][]byte
	window := maxProposals
	if r.unappliedBytes.Load() > maxProposedBytes {
		window = fewProposals
	}
	room := max(window-int(r.unapplied.Load()), 0)
	for _, p := range r.queue.take(min(room, maxBatch)) {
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
	if len(refused) > 0 || room > maxBatch { // The log has room for more.
		r.queue.resume()
	}
	return len(admitted) == maxBatch, refused, ErrNotLeader
}

// track remembers proposals that have just entered the log in a row, so that they are answered.
func (r *Replica) track(at Position, proposals ...*Proposal) {
	for _, p := range proposals {
		p.at = at
		at.Index++
	}
	r.current.proposed = append(r.current.proposed, proposals...)
	r.countUnapplied(proposals, +1)
}

func (r *Replica) countUnapplied(proposals []*Proposal, sign int) {
	size := 0
	for _, p := range proposals {
		size += len(p.Entry)
	}
	r.unappliedBytes.Add(int64(sign * size))
	r.unapplied.Add(int64(sign * len(proposals)))
}
