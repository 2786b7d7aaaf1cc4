package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// This file asks the agents what a Conn's server is doing, which TCP does not show. No byte of the server's counts as a sign.

// A serverView is the answer of /v1/server, which docs/reference/agent-api.md explains.
type serverView struct{ Closed, Idle, Ignoring bool }

const (
	// maxQuestions bounds those that one job has with its agent at a time.
	maxQuestions = 8
	// closePatience is the least time that a server is given to close, once its job has returned.
	closePatience = 2 * time.Second
	watchPeriod   = time.Second
)

func (c *Conn) viewServer(ctx context.Context) (serverView, error) {
	select {
	case c.scope.questions <- struct{}{}:
		defer func() { <-c.scope.questions }()
	case <-ctx.Done():
		return serverView{}, ctx.Err()
	}
	answer, err := c.scope.client.callAgent(ctx, "/v1/server", map[string]any{"handle": c.handle})
	if err != nil {
		return serverView{}, err
	}
	defer answer.Body.Close()
	event, err := nextEvent(json.NewDecoder(answer.Body))
	if event.Closed {
		c.serverClosed.Store(true)
	}
	return event.serverView, err
}

// awaitServersClose reports whether the server has closed. It asks until the connection or its job ends, or inVain says so.
func (c *Conn) awaitServersClose(inVain func(serverView, error) bool) bool {
	for began := time.Now(); !c.serverClosed.Load(); {
		if view, err := c.viewServer(c.held); view.Closed || inVain(view, err) {
			break
		}
		if !clock.Pause(c.held, min(time.Millisecond+time.Since(began)/4, 30*time.Second)) {
			break
		}
	}
	return c.serverClosed.Load()
}

// endsByItself waits for as long as the server is at work, and reports whether the connection's end has ceased to matter.
func (c *Conn) endsByItself() bool {
	lastAtWork := time.Now()
	closed := c.awaitServersClose(func(view serverView, err error) bool {
		var wroteLate bool // That could keep the server at work for ever.
		c.locked(func() { wroteLate = c.wroteLate })
		if err == nil && !view.Idle && !view.Ignoring && !wroteLate {
			lastAtWork = time.Now()
		}
		return time.Since(lastAtWork) > closePatience
	})
	return closed || c.held.Err() != nil
}

func (s *Scope) unjudgedConns() []*Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.unjudged))
}

// watchServers runs for as long as the job. Each round asks about one connection to each server for which an end is held.
// They come in a map's order, so each has its turn.
func (s *Scope) watchServers() {
	for clock.Pause(s.job, watchPeriod) {
		held, waiting := map[string][]*Conn{}, map[string]*Conn{}
		for _, c := range s.unjudgedConns() {
			c.locked(func() { control(c.socket, stopKeepAliveAfterEnd) })
			if c.holdsEnd.Load() {
				held[c.server] = append(held[c.server], c)
			} else if !c.closed.Load() && c.isAwaited() {
				waiting[c.server] = c
			}
		}
		for server, c := range waiting {
			if len(held[server]) == 0 {
				continue
			}
			if view, _ := c.viewServer(s.job); view.Ignoring {
				s.freeWorkers(held[server])
			}
		}
	}
}

func (c *Conn) isAwaited() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastRead == readPending || c.writing > 0 || c.copied.Load()
}

var errStandoff = errors.New("its server was waiting for its end, and served no other: call CloseWrite on each connection that is whole, before you or a library close it")

// freeWorkers resets the connections for whose ends a server waits, while the job waits for that server.
func (s *Scope) freeWorkers(held []*Conn) {
	for _, c := range held {
		if view, _ := c.viewServer(s.job); !view.Idle {
			continue
		}
		s.mu.Lock()
		if !s.returned {
			s.standoff = fmt.Errorf("the connection to %s was reset, since %w", c.server, errStandoff)
			s.sawBreak.Store(true)
			c.release(errStandoff)
		}
		s.mu.Unlock()
	}
}
