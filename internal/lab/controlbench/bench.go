// Package controlbench measures the leader: three real coordinators, each a process with its own disk, under synthetic
// agents and jobs. These speak the real protocols over real sockets, and only the data is left out. They run in worker
// processes of up to 2,000 agents each (worker.go), on one machine (Run) or on several (machines.go).
package controlbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// workerSize is the most agents in one worker. Peak's widths are stated for a cluster of this size, and its
	// connections fit a usual limit on open files.
	workerSize = 2000
	maxAgents  = 100_000
	maxTenants = 10_000
	members    = 3
	// settle is how long the leader gets to digest the start before the window opens, and to answer the last changes after it.
	settle = time.Second
	// failoverTail is how long the load goes on after the leader is killed.
	failoverTail = 4 * time.Second
	startWithin  = 5 * time.Minute
	maxDuration  = 30 * time.Minute
	longLife     = 10 * time.Minute
)

// Options describe the load.
type Options struct {
	Agents         int
	Tenants        int           // 0 for those of peak
	Coflows        int           // active on average, as peak's come and go; 0 for none
	Churn          float64       // the part of peak's arrivals, which grow with the hosts, that is played
	Wide           int           // further long-lived coflows of 1,500 flows among 78 hosts, and 1 in 100 more on 1,500 ports
	RegisterRate   int           // more registrations a second, of coflows that open no flow
	InPlace        bool          // The flows are connections, which their senders claim and their jobs vouch for. Otherwise they are streams.
	Direct         bool          // registers every coflow at the leader, and none through a home
	ReportEvery    time.Duration // forces each agent's reports, whatever the leader asks; 0 for the real agent's pace
	Failover       bool          // kills the leader just after the window
	RollingRestart bool          // kills and restarts each member in turn after the window
	Planned        bool          // stops members as SIGTERM does, where those two would kill them
	DarkRack       bool          // silences rackSize agents early in the window
	Apart          bool          // keeps the coordinators to half of the cores, and the load to the other half
	Duration       time.Duration // of the measured window
	Seed           uint64
	Dir            string // keeps the coordinators' logs and disks; if empty, they are removed
}

// Validate says what is wrong with the options, if anything.
func (o Options) Validate() error {
	switch {
	case o.Agents < 4 || o.Agents > maxAgents:
		return fmt.Errorf("%d agents: give 4 to %d", o.Agents, maxAgents)
	case min(o.Coflows, o.Wide, o.RegisterRate) < 0:
		return errors.New("a count of coflows or registrations is negative: give 0 or more")
	case o.Tenants < 0 || o.Tenants > maxTenants:
		return fmt.Errorf("%d tenants: give 1 to %d", o.Tenants, maxTenants)
	case !(o.Churn >= 0 && o.Churn <= 1):
		return fmt.Errorf("a churn of %g: give 0 to 1", o.Churn)
	case o.ReportEvery != 0 && (o.ReportEvery < time.Millisecond || o.ReportEvery > host.Heartbeat):
		return fmt.Errorf("a report every %v: give 1ms to %v", o.ReportEvery, host.Heartbeat)
	case o.RollingRestart && (o.Failover || o.DarkRack):
		return errors.New("a rolling restart goes with no other fault: give it alone")
	case o.Planned && !o.Failover && !o.RollingRestart:
		return errors.New("no coordinator would be stopped: give --planned with --failover or --rolling-restart")
	case o.DarkRack && o.Agents <= rackSize:
		return fmt.Errorf("a dark rack would leave none of %d agents: give over %d", o.Agents, rackSize)
	case o.Duration < time.Second || o.Duration > maxDuration:
		return fmt.Errorf("a duration of %v: give 1s to %v", o.Duration, maxDuration)
	}
	return nil
}

// CheckFiles fails unless a process may open as many files as one on this machine will need. A worker needs three for
// each of its agents, and a coordinator one for each agent that connects to it and for each home.
func (o Options) CheckFiles(withCoordinators bool) error {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	needed := 3 * min(o.Agents, workerSize)
	if withCoordinators {
		needed = max(needed, o.Agents*(members-reach.Unlinked(o.Agents, members))/members+o.Agents/agentsPerHome)
	}
	needed += needed / 7
	if uint64(needed) > files.Cur {
		return fmt.Errorf("%d agents need %d open files in one process, and the limit is %d: raise it with ulimit -n", o.Agents, needed, files.Cur)
	}
	return nil
}

