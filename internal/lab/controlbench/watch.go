package controlbench

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A reading is the cluster at one moment. Processor times are in seconds, as the kernel counts them.
type reading struct {
	at                      coflow.Time
	status                  *apiv1.GetStatusResponse
	leader, followers, load float64
	leaderMB                float64
}

// A window is what was seen of the cluster from outside.
type window struct {
	readings []reading // a second apart
	plans    report.Histogram
	killedAt coflow.Time
}

func watch(ctx context.Context, c *cluster.Cluster, cells []int, origin coflow.Time, length time.Duration) (*window, error) {
	w := new(window)
	for since := time.Duration(0); ; since = min(since+time.Second, length) {
		select {
		case <-time.After(origin + since - clock.Now()):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		r, err := read(ctx, c, cells)
		if err != nil {
			return nil, fmt.Errorf("watching the leader: %w", err)
		}
		if effort := r.status.GetEffort(); since > 0 {
			recent := effort.GetRecentPlanMicros()
			fresh := min(effort.GetPlans()-w.readings[len(w.readings)-1].status.GetEffort().GetPlans(), uint64(len(recent)))
			for _, took := range recent[len(recent)-int(fresh):] {
				w.plans.Add(time.Duration(took) * time.Microsecond)
			}
		}
		if w.readings = append(w.readings, r); since == length {
			return w, nil
		}
	}
}

func read(ctx context.Context, c *cluster.Cluster, cells []int) (r reading, err error) {
	if r.status, err = c.Admin.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{}); err != nil {
		return r, err
	}
	r.at = clock.Now()
	for m, member := range c.Config.Coordinators {
		stat, err := processStat(c.MemberPID(m))
		if err != nil {
			return r, err
		}
		if member.Name == r.status.GetLeader() {
			r.leader, r.leaderMB = stat.CPUTime(), float64(stat.ResidentMemory())/1e6
		} else {
			r.followers += stat.CPUTime()
		}
	}
	for _, pid := range cells {
		stat, err := processStat(pid)
		if err != nil {
			return r, err
		}
		r.load += stat.CPUTime()
	}
	return r, nil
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
