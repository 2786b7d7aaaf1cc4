// Package entrances tells the leader that a host takes connections for a coflow whose ticket shows no entrance.
//
// A seal of streams asks no host, unless its coflow has an entrance. So before an agent takes a connection with such a
// ticket, it has the leader commit this host as one. See journal/decisions/no-switch-for-a-right-answer.md.
package entrances

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// patience sits out a failover.
	patience   = 3 * time.Second
	maxEntered = 1 << 10
)

// ErrNoLeader refuses a connection until a leader answers.
var ErrNoLeader = errors.New("no leader has answered, and the coflow's registration names no entrance: name one, and its connections need no leader")

// An Adder asks the leader to make this host an entrance of a ticket's coflow.
type Adder func(ctx context.Context, ticket string) error

// A List has the latest coflows to which this host has added itself. It is safe for concurrent use.
type List struct {
	calls singleflight.Group

	mu      sync.Mutex
	add     Adder
	entered []coflow.ID
}

// NewList takes what Entered has returned to an earlier agent.
func NewList(entered []coflow.ID) *List { return &List{entered: entered} }

// Entered returns the coflows, which must be saved, since a restore can make the log forget them. The slice never changes.
func (l *List) Entered() []coflow.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entered
}

// AddWith gives the list its way to the leader.
func (l *List) AddWith(add Adder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add = add
}

// Enter returns nil once no seal of a ticket's coflow can leave out connections.
func (l *List) Enter(ctx context.Context, t coflow.Ticket, ticket string) error {
	if t.HasEntrance || t.Coflow.Standing() {
		return nil
	}
	_, err, _ := l.calls.Do(fmt.Sprint(t.Coflow), func() (any, error) { return nil, l.enter(ctx, t.Coflow, ticket) })
	return err
}

func (l *List) enter(ctx context.Context, id coflow.ID, ticket string) error {
	l.mu.Lock()
	add, known := l.add, slices.Contains(l.entered, id)
	l.mu.Unlock()
	if known {
		return nil
	}
	if add == nil {
		return ErrNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := add(ctx, ticket); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entered = append(l.entered[max(len(l.entered)+1-maxEntered, 0):], id)
	return nil
}
