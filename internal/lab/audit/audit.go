// Package audit checks the record of a run against the nine promises. It shares no logic with the scheduler.
//
// It works in two stages. Each host's events stream into a digest, which makes the checks that need only that host
// and keeps a thinned record of each flow. Then the digests are merged with the clients' calls for all other checks.
// The simulator, a record on one machine and a record from a thousand machines all take this one path.
//
// Inside the package every time is on the run's clock, counted from the run's start.
//
// The reasons are in journal/decisions/auditing-at-scale.md, journal/decisions/can-the-audit-fail.md,
// journal/decisions/what-a-verdict-may-say.md and journal/decisions/auditing-the-jobs-word.md.
package audit

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A digest keeps each flow's bytes by steps of a grid. Progress is checked to the millisecond on any grid, since a stall
// of a second cannot hide inside one step. For tenant_share and service_rollback the grid leaves a band of doubt around
// the limit, and a run that falls in that band is void.
const (
	fineGrid    = 10 * time.Millisecond
	coarseGrid  = 250 * time.Millisecond // for more than fineHosts, whose fine digests would take gigabytes
	compactGrid = 50 * time.Millisecond  // for digests that are fetched from many machines
	fineHosts   = 128
)

// searchLimit is how many steps the search for an order of one name's calls may take, which is about 10 s of a core.
const searchLimit = 30_000_000

// Grain is what Condense rounds times down to, since finer ones would be half of a digest. The run's Skew must include it.
const Grain = 100 * time.Microsecond

// An Audit takes the events of one run.
type Audit struct {
	run            record.Run
	grid           time.Duration
	hosts          []*host
	checksReleases bool      // all hosts share a clock, and all their events come here
	digests        []*digest // nil for a host of which nothing is known
	history        *record.History

	searchLimit int
}

// New starts the audit of a run, whose End need not be known yet.
func New(run record.Run) *Audit {
	a := &Audit{
		run: run, grid: fineGrid, checksReleases: run.Skew == 0, searchLimit: searchLimit,
		hosts: make([]*host, run.Hosts), digests: make([]*digest, run.Hosts),
	}
	if run.Hosts > fineHosts {
		a.grid = coarseGrid
	}
	return a
}

// Host returns the sink for the events of a host's gates and applications, through all its incarnations.
// Different hosts' sinks may be fed concurrently.
func (a *Audit) Host(h coflow.Host, clock record.Clock) trace.Sink {
	if a.hosts[h] == nil {
		a.hosts[h] = newHost(a, h, clock)
	}
	return a.hosts[h]
}

// Settle makes the one check that needs several hosts' events, on those so far. Call it when no sink is being fed and
// none will get an earlier event. It changes no verdict, but the events take memory until then, so call it about every
// 100 ms of the run.
func (a *Audit) Settle() {
	a.eachHost((*host).flush)
	for _, h := range a.hosts {
		if h == nil {
			continue
		}
		for _, r := range h.releases {
			if to := a.hosts[r.to]; to != nil {
				to.released.releases = append(to.released.releases, r)
			}
		}
		h.releases = h.releases[:0]
	}
	a.eachHost((*host).checkReleases)
}

// Finish takes the rest of the record and gives the verdicts. No event may follow.
func (a *Audit) Finish(end coflow.Time, history *record.History) report.Findings {
	a.run.End = min(end, a.lastMoment())
	history.Calls = slices.DeleteFunc(history.Calls, func(c record.Call) bool { return c.Start > a.lastMoment() })
	for i := range history.Calls {
		if c := &history.Calls[i]; c.End > a.lastMoment() {
			c.End, c.Result = a.lastMoment(), record.Unanswered
		}
	}
	a.history = history
	a.closeHosts()
	m := newMerge(a.run, a.digests, history)
	m.searchLimit = a.searchLimit
	return m.findings()
}

// lastMoment is when the run was cut short, or Never.
func (a *Audit) lastMoment() coflow.Time {
	if a.run.Until == 0 {
		return coflow.Never
	}
	return a.run.Start + a.run.Until
}

func (a *Audit) closeHosts() {
	a.Settle()
	a.eachHost(func(h *host) { a.digests[h.host] = h.close() })
	clear(a.hosts)
}

func (a *Audit) eachHost(do func(*host)) {
	parallel(len(a.hosts), func(i int) {
		if h := a.hosts[i]; h != nil {
			do(h)
		}
	})
}

// Save writes a finished audit's input into dir, with digests in place of events, for Dir to check again.
func (a *Audit) Save(dir string) error {
	if err := a.run.Save(dir); err != nil {
		return err
	}
	return errors.Join(a.history.Save(dir, "run"), a.saveDigests(dir))
}

// Dir audits the record in dir. An error says that the record cannot be read, and nothing about the promises.
func Dir(dir string) (report.Findings, error) {
	run, err := record.LoadRun(dir)
	if err != nil {
		return report.Findings{}, err
	}
	history, err := record.LoadHistory(dir)
	if err != nil {
		return report.Findings{}, err
	}
	a := New(run)
	if err := errors.Join(a.replay(dir, record.Clock{}, always), record.Visit(dir, digestSuffix, a.load)); err != nil {
		return report.Findings{}, err
	}
	return a.Finish(run.End, history), nil
}

// Condense turns the events under dir, which one machine of many has recorded by its own clock, into small digests
// under out. Dir audits those of all the machines, with the run and the histories beside them. Events from before
// since, by that clock, are of earlier runs on the same agent.
func Condense(run record.Run, dir string, clock record.Clock, since coflow.Time, out string) error {
	a := New(run)
	a.grid = compactGrid
	a.checksReleases = false
	if err := a.replay(dir, clock, since); err != nil {
		return err
	}
	a.closeHosts()
	return a.saveDigests(out)
}

// lasting are the kinds of event that say what holds from then on, and so matter even if they precede the run.
var lasting = []trace.Kind{trace.Started, trace.Leased, trace.Observing, trace.Enforcing, record.GateLost}

// replay feeds the events under dir to their hosts' sinks.
func (a *Audit) replay(dir string, clock record.Clock, since coflow.Time) error {
	settled := always
	return record.Replay(dir, func(h coflow.Host, e *trace.Event) error {
		if e.At < since && !slices.Contains(lasting, e.Kind) || clock.ToRun(e.At) > a.lastMoment() {
			return nil
		}
		if int(max(h, e.Peer)) >= a.run.Hosts {
			return fmt.Errorf("it names host %d, and the run has %d hosts", max(h, e.Peer), a.run.Hosts)
		}
		if e.At > settled+rateWindow {
			a.Settle()
			settled = e.At
		}
		a.Host(h, clock).Trace(e)
		return nil
	})
}

// load takes one host's digest in place of its events.
func (a *Audit) load(r io.Reader) error {
	d, err := readDigest(r, a.run.Hosts)
	if err != nil {
		return err
	}
	if a.digests[d.host] != nil || a.hosts[d.host] != nil {
		return fmt.Errorf("host %d is in the record twice: keep its events or one digest of them", d.host)
	}
	a.digests[d.host] = d
	return nil
}

func (a *Audit) saveDigests(dir string) error {
	dir = filepath.Join(dir, "hosts")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	errs := make([]error, len(a.digests))
	parallel(len(a.digests), func(h int) {
		if d := a.digests[h]; d != nil {
			errs[h] = os.WriteFile(filepath.Join(dir, fmt.Sprint(h, digestSuffix)), d.encode(), 0o644)
		}
	})
	return errors.Join(errs...)
}
