package gate

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A host without a lease is at the floor. Its gates then serve half of each port, so that thousands of hosts cannot all
// burst, and go on serving every flow, so that they do not all freeze. These two figures are the promise's own.
const (
	floorPortShare = 0.5 // of the capacity
	floorFlowShare = 2   // times the slice
)

// floorLimit is the most of the capacity that a window may hold at the floor. The promise allows 52%.
const floorLimit = 0.519

// FloorLimits are the most that a flow and a port may be granted in a window without a lease. The promise allows each a
// bucket of 2 ms of the port, of which a flow takes so little that it keeps to its rate over a second too.
func FloorLimits(capacity coflow.Rate, slice float64) (flow, port coflow.Bytes) {
	const bucket = floorLimit - floorPortShare
	share := floorFlowShare * slice
	return (capacity * coflow.Rate(min(share+min(bucket, 0.07*share), floorLimit))).Over(window), (capacity * floorLimit).Over(window)
}

// ChargeFloor counts what a kernel has paid of the floor as granted. Of those bytes, recent have yet to pass the port.
func (g *Gate) ChargeFloor(now coflow.Time, paid, recent coflow.Bytes) {
	if recent > 0 {
		g.bucket.take(now, recent, false)
	}
	g.windows.credit.add(now, paid)
}

// RoomForFloor is the most that a kernel may pay from now on. Held is as for OpensAt.
func (g *Gate) RoomForFloor(now coflow.Time, held coflow.Bytes) coflow.Bytes {
	room := g.windows.room(now, held+g.kept+g.floorCredit, g.limit(now, urgentLimit))
	if g.terms.Floor {
		room = min(room, (g.terms.Capacity*floorLimit).Over(window)-g.windows.credit.total)
	}
	return room
}

// KeepFloorRoom has the gate leave room in every window, until the next call: for what a kernel may yet pay of the floor, and
// for the credit that it has paid to senders whose flows the gate lacks.
func (g *Gate) KeepFloorRoom(funds, credit coflow.Bytes) { g.floorRoom, g.floorCredit = funds, credit }

// Rate is how fast the port is served: at its capacity, or at half of that at the floor.
func (g *Gate) Rate() coflow.Rate { return g.bucket.rate }

// FlowRate is the highest rate that one flow can have.
func (g *Gate) FlowRate() coflow.Rate {
	if g.terms.Floor {
		return g.terms.Capacity * coflow.Rate(floorFlowShare*g.terms.Rules.Slice)
	}
	return g.terms.Capacity
}

// LargestGrant bounds a lane's grant, which may exceed its Quota. At the floor it is a frame or a segment, and a part of a
// segment if a whole one is more than a flow may have in a window.
func (g *Gate) LargestGrant(f *Flow) coflow.Bytes {
	if !g.terms.Floor {
		return lane.Unlimited
	}
	return max(g.frame, min(f.segment, g.FlowRate().Over(window)+g.frame))
}

// lacksRestOfSegment reports whether a lane is granted its segments in parts, and has had one lately.
func (g *Gate) lacksRestOfSegment(f *Flow) bool {
	return g.LargestGrant(f) < f.segment && g.probes.now < f.pausedUntil+window
}

// pause holds a flow at the floor to its rate, by taking it out of the queues for a while. A window holds one grant more
// than the rate pays for, and the promise allows a frame for that. What a segment has beyond it comes off the rate.
func (g *Gate) pause(now coflow.Time, f *Flow, n coflow.Bytes) {
	rest, allowed := g.FlowRate().Time(n), g.FlowRate().Over(window)
	if f.follower != nil {
		allowed -= g.LargestGrant(f) - g.frame
		rest = min(coflow.Time(float64(window)*float64(n)/float64(max(allowed, 1))), window+2*maxDepth)
	}
	f.pausedUntil = max(f.pausedUntil, now-g.bucket.depth) + rest
	if f.pausedUntil > now {
		g.keepPaused(f)
	}
}

func (g *Gate) keepPaused(f *Flow) {
	if !f.paused {
		f.paused = true
		g.paused = append(g.paused, f)
	}
}

// LeaveToKernel says until when a kernel's floor has used up what a lane may have without a lease, or under a cap.
func (g *Gate) LeaveToKernel(f *Flow, until coflow.Time) {
	f.kernelsUntil = until
	if (g.terms.Floor || f.Capped()) && !f.paused {
		g.keepPaused(f)
		g.refresh(f)
	}
}

// unpause puts back the flows whose pause is over, and returns when the next one's will be.
func (g *Gate) unpause(now coflow.Time) coflow.Time {
	next := coflow.Never
	g.paused = slices.DeleteFunc(g.paused, func(f *Flow) bool {
		until := f.pausedUntil
		if f.Joined() {
			until = max(until, f.kernelsUntil)
		}
		f.paused = until > now && (g.terms.Floor || f.Capped())
		if f.paused {
			next = min(next, until)
		} else if f.Joined() {
			g.refresh(f)
		}
		return !f.paused
	})
	return next
}
