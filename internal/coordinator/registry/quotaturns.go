package registry

import (
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A home cannot tell a job that has ended from one that rests, so it keeps an unused token's quota for a long time. The quotas of
// finished jobs can then fill their tenant's room, and a new job could start nothing in an outage.
//
// So a job that finds no room takes the place of its tenant's idlest holder. Exactly one holder is recalled for it, and the room
// is kept for it meanwhile, against other tenants too. The number of jobs that have a quota therefore never falls.
// None of this is in the log: a new leader begins again at the homes' next questions.

const (
	// idleMargin is by how much a holder must have been idle for longer than the job that takes its place. It is more than a
	// busy home's time between questions, so two busy jobs never take a quota from each other.
	idleMargin = 3 * time.Second
	// holderSilence is longer than any home's time between questions. A holder that is silent for longer would not hear a recall.
	holderSilence = 7 * time.Second
	// turnPatience allows for the holder's next question, its release, and the newcomer's next question.
	turnPatience = 2 * holderSilence
	// roomForOne is the least room in which SlotsFor gives a quota.
	roomForOne = 2 * minQuota
)

// QuotaTurns is one leader's knowledge of who uses quotas, and who waits for whose. The zero value is ready. It is not safe
// for concurrent use.
type QuotaTurns struct {
	holders map[coflow.ID]quotaUse
	turns   []quotaTurn // at most one for each quota
}

type quotaUse struct{ usedAt, heardAt coflow.Time }

// A quotaTurn is a recall of one quota for the sake of a wanted one.
type quotaTurn struct {
	recalled coflow.ID
	wanted   Quota
	until    coflow.Time
}

func (t quotaTurn) isFor(q Quota) bool {
	return t.wanted.Tenant == q.Tenant && t.wanted.Home == q.Home && t.wanted.Token == q.Token
}

// Hear takes a home's word of how long a quota has been idle, and reports whether it must give that up. The quota must exist.
func (qt *QuotaTurns) Hear(now coflow.Time, held coflow.ID, idle time.Duration) (recalled bool) {
	if qt.holders == nil {
		qt.holders = map[coflow.ID]quotaUse{}
	}
	qt.holders[held] = quotaUse{now - idle, now}
	return qt.isRecalled(held)
}

func (qt *QuotaTurns) isRecalled(id coflow.ID) bool {
	return slices.ContainsFunc(qt.turns, func(t quotaTurn) bool { return t.recalled == id })
}

// SlotsFor is Registry.SlotsFor, less the room that is kept for others.
func (qt *QuotaTurns) SlotsFor(r *Registry, wanted Quota) int {
	if slots := r.SlotsFor(wanted); slots == 0 || qt.hasTurn(wanted) {
		return slots
	}
	tenant, _ := r.setup.Tenant(wanted.Tenant)
	own, all := r.roomsForQuotas(tenant)
	for _, t := range qt.turns {
		all -= roomForOne
		if t.wanted.Tenant == wanted.Tenant {
			own -= roomForOne
		}
	}
	if slots := min(wanted.Slots, min(own, all)/2); slots >= minQuota {
		return slots
	}
	return 0
}

func (qt *QuotaTurns) hasTurn(wanted Quota) bool {
	return slices.ContainsFunc(qt.turns, func(t quotaTurn) bool { return t.isFor(wanted) })
}

// Await recalls a holder's quota for a job that has none, has found no room, and has been idle for so long. It recalls none
// that would leave too little room anyway, as when active coflows have taken it.
func (qt *QuotaTurns) Await(r *Registry, now coflow.Time, wanted Quota, idle time.Duration) {
	tenant, _ := r.setup.Tenant(wanted.Tenant)
	if qt.hasTurn(wanted) || !r.setup.allows(wanted) || len(r.tenants[tenant.ID].queued) > 0 {
		return
	}
	room := r.roomForQuotas(tenant)
	var idlest coflow.ID
	usedAt := now - idle - idleMargin
	for _, q := range r.quotas {
		use, known := qt.holders[q.First]
		if known && q.Tenant == tenant.ID && use.usedAt < usedAt && now-use.heardAt < holderSilence && room+q.Slots >= roomForOne && !qt.isRecalled(q.First) {
			idlest, usedAt = q.First, use.usedAt
		}
	}
	if idlest != 0 {
		qt.turns = append(qt.turns, quotaTurn{idlest, wanted, now + turnPatience})
	}
}

// Served ends the turn of a job that has got its quota.
func (qt *QuotaTurns) Served(given Quota) {
	qt.turns = slices.DeleteFunc(qt.turns, func(t quotaTurn) bool { return t.isFor(given) })
}

// Review forgets the holders that have gone silent, and the turns that nobody has taken.
func (qt *QuotaTurns) Review(now coflow.Time) {
	maps.DeleteFunc(qt.holders, func(_ coflow.ID, use quotaUse) bool { return now-use.heardAt >= holderSilence })
	qt.turns = slices.DeleteFunc(qt.turns, func(t quotaTurn) bool { return now >= t.until })
}