// length is how long the load lasts.
func (o Options) length() time.Duration {
	if o.Failover {
		return o.Duration + settle + failoverTail
	}
	if o.RollingRestart {
		return o.Duration + members*(returnWithin+time.Duration(o.Agents)*returnPerAgent)
	}
	return o.Duration
}

// longLife is the time over which the flows of a long-lived coflow finish, and for which it has already run.
func (o Options) longLife() time.Duration { return max(longLife, 2*o.Duration) }

const membersHalf, loadsHalf = 0, 1

func (o Options) confine(pid, half int) {
	if o.Apart {
		cluster.Confine(pid, half, 2)
	}
}

// Run measures one load on a cluster of its own, and writes its steps to progress.
func Run(ctx context.Context, o Options, progress io.Writer) (_ *Result, err error) {
	if err := cmp.Or(o.Validate(), o.CheckFiles(true)); err != nil {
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
	if err := prioritizeMembers(c); err != nil {
		fmt.Fprintf(progress, "the coordinators have no more priority than the load, which shows if it fills the machine: %v\n", err)
	}
	workers, err := startWorkers(ctx, o, c.Layout, Share{Parts: 1}, progress)
	defer workers.stop()
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}

	for m := range members {
		o.confine(c.MemberPID(m), membersHalf)
	}
	for _, worker := range workers {
		o.confine(worker.Process.Pid, loadsHalf)
	}
	fmt.Fprintf(progress, "measuring for %v\n", o.Duration)
	origin := clock.Now() + settle
	if err := workers.begin(origin); err != nil {
		return nil, err
	}
	part := Part{Options: o, Share: Share{Parts: 1}}
	awaitBystander := startBystander(ctx, c.Admin, c.Config.Tenants[0].Name, origin, o)
	part.Window, err = watch(ctx, c.Admin, origin, o.Duration, func(r *reading) error { return r.readProcesses(c, workers) })
	if err != nil {
		return nil, err
	}
	if o.Failover {
		time.Sleep(settle)
		fmt.Fprintln(progress, "killing the leader")
		leader, err := c.Leader(ctx)
		if err == nil {
			part.Window.Kills = []time.Duration{clock.Now() - origin}
			_, err = o.takeDown(ctx, c, leader)
		}
		if err != nil {
			return nil, err
		}
	}
	if o.RollingRestart {
		part.Window.Kills, err = restartMembers(ctx, c, o, origin, progress)
		if err != nil {
			return nil, err
		}
	}
	part.Workers, err = workers.results()
	if err == nil {
		part.Window.Bystander, err = awaitBystander()
	}
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	return Merge(part)
}

// unlimited lifts the limits on admission, which is not what is measured.
const unlimited = 1 << 24

func tenantsOf(o Options) ([]config.Tenant, error) {
	sample, err := newTraffic(Options{Agents: 4, Tenants: o.Tenants, Duration: time.Second, Seed: o.Seed})
	if err != nil {
		return nil, err
	}
	var tenants []config.Tenant
	for _, t := range sample.tenants {
		tenants = append(tenants, config.Tenant{Name: t.Name, Weight: t.Weight, MaxActive: unlimited})
	}
	return tenants, nil
}

func startCoordinators(ctx context.Context, o Options) (*cluster.Cluster, error) {
	tenants, err := tenantsOf(o)
	if err != nil {
		return nil, err
	}
	return cluster.Start(ctx, cluster.Options{
		Dir: o.Dir, Hosts: o.Agents, Capacity: capacity, Tenants: tenants, NoAgents: true,
		Edit: func(c *config.Cluster) { c.Admission.MaxActive = unlimited },
	})
}

// prioritizeMembers gives the coordinators the priority that their systemd unit does. That takes root.
func prioritizeMembers(c *cluster.Cluster) error {
	const nice = -10
	for m := range c.Config.Coordinators {
		threads, err := procfs.AllThreads(c.MemberPID(m))
		if err != nil {
			return err
		}
		for _, thread := range threads { // Later threads inherit the priority.
			if err := syscall.Setpriority(syscall.PRIO_PROCESS, thread.PID, nice); err != nil {
				return err
			}
		}
	}
	return nil
}
