package wire

import "github.com/shufflefair/shufflefair/internal/coflow"

// A Crossing says that a tenant has backlogged flows between a host and others outside its rack.
type Crossing struct {
	Tenant coflow.Tenant
	Flows  [2]uint32 // by side, those that surely count when the slice of the rack's port is divided
}

// An UplinkShare is the most that the slice need give each such flow of a tenant.
type UplinkShare struct {
	Tenant  coflow.Tenant
	PerFlow [2]coflow.Rate // by side
}

func (c *Crossing) walk(f *fields) {
	integer(f, 1, &c.Tenant)
	integer(f, 2, &c.Flows[coflow.Egress])
	integer(f, 3, &c.Flows[coflow.Ingress])
}

func (s *UplinkShare) walk(f *fields) {
	integer(f, 1, &s.Tenant)
	double(f, 2, &s.PerFlow[coflow.Egress])
	double(f, 3, &s.PerFlow[coflow.Ingress])
}
