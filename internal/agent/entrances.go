package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A seal of streams asks no host, unless its coflow has an entrance. So before an agent takes a connection with a ticket
// that shows none, it has the leader commit this host as one. See journal/decisions/no-switch-for-a-right-answer.md.

const (
	// entrancePatience sits out a failover.
	entrancePatience = 3 * time.Second
	maxEntered       = 1 << 10
)

// ErrNoEntrance refuses a connection until a leader answers.
var ErrNoEntrance = errors.New("no leader has answered, and the coflow's registration names no entrance: name one, and its connections need no leader")

// An EntranceAdder asks the leader to make this host an entrance of a ticket's coflow.
type EntranceAdder func(ctx context.Context, ticket string) error

type entrances struct {
	add   atomic.Pointer[EntranceAdder]
	calls singleflight.Group
	// entered are the latest coflows to which this host has added itself. They are saved, since a restore can make the log
	// forget that. The agent's lock guards them.
	entered []coflow.ID
}

// AddEntrancesWith gives the agent its way to the leader.
func (a *Agent) AddEntrancesWith(add EntranceAdder) { a.entrances.add.Store(&add) }

// becomeEntrance returns nil once no seal of a ticket's coflow can leave out connections.
func (a *Agent) becomeEntrance(t coflow.Ticket, ticket string) error {
	if t.HasEntrance || t.Coflow.Standing() {
		return nil
	}
	e := &a.entrances
	_, err, _ := e.calls.Do(fmt.Sprint(t.Coflow), func() (any, error) {
		a.mu.Lock()
		known := slices.Contains(e.entered, t.Coflow)
		a.mu.Unlock()
		if known {
			return nil, nil
		}
		return nil, a.addEntrance(t.Coflow, ticket)
	})
	return err
}

func (a *Agent) addEntrance(id coflow.ID, ticket string) error {
	e := &a.entrances
	add := e.add.Load()
	if add == nil {
		return ErrNoEntrance
	}
	ctx, cancel := context.WithTimeout(a.ctx, entrancePatience)
	defer cancel()
	if err := (*add)(ctx, ticket); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	e.entered = append(e.entered[max(len(e.entered)+1-maxEntered, 0):], id)
	return nil
}
