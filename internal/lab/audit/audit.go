// Package audit checks the record of a run against the nine promises. It shares no logic with the scheduler.
//
// It works in two stages. Each host's events stream into a digest, which makes the checks that need only that host
// and keeps a thinned story of each flow. Then the digests are merged with the clients' calls for all other checks.
// The simulator, a record on one machine and a record from a thousand machines all take this one path.
//
// Inside the package every time is on the run's clock, counted from the run's start.
package audit

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/trace"
)

// A digest keeps each flow's bytes by steps of a grid. Progress is checked to the millisecond on either grid, since a
// stall of a second cannot hide inside one step; the grid is the resolution of tenant_share and service_rollback.
const (
	fineGrid    = 250 * time.Millisecond
	compactGrid = time.Second
)

// An Audit takes the events of one run.
type Audit struct {
	run     record.Run
	grid    time.Duration
	hosts   []*host
	funnels []funnel  // by destination; nil unless all hosts share a clock and their events all come here
	digests []*digest // nil for a host of which nothing is known
	history *record.History
}

// New starts the audit of a run, whose End need not be known yet.
func New(run record.Run) *Audit {
	a := &Audit{run: run, grid: fineGrid, hosts: make([]*host, run.Hosts), digests: make([]*digest, run.Hosts)}
	if run.Skew == 0 {
		a.funnels = make([]funnel, run.Hosts)
		for h := range a.funnels {
			a.funnels[h].init(coflow.Host(h), run.Capacity)
		}
	}
	return a
}

// Host returns the sink for the events of a host's gates and applications, through all its incarnations.
// Different hosts' sinks may be fed concurrently, if the feeders stay within 10 ms of the run's time of each other.
func (a *Audit) Host(h coflow.Host, clock record.Clock) trace.Sink {
	if a.hosts[h] == nil {
		a.hosts[h] = newHost(a, h, clock)
	}
	return a.hosts[h]
}

// Finish takes the rest of the record and gives the verdicts. No event may follow.
func (a *Audit) Finish(end coflow.Time, history *record.History) report.Findings {
	a.run.End, a.history = end, history
	a.closeHosts()
	return newMerge(a.run, a.digests, history).findings()
}

func (a *Audit) closeHosts() {
	for i, h := range a.hosts {
		if h != nil {
			a.digests[i], a.hosts[i] = h.close(), nil
			if a.funnels != nil {
				a.digests[i].capacity.add(a.funnels[i].close())
			}
		}
	}
	a.funnels = nil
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
	if err := errors.Join(a.replay(dir, record.Clock{}), record.Visit(dir, digestSuffix, a.load)); err != nil {
		return report.Findings{}, err
	}
	return a.Finish(run.End, history), nil
}

// Condense turns the events under dir, which one machine of many has recorded by its own clock, into small digests
// under out. Dir audits those of all the machines, with the run and the histories beside them.
func Condense(run record.Run, dir string, clock record.Clock, out string) error {
	a := New(run)
	a.grid, a.funnels = compactGrid, nil
	if err := a.replay(dir, clock); err != nil {
		return err
	}
	a.closeHosts()
	return a.saveDigests(out)
}

func (a *Audit) replay(dir string, clock record.Clock) error {
	return record.Replay(dir, func(h coflow.Host, e *trace.Event) error {
		if int(max(h, e.Peer)) >= a.run.Hosts {
			return fmt.Errorf("it names host %d, and the run has %d hosts", max(h, e.Peer), a.run.Hosts)
		}
		a.Host(h, clock).Trace(e)
		return nil
	})
}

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
