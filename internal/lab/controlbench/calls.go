package controlbench

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A call's time counts from when it was due, and the percentiles have every call from the window's opening to the load's end, also
// those that a fault held up. No design answers while it has no leader, so a second set leaves out the calls that met an election.
// Only the parent knows when it killed a leader, so workers list the calls that may have.

// election is the time after a kill for which the second set excuses a call.
const election = 300 * time.Millisecond

// callTimes are those of one kind of call.
type callTimes struct {
	InWindow report.Histogram // They were over before the window was.
	Later    []timedCall
}

// A timedCall has its times from the window's opening.
type timedCall struct{ Due, Took time.Duration }

// noteCall takes one that has just been answered.
func (c *worker) noteCall(times *callTimes, due coflow.Time) {
	now, origin := clock.Now(), coflow.Time(c.origin.Load())
	if due >= origin {
		c.note(func(*workerResult) { times.add(due-origin, now-origin, c.Duration) })
	}
}

// add takes times from the opening of a window of some length.
func (t *callTimes) add(due, answered, window time.Duration) {
	if answered < window {
		t.InWindow.Add(answered - due)
	} else {
		t.Later = append(t.Later, timedCall{due, answered - due})
	}
}

func (t *callTimes) merge(other *callTimes) {
	t.InWindow.Merge(&other.InWindow)
	t.Later = append(t.Later, other.Later...)
}

// longestLater returns the longest of the calls that ended after the window, which is when coordinators are killed or stopped.
func (t *callTimes) longestLater() (longest time.Duration) {
	for _, call := range t.Later {
		longest = max(longest, call.Took)
	}
	return longest
}

// summarize takes the times of the kills. A call is excused if it was in progress at one, or was due within election of it.
func (t *callTimes) summarize(kills []time.Duration) (all, unexcused report.Summary) {
	every, others := t.InWindow, t.InWindow
	for _, call := range t.Later {
		every.Add(call.Took)
		if !slices.ContainsFunc(kills, func(at time.Duration) bool { return call.Due < at+election && call.Due+min(call.Took, election) > at }) {
			others.Add(call.Took)
		}
	}
	return every.Summary(), others.Summary()
}
