package coordinator

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/inferred"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	defaultInferred, maxInferred = 100, 1000
	inferredReason               = "it is inferred, so no job has said what it was to carry"
)

// An inferrer keeps a term's inferred coflows.
type inferrer struct {
	mu   sync.Mutex
	book *inferred.Book
}

func (i *inferrer) record(reports []*wire.Report) {
	for _, r := range reports {
		if len(r.Bursts) > 0 {
			i.mu.Lock()
			i.book.Add(clock.Now(), r)
			i.mu.Unlock()
		}
	}
}

func (i *inferrer) review(now coflow.Time) (ended []inferred.Coflow) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.book.Review(now)
}

func (i *inferrer) find(most int, wanted func(*inferred.Coflow) bool) []inferred.Coflow {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.book.Find(most, wanted)
}

func (i *inferrer) active(by registry.Caller) []inferred.Coflow {
	return i.find(math.MaxInt, func(c *inferred.Coflow) bool { return !c.Ended && by.Owns(c.Tenant) })
}

func (i *inferrer) get(by registry.Caller, id coflow.ID) (_ inferred.Coflow, found bool) {
	if id.Inferred() {
		for _, c := range i.find(1, func(c *inferred.Coflow) bool { return c.ID == id && by.Owns(c.Tenant) }) {
			return c, true
		}
	}
	return inferred.Coflow{}, false
}

func inferredState(c *inferred.Coflow) coflow.State {
	if c.Ended {
		return coflow.Unverified
	}
	return coflow.Active
}

// asRegistered lets all that shows a registered coflow show an inferred one.
func asRegistered(c inferred.Coflow) registry.Coflow {
	toWall := wallTime() - clock.Now()
	cf := registry.Coflow{
		ID: c.ID, Tenant: c.Tenant, Name: c.Name(), State: inferredState(&c), Service: c.Delivered(), LowerBound: true,
		RegisteredAt: c.BeganAt + toWall, AdmittedAt: c.BeganAt + toWall,
	}
	if c.Ended {
		cf.Reason, cf.EndedAt = inferredReason, c.MovedAt+toWall
	}
	return cf
}

func asPlanned(c inferred.Coflow) plan.CoflowView {
	lowest := c.Lowest()
	view := plan.CoflowView{ID: c.ID, Tenant: c.Tenant, Service: c.Delivered(), Queue: lowest.Queue, Score: float64(lowest.Score), Shape: policy.Shape{Ports: c.Width()}}
	for _, p := range c.Parts {
		view.Shape.Busiest = max(view.Shape.Busiest, p.Ports[coflow.Egress].Bytes, p.Ports[coflow.Ingress].Bytes)
	}
	return view
}

// viewsOf returns the picture of an inferred coflow on each of the wanted hosts.
func (t *term) viewsOf(c inferred.Coflow, wanted func(coflow.Host) bool) (views []plan.HostCoflowView) {
	parts := slices.DeleteFunc(slices.Clone(c.Parts), func(p inferred.Part) bool { return !wanted(p.Host) })
	for parts := range slices.Chunk(parts, viewsPerLock) {
		t.inspectPlanner(func(p *plan.Planner, now coflow.Time) {
			for _, part := range parts {
				h := p.Host(now, part.Host)
				views = append(views, plan.HostCoflowView{
					Coflow: c.ID, Tenant: c.Tenant, Queue: part.Queue, Host: part.Host, Ports: part.Ports,
					Older: max(h.HeardAt-part.HeardAt, 0), At: h.HeardAt, Floor: h.Floor, Capacity: h.Capacity, Totals: h.Totals,
				})
			}
		})
	}
	return views
}

// listInferred finds the newest that a caller may see. Whatever else is unset matches all.
func (c call) listInferred(most int, tenant, text string, states []apiv1.State) (shown []*apiv1.Coflow) {
	setup := c.term.Setup()
	wanted := func(cf *inferred.Coflow) bool {
		owner, _ := setup.Tenant(cf.Tenant)
		return c.by.Owns(cf.Tenant) && (tenant == "" || tenant == owner.Name) && strings.Contains(strings.ToLower(cf.Name()), text) &&
			(len(states) == 0 || slices.Contains(states, apiv1.State(inferredState(cf))))
	}
	for _, cf := range c.term.inferrer.find(most, wanted) {
		one, _ := c.term.show(asRegistered(cf), nil)
		shown = append(shown, one)
	}
	return shown
}

func (s insightService) ListInferred(ctx context.Context, request *apiv1.ListInferredRequest) (*apiv1.ListInferredResponse, error) {
	call := callOf(ctx)
	end, err := s.beginInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	most := defaultInferred
	if request.Limit > 0 {
		most = int(min(request.Limit, maxInferred))
	}
	return &apiv1.ListInferredResponse{Coflows: call.listInferred(most, request.Tenant, "", request.States)}, nil
}
