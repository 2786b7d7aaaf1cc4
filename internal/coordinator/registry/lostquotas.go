package registry

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// A quota is in the log before any of its tickets is given, so it is all the record that a ticket needs to end with a reason.
// A home releases a quota only once the log has all of its tickets. A quota that ends in any other way is lost, and each of its
// IDs that has no coflow reads as a failed one. Nobody knows which of those were given, so they are in no list and no history.
// See journal/decisions/the-quota-is-the-tickets-record.md.

const (
	// maxLostQuotas is several for each host of a large cluster. The oldest are then forgotten, as ended coflows are.
	maxLostQuotas = 8192

	firstWithLostQuotas compat.Protocol = 15
)

// loseQuota leaves out one from a backup, since its coflows may have ended otherwise in the log that is gone.
func (r *Registry) loseQuota(now coflow.Time, q Quota) {
	if q.revived || r.setup.Protocol() < firstWithLostQuotas {
		return
	}
	kept := r.lostQuotas[max(len(r.lostQuotas)+1-maxLostQuotas, 0):]
	r.lostQuotas = append(kept, Quota{First: q.First, Tenant: q.Tenant, Home: q.Home, redeemed: q.redeemed, lostAt: now})
}

// lostTicket returns nil unless an ID is a lost quota's, and has never had a coflow.
func (r *Registry) lostTicket(id coflow.ID) *record {
	if r.quotaWith(id) != nil { // Calls that overtake their registrations are spared the search.
		return nil
	}
	i := slices.IndexFunc(r.lostQuotas, func(q Quota) bool { return q.First <= id && id < q.First+coflow.QuotaIDs })
	if i < 0 || r.lostQuotas[i].redeemed.Has(coflow.FlowID(id-r.lostQuotas[i].First)) {
		return nil
	}
	q := &r.lostQuotas[i]
	return &record{Coflow: Coflow{
		ID: id, Tenant: q.Tenant, Name: fmt.Sprint("ticket-", id), State: coflow.Failed, LowerBound: true,
		RegisteredAt: q.lostAt, AdmittedAt: q.lostAt, EndedAt: q.lostAt,
		Reason: "no leader heard of its provisional ticket before its host was lost or cut off, or its token ended: register again, and repeat its flows",
	}}
}
