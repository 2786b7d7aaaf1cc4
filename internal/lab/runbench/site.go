package runbench

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A Site is a cluster that is running already.
type Site struct {
	Admin  *client.Client
	Config *config.Cluster
	// Socket is where jobs reach the agent of a host on this machine.
	Socket   func(host config.Host) string
	Headroom float64 // as in a Testbed
	// TenantTokens are by name. The jobs of a tenant that has none here use the administrator's token. A home fetches no
	// quota ahead for that, so their first registrations wait for the leader's commit.
	TenantTokens map[string]string
}

// hosts are those with the workload's numbers.
func (site Site) hosts(count int) ([]config.Host, error) {
	hosts := make([]config.Host, count)
	for _, h := range site.Config.Hosts {
		if int(h.Number) < count {
			hosts[h.Number] = h
		}
	}
	for number, h := range hosts {
		if h.Name == "" {
			return nil, fmt.Errorf("the workload has %d hosts, but the cluster's file has none with number %d", count, number)
		}
	}
	return hosts, nil
}

// attach makes a player of streams for the session's hosts.
func (site Site) attach(s *session, hosts []config.Host) error {
	carrier, err := site.carrier(s, hosts)
	if err != nil {
		return err
	}
	return s.makePlayer(carrier)
}

// carrier makes the clients of the session's hosts. It has an agent's only for the tenants whose jobs it drives.
func (site Site) carrier(s *session, hosts []config.Host) (*load.Scheduled, error) {
	w, own := s.Workload, s.hosts
	s.cores.followSockets(func(h coflow.Host) string { return site.Socket(hosts[h]) })
	if len(own) == 0 || own[0] == 0 { // One host does it for all.
		if err := putHistory(s.ctx, site.Admin, w); err != nil {
			return nil, err
		}
	}
	carrier := &load.Scheduled{Workload: w, Agents: make([]*client.Client, len(hosts))}
	for _, h := range hosts {
		carrier.Names = append(carrier.Names, h.Name)
		if len(own) == 0 || own[0] == h.Number {
			jobs := site.Admin.OnHost(site.Socket(h))
			carrier.Agents[h.Number] = jobs
			context.AfterFunc(s.ctx, func() { jobs.Close() })
		}
	}
	carrier.Tenants = slices.Repeat([]*client.Client{site.Admin}, len(w.Tenants))
	for i := range w.Coflows {
		c := &w.Coflows[i]
		if home := carrier.Agents[w.DriverOf(c)]; home != nil && carrier.Tenants[c.Tenant] == site.Admin {
			if token := site.TenantTokens[w.Tenants[c.Tenant].Name]; token != "" {
				home = home.As(token)
				context.AfterFunc(s.ctx, func() { home.Close() })
			}
			carrier.Tenants[c.Tenant] = home
		}
	}
	return carrier, nil
}

// capacity is what the agents are told of.
func (site Site) capacity(w *workload.Workload) coflow.Rate {
	return w.Link * coflow.Rate(1-site.Headroom)
}

// Attach plays a workload on a running cluster whose agents are all on this machine.
func Attach(ctx context.Context, t Trial, site Site) (*Result, error) {
	hosts, err := site.hosts(t.Workload.Hosts)
	if err != nil {
		return nil, err
	}
	s := newSession(ctx, t)
	if err := site.attach(s, hosts); err != nil {
		s.close()
		return nil, err
	}
	run := t.describe(record.Emulated)
	r := new(Result)
	run.Capacity = site.capacity(t.Workload)
	run.Start = clock.Now() + leadIn
	r.Machine = s.play(run.Start)
	problems := s.close()
	return r, s.conclude(r, run, problems)
}

// A Change is something in which a running cluster differs from what a trial needs.
type Change struct {
	What  string
	Apply func(context.Context) error
}

// Changes fills in the settings that the trial leaves to the cluster, and lists the changes if asked to.
func (site Site) Changes(ctx context.Context, t *Trial, list bool) (changes []Change, err error) {
	admin := site.Admin.Admin()
	w := t.Workload
	status, err := admin.GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: list})
	if err != nil {
		return nil, fmt.Errorf("asking for the cluster's status: %w", err)
	}
	has := status.GetSettings()
	t.Settings.Slice = has.GetSlice()
	t.Settings.Lease = has.GetLease().AsDuration()
	t.Idle = status.GetLimits().GetIdleFor().AsDuration()
	if !list {
		return nil, nil
	}
	if policy := t.Settings.Policy.String(); has.GetPolicy() != policy || has.GetScale() != w.Scale {
		changes = append(changes, change(admin.UpdateSettings, &apiv1.UpdateSettingsRequest{Settings: &apiv1.Settings{Policy: &policy, Scale: &w.Scale}},
			"its policy is %s at scale %g, not %s at scale %g", has.GetPolicy(), has.GetScale(), policy, w.Scale))
	}
	for _, tenant := range w.Tenants {
		wanted := &apiv1.PutTenantRequest{Name: tenant.Name, Weight: &tenant.Weight, Min: &apiv1.PortRate{Part: tenant.Min.Part}, Cap: &apiv1.PortRate{Part: tenant.Cap.Part}}
		same := func(a, b *apiv1.PortRate) bool { return a.GetMbps() == b.Mbps && a.GetPart() == b.Part }
		if !slices.ContainsFunc(status.Tenants, func(t *apiv1.Tenant) bool {
			return t.Name == tenant.Name && t.Weight == tenant.Weight && same(t.Min, wanted.Min) && same(t.Cap, wanted.Cap)
		}) {
			changes = append(changes, change(admin.PutTenant, wanted, "it has no tenant %s of weight %g, with the workload's minimum and cap", tenant.Name, tenant.Weight))
		}
	}
	mbps := float64(site.capacity(w) / coflow.Mbps)
	for _, h := range status.Hosts {
		if int(h.Id) < w.Hosts && math.Abs(h.CapacityMbps/mbps-1) > 1e-6 {
			changes = append(changes, change(admin.PutHost, &apiv1.PutHostRequest{Name: h.Name, CapacityMbps: &mbps},
				"host %s has ports of %g Mbps, not %g", h.Name, h.CapacityMbps, mbps))
		}
	}
	return changes, nil
}

func change[Request, Response any](call func(context.Context, Request) (Response, error), request Request, format string, args ...any) Change {
	return Change{fmt.Sprintf(format, args...), func(ctx context.Context) error {
		_, err := call(ctx, request)
		return err
	}}
}
