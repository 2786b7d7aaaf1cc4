package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// These are all of a gate's tuning constants. Amounts are mostly in time of the port, so that they suit any capacity.
// docs/scheduling.md says how they fit together.

// Frames and pacing.
const (
	// minFrameTime is the most that one grant takes of a fast port, and so how long an urgent flow may have to wait.
	minFrameTime = 500 * time.Microsecond
	// efficientFrame is what a frame grows towards on a slow port, since an agent that wakes for a few kilobytes spends its
	// time on waking. A frame grows to twice minFrameTime for a small coflow, and to five times for a large one.
	efficientFrame = 32 * coflow.KB
	// efficientLaneFrame replaces that for large coflows on a port with lanes, if it has served no small one for fineFor.
	// Each of a lane's frames costs both hosts a call into the kernel and a signal.
	efficientLaneFrame = 128 * coflow.KB
	fineFor            = 2 * time.Second
	// framesPerTurn is for how many frames a flow keeps its turn among its coflow's flows. Each change of turn costs a
	// message.
	framesPerTurn = 8
	// minDepth is how much idle time the token bucket makes up for. All that it lets through early queues on the wire in
	// front of small coflows, so it deepens towards maxDepth only while timers are late.
	minDepth = 150 * time.Microsecond
	maxDepth = time.Millisecond
	// urgentLead is how far an urgent flow may run ahead of the bucket, so that it does not wait out a large coflow's
	// frame.
	urgentLead = 400 * time.Microsecond
	// planPeriod is how often planned rates are paid out. Finer steps would have each gate reorder its flows for every
	// frame.
	planPeriod = 20 * time.Millisecond
	// ProbeSize is the most that a probe carries. Thousands of flows may be probed at once.
	ProbeSize coflow.Bytes = 32
)

// The capacity limit.
const (
	// urgentLimit and bulkLimit are the most of the capacity that a window may hold. The promise allows 105%. Large coflows
	// stop short of it, so that small ones never find the window full.
	urgentLimit = 1.049
	bulkLimit   = 1.04
	// maxOverhead is the most of a window that the agents' messages take from payload, so that no flood of them shuts a port.
	maxOverhead = 3500 * time.Microsecond
	// maxLaneOverhead replaces that on a port that has had lanes. One segment may cost two signals and an announcement.
	maxLaneOverhead = 8 * time.Millisecond
)

// The slice.
const (
	// ReviewPeriod is how often the slice is dealt and the allowances are metered.
	ReviewPeriod = 100 * time.Millisecond
	// sliceMargin is how much more than the promised slice is dealt, to make up for turns that are lost or late.
	sliceMargin = 1.2
	// maxSlice bounds the slice with its margin to what a port at the floor can carry.
	maxSlice = 0.44
	// sliceGrace is how far a tenant may be behind on its share before the slice serves it. Most coflows are over by then.
	sliceGrace = 300 * time.Millisecond
	// sliceMemory bounds a deficit, in time of the share. A larger one is a faulty path's, and must not swamp the port once
	// that path is mended.
	sliceMemory = time.Second
	// longestTurn bounds how far ahead a flow is paid, in time of its share. The margin makes up for that within the
	// promise's minute.
	longestTurn = 12 * time.Second
	// A flow of a standing coflow is paid ahead by at most one byte for every standingAdvance that it has moved.
	standingAdvance = 16
	// headroom is the factor by which a port overstates a flow's recent share when it advertises it, so that it seldom has
	// to send a correction. A tenant that is behind also catches up at this multiple of its share.
	headroom = 2
)

// Minimums and caps.
const (
	// minimumMargin is sliceMargin for a minimum. It is small, since it comes out of the other tenants' shares.
	minimumMargin = 1.02
	// minimumLag is how far a minimum's reserved bytes may fall behind their pace before they pass the top queues. They are looked
	// at once in each paceStep.
	minimumLag = 150 * time.Millisecond
	paceStep   = 5 * time.Millisecond
	// mostPromised is the part of a port that the slice and all minimums together may take.
	mostPromised = 0.98
	// These three are in time of a cap, and add up to under 5% of a second. capDepth is how much idle time its bucket makes up for,
	// capOverdraft is how far small coflows may go beyond that, and capFrame is the largest grant.
	capDepth     = 20 * time.Millisecond
	capOverdraft = 15 * time.Millisecond
	capFrame     = 8 * time.Millisecond
	// capDebt is the most that probes and the floor can leave a cap owing. Whoever comes after them waits no longer.
	capDebt = 100 * time.Millisecond
)

// The allowance.
const (
	// allowance is the excess that costs a tenant nothing. With an excess of maxExcess it goes last.
	allowance = 125 * time.Millisecond
	maxExcess = 4 * time.Second
	// minAllowedShare is the part of a port that a tenant of any weight may use without running up an excess, since a busy
	// tenant with a small weight is no cheat. While others are present it runs one up above twice that part, which lets
	// their mid-sized coflows pass its flood.
	minAllowedShare = 0.25
	// floodCoflows is how many waiting coflows in a top queue and those above it make a flood. Their tenant yields to others
	// there even if it has no excess yet, since its backlog would stand in front of every newcomer. It is also allowed only
	// its true share, and not minAllowedShare.
	floodCoflows = 8
	// tenantMemory is how long a tenant that has left a port still counts when the port's shares are worked out.
	tenantMemory = 30 * time.Second
)
