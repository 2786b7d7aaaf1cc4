package coordinator

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// X91. A stranger makes one call on each of 5,000 connections, faster than the pace allows. Most are pushed out by the later ones.
func TestCallsOnClosedConnectionsWaitNoLongerAndLeaveNoDebt(t *testing.T) {
	t.Parallel()
	const gap, calls = 100 * time.Millisecond, 5000
	a := &apiServer{pacing: make(chan struct{}, 1), strangersPace: clock.Pacer{Gap: gap}}
	limiter := connlimit.New(slog.New(slog.DiscardHandler))
	var closed, open sync.WaitGroup
	all, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for i := range calls {
		conn, _ := net.Pipe()
		ctx, cancel := context.WithCancel(all)
		limiter.Admit(evictable{conn, cancel})
		group := &open
		if i < calls-connlimit.MaxAnonymous {
			group = &closed
		}
		group.Go(func() { a.paceStranger(new(http.Request).WithContext(ctx)) })
	}
	began := time.Now()
	closed.Wait()
	if took := time.Since(began); took > time.Minute {
		t.Errorf("calls on closed connections have waited for %v", took)
	}
	hangUp()
	open.Wait()
	if wait := a.strangersPace.Take(clock.Now()); wait > gap {
		t.Errorf("the next stranger must wait for %v", wait)
	}
}
