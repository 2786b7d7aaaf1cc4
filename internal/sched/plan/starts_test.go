package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestATicketIsPlacedOnlyBehindStartsThatAreKnownToBeOlder(t *testing.T) {
	const now = time.Hour
	for name, c := range map[string]struct {
		uptimes  []time.Duration // of the agents whose starts are numbered 2, 4 and 6, or 0 for one that is unheard
		removals []Removal
		want     uint32 // for a ticket of turnover 1 that is 10 s old
	}{
		"all are older":            {[]time.Duration{time.Minute, time.Minute, 11 * time.Second}, nil, 6},
		"the last is too close":    {[]time.Duration{time.Minute, time.Minute, 10_050 * time.Millisecond}, nil, 4},
		"a younger one is earlier": {[]time.Duration{time.Minute, time.Second, time.Minute}, nil, 2},
		"the first is unheard":     {[]time.Duration{0, time.Minute, time.Minute}, nil, 0},
		"a removal lies between":   {[]time.Duration{time.Minute, time.Minute, time.Minute}, []Removal{{Host: 9, Number: 3}}, 2},
	} {
		p := New(now, Config{})
		p.Configure(now, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: 1, 1: 1, 2: 1}, Removals: c.removals})
		for h, uptime := range c.uptimes {
			p.Started(Start{Host: coflow.Host(h), Incarnation: 7, Number: Turnover(2 + 2*h)})
			if uptime > 0 {
				p.Hear(now, &wire.Report{Host: coflow.Host(h), Incarnation: 7, Seq: 1, Full: true, Uptime: uptime})
			}
		}
		if got := coflow.TurnoverBefore(10*time.Second, p.MissedStarts(now, 1)); got != c.want {
			t.Errorf("%s: the turnover is %d, want %d", name, got, c.want)
		}
	}
}
