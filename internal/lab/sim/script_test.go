//go:build !race

package sim

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// The adversarial workloads and slow hosts are the black-box audit's, in virtual time. Their jobs answer to what happens, which those of a
// workload file cannot, so a script plays them in its place.

var (
	scriptSeed  = flag.Uint64("seed", 1, "draw the load of the scripted tests from this `number`")
	scriptSlice = flag.Float64("slice", 0.1, "the reserved `part` of every port in the scripted tests")
	// With the default, weights would make up for much of what the slice fails to do.
	scriptLag = flag.Duration("share-lag", time.Hour, "the share `lag` in the scripted tests, or 0 for the default")
)

const (
	ms = time.Millisecond
	// calm comes before each round of faults and after the last.
	calm = 2500 * ms
)

// A testbed is the cluster on which a script plays, and what befalls it.
type testbed struct {
	hosts    int
	capacity coflow.Rate
	weights  map[string]float64
	rounds   []round
}

// A round is faults that begin together and last equally long. Those that strike a host strike the same one.
type round struct {
	faults string // names, with spaces between
	length time.Duration
	host   coflow.Host
}

// A script runs among the jobs of a simulation.
type script struct {
	*control
	sim    *simulation
	stopAt coflow.Time // after which no job starts, all readers read and all endless flows are closed
	names  int
	wanted []string // promises that its faults put to the test
}

// playScript plays a load on a testbed. Every job must end, and the audit must find evidence for each promise that is at stake.
func playScript(t *testing.T, st testbed, load func(*script)) {
	playScriptWithSlice(t, *scriptSlice, st, load)
}

func playScriptWithSlice(t *testing.T, slice float64, st testbed, load func(*script)) {
	playScriptWith(t, scriptSettings(slice), st, load)
}

func scriptSettings(slice float64) coflow.Settings {
	settings := coflow.DefaultSettings()
	settings.Slice, settings.ShareLag = slice, *scriptLag
	return settings
}

func playScriptWith(t *testing.T, settings coflow.Settings, st testbed, load func(*script)) {
	r := runScript(t, settings, st, load)
	if err := r.Err(); err != nil {
		r.Findings.Print(t.Output())
		t.Error(err)
	}
}

// runScript leaves the verdicts to its caller.
func runScript(t *testing.T, settings coflow.Settings, st testbed, load func(*script)) *report.Report {
	t.Parallel()
	s := newScript(t, settings, st)
	s.open++
	s.agenda.add(warmUp, func() { load(s) })
	s.agenda.add(s.stopAt, s.done)
	s.sim.engine.run(s.sim.watchdog(t.Context()))
	r, err := s.sim.finish()
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("longest stall %.3f s, share short by %.3f s, busiest port %.3f; %d coflows; ended %.1f s after its load",
		r.Promises[report.Progress].Worst, r.Promises[report.TenantShare].Worst, r.Promises[report.PortCapacity].Worst,
		s.names, (s.endedAt - s.stopAt).Seconds())
	if s.open > 0 {
		t.Errorf("%d jobs never ended", s.open)
	}
	for _, promise := range s.wanted {
		if r.Promises[promise].Checked == 0 {
			t.Errorf("the run is no evidence for %s", promise)
		}
	}
	return r
}

