package plan

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// maxSpared bounds the tenants for which the leader keeps a host's records apart. With more, none is spared.
const maxSpared = 1 << 10

// spared are the records of each tenant on a host that has lost those of only some. One key is wire.OtherTenants.
type spared map[coflow.Tenant]records

// of returns a tenant's records, which are at least as good as those of the whole host.
func (s spared) of(tenant coflow.Tenant, host records) records {
	own, listed := s[tenant]
	if !listed {
		own, listed = s[wire.OtherTenants]
	}
	if listed {
		host.begin = min(host.begin, own.begin)
		host.coverFrom(own.from)
	}
	return host
}

// recordsCover reports whether the host's agent, and each earlier one of this term, would know of the coflow's connections.
func (h *host) recordsCover(c *activeCoflow) bool {
	tenant := c.ticket.Tenant
	return h.spared.of(tenant, h.records).cover(c) && h.formerSpared.of(tenant, h.formerRecords).cover(c)
}

// retireSpared comes before the host's records are merged into its former ones, and does the same for each tenant.
func (h *host) retireSpared() {
	var worst spared
	if n := len(h.spared) + len(h.formerSpared); n > 0 && n <= 2*maxSpared {
		worst = spared{}
		for _, listed := range []spared{h.spared, h.formerSpared} {
			for tenant := range listed {
				worst[tenant] = h.formerSpared.of(tenant, h.formerRecords).worse(h.spared.of(tenant, h.records))
			}
		}
	}
	h.spared, h.formerSpared = nil, worst
}

// noteSpared takes in a list that stays the same while an agent runs. As in noteRecords, the oldest word counts.
func (h *host) noteSpared(now coflow.Time, heard []wire.TenantRecords) {
	if len(heard) == 0 || len(heard) > maxSpared {
		h.spared = nil
		return
	}
	all := make(spared, len(heard))
	for _, t := range heard {
		r := records{now - t.Age + Drift(t.Age), t.From}
		if earlier, known := h.spared[t.Tenant]; known {
			r.begin = min(r.begin, earlier.begin)
		}
		all[t.Tenant] = r
	}
	h.spared = all
}
