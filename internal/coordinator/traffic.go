package coordinator

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/inferred"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/traffic"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// portsPerPage keeps an answer to a few megabytes.
const portsPerPage = 100_000

// A recorder keeps a term's record of traffic. It records only while some host observes, so that a cluster which
// enforces pays nothing for it. The last record stays until the next begins.
type recorder struct {
	recording atomic.Bool

	mu  sync.Mutex
	log *traffic.Log // nil until some host has observed
}

// follow starts or stops the recording.
func (r *recorder) follow(observing bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	was := r.recording.Swap(observing)
	if observing && !was {
		r.log = traffic.NewLog(wallTime())
	}
}

func (r *recorder) record(reports []*wire.Report) {
	if !r.recording.Load() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := wallTime()
	for _, report := range reports {
		r.log.Add(now, report)
	}
}

func (r *recorder) recordSeal(id coflow.ID, s coflow.Seal) {
	if s.Tunnels && r.recording.Load() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.log.Sealed(wallTime(), id)
	}
}

func (r *recorder) recordInferred(c inferred.Coflow) {
	if !r.recording.Load() {
		return
	}
	cf := asRegistered(c)
	record := traffic.Coflow{ID: cf.ID, Tenant: cf.Tenant, State: cf.State, RegisteredAt: cf.RegisteredAt, EndedAt: cf.EndedAt}
	for _, part := range c.Parts {
		for side, p := range part.Ports {
			if p.Bytes > 0 {
				firstAt := cf.RegisteredAt + part.BeganAt - c.BeganAt
				record.Ports[side] = append(record.Ports[side], traffic.Port{Host: part.Host, Flows: p.Open, Bytes: p.Bytes, Crossed: p.Crossed, FirstAt: firstAt, Busy: p.Busy})
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.Put(record)
}

// updateTraffic tells the record which coflows have ended. It asks the registry outside the recorder's lock, since
// follow is called under the registry's lock.
func (t *term) updateTraffic() {
	r := &t.recorder
	if !r.recording.Load() {
		return
	}
	for _, c := range t.inferrer.active(registry.Caller{Admin: true}) {
		r.recordInferred(c)
	}
	r.mu.Lock()
	now := wallTime()
	ids := r.log.Unsettled()
	r.mu.Unlock()
	found := t.coflowsByID(registry.Caller{Admin: true}, ids)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.Review(now, found)
}

func (s adminService) ListTraffic(ctx context.Context, request *apiv1.ListTrafficRequest) (*apiv1.ListTrafficResponse, error) {
	t := callOf(ctx).term
	t.updateTraffic()
	r := &t.recorder
	r.mu.Lock()
	if r.log == nil {
		r.mu.Unlock()
		return &apiv1.ListTrafficResponse{}, nil
	}
	from := r.log.From
	until := r.log.Until
	if request.Last != nil {
		from = max(from, until-request.Last.AsDuration())
	}
	page, more := r.log.Page(coflow.ID(request.After), from, portsPerPage)
	r.mu.Unlock()

	answer := &apiv1.ListTrafficResponse{From: int64(from), Until: int64(until)}
	for _, c := range page {
		answer.Coflows = append(answer.Coflows, &apiv1.ObservedCoflow{
			Id: uint64(c.ID), Tenant: uint32(c.Tenant), RegisteredAt: int64(c.RegisteredAt), EndedAt: int64(c.EndedAt),
			Complete: c.State == coflow.Complete, Senders: showPorts(c.Ports[coflow.Egress]), Receivers: showPorts(c.Ports[coflow.Ingress]),
			Inferred: c.ID.Inferred(), SealedAt: int64(c.SealedAt),
		})
	}
	if more {
		answer.Next = uint64(page[len(page)-1].ID)
	}
	return answer, nil
}

func showPorts(ports []traffic.Port) (shown []*apiv1.ObservedPort) {
	for _, p := range ports {
		shown = append(shown, &apiv1.ObservedPort{
			Host: uint32(p.Host), Bytes: int64(p.Bytes), Flows: p.Flows, OpenFlows: p.Open, FirstAt: int64(p.FirstAt), Busy: int64(p.Busy),
			CrossedBytes: int64(p.Crossed),
		})
	}
	return shown
}
