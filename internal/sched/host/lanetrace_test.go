package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A steadyLane has sent a millisecond of its port in each since it was made, and remembers the last few.
type steadyLane struct {
	testLaneEnd
	from coflow.Time
	rate coflow.Rate
}

func (l steadyLane) Departures(now coflow.Time) (latest []lane.Departure) {
	for at := max(l.from, now-lane.Memory) + time.Millisecond; at <= now; at += time.Millisecond {
		latest = append(latest, lane.Departure{At: at, Moved: l.rate.Over(at - l.from)})
	}
	return latest
}

type bytesByKind map[trace.Kind]coflow.Bytes

func (b bytesByKind) Trace(e *trace.Event) { b[e.Kind] += e.Bytes }

func TestBytesWhoseDeparturesAreForgottenAreNotDated(t *testing.T) {
	for late, undated := range map[time.Duration]time.Duration{lane.Memory: 0, lane.Memory + 20*time.Millisecond: 21 * time.Millisecond} {
		s := newLaneNet(t, 2)
		l := s.connect(large(1), 0, 1, coflow.GB)
		p, traced := &s.hosts[0].Sender.sched.lanes, bytesByKind{}
		p.config.Trace, p.book.lentAt, p.book.lentUntil = traced, s.now, s.now+lendFor
		rate := p.terms.GateCapacity()
		l.out.lane.Lane = steadyLane{testLaneEnd{l, coflow.Egress}, s.now, rate}
		l.Moved, l.Spent = rate.Over(late), rate.Over(late)
		p.look(s.now+late, &l.out.flow)
		if traced[trace.SentEarlier] != rate.Over(undated) || traced[trace.Sent]+traced[trace.SentEarlier] != l.Moved {
			t.Errorf("after %v, %d bytes are dated and %d are not; want %d of %d undated", late, traced[trace.Sent], traced[trace.SentEarlier], rate.Over(undated), l.Moved)
		}
	}
}
