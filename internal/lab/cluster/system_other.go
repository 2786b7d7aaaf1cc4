//go:build !linux

package cluster

import (
	"syscall"
	"time"
)

const wideLoopback = false

// dieWithParent has only the end of the child's input to count on.
func dieWithParent(*syscall.SysProcAttr) {}

func awaitStop(int) { time.Sleep(10 * time.Millisecond) }
