package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Spared are RecordsBegin and RecordsFrom for one tenant, whose records may go further back than those of the whole host.
// The tenant may be wire.OtherTenants.
type Spared struct {
	Tenant coflow.Tenant
	Begin  coflow.Time
	From   coflow.ID
}

// DoubtTenants says that some tenants may have had connections which are on no record. The host's records then begin now,
// and the other tenants are spared. With wire.OtherTenants in the list, none is.
func (h *Host) DoubtTenants(now coflow.Time, tenants []coflow.Tenant) {
	spared := slices.Clone(h.spared)
	if len(spared) == 0 {
		spared = []Spared{{Tenant: wire.OtherTenants, Begin: h.recordsBegin}}
	}
	for i, s := range spared {
		if s.From == 0 { // It had not been dated when the host's records last began anew.
			spared[i].From = h.recordsFrom
		}
	}
	h.recordsBegin, h.recordsFrom = now-1, 0
	spared = slices.DeleteFunc(spared, func(s Spared) bool { return slices.Contains(tenants, s.Tenant) })
	for _, t := range tenants {
		spared = append(spared, Spared{Tenant: t, Begin: h.recordsBegin})
	}
	h.spared = spared
	if slices.Contains(tenants, wire.OtherTenants) {
		h.spared = nil
	}
}

// Spared returns what the ledger must keep together with RecordsBegin.
func (h *Host) Spared() []Spared { return h.spared }

// RestoreSpared takes that from a ledger which is whole.
func (h *Host) RestoreSpared(spared []Spared) { h.spared = spared }

func (h *Host) reportSpared(now coflow.Time) (all []wire.TenantRecords) {
	for _, s := range h.spared {
		all = append(all, wire.TenantRecords{Tenant: s.Tenant, Age: now - s.Begin, From: s.From})
	}
	return all
}
