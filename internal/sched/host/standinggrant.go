package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A standing grant reaches beyond the bytes that a program has written, so that its next write leaves at once. Without one
// the kernel must hold the first segment back, which TCP takes for congestion. All standing grants could be used together,
// so each port keeps room for them, and shares out two small pools: one of segments, and one of whole messages.

// A tier is a size of standing grant.
type tier uint8

const (
	noStanding tier = iota
	segmentTier
	messageTier
	tiers
)

// standingPools are the tiers' parts of every 100 ms of a port.
var standingPools = [tiers]time.Duration{segmentTier: 2 * time.Millisecond, messageTier: 500 * time.Microsecond}

const (
	// shortMessage is the size of a standing grant in messageTier, and of the longest message that favourShortMessage helps.
	shortMessage = 64 << 10
	// A lane that has not moved for standingIdle gives way to those that lack a standing grant.
	standingIdle = time.Second

	// A tenant's short messages may take shortShare of a port, and shortBurst or four messages at once. One lane may have one.
	shortShare = 0.01
	shortBurst = 2 * time.Millisecond
)

// A standingAccount is one port's.
type standingAccount struct {
	allowed     [tiers]coflow.Bytes
	scarceUntil [tiers]coflow.Time
	kept        coflow.Bytes // the sum over the lanes
	shortPaidAt map[coflow.Tenant]coflow.Time
}

// standing is one lane's part in a standingAccount.
type standing struct {
	tier       tier
	allowed    coflow.Bytes
	kept       coflow.Bytes // This is allowed, or what the lane still holds if that is more.
	recalledAt coflow.Time

	messageFrom coflow.Bytes // The lane last had nothing to send at this offset.
	isLong      bool         // What it has had since must wait for its turn.
	shortPaidAt coflow.Time
	shortTo     coflow.Bytes // Its tenant has paid for a short message up to here,
	short       coflow.Bytes // of which so much has yet to be granted.
}

// allotStanding raises a lane by a tier if its pool has room. Only one that has just moved whole segments gets the highest.
func (h *Host) allotStanding(now coflow.Time, f *flow, moved coflow.Bytes) {
	l, account := f.lane, &h.lanes.ports[f.side]
	t := l.tier
	isNew := l.recalledAt == 0 && now >= account.scarceUntil[segmentTier]
	if next := t + 1; l.Segment > 0 && (next == segmentTier && (isNew || moved > 0) || next == messageTier && moved > 2*l.Segment) {
		unreturned := account.kept - account.allowed[segmentTier] - account.allowed[messageTier] - (l.kept - l.allowed)
		if account.allowed[next]+l.sizeOf(next)+unreturned <= h.gates[f.side].Rate().Over(standingPools[next]) {
			t = next
		} else if moved > 0 {
			account.scarceUntil[next] = now + standingIdle
		}
	}
	h.setTier(f, t, l.Limits[lane.Granting(f.side)]-f.ready)
}

// sizeOf leaves room for short requests beside a segment, so that the grant need not be renewed after each.
func (l *laneEnd) sizeOf(t tier) coflow.Bytes {
	return [tiers]coflow.Bytes{segmentTier: l.Segment * 3 / 2, messageTier: shortMessage + l.Segment}[t]
}

func (h *Host) setTier(f *flow, t tier, holds coflow.Bytes) {
	l, account := f.lane, &h.lanes.ports[f.side]
	if t != l.tier {
		account.allowed[l.tier] -= l.allowed
		l.tier, l.allowed = t, l.sizeOf(t)
		account.allowed[t] += l.allowed
	}
	if kept := max(l.allowed, holds); kept != l.kept {
		account.kept += kept - l.kept
		l.kept = kept
		h.keepRoom(f.side)
	}
}

func (h *Host) dropStanding(f *flow) { h.setTier(f, noStanding, 0) }

// reviewStanding lowers an idle lane by a tier if others need that. It reports whether the lane must return its standing grant.
func (h *Host) reviewStanding(now coflow.Time, f *flow) (recall bool) {
	l, account := f.lane, &h.lanes.ports[f.side]
	overdrawn := account.allowed[l.tier] > h.gates[f.side].Rate().Over(standingPools[l.tier])
	if overdrawn || now < account.scarceUntil[l.tier] && now-f.movedAt >= standingIdle {
		h.setTier(f, l.tier-1, l.Limits[lane.Granting(f.side)]-f.ready)
		f.publishTerms(l.terms.Window)
	}
	recall = l.kept > l.allowed && now-l.recalledAt >= standingIdle
	if recall {
		l.recalledAt = now
	}
	return recall
}

