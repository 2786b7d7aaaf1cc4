package health

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Where nobody has declared a rack, a late message may have waited at an uplink or at a host that is slower than its port. To
// yield to a slow host only slows it further. But a host's own queue holds up all its messages alike. So if the messages of
// several peers keep being overtaken by those of others, the queue is in the network. A path counts as an uplink's once the hosts
// at both its ends have seen that.
//
// The reasons are in journal/decisions/undeclared-racks.md.

const (
	// surelyLate is the least delay that is evidence on a fast port.
	surelyLate = 1500 * time.Microsecond
	// A queue stands once so many of a peer's messages in a row have been late, for so long.
	standingMessages = 4
	standingTime     = 10 * time.Millisecond
	// Two peers whose queues stand must be overtaken within evidenceSpan.
	evidenceSpan = 100 * time.Millisecond
	// uplinksMemory is for how long a host then believes in uplinks. Yielding removes most of the evidence.
	uplinksMemory = 10 * time.Second
)

// Uplinks finds out whether there are queues between a host's port and those of its peers.
type Uplinks struct {
	ways                [2]way      // by side
	busyFrom, busyUntil coflow.Time // The ingress port has been busy without a break between these times.
}

// A way follows the messages of one direction.
type way struct {
	newest       coflow.Time // when the youngest prompt one that has arrived would have done so without queues
	overtaken    *Peer       // the last whose queue stood
	overtakenAt  coflow.Time
	evidentUntil coflow.Time
}

// A lateRun is a peer's latest messages of one direction, as long as all are late.
type lateRun struct {
	messages int
	since    coflow.Time
}

// stands takes a message, and reports whether its queue stands. One hiccup can hold up many messages, but none that is sent after it.
func (r *lateRun) stands(now coflow.Time, queued, opposite, late time.Duration) bool {
	isLate := queued >= late && opposite <= queued/4 // A slow host delays the opposite way as much.
	return r.lasts(now, isLate, max(standingTime, 2*queued))
}

// lasts takes a message, and reports whether all have been late for some time.
func (r *lateRun) lasts(now coflow.Time, isLate bool, span time.Duration) bool {
	if !isLate {
		*r = lateRun{}
		return false
	}
	r.messages, r.since = r.messages+1, cmp.Or(r.since, now)
	return r.messages >= standingMessages && now-r.since >= span
}

// AreEvident reports whether the host has lately seen such a queue, in one direction.
func (u *Uplinks) AreEvident(now coflow.Time, side coflow.Side) bool {
	return now < u.ways[side].evidentUntil
}

// AreSeen is AreEvident in either direction.
func (u *Uplinks) AreSeen(now coflow.Time) bool {
	return u.AreEvident(now, coflow.Egress) || u.AreEvident(now, coflow.Ingress)
}

// Hear follows Peer.Hear, for a message whose own payload takes a port some time. Stretch is the gate's.
func (u *Uplinks) Hear(now coflow.Time, p *Peer, own, stretch time.Duration) {
	if own > 0 {
		if now-u.busyUntil > own*5/4 {
			u.busyFrom = now
		}
		u.busyUntil = now
	}
	if p.place != Anywhere || p.Shared || p.flags&wire.CPUStarved != 0 {
		return
	}
	late := surelyLate + stretch*3/4
	in, out := max(p.queued-own, 0), p.back.queued
	atOwnPort := max(u.busyUntil-max(u.busyFrom, now-in), 0)
	suspect := p.lateRuns[coflow.Ingress].stands(now, in, out, late) && in-atOwnPort >= late
	u.ways[coflow.Ingress].hear(now, p, now-in, in, late, suspect)
	if p.back.heardAt == now {
		late += stretch + surelyLate/3 // The echoed message may have been a frame.
		suspect = p.lateRuns[coflow.Egress].stands(now, out, in, late)
		u.ways[coflow.Egress].hear(now, p, now-p.queued-out, out, late, suspect)
	}
}

// hear takes a message that has queued since some time.
func (w *way) hear(now coflow.Time, p *Peer, since coflow.Time, queued, late time.Duration, suspect bool) {
	if queued < late/3 {
		w.newest = max(w.newest, since)
	}
	if !suspect || w.newest-since < late {
		return
	}
	if w.overtaken != nil && w.overtaken != p && now-w.overtakenAt < evidenceSpan {
		w.evidentUntil = now + uplinksMemory
	}
	w.overtaken, w.overtakenAt = p, now
}
