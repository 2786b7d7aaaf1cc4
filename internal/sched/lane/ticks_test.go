package lane

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

type mapTally map[int64]coflow.Bytes

func (t mapTally) Newest() (newest int64) {
	for tick := range t {
		newest = max(newest, tick)
	}
	return newest
}

func (t mapTally) Take(tick int64, n coflow.Bytes) coflow.Bytes {
	n = min(n, t[tick])
	if n > 0 {
		t[tick] -= n
	}
	return n
}

func TestBytesAreNeverDatedEarlierThanTheyPassed(t *testing.T) {
	end := func(tick coflow.Time) coflow.Time { return (tick+1)*Tick - 1 }
	const now = 1000*Tick + 7
	for name, c := range map[string]struct {
		tally      mapTally
		since, now coflow.Time
		want       []Dated
	}{
		"the newest go first":      {mapTally{990: 50, 995: 60, 1000: 10}, 900 * Tick, now, []Dated{{now, 10}, {end(995), 60}, {end(990), 30}}},
		"some were not counted":    {mapTally{890: 100, 995: 60}, 900 * Tick, now, []Dated{{end(995), 60}, {now, 40}}},
		"some are forgotten":       {mapTally{1000: 60}, 0, now, []Dated{{now, 60}, {(1001 - Ticks) * Tick, 40}}},
		"the caller has been away": {mapTally{1000: 60, 1050: 40}, 900 * Tick, now, []Dated{{1050 * Tick, 40}, {end(1000), 60}}},
	} {
		if got := Date(nil, c.tally, 100, c.since, c.now); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
