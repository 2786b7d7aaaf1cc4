// Package controlbench measures the leader: three real coordinators, each a process with its own disk, under synthetic
// agents and jobs. These speak the real protocols over real sockets, and only the data is left out.
package controlbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/host"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

const (
	// cellSize is the cluster that peak's widths are stated for. Its connections also fit a usual limit on open files.
	cellSize  = 2000
	maxAgents = 30_000
	// settle lets the leader answer the last changes, and digest the start before the window opens.
	settle = time.Second
	// failoverTail is how long the load goes on after the leader is killed.
	failoverTail = 4 * time.Second
	startWithin  = 5 * time.Minute
)

// Options describe the load.
type Options struct {
	Agents       int
	Coflows      int           // active on average, as peak's come and go; 0 for none
	Churn        float64       // the part of peak's arrivals, which grow with the hosts, that is played
	Wide         int           // more, which last: 1,500 flows among 78 hosts each, and 1 in 100 more on 1,500 ports
	RegisterRate int           // more registrations a second, of coflows that open no flow
	ReportEvery  time.Duration // forces each agent's reports, whatever the leader asks; 0 for the real agent's habits
	Failover     bool          // kills the leader just after the window
	Duration     time.Duration // of the measured window
	Seed         uint64
	Dir          string // keeps the coordinators' logs and disks; if empty, they are removed
}

// Validate says what is wrong with the options, if anything.
func (o Options) Validate() error {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it fails only for an unknown resource
	needed := uint64(max(o.Agents, 3*min(o.Agents, cellSize))) * 9 / 8
	switch {
	case o.Agents < 4 || o.Agents > maxAgents:
		return fmt.Errorf("%d agents: give 4 to %d", o.Agents, maxAgents)
	case needed > files.Cur:
		return fmt.Errorf("%d agents need %d open files in one process, and the limit is %d: raise it with ulimit -n", o.Agents, needed, files.Cur)
	case min(o.Coflows, o.Wide, o.RegisterRate) < 0:
		return errors.New("a count of coflows or registrations is negative: give 0 or more")
	case !(o.Churn >= 0 && o.Churn <= 1):
		return fmt.Errorf("a churn of %g: give 0 to 1", o.Churn)
	case o.ReportEvery != 0 && (o.ReportEvery < time.Millisecond || o.ReportEvery > host.Heartbeat):
		return fmt.Errorf("a report every %v: give 1ms to %v", o.ReportEvery, host.Heartbeat)
	case o.Duration < time.Second || o.Duration > standingLife/2:
		return fmt.Errorf("a duration of %v: give 1s to %v", o.Duration, standingLife/2)
	}
	return nil
}

// length is how long the load lasts.
func (o Options) length() time.Duration {
	if o.Failover {
		return o.Duration + settle + failoverTail
	}
	return o.Duration
}

// Run measures one load on a cluster of its own, and says how it is getting on to progress.
func Run(ctx context.Context, o Options, progress io.Writer) (_ *Result, err error) {
	if err := o.Validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startWithin+o.length(),
		errors.New("the load could not be started in time: this machine may be too small for it"))
	defer cancel()
	fmt.Fprintf(progress, "starting 3 coordinators and %d synthetic agents\n", o.Agents)
	c, err := startCoordinators(ctx, o)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := favourMembers(c); err != nil {
		fmt.Fprintf(progress, "the coordinators have no more priority than the load, which shows if it fills the machine: %v\n", err)
	}
	cells, err := startCells(ctx, o, c, progress)
	defer func() {
		for _, cell := range cells {
			_ = cell.Process.Kill()
			_ = cell.Wait()
		}
	}()
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}

	fmt.Fprintf(progress, "measuring for %v\n", o.Duration)
	origin := clock.Now() + settle
	var pids []int
	for _, cell := range cells {
		if err := cell.orders.Encode(origin); err != nil {
			return nil, err
		}
		pids = append(pids, cell.Process.Pid)
	}
	w, err := watch(ctx, c, pids, origin, o.Duration)
	if err != nil {
		return nil, err
	}
	if o.Failover {
		time.Sleep(settle)
		fmt.Fprintln(progress, "killing the leader")
		w.killedAt = clock.Now()
		if _, err := c.Inject(ctx, fault.KillLeader, 0); err != nil {
			return nil, err
		}
	}
	results := make([]cellResult, len(cells))
	for i, cell := range cells {
		if err := cell.answers.Decode(&results[i]); err != nil {
			return nil, errors.Join(fmt.Errorf("the synthetic agents ended early: %w", err), context.Cause(ctx))
		}
	}
	return newResult(o, origin, w, results), nil
}

