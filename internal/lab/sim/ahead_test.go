//go:build !race

package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A query goes from host 1 to host 0. One tenant's smaller coflows delay it, and another's giant only takes the room that this
// leaves on its other port. The truth is by how much sooner the query ends without the first.
func TestHostsBlameTheTenantThatWasReallyAhead(t *testing.T) {
	t.Parallel()
	const querying, delaying, filling = 0, 1, 2
	type way struct{ from, to coflow.Host }
	for place, ways := range map[string][2]way{"sender": {{1, 2}, {3, 0}}, "receiver": {{2, 0}, {1, 3}}} {
		for _, transports := range []Transports{Streams, InPlace} {
			t.Run(fmt.Sprint("at its ", place, ", ", transports), func(t *testing.T) {
				t.Parallel()
				one := func(tenant int, w way, at, length time.Duration) workload.Coflow {
					flows := []workload.Flow{{Src: w.from, Dst: w.to, Bytes: termsLink.Over(length)}}
					return workload.Coflow{ID: fmt.Sprint(tenant, at), Tenant: tenant, At: at, Flows: flows}
				}
				coflows := []workload.Coflow{one(filling, ways[1], 0, 8*time.Second), one(querying, way{1, 0}, 3*time.Second, 400*time.Millisecond)}
				undisturbed := slices.Clone(coflows)
				for at := 3 * time.Second; at < 5*time.Second; at += 12 * time.Millisecond {
					coflows = append(coflows, one(delaying, ways[0], at, 8*time.Millisecond))
				}
				run := func(coflows []workload.Coflow) (took time.Duration, blamed [3][2]time.Duration) {
					c := inPlace(4, termsLink, coflows...)
					c.Transports = transports
					c.Workload.Tenants = []workload.Tenant{{Name: "querying", Weight: 1}, {Name: "delaying", Weight: 20}, {Name: "filling", Weight: 0.1}}
					var mu sync.Mutex
					c.onReport = func(r *wire.Report) {
						mu.Lock()
						defer mu.Unlock()
						for _, w := range r.Waits {
							isQuery := func(row wire.HostCoflow) bool {
								return row.Coflow == w.Coflow && row.Ports[coflow.Egress].Bytes+row.Ports[coflow.Ingress].Bytes == coflows[1].Flows[0].Bytes
							}
							if slices.ContainsFunc(r.LastRows, isQuery) {
								blamed[w.Tenant][r.Host] += w.Time
							}
						}
					}
					return play(t, c).Outcomes[1].CCT, blamed
				}
				alone, _ := run(undisturbed)
				took, blamed := run(coflows)
				delay, at := took-alone, map[string]int{"sender": 1, "receiver": 0}[place]
				t.Logf("it was delayed by %v; by tenant and host, the blame is %v", delay, blamed)
				if got := blamed[delaying][at]; delay < alone || got < delay/2 || got > delay*12/10 {
					t.Errorf("the tenant that delayed it by %v is blamed for %v", delay, got)
				}
				if got := blamed[filling][1-at]; got > delay/4 {
					t.Errorf("the tenant that took only what it left is blamed for %v of %v", got, delay)
				}
			})
		}
	}
}
