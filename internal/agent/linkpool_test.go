package agent

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestLinksAreReviewedOnlyOnceOneHasComeOrGone(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2)
	b.agents[0].Close()
	a := must(Start(b.nodes[0], Options{}))
	b.agents[0] = a
	var first *link
	b.eventually("a link was warm, and no review was due", func() (isQuiet bool) {
		a.WithLock(func() {
			first = a.links.get(coflow.Egress, 1)
			isQuiet = first.isUp() && a.links.reviewAt > a.now+maintainPeriod
			if isQuiet {
				a.links.reviewAt, first.usedAt = coflow.Never, 0
			}
		})
		return isQuiet
	})
	time.Sleep(2 * maintainPeriod)
	a.WithLock(func() {
		if a.links.reviewAt == coflow.Never && first.usedAt != 0 {
			t.Error("the link was looked at, though nothing had changed")
		}
		a.links.reviewAt = coflow.Never
		a.links.drop(first, errLinkIdle)
	})
	b.eventually("the link was warm again", func() (isUp bool) {
		a.WithLock(func() { isUp = a.links.get(coflow.Egress, 1).isUp() })
		return isUp
	})
}
