package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
	"github.com/shufflefair/shufflefair/internal/sched/host/paths"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A standing grant reaches beyond the bytes that a program has written, so that its next write leaves at once. Without one
// the kernel must hold the first segment back, which TCP takes for congestion. All standing grants could be used together,
// so each port keeps room for them, and shares out two small pools: one of segments, and one of whole messages.
//
// A fast port that its hosts cannot fill has a third pool. Its lanes wait for their programs or their TCP, so their bytes become
// ready in small pieces, and each piece would cost an ask, a credit and a new window. With a frame in hand they pay once for it all.
// See journal/decisions/longer-turns.md.

// A tier is a size of standing grant.
type tier uint8

const (
	noStanding tier = iota
	segmentTier
	messageTier
	frameTier
	tiers
)

// standingPools are the tiers' parts of every 100 ms of a port.
var standingPools = [tiers]time.Duration{segmentTier: 2 * time.Millisecond, messageTier: 500 * time.Microsecond}

const (
	// sharedMessagePool is less than negligibleOutside.
	sharedMessagePool = 10 * time.Millisecond
	// shortMessage is the size of a standing grant in messageTier, and of the longest message that favourShortMessage helps.
	shortMessage = 64 << 10
	// longestRequest replaces that for a flow of a registered coflow.
	longestRequest = 4 << 10
	// A lane that has not moved for standingIdle gives way to those that lack a standing grant.
	standingIdle = time.Second

	// A standing grant in frameTier has up to standingFrame of the port, and at least leastFrame. It counts as its coflow's
	// until it is returned, so a flow has only one byte of it for every framesToEarn that it has moved.
	standingFrame = 500 * time.Microsecond
	leastFrame    = 2 * shortMessage
	framesToEarn  = 4
	// That pool is half of what the port's last 100 ms have lacked of fullPort, and at most mostFramePool.
	fullPort      = 80 * time.Millisecond
	mostFramePool = 20 * time.Millisecond
	// A review takes the frame from a lane that has not moved for frameIdle.
	frameIdle = gate.ReviewPeriod / 2

	// A tenant's short messages may take shortShare of a port, and shortBurst or four messages at once. One lane may have one.
	shortShare = 0.01
	shortBurst = 2 * time.Millisecond
)

// A standingAccount is one port's.
type standingAccount struct {
	allowed     [tiers]coflow.Bytes
	scarceUntil [tiers]coflow.Time
	kept, held  coflow.Bytes // the sums over the lanes
	shortPaidAt map[coflow.Tenant]coflow.Time

	gate    *gate.Gate
	terms   *lease.Terms
	book    *laneBook
	outside *paths.Outside
	side    coflow.Side
}

// pool is larger beside outside traffic. That makes a round trip for credit long, and takes the room anyway.
// See journal/decisions/beside-an-unlisted-giant.md.
func (a *standingAccount) pool(t tier) coflow.Bytes {
	switch {
	case a.terms.GatesAtFloor():
	case t == messageTier && a.outside.Rate(a.side) > 0:
		return a.gate.Rate().Over(sharedMessagePool)
	case t == frameTier:
		port := a.terms.Capacity()
		return min(max(port.Over(fullPort)-a.gate.Carried(), 0)/2, port.Over(mostFramePool))
	}
	return a.gate.Rate().Over(standingPools[t])
}

// standing is one lane's part in a standingAccount.
type standing struct {
	tier       tier
	allowed    coflow.Bytes
	kept       coflow.Bytes // It takes this much of the pools: allowed, or held if that is more.
	held       coflow.Bytes // The lane has so much granted beyond its bytes.
	recalledAt coflow.Time

	messageFrom coflow.Bytes // The lane last had nothing to send at this offset.
	isLong      bool         // What it has had since must wait for its turn.
	shortPaidAt coflow.Time
	shortTo     coflow.Bytes // Its tenant has paid for a short message up to here,
	short       coflow.Bytes // of which so much has yet to be granted.
}

// allot follows a look, which has shown that a lane has moved so far.
func (a *standingAccount) allot(now coflow.Time, f *flow, moved coflow.Bytes) {
	l := f.lane
	t := l.tier
	switch {
	case (moved > 0 || t == frameTier) && a.affordsFrame(f):
		t = frameTier
	case t == frameTier:
		t = segmentTier
	default:
		t = a.raised(now, f, moved)
	}
	a.setTier(f, t, l.Limits[lane.Granting(f.side)]-f.ready)
}

// raised returns a lane's next tier if its pool has room. Only one that has just moved whole segments gets messageTier.
func (a *standingAccount) raised(now coflow.Time, f *flow, moved coflow.Bytes) tier {
	l := f.lane
	isNew := l.recalledAt == 0 && now >= a.scarceUntil[segmentTier]
	if next := l.tier + 1; l.Segment > 0 && (next == segmentTier && (isNew || moved > 0) || next == messageTier && moved > 2*l.Segment) {
		unreturned := a.kept - a.allowed[segmentTier] - a.allowed[messageTier] - a.allowed[frameTier] - (l.kept - l.allowed)
		if a.allowed[next]+a.sizeOf(f, next)+unreturned <= a.pool(next) {
			return next
		}
		if moved > 0 {
			a.scarceUntil[next] = now + standingIdle
		}
	}
	return l.tier
}

