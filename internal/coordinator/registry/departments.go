package registry

import "github.com/shufflefair/shufflefair/internal/coflow"

// DepartmentOf returns a team's department, and whether the tenant is a team.
func (s *Setup) DepartmentOf(t Tenant) (Tenant, bool) {
	if name, isTeam := coflow.DepartmentOf(t.Name); isTeam {
		return s.TenantNamed(name)
	}
	return Tenant{}, false
}
