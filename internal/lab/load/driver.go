package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// maxRuns is how often a job registers its coflow before it gives up.
	maxRuns = 4
	// retryPause is the longest that a driver takes to start a task again.
	retryPause = 300 * time.Millisecond
	// noticeLag is how long stopping an agent may take.
	noticeLag = 3 * time.Second
)

var errReaderDied = errors.New("the reading task died")

// A Driver runs a player's jobs as Spark's would, on a cluster whose faults cost tasks. It places tasks on hosts that are
// up, retries a task that has failed with a higher attempt, and runs the whole shuffle again if its coflow fails. It
// retries only where a fault explains the failure. The player must play every host.
type Driver struct {
	player    *Player
	scheduled *Scheduled
	site      Site

	mu         sync.Mutex
	hosts      []hostState
	tunnelling int // faults in force
}

// A Site is what a Driver needs of the cluster, beyond its clients.
type Site interface {
	// Client returns a new client on a host.
	Client(tenant string, host int) *client.Client
	// TunnelAPI returns the address at which a host's agent opens tunnels.
	TunnelAPI(host int) (string, error)
	// TunnelTarget returns the address, without a port, on which a host's programs must listen for tunnels.
	TunnelTarget(host int) string
}

// A hostState counts the faults in force on a host.
type hostState struct {
	off, agentless, retryHere, retryElsewhere int

	harmed      bool            // a fault that may cost tasks has struck it
	interrupted bool            // its agent has been stopped or paused, which may break tunnels
	life        context.Context // of its applications
	endLife     context.CancelFunc
}

// NewDriver takes over the jobs of a player whose carrier is scheduled. Call it before Play.
func NewDriver(p *Player, scheduled *Scheduled, site Site) *Driver {
	p.driver = &Driver{player: p, scheduled: scheduled, site: site, hosts: make([]hostState, p.workload.Hosts)}
	for i := range p.driver.hosts {
		p.driver.hosts[i].beginLife()
	}
	return p.driver
}

func (h *hostState) beginLife() { h.life, h.endLife = context.WithCancel(context.Background()) }

// Notice does to the jobs what a fault does when it starts (1) or ends (-1). An agent that it kills must be dead already.
func (d *Driver) Notice(f fault.Fault, hosts []int, change int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.Kind == fault.Tunnels {
		d.tunnelling += change
	}
	for _, id := range hosts {
		h := &d.hosts[id]
		h.harmed = h.harmed || f.CostsTasks()
		switch {
		case f.Kind == fault.RetryHere:
			h.retryHere += change
		case f.Kind == fault.RetryElsewhere:
			h.retryElsewhere += change
		case f.Kind.KillsHost():
			h.interrupted = true
			d.switchPower(id, change)
		case f.Kind.StopsAgent() || f.Kind == fault.PauseAgent:
			h.interrupted = true
			h.agentless += change
		}
	}
}

// switchPower ends a host's applications when it goes down. Their client goes with them, so that the next agent is told
// nothing of their streams.
func (d *Driver) switchPower(id, change int) {
	h := &d.hosts[id]
	h.off += change
	if h.off == 0 {
		h.beginLife()
	} else if change > 0 {
		h.endLife()
		d.scheduled.replaceAgent(coflow.Host(id), d.site.Client(d.player.workload.Tenants[0].Name, id))
	}
}

func (d *Driver) host(id coflow.Host) hostState {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.hosts[id]
}

func (d *Driver) isOff(id coflow.Host) bool { return d.host(id).off > 0 }

func (d *Driver) isDown(id coflow.Host) bool { return d.isOff(id) || d.host(id).agentless > 0 }

// explained reports whether one of a transfer's hosts is in a state that explains its failure. A task may fail a moment
// before the driver hears of the fault.
func (d *Driver) explained(ctx context.Context, t transfer, by func(hostState) bool) bool {
	now := func() bool { return by(d.host(t.Src)) || by(d.host(t.Dst)) }
	return now() || sleep(ctx, noticeLag) && now()
}

// drive runs a job until its coflow is complete. Whether a failure had a cause is for the audit to judge.
func (d *Driver) drive(ctx context.Context, index int) (err error) {
	p := d.player
	j := &p.jobs[index]
	j.asked = clock.Now()
	for n := range maxRuns {
		c := p.workload.Coflows[index]
		unusable := d.isOff
		if n > 0 {
			c.ID = fmt.Sprint(c.ID, "-", n)
			unusable = d.isDown
		}
		c.Flows = slices.Clone(c.Flows)
		for i := range c.Flows {
			c.Flows[i].Place(p.workload.Hosts, unusable, rand.IntN)
		}
		err = d.runOnce(ctx, j, &c)
		if ended, is := errors.AsType[*client.EndedError](err); !is || ended.Coflow.State == client.Cancelled {
			break
		}
	}
	if err == nil {
		j.learned = clock.Now()
	}
	return err
}

// A run is one coflow of a job.
type run struct {
	*Driver
	job       *job
	spec      *workload.Coflow
	admission Admission
	over      context.Context // ends once the job knows how the coflow has ended

	// A task sets these for its flow before it lets the job seal.
	whole   []bool // The tunnel's reader has all its bytes.
	retried []bool // The job needs a later attempt than the first, even if that arrives.
}

