package controlbench

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sys/hugepages"
)

const (
	replayTurn   = 8 * time.Millisecond
	replayLength = 10 * time.Second
)

// BenchmarkPlanner plays the load of `bench control` to a planner alone, on a simulated clock. It runs the planner's shards
// one after the other and times each, so a small machine can tell what a large one would wait for. Give -v for each
// second's figures, and -tagfocus=stage=. to pprof to leave out the load. It takes 10 GB.
func BenchmarkPlanner(b *testing.B) {
	const heap = 10 << 30
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // Most of the heap is the load's, so collections run between the seconds.
	region := hugepages.Prefer(heap)
	for _, hosts := range []int{2000, 20_000} {
		b.Run(fmt.Sprint(hosts, "hosts"), func(b *testing.B) {
			var busiest cost
			for b.Loop() {
				r := newReplay(b, hosts)
				for second := range replayLength / time.Second {
					runtime.GC()
					region.Populate(heap, heap) // as a leader does
					spent := r.play(time.Second)
					if testing.Verbose() {
						b.Logf("second %d: %v", second, spent)
					}
					if total := spent.total(); total.work > busiest.work {
						busiest = total
					}
				}
			}
			b.ReportMetric(busiest.work.Seconds(), "peak-cores")
			b.ReportMetric(busiest.path.Seconds(), "peak-path")
		})
	}
}

// A stage is a kind of the planner's work.
type stage int

const (
	turns stage = iota
	plans
	checkpoints
	stages
)

func (s stage) String() string { return [...]string{"turns", "plans", "checkpoints"}[s] }

// A cost has the time of some work on one thread, and its critical path: the time with a thread for each shard.
type cost struct{ work, path time.Duration }

// spending covers a stretch of a replay.
type spending struct {
	byStage                            [stages]cost
	decoding, longestPath              time.Duration
	reports, rows, leases, ends, saved int
	allocated                          uint64
}

func (s spending) total() (sum cost) {
	for _, c := range s.byStage {
		sum = cost{sum.work + c.work, sum.path + c.path}
	}
	return sum
}

func (s spending) String() string {
	text := fmt.Sprintf("%dk reports, %dk rows, %dk leases, %dk ends, %dk saved; work/path in ms: all %d/%d",
		s.reports/1000, s.rows/1000, s.leases/1000, s.ends/1000, s.saved/1000, s.total().work.Milliseconds(), s.total().path.Milliseconds())
	for i, c := range s.byStage {
		text += fmt.Sprintf(", %v %d/%d", stage(i), c.work.Milliseconds(), c.path.Milliseconds())
	}
	return text + fmt.Sprintf("; longest %d; decoding %d; %d MB", s.longestPath.Milliseconds(), s.decoding.Milliseconds(), s.allocated>>20)
}

// A replay stands in for the sockets and the log, which commits everything by the next turn.
type replay struct {
	planner   *plan.Planner
	workers   []*replayWorker
	now       coflow.Time
	origin    coflow.Time // of the measured window
	nextSave  coflow.Time
	lastID    coflow.ID
	committed []plan.Change
	sealed    map[int][]coflow.ID // by the turn in which their seals end them
	buffer    plan.CheckpointBuffer
	backlog   plan.Backlog
	decoded   [24]wire.Report // as many as a reader takes in a round
	spent     spending
	overlap   time.Duration // the work of the present stage that is off its critical path
}

type replayWorker struct {
	*worker
	rng     *rand.Rand
	started map[coflow.ID]shuffle // in this turn
	leases  [][]byte
	reports [][]byte
}

func newReplay(b *testing.B, hosts int) *replay {
	const tenants = 400
	r := &replay{now: longLife, nextSave: longLife, origin: coflow.Never, sealed: map[int][]coflow.ID{}, backlog: plan.Backlog{Hosts: hosts}}
	r.planner = plan.New(r.now, plan.Config{Term: 1, Hosts: hosts, Spread: r.spread, StateOf: func(coflow.ID) coflow.State { return coflow.Complete }})
	r.backlog.Shards = r.planner.Shards()
	cluster := plan.Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}, Weights: map[coflow.Tenant]float64{}}
	for t := range coflow.Tenant(tenants) {
		cluster.Weights[t] = 1
	}
	o := Options{Agents: hosts, Coflows: hosts * 3 / 2, Tenants: tenants, Churn: 1, InPlace: true, Duration: replayLength, Seed: 1}
	for i := range hosts / workerSize {
		w := &worker{workerOrders: ordersFor(o, "", i, hosts/workerSize), rules: policy.New(cluster.Settings)}
		w.origin.Store(int64(coflow.Never))
		var err error
		w.traffic, err = newTraffic(w.Options)
		if err != nil {
			b.Fatal(err)
		}
		played := &replayWorker{worker: w, rng: rand.New(rand.NewPCG(w.Seed, 2)), started: map[coflow.ID]shuffle{}}
		for h := range coflow.Host(w.Agents) {
			a := &agent{worker: w, report: wire.Report{Host: w.First + h, Incarnation: 1, Capacity: capacity, Full: true}}
			a.pace.Hear(&wire.Lease{ReportGap: wire.MaxReportGap})
			a.markBudget = 1
			a.nextReport.Store(int64(r.now) + played.rng.Int64N(int64(wire.MaxReportGap)))
			a.sharedAt = r.now - time.Duration(played.rng.Int64N(int64(time.Second)))
			w.agents = append(w.agents, a)
			cluster.Hosts[w.First+h] = capacity
		}
		r.workers = append(r.workers, played)
	}
	r.planner.Configure(r.now, cluster)
	r.play(wire.MaxReportGap)
	const waves = 200
	for wave := range waves {
		for _, w := range r.workers {
			for i := wave; i < len(w.traffic.longLived); i += waves {
				r.register(w, w.traffic.longLived[i])
			}
		}
		r.play(replayTurn)
		if wave%(waves/4) == 0 {
			runtime.GC()
		}
	}
	r.play(settle)
	r.origin = r.now
	return r
}

