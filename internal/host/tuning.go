package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
)

// These are all the tuning constants of a host's scheduling. Amounts are in time of the port, so that they suit any
// capacity, and are in addition to what a path's RTT holds. docs/scheduling.md says how they fit together.

// Asks and credit.
const (
	// A sender commits to this much: credit in hand, and asks that it still expects to be answered.
	sendWindow = 2500 * time.Microsecond
	// One flow may have this much of that, unless its coflow is in the top queue.
	flowWindow = 1500 * time.Microsecond
	// A sender turns to other flows once an ask has gone unanswered for this much longer than an RTT.
	askPatience = 500 * time.Microsecond
	// A receiver takes it that the sender has, once an ask has waited there for this long.
	staleAsk = 1500 * time.Microsecond
	// A receiver has this much credit out. Small coflows may have urgentCredit more, so that idle credit never shuts them out.
	creditWindow = 4 * time.Millisecond
	urgentCredit = time.Millisecond
	// Round trips may queue for this long before a port's window shrinks for large coflows, and for small ones.
	bulkQueue   = 3 * time.Millisecond
	urgentQueue = 25 * time.Millisecond
	// Other traffic of less than this part of a link is taken for headers and acknowledgements.
	negligibleOutside = 0.15
	// A new coflow's credit recalls that of coflows in this queue and below, whose bytes would get in its way.
	recallFrom = 6
	// A sender returns credit that it has not been able to use for this long.
	creditHold = 8 * time.Millisecond
	// A receiver stops counting credit that is this late, so that a dead or paused sender cannot pin its port.
	creditTTL = 20 * time.Millisecond
)

// Observing.
const (
	// An observing host serves its ports at no less than this.
	unheldRate = 100_000 * coflow.Mbps
	// Its one limit is a window for each sender, as TCP has: promisedRTT of the link, within these bounds.
	minPeerWindow = 256 * coflow.KB
	maxPeerWindow = 32 * coflow.MB
)

// Progress.
const (
	// A coflow that no reader has read for stillness is probed through one flow, and after secondProbe through all.
	stillness   = 300 * time.Millisecond
	secondProbe = 150 * time.Millisecond
	// A host that receives over manyFlows saves probes where it can, at the price of slack.
	manyFlows = 256
	// No flow goes for longer without a byte, or its programs might give up on it.
	longestIdle = 10 * time.Second
	// A reader that has not caught up this long after it was asked is resting.
	restingAfter = 150 * time.Millisecond
)

// The RTT estimator and the failure detector.
const (
	// A path's base RTT is the least of the last one or two spans of this length.
	baseRTTSpan = 1400 * time.Millisecond
	// Windows grow with the RTT up to this.
	maxRTT = 50 * time.Millisecond
	// A peer is Faulty once it has owed an answer for this much longer than an RTT. It may wait for its next review to give one.
	answerWithin = gate.ReviewPeriod * 6 / 5
	// A path is taken for long once all its RTTs have been over promisedRTT for this long.
	longPathAfter = 300 * time.Millisecond
	// rttTolerance is what a frame and two wake-ups add to the RTT of a path that is still within the promise.
	rttTolerance = 1500 * time.Microsecond
	// A host knows of its own stops by late timers, so while flows wait it sleeps for no longer than pulse.
	pulse = 5 * time.Millisecond
	// Timers are this late on any busy machine.
	routineDelay = 3 * time.Millisecond
	// A stop of noticeable makes a host Suspect. Shorter ones count for less, since any busy machine has them.
	noticeable = 10 * time.Millisecond
	// A host is Faulty when it has lost faultyLag more than tolerableLoss of its time.
	faultyLag     = 100 * time.Millisecond
	tolerableLoss = 1.0 / 6
)

// These two are the promise's own figures: it covers RTTs up to promisedRTT, and leaves a flow out for excused after a fault.
const (
	promisedRTT = 10 * time.Millisecond
	excused     = time.Second
)
