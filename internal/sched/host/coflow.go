package host

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
	"github.com/shufflefair/shufflefair/internal/sched/host/ahead"
	"github.com/shufflefair/shufflefair/internal/sched/host/burst"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
	"github.com/shufflefair/shufflefair/internal/sched/host/outcome"
	"github.com/shufflefair/shufflefair/internal/sched/host/tally"
)

// A hostCoflow is one coflow's state on this host. It is made when a client or a peer first mentions the coflow, and
// lasts until linger after the leader has said that the coflow's end is durable.
type hostCoflow struct {
	id           coflow.ID
	ticket       coflow.Ticket
	ticketed     bool          // false while only a peer has mentioned the coflow, and ticket has no more than its tenant
	since        coflow.Time   // when it was first mentioned
	ports        [2]portCoflow // by side
	holds        int           // calls of Hold that have not been released
	dismissed    uint32        // open outbound flows that the leader is not told of; see DismissLane
	busiestKnown coflow.Bytes  // see gossip.go
	acks         acklog.Coflow
	restored     map[uint32]coflow.FlowSet // by attempt: the flows that an earlier agent has received, with proved sizes
	tally        tally.Coflow
	counts       counts.Coflow
	burst        *burst.Tracker // nil unless the coflow is inferred, and has its ticket
	late         lateBytes
	source       coflow.Source // of an inferred coflow
	busy         busyClock
	progress

	// These fields are for reports.
	stirredAt    coflow.Time // when one of its flows last opened, moved or ended
	stirred      bool        // see wire.HostCoflow.Stirred
	standsStill  bool        // See flow.unwatched.
	rest         rest
	changed      bool    // it belongs in the next report
	grown        [2]bool // by side: its count has grown since it was last reported
	told         toldRow
	tallyQueued  bool // its tally belongs in the next reports
	widthFlagged bool // the leader has been told at once that it may be wide

	// These fields come from leases.
	terms wire.CoflowTerms // the latest, or none if their Factor is 0
	seal  *coflow.Seal     // or nil
	state coflow.State     // Unknown until it has ended

	doubtedUntil coflow.Time // see doubt.go; 0 if no flow has waited

	endedAt      coflow.Time
	activeAt     coflow.Time // when it ended or last took a late flow; for a standing coflow, when it was last in use
	endAnnounced bool        // Shell.Ended has been called
	outlived     bool        // A retry or a connection has gone on after it had finished, under this agent or an earlier one.
}

// A portCoflow is one coflow's state on one of the host's ports.
type portCoflow struct {
	wire.PortCoflow // as it is reported
	gated           gate.Coflow
	waited          ahead.Coflow
	outcomes        outcome.Cache
	regainedAt      map[coflow.Host]coflow.Time // when a flow that had lost that peer last heard from it again
	hadStream       bool                        // One has ended here. The coflow's completion may wait for that news, unlike a connection's.

	// During a review these two gather the next values of Stalled and Waiting.
	stalling uint32
	waiting  bool
}

// hearTenant takes a sender's word for whose coflow it is, so that what it costs here counts against that tenant.
func (c *hostCoflow) hearTenant(tenant coflow.Tenant) {
	if !c.ticketed {
		c.ticket.Tenant = tenant
	}
}

func (c *hostCoflow) endError() error { return fmt.Errorf("%w: it is %v", ErrCoflowEnded, c.state) }

// allows reports whether the coflow's seal, if it has one, admits a flow. No seal cuts off a connection.
func (c *hostCoflow) allows(id coflow.FlowID) bool {
	return c.seal == nil || c.seal.Flows.Has(id) || id >= coflow.FirstTunnelFlow
}

// takeLate lets a later attempt, or the flow of a connection that still runs, into a coflow that has finished. A task can die after its reader has acknowledged a
// flow, and the coflow can complete before the job has noticed. The task's successor must still get its bytes.
// Only the leader knows for how long the coflow is kept, and it is asked again once the retries here have paused for linger.
// A first attempt comes in only if it resumes, since its ends had met before the completion.
func (c *hostCoflow) takeLate(now coflow.Time, key coflow.FlowKey, resumes bool) bool {
	if !c.state.Finished() || !resumes && key.Attempt == 0 && key.Flow < coflow.FirstTunnelFlow {
		return false
	}
	c.activeAt = now
	c.endAnnounced = false
	return true
}

// receiving reports whether the coflow has inbound flows, or readers whose flows have not been opened yet.
func (c *hostCoflow) receiving() bool {
	p := &c.ports[coflow.Ingress]
	return p.Open > 0 || len(p.gated.Flows()) > 0
}

// isBusy reports whether stopping this host would break one of the coflow's flows, which may be a retry that has outlived it.
// Connections that nobody claims may never close, so they count only during a burst.
func (c *hostCoflow) isBusy() bool {
	if c.burst != nil {
		_, running := c.burst.Running()
		return running
	}
	return c.open() > 0 || slices.ContainsFunc(c.ports[coflow.Ingress].gated.Flows(), func(f *gate.Flow) bool {
		in := f.Owner.(*Inbound)
		return in.phase == senderExpected || in.lostAt != coflow.Never // It was open under an earlier agent.
	})
}

func (c *hostCoflow) open() int {
	return int(c.ports[coflow.Egress].Open + c.ports[coflow.Ingress].Open)
}

// awaited is how many of its open flows its completion must wait for.
func (c *hostCoflow) awaited() int { return c.open() - int(c.dismissed) }
