package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/clock"
)

// maxWaiting bounds each line of proposals. Callers have tighter bounds of their own.
const maxWaiting = 1 << 16

// A Proposal is an entry for the log. It holds no goroutine while it waits: tens of thousands of those, all woken at
// once, would stand between the runtime and the heartbeats.
type Proposal struct {
	Entry []byte // the log keeps it
	First bool   // it goes ahead of those that are not, however many wait
	// Done is told, once, what Apply made of the entry when it is durable on a majority. It must not block.
	// After ErrLeadershipLost, the entry may still take effect.
	Done func(result any, err error)

	reign  *reign
	future raft.ApplyFuture
}

// A line holds the proposals that the library has not been given yet.
type line struct {
	mu          sync.Mutex
	first, rest []*Proposal
	closed      bool
	grown       chan struct{}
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
	clock.Wake(l.grown)
	return nil
}

// next returns nil if the line is empty, and then closes it if this is the last call.
func (l *line) next(last bool) (p *Proposal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, among := range []*[]*Proposal{&l.first, &l.rest} {
		if waiting := *among; len(waiting) > 0 {
			p, waiting[0], *among = waiting[0], nil, waiting[1:]
			return p
		}
	}
	l.closed = last
	return nil
}

// Submit appends an entry to the log, and never blocks. Proposals that wait together share a write.
func (r *Replica) Submit(p Proposal) {
	var err error
	p.reign, err = r.reigning()
	if err = cmp.Or(err, r.writable()); err == nil {
		err = r.line.join(&p)
	}
	if err != nil {
		p.Done(nil, err)
	}
}

// Propose submits an entry that goes first, and waits for the outcome. After the end of ctx, it may still take effect.
func (r *Replica) Propose(ctx context.Context, entry []byte) (any, error) {
	var result any
	done := make(chan error, 1)
	r.Submit(Proposal{Entry: entry, First: true, Done: func(applied any, err error) { result = applied; done <- err }})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// feed hands proposals to the library for as long as the member runs, and has answered them all when it returns.
func (r *Replica) feed() {
	sent := make(chan *Proposal, maxProposals)
	defer close(sent)
	r.tasks.Go(func() {
		for p := range sent {
			err := p.future.Error()
			if <-r.proposals; err != nil {
				p.Done(nil, r.translate(err))
			} else {
				p.Done(p.future.Response(), nil)
			}
		}
	})
	for stopped := false; !stopped; {
		select {
		case <-r.line.grown:
		case <-r.ctx.Done():
			stopped = true
		}
		for p := r.line.next(stopped); p != nil; p = r.line.next(stopped) {
			r.proposals <- struct{}{}
			err := r.writable()
			if p.reign.ctx.Err() != nil {
				err = ErrNotLeader
			}
			if err != nil {
				<-r.proposals
				p.Done(nil, err)
				continue
			}
			p.future = r.raft.Apply(p.Entry, 0)
			sent <- p
		}
	}
}

// await makes a call whose future cannot be abandoned into one that can.
func (r *Replica) await(ctx context.Context, call func() raft.Future) error {
	select {
	case r.proposals <- struct{}{}:
	case <-r.ctx.Done():
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
	done := make(chan error, 1)
	go func() {
		done <- call().Error()
		<-r.proposals
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-done:
		return r.translate(err)
	}
}

func (r *Replica) translate(err error) error {
	switch {
	case errors.Is(err, raft.ErrNotLeader):
		return ErrNotLeader
	case errors.Is(err, raft.ErrLeadershipLost), err != nil && r.ctx.Err() != nil:
		return ErrLeadershipLost
	}
	return err
}
