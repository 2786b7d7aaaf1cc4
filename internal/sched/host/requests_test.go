package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// newCappedNet has two hosts, and caps tenant 0 at a part of each port.
func newCappedNet(t *testing.T, part float64) *laneNet {
	s := newLaneNet(t, 2)
	for _, h := range s.hosts {
		h.LearnTenants(s.now, wire.SetupVersion{Revision: 1}, []coflow.TenantEntry{{Name: "t", Weight: 1, Bounds: coflow.Bounds{Cap: coflow.PortRate{Part: part}}}})
	}
	return s
}

// Requests go as probes, and those pass a cap. These come faster than the cap, but within what requests may take of a port.
func TestRequestsKeepToTheirTenantsCap(t *testing.T) {
	for name, ticket := range map[string]coflow.Ticket{"large": large(1), "small": ticket, "unclaimed": coflow.StandingTicket(0, 1)} {
		for _, c := range []struct {
			part  float64
			lanes int
			gap   time.Duration
		}{{0.002, 1, 4 * ms}, {0.005, 1, 4 * ms}, {0.005, 60, 250 * ms}} {
			s := newCappedNet(t, c.part)
			for range c.lanes {
				s.connect(ticket, 0, 1, 0)
			}
			for second := range 2 {
				var moved coflow.Bytes
				for range time.Second / c.gap {
					for _, l := range s.lanes {
						if l.Moved == l.Ready {
							l.Ready += longestRequest
						}
					}
					moved += s.carry(c.gap, 1)
				}
				if times := float64(moved) / float64(port.Over(time.Second)) / c.part; times < 0.9 || times > 1.05 {
					t.Errorf("%s, %+v: in second %d the tenant has sent %.2f times its cap", name, c, second, times)
				}
			}
		}
	}
}

func TestARequestPassesItsTenantsLargeCoflowsAtTheirCap(t *testing.T) {
	s := newCappedNet(t, 0.1)
	s.connect(large(1), 0, 1, coflow.GB)
	l := s.connect(large(2), 0, 1, 0)
	s.carry(100*ms, 1)
	for range 20 {
		l.Ready += longestRequest
		s.carry(2*ms, 1)
		if l.Moved < l.Ready {
			t.Fatalf("at %v a request waits", s.now)
		}
		s.carry(5*ms, 1)
	}
}