const (
	// The kernel may pay 200 ms of the floor at once, so any 100 ms can hold three times its rate. These two constants keep that
	// within twice the slice for a flow, and within half of a port.
	floorOfSlice = 2.0 / 3
	widestSlice  = 0.25

	// The floor may be overdrawn by so many segments: one that this kernel pays, and one from a sender that hears no signals.
	floorSegments = 2
	// usualSegment is what a new agent assumes before it has seen a lane.
	usualSegment = 2048
)

// KernelFloor is the rate that a kernel's connections share while an agent is absent. Without a lease it is no more than the
// slice leaves room for.
func (h *Host) KernelFloor() coflow.Rate {
	floor := h.highestKernelFloor()
	if h.gateTerms.Floor {
		floor = min(floor, coflow.Rate(float64(h.gates[coflow.Egress].SpareRoom())/promisedWindow.Seconds()/3))
	}
	return floor
}

func (h *Host) highestKernelFloor() coflow.Rate {
	return h.terms.Capacity * coflow.Rate(floorOfSlice*min(h.terms.Rules.Slice, widestSlice))
}

// WasAbsent says that the kernel has paid all its connections the floor until now.
func (h *Host) WasAbsent(now coflow.Time) { h.KeepRoomForFloor(now, h.highestKernelFloor()) }

// promisedWindow is that of the promises port_capacity and floor.
const promisedWindow = 100 * time.Millisecond

// A recentFloor has the highest floors of the last two periods of promisedWindow.
type recentFloor struct {
	before, latest coflow.Rate
	periodEnds     coflow.Time
}

func (r recentFloor) highest() coflow.Rate { return max(r.before, r.latest) }

// KeepRoomForFloor says how much the kernel lets pass each port with no grant, while other hosts' agents are absent.
// The room lapses once the bytes of the last call have left the port's window.
func (h *Host) KeepRoomForFloor(now coflow.Time, floor coflow.Rate) {
	recent, was := &h.lanes.floor, h.lanes.floor.highest()
	if now >= recent.periodEnds {
		*recent = recentFloor{before: recent.latest, periodEnds: now + promisedWindow}
	}
	recent.latest = max(recent.latest, floor)
	if recent.highest() == was {
		return
	}
	for side := range h.lanes.ports {
		h.keepRoom(coflow.Side(side))
	}
}

// keepRoom allows for the kernel paying 200 ms of the floor at once, and for whole segments beyond that.
func (h *Host) keepRoom(side coflow.Side) {
	g, account := h.gates[side], &h.lanes.ports[side]
	floor := h.lanes.floor.highest().Over(promisedWindow)
	room := 3 * floor
	if h.lanes.floor.highest() > 0 {
		room += min(floorSegments*max(h.lanes.largestSegment, usualSegment), g.SpareRoom())
	}
	g.KeepRoom(account.kept+room, account.kept+floor)
	g.KeepFloorRoom(room)
}

// favourShortMessage lets a short message of a standing coflow go first, as a probe. Such a coflow may rank last, and has
// the calls of programs that never asked to be scheduled.
func (h *Host) favourShortMessage(now coflow.Time, f *flow) {
	l := f.lane
	if f.ready == f.offset || !f.Key.Coflow.Standing() {
		l.messageFrom, l.short, l.isLong = f.offset, 0, false
		return
	}
	more := f.ready - max(l.Limits[lane.Granting(f.side)], l.shortTo, f.offset)
	if more > 0 && !l.isLong {
		l.isLong = f.ready-l.messageFrom > shortMessage || !h.payForShortMessage(now, f, more)
		if !l.isLong {
			l.shortTo = f.ready
			l.short += more
		}
	}
	l.short = min(l.short, max(l.shortTo-l.Limits[lane.Granting(f.side)], 0))
	if l.short > 0 {
		h.gates[f.side].ProbeFor(now, &f.gated, f.Peer, l.shortTo-f.offset)
	}
}

// payForShortMessage takes n bytes from two token buckets, the lane's and its tenant's, if both have them.
func (h *Host) payForShortMessage(now coflow.Time, f *flow, n coflow.Bytes) bool {
	account, rate := &h.lanes.ports[f.side], h.gateTerms.Capacity*shortShare
	own, tenants := max(f.lane.shortPaidAt, now)+rate.Time(n), max(account.shortPaidAt[f.Tenant()], now)+rate.Time(n)
	if own-now > rate.Time(shortMessage) || tenants-now > rate.Time(max(h.gateTerms.Capacity.Over(shortBurst), 4*shortMessage)) {
		return false
	}
	if account.shortPaidAt == nil {
		account.shortPaidAt = map[coflow.Tenant]coflow.Time{}
	}
	f.lane.shortPaidAt, account.shortPaidAt[f.Tenant()] = own, tenants
	return true
}
