// Package health judges paths and hosts from their messages alone. It holds the RTT estimator and the failure detector.
//
// Every message between hosts carries a timestamp and an echo of the last one received, so each message can time a round
// trip. A host keeps one Peer for each other host, one QueueDelay for each of its ports, and one Pauses for itself.
// Its Congestion finds the peers whose paths are congested.
// Package host sizes its windows by the RTTs, and its gates divide the slice by each Peer's Health.
//
// The reasons are in journal/decisions/who-is-at-fault.md.
package health

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// These two figures are the promise tenant_share's own.
const (
	// PromisedRTT is the longest round trip that the promise covers.
	PromisedRTT = 10 * time.Millisecond
	// FaultMemory is how long after a fault the promise still leaves a flow out, and so how long a verdict lasts.
	FaultMemory = time.Second
)

const (
	// AnswerTimeout is how much longer than an RTT a peer may owe an answer before it is Silent. A healthy peer may wait
	// for its next review to answer.
	AnswerTimeout = gate.ReviewPeriod * 6 / 5
	// pingAfter is how long a peer that owes no answer may be silent before it is asked for one.
	pingAfter = 250 * time.Millisecond
	// longPathAfter is for how long all RTTs must be over a limit before the path is taken for long.
	longPathAfter = 300 * time.Millisecond
	// rttTolerance is what a frame and two wake-ups add to the RTT of a path that is still within the promise.
	rttTolerance = 1500 * time.Microsecond
	// maxEchoDelay is the age beyond which a timestamp is not echoed, since the clocks' drift would spoil the sample.
	maxEchoDelay = FaultMemory / 4
)

// A Peer is what one host knows of another and of the path to it. The zero value is a healthy peer.
type Peer struct {
	RTT    RTT
	Shared bool // the peer's link or ours carries outside traffic

	place    Place
	oneWay   oneWay
	queued   time.Duration // for how long its last message queued on its way here
	typical  QueueDelay    // of that, without the time of the message's own payload
	back     wayBack
	lateRuns [2]lateRun // by side; see Uplinks
	long     longQueue
	lateness [policy.Tiers]float64 // from 0 to 1; see Congestion

	heardAt coflow.Time
	skew    wire.Stamp // from our clock to the peer's, as of its last message
	echoing bool       // that message's timestamp has yet to be echoed
	flags   wire.Flags // what the peer said of its own pauses and its link, in its last message

	awaitedAt     coflow.Time               // since when the peer has owed an answer, or 0
	troubledUntil coflow.Time               // It has been silent, or a link has broken.
	slowSince     [gate.Healthy]coflow.Time // by health: since when all RTTs have been over its limit, or 0
	until         [gate.Healthy]coflow.Time // by health: until when the peer has no better one
}

// A wayBack is for how long the last message that a peer has echoed queued on its way there.
type wayBack struct {
	queued  time.Duration
	heardAt coflow.Time
}

// Silence is for how long the peer has owed an answer.
func (p *Peer) Silence(now coflow.Time) time.Duration {
	if p.awaitedAt == 0 {
		return 0
	}
	return now - p.awaitedAt
}

// HeardAt is when the peer's last message came.
func (p *Peer) HeardAt() coflow.Time { return p.heardAt }

// Health is the failure detector's verdict.
func (p *Peer) Health(now coflow.Time) gate.Health {
	switch {
	case p.isSilent(now):
		return gate.Silent
	case now < p.until[gate.Faulty], p.flags&wire.CPUStarved != 0:
		return gate.Faulty
	case now < p.until[gate.Suspect], p.flags&wire.Noisy != 0:
		return gate.Suspect
	}
	return gate.Healthy
}

func (p *Peer) isSilent(now coflow.Time) bool { return p.Silence(now) > p.RTT.Smoothed+AnswerTimeout }

