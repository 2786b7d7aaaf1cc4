//go:build !linux

package main

import (
	"os/exec"
	"runtime"
)

// Outside Linux, cores are counted but nothing is pinned.

func allowedCores() []int { return make([]int, runtime.NumCPU()) }

func runOn(_ []int, cmd *exec.Cmd) error { return cmd.Run() }
