// Package entrances tells the leader that a host takes connections for a coflow whose ticket does not name it.
//
// A seal need not ask a host that is none of its coflow's entrances. So before an agent takes a connection with such a
// ticket, it has the leader commit this host as one. It also asks if it may have missed the coflow's seal.
// See journal/decisions/committed-before-it-starts.md.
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
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

const (
	// patience sits out a failover.
	patience   = 3 * time.Second
	maxEntered = 1 << 10
)

// ErrNoLeader refuses a connection until a leader answers.
var ErrNoLeader = errors.New("no leader has answered, and the coflow's ticket does not name this host as an entrance, or is from before the host joined or booted: register it as one, and its connections need no leader")

// An Adder asks the leader to make this host an entrance of a ticket's coflow.
type Adder func(context.Context, Request) error

// A Request is what an Adder asks.
type Request struct {
	Ticket string
	// UnlessSealed says that this host may have answered the coflow's seal already, or was never asked to.
	UnlessSealed bool
	// Fences voids earlier answers when it changes, since the host may have let go of a fence that followed them.
	Fences host.FencesVersion
}

// A List has the latest coflows to which this host has added itself. It only spares calls. The zero value is ready, and
// it is safe for concurrent use.
type List struct {
	calls singleflight.Group

	mu      sync.Mutex
	add     Adder
	entered []entry
}

type entry struct {
	coflow coflow.ID
	fences host.FencesVersion
}

// AddWith gives the list its way to the leader.
func (l *List) AddWith(add Adder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add = add
}

// Enter returns nil once no seal of a ticket's coflow can leave out the connections of this host.
func (l *List) Enter(ctx context.Context, self coflow.Host, t coflow.Ticket, r Request) error {
	if t.HasEntrance(self) && !r.UnlessSealed || t.Coflow.Standing() {
		return nil
	}
	id := entry{t.Coflow, r.Fences}
	_, err, _ := l.calls.Do(fmt.Sprint(id), func() (any, error) { return nil, l.enter(ctx, id, r) })
	return err
}

func (l *List) enter(ctx context.Context, id entry, r Request) error {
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
	if err := add(ctx, r); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entered = append(l.entered[max(len(l.entered)+1-maxEntered, 0):], id)
	return nil
}
