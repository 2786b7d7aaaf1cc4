package tunnel

import (
	"strings"
	"testing"
)

func TestAPoolThatHasHungUpWorksOutNoRefusals(t *testing.T) {
	const lines = 1000
	p := &pool{Service: new(Service)}
	p.events.write = func([]byte) error { return errPoolClosed }
	p.hungUp.Store(true)
	orders := strings.Repeat(`{"op":"open","id":2}`+"\n", lines)
	if n := testing.AllocsPerRun(3, func() { _ = p.applyAll(strings.NewReader(orders)) }); n > lines {
		t.Errorf("%d orders took %v allocations", lines, n)
	}
	if !mayOutliveHangUp([]byte(`{"op":"\u006dove","id":2}`)) {
		t.Error("a move with an escape is skipped")
	}
}