func newScript(t *testing.T, settings coflow.Settings, st testbed) *script {
	w := &workload.Workload{Hosts: st.hosts, Link: st.capacity, Scale: float64(25_000 * coflow.Mbps / st.capacity)}
	for _, name := range slices.Sorted(maps.Keys(st.weights)) {
		w.Tenants = append(w.Tenants, workload.Tenant{Name: name, Weight: st.weights[name]})
	}
	config := Config{Workload: w, Settings: settings, Seed: *scriptSeed, Threads: 1}
	// The audit lets a flow wait for two round trips before it is owed anything, so it must know of a healthy long path.
	for _, r := range st.rounds {
		if strings.Contains(r.faults, "delay-8ms") {
			config.longestTrip = DefaultRoundTrip + 8*ms
		}
	}
	sim, err := newSimulation(config)
	if err != nil {
		t.Fatal(err)
	}
	sim.appModels = map[coflow.FlowKey]*appModel{}
	s := &script{control: sim.control, sim: sim, wanted: []string{report.Progress, report.TenantShare, report.PortCapacity}}
	limits := registry.Limits{Active: 128, TenantQueued: 32}
	if _, err := s.registry.Apply(0, registry.Configure{Revision: s.registry.Setup().Revision, Limits: &limits}); err != nil {
		t.Fatal(err)
	}
	at := warmUp + calm
	for _, r := range st.rounds {
		for name := range strings.FieldsSeq(r.faults) {
			faultsByName[name](injection{s, name, s.sim.machines[r.host], at, at + r.length})
		}
		at += r.length + calm
	}
	s.stopAt = at
	return s
}

// An injection is one fault in its place and time.
type injection struct {
	*script
	name     string
	host     *machine
	from, to coflow.Time
}

// faultsByName have the names and the timing of the black-box audit's, and excuse what they excuse there.
var faultsByName = map[string]func(injection){
	"kill-leader":   injected(fault.KillLeader, report.ServiceRollback),
	"kill-all":      injected(fault.KillCoordinators, report.Floor),
	"cut-leases":    injected(fault.CutAgent, report.Floor),
	"kill-agent":    injected(fault.KillAgent),
	"pause-agent":   injected(fault.PauseAgent),
	"kill-again":    killAgain,
	"lose-frames":   loseFrames,
	"damage-frames": damageFrames,

	"delay-8ms":   delay(8 * ms),
	"delay-12ms":  delay(12 * ms),
	"delay-40ms":  delay(40 * ms),
	"delay-300ms": delay(300 * ms),

	"starve-agent": pauses(45*ms, 5*ms),
	"jolt-agent":   pauses(200*ms, 350*ms),
	"pinch-agent":  pauses(25*ms, 75*ms),
	"choke-agent":  pauses(8*ms, 2*ms),
	"nudge-agent":  func(b injection) { b.pause(30*ms, 770*ms) },
	"excuse": func(b injection) { // the brief stops beside it count as a fault
		b.to += 30 * ms
		b.note(record.AgentPaused)
	},
	"noisy-host": func(b injection) { b.preempt(20*ms, 180*ms) },
	"noisy-hosts": func(b injection) { // all of them, one after the other
		for _, b.host = range b.sim.machines {
			b.preempt(12*ms, 488*ms)
			b.from += 17 * ms
		}
	},
	"hogged-host": func(b injection) {
		b.note(record.AgentPaused)
		b.preempt(25*ms, 75*ms)
	},
}

func injected(kind fault.Kind, tests ...string) func(injection) {
	return func(b injection) {
		b.inject(kind, b.from, b.to-b.from)
		b.wanted = append(b.wanted, tests...)
	}
}

func (b injection) inject(kind fault.Kind, at coflow.Time, length time.Duration) {
	b.schedule(fault.Fault{Kind: kind, Target: int(b.host.id), Start: at - warmUp, Length: length}, b.sim.machines)
}

func (b injection) note(effect record.Effect) {
	b.history.AddFault(record.Fault{Name: b.name, Effect: effect, Start: b.from, End: b.to, Hosts: []coflow.Host{b.host.id}})
}

func (b injection) impair(p impairment) {
	p.host = b.host.id
	p.from = b.from
	p.to = b.to
	b.impairments = append(b.impairments, p)
}

func killAgain(b injection) {
	const restart, runs = 20 * ms, 600 * ms
	for at := b.from; at < b.to; at += restart + runs {
		b.inject(fault.KillAgent, at, restart)
	}
}

