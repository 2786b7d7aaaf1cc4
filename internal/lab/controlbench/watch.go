package controlbench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A reading is the cluster at one moment. Its counters are the leader's own, and cumulative.
type reading struct {
	At                                      coflow.Time
	Leader                                  string
	Term                                    uint64
	Reports, Leases, ToMembers, FromMembers uint64
	ReportGap, Planning, Applying           time.Duration

	// These are known only if the coordinators run on this machine. Processor times are in seconds.
	LeaderCPU, FollowersCPU, LoadCPU float64
	LeaderMB                         float64
}

// A window is what was seen of the cluster from outside.
type window struct {
	Readings []reading // a second apart
	Plans    report.Histogram
	Kills    []time.Duration // of leaders, since the window opened

	Bystander *callTimes // nil unless the load shares the coordinators' machine
}

// watch asks the leader for its status every second of the window, and has complete add to each reading.
func watch(ctx context.Context, admin *client.Client, origin coflow.Time, length time.Duration, complete func(*reading) error) (*window, error) {
	w := new(window)
	var plans uint64
	for since := time.Duration(0); ; since = min(since+time.Second, length) {
		if !clock.Pause(ctx, origin+since-clock.Now()) {
			return nil, context.Cause(ctx)
		}
		status, err := admin.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{})
		effort := status.GetEffort()
		r := reading{
			At: clock.Now(), Leader: status.GetLeader(), Term: status.GetTerm(), Reports: effort.GetReports(), Leases: effort.GetLeases(),
			ToMembers: effort.GetToMembers(), FromMembers: effort.GetFromMembers(), ReportGap: effort.GetReportGap().AsDuration(),
			Planning: effort.GetPlanning().AsDuration(), Applying: effort.GetApplying().AsDuration(),
		}
		if err := cmp.Or(err, complete(&r)); err != nil {
			return nil, fmt.Errorf("watching the leader: %w", err)
		}
		if since > 0 {
			recent := effort.GetRecentPlanMicros()
			fresh := min(effort.GetPlans()-plans, uint64(len(recent)))
			for _, took := range recent[len(recent)-int(fresh):] {
				w.Plans.Add(time.Duration(took) * time.Microsecond)
			}
		}
		plans = effort.GetPlans()
		w.Readings = append(w.Readings, r)
		if since == length {
			return w, nil
		}
	}
}

// readProcesses adds what the kernel has counted for the coordinators and the workers.
func (r *reading) readProcesses(c *cluster.Cluster, workers workerProcesses) error {
	for m, member := range c.Config.Coordinators {
		stat, err := processStat(c.MemberPID(m))
		if err != nil {
			return err
		}
		if member.Name == r.Leader {
			r.LeaderCPU = stat.CPUTime()
			r.LeaderMB = float64(stat.ResidentMemory()) / 1e6
		} else {
			r.FollowersCPU += stat.CPUTime()
		}
	}
	for _, worker := range workers {
		stat, err := processStat(worker.Process.Pid)
		if err != nil {
			return err
		}
		r.LoadCPU += stat.CPUTime()
	}
	return nil
}

func processStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

func availableMemory() (bytes uint64, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0, fmt.Errorf("the kernel does not say how much memory is available (%v)", err)
	}
	return *info.MemAvailableBytes, nil
}
