package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// C150
func TestARebootedHostsQuotaGivesWayToAQueuedCoflow(t *testing.T) {
	r := newCluster(t, Limits{TenantActive: 16}, 1, 1, 1)
	apply(t, r, 0, Starts{{Incarnation: 1}})
	lost, bystander := delegate(t, r, Quota{Slots: 4}), delegate(t, r, Quota{Tenant: 1, Slots: 4})
	for i := range 16 {
		apply(t, r, 0, Register{Name: fmt.Sprint("c", i)})
	}
	ages, now := QuotaAges{}, coflow.Time(0)
	isFencedAfter := func(span time.Duration, leased bool) bool {
		for end := now + span; now <= end; now += time.Second {
			ages.EndInherited(r, now, func(coflow.Host) bool { return leased })
			for _, fence := range ages.Overdue(r, now) {
				apply(t, r, 0, fence)
			}
		}
		return !r.Expects(lost.First)
	}
	if isFencedAfter(2*time.Minute, true) {
		t.Fatal("its own agent still runs")
	}
	apply(t, r, 0, Starts{{Incarnation: 2}})
	if isFencedAfter(2*time.Minute, false) || isFencedAfter(59*time.Second, true) {
		t.Fatal("the next agent may still admit from it, or hand its tickets over")
	}
	if !isFencedAfter(time.Second, true) || r.CountsOf(0).Active != 16 || !r.Expects(bystander.First) {
		t.Errorf("the tenant has %+v, and the quotas are %+v", r.CountsOf(0), r.quotas)
	}
}
