package stream

import (
	"math"
	"os"
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A gate serves such flows last. It served the 32 KB of 2,000 tunnels in turn, and the port carried a quarter of its rate.
func TestARelayThatItsBudgetHoldsBackSaysThatItHasMoreAndTakesNoRoom(t *testing.T) {
	for size, wantsMore := range map[int]bool{100: false, int(minHeld) + 1: true} {
		a, s := newScript(t)
		pool := budget.NewPool(0, 0)
		s.Bound(pool)
		program, input, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		must(input.Write(make([]byte, size)))
		w := must(s.Send(t.Context(), Flow{}, "there", ""))
		go w.RelayUpTo(program, math.MaxUint64)
		a.hear(wire.OpSend)
		if m := a.hear(wire.OpData); (m.Bytes > 0) != wantsMore || pool.Callers() > 0 {
			t.Errorf("of %d bytes it said %+v, and %d callers hold room", size, m, pool.Callers())
		}
		input.Close()
		program.Close()
	}
}
