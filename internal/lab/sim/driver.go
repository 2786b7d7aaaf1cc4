package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sched/home"
)

// A job's driver does what Spark's would: it places tasks on hosts that are up, retries a task that has failed with a
// higher attempt, and runs the whole shuffle again if its coflow fails. It does so only where an injected fault explains
// the failure. Any other failure leaves the job unfinished, and so fails the run.

const (
	// maxRuns is how often a job registers its coflow before it gives up.
	maxRuns = 4
	// A task is retried after a pause between these.
	minRetryPause = time.Millisecond
	maxRetryPause = 300 * time.Millisecond
)

// drivers hold what the jobs know of the cluster.
type drivers struct {
	hosts        []hostState
	runs         map[coflow.ID]*run // those that are admitted and have not ended
	tunnelFaults int                // faults in force
}

// A hostState counts the faults in force on a host.
type hostState struct {
	off, agentless, muted, lowered int
	harmed                         bool // a fault that may cost tasks has struck it
	interrupted                    bool // its agent has been stopped or paused, which may break connections
}

// A run is one coflow of a job.
type run struct {
	job     *job
	name    string
	id      coflow.ID
	spec    *workload.Coflow // as placed when the run began
	start   coflow.Time
	tunnels bool // its flows are connections
	inPlace bool // those pass through no agent

	home        *tenantHome
	young       *home.Coflow // nil unless that has admitted it
	provisional bool         // its registration is not yet known to be durable

	launched   int           // how many flows have had their first attempt
	retries    map[int]retry // the newest attempt of each flow that has needed another
	unverified bool          // Its coflow has ended so, and the job waits for its receivers.
	sealing
}

type retry struct {
	attempt uint32
	spec    *workload.Flow
}

// taskNews is what a host tells a job's driver of one attempt.
type taskNews struct {
	key  coflow.FlowKey
	what taskEvent
}

type taskEvent uint8

const (
	senderFailed taskEvent = iota
	neverStarted
	readerDied  // its retry is to run on the same host
	readerMoved // its retry is to run on another host
	tunnelOpened
	readerFinished // it has everything, and will not lose that
)

// mostRuns is how often a job may register its coflow. Only harsh faults may make one fail.
func (c Config) mostRuns() int {
	if fault.Harsh(c.Faults) {
		return cmp.Or(c.jobRuns, maxRuns)
	}
	return 1
}

// newRun places a job's next run on hosts that are up.
func (c *control) newRun(j *job) *run {
	r := &run{job: j, name: fmt.Sprint("job-", j.index), spec: j.spec, start: c.now, tunnels: c.tunnelFaults > 0}
	if !r.tunnels && c.Transports.carriesInPlace(j.index) {
		r.tunnels, r.inPlace = true, true
	}
	unusable := c.isOff
	if j.runs > 0 {
		r.name = fmt.Sprint(r.name, "-", j.runs)
		unusable = c.isDown
	}
	j.runs++
	c.planSeal(r)
	if slices.ContainsFunc(j.spec.Flows, func(f workload.Flow) bool { return unusable(f.Src) || unusable(f.Dst) }) {
		placed := *j.spec
		placed.Flows = slices.Clone(placed.Flows)
		for i := range placed.Flows {
			c.place(&placed.Flows[i], unusable)
		}
		r.spec = &placed
	}
	return r
}

// isOff reports whether a host runs no tasks, which a driver knows at once.
func (c *control) isOff(h coflow.Host) bool { return c.hosts[h].off > 0 }

// isDown reports whether a host's tasks cannot send, which a driver heeds only after a failure.
func (c *control) isDown(h coflow.Host) bool { return c.isOff(h) || c.hosts[h].agentless > 0 }

func (c *control) place(f *workload.Flow, unusable func(coflow.Host) bool) {
	f.Place(len(c.hosts), unusable, c.dice.IntN)
}

func (r *run) flow(index int) *workload.Flow {
	if again, retried := r.retries[index]; retried {
		return again.spec
	}
	return &r.spec.Flows[index]
}

// keyOf names one attempt at a flow. Connections have no attempts, so one that replaces another is a new flow to the agents.
func (r *run) keyOf(index int, attempt uint32) coflow.FlowKey {
	if r.tunnels {
		return coflow.FlowKey{Coflow: r.id, Flow: coflow.FirstTunnelFlow + coflow.FlowID(int(attempt)*len(r.spec.Flows)+index)}
	}
	return coflow.FlowKey{Coflow: r.id, Flow: coflow.FlowID(index), Attempt: attempt}
}

