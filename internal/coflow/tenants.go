package coflow

// An operator says who matters by giving each tenant a weight, and perhaps a minimum and a cap on every port. A tenant named
// "d/t" is a team of the department d, which is a tenant too. This file has those terms, and the check that they fit together.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A PortRate is a rate on each port: a fixed one, or a part of that port's capacity. At most one field is set, and the zero value is none.
type PortRate struct {
	Rate Rate    `json:"rate,omitempty"`
	Part float64 `json:"part,omitempty"`
}

// Of returns the rate on a port of some capacity.
func (p PortRate) Of(capacity Rate) Rate { return p.Rate + capacity*Rate(p.Part) }

// IsSet reports whether it is not none.
func (p PortRate) IsSet() bool { return p != PortRate{} }

func (p PortRate) valid() bool {
	return p.Rate == 0 && (p.Part == 0 || p.Part >= 0.001 && p.Part <= 1) || p.Part == 0 && p.Rate >= Mbps/100 && p.Rate <= 1e7*Mbps
}

// Bounds are the least that a backlogged tenant is promised on each port, and the most that it may have.
type Bounds struct {
	Min PortRate `json:"min,omitzero"`
	Cap PortRate `json:"cap,omitzero"`
}

// Validate checks each of the two by itself.
func (b Bounds) Validate() error {
	if !b.Min.valid() || !b.Cap.valid() {
		return errors.New("a minimum or a cap is a rate from 10Kbps to 10Tbps, a part of a port from 0.1% to 100%, or 0 for none")
	}
	return nil
}

// A TenantEntry is all that a host must know of a tenant.
type TenantEntry struct {
	Tenant Tenant
	Name   string
	Weight float64
	Bounds
}

// DepartmentOf returns the name of a team's department.
func DepartmentOf(tenant string) (name string, isTeam bool) {
	name, _, isTeam = strings.Cut(tenant, "/")
	return name, isTeam
}

// CheckDepartments refuses a team whose department is not among the tenants.
func CheckDepartments(tenants []TenantEntry) error {
	names := make(map[string]bool, len(tenants))
	for _, t := range tenants {
		names[t.Name] = true
	}
	for _, t := range tenants {
		if department, _ := DepartmentOf(t.Name); !names[department] {
			return fmt.Errorf("team %q needs its department, the tenant %q", t.Name, department)
		}
	}
	return nil
}

// RoomForMinimums is the part of a port that all minimums together may take. The slice needs the rest, with a margin.
func (s Settings) RoomForMinimums() float64 { return 0.9 - s.Slice }

// A misfit is one way in which minimums cannot be kept on a port.
type misfit struct {
	where  misfitKey
	excess Rate
	err    error
}

type misfitKey struct {
	tenant  string // or none, for the sum of all
	overCap bool
}

// CheckBounds says why the tenants' minimums cannot all be kept on a port of some capacity, if they cannot. A department
// with no minimum of its own has the sum of its teams'.
func (s Settings) CheckBounds(tenants []TenantEntry, capacity Rate) error {
	return s.CheckNewBounds(tenants, s, nil, capacity)
}

// CheckNewBounds is CheckBounds for a change, which is refused only for what it makes worse. The old bounds may have
// stopped fitting when a slow host joined.
func (s Settings) CheckNewBounds(tenants []TenantEntry, old Settings, oldTenants []TenantEntry, capacity Rate) error {
	excessBefore := map[misfitKey]Rate{}
	for _, m := range old.misfits(oldTenants, capacity) {
		excessBefore[m.where] = m.excess
	}
	for _, m := range s.misfits(tenants, capacity) {
		if m.excess > excessBefore[m.where]*rounding {
			return m.err
		}
	}
	return nil
}

const rounding = 1 + 1e-9

func (s Settings) misfits(tenants []TenantEntry, capacity Rate) (all []misfit) {
	percent := func(r Rate) string {
		return fmt.Sprintf("%.4g%% of a port of %.6g Mbps", 100*r/capacity, capacity/Mbps)
	}
	ofTeams := map[string]Rate{}
	for _, t := range tenants {
		if department, isTeam := DepartmentOf(t.Name); isTeam {
			ofTeams[department] += t.Min.Of(capacity)
		}
	}
	var sum Rate
	for _, t := range tenants {
		least, teams := t.Min.Of(capacity), ofTeams[t.Name]
		if t.Min.IsSet() && teams > least*rounding {
			all = append(all, misfit{misfitKey{t.Name, false}, teams - least,
				fmt.Errorf("the minimums of the teams of %q add up to %s, which is more than its own: raise that, or lower theirs", t.Name, percent(teams))})
		}
		least = max(least, teams)
		if t.Cap.IsSet() && least > t.Cap.Of(capacity)*rounding {
			all = append(all, misfit{misfitKey{t.Name, true}, least - t.Cap.Of(capacity),
				fmt.Errorf("tenant %q is promised %s, which is more than its cap: raise that, or lower the minimum", t.Name, percent(least))})
		}
		if _, isTeam := DepartmentOf(t.Name); !isTeam {
			sum += least
		}
	}
	if room := s.RoomForMinimums(); sum > capacity*Rate(room*rounding) {
		all = append(all, misfit{misfitKey{}, sum - capacity*Rate(room),
			fmt.Errorf("the minimums add up to %s, and the slice leaves room for %.4g%%: lower some of them", percent(sum), 100*room)})
	}
	return all
}

// An Urgency orders a coflow among the large ones of its own tenant, and gains nothing against another's.
type Urgency uint8

// The urgencies.
const (
	Normal Urgency = iota
	Urgent
	Background
	Urgencies
)

var urgencyNames = [Urgencies]string{"normal", "urgent", "background"}

func (u Urgency) String() string {
	if u >= Urgencies {
		return fmt.Sprintf("urgency(%d)", uint8(u))
	}
	return urgencyNames[u]
}

// Name is String, but empty for Normal, as the APIs have it.
func (u Urgency) Name() string {
	if u == Normal {
		return ""
	}
	return u.String()
}

// ParseUrgency is the inverse of String, and takes an empty name for Normal.
func ParseUrgency(name string) (Urgency, error) {
	i := slices.Index(urgencyNames[:], cmp.Or(name, Normal.String()))
	if i < 0 {
		return 0, fmt.Errorf("unknown urgency %.40q: use urgent, normal or background", name)
	}
	return Urgency(i), nil
}

// Place is 0 for the most urgent, and 2 for the least.
func (u Urgency) Place() int {
	switch u {
	case Urgent:
		return 0
	case Background:
		return 2
	}
	return 1
}
