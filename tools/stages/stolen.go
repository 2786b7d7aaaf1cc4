package main

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// A virtual machine's cores are a stage's own only while its host does not give their time to other guests.
const (
	maxStolen   = 0.2
	probeLength = time.Second
	probeGap    = 15 * time.Second
)

// awaitCores returns once the host leaves the cores to this machine, or the run's patience is used up.
func (r *runner) awaitCores(name string, cores []int, stolenFrom func([]int) float64) {
	for len(cores) > 0 && time.Since(r.began) < r.patience {
		stolen := stolenFrom(cores)
		if stolen <= maxStolen {
			return
		}
		fmt.Fprintf(r.out, "== %-16s waits: the machine's host takes %.0f%% of its cores' time\n", name, 100*stolen)
		time.Sleep(probeGap)
	}
}

// measureStolen keeps the cores busy for a moment, since no time is stolen from an idle one. It gives 0 where the system does not tell.
func measureStolen(cores []int) float64 {
	before, began := stolenSeconds(cores), time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), probeLength)
	defer cancel()
	var spinning sync.WaitGroup
	for _, core := range cores {
		spinning.Go(func() {
			_ = runOn([]int{core}, exec.CommandContext(ctx, "bash", "-c", "while ((SECONDS < 10)); do :; done")) // It ends by a kill.
		})
	}
	spinning.Wait()
	return (stolenSeconds(cores) - before) / float64(len(cores)) / time.Since(began).Seconds()
}

func stolenSeconds(cores []int) (sum float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat() // If that fails, it lists no core.
	for _, core := range cores {
		sum += stat.CPU[int64(core)].Steal
	}
	return sum
}
