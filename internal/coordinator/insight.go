package coordinator

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/explain"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// watchFor is how long Explain watches a coflow. It covers two heartbeats, so that every host reports in between. A
	// large cluster is watched for longer.
	watchFor = 500 * time.Millisecond
	// maxInspections bounds one caller's explanations and overviews in progress. Each counts for inspectionGap after it
	// has ended, so the bound also limits how often a caller can make the planner stop.
	maxInspections = 16
	inspectionGap  = 100 * time.Millisecond

	maxLargest     = 12
	maxCompletions = 600
)

type insightService struct{ *Coordinator }

func (s insightService) beginInspection(by registry.Caller) (end func(), err error) {
	leave, err := s.enterInspection(by)
	return func() { time.AfterFunc(inspectionGap, leave) }, err
}

func (s insightService) enterInspection(by registry.Caller) (leave func(), err error) {
	leave, entered := s.api.callers.enter(activity{inspecting, by}, maxInspections)
	if !entered {
		return nil, unavailable(errors.New("you have too many explanations and overviews in progress"))
	}
	return leave, nil
}

func (s insightService) Explain(ctx context.Context, request *apiv1.ExplainRequest) (*apiv1.ExplainResponse, error) {
	call := callOf(ctx)
	id := coflow.ID(request.Id)
	end, err := s.beginInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	if request.Name != "" && id != 0 {
		return nil, invalid("request: give either an id or a name")
	} else if request.Name != "" {
		if id, err = call.idOfName(request.Tenant, request.Name); err != nil {
			return call.explainForgotten(ctx, history.Query{Tenant: request.Tenant, Name: request.Name}, err)
		}
	}
	answer, err := call.explain(ctx, id)
	if err != nil && id != 0 {
		return call.explainForgotten(ctx, history.Query{ID: id}, err)
	}
	// The sender gets the blame when nothing else is found. That also happens just after the last competing coflow has
	// been demoted, so this verdict is checked once more.
	if answer.GetLimit() == apiv1.Limit_LIMIT_SENDER {
		return call.explain(ctx, id)
	}
	return answer, err
}

func (c call) explain(ctx context.Context, id coflow.ID) (_ *apiv1.ExplainResponse, err error) {
	t := c.term
	e := explain.Evidence{By: c.by, Describe: c.describe, Neighbours: t.coflowsOn}
	err = c.gather(&e, id)
	if err == nil && e.Coflow.State == coflow.Active {
		e.Before = e.After
		if !clock.Pause(ctx, max(watchFor, e.CountedWithin+wire.Heartbeat/2)) {
			return nil, ctx.Err()
		}
		err = c.gather(&e, id)
	}
	if err != nil {
		return nil, err
	}
	if e.Coflow.State.Ended() {
		c.addRecord(ctx, &e)
	}
	e.Summary = t.monitoring.summary.Load()
	answer := e.Explain()
	if t.ctx.Err() != nil { // The term has ended, so the evidence may be incomplete.
		return nil, replica.ErrNotLeader
	}
	answer.Coflow, _ = t.show(e.Coflow, nil)
	return answer, nil
}

// gather renews all the evidence that changes.
func (c call) gather(e *explain.Evidence, id coflow.ID) (err error) {
	t := c.term
	saved := t.saved.whole.Load()
	t.inspectPlanner(func(p *plan.Planner, now coflow.Time) {
		e.Now, e.CountedWithin = now, p.CountedWithin()
		e.View, _ = p.Coflow(id)
		e.After = p.HostsOf(id)
	})
	t.state.read(func(r *registry.Registry) {
		e.Coflow, err = r.Get(c.by, id)
		e.Setup = r.Setup()
		e.Tenant = r.CountsOf(e.Coflow.Tenant)
	})
	if cf, found := t.inferrer.get(c.by, id); found {
		e.Coflow, e.View = asRegistered(cf), asPlanned(cf)
		if cf.Ended {
			e.Record, _ = t.recordOfInferred(cf)
		}
		e.After = t.viewsOf(cf, func(coflow.Host) bool { return true })
		return nil
	}
	if err == nil && t.lacks(saved, e.Coflow) {
		one := []registry.Coflow{e.Coflow}
		err = t.mendCounts(saved, one)
		e.Coflow, e.View.Service = one[0], one[0].Service
	}
	return err
}

func (t *term) coflowsOn(h coflow.Host) (onHost []plan.HostCoflowView) {
	t.inspectPlanner(func(p *plan.Planner, _ coflow.Time) { onHost = p.CoflowsOn(h) })
	for _, cf := range t.inferrer.active(registry.Caller{Admin: true}) {
		onHost = append(onHost, t.viewsOf(cf, func(other coflow.Host) bool { return other == h })...)
	}
	return onHost
}

