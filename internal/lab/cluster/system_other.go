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

// A seating leaves everything to the kernel.
type seating struct{}

func newSeating(int) seating         { return seating{} }
func (seating) forAgents(int) func() { return func() {} }
func (seating) forOthers()           {}
func (seating) confineCaller()       {}
func (seating) release()             {}
