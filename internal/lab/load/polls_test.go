package load

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// T360. A driver that had fallen behind once got two repeats a second of every word that it had not acknowledged.
func TestASilentHostGetsFewRepeatsHoweverManyPollsAwaitIt(t *testing.T) {
	c := &Exchange{polls: map[milestone]*poll{}, repeatAt: make([]coflow.Time, 3)}
	var polls []*poll
	for i := range 1000 {
		polls = append(polls, c.expect(milestone{i, wordHeard}, []coflow.Host{1, 2}))
	}
	var repeats [3]int
	for i, p := range polls { // Over a second each poll comes due once, and only host 2 answers.
		for _, h := range c.pickForRepeat(p, time.Hour+time.Duration(i)*ms) {
			repeats[h]++
		}
		c.takeAck(2, milestone{i, wordHeard})
	}
	if want := [3]int{0, int(time.Second / repeatGap), len(polls)}; repeats != want || c.Traffic().Repeats != want[1]+want[2] {
		t.Errorf("the hosts got %v repeats, counted as %+v, want %v", repeats, c.Traffic(), want)
	}
}
