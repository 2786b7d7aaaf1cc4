package clamp

import (
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// This file is the agent's half of floor.h. With it, a Kernel is a lane.FloorPayer.

// Heartbeat says that the agent raises the limits until a time, and what the kernel is to pay from then on. If the host is unheld,
// that has no limit. It returns the time that the last call gave.
func (k *Kernel) Heartbeat(until coflow.Time, floor lane.Floor, unheld bool, connections int) (previous coflow.Time) {
	terms := &k.agent.Floor
	atomic.StoreInt64(&terms.Flow, int64(floor.Flow))
	atomic.StoreInt64(&terms.Port, int64(floor.Port))
	atomic.StoreUint64(&terms.SharesCaps, bit[uint64](floor.SharesCaps[coflow.Egress])|bit[uint64](floor.SharesCaps[coflow.Ingress])<<coflow.Ingress)
	for side, most := range floor.Beside {
		atomic.StoreInt64(&k.agent.FloorPorts[side].Beside, int64(most))
	}
	atomic.StoreUint32(&k.agent.Connections, uint32(connections))
	previous = coflow.Time(atomic.SwapUint64(&k.agent.Expires, uint64(until)))
	atomic.StoreUint64(&terms.Unheld, bit[uint64](unheld)) // Until now a peer could change that.
	return previous
}

func bit[T uint32 | uint64](set bool) T {
	if set {
		return 1
	}
	return 0
}

// CollectFloor implements lane.FloorPayer.
func (k *Kernel) CollectFloor(side coflow.Side) coflow.Bytes {
	port := &k.agent.FloorPorts[side]
	atomic.StoreInt64(&port.FundedTo, 0)
	paid := atomic.LoadInt64(&port.Paid) - port.Collected // It is negative if the last call counted a payment that then failed.
	port.Collected += max(paid, 0)
	return coflow.Bytes(max(paid, 0))
}

// FundFloor implements lane.FloorPayer.
func (k *Kernel) FundFloor(side coflow.Side, n coflow.Bytes) {
	port := &k.agent.FloorPorts[side]
	atomic.StoreInt64(&port.FundedTo, port.Collected+int64(n))
}

// LeaveToFloor has the kernel pay the connection the floor from some time on, as if this agent were absent. 0 undoes that.
func (c *Conn) LeaveToFloor(from coflow.Time) {
	atomic.StoreUint64(&c.slot.Lanes.FloorFrom, uint64(from))
}

// floorUntil is that of lane.State.
func (c *Conn) floorUntil(side coflow.Side) coflow.Time {
	l := &c.slot.Lanes
	if atomic.LoadUint64(&l.FloorFrom) != 0 {
		return coflow.Never
	}
	if at := atomic.LoadUint64(&l.Floors[side].LastPaidAt); at != 0 {
		return coflow.Time(at) + lane.FloorWindow
	}
	return 0
}

// TellPeer has the connection's signals say which mode the other host is to have while its agent is absent. With 0 they say nothing.
func (c *Conn) TellPeer(mode coflow.Mode) {
	flags := [...]bpfSignalFlag{coflow.Enforce: bpfSignalFlagHOLD, coflow.Observe: bpfSignalFlagUNHOLD}
	atomic.StoreUint32(&c.slot.Lanes.PeersMode, uint32(flags[mode]))
}

// LetGo has the kernel hold nothing of the connection back, or undoes that. Its bytes are still counted.
func (c *Conn) LetGo(free bool) { atomic.StoreUint32(&c.slot.Lanes.LetGo, bit[uint32](free)) }

// SetProbePort names the port on which a host with these programs refuses no connection. See presence.h.
func (k *Kernel) SetProbePort(port uint16) { atomic.StoreUint64(&k.agent.ProbePort, uint64(port)) }
