package inplace

import (
	"testing"
	"time"
)

func TestAClaimThatOvertakesTheHandshakeIsRepeatedSoonAndThenRarely(t *testing.T) {
	for _, roundTrip := range []time.Duration{50 * time.Microsecond, time.Millisecond, 20 * time.Millisecond} {
		var offers []time.Duration
		for age := time.Duration(0); age < handshakeTimeout; age += handshakePause(age) {
			offers = append(offers, age)
			age += roundTrip
		}
		if answered := offers[1] + sweepPeriod + roundTrip; answered >= overdueAfter {
			t.Errorf("with a round trip of %v the second offer is answered after %v, when its connection is at the floor", roundTrip, answered)
		}
		if most := 2 * int(handshakeTimeout/reopenPeriod); len(offers) > most {
			t.Errorf("with a round trip of %v a server that has no socket gets %d offers, want at most %d", roundTrip, len(offers), most)
		}
	}
}
