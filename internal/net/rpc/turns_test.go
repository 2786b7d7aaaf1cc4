package rpc

import (
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// serveInTurn returns the client's end of a new connection of the caller who has those turns.
func serveInTurn(t *testing.T, turns Turns, h http.HandlerFunc) net.Conn {
	near, far := net.Pipe()
	pool := budget.NewPool(16<<20, 0)
	limits := Limits{MaxFrame: 1 << 20, Claim: func() budget.Claim { return pool.Claim(nil) }, HandlerAdmits: true, Turns: func() Turns { return turns }}
	go Serve(t.Context(), far, func(*wire.Call, Answer) (func(), bool) { return nil, false }, h, limits)
	return near
}

func requestFrame(id uint64, path string) []byte {
	return wire.AppendFrame(nil, frameRequest, (&wire.Call{ID: id, Path: path}).Append)
}

// X93.
func TestOneCallersConnectionsTakeTurnsAndHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, busy := NewTurns(), make(chan struct{})
		var begun atomic.Int64
		for range 3 * cap(turns) {
			conn := serveInTurn(t, turns, func(http.ResponseWriter, *http.Request) {
				begun.Add(1)
				<-busy
			})
			_, _ = conn.Write(requestFrame(1, "/"))
		}
		synctest.Wait()
		if n := int(begun.Load()); n != cap(turns) {
			t.Errorf("%d calls have begun in %d turns", n, cap(turns))
		}
		other := serveInTurn(t, NewTurns(), func(http.ResponseWriter, *http.Request) {})
		if _, err := post(t.Context(), NewClient(t.Context(), other, pingAfter), "/", ""); err != nil {
			t.Errorf("another caller gets %v", err)
		}
		close(busy)
		synctest.Wait()
		if n := int(begun.Load()); n != 3*cap(turns) {
			t.Errorf("only %d calls of %d have had a turn", n, 3*cap(turns))
		}
	})
}

func TestNoTurnIsHeldWhileAConnectionWaitsOrOnceItHasEnded(t *testing.T) {
	var unread []byte
	for id := range uint64(10) {
		unread = append(unread, requestFrame(id, "/long")...)
	}
	for name, sent := range map[string][]byte{
		"half a frame":      requestFrame(1, "/")[:6],
		"a call that lasts": requestFrame(1, "/wait"),
		"unread answers":    unread,
		"a repeated ID":     append(requestFrame(1, "/wait"), requestFrame(1, "/wait")...),
	} {
		synctest.Test(t, func(t *testing.T) {
			turns := NewTurns()
			conn := serveInTurn(t, turns, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/wait" {
					Admitted(r)
					<-r.Context().Done()
				}
				_, _ = w.Write(make([]byte, backlog))
			})
			_, _ = conn.Write(sent)
			synctest.Wait()
			if len(turns) != cap(turns) {
				t.Errorf("a turn is held after %s", name)
			}
		})
	}
}

func TestAUsedTurnWaitsForABusyProcessButNotForEver(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 10 * shortQueue { // These are outside the bubble, whose clock therefore goes on.
		go func() {
			for t.Context().Err() == nil {
				runtime.Gosched()
			}
		}()
	}
	synctest.Test(t, func(t *testing.T) {
		turns, began := NewTurns(), time.Now()
		for range timeSlice/leastUse + 1 {
			turns.Take()()
		}
		if waited := time.Since(began); waited < maxRest || waited > 2*maxRest {
			t.Errorf("the second slice began after %v", waited)
		}
	})
}

func TestACallThatEndsItsTurnHoldsUpOnlyItsOwnConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, paced := NewTurns(), make(chan struct{})
		defer close(paced)
		var begun atomic.Int64
		for range 3 * cap(turns) {
			conn := serveInTurn(t, turns, func(_ http.ResponseWriter, r *http.Request) {
				EndTurn(r)
				begun.Add(1)
				<-paced
			})
			_, _ = conn.Write(append(requestFrame(1, "/"), requestFrame(2, "/")...))
		}
		synctest.Wait()
		if n := int(begun.Load()); n != 3*cap(turns) {
			t.Errorf("%d calls have begun on %d connections", n, 3*cap(turns))
		}
	})
}
