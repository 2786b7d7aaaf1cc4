package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestWatchersHearHowAnElectionEndsAndNotOfEachStep(t *testing.T) {
	const step = 20 * time.Millisecond
	type views = []*apiv1.Leadership
	var (
		following = &apiv1.Leadership{Member: "a", Leader: "b", Term: 1}
		voting    = &apiv1.Leadership{Member: "a", Term: 2}
		elected   = &apiv1.Leadership{Member: "a", Leader: "a", Term: 2}
		leading   = &apiv1.Leadership{Member: "a", Leader: "a", Term: 2, Leading: true}
		beaten    = &apiv1.Leadership{Member: "a", Leader: "c", Term: 2}
	)
	for name, c := range map[string]struct {
		known *apiv1.Leadership
		seen  views // a step apart; the last is to be the answer
		after time.Duration
	}{
		"won":          {following, views{following, voting, elected, leading}, 3 * step},
		"lost":         {following, views{following, voting, beaten}, 2 * step},
		"undecided":    {following, views{following, voting}, step + electionQuietPeriod},
		"deposed":      {leading, views{leading, voting}, step},
		"first asking": {nil, views{voting}, 0},
		"no news":      {following, views{following}, defaultWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := awaitChange(t.Context(), c.known, func() (*apiv1.Leadership, <-chan struct{}, <-chan struct{}) {
				i := min(int(time.Since(began)/step), len(c.seen)-1)
				changed := make(chan struct{})
				if i < len(c.seen)-1 {
					time.AfterFunc(step, func() { close(changed) })
				}
				return c.seen[i], nil, changed
			})
			if !proto.Equal(got, c.seen[len(c.seen)-1]) || time.Since(began) != c.after {
				t.Errorf("%s: got %v after %v", name, got, time.Since(began))
			}
		})
	}
}
