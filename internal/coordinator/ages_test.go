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

func TestNoSingleClockMakesAnInheritedCoflowYounger(t *testing.T) {
	const s = time.Second
	asked := []registry.Reading{{Clock: 1, At: 900 * s}, {Clock: 2, At: 100 * s}}
	for name, c := range map[string]struct {
		now          registry.Reading
		wallAge, age time.Duration // The age is 0 if unknown.
	}{
		"the clocks agree":          {registry.Reading{Clock: 2, At: 110 * s}, 10 * s, 10010 * time.Millisecond},
		"the wall clock is behind":  {registry.Reading{Clock: 2, At: 110 * s}, -time.Hour, 10010 * time.Millisecond},
		"the machine was suspended": {registry.Reading{Clock: 2, At: 101 * s}, 10 * s, 10010 * time.Millisecond},
		"the machine was rewound":   {registry.Reading{Clock: 2, At: 90 * s}, 10 * s, 0},
		"the machine has rebooted":  {registry.Reading{Clock: 3, At: 110 * s}, 10 * s, 0},
	} {
		at, known := firstTicket(c.now, c.wallAge, asked, 0)
		if known != (c.age != 0) || known && c.now.At-at != c.age {
			t.Errorf("%s: the age is %v (known: %v), want %v", name, c.now.At-at, known, c.age)
		}
	}
}
