package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

func TestARegistrationBearsATimeThatEachMembersClockHasPassed(t *testing.T) {
	var clocks memberClocks
	clocks.note(0, "gone", registry.Reading{Clock: 4, At: time.Hour})
	clocks.note(100*time.Second, "other", registry.Reading{Clock: 2, At: time.Hour})
	clocks.note(100*time.Second, "same machine", registry.Reading{Clock: 1, At: 99 * time.Second})
	clocks.note(100*time.Second, "nameless", registry.Reading{At: time.Hour})
	own := registry.Reading{Clock: 1, At: 101 * time.Second}
	want := []registry.Reading{own, {Clock: 2, At: time.Hour + 999*time.Millisecond}}
	if got := clocks.passed(own); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
