package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A commit takes about as long as a small shuffle. So a leader may answer a registration before it commits, with a
// provisional ticket. That has the ID which the coflow will get, and guarantees its admission. Flows can start at once.
//
// The leader may die before the entry commits. The client then shows its ticket to the next leader, which admits the
// coflow under the same ID whatever the limits say. That is safe because a leader issues only the MaxProvisional IDs
// above the last one that it has applied, and each new leader reserves those IDs before it gives out any.

const (
	// MaxProvisional bounds the IDs that a leader may issue ahead of its log. So it also bounds the coflows that a failover
	// can admit beyond the limits.
	MaxProvisional = 64
	// maxReserved is enough for sixteen failovers within a provisional ticket's lifetime. Beyond it the oldest IDs are given up.
	maxReserved = 16 * MaxProvisional
)

// Reserve sets the IDs of provisional tickets aside. Every registration carries a Reserve, so that no ID is given out
// twice, in whatever order a leader's proposals reach the log and whichever of them are lost.
type Reserve struct {
	Term uint64      // the leader's. The first Reserve of a term sets aside all IDs that the last leader may have issued.
	IDs  []coflow.ID // the IDs that this leader has issued, in order
	// Above counts only in the first Reserve of a term. All IDs of the term are higher.
	Above coflow.ID
}

// A reservation is an ID that has no coflow yet.
type reservation struct {
	id coflow.ID
	at coflow.Time
}

func (x Reserve) apply(r *Registry, now coflow.Time) (Coflow, error) {
	if x.Term != 0 && x.Term != r.reservingTerm {
		if r.reservingTerm != 0 {
			for range MaxProvisional {
				r.reserve(now, r.lastID+1)
			}
		}
		r.reservingTerm = x.Term
		r.lastID = max(r.lastID, x.Above)
	}
	for _, id := range x.IDs {
		r.reserve(now, id)
	}
	return Coflow{}, nil
}

// HasHadLeader reports whether any leader has committed the Reserve that begins its term.
func (r *Registry) HasHadLeader() bool { return r.reservingTerm != 0 }

// NextTermsFirstID returns an ID above all that earlier leaders can have given out, and not above any that a new one will.
func (r *Registry) NextTermsFirstID() coflow.ID {
	if !r.HasHadLeader() {
		return r.lastID + 1
	}
	return r.lastID + MaxProvisional + 1
}

// reserve ignores an ID that is not above lastID. Such an ID has been reserved before, and may have been used since.
func (r *Registry) reserve(now coflow.Time, id coflow.ID) {
	if id <= r.lastID {
		return
	}
	r.lastID = id
	r.reserved = append(r.reserved, reservation{id, now})
	r.reserved = r.reserved[max(0, len(r.reserved)-maxReserved):]
}

func (r *Registry) reservationOf(id coflow.ID) (index int, reserved bool) {
	return slices.BinarySearchFunc(r.reserved, id, func(x reservation, id coflow.ID) int { return cmp.Compare(x.id, id) })
}

// useReservation removes an ID's reservation, and fails if there is none.
func (r *Registry) useReservation(id coflow.ID) error {
	i, reserved := r.reservationOf(id)
	if !reserved {
		return fmt.Errorf("%w: the provisional ticket of coflow %d has been used or has expired: register again, and repeat its flows", ErrConflict, id)
	}
	r.reserved = slices.Delete(r.reserved, i, i+1)
	return nil
}

func (r *Registry) reservedTooLong(now coflow.Time) bool {
	return len(r.reserved) > 0 && now-r.reserved[0].at >= coflow.ProvisionalLifetime
}

// Expects reports whether a coflow is active or may have a provisional ticket, so that agents' reports of it are worth keeping.
func (r *Registry) Expects(id coflow.ID) bool {
	state := r.StateOf(id)
	return state == coflow.Active || state == coflow.Unknown && id != 0 && id <= r.lastID+MaxProvisional
}

