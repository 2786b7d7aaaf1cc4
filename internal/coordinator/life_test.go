package coordinator

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A log is copied, its leader gives out more IDs, and a later leader starts from the copy or from nothing.
func TestLostIDsAreNotGivenOutAgainWhateverTheClocksSay(t *testing.T) {
	const perSecond = 100_000
	began := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	first := unusedID(0, began)
	copied := first + perSecond/1000
	for _, ran := range []time.Duration{2 * time.Millisecond, time.Second, time.Hour} {
		lost := first + coflow.ID(ran.Seconds()*perSecond)
		for _, jump := range []time.Duration{0, time.Hour, -2 * time.Hour, -365 * 24 * time.Hour} {
			for _, last := range []coflow.ID{0, copied} {
				next := unusedID(last, began.Add(ran+jump))
				if next < last || next <= lost && next+3600*perSecond >= first {
					t.Errorf("after %v and a jump of %v, a log that ends at %d goes on from %d, and %d to %d are taken", ran, jump, last, next, first, lost)
				}
			}
		}
	}
}
