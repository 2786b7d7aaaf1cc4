//go:build !linux

package cluster

import (
	"syscall"
	"time"
)

const wideLoopback = false

// DieWithParent has only the end of the child's input to count on.
func DieWithParent(*syscall.SysProcAttr) {}

func awaitStop(int) { time.Sleep(10 * time.Millisecond) }