// A Proposer issues one leader's provisional tickets. For that it tracks the registrations that the leader has proposed
// and not yet applied. It is not replicated, and not safe for concurrent use.
type Proposer struct {
	term      uint64
	above     coflow.ID
	issued    []coflow.ID                   // the provisional IDs that the registry has not reserved yet, in order
	proposed  map[tenantName]int            // how many proposals each name has
	unused    map[coflow.Tenant][]coflow.ID // the provisional IDs that may have no coflow yet, in order
	proposals int
	withoutID int // how many of the proposals will take the next free ID when they are applied
}

type tenantName struct {
	tenant coflow.Tenant
	name   string
}

// NewProposer returns a term's Proposer, and a command to propose. No ticket is issued until that command has been applied.
func NewProposer(term uint64) (*Proposer, Reserve) {
	return &Proposer{term: term, proposed: map[tenantName]int{}, unused: map[coflow.Tenant][]coflow.ID{}}, Reserve{Term: term}
}

// SkipTo makes the term's IDs higher than id. Call it before Propose, and propose its command in place of NewProposer's.
func (p *Proposer) SkipTo(id coflow.ID) Reserve {
	p.above = id
	return Reserve{Term: p.term, Above: id}
}

// Propose must see every registration of the term, and returns what to put in the log. If a provisional ticket is
// wanted and the coflow is sure to be admitted, it also returns the coflow as it will be.
func (p *Proposer) Propose(r *Registry, now coflow.Time, reg Register, wanted bool) (_ Register, provisional *Coflow) {
	p.issued = slices.DeleteFunc(p.issued, func(id coflow.ID) bool { return id <= r.lastID })
	last := r.lastID
	if len(p.issued) > 0 {
		last = p.issued[len(p.issued)-1]
	}
	id := last + coflow.ID(p.withoutID) + 1
	if wanted && reg.ID == 0 && id <= r.lastID+MaxProvisional && p.canAdmit(r, now, reg) {
		reg.ID, reg.Turnover = id, r.turnover
		p.issued = append(p.issued, id)
		p.unused[reg.Tenant] = append(p.unused[reg.Tenant], id)
		provisional = &Coflow{
			ID: id, Tenant: reg.Tenant, Name: reg.Name, State: coflow.Active, Width: uint32(len(reg.hostSet())),
			RegisteredAt: coflow.Never, provisionalTurnover: r.turnover,
		}
	}
	reg.Reserve = Reserve{Term: p.term, IDs: slices.Clone(p.issued)}
	if r.reservingTerm != p.term {
		reg.Reserve.Above = p.above
	}
	p.count(reg, +1)
	return reg, provisional
}

// canAdmit reports whether a new coflow would have room even if all that is on its way were admitted first.
func (p *Proposer) canAdmit(r *Registry, now coflow.Time, reg Register) bool {
	// A deposed leader applies its successor's entries, and must not issue the IDs that follow those.
	if r.reservingTerm != p.term || r.Check(now, reg) != nil || p.owes(r, reg.Tenant) {
		return false
	}
	tenant, _ := r.setup.Tenant(reg.Tenant)
	a := r.tenants[reg.Tenant]
	isNew := a.named[reg.Name] == nil && p.proposed[tenantName{reg.Tenant, reg.Name}] == 0
	// What a coflow inherits is part of its ticket, and is not known until the entry is applied.
	return isNew && reg.Continues == "" && len(a.queued) == 0 && r.hasRoom(tenant, reg.Hosts, p.proposals)
}

// owes reports whether a tenant holds a provisional ticket whose entry the log has turned down, as it does behind a Fence.
// No limit counts that ticket, and it can still be redeemed. So the tenant gets no other until it has been, or has expired.
func (p *Proposer) owes(r *Registry, t coflow.Tenant) bool {
	p.unused[t] = slices.DeleteFunc(p.unused[t], func(id coflow.ID) bool { return r.StateOf(id) != coflow.Unknown })
	return len(p.unused[t]) > 0 && p.unused[t][0] <= r.lastID
}

// Done says that a registration which Propose returned has been applied, or never will be.
func (p *Proposer) Done(reg Register) { p.count(reg, -1) }

func (p *Proposer) count(reg Register, change int) {
	key := tenantName{reg.Tenant, reg.Name}
	p.proposed[key] += change
	if p.proposed[key] == 0 {
		delete(p.proposed, key)
	}
	p.proposals += change
	if reg.ID == 0 {
		p.withoutID += change
	}
}
