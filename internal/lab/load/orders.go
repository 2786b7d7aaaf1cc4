package load

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
)

// orders are a program's claims and releases. They share one connection to its agent, as those of Spark's plugin do.
type orders struct {
	mu      sync.Mutex
	current *orderSession // It is nil until the first order, and after the agent is lost.
}

type orderSession struct {
	pool    *tunnel.Pool
	lost    chan struct{}
	lastID  atomic.Uint64
	answers sync.Map // This has a channel for each order's event, by its ID.
}

var errAgentLost = errors.New("the agent has hung up")

// give returns an order's outcome. A refusal is a *tunnel.Error.
func (o *orders) give(ctx context.Context, agent tunnel.Caller, order tunnel.Order) error {
	s, err := o.connect(ctx, agent)
	if err != nil {
		return err
	}
	answer := make(chan tunnel.Event, 1)
	order.ID = s.lastID.Add(1)
	s.answers.Store(order.ID, answer)
	if err := s.pool.Send(order); err != nil {
		return err
	}
	var event tunnel.Event
	select {
	case event = <-answer:
	case <-s.lost:
		if len(answer) == 0 { // The agent may have answered before it hung up.
			return errAgentLost
		}
		event = <-answer
	case <-ctx.Done():
		return ctx.Err()
	}
	if event.Kind == tunnel.Broken {
		return &event.Error
	}
	return nil
}

func (o *orders) connect(ctx context.Context, agent tunnel.Caller) (*orderSession, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.current == nil {
		pool, err := agent.OpenPool(ctx)
		if err != nil {
			return nil, err
		}
		o.current = &orderSession{pool: pool, lost: make(chan struct{})}
		go o.listen(o.current)
	}
	return o.current, nil
}

func (o *orders) listen(s *orderSession) {
	for event, err := s.pool.Next(); err == nil; event, err = s.pool.Next() {
		if answer, awaited := s.answers.LoadAndDelete(event.ID); awaited {
			answer.(chan tunnel.Event) <- event
		}
	}
	s.pool.Close()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.current = nil
	close(s.lost)
}
