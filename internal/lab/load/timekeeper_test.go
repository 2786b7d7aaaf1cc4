package load

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// gather has each of 20 hosts call every second while it is there, and returns the start and when it was decided.
func gather(c *timekeeper, there func(h coflow.Host, now coflow.Time) bool) (Start, coflow.Time) {
	c.heartbeats = make([]heartbeat, 20)
	for now := time.Second; now < 10*time.Minute; now += time.Second {
		for h := range coflow.Host(len(c.heartbeats)) {
			if there(h, now) && c.answer(h, heartbeat{Sent: now}, now).Origin != 0 {
				return c.start, now
			}
		}
	}
	return Start{}, 0
}

func TestTheTimekeeperStartsWithoutAFewHosts(t *testing.T) {
	const sec = time.Second
	for name, test := range map[string]struct {
		there     func(coflow.Host, coflow.Time) bool
		notBefore coflow.Time
		decided   coflow.Time
		absent    []coflow.Host
	}{
		"all come":           {func(coflow.Host, coflow.Time) bool { return true }, 0, sec, nil},
		"they trickle in":    {func(h coflow.Host, now coflow.Time) bool { return now > coflow.Time(h)*20*sec }, 0, 381 * sec, nil},
		"one never comes":    {func(h coflow.Host, _ coflow.Time) bool { return h != 7 }, 0, 31 * sec, []coflow.Host{7}},
		"and another dies":   {func(h coflow.Host, now coflow.Time) bool { return h != 7 && (h != 9 || now < 5*sec) }, 0, 31 * sec, []coflow.Host{7, 9}},
		"it has until later": {func(h coflow.Host, now coflow.Time) bool { return h != 7 || now >= 80*sec }, 100 * sec, 80 * sec, nil},
		"too few come":       {func(h coflow.Host, _ coflow.Time) bool { return h < 17 }, 0, 0, nil},
	} {
		start, decided := gather(&timekeeper{notBefore: test.notBefore}, test.there)
		if decided != test.decided || !slices.Equal(start.Absent, test.absent) || start.Origin < test.notBefore {
			t.Errorf("%s: at %v it decided on %+v", name, decided, start)
		}
	}
}

func TestRunsInARowDoNotMix(t *testing.T) {
	var c timekeeper
	start, now := gather(&c, func(coflow.Host, coflow.Time) bool { return true })
	if c.answer(3, heartbeat{Origin: start.Origin}, now) == nil || c.answer(4, heartbeat{}, now) == nil {
		t.Error("a player of this run got no answer")
	}
	if a := c.answer(3, heartbeat{}, now); a != nil {
		t.Errorf("a player of the next run was told %+v", a)
	}
	if a := c.answer(5, heartbeat{Origin: 1, Finished: true}, now); a != nil {
		t.Errorf("a player of the last run was told %+v", a)
	}
}

func TestTheRunIsNotOverWhileAHostMayOnlyBeOverloaded(t *testing.T) {
	var c timekeeper
	start, began := gather(&c, func(coflow.Host, coflow.Time) bool { return true })
	overAfter := func(silence time.Duration) (over bool) { // Host 0 alone has not finished.
		for h := coflow.Host(1); int(h) < len(c.heartbeats); h++ {
			over = c.answer(h, heartbeat{Origin: start.Origin, Finished: true}, began+silence).Over
		}
		return over
	}
	if overAfter(2*time.Minute) || !overAfter(desertion) {
		t.Errorf("the others should wait for a silent host for %v", desertion)
	}
}
