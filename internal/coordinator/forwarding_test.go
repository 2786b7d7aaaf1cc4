package coordinator

import (
	"context"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/ops/config"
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

// X54
func TestAFloodOfHeldCallsTurnsNoOtherTenantsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &apiServer{Coordinator: &Coordinator{replica: new(replica.Replica)}}
		f.current.Store(new(termSlot))
		var turnedAway atomic.Int32
		route := f.route(nil, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { turnedAway.Add(1) }))
		for tenant, calls := range []int{maxHeld + heldReserve + 10, heldReserve} {
			ctx := context.WithValue(t.Context(), callerKey{}, registry.Caller{Tenant: coflow.Tenant(tenant)})
			for range calls {
				go route.ServeHTTP(nil, new(http.Request).WithContext(ctx))
			}
			synctest.Wait()
		}
		if turnedAway.Load() != 10 {
			t.Errorf("%d were turned away at once", turnedAway.Load())
		}
	})
}

// X53
func TestAJoinTokenAdmitsOnlySoManyHosts(t *testing.T) {
	s := &registry.Setup{Hosts: make([]registry.Host, maxJoinedHosts), Invited: []registry.Invitation{
		{Token: trust.TokenHash{1}, Expires: math.MaxInt64}, {Token: trust.TokenHash{2}, Host: "new", Expires: math.MaxInt64},
	}}
	for token, admitted := range map[byte]bool{1: false, 2: true} {
		if _, err := admit(s, trust.TokenHash{token}, config.Host{Name: "new", Address: "new:1"}, nil, nil, nil); err == nil != admitted {
			t.Errorf("token %d: %v", token, err)
		}
	}
}
