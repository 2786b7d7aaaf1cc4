package agent

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestCoflowsGetTurnsInRotation(t *testing.T) {
	most := turnsPerThread * runtime.GOMAXPROCS(0)
	var ts handshakeTurns
	wide := make([]*turn, 3*most)
	for i := range wide {
		wide[i] = &turn{granted: make(chan struct{})}
		ts.list(wide[i], 0, 1)
	}
	ts.grant()
	if ts.taken != most || !wide[most-1].over || wide[most].over {
		t.Fatalf("%d turns are taken, want the first %d", ts.taken, most)
	}

	last := wide[len(wide)-1]
	ts.list(last, 0, 2)
	ts.taken -= 2
	ts.grant()
	if !last.over || !wide[most].over || wide[most+1].over {
		t.Error("two free turns did not go to one link of each coflow")
	}

	for len(ts.rotation) > 0 {
		ts.taken = 0
		ts.grant()
	}
	if len(ts.tenants) != 0 {
		t.Errorf("%d tenants are still listed", len(ts.tenants))
	}
}

// X73. Tenant 1 has a coflow of its own for each of 2,000 hosts.
func TestACrowdOfNarrowCoflowsHoldsUpNoOtherTenantsLink(t *testing.T) {
	ts := handshakeTurns{taken: turnsPerThread*runtime.GOMAXPROCS(0) - 2}
	for id := range coflow.ID(2000) {
		ts.list(&turn{granted: make(chan struct{})}, 1, id)
	}
	hers := &turn{granted: make(chan struct{})}
	ts.list(hers, 2, 2000)
	ts.grant()
	if !hers.over {
		t.Error("two free turns did not go to one link of each tenant")
	}
}

// A89
func TestHedgesGrowRareUntilNoLinkAsksForOne(t *testing.T) {
	var ts handshakeTurns
	for _, began := range []coflow.Time{time.Hour, 2 * time.Hour} {
		var got []coflow.Time
		for after := time.Duration(0); after < 25*time.Second; after += 100 * time.Millisecond {
			if ts.mayHedge(began + after) {
				got = append(got, after/time.Millisecond)
			}
		}
		if want := []coflow.Time{0, 400, 1200, 2800, 6000, 12400, 22400}; !slices.Equal(got, want) {
			t.Errorf("hedges began after %d ms, want %d", got, want)
		}
	}
}

func TestOnlySoManyTunnelsShakeHandsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		most := turnsPerThread * runtime.GOMAXPROCS(0)
		a := new(Agent)
		begun := make(chan func(), 2*most)
		for id := range coflow.ID(2 * most) {
			go func() { begun <- a.AwaitTunnelTurn(t.Context(), coflow.Ticket{Coflow: id}) }()
		}
		expect := func(when string, want int) {
			synctest.Wait()
			if len(begun) != want {
				t.Errorf("%s, %d handshakes were under way, want %d", when, len(begun), want)
			}
		}
		expect("at first", most)
		(<-begun)()
		expect("after an answer", most)
		time.Sleep(handshakeTurn)
		expect("after the others had none", 2*most-1)
	})
}