func (d *Driver) runOnce(ctx context.Context, j *job, c *workload.Coflow) error {
	start := clock.Now()
	d.mu.Lock()
	tunnels := d.tunnelling > 0 && len(c.Flows) <= maxTunnels
	d.mu.Unlock()
	admit := d.scheduled.Admit
	if tunnels {
		admit = d.scheduled.admitConnections
	}
	admission, err := admit(ctx, c)
	if err != nil {
		return err
	}
	j.id, admission.delivered = admission.ID, &j.delivered
	j.admitted = clock.Now()
	over, end := context.WithCancel(ctx)
	defer end()
	r := &run{d, j, c, admission, over, make([]bool, len(c.Flows)), make([]bool, len(c.Flows))}
	task := r.runTask
	if tunnels {
		task = r.runTunnel
	}
	var opening sync.WaitGroup
	for id, f := range c.Flows {
		if f.After > 0 && !d.player.alarms.await(ctx, start+f.After) {
			return ctx.Err()
		}
		opening.Add(1)
		d.player.sending.Add(1)
		d.player.flows.Go(func() {
			defer d.player.sending.Add(-1)
			if err := task(ctx, id, f, opening.Done); err != nil {
				d.player.noteProblem(ctx, fmt.Errorf("%s: %w", c.ID, err))
				d.scheduled.Abandon(ctx, c, admission)
			}
		})
	}
	opening.Wait()
	seal := streamsSeal(c, func(flow int) bool { return r.retried[flow] })
	if tunnels { // This job makes up for no broken connection, except by running again.
		seal = d.scheduled.connectionsSeal(c)
		seal.Received = !slices.Contains(r.whole, false)
	}
	return d.scheduled.sealAndWait(ctx, c, admission, seal)
}

// runTask makes attempts at a flow until one has arrived at a reader that lives.
func (r *run) runTask(ctx context.Context, id int, f workload.Flow, opened func()) error {
	t := transfers(r.admission, id, f)[0]
	for {
		fate := r.planReader(t)
		t.diesAt = fate.diesAt
		if t.Key.Attempt == 0 {
			r.retried[id] = t.doomed || fate.dies
		}
		err := r.attempt(ctx, t, opened)
		switch {
		case errors.Is(err, ErrWrongBytes):
			return err
		case err == nil && !t.doomed && !fate.dies:
			return nil
		case err != nil && (r.over.Err() != nil || errors.Is(err, client.ErrCoflowEnded)):
			return nil // the coflow's ending says what became of it
		case err != nil && !r.explained(ctx, t, func(h hostState) bool { return h.harmed }):
			return err
		case !t.doomed && !sleep(ctx, rand.N(retryPause)):
			return nil
		}
		if fate.moves {
			f.Place(len(r.hosts), func(h coflow.Host) bool { return h == t.Dst || r.isDown(h) }, rand.IntN)
		} else if err != nil {
			f.Place(len(r.hosts), r.isDown, rand.IntN)
		}
		t.Key.Attempt++
		t.Src = f.Src
		t.Dst = f.Dst
		t.size = f.Bytes
		t.doomed = false
	}
}

// A readerPlan says whether a reader dies, and where it is retried.
type readerPlan struct {
	dies, moves bool
	diesAt      coflow.Bytes // once it has taken so many, or if 0, after it has confirmed the flow
}

// planReader lets half of the readers die that start under a fault of tasks. Retries are spared, so that every job can end.
func (r *run) planReader(t transfer) readerPlan {
	h := r.host(t.Dst)
	if h.retryHere+h.retryElsewhere == 0 || t.Key.Attempt > 0 || rand.IntN(2) == 0 {
		return readerPlan{}
	}
	return readerPlan{dies: true, moves: h.retryElsewhere > 0, diesAt: []coflow.Bytes{1, t.size, 0}[rand.IntN(3)]}
}

// attempt runs both ends of a transfer, each for as long as its host lives, and returns nil if the reader ended well.
// A driver stops the reader of a writer that has failed. It leaves a writer to find out for itself that its reader has
// died, since the audit checks that, unless the two never met.
func (r *run) attempt(ctx context.Context, t transfer, opened func()) error {
	sending, stopSending := r.onHost(ctx, t.Src)
	defer stopSending()
	receiving, stopReceiving := r.onHost(ctx, t.Dst)
	defer stopReceiving()
	met := false
	t.took = func() { met = true }
	var sendErr error
	var writer sync.WaitGroup
	writer.Go(func() {
		sendErr = r.player.send(sending, []transfer{t}, func(error) { opened() })
		if sendErr != nil {
			stopReceiving()
		}
	})
	err := r.player.receive(receiving, []transfer{t})
	r.job.lastByte.Store(int64(clock.Now()))
	if !met && (err != nil || t.doomed) {
		stopSending()
	}
	writer.Wait()
	if err == nil {
		return nil
	}
	return errors.Join(err, sendErr)
}

// onHost returns the context of a task, which ends when its host goes down.
func (d *Driver) onHost(ctx context.Context, id coflow.Host) (context.Context, context.CancelFunc) {
	task, stop := context.WithCancel(ctx)
	life := d.host(id).life
	if life.Err() != nil {
		stop()
	}
	forget := context.AfterFunc(life, stop)
	return task, func() {
		forget()
		stop()
	}
}
