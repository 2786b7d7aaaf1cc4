package host

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

// The promises are about bytes that applications read, and a reader may rest with room in its buffer for a long time.
// So at each review a receiver asks the readers that have had bytes to say when they have read them.
//
// Progress is promised to a coflow and not to each of its flows. When no reader of a coflow has read for a while, the
// receiver probes one flow with a few bytes that go before all else, and the others only if those are not read.

// A prober keeps the promise of progress on the ingress port.
type prober struct {
	served []*Inbound // the flows that are watched for naps, and have had bytes since the last step
	pacer  probePacer

	sched    *creditScheduler
	ask      func(*Inbound) // Shell.Ask
	extremes *extremes
}

// readerProgress is what a receiver knows of a flow's application.
type readerProgress struct {
	readTo           coflow.Bytes // the offset up to which the application is known to have read
	readerAskedAt    coflow.Time  // when the reader was asked, or 0 if it has answered
	readerAskedAbout coflow.Time  // when the last of the bytes that it was asked about had arrived
	probing          bool         // a probe's bytes have yet to arrive
	reopened         bool         // the flow was opened after a fault or as a retry, and no byte has arrived since
}

// progress is what a receiver knows of a coflow's progress.
type progress struct {
	readAt   coflow.Time // the last time at which the coflow is known not to have been stalled here
	probedAt coflow.Time // when the first flow was probed after that, or 0
	unitAt   coflow.Time // when the first got a unit probe after that, or 0

	unseenUntil   coflow.Time // until then, a reader's word does not show that the coflow moves
	couldSendAt   coflow.Time // when one of its outbound flows was last open and backlogged, or passed the meter out of turn
	askRepeatedAt coflow.Time // when one of its lanes' asks was last repeated
	probeAskedAt  coflow.Time // when one of them last asked for a probe
	minimumOn     *Outbound   // the waiting lane that gets its minimum, or nil
	nextToOpen    *Outbound   // during a review, the flow that may pass the meter out of turn
}

// noteRead notes that a reader has taken a byte since some time, or that no flow was waiting then.
func (p *progress) noteRead(since coflow.Time) {
	if since > p.readAt {
		p.readAt = since
		p.probedAt, p.unitAt = 0, 0
	}
}

func (p *progress) noteUnitProbe(now coflow.Time) { p.unitAt = cmp.Or(p.unitAt, now) }

// reviewReader asks a reader that has had bytes whether it has read them, and takes it for resting if it does not
// answer.
func (pr *prober) reviewReader(now coflow.Time, in *Inbound) {
	if in.reviewNaps(now) && in.linked() && (in.lane == nil || pr.sched.gate.UsesSlice(now, &in.gated)) {
		pr.sched.reply(now, in, wire.Ack)
	}
	switch {
	case !in.mayHaveUnread():
	case in.readerAskedAt == 0:
		pr.askReader(now, in)
	case now-in.readerAskedAt >= restingAfter && in.backlogged():
		in.readerState = resting
		in.gated.Unread(in.offset - in.readTo)
		pr.sched.refresh(now, in)
		m := pr.sched.receiverState(in, wire.Ack)
		m.Bytes = in.offset - in.readTo
		pr.sched.net.transmit(now, in.Peer, in.peer, m, nil)
	}
}

// mayHaveUnread reports whether a reader that is not resting has had bytes since its last answer.
func (in *Inbound) mayHaveUnread() bool {
	return in.hasReader() && in.readerState != resting && in.readTo < in.offset
}

func (pr *prober) askReader(now coflow.Time, in *Inbound) {
	in.readerAskedAt = now
	in.readerAskedAbout = in.movedAt
	in.naps.askAt = now + napAskPeriod
	pr.ask(in)
}

// Answered follows Shell.Ask: the application has read up to an offset, and has come for more.
func (r *Receiver) Answered(now coflow.Time, in *Inbound, upTo coflow.Bytes) {
	r.AnsweredAfter(now, in, upTo, now-in.readerAskedAt)
}

// AnsweredAfter is Answered for a reader that knows for how long, at most, its application was away from its reads.
func (r *Receiver) AnsweredAfter(now coflow.Time, in *Inbound, upTo coflow.Bytes, away time.Duration) {
	if in.ended {
		return
	}
	was := in.readerState
	in.countNap(now, away)
	if upTo > in.readTo {
		in.readTo = upTo
		in.coflow.noteRead(in.readerAskedAbout)
	}
	in.readerState = reading
	in.readerAskedAt = 0
	r.sched.refresh(now, in)
	if was == resting {
		in.backloggedAt = now // A flow is not backlogged while its reader rests, so a new backlog begins here.
	}
	if in.linked() && (was == resting || was == untried && in.lane != nil) { // Otherwise the next credit tells the sender.
		r.sched.reply(now, in, wire.Ack)
	}
}

