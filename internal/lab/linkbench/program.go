package linkbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// A Program is what an unmodified TCP program gets by one transport.
type Program struct {
	Connections
	ByConnections []Connections `json:"by_connections,omitempty"`

	// These are of a fetch of 50 KB on a warm connection, with the ports idle.
	LoneFetchMS      report.Summary `json:"lone_fetch_ms"`
	PlainLoneFetchMS report.Summary `json:"plain_lone_fetch_ms,omitzero"`
}

// Traffic is what one tenant's connections do.
type Traffic struct {
	Count    int  `json:"connections"`
	Fetching bool `json:"fetching,omitempty"` // Each asks for 50 KB to 10 MB at a time. Otherwise it reads an endless stream.
	Idle     int  `json:"idle,omitempty"`     // So many more are open, and silent.
}

func (t Traffic) String() string {
	text := fmt.Sprint(t.Count, " bulk")
	if t.Fetching {
		text = fmt.Sprint(t.Count, " fetching")
	}
	if t.Idle > 0 {
		text += fmt.Sprint(", ", t.Idle, " idle")
	}
	return text
}

// Connections is what was measured with some traffic.
type Connections struct {
	Traffic
	Bulk
	Peak      float64        `json:"peak,omitempty"`       // This is the most that the kernel carried in 100 ms, over the capacity.
	SmallMS   report.Summary `json:"small_ms"`             // Another tenant then fetches 10 MB beside them, on a warm connection.
	PlainGbps float64        `json:"plain_gbps,omitempty"` // The same traffic gets this with no scheduler and no cap.
}

const (
	// With more connections than this, send buffers are capped, or the whole machine's TCP would run short of memory.
	crowdedAbove      = 1000
	crowdedSendBuffer = 2 << 20
	loneFetchSize     = 50_000
)

// traffics lists the cases. The first is the one that streams are measured with too.
func (o Options) traffics() (all []Traffic) {
	for _, n := range append([]int{o.Streams}, o.Connections...) {
		if n > 0 && !slices.Contains(all, Traffic{Count: n}) {
			all = append(all, Traffic{Count: n}, Traffic{Count: n, Fetching: true})
		}
	}
	if o.Idle > 0 {
		all = append(all, Traffic{Count: o.Streams, Idle: o.Idle})
	}
	return all
}

// measureProgram gives each case a new cluster.
func measureProgram(ctx context.Context, o Options, with rigger) (*Program, error) {
	p := new(Program)
	if err := with(ctx, o, func(r rig) error { return r.timeLoneFetch(ctx, o, &p.LoneFetchMS) }); err != nil {
		return nil, err
	}
	for _, traffic := range o.traffics() {
		if len(o.Cases) > 0 && !slices.Contains(o.Cases, traffic.String()) {
			continue
		}
		c := Connections{Traffic: traffic}
		if err := with(ctx, o, func(r rig) error { return c.measure(ctx, o, r) }); err != nil {
			return nil, fmt.Errorf("with %v: %w", traffic, err)
		}
		p.ByConnections = append(p.ByConnections, c)
	}
	p.Connections, p.ByConnections = p.ByConnections[0], p.ByConnections[1:]
	return p, nil
}

func (p *Program) cases() []*Connections {
	all := []*Connections{&p.Connections}
	for i := range p.ByConnections {
		all = append(all, &p.ByConnections[i])
	}
	return all
}

// measureInPlace leaves InPlace out, and says why, where the machine or the user cannot schedule in place.
func (r *Result) measureInPlace(ctx context.Context, o Options) (err error) {
	r.InPlace, err = measureProgram(ctx, o, withInPlace)
	refusal, refused := errors.AsType[*tunnel.Error](err)
	if errors.Is(err, netns.ErrUnavailable) || refused && refusal.Code == tunnel.NotInPlace {
		r.NotInPlace = err.Error()
		return nil
	} else if err != nil {
		return err
	}
	for _, c := range r.InPlace.cases() {
		if c.Count+c.Idle > crowdedAbove {
			continue
		}
		plain := Connections{Traffic: c.Traffic}
		if err := withPlainTCP(ctx, o, func(r rig) error { return plain.measure(ctx, o, r) }); err != nil {
			return err
		}
		c.PlainGbps = plain.Gbps
	}
	return withPlainTCP(ctx, o, func(plain rig) error { return plain.timeLoneFetch(ctx, o, &r.InPlace.PlainLoneFetchMS) })
}

