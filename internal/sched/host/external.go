package host

// A connection whose far end has no agent passes only this host's gate. Nobody asks for credit, and nobody matches the slice. So
// the shell says how much a source's connections want, and they wait at the gate as one flow of its inferred coflow.
//
// The shell wants only what replaces windows that have been used. So a grant counts as bytes that have passed, and no credit is
// left to expire or to keep room for. See journal/decisions/hosts-with-no-agent.md.

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// An External is one direction of some connections with hosts that have no agent.
type External struct {
	flow
	port    *lanePort
	segment coflow.Bytes // the least grant that is of any use
	taken   coflow.Bytes // See TakeGrants.
	shared  coflow.Bytes // offset, when it was last added to its tenant's share
}

// Externals are a host's.
type Externals struct {
	all     []*External
	ports   [2]*lanePort
	coflows *Coflows
	usage   *usage.Book
	opened  coflow.FlowID
}

// Open brings a flow of an inferred coflow to a gate. It wants nothing yet.
func (es *Externals) Open(now coflow.Time, t coflow.Ticket, side coflow.Side) *External {
	es.opened++
	c := es.coflows.forTicket(now, t)
	e := &External{port: es.ports[side], flow: flow{
		Key: coflow.FlowKey{Coflow: t.Coflow, Flow: coflow.FirstTunnelFlow + es.opened}, Metered: true,
		coflow: c, side: side, isExternal: true, lostAt: coflow.Never, readerState: reading,
	}}
	e.gated.Owner = e
	es.all = append(es.all, e)
	es.coflows.flows++
	es.coflows.reviewSoon(now)
	c.ports[side].Open++
	e.port.join(&e.flow)
	e.port.gate.Follow(&e.gated, e)
	e.matchSlice(now)
	return e
}

// Close takes a flow away, unless it HasEnded.
func (es *Externals) Close(now coflow.Time, e *External) {
	if e.ended {
		return
	}
	e.ended = true
	es.addToShare(e, 0)
	e.port.leave(now, &e.flow)
	e.portCoflow().Open--
	es.coflows.flows--
	es.all = slices.DeleteFunc(es.all, func(other *External) bool { return other == e })
}

func (es *Externals) closeAll(now coflow.Time) {
	for len(es.all) > 0 {
		es.Close(now, es.all[len(es.all)-1])
	}
}

// HasEnded reports whether the flow has been closed. The host does that itself when the cluster begins another life.
func (e *External) HasEnded() bool { return e.ended }

// Ranked implements gate.Follower. No kernel grants these bytes by its rank.
func (*External) Ranked(lane.Rank, bool, lane.Favour) {}

// TakeGrants returns what the gate has granted since the last call.
func (e *External) TakeGrants() (n coflow.Bytes) {
	n, e.taken = e.offset-e.taken, e.offset
	return n
}

// Want says how much the flow needs beyond the grants that were taken, and in what least amounts.
func (e *External) Want(now coflow.Time, n, segment coflow.Bytes) {
	if ready := max(e.taken+n, e.offset); !e.ended && (ready != e.ready || segment != e.segment) {
		e.ready, e.segment = ready, segment
		e.refresh(now)
	}
}

func (e *External) refresh(now coflow.Time) {
	p, waits := e.port, e.ready > e.offset
	e.more = waits
	p.gate.Align(&e.gated, e.offset, e.segment)
	p.setBacklogged(now, &e.flow, waits)
	p.setHeld(now, &e.flow, waits)
	p.gate.SetWaiting(&e.gated, gate.NeedGrant, waits)
}

// serve gives the first flow at a gate its next grant. If the port has no room, it returns when it will.
func (e *External) serve(now coflow.Time) (opens coflow.Time) {
	p, g := e.port, e.port.gate
	n := min(e.ready-e.offset, max(g.Quota(&e.gated), e.segment), g.LargestGrant(&e.gated))
	if opens := p.opensAt(now, &e.flow, n); opens > now {
		return opens
	}
	p.grant(now, &e.flow, n)
	e.credit = n
	g.Arrived(now, n)
	p.advance(now, &e.flow, n)
	e.gated.LaneMoved(now)
	e.refresh(now)
	return now
}

// matchSlice stands in for the other port, which has room for all that this one reserves.
func (e *External) matchSlice(now coflow.Time) {
	g := e.port.gate
	reserved, _ := g.Advertise(&e.gated)
	g.Hear(now, &e.gated, reserved, e.port.terms.GateCapacity())
}

// matchExternals does that for those among some flows that are external, and returns the others.
func matchExternals(now coflow.Time, flows []*gate.Flow) []*gate.Flow {
	return slices.DeleteFunc(flows, func(f *gate.Flow) bool {
		e, isExternal := f.Owner.(*External)
		if isExternal {
			e.matchSlice(now)
		}
		return isExternal
	})
}

// review probes each flow that has stood still, since each has its own connections.
func (es *Externals) review(now coflow.Time) {
	for _, e := range es.all {
		e.port.reviewFlow(now, &e.flow)
		es.addToShare(e, e.port.gate.Entitled(&e.gated).Over(gate.ReviewPeriod))
		if e.backlogged() && now-max(e.movedAt, e.backloggedAt) >= probeAfter && e.port.terms.Rules().Promises() {
			e.port.gate.ProbeFor(now, &e.gated, e.Peer, max(e.segment, 1))
		}
	}
}

// addToShare counts a download as received. An upload is received by no host.
func (es *Externals) addToShare(e *External, entitled coflow.Bytes) {
	if e.side == coflow.Ingress {
		received := e.offset - e.shared
		if e.port.terms.Observing() {
			entitled = 0
		}
		es.usage.AddShare(e.Tenant(), received, min(entitled, received+max(e.ready-e.offset, 0)))
		e.shared = e.offset
	}
}
