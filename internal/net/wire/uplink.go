package wire

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A PathDelay says for how long one sender's messages typically queue on their way to the reporting host.
type PathDelay struct {
	From  coflow.Host
	Delay time.Duration
}

// CongestedDelay is the least PathDelay that shows a bottleneck. It is less than the lowest queue tolerates when it yields.
const CongestedDelay = 400 * time.Microsecond

// A Crossing says that a tenant has backlogged flows between a host and others outside its rack.
type Crossing struct {
	Tenant coflow.Tenant
	Flows  [2]uint32      // by side, those that surely count when the slice of the rack's port is divided
	Moved  [2]coflow.Rate // by side, how fast its bytes have lately crossed
}

// An UplinkShare has a tenant's terms on the rack's ports. PerFlow is the most that the slice need give each such flow.
type UplinkShare struct {
	Tenant  coflow.Tenant
	PerFlow [2]coflow.Rate // by side, as are the others
	Cap     [2]coflow.Rate // the host's part of the tenant's cap, or 0
	Behind  [2]bool        // The tenant is well behind its weighted share.
}

// Shares returns what one of the tenant's flows gets of a slice, by side. Weights are those of the tenants that have Flows.
func (c Crossing) Shares(slice coflow.Rate, weight float64, weights [2]float64) (perFlow [2]coflow.Rate) {
	for side, flows := range c.Flows {
		if flows == 0 {
			flows, weights[side] = 1, weights[side]+weight
		}
		perFlow[side] = slice * coflow.Rate(weight/weights[side]/float64(flows))
	}
	return perFlow
}

func (d *PathDelay) walk(f *fields) {
	integer(f, 1, &d.From)
	integer(f, 2, &d.Delay)
}

func (c *Crossing) walk(f *fields) {
	integer(f, 1, &c.Tenant)
	integer(f, 2, &c.Flows[coflow.Egress])
	integer(f, 3, &c.Flows[coflow.Ingress])
	double(f, 4, &c.Moved[coflow.Egress])
	double(f, 5, &c.Moved[coflow.Ingress])
}

func (s *UplinkShare) walk(f *fields) {
	integer(f, 1, &s.Tenant)
	double(f, 2, &s.PerFlow[coflow.Egress])
	double(f, 3, &s.PerFlow[coflow.Ingress])
	double(f, 4, &s.Cap[coflow.Egress])
	double(f, 5, &s.Cap[coflow.Ingress])
	boolean(f, 6, &s.Behind[coflow.Egress])
	boolean(f, 7, &s.Behind[coflow.Ingress])
}
