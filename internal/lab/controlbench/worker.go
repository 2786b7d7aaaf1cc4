package controlbench

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/net/control"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/hugepages"
)

const (
	workerArgument = "control-bench-worker"
	// agentsPerDriver share a goroutine that looks at each of them about once a millisecond.
	agentsPerDriver = 334
	// startGap is about what an agent's handshakes cost. A real agent has a machine to itself, so its first reports do not
	// wait behind thousands of other agents' handshakes.
	startGap = time.Millisecond
	// heapPerAgent lies in huge pages. Without them, much of the load's time goes to page faults and walks.
	heapPerAgent = 2 << 20
	// finishWithin is how long after the load's end a coflow whose flows have all finished may still complete.
	finishWithin = 10 * time.Second
)

// workerOrders tell a worker what to play. The counts in Options are the worker's own part.
type workerOrders struct {
	Options
	First  coflow.Host
	Layout config.Layout
}

// A workerResult covers the measured window, except where it says otherwise.
type workerResult struct {
	Staleness              report.Histogram
	Lag                    report.Histogram // from when a report was due until its agent made it
	LagAtStart             report.Histogram // the same before the window, once the agent has a lease
	Unsaved                report.Histogram // the age of durable counts
	Calls, Flows           int64
	Registrations, AtHomes int64
	Active                 time.Duration // the lives of all coflows together
	LastRegistered         time.Duration // since the window opened
	RegisterBySecond       []report.Histogram

	// The remaining fields cover the whole run.
	Register, Complete callTimes

	Started             time.Duration // from when the agents dialled until all had their connections and a lease
	Unfinished, Expired int64
	ExpiredAtStart      int64 // the part of Expired that came before the window
	ExpiredWhileLate    int64
	LeastMargin         time.Duration // that a lease had left when the next came
	LastNewTerm         time.Duration // from the opening of the window until the last agent got its first lease from a new leader
	Failure             string        // the first
	LookUps             []lookUp
	Withheld            int64 // further look-ups, whose answers had no count
}

// A worker is a process with some agents and the jobs that run among them. Its coflows use only its own hosts. That
// makes no coflow narrower, and spares the workers from telling each other of every coflow.
type worker struct {
	workerOrders
	born      coflow.Time
	dialledAt coflow.Time
	origin    atomic.Int64 // of the measured window
	traffic   *traffic
	rules     *policy.Rules
	agents    []*agent
	leased    atomic.Int64
	newTerms  atomic.Int64 // how often one of its agents has had a new leader's first lease
	homes     []*jobHome
	homesOf   [][]*jobHome // by tenant
	names     atomic.Int64

	mu      sync.Mutex // for the fields of result that are not histograms, and samples until the start
	result  workerResult
	samples []sample
}

