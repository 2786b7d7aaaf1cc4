package clamp

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/packethook"
)

// This file is the agent's half of clock.h. It makes the two interfaces through which the clock's packet circles. Like the
// programs, they outlive the agent, and go with Remove. Without them only TCP's probes drive the floor, which costs only speed.

const (
	// The clock counts as broken once its packet has not come back for clockPatience.
	clockPatience = 10 * time.Millisecond
	clockPrefix   = "clock_" // of its hooks' pins
)

// clockInterfaces names the pair after the pins, since agents of several clusters may share a namespace.
func clockInterfaces(pins string) [2]string {
	sum := sha256.Sum256([]byte(filepath.Clean(pins)))
	return [2]string{fmt.Sprintf("sftick%x", sum[:4]), fmt.Sprintf("sftock%x", sum[:4])}
}

// hasClock reports whether the clock's interfaces are there, and its packet has come back if it was started.
func (k *Kernel) hasClock() bool {
	c := &k.agent.Clock
	since := coflow.Time(atomic.LoadInt64(&c.AwaitedSince))
	return hasInterface(int(atomic.LoadUint32(&c.Interfaces[0]))) && (since == 0 || clock.Now()-since < clockPatience)
}

// MendClock sets the clock up, unless this process has done that and it works. It may run beside other calls.
func (k *Kernel) MendClock() error {
	k.attaching.Lock()
	defer k.attaching.Unlock()
	if k.hasSetClock && k.hasClock() {
		return nil
	}
	c := &k.agent.Clock
	pair, err := makeClockInterfaces(clockInterfaces(k.pins))
	var hooks []packethook.Hook
	for _, device := range pair {
		pin := filepath.Join(k.pins, fmt.Sprint(clockPrefix, device.Index))
		hooks = append(hooks, packethook.Hook{Device: device, Program: k.loaded.Programs["tick"], Pin: pin})
	}
	if err == nil {
		err = errors.Join(attachAll(hooks), k.detachAllBut(clockPrefix, hooks))
	}
	k.hasSetClock = err == nil
	if err != nil {
		atomic.StoreUint32(&c.Interfaces[0], 0)
		return fmt.Errorf("making a veth pair with the qdisc tbf: %w", err)
	}
	atomic.StoreInt64(&c.AwaitedSince, 0)
	atomic.StoreUint64(&c.Namespace, k.namespace)
	atomic.StoreUint32(&c.Interfaces[1], uint32(pair[1].Index))
	atomic.StoreUint32(&c.Interfaces[0], uint32(pair[0].Index))
	return nil
}
