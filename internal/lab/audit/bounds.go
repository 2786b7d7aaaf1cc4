package audit

// A minimum is checked as tenant_share is, with another share on each port: the tenant's own minimum, and its part by weight of what
// all the teams' leave of its department's. It is not owed while a host that deals the port may have no lease.
// A tenant with a cap is owed no more than that, under either promise.

import (
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// capTolerance is how much of a cap a tenant may fail to get.
const capTolerance = 0.05

// A promise says what tenants are owed on a port. Each gets its own rate, and a part of the shared one by the weights of the backlogged.
type promise struct {
	name   string
	covers func(tenant int) bool
	on     func(port int) (hosts []coflow.Host, shared timeline)
	own    func(tenant, port int) timeline
	weigh  func(hosts []coflow.Host, tenant int, choose func([]float64) float64) timeline
}

var nothing = timeline{{always, 0}}

func (m *merge) slicePromise() promise {
	return promise{
		name: "share", covers: func(int) bool { return true }, on: m.sliceOn, weigh: m.weightOn,
		own: func(int, int) timeline { return nothing },
	}
}

func (m *merge) departmentOf(tenant int) string {
	name, _ := coflow.DepartmentOf(m.tenants[tenant])
	return name
}

// teamWeightOn counts a department's own coflows as a team of weight 1.
func (m *merge) teamWeightOn(hosts []coflow.Host, tenant int, choose func([]float64) float64) timeline {
	if m.departmentOf(tenant) == m.tenants[tenant] {
		return timeline{{always, 1}}
	}
	return m.weightOn(hosts, tenant, choose)
}

// minimumPromises returns one for each department in which anyone has a minimum.
func (m *merge) minimumPromises() (all []promise) {
	var departments []string
	for tenant, name := range m.tenants {
		if department := m.departmentOf(tenant); m.run.Bounds[name].Min.IsSet() && !slices.Contains(departments, department) {
			departments = append(departments, department)
			all = append(all, m.minimumPromise(department))
		}
	}
	return all
}

func (m *merge) minimumPromise(department string) promise {
	covers := func(tenant int) bool { return m.departmentOf(tenant) == department }
	teams := func(tenant int, capacity coflow.Rate) coflow.Rate {
		if name := m.tenants[tenant]; name != department && covers(tenant) {
			return m.run.Bounds[name].Min.Of(capacity)
		}
		return 0
	}
	return promise{
		name: "minimum", covers: covers, weigh: m.teamWeightOn,
		on: func(port int) ([]coflow.Host, timeline) {
			hosts, _ := m.capacityOf(port)
			return hosts, m.whileLeased(port, func(capacity coflow.Rate) coflow.Rate {
				rest := m.run.Bounds[department].Min.Of(capacity)
				for tenant := range m.tenants {
					rest -= teams(tenant, capacity)
				}
				return max(rest, 0)
			})
		},
		own: func(tenant, port int) timeline {
			return m.whileLeased(port, func(capacity coflow.Rate) coflow.Rate { return teams(tenant, capacity) })
		},
	}
}

// whileLeased follows a rate that depends on a port's capacity, and is 0 while one of its hosts may be at the floor.
func (m *merge) whileLeased(port int, rate func(capacity coflow.Rate) coflow.Rate) timeline {
	hosts, capacity := m.capacityOf(port)
	var outages []span
	for _, h := range hosts {
		outages = append(outages, m.outOfContact(&flow{src: h, dst: h})...)
	}
	leased := timeline{{always, 1}}
	for _, apart := range union(outages) {
		leased = leased.times(timeline{{always, 1}, {apart.from, 0}, {apart.to, 1}})
	}
	return capacity.with(leased, func(capacity, leased float64) float64 { return leased * float64(rate(coflow.Rate(capacity))) })
}

// mostOwed follows what a tenant's cap, and its part of its department's, leave of any promise on a port.
func (m *merge) mostOwed(tenant, port int) timeline {
	own, department := m.run.Bounds[m.tenants[tenant]].Cap, m.run.Bounds[m.departmentOf(tenant)].Cap
	if !own.IsSet() && !department.IsSet() {
		return timeline{{always, math.Inf(1)}}
	}
	hosts, capacity := m.capacityOf(port)
	weights := 0.0
	for other := range m.tenants {
		if m.departmentOf(other) == m.departmentOf(tenant) {
			weights += m.teamWeightOn(hosts, other, slices.Max)[0].value
		}
	}
	return capacity.with(m.teamWeightOn(hosts, tenant, slices.Min), func(capacity, weight float64) float64 {
		most := math.Inf(1)
		if own.IsSet() {
			most = float64(own.Of(coflow.Rate(capacity)))
		}
		if department.IsSet() {
			most = min(most, float64(department.Of(coflow.Rate(capacity)))*min(weight/weights, 1))
		}
		return most * (1 - capTolerance)
	})
}

// partsOfFirstPort returns each tenant's part of host 0's ingress port in the last three quarters of a run that was cut short.
func (m *merge) partsOfFirstPort() map[string]float64 {
	quarter, parts := m.run.Until/4, map[string]float64{}
	for _, s := range m.coflows {
		for _, f := range s.flows {
			if f.in == nil || f.tenant < 0 || f.dst != 0 {
				continue
			}
			var quarters [5]float64
			spread(&f.in.taken, quarter, quarters[:])
			parts[m.tenants[f.tenant]] += (quarters[1] + quarters[2] + quarters[3]) / float64(m.run.Capacity.Over(3*quarter))
		}
	}
	return parts
}