func (c *Connections) measure(ctx context.Context, o Options, r rig) (err error) {
	if c.Count > crowdedAbove {
		if err := r.capSendBuffers(crowdedSendBuffer); err != nil {
			return err
		}
	}
	go serveFetches(r.server)
	var further []step
	if r.agents != nil {
		further = append(further, func(ctx context.Context) error { return r.timeFetches(ctx, o, smallSize, &c.SmallMS) })
	}
	run := func() (err error) {
		open := func(ctx context.Context) ([]worker, error) { return r.open(ctx, c.Traffic) }
		c.Bulk, err = saturate(ctx, o, r.agents, open, further...)
		return err
	}
	if r.network == nil {
		return run()
	}
	c.Peak, err = peakDuring(ctx, r.network, o.Capacity, run)
	return err
}

// open makes the first tenant's connections, and returns the work of those that are not idle.
func (r rig) open(ctx context.Context, t Traffic) (workers []worker, err error) {
	dial, err := r.dialFor(ctx, jobTenants[0].Name)
	if err != nil {
		return nil, err
	}
	for range t.Count + t.Idle {
		f, err := newFetcher(ctx, dial)
		if err != nil {
			return nil, err
		}
		workers = append(workers, func(total *atomic.Int64) error { return f.keepBusy(t.Fetching, total) })
	}
	return workers[:t.Count], nil
}

func (r rig) timeLoneFetch(ctx context.Context, o Options, ms *report.Summary) error {
	go serveFetches(r.server)
	return r.timeFetches(ctx, o, loneFetchSize, ms)
}

// timeFetches has the second tenant fetch now and then, on one connection.
func (r rig) timeFetches(ctx context.Context, o Options, size int, ms *report.Summary) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	dial, err := r.dialFor(ctx, jobTenants[1].Name)
	if err != nil {
		return err
	}
	f, err := newFetcher(ctx, dial)
	if err != nil {
		return err
	}
	fetch := func() error { return f.fetch(size, new(atomic.Int64)) }
	if err := fetch(); err != nil {
		return err
	}
	*ms, err = timeRounds(ctx, o, max(smallGap*coflow.Rate(o.Capacity).Time(coflow.Bytes(size)), leastGap), fetch)
	return err
}

func (p *Program) print(w io.Writer, title string) {
	orBlank := func(figure float64) string {
		if figure == 0 {
			return ""
		}
		return fmt.Sprintf("%.2f", figure)
	}
	t := report.NewTable(w)
	fmt.Fprintf(t, "\n%s\tGbps\tplain TCP's\tsender cores\treceiver cores\tbusiest 100 ms\tanother tenant's 10 MB, p50 ms\tp99\n", title)
	for _, c := range p.cases() {
		fmt.Fprintf(t, "%v\t%.2f\t%s\t%.2f\t%.2f\t%s\t%.2f\t%.2f\n",
			c.Traffic, c.Gbps, orBlank(c.PlainGbps), c.SenderCores, c.ReceiverCores, orBlank(c.Peak), c.SmallMS.P50, c.SmallMS.P99)
	}
	t.Flush()
	fmt.Fprintf(w, "A lone fetch of 50 KB takes %.2f ms", p.LoneFetchMS.P50)
	if plain := p.PlainLoneFetchMS.P50; plain > 0 {
		fmt.Fprintf(w, ", and %.2f ms by plain TCP", plain)
	}
	fmt.Fprintln(w, ".")
}