// RunChild turns the process into a worker, if Run or Play started it as one. Call it first thing in main or TestMain.
func RunChild() {
	if len(os.Args) != 2 || os.Args[1] != workerArgument {
		return
	}
	if err := serveWorker(json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)); err != nil {
		fmt.Fprintln(os.Stderr, "synthetic agents:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// serveWorker reads its orders, says when it is ready, reads when to start, and writes its result.
func serveWorker(in *json.Decoder, out *json.Encoder) error {
	c := &worker{born: clock.Now(), rules: policy.New(coflow.DefaultSettings())}
	c.origin.Store(int64(coflow.Never))
	if err := in.Decode(&c.workerOrders); err != nil {
		return err
	}
	origin := make(chan coflow.Time, 1)
	go func() {
		for at := coflow.Time(0); in.Decode(&at) == nil; {
			origin <- at
		}
		os.Exit(1) // The parent has gone.
	}()
	hugepages.Prefer(c.Agents * heapPerAgent)
	ctx := context.Background()
	if err := c.prepare(ctx); err != nil {
		return err
	}
	runtime.GC() // A collection now is one less in the measured window.
	if err := out.Encode("ready"); err != nil {
		return err
	}
	return out.Encode(c.play(ctx, <-origin))
}

func (c *worker) prepare(ctx context.Context) (err error) {
	c.traffic, err = newTraffic(c.Options)
	if err != nil {
		return err
	}
	file, err := config.Load(c.Layout.File())
	if err != nil {
		return err
	}
	ca, err := os.ReadFile(c.Layout.CA())
	if err != nil {
		return err
	}
	tokens := make([]string, len(c.traffic.tenants))
	for i, t := range c.traffic.tenants {
		tokens[i], err = readToken(c.Layout.TenantToken(t.Name))
		if err != nil {
			return err
		}
	}
	for range 1 + c.Agents/agentsPerHome {
		process, err := client.New(client.Config{Coordinators: file.APIAddresses(), CA: ca, Token: tokens[0]})
		if err != nil {
			return err
		}
		var tenants []*client.Client
		for _, token := range tokens {
			tenants = append(tenants, process.As(token))
		}
		if _, err := tenants[0].List(ctx, client.Filter{Limit: 1}); err != nil { // The first call opens the connections.
			return err
		}
		c.homes = append(c.homes, &jobHome{clients: tenants})
	}
	if err := c.startAgents(ctx, file); err != nil {
		return err
	}
	for c.leased.Load() < int64(c.Agents) || !c.warm(len(file.Coordinators)-reach.Unlinked(len(file.Hosts), len(file.Coordinators))) {
		time.Sleep(10 * time.Millisecond)
	}
	c.result.Started = clock.Now() - c.dialledAt
	awaitQuotas := c.startHomes(ctx)
	var starts errgroup.Group
	starts.SetLimit(8)
	for _, s := range c.traffic.longLived {
		starts.Go(func() error {
			id, _, err := c.start(ctx, s, clock.Now())
			if err == nil && !c.InPlace { // The seal is durable before the measurement begins.
				_, err = c.client(s.Tenant).Seal(ctx, id, client.FirstFlows(len(s.Flows)))
			}
			go c.client(s.Tenant).Wait(ctx, id) // A real job would wait too.
			return err
		})
	}
	awaitQuotas()
	return starts.Wait()
}

func (c *worker) warm(members int) bool {
	for _, a := range c.agents {
		if a.link.Connected() < members {
			return false
		}
	}
	return true
}

// startAgents lets the first agent fetch the directory, and gives the others its copy as if they had saved one. Those
// then dial as fast as the worker can shake hands.
func (c *worker) startAgents(ctx context.Context, file *config.Cluster) error {
	var members []string
	for _, m := range file.Coordinators {
		members = append(members, m.Agents)
	}
	hosts := file.Hosts[c.First:][:c.Agents]
	nodes, err := c.enrol(file, hosts)
	if err != nil {
		return err
	}
	for i, h := range c.homes {
		h.node = nodes[i]
	}
	var directory wire.Directory
	fetched := make(chan wire.Directory, 1)
	for i, h := range hosts {
		a := &agent{worker: c, margin: coflow.Never, report: wire.Report{Host: h.Number, Incarnation: rand.Uint64(), Capacity: capacity}}
		a.sharedAt = clock.Now() - rand.N(time.Second)
		a.link = control.NewClient(control.ClientConfig{
			Host: h.Number, Members: members, TLS: nodes[i].CoordinatorTLS(""), Address: h.Address, Directory: directory,
			OnLeader: a.leaderChanged, OnLease: func(l *wire.Lease) { a.takeLease(clock.Now(), l) },
			OnDirectory: func(d wire.Directory) {
				select {
				case fetched <- d:
				default:
				}
			},
		})
		c.agents = append(c.agents, a)
		if i == 0 {
			go a.link.Run(ctx)
			directory = <-fetched
		}
	}
	c.dialledAt = clock.Now()
	for _, a := range c.agents[1:] {
		go a.link.Run(ctx)
		time.Sleep(startGap)
	}
	for from := 0; from < c.Agents; from += agentsPerDriver {
		go drive(c.agents[from:min(from+agentsPerDriver, c.Agents)])
	}
	return nil
}

// enrol issues the hosts their certificates.
func (c *worker) enrol(file *config.Cluster, hosts []config.Host) (nodes []*trust.Node, _ error) {
	member, err := trust.LoadNode(c.Layout.Coordinator(file.Coordinators[0].Name))
	if err != nil {
		return nil, err
	}
	authority, err := member.Authority()
	if err != nil {
		return nil, err
	}
	for _, h := range hosts {
		credentials, err := authority.Issue(trust.Agent, h.Name, h.Number)
		if err != nil {
			return nil, err
		}
		node, err := trust.NewNode(credentials)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func drive(agents []*agent) {
	for {
		now := clock.Now()
		for _, a := range agents {
			if coflow.Time(a.nextReport.Load()) <= now {
				a.send(clock.Now(), rand.Float64(), a.link.Report)
			}
		}
		time.Sleep(time.Millisecond - (clock.Now() - now))
	}
}

func (c *worker) client(tenant int) *client.Client {
	return c.homes[rand.N(len(c.homes))].clients[tenant]
}

func (c *worker) measuring(at coflow.Time) bool {
	since := at - coflow.Time(c.origin.Load())
	return since >= 0 && since < c.Duration
}

func (c *worker) note(change func(*workerResult)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.result)
}

func (c *worker) play(ctx context.Context, origin coflow.Time) *workerResult {
	c.result.RegisterBySecond = make([]report.Histogram, (c.Duration+time.Second-1)/time.Second)
	c.origin.Store(int64(origin))
	end := origin + c.length()
	patient, cancel := context.WithTimeout(ctx, end+finishWithin-clock.Now())
	defer cancel()
	var jobs sync.WaitGroup
	run := func(at coflow.Time, job func() error) {
		time.Sleep(at - clock.Now())
		jobs.Go(func() {
			if err := job(); err != nil {
				c.note(func(r *workerResult) {
					r.Unfinished++
					if r.Failure == "" {
						r.Failure = err.Error()
					}
				})
			}
		})
	}
	jobs.Go(func() {
		for i := range int(float64(c.RegisterRate) * c.Duration.Seconds()) {
			at := origin + time.Duration(i)*time.Second/time.Duration(c.RegisterRate)
			run(at, func() error {
				_, err := c.register(patient, &c.traffic.models[i%len(c.traffic.models)], at)
				return err
			})
		}
	})
	jobs.Go(func() { c.watchCounts(patient, origin) })
	for _, s := range c.traffic.arrivals {
		run(origin+s.At, func() error { return c.runJob(patient, s, origin+s.At, end) })
	}
	jobs.Wait()
	time.Sleep(end + settle - clock.Now())
	c.result.LeastMargin = coflow.Never
	for _, a := range c.agents {
		a.finish(clock.Now(), &c.result)
	}
	c.result.Active += time.Duration(len(c.traffic.longLived)) * c.Duration
	return &c.result
}

func (c *worker) runJob(ctx context.Context, s shuffle, at, end coflow.Time) error {
	id, started, err := c.start(ctx, s, at)
	if err != nil {
		return err
	}
	done := started + s.life
	if c.measuring(at) {
		c.note(func(r *workerResult) {
			r.Calls = r.Calls + 1
			r.Flows = r.Flows + int64(len(s.Flows))
			r.Active += min(done, coflow.Time(c.origin.Load())+c.Duration) - at
		})
	}
	job := c.client(s.Tenant)
	seal := client.FirstFlows(len(s.Flows))
	switch outlasts := done >= end || c.losesAFlow(s); {
	case outlasts && c.InPlace:
		go job.Wait(ctx, id)
		return nil
	case outlasts:
		go job.SealAndWait(ctx, id, seal)
		return nil
	case c.InPlace: // A connector seals on its receivers' word, which here takes no time to come.
		time.Sleep(done - clock.Now())
		seal = client.Seal{Tunnels: true, Received: true, AcceptBroken: true}
	}
	if _, err := job.SealAndWait(ctx, id, seal); err != nil {
		return fmt.Errorf("waiting for coflow %d: %w", id, err)
	}
	if now := clock.Now(); now < done {
		return fmt.Errorf("coflow %d was complete %v before its last flow", id, done-now)
	}
	c.noteCall(&c.result.Complete, done)
	return nil
}

// start registers a shuffle, and sets its flows going.
func (c *worker) start(ctx context.Context, s shuffle, at coflow.Time) (id coflow.ID, started coflow.Time, err error) {
	if id, err = c.register(ctx, s.Coflow, at); err != nil {
		return 0, 0, err
	}
	if c.InPlace {
		s.firstFlow = coflow.FirstTunnelFlow
	}
	started = clock.Now()
	onHosts := s.script(c.First, started, started+c.length()+time.Minute, c.rules)
	if s.longLived && !c.losesAFlow(s) {
		c.keepSample(id, s.Tenant, onHosts)
	}
	for host, u := range onHosts {
		c.agents[host].expect(id, u)
	}
	return id, started, nil
}

// register times a registration from when its job was due, so that a slow leader cannot hide by holding the load back.
func (c *worker) register(ctx context.Context, model *workload.Coflow, due coflow.Time) (coflow.ID, error) {
	r := client.Registration{Name: fmt.Sprintf("%d-%d", c.First, c.names.Add(1)), IdleTimeout: c.longLife()}
	senders, receivers := model.FirstWave()
	for _, h := range append(senders, receivers...) {
		r.Hosts = append(r.Hosts, cluster.HostName(int(c.First+h)))
	}
	if c.InPlace {
		r.Entrances = r.Hosts[:1]
	}
	id, atHome, err := c.registerDurably(ctx, model.Tenant, r)
	if err != nil {
		return 0, fmt.Errorf("registering: %w", err)
	}
	c.noteCall(&c.result.Register, due)
	if now := clock.Now(); c.measuring(due) {
		origin := coflow.Time(c.origin.Load())
		c.result.RegisterBySecond[(due-origin)/time.Second].Add(now - due)
		c.note(func(r *workerResult) {
			r.Calls = r.Calls + 1
			r.Registrations++
			r.LastRegistered = now - origin
			if atHome {
				r.AtHomes++
			}
		})
	}
	return id, nil
}