func (r *replay) register(w *replayWorker, s shuffle) {
	r.lastID++
	a := plan.Admission{Ticket: coflow.Ticket{Coflow: r.lastID, Tenant: coflow.Tenant(s.Tenant), Weight: 1}, Idle: longLife, Turnover: 1}
	senders, receivers := s.FirstWave()
	for _, h := range append(senders, receivers...) {
		a.Hosts = append(a.Hosts, w.First+h)
	}
	a.Ticket.Width = uint32(len(a.Hosts))
	r.committed = append(r.committed, plan.Change{Kind: plan.Admit, Coflow: r.lastID, Admission: &a})
	sealedIn := int((r.now+s.life)/replayTurn) + 1
	r.sealed[sealedIn] = append(r.sealed[sealedIn], r.lastID)
	s.firstFlow = coflow.FirstTunnelFlow
	w.started[r.lastID] = s
}

func (r *replay) play(span time.Duration) spending {
	r.spent = spending{}
	for end := r.now + span; r.now < end; r.now += replayTurn {
		var load sync.WaitGroup
		for _, w := range r.workers {
			for t := w.traffic; len(t.arrivals) > 0 && t.arrivals[0].At <= r.now-r.origin; t.arrivals = t.arrivals[1:] {
				r.register(w, t.arrivals[0])
			}
			load.Go(func() { w.play(r.now) })
		}
		load.Wait()
		r.readReports()
		r.turn()
	}
	return r.spent
}

func (w *replayWorker) play(now coflow.Time) {
	var lease wire.Lease
	for _, encoded := range w.leases {
		if lease.Decode(encoded) == nil {
			w.agents[lease.Host-w.First].takeLease(now, &lease)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(w.started)) {
		s := w.started[id]
		for host, u := range s.script(w.First, now, now+time.Minute, w.rules) {
			w.agents[host].expect(id, u)
		}
	}
	clear(w.started)
	w.leases, w.reports = w.leases[:0], w.reports[:0]
	for _, a := range w.agents {
		if coflow.Time(a.nextReport.Load()) <= now {
			a.send(now, w.rng.Float64(), func(r *wire.Report) { w.reports = appendEncoded(w.reports, r.Append) })
		}
	}
}

// appendEncoded uses again the memory of the messages that the list has held before.
func appendEncoded(list [][]byte, appendMessage func([]byte) []byte) [][]byte {
	list = slices.Grow(list, 1)[:len(list)+1]
	list[len(list)-1] = appendMessage(list[len(list)-1][:0])
	return list
}

func (r *replay) readReports() {
	began := time.Now()
	var round []*wire.Report
	for _, w := range r.workers {
		for some := range slices.Chunk(w.reports, len(r.decoded)) {
			for i, encoded := range some {
				if report := &r.decoded[i]; report.Decode(encoded) == nil {
					round = append(round, report)
					r.spent.reports++
					r.spent.rows += plan.Rows(report)
				}
			}
			r.backlog.Add(r.backlog.Spare().Set(round...))
			round = round[:0]
		}
	}
	r.spent.decoding += time.Since(began)
}

func (r *replay) turn() {
	p := r.planner
	r.time(turns, func() {
		for more := true; more; r.committed = r.committed[:0] {
			turn := plan.Turn{Changes: r.committed, BeforePlan: true}
			turn.Reports, more = r.backlog.Next()
			p.Take(r.now, turn)
		}
	})
	r.time(plans, func() {
		p.Plan(r.now, func(l *wire.Lease) {
			w := r.workers[l.Host/workerSize]
			w.leases = appendEncoded(w.leases, l.Append)
			r.spent.leases++
		})
	})
	if r.now >= r.nextSave {
		r.nextSave += plan.CheckpointPeriod
		r.time(checkpoints, func() {
			p.Saved(r.now, p.LastCheckpoint())
			for _, saved := range p.CheckpointIn(&r.buffer) {
				r.spent.saved += 1 + len(saved.Marks) + len(saved.Sinks)
			}
		})
	}
	for _, s := range p.Starts() {
		s.Number = 1
		p.Started(s)
	}
	for _, id := range r.sealed[int(r.now/replayTurn)] {
		r.spent.ends++
		r.committed = append(r.committed, plan.Change{Kind: plan.End, Coflow: id, State: coflow.Complete})
	}
}

func (r *replay) time(s stage, do func()) {
	if r.now < r.origin {
		do()
		return
	}
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(allocated)
	r.spent.allocated -= allocated[0].Value.Uint64()
	r.overlap = 0
	pprof.Do(context.Background(), pprof.Labels("stage", s.String()), func(context.Context) {
		began := time.Now()
		do()
		work := time.Since(began)
		r.spent.byStage[s].work += work
		r.spent.byStage[s].path += work - r.overlap
		r.spent.longestPath = max(r.spent.longestPath, work-r.overlap)
	})
	metrics.Read(allocated)
	r.spent.allocated += allocated[0].Value.Uint64()
}

// spread gives each shard to the thread that would be free first.
func (r *replay) spread(threads, shards int, do func(shard int)) {
	busy := make([]time.Duration, threads)
	for shard := range shards {
		began := time.Now()
		do(shard)
		took := time.Since(began)
		busy[slices.Index(busy, slices.Min(busy))] += took
		r.overlap += took
	}
	r.overlap -= slices.Max(busy)
}
