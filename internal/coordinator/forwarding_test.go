package coordinator

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus/replica"
)

func TestCallsHeldThroughAnElectionShareAFewDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		c := &Coordinator{options: Options{Dial: func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			<-t.Context().Done()
			return nil, net.ErrClosed
		}}}
		transport := c.newMemberTransport()
		for range 1000 {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://leader:1/", nil)
			go transport.RoundTrip(request)
		}
		synctest.Wait()
		if n := dials.Load(); n == 0 || n > 10 {
			t.Errorf("%d dials", n)
		}
	})
}

func TestAMemberWithoutALeaderHoldsOnlySoManyCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &apiServer{Coordinator: &Coordinator{replica: new(replica.Replica)}}
		f.current.Store(new(termSlot))
		var turnedAway atomic.Int32
		route := f.route(nil, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { turnedAway.Add(1) }))
		for range 2 { // the places are given back
			turnedAway.Store(0)
			for range maxHeld + 10 {
				go route.ServeHTTP(nil, new(http.Request))
			}
			synctest.Wait()
			if turnedAway.Load() != 10 {
				t.Errorf("%d were turned away at once", turnedAway.Load())
			}
			time.Sleep(2 * electionTimeout)
		}
	})
}
