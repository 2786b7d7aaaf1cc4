package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// These are the constants that tune a host's scheduling and its timeouts. Those of the failure detector are in package
// health, and those of reports in package pace. docs/scheduling.md says how they fit together.

// Asks and credit. Amounts are in time of the port, so that they suit any capacity, and come on top of a path's RTT.
const (
	// sendWindow is how much a sender commits to: credit in hand, and asks that it still expects to be answered.
	sendWindow = 2500 * time.Microsecond
	// flowWindow is how much of sendWindow one flow may have, unless its coflow is in the quickQueues.
	flowWindow = 1500 * time.Microsecond
	// askTimeout is how much longer than an RTT an ask may go unanswered before its sender turns to other flows.
	askTimeout = 500 * time.Microsecond
	// deadlineSlack is how long a sender's deadline may wait for another step, if nothing depends on it meanwhile.
	deadlineSlack = 2 * time.Millisecond
	// staleAsk is how long an ask may wait at a receiver before that assumes its sender to have turned to other flows.
	staleAsk = 1500 * time.Microsecond
	// creditWindow is how much credit a receiver has out.
	creditWindow = 4 * time.Millisecond
	// A lane's credit is never recalled, and lies idle while its sender serves others. So on a host with lanes the receiver has at
	// least laneCreditWindow out, and the sender commits to only laneSendWindow. See journal/decisions/matching-lanes.md.
	laneCreditWindow = 6 * time.Millisecond
	laneSendWindow   = 2 * time.Millisecond
	// urgentCredit is how much more small coflows may have, so that idle credit never shuts them out.
	urgentCredit = time.Millisecond
	// creditHold is how long a sender keeps credit that it cannot use, before it returns that.
	creditHold = 8 * time.Millisecond
	// creditTTL is how late credit may be before a receiver stops counting it against its window, so that a dead or paused
	// sender cannot block the port.
	creditTTL = 20 * time.Millisecond
	// lateCreditTTL is until what age the port's capacity keeps room for such credit, which a slow sender may still use.
	lateCreditTTL = time.Second
	// distantCredit is the most that may be out when a sender gets credit whose round trip outlasts creditTTL. A port with
	// the widest slice can keep room for so much.
	distantCredit = 25 * time.Millisecond
	// quickQueues is the number of queues whose coflows are over in a few dozen milliseconds. Their flows ask for a whole window
	// at once. Buffered bytes can put a new coflow into any of them.
	quickQueues = 3
	// recallFrom is the first queue whose unused credit is recalled for such a coflow, in whose way those bytes would be.
	recallFrom = 4
	// unaskedCredit is how much credit a sender accepts beyond its asks, which leaves room for probes. Any more would let
	// one receiver claim its sender's whole window.
	unaskedCredit = 2 << 10
	// minAckBytes is the least that a review acknowledges while credit is coming, on which the acknowledgement could ride.
	minAckBytes = 64 * coflow.KB
)

// Long paths, slow hosts and shared links.
const (
	// maxRTT is the RTT up to which windows grow.
	maxRTT = 50 * time.Millisecond
	// bulkQueue, urgentQueue and overdueQueue are how long round trips may queue before a port's window shrinks for large
	// coflows, for small ones, and for the slice.
	bulkQueue    = 3 * time.Millisecond
	urgentQueue  = 25 * time.Millisecond
	overdueQueue = 50 * time.Millisecond
	// countsAfter is how long a flow must have been backlogged to lessen other flows' shares of an uplink.
	countsAfter = 500 * time.Millisecond
)

// Observing.
const (
	// Each sender has a lease.Terms.PeerWindow. They also share the largest, down to this much each.
	// All their bytes may have to wait in the agent for one client.
	minSharedWindow = 32 * coflow.KB
	maxSharedCredit = 40 * coflow.MB // Beyond this much in all, each sender has only that.
)

// Progress.
const (
	// probeAfter is how long no reader of a coflow may have read before one of its flows is probed.
	probeAfter = 300 * time.Millisecond
	// probeAllAfter is how much later all of its flows are probed, if that probe has not been read.
	probeAllAfter = 150 * time.Millisecond
	// longestIdle is the longest that any one flow goes without a byte, or its programs might give up on it.
	longestIdle = 10 * time.Second
	// restingAfter is how long a reader has to catch up, once it has been asked, before it counts as resting.
	restingAfter = 150 * time.Millisecond
	// A reader that takes shortestNap to answer has napped. For napMemory it is then asked whenever bytes come, but only
	// once in napAskPeriod.
	shortestNap  = 2 * time.Millisecond
	napAskPeriod = 2 * time.Millisecond
	napMemory    = 3 * time.Second
	// shortestUntimedNap is shortestNap for a reader that has yet to answer, and for a lane's, which the shell can only poll.
	shortestUntimedNap = 25 * time.Millisecond
	// A flow counts as napping for napMargin times as long as its reader was seen to nap, and owes at most mostNapOwed.
	napMargin   = 1.1
	mostNapOwed = time.Second
	// readsMatterAfter is how long a coflow's ports must have been still before the leader is told that it is being read.
	readsMatterAfter = time.Second / 2
	// longWait is how long a backlog must last to show that a flow waits for the network, and not for its programs.
	longWait = 500 * time.Millisecond
)

// Broken links and restarts.
const (
	// minBackoff and maxBackoff bound the wait before a flow is opened again after its link has broken.
	minBackoff = 2 * time.Millisecond
	maxBackoff = 200 * time.Millisecond
	// writerTimeout and readerTimeout are how long the clients of an earlier agent have to come back. A live one takes 50 ms.
	writerTimeout = 5 * time.Second
	readerTimeout = 5 * time.Second
	// missingAfter is how long a flow's other end must have been gone for its client to be told.
	missingAfter = time.Second
	// lastChance is how long a new agent waits for a flow's other end, however long earlier ones have.
	lastChance = 10 * time.Second
	// catchUpGap is how long the time-out of a coflow's lost flows is put off by each that comes back from the same host.
	catchUpGap = 10 * time.Second
	// inquiryPeriod is how often a receiver whose flow has lost its link asks whether the sender still has the flow.
	inquiryPeriod = time.Second
	// linger is how long an ended coflow is remembered, and how long the writer of a late retry waits for its reader.
	linger = 5 * time.Second
)

// Opens, aborts and tiny frames. See notice.go.
const (
	// A frame of under minUnmetered bytes costs trickleCost, for its own header and that of its Ask.
	minUnmetered = 512
	trickleCost  = 2 * wire.PeerHeader
	// briefReason is the length in bytes of an abort's reason while the meter is short of room.
	briefReason = 150
	// A tenant may have as many aborts waiting as it leaves of abortsPool, and at least abortsReserve.
	abortsPool, abortsReserve = 100_000, 1000
	// The same goes for those that are kept to be sent again, with this reserve.
	pastAbortsReserve = 4096
)
