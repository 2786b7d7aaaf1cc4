package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Host 1 leaves after all of the coflows have begun, so each count waits for it.
func TestTheOldestLateCountsAreCutShortAndTheirHostsAreToldSo(t *testing.T) {
	l := newTerm(t, Progress{})
	l.config.tenantMemory = lateShare * shards * 10 * lateCountSize
	for id := coflow.ID(2); id < 1000; id++ {
		l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: id}, Turnover: 3})
	}
	l.report(2, delivered(0, 2))
	l.completeAtOnce()
	l.beat(2*absentAfter, 0, 2)
	for id := coflow.ID(2); id < 1000; id++ {
		l.End(id, coflow.Complete)
	}
	l.beat(2*finalCountPatience, 0, 2)
	if kept := len(l.coflowShardOf(1).finalCounts.byID); kept == 0 || kept > 10 {
		t.Errorf("a shard keeps %d counts", kept)
	}
	if !l.saved.Settled || !l.saved.Outrun {
		t.Errorf("the log has %+v of the oldest", l.saved)
	}
	l.report(1, moved(1, 1, 40, 0))
	if told := l.leases[1].Ended; len(told) != 1 || told[0].Counting != wire.CutShort {
		t.Errorf("its receiver is told %+v", told)
	}
	l.beat(time.Second, 0, 1, 2)
	l.wantFinalCount(flowSize, lowerBound)
}