// loseFrames severs a host's paths, and at the end resets its connections, so that what was held back is lost.
func loseFrames(b injection) {
	b.note(record.PathBroken)
	b.impair(impairment{severed: true})
	for _, m := range b.sim.machines {
		m.agenda.add(b.to, func() {
			for peer := range coflow.Host(len(m.links)) {
				if m.running() && (m == b.host || peer == b.host.id) {
					m.dropAccepted(peer)
					m.dropDialled(peer)
				}
			}
		})
	}
}

func damageFrames(b injection) {
	b.note(record.PathBroken)
	b.impair(impairment{damageEvery: b.Workload.Link.Over(50 * ms)})
}

// delay lengthens a host's round trips. Over 10 ms, that is a fault for tenant_share.
func delay(roundTrip time.Duration) func(injection) {
	return func(b injection) {
		if roundTrip > 10*ms {
			b.note(record.PathSlow)
		}
		b.impair(impairment{delay: roundTrip / 2})
	}
}

// pauses keeps stopping an agent as an injected fault.
func pauses(stops, runs time.Duration) func(injection) {
	return func(b injection) {
		b.pause(stops, runs)
		b.to += stops
		b.note(record.AgentPaused)
	}
}

// pause keeps stopping an agent by signal.
func (b injection) pause(stops, runs time.Duration) {
	for at := b.from; at < b.to; at += stops + runs {
		b.host.agenda.add(at, func() { b.host.applyFault(fault.Fault{Kind: fault.PauseAgent}, 1) })
		b.host.agenda.add(at+stops, func() { b.host.applyFault(fault.Fault{Kind: fault.PauseAgent}, -1) })
	}
}

// preempt keeps taking an agent's processor away. Each stall is on the record, and too brief to excuse a backlog.
func (b injection) preempt(stops, runs time.Duration) {
	m := b.host
	for at := b.from; at < b.to; at += stops + runs {
		m.agenda.add(at, func() { m.paused++ })
		m.agenda.add(at+stops, func() {
			m.paused--
			m.handleBacklog()
		})
		b.history.AddStall(record.Stall{Start: at, End: at + stops, Hosts: []coflow.Host{m.id}})
	}
}

func (s *script) running() bool { return s.now < s.stopAt }

func (s *script) done() {
	s.open--
	s.endedAt = s.now
}

// stream returns dice for one worker, so that what it draws does not depend on when the others do.
func (s *script) stream(n int) *rand.Rand { return rand.New(rand.NewPCG(s.Seed, uint64(n))) }

// bytes draws a size between two lengths of a port's time, evenly on a logarithmic scale.
func (s *script) bytes(dice *rand.Rand, least, most time.Duration) coflow.Bytes {
	return coflow.Bytes(float64(s.Workload.Link) * least.Seconds() * math.Pow(float64(most)/float64(least), dice.Float64()))
}

// loop starts work at some time, and again whenever it says that it is done, for as long as the load runs.
func (s *script) loop(from coflow.Time, work func(again func())) {
	var again func()
	again = func() {
		if s.running() {
			work(again)
		}
	}
	s.agenda.add(max(from, s.now), again)
}

// tick does something in every period from some time on, and then last once the load has stopped.
func (s *script) tick(from coflow.Time, period time.Duration, do, last func()) {
	s.agenda.add(max(from, s.now), func() {
		if !s.running() {
			last()
			return
		}
		do()
		s.tick(s.now+period, period, do, last)
	})
}

func nothing() {}

// A transfer is what a job wants of one flow.
type transfer struct {
	src, dst    coflow.Host
	size        coflow.Bytes
	delay       time.Duration // before it is opened
	senderQuits bool          // half way through the first attempt
	appModel
}

// A scriptedJob is the life of one coflow.
type scriptedJob struct {
	*script
	id    coflow.ID
	first coflow.FlowID // of its flows
	flows int           // how many have been started
	busy  int           // how many of those are not over
	idle  func()
	over  bool
}

