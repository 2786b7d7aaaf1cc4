package agent

import (
	"runtime"
	"testing"
)

func TestCoflowsGetTurnsInRotation(t *testing.T) {
	most := turnsPerThread * runtime.GOMAXPROCS(0)
	var ts handshakeTurns
	wide := make([]*turn, 3*most)
	for i := range wide {
		wide[i] = &turn{granted: make(chan struct{})}
		ts.list(wide[i], 1)
	}
	ts.grant()
	if ts.taken != most || !wide[most-1].over || wide[most].over {
		t.Fatalf("%d turns are taken, want the first %d", ts.taken, most)
	}

	last := wide[len(wide)-1]
	ts.list(last, 2)
	ts.taken -= 2
	ts.grant()
	if !last.over || !wide[most].over || wide[most+1].over {
		t.Error("two free turns did not go to one link of each coflow")
	}

	for len(ts.rotation) > 0 {
		ts.taken = 0
		ts.grant()
	}
	if len(ts.waiting) != 0 {
		t.Errorf("%d coflows are still listed", len(ts.waiting))
	}
}
