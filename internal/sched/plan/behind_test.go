package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAHostAnswersNoSealOfATenantWhoseOrdersWait(t *testing.T) {
	for behind, want := range map[coflow.Tenant]coflow.State{0: coflow.Active, 7: coflow.Complete} {
		l := newTerm(t, Progress{})
		l.beat(time.Second, 0, 1, 2)
		l.Seal(l.now, 1, ofHost0)
		for range 30 {
			l.report(0, wire.Report{Behind: []coflow.Tenant{behind}})
			l.pass(100 * time.Millisecond)
		}
		l.want(want, "")
		if want == coflow.Active {
			l.seq[0]++ // The report that held the coflow open is lost.
			l.beat(time.Second, 0)
			l.want(coflow.Active, "")
			l = l.failOver()
			l.Seal(l.now, 1, ofHost0)
			l.beat(5*time.Second, 1, 2)
			l.want(coflow.Active, "") // No checkpoint has excused the host.
			l.beat(time.Second, 0)
			l.want(coflow.Complete, "")
		}
	}
}

func TestASealWaitsForTheSearchesThatBeganBeforeItsLease(t *testing.T) {
	l := newTerm(t, Progress{})
	l.beat(time.Second, 0, 1, 2)
	l.Seal(l.now, 1, ofHost0)
	search := func(unsearched func() wire.Fence) {
		for range 30 {
			l.report(0, wire.Report{Unsearched: unsearched()})
			l.pass(100 * time.Millisecond)
		}
	}
	next := func() wire.Fence { return l.fence(l.hosts[0].leases + 1) }
	first := next()
	search(func() wire.Fence { return first })
	l.want(coflow.Active, "")
	search(next) // There is always a search, but each one ends.
	l.want(coflow.Complete, "")
}