// admit registers a coflow, and calls then once it is active. When the coflow has ended, it calls ended.
func (s *script) admit(tenant string, then func(*scriptedJob), ended func(), entrances ...coflow.Host) {
	s.open++
	s.names++
	id := slices.IndexFunc(s.Workload.Tenants, func(t workload.Tenant) bool { return t.Name == tenant })
	var admitted func(registry.Coflow, error)
	admitted = func(got registry.Coflow, err error) {
		if err == nil && got.State == coflow.Queued {
			s.wait(got.ID, record.Get, func(state coflow.State) bool { return state != coflow.Queued }, admitted)
		}
		if err != nil || got.State != coflow.Active {
			return // unless it is queued, it stays open and fails the test
		}
		s.tickets.add(s.registry.Setup().Ticket(got))
		j := &scriptedJob{script: s, id: got.ID, idle: nothing}
		s.wait(j.id, record.Wait, coflow.State.Ended, func(got registry.Coflow, err error) {
			j.over = true
			if err == nil && got.State != coflow.Failed {
				s.done()
				ended()
			}
		})
		then(j)
	}
	s.register(registry.Register{Tenant: coflow.Tenant(id), Name: fmt.Sprint("job-", s.names), Entrances: entrances}, admitted)
}

// shuffle is a coflow that is sealed at once.
func (s *script) shuffle(tenant string, transfers []transfer, ended func()) {
	s.admit(tenant, func(j *scriptedJob) {
		j.deliver(transfers...)
		j.seal()
	}, ended)
}

// watched is a shuffle whose count is looked up five times a second, for the check of rollback.
func (s *script) watched(tenant string, transfers []transfer, sealFirst bool) {
	s.admit(tenant, func(j *scriptedJob) {
		j.deliver(transfers...)
		j.sealWhen(sealFirst)
		s.tick(s.now, watchPeriod, func() {
			if s.leader != nil {
				s.lookUp(j.id)
			}
		}, nothing)
	}, nothing)
}

func (j *scriptedJob) sealWhen(now bool) {
	if now {
		j.seal()
	} else {
		j.whenIdle(j.seal)
	}
}

func (j *scriptedJob) seal() {
	j.sealCoflow(j.id, coflow.Seal{Flows: coflow.FirstFlows(j.flows)}, nil)
}

func (j *scriptedJob) cancel() {
	cancel := registry.Cancel{By: registry.Caller{Admin: true}, Coflow: j.id, Reason: "its job is over"}
	j.call(record.Call{Op: record.Cancel, Coflow: j.id}, propose(cancel), nil)
}

// whenIdle does something once no flow is left.
func (j *scriptedJob) whenIdle(do func()) {
	if j.busy == 0 {
		do()
	} else {
		j.idle = do
	}
}

// deliver starts flows that are repeated until they arrive.
func (j *scriptedJob) deliver(transfers ...transfer) {
	for _, x := range transfers {
		j.start(x, true)
	}
}

func (j *scriptedJob) start(x transfer, retry bool) {
	key := coflow.FlowKey{Coflow: j.id, Flow: j.first + coflow.FlowID(j.flows)}
	j.flows++
	j.busy++
	j.after(x.delay, func() { j.attempt(key, x, retry) })
}

func (j *scriptedJob) attempt(key coflow.FlowKey, x transfer, retry bool) {
	spec := &workload.Flow{Src: x.src, Dst: x.dst, Bytes: x.size}
	if x.senderQuits {
		spec.RetryAt = (x.size + 1) / 2
	}
	h := x.appModel
	h.closesAt = j.stopAt
	h.ended = func(err error) {
		if err != nil && retry && !j.over {
			key.Attempt++
			x.quitsAt = 0
			j.after(100*ms, func() { j.attempt(key, x, retry) })
			return
		}
		j.busy--
		if j.busy == 0 {
			j.idle()
		}
	}
	j.appModels[key] = &h
	j.tell(x.src, j.hop, &source{spec: spec, ticket: j.tickets.of(j.id), key: key, model: &h})
}
