package registry

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

// newCluster returns a registry with that many hosts, and a tenant of each weight.
func newCluster(t fataler, limits Limits, hosts int, weights ...float64) *Registry {
	c := Configure{Limits: &limits, Admins: []TokenHash{{0xAD}}}
	for i, weight := range weights {
		c.Tenants = append(c.Tenants, Tenant{ID: coflow.Tenant(i), Name: fmt.Sprint("t", i), Weight: weight, Tokens: []TokenHash{{1, byte(i)}}})
	}
	for i := range hosts {
		c.Hosts = append(c.Hosts, Host{ID: coflow.Host(i), Name: fmt.Sprint("h", i), Address: "host:1"})
	}
	r := New()
	apply(t, r, 0, c)
	return r
}

func apply(t fataler, r *Registry, now time.Duration, c Command) Coflow {
	t.Helper()
	found, err := r.Apply(now, c)
	if err != nil {
		t.Fatalf("%T: %v", c, err)
	}
	return found
}

// A mirror keeps what a planner would, and notes any call that a planner could not make sense of.
type mirror struct {
	cluster   plan.Cluster
	active    map[coflow.ID]plan.Admission
	sealed    map[coflow.ID]coflow.Seal
	ended     map[coflow.ID]coflow.State
	unsettled map[coflow.ID]plan.Progress
	starts    []plan.Start
	mistakes  []string

	admissions int
}

func observe(r *Registry) *mirror {
	m := &mirror{active: map[coflow.ID]plan.Admission{}, sealed: map[coflow.ID]coflow.Seal{}, ended: map[coflow.ID]coflow.State{}}
	m.unsettled = map[coflow.ID]plan.Progress{}
	r.Replay(m)
	return m
}

func (m *mirror) expect(ok bool, what string, id coflow.ID) {
	if !ok {
		m.mistakes = append(m.mistakes, fmt.Sprint(what, " coflow ", id))
	}
}

func (m *mirror) Configure(c plan.Cluster) { m.cluster = c }

func (m *mirror) Started(s plan.Start) { m.starts = append(m.starts, s) }

func (m *mirror) Admit(a plan.Admission) {
	id := a.Ticket.Coflow
	if a.Ended {
		m.unsettled[id] = a.Progress
		return
	}
	_, again := m.active[id]
	m.expect(!again && m.ended[id] == 0 && a.Ticket.Weight == m.cluster.Weights[a.Ticket.Tenant], "admitted", id)
	m.active[id] = a
	m.admissions++
}

func (m *mirror) Seal(id coflow.ID, s coflow.Seal) {
	_, active := m.active[id]
	_, again := m.sealed[id]
	m.expect(active && !again, "sealed", id)
	m.sealed[id] = s
}

func (m *mirror) End(id coflow.ID, s coflow.State) {
	m.expect(m.ended[id] == 0 && s.Ended(), "ended", id)
	m.ended[id] = s
	delete(m.active, id)
	delete(m.sealed, id)
}

func countNames(a *tenantState) int {
	return len(a.unfinished) + len(a.ended.byHash) + len(a.ended.byName)
}