// describe converts active coflows for the API. It leaves out those that have ended, that the caller may not see,
// or whose counts may lag.
func (c call) describe(ids []coflow.ID) (shown []*apiv1.ActiveCoflow) {
	for _, id := range ids {
		var cf registry.Coflow
		var view plan.CoflowView
		if found, ok := c.term.inferrer.get(c.by, id); ok {
			cf, view = asRegistered(found), asPlanned(found)
		} else if found := c.term.coflowsByID(c.by, []coflow.ID{id}); len(found) > 0 && !c.term.lacks(c.term.saved.whole.Load(), found[0]) {
			cf = found[0]
			c.term.inspectPlanner(func(p *plan.Planner, _ coflow.Time) { view, _ = p.Coflow(id) })
		}
		if view.ID == id && !cf.State.Ended() {
			tenant, _ := c.term.Setup().Tenant(cf.Tenant)
			shown = append(shown, &apiv1.ActiveCoflow{
				Id: uint64(id), Name: cf.Name, Tenant: tenant.Name, Queue: uint32(view.Queue), Ports: uint32(view.Shape.Ports),
				DeliveredBytes: float64(view.Service), AgeSeconds: max(wallTime()-cf.RegisteredAt, 0).Seconds(), Inferred: id.Inferred(),
			})
		}
	}
	return shown
}

func (s insightService) GetOverview(ctx context.Context, _ *apiv1.GetOverviewRequest) (*apiv1.GetOverviewResponse, error) {
	call := callOf(ctx)
	end, err := s.beginInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	setup := s.Setup()
	o := &apiv1.GetOverviewResponse{Cluster: s.node.Name, Members: s.rollCalls.take(ctx, s.showMembers), Settings: showSettings(setup.Settings)}
	stats := s.Stats()
	o.Coflows = showCounts(stats.Coflows)
	if !call.by.Admin {
		tenant, _ := setup.Tenant(call.by.Tenant)
		o.Tenant = tenant.Name
		o.Coflows = showCounts(s.CountsOf(tenant.ID))
	}
	if call.term == nil {
		return o, nil
	}
	summary := call.term.monitoring.summary.Load()
	o.Leader = s.node.Self.Name
	o.Racks = s.showRacks(setup)
	o.CongestedPaths = explain.ShowPaths(setup, summary.CongestedPaths)
	o.Term = call.term.number
	o.WindowSeconds = uint32(summary.Window.Seconds())
	for _, h := range setup.Hosts {
		if load, surveyed := summary.Hosts[h.ID]; surveyed {
			shown := showLoad(h.Name, load)
			shown.Observing = setup.Observes(h)
			o.Hosts = append(o.Hosts, shown)
		}
	}
	for _, t := range setup.Tenants {
		if call.by.Owns(t.ID) {
			share := shownShare(setup, summary.Shares, t)
			o.Shares = append(o.Shares, &apiv1.TenantShare{
				Tenant: t.Name, Weight: t.Weight, ReceivedBytes: float64(share.Received), GuaranteedBytes: float64(share.Entitled),
				CoflowSeconds: share.Took.Seconds(), WaitedSeconds: share.Waited.Seconds(), AtCapSeconds: share.AtCap.Seconds(),
			})
		}
	}
	call.showActive(o, policy.New(setup.Settings))
	showCompletions(o, summary.At, summary.Completions(call.by))
	return o, nil
}

func showLoad(name string, h survey.Host) *apiv1.HostLoad {
	percent := func(r coflow.Rate) uint32 { return uint32(math.Round(float64(100 * r / max(h.Capacity, 1)))) }
	return &apiv1.HostLoad{
		Name: name, Live: h.Live, AtFloor: h.Floor, CapacityMbps: float64(h.Capacity / coflow.Mbps),
		Egress: percent(h.Moved[coflow.Egress]), EgressGranted: percent(h.Granted[coflow.Egress]),
		Ingress: percent(h.Moved[coflow.Ingress]), IngressGranted: percent(h.Granted[coflow.Ingress]),
	}
}

func (c call) showActive(o *apiv1.GetOverviewResponse, rules *policy.Rules) {
	for queue := range rules.Lowest() {
		o.Queues = append(o.Queues, &apiv1.QueueLoad{ThresholdBytes: rules.Threshold(queue)})
	}
	o.Queues = append(o.Queues, new(apiv1.QueueLoad))
	active := slices.DeleteFunc(slices.Clone(c.term.activeCoflows()), func(v plan.CoflowView) bool { return !c.by.Owns(v.Tenant) })
	slices.SortFunc(active, func(a, b plan.CoflowView) int {
		return cmp.Or(cmp.Compare(b.Service, a.Service), cmp.Compare(a.ID, b.ID))
	})
	var largest []coflow.ID
	for _, view := range active {
		o.Queues[min(view.Queue, rules.Lowest())].Coflows++
		if view.ID.Inferred() {
			o.InferredCoflows++
		}
		if len(largest) < maxLargest {
			largest = append(largest, view.ID)
		}
	}
	o.Largest = c.describe(largest)
}

func showCompletions(o *apiv1.GetOverviewResponse, now coflow.Time, completions []survey.Completion) {
	var small []float64
	every := (len(completions) + maxCompletions - 1) / maxCompletions
	for i, c := range completions {
		if c.Small {
			small = append(small, c.Slowdown)
		}
		if i%every == 0 {
			o.Completions = append(o.Completions, &apiv1.Completion{
				Id: uint64(c.ID), SecondsAgo: (now - c.At).Seconds(), Bytes: float64(c.Bytes), Slowdown: c.Slowdown, Small: c.Small,
			})
		}
	}
	o.SmallCount = uint32(len(small))
	o.SmallP50, o.SmallP99 = survey.Percentiles(small)
}
