package main

import (
	"context"
	"os/exec"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// A virtual machine's cores are a stage's own only if its host runs them all at once.
const (
	maxStolen   = 0.1
	probeLength = time.Second
)

// carried returns as many of the cores as the host keeps running together, in steps of an eighth, and at least half of them.
func carried(cores []int, stolenFrom func([]int) float64) []int {
	least, step := (len(cores)+1)/2, max(len(cores)/8, 1)
	for len(cores)-step >= least && stolenFrom(cores) > maxStolen {
		cores = cores[:len(cores)-step]
	}
	return cores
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
