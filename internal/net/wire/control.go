package wire

import (
	"cmp"
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Report tells the leader what has changed on a host. Its counters are cumulative within an incarnation.
type Report struct {
	Host        coflow.Host
	Incarnation uint64      // drawn afresh at each start of the agent
	Seq         uint64      // counts reports, so that the leader can tell when it has missed one
	SentAt      coflow.Time // the agent's clock, which a lease echoes
	Lease       Fence       // of the newest lease that the agent has accepted
	Full        bool        // the report holds everything, and not only changes
	Floor       bool        // the host has no live lease
	Capacity    coflow.Rate // of each port, as the agent was configured
	Busy        uint32      // how many coflows have a flow open here, standing ones too
	Draining    bool        // the agent has heard that its host is drained, refuses new flows, and expects none of an earlier agent
	Prompt      bool        // flows wait for a lease that answers this report
	Crowded     bool        // the host is over its MarkBudget, and may be withholding watermarks
	Behind      bool        // the agent is short of processor time, so news that can wait should only answer its reports

	// LeaseAge is how long before SentAt the agent took Lease, or 0. It dates the report on the leader's clock.
	LeaseAge time.Duration
	// LacksGrowth says that the counts which have merely grown wait for the next heartbeat.
	LacksGrowth bool
	// MoreAcks lists the tenants of which some acknowledgements, watermarks or rows have had to wait for a later report.
	MoreAcks []coflow.Tenant
	// LastRows are of ended coflows that have moved here since their last row. They are only for people to see.
	LastRows []HostCoflow
	// Waits say who was ahead of those coflows. Each coflow's are together.
	Waits []Wait
	// Uncounted lists ended coflows that have moved bytes here which their counts may lack.
	Uncounted []coflow.ID
	// InPlaceFault says that connections which the host is set to schedule in place may run free.
	InPlaceFault bool
	// UnsavedAcks lists up to MaxUnsavedAcks delivered flows whose tasks wait for the log.
	// It is whole in every report.
	UnsavedAcks []coflow.FlowKey
	Statement   Statement // about once a second
	// OwesFirstAccount says that the log has no account of this agent yet, and so does not show that an earlier agent's disk is old.
	OwesFirstAccount bool
	// EmptyDisk says that this agent has found nothing of an earlier one's, whose acknowledgements may thus be lost.
	EmptyDisk bool
	FarEnds   []FarEnd // of each row that has a Rest

	Coflows   []HostCoflow
	Acks      []Acked       // Any that do not fit follow in the next reports, even after a full one.
	Ports     [2]PortTotals // by side
	Crossings []Crossing    // all of them, in every report
	Shares    []Share       // about once a second, what they have gained since they were last told
	Delays    []PathDelay   // about once a second, if there are any
	Bursts    []Burst       // those that have ended, and with the counts those that run
	Marks     []Watermark   // those that have risen, or all from a full report on. Like Acks, they may not fit in one.

	Tallies []CoflowTally // as Marks. A coflow is Held while its tally or some of its watermarks have yet to follow.
	Uptime  time.Duration // of the agent. 0 says nothing.
}

// A CoflowTally is what the reporting agent has seen of one coflow's connections, at either end. No leader asks for it.
type CoflowTally struct {
	Coflow coflow.ID
	coflow.Tally
	Open bool // Some have yet to end.
}

// A Watermark says that so many bytes of one attempt at a flow have been sent. Either end may say so, at any time and in any
// order. From coflow.FirstTunnelFlow on, Flow is no flow's, but a number that both ends have agreed on for connections.
type Watermark struct {
	Coflow  coflow.ID
	Flow    coflow.FlowID
	Bytes   coflow.Bytes
	Sink    Sink // where the bytes went
	Attempt uint32
	Final   bool // No more will be sent.
	Sum     bool // Bytes is all that the sink has received of the coflow. It stands for no one flow.
	// Subtotal, unless it is 0, names a subtotal of the sink that this watermark joins. With Sum, Bytes is that subtotal, and Flow
	// is how many watermarks have joined it.
	Subtotal uint64
}

// A Sink is a receiver whose watermarks one sum can stand in for. For streams and connections in place, which outlive agents,
// it is a host. For tunnels it is one agent.
type Sink uint64

// HostSink is the sink of a host's streams and connections in place.
func HostSink(h coflow.Host) Sink { return Sink(h) }

// TunnelSink is the sink of one agent's tunnels.
func TunnelSink(h coflow.Host, incarnation uint64) Sink {
	return Sink(h) | Sink(1+incarnation%math.MaxUint32)<<32
}

const sourceBit = 1 << 31

// UploadSink stands for all receivers of what a host sends in the connections in place that it has opened. They count none of it.
func UploadSink(h coflow.Host) Sink { return Sink(h) | sourceBit }

// IsOfUploads reports whether UploadSink has made the name.
func (s Sink) IsOfUploads() bool { return s&sourceBit != 0 && !s.IsOfTunnels() }

// AsSource turns a TunnelSink into the name of a sum of what that agent's tunnels have sent.
func (s Sink) AsSource() Sink { return s | sourceBit }

// IsSource reports whether AsSource has made the name.
func (s Sink) IsSource() bool { return s&sourceBit != 0 && s.IsOfTunnels() }

// Host is the one that keeps the sink's sum.
func (s Sink) Host() coflow.Host { return coflow.Host(uint32(s) &^ sourceBit) }

// IsOfTunnels reports whether TunnelSink has made the name.
func (s Sink) IsOfTunnels() bool { return s>>32 != 0 }

// A HostCoflow is one coflow's state on one host.
type HostCoflow struct {
	Coflow coflow.ID
	Held   bool          // the host still accepts tunnels for the coflow, or has more to tell of it
	Ports  [2]PortCoflow // by side
	// StillFor is how long none of its flows has opened, moved or ended here. Only a full report has it.
	StillFor time.Duration
	// Stirred says that a flow has moved since the last report, in a way that no count shows: a slow reader has taken bytes
	// from its buffer, or a connection in place has run at the floor.
	Stirred bool
	Rest    Rest
}

// A Rest tells whether the job's word may pass over a sealed coflow's connections that are still open on a host.
type Rest uint8

// The kinds of Rest.
const (
	NoRest  Rest = iota // The coflow is not sealed, has nothing open here, or has just moved.
	Drained             // The programs here have read all that came.
	Unread              // They may not have.
)

// A FarEnd is the other host of a connection that rests.
type FarEnd struct {
	Coflow coflow.ID
	Host   coflow.Host
}

// A PortCoflow is one coflow's state on one port.
type PortCoflow struct {
	Bytes       coflow.Bytes // what has passed the port under this agent; watermarks make up the attained service
	Crossed     coflow.Bytes // the part of Bytes that has also passed the uplink of the host's rack
	Largest     coflow.Bytes // the most that one flow has carried
	Buffered    coflow.Bytes // what waits at the senders of its open flows. A change of this field alone causes no report.
	Open        uint32       // unfinished flows
	Backlogged  uint32       // the open flows that have bytes ready and a reader
	Stalled     uint32       // the open flows whose reader is absent or not reading
	Finished    uint32
	ThrottledTo uint8 // if the tenant is over its allowance here, the queue to which the coflow is demoted
	Behind      uint8 // its tenant's turn here, as in policy.FlowState
	YieldsTo    uint8 // the queue of a more urgent coflow of its tenant that it goes behind here, or 0
	AtCap       bool  // Its tenant has lately been held to its cap here.
	Waiting     bool  // A flow has long been backlogged without a break. A change of this field alone causes no report.
	// Busy is for how long the coflow has had a backlogged flow here. Only an ingress port counts it.
	Busy time.Duration
}

// Acked tells the leader of a stage that one attempt at a flow has reached. Most say that the flow is delivered.
type Acked struct {
	Coflow   coflow.ID
	Flow     coflow.FlowID
	Receiver coflow.Host
	Bytes    coflow.Bytes // the flow's size, if it is delivered
	Attempt  uint32
	Stage    Stage
	Unproved bool // The flow is delivered, but its size is not known. Bytes is then 0. Or it was given up by a writer that may be a duplicate.
}

// A Stage is a step in the life of an attempt. For a flow's first attempt, only Delivered is reported.
type Stage uint8

// The stages.
const (
	Delivered Stage = iota // the receiving application has taken the last byte; both ends say so
	Begun                  // a reader has asked for the flow again
	Failed                 // the attempt has failed; both ends say so
)

// PortTotals count everything that has passed a gate.
type PortTotals struct {
	Granted, Moved coflow.Bytes
	Crossed        coflow.Bytes // the part of Moved that has also passed the uplink of the host's rack
	Outside        coflow.Rate  // the rate of unscheduled traffic on the link, or 0 if it is small
}

// A Share compares what a tenant has received on the host's ingress port with what the slice entitled it to.
type Share struct {
	Tenant             coflow.Tenant
	Entitled, Received coflow.Bytes
	AtCap              time.Duration // for how long its cap has bound, on each of the two ports
}

// A Fence is a fencing token, which orders leases. An agent ignores a lease whose fence is not above the last one's.
type Fence struct {
	Epoch uint64 // raised when the cluster is formed, and by a restore
	Term  uint64 // the leader's
	Seq   uint64 // counts the leases of one host in one term
}

// Compare returns -1, 0 or 1 as f is below, equal to or above other.
func (f Fence) Compare(other Fence) int {
	return cmp.Or(cmp.Compare(f.Epoch, other.Epoch), cmp.Compare(f.Term, other.Term), cmp.Compare(f.Seq, other.Seq))
}

// Heartbeat is the longest time between reports, and between updates of a coflow's byte counts, unless the leader asks
// for a longer gap.
const Heartbeat = 200 * time.Millisecond

// SenderCountHeartbeats is how many heartbeats may pass between updates of a sender's byte count, when the gap is
// MaxReportGap. Byte counts are most of what the leader reads, and a sender's matter only if its receiver dies.
const SenderCountHeartbeats = 3

// SlowRowHeartbeats is the same for a coflow's row on a host, while its counts there have grown too little to change its rank.
// Its watermarks and sums do not wait for the row.
const SlowRowHeartbeats = 2 * SenderCountHeartbeats

// PacedGap is the gap that the leader of 500 hosts asks for. From there on, no report is made merely to spare a job a round trip.
const PacedGap = 167 * time.Millisecond

// MaxReportGap keeps a heartbeat and a round of checkpoints well within the second that a failover may roll back.
const MaxReportGap = 400 * time.Millisecond

// SheddingBackoff is the Backoff of a leader that is so far behind that its counts are late anyway. Hosts then tell the counts
// that have merely grown only in one heartbeat of SenderCountHeartbeats, so that it can catch up.
const SheddingBackoff = MaxReportGap

// A Lease says how a host divides both of its ports.
type Lease struct {
	Host        coflow.Host
	Incarnation uint64
	Fence       Fence
	Answers     coflow.Time   // SentAt of the newest report that the lease reflects
	Renews      coflow.Time   // See IsRenewal.
	Resync      bool          // the leader has missed a report, and wants a full one
	ReportGap   time.Duration // the least time between reports of changes; it also lengthens the heartbeat
	Backoff     time.Duration // the least time between any two reports, while the leader is overloaded
	AckRate     uint32        // how many acknowledgements of each tenant the host may report in a second, as many watermarks and twice as many rows; or 0 for any number
	MarkBudget  uint32        // A host that has more flows or watermarks than this reports sums in their place. 0 is no limit.
	KeepMarks   bool          // The leader is late in saving what it has been told, so the host must forget no watermark.
	SavedUpTo   coflow.Time   // The log has what the reports up to then, on the agent's clock, have told of ended coflows.
	Start       uint32        // the turnover with which the log has recorded this agent, or 0

	Settings coflow.Settings
	Capacity coflow.Rate // of each port
	Revision uint64      // of the setup that Settings and Capacity come from

	// The lists hold only changes, each of which is sent once. An agent that has missed a lease sends a full report, and
	// the leader then sends everything again.
	Tenants []TenantTerms // of the Coflows
	Coflows []CoflowTerms // those whose terms have changed, and all that have rates
	Sealed  []Sealed      // Any that do not fit follow in the next leases.
	Ended   []Ended
	Closed  []Closed

	// Uplink is whole in every lease. It covers the last report's Crossings, if the uplink's capacity is known.
	Uplink []UplinkShare
	// AckRates replace AckRate for the tenants that the last report named in MoreAcks.
	AckRates []AckRate
	// SavedAcks are those of the last report's UnsavedAcks that the log has.
	SavedAcks []coflow.FlowKey
	Balance   Balance
	// Missing tells a Crowded host which others are silent or have just lost their records, and with them their sums.
	Missing []coflow.Host

	// ClosedUpTo is like a Closed for all tenants. It covers the coflows that ended before the leader's term, and stands in for a long list.
	ClosedUpTo coflow.Arrival
	// WallClock is the leader's, in Unix seconds, or 0. It says when tickets expire.
	WallClock int64
	// TicketLag is by how many seconds that has jumped ahead. Coflows' tickets last so much longer, but no standing ones.
	TicketLag int64
}

// MaxUnsavedAcks bounds a report's UnsavedAcks.
const MaxUnsavedAcks = 1 << 10

// IsRenewal reports whether the message only lets the host's present terms count from Renews, on its own clock. A leader
// whose planner is behind sends those. They have nothing else but the host, its incarnation, the epoch, the term,
// and what they say of the counts.
func (l *Lease) IsRenewal() bool { return l.Renews != 0 }

// Prolongs reports whether a renewal applies to a lease with some fence. A new leader can keep its predecessor's alive.
func (l *Lease) Prolongs(held Fence) bool {
	return l.Fence.Epoch == held.Epoch && l.Fence.Term >= held.Term
}

// ClockAfter returns a time that an agent's clock has surely reached, when so much has passed on a coordinator's clock
// since it was read. It runs slower than that by less than one part in 64.
func ClockAfter(read coflow.Time, passed time.Duration) coflow.Time {
	return read + passed - max(passed, 0)/64
}

// Begins returns the time, on the agent's clock, from which the lease's lifetime counts.
func (l *Lease) Begins() coflow.Time { return max(l.Answers, l.Renews) }

// TenantTerms give a tenant's weight, from which a gate derives its rate in the slice and its allowance.
type TenantTerms struct {
	Tenant coflow.Tenant
	Weight float64
}

// CoflowTerms place a coflow in the order, and give it a rate on each of the host's ports.
type CoflowTerms struct {
	Coflow  coflow.ID
	Queue   uint8
	Urgency coflow.Urgency
	Factor  float32        // how much one byte through a port adds to the coflow's score
	Rates   [2]coflow.Rate // by side
}

// Sealed tells a host which flows a coflow may have. The leader fills in only the seal's Flows, Tunnels and AcceptBroken.
type Sealed struct {
	Coflow coflow.ID
	Seal   coflow.Seal
}

// Ended tells a host that a coflow's end is durable.
type Ended struct {
	Coflow   coflow.ID
	State    coflow.State
	Counting Counting
}

// Counting says how an ended coflow's bytes reach the ledger. It says nothing that the log could contradict after a failover.
type Counting uint8

const (
	// Billed says that the count is settled for good, and has only those of the host's received bytes that a lease has called Counted.
	// The host bills the others.
	Billed Counting = iota
	// Counted says that leaders take the coflow's watermarks, and will until the host's reports cease to have its row.
	Counted
	// Undecided says that the answer is on its way to the log. A host that has received bytes repeats its row.
	Undecided
	// CutShort is like Billed, but the count may have been settled for want of room, with bytes that only their senders had told.
	CutShort
)

// An AckRate is how many of one tenant's acknowledgements a host may report in a second, and also how many of its watermarks.
type AckRate struct {
	Tenant coflow.Tenant
	Rate   uint32
}

// Closed tells a host that none of a tenant's coflows that arrived after UpTo has ended.
type Closed struct {
	Tenant coflow.Tenant
	UpTo   coflow.Arrival
}
