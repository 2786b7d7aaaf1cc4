package coflow

// firstStanding is far above any ID that the registry will reach.
const firstStanding ID = 1 << 62

// standingService is a petabyte, which is past the last threshold at any scale.
const standingService Bytes = 1e15

// StandingTicket is the ticket of a tenant's standing coflow, which carries its tunnels while no coflow can be
// registered. That coflow is known only to the hosts on which it is in use, and never ends. It starts in the lowest
// queue, so a tenant gains nothing by using it to avoid admission or the leader's count.
func StandingTicket(tenant Tenant, weight float64) Ticket {
	return Ticket{Coflow: firstStanding + ID(tenant), Tenant: tenant, Weight: weight, Inherited: standingService}
}

// Standing reports whether the ID is that of a tenant's standing coflow, or of an inferred one.
func (id ID) Standing() bool { return id >= firstStanding }
