package coordinator

// This file answers the dashboard's pages other than the overview.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	searchPage         = 50
	maxHostMatches     = 20
	maxInferredMatches = 20
	maxOnHost          = 50
)

func (s insightService) Search(ctx context.Context, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	call := callOf(ctx)
	end, err := s.beginInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	if len(request.Text) > registry.MaxName {
		return nil, invalid("search: give at most %d bytes", registry.MaxName)
	}
	before, err := s.state.cursorOf(call.by, request.Before)
	if err != nil {
		return nil, err
	}
	setup := s.Setup()
	answer := new(apiv1.SearchResponse)
	query := registry.Query{Named: strings.ToLower(request.Text), Before: before, Limit: searchPage + 1}
	if request.State != apiv1.State_STATE_UNSPECIFIED {
		query.States = []coflow.State{coflow.State(request.State)}
	}
	// One tenant is searched at a time, since a search holds up the log.
	var found []registry.Coflow
	for _, t := range setup.Tenants {
		if !call.by.Owns(t.ID) {
			continue
		}
		answer.Tenants = append(answer.Tenants, t.Name)
		if request.Tenant == "" || request.Tenant == t.Name {
			query.By = registry.Caller{Tenant: t.ID}
			more, err := call.term.currentCoflows(query)
			if err != nil {
				return nil, err
			}
			found = append(found, more...)
		}
	}
	slices.SortFunc(found, func(a, b registry.Coflow) int { return cmp.Compare(b.Cursor(), a.Cursor()) })
	if len(found) > searchPage {
		found = found[:searchPage]
		answer.Next = uint64(found[searchPage-1].Cursor())
	}
	for _, cf := range found {
		shown, _ := s.show(cf, nil)
		answer.Coflows = append(answer.Coflows, shown)
	}
	if request.Before == 0 {
		var states []apiv1.State
		if request.State != apiv1.State_STATE_UNSPECIFIED {
			states = append(states, request.State)
		}
		answer.Inferred = call.listInferred(maxInferredMatches, request.Tenant, query.Named, states)
	}
	for _, h := range setup.Hosts {
		if query.Named != "" && len(answer.Hosts) < maxHostMatches && strings.Contains(strings.ToLower(h.Name+" "+h.Address), query.Named) {
			answer.Hosts = append(answer.Hosts, h.Name)
		}
	}
	return answer, nil
}

func (s insightService) GetHost(ctx context.Context, request *apiv1.GetHostRequest) (*apiv1.GetHostResponse, error) {
	call := callOf(ctx)
	end, err := s.beginInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	h, err := hostNamed(s.Setup(), request.Name)
	if err != nil {
		return nil, err
	}
	var view plan.HostView
	call.term.inspectPlanner(func(p *plan.Planner, now coflow.Time) { view = p.Host(now, h.ID) })
	onHost := call.term.coflowsOn(h.ID)
	answer := &apiv1.GetHostResponse{Host: s.showHost(h, view), Load: showLoad(h.Name, call.term.monitoring.summary.Load().Hosts[h.ID])}
	onHost = slices.DeleteFunc(onHost, func(u plan.HostCoflowView) bool { return !call.by.Owns(u.Tenant) })
	answer.Host.Coflows = uint32(len(onHost))
	slices.SortFunc(onHost, func(a, b plan.HostCoflowView) int {
		return cmp.Or(cmp.Compare(a.Queue, b.Queue), cmp.Compare(a.Coflow, b.Coflow))
	})
	var first []coflow.ID
	for _, u := range onHost[:min(len(onHost), maxOnHost)] {
		first = append(first, u.Coflow)
	}
	answer.Coflows = call.describe(first)
	now := clock.Now()
	for _, sample := range *call.term.monitoring.history.Load() {
		if load, live := sample.Host(h.ID); live {
			answer.History = append(answer.History, &apiv1.HostSample{
				SecondsAgo: uint32((now - sample.At).Seconds()), Egress: uint32(load.Moved[coflow.Egress]), Ingress: uint32(load.Moved[coflow.Ingress]),
			})
		}
	}
	return answer, nil
}

func (s insightService) GetHistory(ctx context.Context, _ *apiv1.GetHistoryRequest) (*apiv1.GetHistoryResponse, error) {
	call := callOf(ctx)
	answer := new(apiv1.GetHistoryResponse)
	now := clock.Now()
	for _, sample := range *call.term.monitoring.history.Load() {
		work := sample.WorkOf(call.by)
		answer.Samples = append(answer.Samples, &apiv1.Sample{
			SecondsAgo: uint32((now - sample.At).Seconds()), Mbps: float64(sample.Moved / coflow.Mbps),
			HostsSilent: uint32(sample.Silent), HostsAtFloor: uint32(sample.Floor),
			Active: uint32(work.Active), SmallP50: work.SmallP50, SmallP99: work.SmallP99,
		})
	}
	return answer, nil
}
