package controlbench

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/hugepages"
)

// The replayed log is that of ten workers, which repeat one stretch of peak with its burst.
const (
	replayWorkers, replayTenants = 10, 400
	replayCycle                  = 10 * time.Second
	replayBurst                  = 4 * time.Second
	replayTick                   = 10 * time.Millisecond
	replayEpoch                  = 57 * 365 * 24 * time.Hour
	savePeriod                   = 4 * plan.CheckpointPeriod
)

// An outline is what the log needs of a shuffle.
type outline struct {
	at, life  time.Duration
	tenant    int
	hosts     []coflow.Host
	receivers []coflow.Host
}

func outlineOf(s shuffle) *outline {
	senders, receivers := s.FirstWave()
	o := &outline{at: s.At, life: s.life, tenant: s.Tenant, hosts: append(senders, receivers...)}
	for _, f := range s.Flows {
		o.receivers = append(o.receivers, f.Dst)
	}
	slices.Sort(o.receivers)
	o.receivers = slices.Clone(slices.Compact(o.receivers))
	return o
}

// A replayed coflow is an outline that one worker has started.
type replayed struct {
	*outline
	id      coflow.ID
	worker  int
	started coflow.Time
}

// A logWriter makes the entries that a leader would propose, in virtual time.
type logWriter struct {
	now      coflow.Time
	lastID   coflow.ID
	arrivals []*outline
	next     int
	due      map[time.Duration][]*replayed // by tick, the coflows that are then saved, end or get their exact counts
	entries  [][]byte
}

func newLogWriter(b *testing.B) *logWriter {
	t, err := newTraffic(Options{Agents: workerSize, Tenants: replayTenants, Coflows: 3000, Churn: 1, InPlace: true, Duration: replayCycle, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	w := &logWriter{due: map[time.Duration][]*replayed{}}
	setup := registry.Configure{Limits: &registry.Limits{Active: unlimited, TenantActive: unlimited}, Era: uint64(replayEpoch / time.Second)}
	for i, tenant := range t.tenants {
		setup.Tenants = append(setup.Tenants, registry.Tenant{ID: coflow.Tenant(i), Name: tenant.Name, Weight: tenant.Weight})
	}
	for h := range replayWorkers * workerSize {
		setup.Hosts = append(setup.Hosts, registry.Host{ID: coflow.Host(h), Name: cluster.HostName(h)})
	}
	w.propose(setup)
	r := registry.New()
	if _, err := r.Apply(0, setup); err != nil {
		b.Fatal(err)
	}
	w.lastID = r.LastID()
	for _, s := range t.arrivals {
		w.arrivals = append(w.arrivals, outlineOf(s))
	}
	for _, s := range t.longLived {
		w.startOnAll(outlineOf(s))
	}
	return w
}

func (w *logWriter) propose(c registry.Command) {
	w.entries = append(w.entries, registry.Encode(compat.Newest, replayEpoch+w.now, c))
}

func (w *logWriter) schedule(c *replayed, at coflow.Time) {
	tick := max(at, w.now+replayTick) / replayTick
	w.due[tick] = append(w.due[tick], c)
}

func (w *logWriter) startOnAll(o *outline) {
	for worker := range replayWorkers {
		w.start(o, worker)
	}
}

func (w *logWriter) start(o *outline, worker int) {
	w.lastID++
	c := &replayed{outline: o, id: w.lastID, worker: worker, started: w.now}
	reg := registry.Register{
		Tenant: coflow.Tenant(o.tenant), Name: fmt.Sprint(worker*workerSize, "-", c.id%1e8), Idle: longLife,
		Arrival: coflow.Arrival(1).Add(replayEpoch + w.now), Asked: []registry.Reading{{Clock: 1 << 63, At: w.now}},
	}
	for _, h := range o.hosts {
		reg.Hosts = append(reg.Hosts, c.place(h))
	}
	reg.Entrances = reg.Hosts[:1]
	w.propose(reg)
	w.schedule(c, w.now+min(o.life, savePeriod*time.Duration(c.id%20)/20))
}

func (c *replayed) place(h coflow.Host) coflow.Host { return h + coflow.Host(c.worker*workerSize) }

func (c *replayed) service(age time.Duration) coflow.Bytes {
	return coflow.Bytes(len(c.receivers)) * coflow.Bytes(age)
}

// progress has the sums of half of the receivers, since a host reports once in two savePeriods.
func (c *replayed) progress(age time.Duration) plan.Progress {
	p := plan.Progress{Coflow: c.id, Width: uint32(len(c.hosts)), Busiest: coflow.Bytes(age), WithSums: c.service(age)}
	for i, h := range c.receivers {
		if (i+int(age/savePeriod))%2 == 0 {
			p.Sinks = append(p.Sinks, plan.SinkBytes{Sink: wire.HostSink(c.place(h)), Sum: coflow.Bytes(age)})
		}
	}
	return p
}

// second returns the entries of the next second.
func (w *logWriter) second() [][]byte {
	for range time.Second / replayTick {
		if w.now%replayCycle == 0 {
			w.next = 0
		}
		for ; w.next < len(w.arrivals) && w.arrivals[w.next].at <= w.now%replayCycle; w.next++ {
			w.startOnAll(w.arrivals[w.next])
		}
		w.saveAndEnd(w.due[w.now/replayTick])
		delete(w.due, w.now/replayTick)
		w.now += replayTick
	}
	w.propose(registry.Expire{})
	entries := w.entries
	w.entries = nil
	return entries
}

func (w *logWriter) saveAndEnd(due []*replayed) {
	var saved registry.Checkpoint
	for _, c := range due {
		switch age := w.now - c.started; {
		case age >= c.life+savePeriod:
			saved = append(saved, plan.Progress{Coflow: c.id, WithSums: c.service(c.life), Settled: true, Exact: true})
		case age+replayTick > c.life:
			word := coflow.Seal{Tunnels: true, Received: true, AcceptBroken: true}
			w.propose(registry.Seal{By: registry.Caller{Tenant: coflow.Tenant(c.tenant)}, Coflow: c.id, Seal: word})
			w.schedule(c, w.now+wire.MaxReportGap)
			if c.life == longLife {
				w.start(c.outline, c.worker)
			}
		default:
			saved = append(saved, c.progress(age))
			w.schedule(c, min(w.now+savePeriod, c.started+c.life))
		}
	}
	for piece := range slices.Chunk(saved, 500) {
		w.propose(piece)
	}
}

// applyEntries returns how long a member takes to apply some entries, and the part of that which goes to checkpoints.
func applyEntries(b *testing.B, r *registry.Registry, entries [][]byte) (all, checkpoints time.Duration) {
	began := time.Now()
	var arena registry.Arena
	for _, entry := range entries {
		arena.Reset()
		now, command, err := arena.Decode(entry)
		if err == nil {
			_, err = r.Apply(now, command)
		}
		if err != nil {
			b.Fatal(err)
		}
		before := all
		all = time.Since(began)
		if _, is := command.(registry.Checkpoint); is {
			checkpoints += all - before
		}
	}
	return all, checkpoints
}

func liveMB() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc) / 1e6
}