func startCoordinators(ctx context.Context, o Options) (*cluster.Cluster, error) {
	sample, err := newTraffic(Options{Agents: 4, Duration: time.Second, Seed: o.Seed})
	if err != nil {
		return nil, err
	}
	const unlimited = 1 << 24 // admission is not what is measured
	var tenants []config.Tenant
	for _, t := range sample.tenants {
		tenants = append(tenants, config.Tenant{Name: t.Name, Weight: t.Weight, MaxActive: unlimited})
	}
	return cluster.Start(ctx, cluster.Options{
		Dir: o.Dir, Hosts: o.Agents, Capacity: capacity, Tenants: tenants, NoAgents: true,
		Edit: func(c *config.Cluster) { c.Admission.MaxActive = unlimited },
	})
}

// favourMembers gives the coordinators the priority that their systemd unit does. That takes root.
func favourMembers(c *cluster.Cluster) error {
	const nice = -10
	for m := range c.Config.Coordinators {
		threads, err := procfs.AllThreads(c.MemberPID(m))
		if err != nil {
			return err
		}
		for _, thread := range threads { // later ones inherit it
			if err := syscall.Setpriority(syscall.PRIO_PROCESS, thread.PID, nice); err != nil {
				return err
			}
		}
	}
	return nil
}

// A cellProcess is the parent's end of a cell.
type cellProcess struct {
	*exec.Cmd
	orders  *json.Encoder
	answers *json.Decoder
}

// startCells returns once all are ready. It returns those that it has started even when it fails.
func startCells(ctx context.Context, o Options, c *cluster.Cluster, log io.Writer) (cells []cellProcess, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	memory, err := availableMemory()
	if err != nil {
		return nil, err
	}
	count := (o.Agents + cellSize - 1) / cellSize
	for i := range count {
		part := func(total int) int { return total*(i+1)/count - total*i/count }
		orders := cellOrders{Options: o, First: coflow.Host(o.Agents * i / count), Layout: c.Layout, Tokens: c.Secrets.TenantTokens}
		orders.Agents, orders.Coflows, orders.Wide = part(o.Agents), part(o.Coflows), part(o.Wide)
		orders.RegisterRate, orders.Seed = part(o.RegisterRate), o.Seed+uint64(i)

		cmd := exec.CommandContext(ctx, self, cellArgument)
		// The load gets a part of the machine, and leaves the rest to what is measured. Each collection of its own garbage
		// would hold up all its agents and jobs for a tenth of a second, so it has as few as memory allows.
		cores := min(max(runtime.NumCPU()*2/3/count, 1), 12)
		cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(cores), "GOGC=2000", fmt.Sprintf("GOMEMLIMIT=%d", memory/2/uint64(count)))
		cmd.Stderr = log
		in, inErr := cmd.StdinPipe()
		out, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr); err != nil {
			return cells, err
		}
		if err := cmd.Start(); err != nil {
			return cells, err
		}
		cells = append(cells, cellProcess{cmd, json.NewEncoder(in), json.NewDecoder(out)})
		if err := cells[i].orders.Encode(orders); err != nil {
			return cells, err
		}
	}
	for _, cell := range cells {
		if err := cell.answers.Decode(new(string)); err != nil {
			return cells, fmt.Errorf("the synthetic agents did not start: %w", err)
		}
	}
	return cells, nil
}