// attemptOf is the inverse of keyOf.
func (r *run) attemptOf(key coflow.FlowKey) (index int, attempt uint32) {
	if r.tunnels {
		n := int(key.Flow - coflow.FirstTunnelFlow)
		return n % len(r.spec.Flows), uint32(n / len(r.spec.Flows))
	}
	return int(key.Flow), key.Attempt
}

// launch starts the sender of one attempt at a flow.
func (c *control) launch(r *run, index int, attempt uint32) {
	key, spec := r.keyOf(index, attempt), r.flow(index)
	c.tell(spec.Src, c.hop, &source{spec: spec, ticket: c.tickets.of(r.id), key: key, burst: c.Bursts[r.spec.ID], inPlace: r.inPlace})
}

func (c *control) hearTask(news taskNews) {
	r := c.runs[news.key.Coflow]
	if r == nil {
		return
	}
	index, attempt := r.attemptOf(news.key)
	switch {
	case attempt < r.retries[index].attempt: // the other end's news came first
	case news.what == readerFinished:
		r.finished[index] = true
	case r.tunnels:
		c.hearConnection(r, index, attempt, news.what)
	default:
		c.hearFailure(r, index, news)
	}
	if r.unverified {
		c.hearReceivers(r)
	} else {
		c.sealIfReady(r)
	}
}

// hearFailure retries a stream, if a fault explains why it has failed.
func (c *control) hearFailure(r *run, index int, news taskNews) {
	spec := r.flow(index)
	ofReader := news.what == readerDied || news.what == readerMoved
	switch {
	case ofReader && doomed(spec, news.key): // its sender opens the next attempt by itself
	case c.hosts[spec.Src].harmed || c.hosts[spec.Dst].harmed:
		c.retry(r, index, news.key.Attempt+1, news.what == readerMoved)
	}
}

// hearConnection opens a connection again that was refused or has broken, if a fault explains that and the coflow is not sealed.
func (c *control) hearConnection(r *run, index int, attempt uint32, what taskEvent) {
	spec := r.flow(index)
	if what == senderFailed {
		r.broke = true
	} else {
		r.connecting--
	}
	switch {
	case what == tunnelOpened || r.seal != nil || r.finished[index] || r.sealsFirst && what == senderFailed:
	case c.hosts[spec.Src].interrupted || c.hosts[spec.Dst].interrupted:
		r.connecting++
		c.retry(r, index, attempt+1, false)
	default:
		r.gaveUp = true
	}
}

// retry launches a flow's next attempt after a pause, on hosts that are up.
func (c *control) retry(r *run, index int, attempt uint32, movesReader bool) {
	spec := *r.flow(index)
	if movesReader {
		left := spec.Dst
		c.place(&spec, func(h coflow.Host) bool { return h == left || c.isDown(h) })
	}
	c.place(&spec, c.isDown)
	if r.retries == nil {
		r.retries = map[int]retry{}
	}
	r.retries[index] = retry{attempt, &spec}
	delete(r.finished, index)
	c.after(c.between(minRetryPause, maxRetryPause), func() {
		if c.runs[r.id] == r {
			c.launch(r, index, attempt)
		}
	})
}

// conclude takes the coordinators' last word on a run. Whether a failure had a cause is for the audit to judge.
func (c *control) conclude(r *run, got registry.Coflow, err error) {
	if id := r.job.outcome.Coflow; id != r.job.ended {
		r.job.ended = id
		r.job.endedAt = c.now
		if len(c.Faults) > 0 && c.now < got.EndedAt+watchEnded { // The registry may be about to forget an older one.
			c.after(exactWithin, func() { c.lookUp(id) })
		}
	}
	if err == nil && got.State == coflow.Unverified && r.sealsFirst {
		c.awaitReceivers(r)
	} else {
		c.endRun(r, err == nil && got.State == coflow.Complete)
	}
}

// awaitReceivers is for a job that has sealed its connections without the word. Their ending has told it nothing, and cuts none off.
func (c *control) awaitReceivers(r *run) {
	r.unverified = true
	c.hearReceivers(r)
	c.after(abandonAfter, func() {
		if c.runs[r.id] == r {
			c.endRun(r, false)
		}
	})
}

func (c *control) hearReceivers(r *run) {
	if r.hasEveryWord() || r.broke || r.gaveUp {
		c.endRun(r, r.hasEveryWord())
	}
}

// endRun finishes a job, or runs it again.
func (c *control) endRun(r *run, succeeded bool) {
	delete(c.runs, r.id)
	if !succeeded && r.job.runs < c.mostRuns() {
		c.begin(r.job)
	} else {
		c.finish(r.job, succeeded)
	}
}
