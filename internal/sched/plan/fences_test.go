package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// VB7.
func TestEveryLeaseFencesAnAskedHostUntilOneHasArrived(t *testing.T) {
	for name, hosts := range map[string][]coflow.Host{"an entrance": {0}, "a bystander": nil, "any host": {1, coflow.AnyHost}} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.beat(time.Second, 0, 1, 2)
			before := l.leases[0]
			l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Hosts: hosts, Flows: coflow.FirstFlows(1)})
			for range 3 {
				l.leases[0] = before // The last one is lost.
				l.report(0, wire.Report{})
				if got := l.leases[0].Fenced; !slices.Equal(got, []coflow.ID{1}) {
					t.Fatalf("the lease fences %v", got)
				}
			}
			l.report(0, wire.Report{})
			if got := l.leases[0].Fenced; len(got) > 0 {
				t.Errorf("leases still fence %v", got)
			}
		})
	}
}

func TestASilentHostsFencesEndWithTheirCoflows(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true})
	l.pass(Period)
	l.End(1, coflow.Cancelled)
	l.pass(2 * housekeepingPeriod)
	if n := len(l.hosts[0].fences); n > 0 {
		t.Errorf("%d are left", n)
	}
}
