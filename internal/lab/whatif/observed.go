// Package whatif says what enforcing would have done to the traffic that a cluster has observed. It turns the leader's
// record into a workload, and plays that through the simulator with and without the scheduler's order.
package whatif

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// reportLag covers the time until the leader hears of a flow. An agent reports a young coflow only with its next
	// heartbeat, and the second heartbeat is the margin for a busy host. A port whose first report comes this soon after
	// the registration is taken to be in the first wave.
	reportLag = 2 * wire.Heartbeat
	// Partial is the class of coflows that did not both begin and complete within the record. They load the ports, and
	// are left out of the figures.
	Partial = "partial"
)

// ErrNothing says that there is no traffic to play.
var ErrNothing = errors.New("the leader has observed no traffic between hosts since its election: run 'shufflefair settings --mode observe', and let some jobs run that claim their connections or use in_place.unclaimed_ports")

// Observed is a cluster's traffic, ready to be played.
type Observed struct {
	// Workload has full-scale sizes, as every workload file does. Its hosts are the cluster's, in order of ID.
	Workload *workload.Workload
	Settings coflow.Settings
	Span     time.Duration
	Took     map[string]time.Duration // how long each whole coflow really took, by its ID in the workload
	Busy     map[string]time.Duration // for how much of that it had a backlog, at the receiver that had one for longest
	Notes    []string                 // where the workload is known to differ from the cluster
}

// Fetch reads the last part of the leader's record.
func Fetch(ctx context.Context, admin apiv1.AdminServiceClient, last time.Duration) (*Observed, error) {
	status, err := admin.GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: true})
	if err != nil {
		return nil, err
	}
	request := &apiv1.ListTrafficRequest{Last: durationpb.New(last)}
	record, err := admin.ListTraffic(ctx, request)
	if err != nil {
		return nil, err
	}
	for page := record; page.Next != 0; {
		// Later pages must reach back as far as the first did, although time has passed.
		page, err = admin.ListTraffic(ctx, &apiv1.ListTrafficRequest{After: page.Next, Last: durationpb.New(last + time.Minute)})
		if err != nil {
			return nil, err
		}
		if page.From > record.Until || page.Until == 0 {
			return nil, errors.New("the leader changed, and its record is gone: let the new one observe for a while")
		}
		record.Coflows = append(record.Coflows, page.Coflows...)
	}
	return New(status, record)
}

// New makes a workload of a record.
func New(status *apiv1.GetStatusResponse, record *apiv1.ListTrafficResponse) (*Observed, error) {
	o := &Observed{Settings: coflow.DefaultSettings(), Span: time.Duration(record.Until - record.From), Took: map[string]time.Duration{}, Busy: map[string]time.Duration{}}
	o.Settings.Slice = status.Settings.GetSlice()
	o.Settings.Scale = status.Settings.GetScale()
	o.Settings.ShareLag = status.Settings.GetShareLag().AsDuration()
	b := builder{Observed: o, record: record, hosts: map[uint32]coflow.Host{}, tenants: map[uint32]int{}}
	b.describeCluster(status)
	b.describeRacks(status)
	unplayable := 0
	for _, c := range record.Coflows {
		inSpan := c.RegisteredAt < record.Until && (c.EndedAt == 0 || c.EndedAt > record.From)
		if inSpan && slices.ContainsFunc(c.Receivers, hasBytes) && !b.add(c) {
			unplayable++
		}
	}
	if len(o.Workload.Coflows) == 0 || o.Workload.Link == 0 {
		return nil, ErrNothing
	}
	slices.SortStableFunc(o.Workload.Coflows, func(a, b workload.Coflow) int { return cmp.Compare(a.At, b.At) })
	if unplayable > 0 {
		o.note("%d coflows are left out: they stayed on one host, only one end reported them, or their tenant or hosts are gone", unplayable)
	}
	return o, nil
}

func hasBytes(p *apiv1.ObservedPort) bool { return p.Bytes > 0 }

func (o *Observed) note(format string, args ...any) {
	o.Notes = append(o.Notes, fmt.Sprintf(format, args...))
}

// A builder knows the workload's numbers for the cluster's hosts and tenants.
type builder struct {
	*Observed
	record  *apiv1.ListTrafficResponse
	hosts   map[uint32]coflow.Host
	tenants map[uint32]int
}

