package policy

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Tenants says where each tenant stands among the departments. It never changes, and nil knows of no tenant.
type Tenants struct {
	entries []coflow.TenantEntry
	terms   map[coflow.Tenant]TenantTerms
}

// TenantTerms are what the operator has set for one tenant, beyond its weight. One that is no team is its own department,
// and its bounds are that department's.
type TenantTerms struct {
	Team       coflow.Bounds
	Department coflow.TenantEntry // Its Weight is 0 for a tenant that is not known.
}

// NewTenants indexes a directory's tenants.
func NewTenants(entries []coflow.TenantEntry) *Tenants {
	byName := make(map[string]coflow.TenantEntry, len(entries))
	for _, e := range entries {
		byName[e.Name] = e
	}
	all := &Tenants{entries: slices.Clone(entries), terms: make(map[coflow.Tenant]TenantTerms, len(entries))}
	for _, e := range entries {
		terms := TenantTerms{Department: e}
		name, isTeam := coflow.DepartmentOf(e.Name)
		if department, known := byName[name]; isTeam && known {
			terms = TenantTerms{Team: e.Bounds, Department: department}
		}
		all.terms[e.Tenant] = terms
	}
	return all
}

// Are reports whether NewTenants would give the same for these entries.
func (all *Tenants) Are(entries []coflow.TenantEntry) bool {
	return all != nil && slices.Equal(all.entries, entries)
}

// Of returns a tenant's terms.
func (all *Tenants) Of(id coflow.Tenant) TenantTerms {
	if all != nil {
		if terms, known := all.terms[id]; known {
			return terms
		}
	}
	return TenantTerms{Department: coflow.TenantEntry{Tenant: id}}
}

// Entries returns the directory's tenants, which the caller must not change.
func (all *Tenants) Entries() []coflow.TenantEntry {
	if all == nil {
		return nil
	}
	return all.entries
}

// LowerCap returns the lower of two caps, each of which is 0 for none.
func LowerCap(a, b coflow.Rate) coflow.Rate { return min(cmp.Or(a, b), cmp.Or(b, a)) }
