package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// These are all of a gate's tuning constants. Amounts are mostly in time of the port, so that they suit any capacity.
// docs/scheduling.md says how they fit together.

// Frames and pacing.
const (
	// A frame is the most that one grant takes of the port, and so how long an urgent flow may have to wait for it.
	minFrameTime = 500 * time.Microsecond
	// On a slow port a frame grows towards worthWaking, since an agent that wakes for a few kilobytes spends its time on
	// waking. It grows to twice minFrameTime for a small coflow, and to five times for a large one.
	worthWaking = 32 * coflow.KB
	// A flow keeps its turn among its coflow's flows for so many frames, since each change of turn costs a message.
	framesPerTurn = 8
	// The token bucket makes up for this much idle time. All that it lets through early queues on the wire in front of
	// small coflows, so it is deeper than minDepth only while timers are late.
	minDepth = 150 * time.Microsecond
	maxDepth = time.Millisecond
	// An urgent flow may run this far ahead of the bucket, so that it does not wait out a large coflow's frame.
	urgentLead = 400 * time.Microsecond
	// Planned rates are paid out this often. Finer steps would have each gate reorder its flows for every frame.
	planPeriod = 20 * time.Millisecond
	// probeSize is the most that a probe carries. Thousands of flows may be probed at once.
	probeSize coflow.Bytes = 32
)

// The capacity limit.
const (
	// The promise allows 105%. Large coflows stop short of it, so that small ones never find the window full.
	urgentLimit = 1.049
	bulkLimit   = 1.04
	// maxOverhead is the most of a window that the agents' messages take from payload, so that no flood of them shuts a port.
	maxOverhead = 3500 * time.Microsecond
)

// The slice.
const (
	// ReviewPeriod is how often the slice is dealt and the allowances are metered.
	ReviewPeriod = 100 * time.Millisecond
	// sliceMargin is how much more than the promised slice is dealt, to make up for turns that are lost or late.
	sliceMargin = 1.2
	// maxSlice bounds the slice with its margin to what a port at the floor can carry.
	maxSlice = 0.44
	// A tenant may be behind by sliceGrace of its share before the slice serves it. Most coflows are over by then.
	sliceGrace = 300 * time.Millisecond
	// A deficit of over sliceMemory is written off. It is a faulty path's, and must not swamp the port once that is mended.
	sliceMemory = time.Second
	// A flow is paid no further ahead than its share of longestTurn. The margin makes up for that within the promise's minute.
	longestTurn = 12 * time.Second
	// A port advertises headroom times a flow's recent share, so that it seldom has to correct that. It also lets a
	// tenant that is behind catch up at headroom times its share.
	headroom = 2
)

// The allowance.
const (
	// allowance is the excess that costs a tenant nothing. With maxExcess it goes last.
	allowance = 125 * time.Millisecond
	maxExcess = 4 * time.Second
	// A tenant of any weight may use leastAllowed of a port without running up an excess, since a busy tenant with a
	// small weight is no cheat. While others are present it runs one up above twice that, which lets their mid-sized
	// coflows pass its flood.
	leastAllowed = 0.25
	// A tenant with so many coflows waiting in the top queues yields to other tenants' there. It may have no excess
	// here, being held up elsewhere, but its backlog would stand in front of every newcomer.
	floodCoflows = 16
	// A tenant that has left a port counts for this long when the port's shares are worked out.
	tenantMemory = 30 * time.Second
)