// affordsFrame reports whether the pool has room for a flow that is long, and that only its port and its programs hold back.
func (a *standingAccount) affordsFrame(f *flow) bool {
	size := a.sizeOf(f, frameTier)
	return size >= leastFrame && f.lane.Segment > 0 && a.kept-f.lane.kept+size <= a.pool(frameTier) &&
		!f.gated.Capped() && !f.gated.OnCongestedPath() && !f.crossesUplink()
}

// sizeOf leaves room for short requests beside a segment, so that the grant need not be renewed after each.
func (a *standingAccount) sizeOf(f *flow, t tier) coflow.Bytes {
	switch t {
	case segmentTier:
		return f.lane.Segment * 3 / 2
	case messageTier:
		return shortMessage + f.lane.Segment
	case frameTier:
		return min(a.terms.Capacity().Over(standingFrame), f.offset/framesToEarn)
	}
	return 0
}

func (a *standingAccount) setTier(f *flow, t tier, holds coflow.Bytes) {
	l := f.lane
	if t != l.tier || t == frameTier {
		a.allowed[l.tier] -= l.allowed
		l.tier, l.allowed = t, a.sizeOf(f, t)
		a.allowed[t] += l.allowed
	}
	a.kept += max(l.allowed, holds) - l.kept
	l.kept = max(l.allowed, holds)
	if held := max(holds, 0); held != l.held {
		a.held += held - l.held
		l.held = held
		a.gate.KeepRoom(a.held)
	}
}

func (a *standingAccount) drop(f *flow) { a.setTier(f, noStanding, 0) }

// holdsFrame reports whether a lane has more granted beyond its bytes than any but frameTier allows.
func (a *standingAccount) holdsFrame(f *flow) bool { return f.lane.held > a.sizeOf(f, messageTier) }

// isShort reports whether review would lower some idle lanes.
func (a *standingAccount) isShort(now coflow.Time) bool {
	return now < a.scarceUntil[segmentTier] || now < a.scarceUntil[messageTier] ||
		a.allowed[segmentTier] > a.pool(segmentTier) || a.allowed[messageTier] > a.pool(messageTier)
}

// review lowers an idle lane by a tier if others need that. It reports whether the lane must return its standing grant.
func (a *standingAccount) review(now coflow.Time, f *flow) (recall bool) {
	l := f.lane
	t, idle := l.tier, now-f.movedAt
	switch {
	case t == frameTier && (idle >= frameIdle || !a.affordsFrame(f)):
		t = segmentTier
	case t != frameTier && (a.allowed[t] > a.pool(t) || now < a.scarceUntil[t] && idle >= standingIdle):
		t--
	}
	if t != l.tier {
		a.setTier(f, t, l.Limits[lane.Granting(f.side)]-f.ready)
		f.publishTerms(l.terms.Window)
	}
	recall = l.kept > l.allowed && (now-l.recalledAt >= standingIdle || a.holdsFrame(f) && l.tier != frameTier)
	if recall {
		l.recalledAt = now
	}
	return recall
}

// favourShortMessage lets a short message go first, as a probe, whatever its coflow's rank.
func (a *standingAccount) favourShortMessage(now coflow.Time, f *flow) {
	l, longest := f.lane, a.longestShortMessage(f)
	if f.ready == f.offset || longest == 0 {
		l.messageFrom, l.short, l.isLong = f.offset, 0, false
		return
	}
	more := f.ready - max(l.Limits[lane.Granting(f.side)], l.shortTo, f.offset)
	if more > 0 && !l.isLong {
		l.isLong = f.ready-l.messageFrom > longest || !a.payForShortMessage(now, f, more)
		if !l.isLong {
			l.shortTo = f.ready
			l.short += more
		}
	}
	l.short = min(l.short, max(l.shortTo-l.Limits[lane.Granting(f.side)], 0))
	if l.short > 0 {
		a.gate.ProbeFor(now, &f.gated, f.Peer, l.shortTo-f.offset)
	}
}

// longestShortMessage is generous to a standing coflow, which has the calls of programs that never asked to be scheduled.
// A registered coflow's are requests and answers. They take nothing from the port, but the bytes in the other direction wait for them,
// and so does the next claim of a pooled connection. See journal/decisions/requests-go-first.md.
func (a *standingAccount) longestShortMessage(f *flow) coflow.Bytes {
	switch {
	case f.Key.Coflow.Standing():
		return shortMessage
	case !a.terms.Rules().Promises():
		return 0
	}
	return longestRequest
}

// payForShortMessage takes n bytes from two token buckets, the lane's and its tenant's, if both have them.
func (a *standingAccount) payForShortMessage(now coflow.Time, f *flow, n coflow.Bytes) bool {
	rate := a.terms.GateCapacity() * shortShare
	own, tenants := max(f.lane.shortPaidAt, now)+rate.Time(n), max(a.shortPaidAt[f.Tenant()], now)+rate.Time(n)
	burst := f.gated.WithinCap(max(a.terms.GateCapacity().Over(shortBurst), 4*shortMessage)) // A probe would pass the cap.
	if own-now > rate.Time(shortMessage) || tenants-now > rate.Time(burst) {
		return false
	}
	if a.shortPaidAt == nil {
		a.shortPaidAt = map[coflow.Tenant]coflow.Time{}
	}
	f.lane.shortPaidAt, a.shortPaidAt[f.Tenant()] = own, tenants
	return true
}