// BenchmarkLog applies the log of 20,000 hosts, 400 tenants and 30,000 coflows, as each member does. An iteration is ten
// virtual seconds, of which one is a burst. With -benchtime 90x -v it shows the registry's memory over 15 minutes.
func BenchmarkLog(b *testing.B) {
	hugepages.Prefer(3 << 30) // as a member does
	w, r := newLogWriter(b), registry.New()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The writer's garbage must not be collected on the member's time.
	var steady, burst, checkpoints []time.Duration
	var collection time.Duration
	logged, empty := 0, liveMB()
	for b.Loop() {
		for range replayCycle / time.Second {
			at := w.now % replayCycle
			entries := w.second()
			all, part := applyEntries(b, r, entries)
			for _, entry := range entries {
				logged += len(entry)
			}
			if at == replayBurst {
				burst, checkpoints = append(burst, all), append(checkpoints, part)
			} else {
				steady = append(steady, all)
			}
		}
		began := time.Now()
		live := liveMB()
		collection = time.Since(began)
		if w.now%time.Minute == 0 {
			b.Logf("after %v: %+v, %.0f MB", w.now, r.Counts(), live-empty)
		}
	}
	b.ReportMetric(liveMB()-empty, "registry-MB")
	began := time.Now()
	snapshot := r.Snapshot()
	held := time.Since(began)
	b.ReportMetric(float64(len(snapshot.Encode()))/1e6, "snapshot-MB")
	b.ReportMetric(float64(logged)/1e6/w.now.Seconds(), "log-MB/s")
	b.ReportMetric(0, "ns/op")
	median := func(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)/2] }
	for unit, took := range map[string]time.Duration{
		"steady-ms/s": median(steady), "burst-ms/s": median(burst), "burst-checkpoints-ms/s": median(checkpoints),
		"collection-ms": collection, "capture-ms": held, "encode-ms": time.Since(began) - held,
	} {
		b.ReportMetric(float64(took.Milliseconds()), unit)
	}
}
