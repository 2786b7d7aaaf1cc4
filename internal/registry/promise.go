package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A commit takes about as long as a small shuffle. So a leader may answer a registration before that, with a promise:
// the ID and ticket that the coflow will have, and its word that the coflow is admitted. Flows can start at once.
//
// The leader may die before the entry commits. The client then shows its ticket to the next leader, which admits the
// coflow under the same ID whatever the limits say. That is safe because a leader promises only the MaxPromises IDs
// above the last one that it has applied, and each new leader reserves those before it gives out any.

const (
	// MaxPromises bounds the IDs that a leader may promise ahead of its log, and so the coflows that a failover can admit
	// beyond the limits.
	MaxPromises = 64
	// maxReserved is enough for sixteen failovers within a promise's lifetime. Beyond it the oldest IDs are given up.
	maxReserved = 16 * MaxPromises
)

// Reserve sets IDs aside for the registrations to which they have been promised. Every registration carries one, so
// that no ID is given out twice, in whatever order a leader's proposals reach the log and whichever of them are lost.
type Reserve struct {
	Term uint64      // of the leader; its first Reserve sets aside all that the last leader may have promised
	IDs  []coflow.ID // that this leader has promised, in order
}

// A reservation is an ID that has no coflow yet.
type reservation struct {
	id coflow.ID
	at coflow.Time
}

func (x Reserve) apply(r *Registry, now coflow.Time) (Coflow, error) {
	if x.Term != 0 && x.Term != r.promiser {
		if r.promiser != 0 {
			for range MaxPromises {
				r.reserve(now, r.lastID+1)
			}
		}
		r.promiser = x.Term
	}
	for _, id := range x.IDs {
		r.reserve(now, id)
	}
	return Coflow{}, nil
}

// reserve ignores an ID that is not new: that has been reserved before, and may have been used since.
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

// claim uses a reservation up.
func (r *Registry) claim(id coflow.ID) error {
	i, reserved := r.reservationOf(id)
	if !reserved {
		return fmt.Errorf("%w: the provisional ticket of coflow %d has been used or has expired: register again, and repeat its flows", ErrConflict, id)
	}
	r.reserved = slices.Delete(r.reserved, i, i+1)
	return nil
}

func (r *Registry) reservedTooLong(now coflow.Time) bool {
	return len(r.reserved) > 0 && now-r.reserved[0].at >= coflow.PromiseLifetime
}

// Expects reports whether a coflow is active or may have been promised, so that agents' news of it is worth keeping.
func (r *Registry) Expects(id coflow.ID) bool {
	state := r.StateOf(id)
	return state == coflow.Active || state == coflow.Unknown && id != 0 && id <= r.lastID+MaxPromises
}

// A Promiser is one leader's account of the registrations that it has proposed and not yet applied. It is not
// replicated, and not safe for concurrent use.
type Promiser struct {
	term      uint64
	promised  []coflow.ID // in order; those that the registry has reserved are weeded out
	proposed  map[tenantName]int
	proposals int
	unnamed   int // proposals that will take the next free ID
}

type tenantName struct {
	tenant coflow.Tenant
	name   string
}

// NewPromiser returns a term's promiser, and a command to propose. It promises nothing until that has been applied.
func NewPromiser(term uint64) (*Promiser, Reserve) {
	return &Promiser{term: term, proposed: map[tenantName]int{}}, Reserve{Term: term}
}

// Propose must see every registration of the term, and returns what to put in the log. If a promise is wanted and can
// be kept, it also returns the coflow as it will be.
func (p *Promiser) Propose(r *Registry, now coflow.Time, reg Register, wanted bool) (_ Register, promise *Coflow) {
	p.promised = slices.DeleteFunc(p.promised, func(id coflow.ID) bool { return id <= r.lastID })
	last := r.lastID
	if len(p.promised) > 0 {
		last = p.promised[len(p.promised)-1]
	}
	id := last + coflow.ID(p.unnamed) + 1
	if wanted && reg.ID == 0 && id <= r.lastID+MaxPromises && p.canAdmit(r, now, reg) {
		reg.ID = id
		p.promised = append(p.promised, id)
		promise = &Coflow{ID: id, Tenant: reg.Tenant, Name: reg.Name, State: coflow.Active, Width: uint32(len(reg.hostSet())), RegisteredAt: coflow.Never}
	}
	reg.Reserve = Reserve{Term: p.term, IDs: slices.Clone(p.promised)}
	p.count(reg, +1)
	return reg, promise
}

// canAdmit reports whether a new coflow would have room even if all that is on its way were admitted first.
func (p *Promiser) canAdmit(r *Registry, now coflow.Time, reg Register) bool {
	// A deposed leader applies its successor's entries, and must not promise the IDs that follow those.
	if r.promiser != p.term || r.Check(now, reg) != nil {
		return false
	}
	tenant, _ := r.setup.Tenant(reg.Tenant)
	a := r.accounts[reg.Tenant]
	isNew := a.named[reg.Name] == nil && p.proposed[tenantName{reg.Tenant, reg.Name}] == 0
	// What a coflow inherits is part of its ticket, and is not known until the entry is applied.
	return isNew && reg.Continues == "" && len(a.queued) == 0 && r.hasRoom(tenant, reg.Hosts, p.proposals)
}

// Done says that a registration which Propose returned has been applied, or never will be.
func (p *Promiser) Done(reg Register) { p.count(reg, -1) }

func (p *Promiser) count(reg Register, change int) {
	key := tenantName{reg.Tenant, reg.Name}
	p.proposed[key] += change
	if p.proposed[key] == 0 {
		delete(p.proposed, key)
	}
	p.proposals += change
	if reg.ID == 0 {
		p.unnamed += change
	}
}
