package coordinator

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// firstRestore is the era from which ten numbers were given out, and then lost.
const firstRestore = 1_000_000

// D60.
func TestARestoreWhoseClockIsBehindItsBackupRepeatsNoNumber(t *testing.T) {
	expectNewNumbersAfter(t, firstRestore, firstRestore-3600)
}

func expectNewNumbersAfter(t *testing.T, restores ...uint64) {
	r := registry.New()
	for _, clock := range restores {
		if _, err := r.Apply(0, registry.Configure{Revision: r.Setup().Revision, Era: eraAfterLoss(r.Setup(), clock)}); err != nil {
			t.Fatal(err)
		}
	}
	for _, next := range []uint64{uint64(r.Setup().NextHost()), uint64(r.Setup().NextTenant())} {
		if next >= firstRestore && next < firstRestore+10 {
			t.Errorf("the next number, %d, is a lost one", next)
		}
	}
}
