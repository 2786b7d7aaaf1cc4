package main

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

func allowedCores() (cores []int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // It cannot fail for the caller itself.
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// runOn pins a command to cores, if any are given. A child inherits its thread's cores, so that thread ends with the goroutine.
func runOn(cores []int, cmd *exec.Cmd) error {
	if len(cores) > 0 {
		runtime.LockOSThread()
		var set unix.CPUSet
		for _, core := range cores {
			set.Set(core)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return err
		}
	}
	return cmd.Run()
}