// ReaderIsUnseen says that a reader answers for a program which it cannot see, and which may be resting. For a while, each
// flow of its coflow that stands still is probed, since any one may be the only one that is read.
func (in *Inbound) ReaderIsUnseen(now coflow.Time) { in.coflow.unseenUntil = now + longestIdle }

// probeIfStalled probes a coflow whose readers have had nothing for a while.
func (pr *prober) probeIfStalled(now coflow.Time, c *hostCoflow) {
	needsProbe := c.probedAt != 0 && (c.unitAt == 0 || now-c.unitAt >= unitProbeTTL)
	probeAll := needsProbe && now-c.probedAt >= pr.probeTime()
	patience := longestIdle
	if now < c.unseenUntil {
		patience = probeAfter
	}
	waiting := 0
	urgent := false
	var first *Inbound
	for _, f := range c.ports[coflow.Ingress].gated.Flows() {
		in, hasSender := f.Owner.(*Inbound)
		if !hasSender || !in.backlogged() || in.readerState == resting {
			continue
		}
		waiting++
		// The coflow may have been stalled for long before this flow was backlogged: before a fault, or at another receiver.
		urgent = urgent || in.reopened || in.backloggedAt >= max(c.readAt, in.movedAt)
		idle := now-max(in.movedAt, in.backloggedAt) >= patience
		if in.probing && !needsProbe && !idle && in.gated.AwaitsLargeProbe() { // Its coflow moves, and others need the turn.
			in.probing = false
			pr.sched.gate.CancelProbe(&in.gated)
			pr.sched.refresh(now, in)
		}
		switch {
		case in.probeFallsShort(now) && !pr.mayQueueAtSender(in):
			pr.queueProbe(now, in)
		case in.probing || in.readTo < in.offset || in.awaitsUnit(now): // Its bytes are on their way to its reader.
		case probeAll || idle:
			pr.queueProbe(now, in)
		case first == nil || pr.probesBefore(now, in, first):
			first = in
		}
	}
	switch {
	case waiting == 0:
		c.noteRead(now)
	case probeAll:
		pr.extremes.noteStall(now - c.readAt)
	case c.probedAt == 0 && (urgent || now-c.readAt >= probeAfter):
		c.probedAt = now
		if first != nil {
			pr.queueProbe(now, first)
		}
	}
}

// probeFallsShort reports whether a lane's probe needs a second segment. Its sender takes bytes that were lost for sent, and
// what is then left of one segment's credit is too little to use. See journal/measurements/two-tests-that-pass-only-when-crowded.md.
func (in *Inbound) probeFallsShort(now coflow.Time) bool {
	return in.probing && in.usesLane() && in.expired > 0 && in.credit < 2*in.least() && !in.gated.AwaitsLargeProbe() &&
		now-in.creditAt >= gate.ReviewPeriod
}

// mayQueueAtSender reports whether a lane's late credit is likely to be one of many probes that wait for its sender's port.
func (pr *prober) mayQueueAtSender(in *Inbound) bool {
	return in.late > 0 && in.peer.late-in.late > pr.sched.gate.SpareRoom()/4
}

// probesBefore reports whether a flow suits its coflow's first probe better than another. That is the one that has waited
// longer, unless a round trip is so long that it matters. A unit is so slow that a second try comes late, so it goes to a known reader.
func (pr *prober) probesBefore(now coflow.Time, in, other *Inbound) bool {
	if in.readerState != other.readerState && in.usesLane() && pr.sched.lanes.isCrowded(now, &in.flow) {
		return in.readerState == reading
	}
	if ours, theirs := in.peer.RTT.Smoothed, other.peer.RTT.Smoothed; max(ours, theirs) > probeAllAfter {
		return ours < theirs
	}
	return in.movedAt < other.movedAt
}

// probeTime is how long a coflow's first probe has to be read. On a flooded host it queues, and more would only add to that.
func (pr *prober) probeTime() time.Duration {
	if queue := &pr.sched.window.queue; queue.Flooded {
		return probeAllAfter + min(queue.Median, probeAllAfter)
	}
	return probeAllAfter
}

// probe puts a flow before all others for a few bytes of credit.
func (s *creditScheduler) probe(now coflow.Time, in *Inbound) {
	in.probing = true
	size := gate.ProbeSize
	if in.lane != nil {
		size = in.least()
	}
	s.gate.ProbeFor(now, &in.gated, in.Peer, size)
	s.refresh(now, in)
}
