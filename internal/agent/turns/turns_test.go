package turns

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestCoflowsGetTurnsInRotation(t *testing.T) {
	var ts Queue
	most := ts.AtOnce()
	wide := make([]*Turn, 3*most)
	for i := range wide {
		wide[i] = ts.NewTurn()
		wide[i].List(0, 1)
	}
	ts.grant()
	if ts.taken != most || !wide[most-1].over || wide[most].over {
		t.Fatalf("%d turns are taken, want the first %d", ts.taken, most)
	}

	last := wide[len(wide)-1]
	last.List(0, 2)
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
	ts := Queue{taken: new(Queue).AtOnce() - 2}
	for id := range coflow.ID(2000) {
		ts.NewTurn().List(1, id)
	}
	hers := ts.NewTurn()
	hers.List(2, 2000)
	ts.grant()
	if !hers.over {
		t.Error("two free turns did not go to one link of each tenant")
	}
}

func TestATurnThatHasRunOutIsTakenAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := Queue{taken: new(Queue).AtOnce() - 1}
		await := func(length time.Duration) (*Turn, func()) {
			turn := q.NewTurn()
			turn.List(0, 1)
			return turn, turn.Await(t.Context(), length)
		}
		slow, _ := await(time.Millisecond)
		_, done := await(time.Hour)
		began := time.Now()
		slow.Extend(time.Second)
		done()
		_, done = await(time.Hour)
		done()
		if waited := time.Since(began); waited != time.Second {
			t.Errorf("the next turn came after %v, and not when the extended one ran out", waited)
		}
	})
}
