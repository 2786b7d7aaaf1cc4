//go:build !linux

package cluster

import (
	"syscall"
	"time"
)

// DieWithParent does nothing outside Linux, where a child stops only at the end of its input.
func DieWithParent(*syscall.SysProcAttr) {}

func awaitStop(int) { time.Sleep(10 * time.Millisecond) }

// An affinity leaves everything to the kernel.
type affinity struct{}

func newAffinity(int, bool) affinity  { return affinity{} }
func (affinity) forAgents(int) func() { return func() {} }
func (affinity) forOthers()           {}
func (affinity) pinCaller()           {}
func (affinity) release()             {}

// Confine does nothing here.
func Confine(pid, part, parts int) {}
