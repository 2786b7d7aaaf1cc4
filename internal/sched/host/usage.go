package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// No leader counts a standing or an inferred coflow. So their receivers tell it what each application has had since
// they last did. They never repeat that, since too little is a better error than too much.

const (
	// Beyond maxUsed applications, only tenants are told apart.
	maxUsed = 256
	// standingApplication is what the bytes of a tenant's standing coflow count as.
	standingApplication = "(standing)"
)

// noteUsage follows a review of a coflow that no leader counts.
func (h *Host) noteUsage(c *hostCoflow) {
	if c.untold == 0 {
		return
	}
	used := wire.Used{Tenant: c.ticket.Tenant, Application: standingApplication}
	if c.id.Inferred() {
		used.Application = c.source.Application
	}
	isSame := func(u wire.Used) bool { return u.Tenant == used.Tenant && u.Application == used.Application }
	if len(h.used) >= maxUsed && !slices.ContainsFunc(h.used, isSame) {
		used.Application = ""
	}
	i := slices.IndexFunc(h.used, isSame)
	if i < 0 {
		i = len(h.used)
		h.used = append(h.used, used)
	}
	h.used[i].Bytes += c.untold
	c.untold = 0
}

// takeUsage keeps the bytes back while the host has no lease.
func (h *Host) takeUsage() (used []wire.Used) {
	if h.Leased() {
		used, h.used = h.used, nil
	}
	return used
}
