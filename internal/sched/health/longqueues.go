package health

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

const (
	// newFor is for how long after its first message an agent counts as new.
	newFor = 3 * time.Second
	// longQueuesMemory is for how long evidence lasts. Estimates remove most of it, so half of the first delay renews it.
	longQueuesMemory = time.Minute
)

// LongQueues finds the peers that are behind a slow uplink which nobody has declared. A slow host must not pass for one, since short
// frames would sink it. So the evidence is a gate.LongQueue that stands in one direction only, between hosts that do not lack
// processor. For a while after that the delay alone is enough. A new agent may find both directions full, and takes a peer's word.
//
// The reasons are in journal/decisions/estimating-an-uplink.md.
type LongQueues struct {
	evidentUntil coflow.Time
	newUntil     coflow.Time
}

// longQueue is what LongQueues knows of one peer.
type longQueue struct {
	oneWay    [2]lateRun // by side
	late      lateRun
	until     coflow.Time
	isEvident bool          // as of the peer's last message
	shortest  time.Duration // its round trip, which is not forgotten while that holds
}

// IsBehindLongQueue reports whether the peer's messages have lately waited in one.
func (p *Peer) IsBehindLongQueue(now coflow.Time) bool {
	return now < p.long.until && p.place == Anywhere && !p.Shared
}

// MayMeetLongQueue reports whether a long round trip may be due to one, in either direction.
func (p *Peer) MayMeetLongQueue() bool { return p.long.isEvident }

// Hear follows Peer.Hear. It returns for how long the message has queued, and whether its author IsBehindLongQueue.
func (q *LongQueues) Hear(now coflow.Time, p *Peer, own time.Duration, pauses *Pauses, uplinks *Uplinks) (delay time.Duration, counts bool) {
	if p.place != Anywhere || p.Shared {
		p.long = longQueue{}
		return 0, false
	}
	in, l := max(p.queued-own, 0), &p.long
	l.isEvident = now < q.evidentUntil
	if !l.isEvident || l.shortest == 0 || p.RTT.least < l.shortest {
		l.shortest = p.RTT.least
	}
	// A queue that never empties is slowly taken for the clocks' drift, and by each pair of hosts differently. Round trips bound that.
	forgotten := p.RTT.least - l.shortest
	delay = in + forgotten + min(p.back.queued, 2*forgotten)
	if (p.flags|pauses.Flags(now))&(wire.Noisy|wire.CPUStarved) != 0 {
		l.oneWay, l.late = [2]lateRun{}, lateRun{}
		return delay, p.IsBehindLongQueue(now)
	}
	q.newUntil = cmp.Or(q.newUntil, now+newFor)
	isTold := now < q.newUntil && p.flags&wire.Congested != 0 && !uplinks.AreSeen(now) // No short queue sets that flag for such a host.
	if p.showsLongQueue(now, in) || isTold {
		q.evidentUntil = now + longQueuesMemory
	}
	if l.late.lasts(now, delay >= gate.LongQueue/2, gate.LongQueue) && now < q.evidentUntil {
		l.until = now + gate.EstimateMemory
	}
	return delay, p.IsBehindLongQueue(now)
}

func (p *Peer) showsLongQueue(now coflow.Time, in time.Duration) bool {
	if p.back.heardAt != now {
		return false
	}
	// Delays are measured against the quickest messages, which may have queued too.
	long, unseen, out := gate.LongQueue, p.RTT.least, p.back.queued
	if p.long.isEvident {
		long, unseen = long/2, 0
	}
	standsIn := p.long.oneWay[coflow.Ingress].stands(now, in, out+unseen, long)
	return p.long.oneWay[coflow.Egress].stands(now, out, in+unseen, long) || standsIn
}
