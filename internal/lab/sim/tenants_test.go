//go:build !race

package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

const termsLink = 100 * coflow.Mbps

// neverEnding is a coflow of a tenant from each of some hosts to one.
func neverEnding(tenant int, to coflow.Host, from ...coflow.Host) workload.Coflow {
	c := workload.Coflow{ID: fmt.Sprint(tenant, to), Tenant: tenant}
	for _, src := range from {
		c.Flows = append(c.Flows, workload.Flow{Src: src, Dst: to, Bytes: termsLink.Over(time.Hour)})
	}
	return c
}

// Tenant a alone sends to host 0, unless that host's own port is what the two contend for. In racks they share only one uplink.
func TestTenantsTermsHoldOnPortsAndUplinks(t *testing.T) {
	t.Parallel()
	part := func(p float64) coflow.PortRate { return coflow.PortRate{Part: p} }
	for place, other := range map[string]workload.Coflow{"a port": neverEnding(1, 0, 4, 5), "an up port": neverEnding(1, 4, 3), "a down port": neverEnding(1, 1, 4, 5)} {
		for terms, c := range map[string]struct {
			a    workload.Tenant
			want float64
		}{
			"a low weight":  {workload.Tenant{Weight: 0.25}, 0.2},
			"a high weight": {workload.Tenant{Weight: 3}, 0.75},
			"a minimum":     {workload.Tenant{Weight: 0.1, Bounds: coflow.Bounds{Min: part(0.6)}}, 0.6},
			"a cap":         {workload.Tenant{Weight: 9, Bounds: coflow.Bounds{Cap: part(0.2)}}, 0.2},
		} {
			c.a.Name = "a"
			for _, transports := range []Transports{Streams, InPlace} {
				t.Run(fmt.Sprint(terms, " on ", place, ", ", transports), func(t *testing.T) {
					t.Parallel()
					config := inPlace(6, termsLink, neverEnding(0, 0, 2), other)
					w := config.Workload
					config.Transports, w.Tenants[0], w.Until = transports, c.a, 48*coflow.DefaultShareLag
					if place != "a port" {
						w.Racks = workload.Racks{Hosts: 2, Uplink: termsLink}
					}
					if got := *play(t, config).Shares["a"].Part; math.Abs(got-c.want) > 0.05 {
						t.Errorf("it has %.3f, want %g", got, c.want)
					}
				})
			}
		}
	}
}

// Ten tenants' small coflows offer all of host 0's port, and each of them stays within its allowance.
func TestAMinimumIsKeptBesideASwarm(t *testing.T) {
	t.Parallel()
	const size, length = 30 * time.Millisecond, 65 * time.Second
	c := inPlace(4, termsLink, neverEnding(0, 0, 1))
	w := c.Workload
	w.Until, w.Tenants = length, w.Tenants[:1]
	w.Tenants[0].Min = coflow.PortRate{Part: 0.4}
	for i := range 10 {
		w.Tenants = append(w.Tenants, workload.Tenant{Name: fmt.Sprint("s", i), Weight: 1})
	}
	for i := range int(length / size) {
		flows := []workload.Flow{{Src: coflow.Host(2 + i%2), Bytes: termsLink.Over(size)}}
		w.Coflows = append(w.Coflows, workload.Coflow{ID: fmt.Sprint("s", i), Tenant: 1 + i%10, At: time.Duration(i) * size, Flows: flows})
	}
	r := play(t, c)
	if got := *r.Shares["a"].Part; got < 0.4 || r.Promises[report.TenantShare].Checked == 0 {
		t.Errorf("it has %.3f of the port, and the audit says %+v", got, r.Promises[report.TenantShare])
	}
}

// OU6. The sender's agent waits for a core for 30% of the time, so its receiver takes it for faulty.
func TestAMinimumIsKeptFromAHostThatLacksCores(t *testing.T) {
	t.Parallel()
	const size, length = 30 * time.Millisecond, 20 * time.Second
	for _, transports := range []Transports{Streams, InPlace} {
		c := inPlace(4, termsLink, neverEnding(0, 0, 1))
		w := c.Workload
		c.Transports, w.Until, w.Tenants[0].Min, w.Tenants[1].Weight = transports, length, coflow.PortRate{Part: 0.3}, 100
		for i := range int(length / size) {
			flows := []workload.Flow{{Src: 1, Dst: coflow.Host(2 + i%2), Bytes: termsLink.Over(size)}}
			w.Coflows = append(w.Coflows, workload.Coflow{ID: fmt.Sprint("s", i), Tenant: 1, At: time.Duration(i) * size, Flows: flows})
		}
		for at := time.Duration(0); at < length; at += 70 * ms {
			c.Faults = append(c.Faults, fault.Fault{Kind: fault.PauseAgent, Target: 1, Start: at, Length: 21 * ms})
		}
		if got := *play(t, c).Shares["a"].Part; got < 0.3 {
			t.Errorf("%v: it has %.3f of the port", transports, got)
		}
	}
}

func TestAnUrgentCoflowPassesItsTenantsShorterOne(t *testing.T) {
	t.Parallel()
	for urgency, first := range map[coflow.Urgency]int{coflow.Normal: 1, coflow.Urgent: 0} {
		long, short := toHostZero(1, termsLink, 4*time.Second), toHostZero(1, termsLink, time.Second)
		long.Urgency, short.ID, short.At = urgency, "short", 2*time.Second
		outcomes := play(t, inPlace(2, termsLink, long, short)).Outcomes
		if a, b := outcomes[first], outcomes[1-first]; a.At+a.CCT+time.Second/2 > b.At+b.CCT {
			t.Errorf("if the long one is %v, %+v does not end well before %+v", urgency, a, b)
		}
	}
}