func (b *builder) describeCluster(status *apiv1.GetStatusResponse) {
	w := &workload.Workload{Hosts: len(status.Hosts), Scale: 1}
	b.Workload = w
	var capacities []float64
	for i, h := range status.Hosts {
		b.hosts[h.Id] = coflow.Host(i)
		if h.CapacityMbps > 0 {
			capacities = append(capacities, h.CapacityMbps)
		}
	}
	slices.Sort(capacities)
	if n := len(capacities); n > 0 {
		w.Link = coflow.Rate(capacities[n/2]*b.Settings.Scale) * coflow.Mbps
		if capacities[0] != capacities[n-1] {
			b.note("hosts have from %g to %g Mbps, and all are simulated with the median of %g", capacities[0], capacities[n-1], capacities[n/2])
		}
	}
	byName := func(a, b *apiv1.Tenant) int { return cmp.Compare(a.Name, b.Name) }
	for i, t := range slices.SortedFunc(slices.Values(status.Tenants), byName) {
		b.tenants[t.Id] = i
		w.Tenants = append(w.Tenants, workload.Tenant{Name: t.Name, Weight: t.Weight, Bounds: coflow.Bounds{Min: b.partOfPort(t.Min), Cap: b.partOfPort(t.Cap)}})
	}
}

// partOfPort gives a minimum or a cap as a workload has it.
func (b *builder) partOfPort(p *apiv1.PortRate) coflow.PortRate {
	const leastPart = 0.001
	if p == nil {
		return coflow.PortRate{}
	}
	part := p.Part + p.Mbps*b.Settings.Scale/float64(b.Workload.Link/coflow.Mbps)
	if part < leastPart {
		b.note("a minimum or a cap of %g Mbps is simulated as 0.1%% of a port", p.Mbps)
	}
	return coflow.PortRate{Part: min(max(part, leastPart), 1)}
}

// add appends a coflow to the workload, and reports whether it can be played. A coflow that began before the record is
// taken to have moved its bytes evenly.
func (b *builder) add(c *apiv1.ObservedCoflow) bool {
	tenant, known := b.tenants[c.Tenant]
	start := max(c.RegisteredAt, b.record.From)
	end := cmp.Or(c.EndedAt, b.record.Until)
	part := 1.0
	if start > c.RegisteredAt {
		part = float64(end-start) / float64(end-c.RegisteredAt)
	}
	flows := connect(b.ports(c.Senders, start, part), b.ports(c.Receivers, start, part), b.Workload.Racks)
	if !known || len(flows) == 0 {
		return false
	}
	played := workload.Coflow{ID: fmt.Sprint(c.Id), Tenant: tenant, At: time.Duration(start - b.record.From), Class: Partial, Flows: flows}
	if (c.Complete || c.Inferred && c.EndedAt != 0) && start == c.RegisteredAt {
		played.Class = ""
		b.Took[played.ID] = time.Duration(end - start)
		for _, p := range c.Receivers {
			b.Busy[played.ID] = max(b.Busy[played.ID], time.Duration(p.Busy))
		}
		if c.SealedAt != 0 { // Its job went on then, and did not wait for every host's word.
			b.Took[played.ID] = min(b.Took[played.ID], max(time.Duration(c.SealedAt-start), b.Busy[played.ID]))
		}
		// A report that a full queue has delayed looks like a later wave. Only the time with no backlog is surely the job's.
		for i := range flows {
			flows[i].After = min(flows[i].After, max(b.Took[played.ID]-b.Busy[played.ID], 0))
		}
	}
	b.Workload.Coflows = append(b.Workload.Coflows, played)
	return true
}

func (b *builder) ports(observed []*apiv1.ObservedPort, start int64, part float64) (ports []port) {
	for _, p := range observed {
		host, known := b.hosts[p.Host]
		if !known {
			continue
		}
		after := time.Duration(p.FirstAt - start)
		if after < reportLag {
			after = 0
		}
		bytes := coflow.Bytes(float64(p.Bytes) * part * b.Settings.Scale)
		ports = append(ports, port{host: host, flows: int(p.Flows), open: int(p.OpenFlows), bytes: bytes, crossing: float64(p.CrossedBytes) / float64(max(p.Bytes, 1)), after: after})
	}
	return ports
}
