package agent

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A89
func TestHedgesGrowRareUntilNoLinkAsksForOne(t *testing.T) {
	var hedges hedgeBackoff
	for _, began := range []coflow.Time{time.Hour, 2 * time.Hour} {
		var got []coflow.Time
		for after := time.Duration(0); after < 25*time.Second; after += 100 * time.Millisecond {
			if hedges.allow(began + after) {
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
		a := new(Agent)
		most := a.tunnelTurns.AtOnce()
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
