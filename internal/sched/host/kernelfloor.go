package host

import (
	"cmp"
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A connection that lacks one of its agents waits at no gate. Both kernels pay it the floor instead. On a host whose own agent
// is present, those bytes share the ports with all that the gates grant, and must keep to port_capacity together.
//
// So the kernel pays there only from funds, for which the gate keeps room. Every few milliseconds the gate is charged what was
// paid, and the funds are renewed. They follow the demand, so that idle connections cost the port next to nothing.
// See journal/decisions/a-dead-agent-is-an-expired-lease.md.

const (
	// A port's funds are half as much again as was lately paid in a round, and a reserve from which a connection can start.
	reserveTime     = time.Millisecond // of the port
	reserveSegments = 2
	// usualSegment is what a new agent assumes before it has seen a lane.
	usualSegment = 2048
)

// A floorFund is one port's.
type floorFund struct {
	kept   coflow.Bytes // The gate keeps this much room for the funds,
	credit coflow.Bytes // and this much for credit that it does not follow.
	demand coflow.Bytes // It rises at once, and falls within a few rounds.

	sharesCap bool // The gate grants from a cap that the floor pays from too.
}

// Floor is what the kernel may pay. The kernel knows no racks, so the slowest uplink bounds it all.
func (k *Kernel) Floor() lane.Floor {
	flow, port := gate.FloorLimits(k.terms.Capacity(), k.terms.Rules().Slice)
	for _, uplink := range []coflow.Rate{k.egress.paths.Uplink.Rate(), k.estimatedUplink} {
		if _, half := gate.FloorLimits(uplink, 0); uplink > 0 {
			port = min(port, half)
		}
	}
	floor := lane.Floor{Flow: flow, Port: port, Caps: k.floorCaps()}
	for side, p := range k.lanePorts() {
		unused := k.funds[side].credit + p.held() - p.live
		floor.Beside[side] = min(port, max(k.roomForFloor()-unused, k.roomForFloor()/8))
		floor.SharesCaps[side] = k.funds[side].sharesCap // The floor would otherwise leave the tenant's other flows nothing.
	}
	return floor
}

func (k *Kernel) lanePorts() [2]*lanePort {
	return [2]*lanePort{coflow.Egress: &k.egress.lanes, coflow.Ingress: &k.ingress.lanes}
}

// roomForFloor is the most of a window that the floor's bytes and all grants that lie unused may take together. It leaves the slice
// and the probes their room, also without a lease.
func (k *Kernel) roomForFloor() coflow.Bytes { return k.egress.gate.SpareRoom() * 3 / 2 }

// FundFloor charges the gates what the kernel has paid, and renews its funds if any connection is left to the floor. The shell
// calls it every 10 ms, and before any grant once its agent has been absent.
func (k *Kernel) FundFloor(now coflow.Time, payer lane.FloorPayer, use lane.FloorUse) {
	k.estimatedUplink = max(k.ingress.gate.LowestEstimate(now), k.terms.Capacity()/8) // A slow host can pass for a long queue.
	k.funds[coflow.Ingress].credit = min(use.Credit, k.roomForFloor()*3/4)            // It may never be used, and must not stop the floor.
	for side, p := range k.lanePorts() {
		fund := &k.funds[side]
		paid := payer.CollectFloor(coflow.Side(side))
		fund.sharesCap = use.Connections > 0 && p.gate.SharesCapWithFloor(now)
		isNeeded := use.Connections > 0 || p.fundsMinimums()
		if paid == 0 && fund.kept == 0 && !isNeeded {
			continue
		}
		floor, recent := k.Floor(), min(paid, fund.kept)
		p.gate.ChargeFloor(now, min(paid, floor.Port), recent) // Any more has left the port's window.
		p.gate.Arrived(now, min(use.Moved[side], floor.Port))
		fund.demand, fund.kept = max(fund.demand*7/8, recent*3/2), 0
		if isNeeded {
			reserve := max(k.terms.Capacity().Over(reserveTime), reserveSegments*max(k.book.largestSegment, usualSegment))
			fund.kept = min(fund.demand+reserve, floor.Beside[side])
		}
		p.gate.KeepFloorRoom(fund.kept, fund.credit)
		payer.FundFloor(coflow.Side(side), k.freeRoom(now, p, fund.kept))
	}
}

// MovedAtFloor charges a tenant's caps for bytes that a connection has moved while it was left to the floor.
func (k *Kernel) MovedAtFloor(now coflow.Time, t coflow.Ticket, side coflow.Side, n coflow.Bytes) {
	if n > 0 && k.floorCaps().ByTenant[t.Tenant] != nil {
		t.Weight = cmp.Or(k.terms.Weight(&t), 1)
		k.lanePorts()[side].gate.ChargeCapsForFloor(now, t, n)
	}
}

// capTerms are all that a floor's caps depend on.
type capTerms struct {
	tenants  *policy.Tenants
	capacity coflow.Rate
}

// floorCaps has every cap in the settings, since any tenant may connect while the agent is absent.
func (k *Kernel) floorCaps() *lane.Caps {
	terms := capTerms{k.terms.Tenants(), k.terms.Capacity()}
	if !k.terms.Rules().Promises() {
		terms.tenants = nil
	}
	if k.caps != nil && terms == k.capTerms {
		return k.caps
	}
	k.caps, k.capTerms = &lane.Caps{ByTenant: map[coflow.Tenant][]lane.Cap{}}, terms
	lowest := coflow.Rate(math.Inf(1))
	for _, e := range terms.tenants.Entries() {
		own := terms.tenants.Of(e.Tenant)
		team, department := own.Team.Cap.Of(terms.capacity), own.Department.Bounds.Cap.Of(terms.capacity)
		var caps []lane.Cap
		if team > 0 {
			caps = append(caps, lane.Cap{Of: e.Tenant, Most: team.Over(lane.FloorWindow)})
		}
		if department > 0 {
			caps = append(caps, lane.Cap{Of: own.Department.Tenant, Most: department.Over(lane.FloorWindow)})
		}
		if caps == nil {
			continue
		}
		k.caps.ByTenant[e.Tenant] = caps
		if least := policy.LowerCap(team, department); least < lowest {
			lowest, k.caps.Lowest = least, caps
		}
	}
	return k.caps
}

// freeRoom is as much of n bytes as a port has room for at once. The gate makes the rest by granting less.
func (k *Kernel) freeRoom(now coflow.Time, p *lanePort, n coflow.Bytes) coflow.Bytes {
	room := p.gate.RoomForFloor(now, p.held())
	if n > 0 && k.book.open > 0 { // The kernel's budgets have had the same room.
		room -= k.book.kernel.Withdraw(p.side, n)
	}
	return max(min(n, room), 0)
}
