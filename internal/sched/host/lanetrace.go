package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A look comes up to several milliseconds after what it shows. Dated by their looks, the bytes of 110 ms could share a
// window of 100. So bytes are traced at the times at which they left, and the shell sorts a step's events.
// The kernel remembers only its latest departures, so what left early in a long wait for the look is traced as SentEarlier.
//
// See journal/bugs/in-place/bytes-were-dated-when-their-agent-looked.md and
// journal/bugs/in-place/a-late-look-dated-many-bytes-at-once.md.

// oneDeparture is the most of a port's time that a departure is believed to stand for, when earlier ones may be forgotten.
const oneDeparture = 2 * time.Millisecond

var moves = [2]trace.Kind{coflow.Egress: trace.Sent, coflow.Ingress: trace.Received}

// A laneTrace is what the trace has been told of a lane.
type laneTrace struct {
	granted coflow.Bytes // So much has been granted and has not moved.
	latest  coflow.Time  // of its events
}

// traceLook tells of the lane's newest State, before the flow has taken that in.
// The grants are the dates of what the kernel has spent.
func (p *lanePort) traceLook(now coflow.Time, f *flow, grants []lane.Dated) {
	if p.config.Trace == nil {
		return
	}
	l, at := f.lane, p.whileLent(now)
	offset := f.offset
	end := min(l.Moved, offset+l.traced.granted+l.Spent) // The rest was the floor's, or granted to the lane's last flow.
	if timed, is := l.Lane.(lane.Timed); is && end > offset {
		departures, since := timed.Departures(now), p.book.lentAt
		for _, d := range departures {
			n := max(min(d.Moved, end)-offset, 0)
			for ; n > l.traced.granted; grants = grants[1:] {
				p.traceGrants(f, grants[:1])
			}
			if d.Moved > end { // After a long pause the kernel remembers only the floor's bytes.
				d.At = p.whileLent(d.At)
			}
			kind := moves[f.side]
			if kind == trace.Sent && since < departures[len(departures)-1].At-lane.Memory && n > p.terms.GateCapacity().Over(oneDeparture) {
				kind = trace.SentEarlier
			}
			p.traceMove(d.At, kind, f, offset, n)
			offset, since = offset+n, max(since, d.At)
		}
	}
	p.traceGrants(f, grants)
	if l.Returned > 0 {
		p.traceBytes(max(at, l.traced.latest), trace.Returned, f, 0, l.Returned)
	}
	p.traceMove(at, moves[f.side], f, offset, end-offset)
	if p.side == coflow.Egress { // The floor's bytes must not pass for those of a grant that was taken back.
		l.traced.granted = min(l.traced.granted, max(l.Limits[lane.Send]-l.Moved, 0))
	}
}

// whileLent is the latest time, up to some other, at which the kernel could grant. This agent may have been paused since.
func (p *lanePort) whileLent(at coflow.Time) coflow.Time { return min(at, p.book.lentUntil) }

func (p *lanePort) traceGrants(f *flow, grants []lane.Dated) {
	for _, d := range grants {
		p.traceGrant(d.At, f, d.Bytes)
	}
}

func (p *lanePort) traceGrant(at coflow.Time, f *flow, n coflow.Bytes) {
	if t := &f.lane.traced; n > 0 {
		t.granted, t.latest = t.granted+n, max(t.latest, at)
		p.traceBytes(at, trace.Granted, f, 0, n)
	}
}

func (p *lanePort) traceMove(at coflow.Time, kind trace.Kind, f *flow, offset, n coflow.Bytes) {
	if t := &f.lane.traced; n > 0 {
		t.granted, t.latest = t.granted-n, max(t.latest, at)
		p.traceBytes(t.latest, kind, f, offset, n)
	}
}
