package registry

import (
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Chronicler hears from inside Apply of each ending, and of each later change of an ended coflow's count or name. The registry may
// forget the coflow in that same entry. At the ending, was is unfinished. The count may rise further unless it is settled.
type Chronicler func(was, is Coflow, isSettled bool)

// Chronicle replaces the last chronicler; nil leaves none.
func (r *Registry) Chronicle(c Chronicler) { r.chronicler = c }

func (r *Registry) chronicle(was, is Coflow, isSettled bool) {
	if r.chronicler != nil {
		r.chronicler(was, is, isSettled)
	}
}

// TenantName also knows the tenants that have lately been removed.
func (r *Registry) TenantName(id coflow.Tenant) string {
	return strings.TrimSuffix(r.payer(id), ofFormer)
}