// IsWell reports whether nothing speaks against the peer, except perhaps a queue on the way to it.
func (p *Peer) IsWell(now coflow.Time) bool {
	return !p.isSilent(now) && now >= p.troubledUntil && p.flags&(wire.Noisy|wire.CPUStarved) == 0 && p.RTT.least <= PromisedRTT+rttTolerance
}

// Stamp puts the timestamps into a message for the peer, whose flags must be complete.
func (p *Peer) Stamp(now coflow.Time, m *wire.Message) {
	p.Shared = (m.Flags|p.flags)&wire.Shared != 0
	m.Clock = wire.StampAt(now)
	if p.echoing && now-p.heardAt < maxEchoDelay {
		m.Echo = m.Clock + p.skew
	}
	p.echoing = false
}

// Hear takes any message from the peer. If that times a round trip, it also updates the delay of the port concerned.
func (p *Peer) Hear(now coflow.Time, m *wire.Message, queue *QueueDelay) {
	clock := wire.StampAt(now)
	if p.isSilent(now) {
		p.troubledUntil = now + FaultMemory
	}
	p.heardAt = now
	p.awaitedAt = 0
	p.flags = m.Flags & (wire.Noisy | wire.CPUStarved | wire.Shared | wire.SeesUplinks | wire.Congested)
	p.skew = m.Clock - clock
	p.echoing = m.Clock != 0
	sample := clock.Since(m.Echo)
	if m.Echo == 0 || sample <= 0 {
		p.queued = p.oneWay.queued(now, m, FaultMemory)
		return
	}
	p.queued = p.oneWay.queued(now, m, sample)
	p.RTT.update(now, sample, queue.Flooded)
	p.back = wayBack{max(sample-p.RTT.least-p.queued, 0), now}
	if p.flags&wire.Shared == 0 { // Otherwise the queue is most likely on the peer's link.
		queue.update(now, sample-p.RTT.Base())
	}
	p.checkPath(now, sample, gate.Suspect, PromisedRTT)
	// A busy port keeps a queue of a few milliseconds standing. That must not push a path within the promise over the limit.
	behindOwnQueue := min(p.RTT.Base(), PromisedRTT) + min(queue.Median, PromisedRTT/2)
	if p.place == OutsideRack { // An uplink's queue is no fault, however long it stands.
		sample = p.RTT.least
	} else if p.MayMeetLongQueue() {
		sample = p.long.shortest
	}
	p.checkPath(now, sample, gate.Faulty, max(PromisedRTT+rttTolerance, behindOwnQueue))
}

// checkPath lowers the peer's health once its RTTs have stayed over a limit. A queue comes and goes, and a long path does not.
func (p *Peer) checkPath(now coflow.Time, sample time.Duration, health gate.Health, limit time.Duration) {
	if sample <= limit {
		p.slowSince[health] = 0
		return
	}
	p.slowSince[health] = cmp.Or(p.slowSince[health], now-sample)
	if now-p.slowSince[health] >= longPathAfter {
		p.until[health] = now + FaultMemory
	}
}

// Await notes that the peer has been sent something that it must answer: credit, a reservation or a ping.
func (p *Peer) Await(now coflow.Time) { p.awaitedAt = cmp.Or(p.awaitedAt, now) }

// NeedsPing reports whether the peer has been silent for a while and owes no answer. A frozen agent keeps its links up,
// so only a question can then tell whether it still runs. A Faulty peer is asked less often, since it may be flooded.
func (p *Peer) NeedsPing(now coflow.Time) bool {
	return p.Quiet(now) && (p.Health(now) > gate.Faulty || now-p.heardAt >= FaultMemory)
}

// Quiet reports whether the peer has been silent for a while, and owes no answer.
func (p *Peer) Quiet(now coflow.Time) bool { return p.awaitedAt == 0 && now-p.heardAt >= pingAfter }

// LinkDown notes that a link to or from the peer has broken.
func (p *Peer) LinkDown(now coflow.Time) {
	p.until[gate.Faulty] = now + FaultMemory
	p.troubledUntil = now + FaultMemory
}
