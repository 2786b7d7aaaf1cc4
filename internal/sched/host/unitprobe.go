package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A crowded port has no room for a segment for each coflow in every second. It gives unit probes instead: a lane's limit is
// set one unit of TCP's window beyond what has moved, and TCP sends that much when its persist timer runs out. Either port
// may choose that. Both keep room for the unit while it waits, and probe with a whole segment if it does not come.
//
// See journal/decisions/unit-probes.md.

const (
	// unitProbeTTL is how long a unit probe has to move.
	unitProbeTTL = lane.PersistTime + 100*time.Millisecond
	// A sender that has cut a probe down to a unit gets only such probes for so long.
	crowdedPeerTTL = 2 * time.Second
	// unitCost is for how many windows of 100 ms a unit takes its room. A segment that is no larger than so many units is cheaper.
	unitCost = coflow.Bytes(1 + lane.PersistTime/lane.FloorWindow)
	// unitProbeFlags are those of the Credit that gives one.
	unitProbeFlags = wire.Probe | wire.Recall
)

// A unitProbe is one that a port has granted to a lane, and that has not moved.
type unitProbe struct {
	at         coflow.Time  // or 0 if there is none
	soon, late coflow.Bytes // its parts of the port's units and lateUnits
}

// awaitsUnit reports whether the flow has a unit probe that may yet move in time.
func (f *flow) awaitsUnit(now coflow.Time) bool {
	return f.lane != nil && f.lane.unit.at != 0 && now-f.lane.unit.at < unitProbeTTL
}

// hasMoreThanUnit reports whether later grants have replaced a lane's unit probe. TCP would not use a part of a segment.
func (f *flow) hasMoreThanUnit() bool {
	if f.side == coflow.Egress {
		return f.lane.Limits[lane.Send] > f.offset+f.lane.Unit
	}
	return f.credit > 0
}

// hasSmallUnit reports whether a lane can ever get unit probes. Large units would hold the room that the slice needs.
func (f *flow) hasSmallUnit() bool {
	return f.lane.Unit > 0 && unitCost*f.lane.Unit < min(f.lane.Segment, usualSegment)
}

// canUseUnit reports whether a lane's next probe may be a unit. Its last few bytes are cheaper whole.
func (f *flow) canUseUnit() bool {
	l := f.lane
	return !l.over && f.hasSmallUnit() && unitCost*l.Unit < f.least() && l.unit.at == 0 && f.usable(lane.Granting(f.side)) == 0
}

// prefersUnit reports whether the first flow at the gate is to get a unit probe, if it has the time.
func (p *lanePort) prefersUnit(now coflow.Time, f *flow) bool {
	g, l := p.gate, f.lane
	if !g.IsFirstAsProbe(&f.gated) || !f.canUseUnit() || l.short > 0 || l.Unit > g.LargestGrant(&f.gated) {
		return false
	}
	hasFailed := l.Limits[lane.Granting(f.side)] == f.offset+l.Unit
	return !hasFailed && p.isCrowded(now, f)
}

// isCrowded reports whether one of a lane's ports is known to need unit probes, and the lane can take them.
func (p *lanePort) isCrowded(now coflow.Time, f *flow) bool {
	return f.hasSmallUnit() && (p.gate.IsCrowded(&f.gated) || f.side == coflow.Ingress && now < f.peer.crowdedUntil)
}

// grantUnit is grantLane for a unit probe.
func (p *lanePort) grantUnit(now coflow.Time, f *flow) (opens coflow.Time) {
	l, stage := f.lane, lane.Granting(f.side)
	if opens := p.opensAt(now, f, l.Unit); opens > now {
		return opens
	}
	p.markLane(now, f)
	from := max(l.Limits[stage], f.offset)
	if to := max(f.offset+l.Unit, from); l.Raise(stage, l.Limits[stage], to) {
		p.traceGrant(now, f, to-from)
		p.grant(now, f, to-from)
		p.expectUnit(now, f)
	}
	return now
}

func (p *lanePort) expectUnit(now coflow.Time, f *flow) {
	p.setUnit(f.lane, unitProbe{at: now, soon: f.lane.Unit})
	f.gated.LaneWillMove(now)
	if f.side == coflow.Ingress {
		f.coflow.noteUnitProbe(now)
	}
}

func (p *lanePort) setUnit(l *laneEnd, u unitProbe) {
	p.units += u.soon - l.unit.soon
	p.lateUnits += u.late - l.unit.late
	l.unit = u
}

// reviewUnit treats a unit that is overdue like late credit, so that it cannot shut out the slice.
func (p *lanePort) reviewUnit(now coflow.Time, l *laneEnd) {
	switch u := l.unit; {
	case now-u.at >= lateCreditTTL:
		p.setUnit(l, unitProbe{})
	case now-u.at >= unitProbeTTL:
		p.setUnit(l, unitProbe{at: u.at, late: u.soon + u.late})
	}
}

// creditUnit is creditLane for a unit probe.
func (s *creditScheduler) creditUnit(now coflow.Time, in *Inbound) (opens coflow.Time) {
	opens = s.lanes.grantUnit(now, &in.flow)
	if opens > now {
		return opens
	}
	in.lane.probeDue = false
	s.lookIn(now, in)
	s.relayCredit(now, in, wire.Credit, unitProbeFlags)
	return now
}

// noticeUnit follows a sender's return of credit, which may have voided a unit, or cut a probe down to a unit.
func (s *creditScheduler) noticeUnit(now coflow.Time, in *Inbound) {
	l := in.lane
	switch left := l.Limits[lane.Credit] - in.offset; {
	case left < l.Unit && l.unit.at != 0:
		s.lanes.setUnit(l, unitProbe{})
		s.probe(now, in)
	case left == l.Unit && now-in.movedAt >= probeAllAfter && in.canUseUnit() && l.short == 0: // Sooner, that is left by chance.
		in.peer.crowdedUntil = now + crowdedPeerTTL
		s.lanes.expectUnit(now, &in.flow)
	}
}

// hasUnitCredit reports whether a lane could use a unit probe, and its receiver has allowed that.
func (out *Outbound) hasUnitCredit() bool {
	return out.canUseUnit() && out.lane.Limits[lane.Credit] >= out.offset+out.lane.Unit
}

// sendUnit is sendOnLane for a unit probe.
func (s *sendScheduler) sendUnit(now coflow.Time, out *Outbound) (opens coflow.Time) {
	opens = s.lanes.grantUnit(now, &out.flow)
	if opens > now {
		return opens
	}
	if l, kept := out.lane, out.offset+out.lane.Unit; l.unit.at != 0 && max(l.Limits[lane.Credit], l.Limits[lane.Send]) > kept {
		s.returnBeyond(now, out, kept)
	}
	s.lookOut(now, out)
	return now
}
