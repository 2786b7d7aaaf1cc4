package wire

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Report tells the leader what has changed on a host. Its counters are cumulative within an incarnation.
type Report struct {
	Host        coflow.Host
	Incarnation uint64      // drawn afresh at each start of the agent
	Seq         uint64      // counts reports, so that the leader can tell when it has missed one
	SentAt      coflow.Time // the agent's clock, which a lease echoes
	Lease       Fence       // of the newest lease that the agent has taken
	Full        bool        // it holds everything, and not only changes
	Floor       bool        // the host has no live lease
	Capacity    coflow.Rate // of each port, as the agent was configured

	Uses   []Use
	Acks   []Acked       // those that do not fit follow in the next reports, even after a full one
	Ports  [2]PortTotals // by side
	Shares []Share       // about once a second
	Counts []SavedCount  // only in a full report
}

// A SavedCount is what an earlier incarnation of the agent left on its disk for one coflow. It may be newer than any of
// that incarnation's reports, or older.
type SavedCount struct {
	Coflow      coflow.ID
	Incarnation uint64
	Received    coflow.Bytes // as the Bytes of its ingress port
	Spent       coflow.Bytes // as in its Use
}

// A Use is one coflow's presence on one host.
type Use struct {
	Coflow  coflow.ID
	Held    bool         // the host still takes tunnels for it
	Earlier coflow.Bytes // what the agent's earlier incarnations delivered, as far as readers have proved it
	Spent   coflow.Bytes // of those and of its own received bytes, the ones that nobody can prove to a later incarnation
	Ports   [2]PortUse   // by side
}

// A PortUse is one coflow's presence on one port.
type PortUse struct {
	Bytes       coflow.Bytes // attained service: each byte once, when it has been sent or is safely with its reader
	Largest     coflow.Bytes // the most that one flow has carried
	Open        uint32       // unfinished flows
	Backlogged  uint32       // of those, the ones with bytes ready and a reader
	Stalled     uint32       // of those, the ones whose reader is absent or not reading
	Finished    uint32
	ThrottledTo uint8 // if its tenant is over its allowance here, the queue in which it is served instead of its own
	Waiting     bool  // a flow has long been backlogged without a break; this is told with the next change
}

// Acked tells the leader of a stage that one attempt at a flow has reached. Most say that the flow is delivered.
type Acked struct {
	Coflow   coflow.ID
	Flow     coflow.FlowID
	Receiver coflow.Host
	Bytes    coflow.Bytes // the flow's size, if it is delivered
	Attempt  uint32
	Stage    Stage
}

// A Stage is a step in the life of an attempt. Of a first attempt only the delivery is reported.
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
	Outside        coflow.Rate // what the link now carries besides, if that is much
}

// A Share sets what a tenant has received on the host's ingress port beside what the slice entitled it to.
type Share struct {
	Tenant             coflow.Tenant
	Entitled, Received coflow.Bytes
}

// A Fence orders leases. An agent ignores any that is not above the last it took.
type Fence struct {
	Epoch uint64 // raised by a restore
	Term  uint64 // the leader's
	Seq   uint64 // counts the leases of one host in one term
}

// Compare returns -1, 0 or 1 as f is below, equal to or above other.
func (f Fence) Compare(other Fence) int {
	return cmp.Or(cmp.Compare(f.Epoch, other.Epoch), cmp.Compare(f.Term, other.Term), cmp.Compare(f.Seq, other.Seq))
}

// Heartbeat is the most time between reports, and between their counts, unless the leader asks for a longer gap.
const Heartbeat = 200 * time.Millisecond

// SendersRota is how many heartbeats a sender's count may wait under MaxReportGap. Counts are most of what the leader
// reads, and only those of receivers are attained service.
const SendersRota = 3

// MaxReportGap keeps a heartbeat and a round of checkpoints well within the second that a failover may roll back.
const MaxReportGap = 300 * time.Millisecond

// A Lease says how a host divides both of its ports.
type Lease struct {
	Host        coflow.Host
	Incarnation uint64
	Fence       Fence
	Answers     coflow.Time   // SentAt of the newest report that it reflects
	Renews      coflow.Time   // SentAt of a newer one that an overloaded leader has yet to read, or 0
	Resync      bool          // the leader has missed a report, and wants a full one
	Prompt      bool          // the leader waits for a report that was made after this lease came
	ReportGap   time.Duration // to leave between reports of changes, and between heartbeats if that is longer
	Backoff     time.Duration // to leave between any two reports, while the leader is overloaded

	Settings coflow.Settings
	Capacity coflow.Rate // of each port
	Revision uint64      // of the setup that those two come from

	// The rest is news, and is told once. An agent that has missed a lease sends a full report, and is told again.
	Tenants []TenantTerms // of the Coflows
	Coflows []CoflowTerms // those whose terms have changed, and all that have rates
	Sealed  []Sealed      // those that do not fit follow in the next leases
	Ended   []Ended
}

// Begins is when, on the agent's clock, the lease's lifetime counts from.
func (l *Lease) Begins() coflow.Time { return max(l.Answers, l.Renews) }

// TenantTerms give a tenant's weight, from which a gate derives its rate in the slice and its allowance.
type TenantTerms struct {
	Tenant coflow.Tenant
	Weight float64
}

// CoflowTerms place a coflow in the order, and give it a rate on each of the host's ports.
type CoflowTerms struct {
	Coflow coflow.ID
	Queue  uint8
	Factor float32        // the score that a byte through one port counts for
	Rates  [2]coflow.Rate // by side
}

// Sealed tells a host which flows a coflow may have. The seal's Hosts concern only the leader, which leaves them out.
type Sealed struct {
	Coflow coflow.ID
	Seal   coflow.Seal
}

// Ended tells a host that a coflow's end is durable.
type Ended struct {
	Coflow coflow.ID
	State  coflow.State
}
