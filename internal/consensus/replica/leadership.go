package replica

import (
	"context"
	"errors"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// A leadership is one term in which this member leads. Replica.stepping guards the fields that change.
type leadership struct {
	term uint64
	ctx  context.Context
	end  context.CancelFunc

	proposed []*Proposal // the proposals in the log that are not committed yet, in order

	// One round of Confirm is in flight at a time. A caller cannot join it, since its heartbeats may have left
	// already, and so joins the next. Each channel closes when its round succeeds, and is nil while nobody waits.
	round         uint64
	asking, ahead chan struct{}
}

// followLeadership ends a step, by telling everyone who waits what has become of the leadership.
func (r *Replica) followLeadership() {
	term := r.node.Leading()
	if r.ctx.Err() != nil {
		term = 0
	}
	if r.current != nil && r.current.term != term {
		r.current.end()
		r.applier.enqueue(job{lost: r.current.proposed})
		r.current = nil
	}
	if r.current == nil && term != 0 {
		r.current = &leadership{term: term}
		r.current.ctx, r.current.end = context.WithCancel(r.ctx)
		r.applier.enqueue(job{lead: r.current})
	}
	leader := r.node.Leader()
	refusal := r.node.Writable()
	r.mu.Lock()
	defer r.mu.Unlock()
	if refusal != r.refusal {
		r.refusal = refusal
		r.queue.resume()
	}
	if leader != r.leader {
		r.leader = leader
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

// lead runs once the state machine has every entry of earlier terms.
func (r *Replica) lead(l *leadership) {
	r.leading <- struct{}{}
	defer func() { <-r.leading }()
	if l.ctx.Err() != nil {
		return
	}
	r.mu.Lock()
	r.serving = l
	r.mu.Unlock()
	if r.cfg.Lead != nil {
		r.cfg.Lead(l.ctx, l.term)
	}
}

// served returns the term in which Propose and Confirm may go ahead.
func (r *Replica) served() (*leadership, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.serving == nil || r.serving.ctx.Err() != nil {
		return nil, ErrNotLeader
	}
	return r.serving, nil
}

// writable returns an error unless this member may add to the log, now or as soon as a change of members has committed.
func (r *Replica) writable() error {
	if _, err := r.served(); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(r.refusal, consensus.ErrChanging) {
		return nil
	}
	return r.refusal
}

// Confirm returns nil if this member still led at some moment during the call, so that a read of its state
// machine afterwards is linearizable. It touches no disk, and concurrent calls share a round trip.
func (r *Replica) Confirm(ctx context.Context) error {
	l, err := r.served()
	if err != nil {
		return err
	}
	var confirmed chan struct{}
	r.step(func(*consensus.Node, time.Duration) {
		if l.ahead == nil {
			l.ahead = make(chan struct{})
		}
		confirmed = l.ahead
	})
	select {
	case <-confirmed:
		return nil
	case <-l.ctx.Done():
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// confirm ends the round that the node has confirmed, and reports whether it has begun another.
func (l *leadership) confirm(node *consensus.Node, now time.Duration, confirmed uint64) bool {
	if l == nil {
		return false
	}
	if l.asking != nil && confirmed == l.round {
		close(l.asking)
		l.asking = nil
	}
	if l.asking != nil || l.ahead == nil {
		return false
	}
	l.asking = l.ahead
	l.ahead = nil
	l.round++
	node.Confirm(now, l.round)
	return true
}
