package registry

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// maxFormerPayers is a hundred times the tenants of the largest cluster. Beyond it the oldest are forgotten.
const maxFormerPayers = 4096

// A formerPayer is a tenant that has been removed. A host may tell its last bytes at any later time, and they join its rows.
type formerPayer struct {
	tenant coflow.Tenant
	name   string // of its rows
}

// noteFormerPayers comes before a change takes effect. It makes the list anew, since snapshots share it.
func (r *Registry) noteFormerPayers(c Configure) {
	if len(c.RemoveTenants)+len(c.Tenants) == 0 {
		return
	}
	all := slices.Clone(r.formerPayers)
	for _, id := range c.RemoveTenants {
		if t, known := r.setup.Tenant(id); known {
			all = append(all, formerPayer{id, t.Name})
		}
	}
	for i, p := range all {
		if slices.ContainsFunc(c.Tenants, func(t Tenant) bool { return t.Name == p.name && t.ID != p.tenant }) {
			all[i].name += ofFormer // Its rows move there.
		}
	}
	r.formerPayers = all[max(len(all)-maxFormerPayers, 0):]
}

// payer returns the name of a tenant's rows, or else the empty one.
func (r *Registry) payer(id coflow.Tenant) string {
	if t, known := r.setup.Tenant(id); known {
		return t.Name
	}
	for _, p := range slices.Backward(r.formerPayers) {
		if p.tenant == id {
			return p.name
		}
	}
	return ""
}

func encodeFormerPayer(p formerPayer) *storev1.FormerPayer {
	return &storev1.FormerPayer{Tenant: uint32(p.tenant), Name: p.name}
}

func decodeFormerPayer(p *storev1.FormerPayer) formerPayer {
	return formerPayer{coflow.Tenant(p.Tenant), p.Name}
}
