package registry

import (
	"slices"
	"sort"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A quota lets a home admit one tenant's coflows ahead of the log; see package home. Its slots count against the limits as
// active coflows do, so a ticket of it is never refused. A redeemed ticket counts on top of them, and its slot is used again
// only if the answer does not recall the quota. That keeps the limits across all homes together.

const (
	// minQuota keeps quotas from tenants with small limits, who would miss an idle slot.
	minQuota = 4
	// fenceAfter leaves a home time to redeem the last tickets of a quota.
	fenceAfter = coflow.QuotaLifetime + time.Minute
	// revivedPatience is as much for a quota from a backup, once a coflow waits for its room. Its home has most likely
	// released it since the backup, and will never do so again.
	revivedPatience = 15 * time.Second
	// revocationSpread allows for the tickets that a home signs until it hears of a revocation.
	revocationSpread = 5 * time.Second
)

// A Quota is one that has been committed, and neither released nor fenced.
type Quota struct {
	First  coflow.ID // of its coflow.QuotaIDs
	Tenant coflow.Tenant
	Home   coflow.Host
	Slots  int
	Token  TokenHash // the one that the home was shown
	Key    TokenHash // signs its tickets, and tells a repeated request from another

	turnover plan.Turnover  // when it was committed
	redeemed coflow.FlowSet // IDs, counted from First
	revived  bool           // It has come from a backup, so its coflows may have had callers and bytes that the log lacks.
	lostAt   coflow.Time    // See lostquotas.go.
}

// Delegate ends some of a home's quotas, and gives it a new one of up to Slots if there is room.
type Delegate struct {
	Quota   // without First
	Release []coflow.ID
	Reserve Reserve // This takes effect first.
	IsFence bool    // The leader ends the quotas, so their home may have given tickets that the log lacks.
}

func (d Delegate) apply(r *Registry, now coflow.Time) (Coflow, error) {
	_, _ = d.Reserve.apply(r, now) // A Reserve cannot fail.
	for _, first := range d.Release {
		if i := r.searchQuotas(first); i < len(r.quotas) && r.quotas[i].First == first && r.quotas[i].Home == d.Home && r.quotas[i].Tenant == d.Tenant {
			if d.IsFence {
				r.loseQuota(now, r.quotas[i])
			}
			r.countSlots(r.quotas[i], -1)
			r.quotas = slices.Delete(r.quotas, i, i+1)
		}
	}
	r.admitQueued(now)
	q := d.Quota
	q.First, q.Slots, q.turnover, q.redeemed = r.lastID+1, r.SlotsFor(q), r.turnover, nil
	if q.Slots > 0 {
		r.lastID += coflow.QuotaIDs
		r.quotas = append(r.quotas, q)
		r.countSlots(q, +1)
	}
	return Coflow{}, nil
}

// Releases returns the commands that end those of some quotas which are a home's, one for each tenant.
func (r *Registry) Releases(h coflow.Host, firsts []coflow.ID) (commands []Delegate) {
	byTenant := map[coflow.Tenant][]coflow.ID{}
	for _, first := range firsts {
		if q, held := r.QuotaAt(h, first); held {
			byTenant[q.Tenant] = append(byTenant[q.Tenant], first)
		}
	}
	for tenant, own := range byTenant {
		commands = append(commands, Delegate{Quota: Quota{Tenant: tenant, Home: h}, Release: own})
	}
	return commands
}

// QuotaAt returns the tenant and the token of a quota, if a home holds it.
func (r *Registry) QuotaAt(h coflow.Host, first coflow.ID) (Quota, bool) {
	if q := r.quotaWith(first); q != nil && q.First == first && q.Home == h {
		return Quota{Tenant: q.Tenant, Token: q.Token}, true
	}
	return Quota{}, false
}

// SlotsFor returns how many slots a wanted quota would get. Quotas come only from the lower half of each limit, so homes
// that have died with theirs never take a tenant's whole room. Each gets at most half of what is left there.
func (r *Registry) SlotsFor(wanted Quota) int {
	tenant, _ := r.setup.Tenant(wanted.Tenant)
	if _, repeated := r.QuotaOf(wanted); repeated || !r.setup.allows(wanted) || len(r.tenants[tenant.ID].queued) > 0 {
		return 0
	}
	if slots := min(wanted.Slots, r.roomForQuotas(tenant)/2); slots >= minQuota {
		return slots
	}
	return 0
}

func (r *Registry) roomForQuotas(tenant Tenant) int {
	own, all := r.roomsForQuotas(tenant)
	return min(own, all)
}

// roomsForQuotas returns the room under the tenant's limit, and under the cluster's.
func (r *Registry) roomsForQuotas(tenant Tenant) (own, all int) {
	limit, _ := r.setup.LimitsOf(tenant)
	return limit/2 - r.heldBy(tenant), r.setup.Enforced().Active/2 - r.held()
}

// allows reports whether a quota's tenant, home and token are all still good.
func (s *Setup) allows(q Quota) bool {
	_, tenant := s.Tenant(q.Tenant)
	_, host := s.Host(q.Home)
	return tenant && host && !s.HasRevoked(q.Token)
}

// shutsOut reports whether a change of the issuers ends a quota.
func (c Configure) shutsOut(q Quota, before, after *Setup) bool {
	if c.ShutOut != nil {
		return slices.Contains(*c.ShutOut, q.Token)
	}
	return after.mayShutOut(q, before)
}

// mayShutOut replays the changes of protocols 13 and 14, which did not say whose quotas they end. Any changed issuer that
// could have vouched for the tenant counted.
func (s *Setup) mayShutOut(q Quota, before *Setup) bool {
	if _, stored := before.Caller(q.Token); stored || before.Protocol() < compat.Committed {
		return false
	}
	for _, old := range before.Issuers {
		for n, rule := range old.Rules {
			keeps := func(i Issuer) bool {
				sameKeys := i.URL == old.URL && i.Audience == old.Audience && i.CA == old.CA && i.Keys == old.Keys
				return sameKeys && len(i.Rules) > n && slices.Equal(i.Rules[:n+1], old.Rules[:n+1])
			}
			if rule.As.Owns(q.Tenant) && !slices.ContainsFunc(s.Issuers, keeps) {
				return true
			}
		}
	}
	return false
}

// held is what counts against the limit on active coflows.
func (r *Registry) held() int {
	return r.counts.Active + r.countedSlots(r.slots, r.setup.Enforced().Active)
}

func (r *Registry) heldBy(t Tenant) int {
	limit, _ := r.setup.LimitsOf(t)
	return r.tenants[t.ID].active + r.countedSlots(r.tenants[t.ID].slots, min(limit, r.setup.Enforced().Active))
}

// countedSlots leaves half of a limit free of quotas, also once it has been lowered. The slots beyond that are recalled.
// Until their homes have heard so, they may exceed the new limit, as coflows that were active before it do.
func (r *Registry) countedSlots(slots, limit int) int {
	if r.setup.Protocol() < compat.Committed {
		return slots
	}
	return min(slots, limit/2)
}

func (r *Registry) countSlots(q Quota, sign int) {
	r.slots += sign * q.Slots
	if a := r.tenants[q.Tenant]; a != nil {
		a.slots += sign * q.Slots
	}
}

// dropQuotas ends the quotas that the setup no longer allows, and so makes their unredeemed tickets void. It returns the
// order up to which hosts must now ask before they serve a ticket, or 0.
func (r *Registry) dropQuotas(now coflow.Time, c Configure, before *Setup) (voidUpTo coflow.Arrival) {
	r.quotas = slices.DeleteFunc(r.quotas, func(q Quota) bool {
		dropped := !r.setup.allows(q) || c.shutsOut(q, before, r.setup)
		if dropped {
			r.loseQuota(now, q)
			r.countSlots(q, -1)
			voidUpTo = max(r.clock, coflow.Arrival(0).Add(now)).Add(revocationSpread)
		}
		return dropped
	})
	r.lostQuotas = slices.DeleteFunc(r.lostQuotas, func(q Quota) bool { return r.tenants[q.Tenant] == nil })
	if r.setup.Protocol() >= compat.Committed {
		r.closedUpTo = max(r.closedUpTo, voidUpTo)
	}
	return voidUpTo
}

// QuotaOf returns the quota that a Delegate has made of wanted.
func (r *Registry) QuotaOf(wanted Quota) (Quota, bool) {
	for _, q := range slices.Backward(r.quotas) {
		if q.Key == wanted.Key && q.Tenant == wanted.Tenant && q.Home == wanted.Home {
			q.redeemed = nil
			return q, true
		}
	}
	return Quota{}, false
}

// quotaWith returns the quota that has an ID, or nil.
func (r *Registry) quotaWith(id coflow.ID) *Quota {
	i := r.searchQuotas(id)
	if i == len(r.quotas) || id < r.quotas[i].First {
		return nil
	}
	return &r.quotas[i]
}

// searchQuotas returns the index of the first quota that does not end below an ID.
func (r *Registry) searchQuotas(id coflow.ID) int {
	return sort.Search(len(r.quotas), func(i int) bool { return r.quotas[i].First+coflow.QuotaIDs-1 >= id })
}

// Template returns all that the tickets of a quota have in common.
func (s *Setup) Template(q Quota) coflow.Ticket {
	t := s.Ticket(Coflow{Tenant: q.Tenant})
	t.Origin = coflow.Origin{Quota: q.First, Home: q.Home}
	return t
}

// News returns what to tell a home of the tenant's quota that has an ID.
func (r *Registry) News(clock coflow.Arrival, t coflow.Tenant, id coflow.ID) home.News {
	news := home.News{Recalled: true, Clock: max(r.clock, clock), Turnover: uint32(r.turnover)}
	if q := r.quotaWith(id); q != nil && q.Tenant == t {
		tenant, _ := r.setup.Tenant(t)
		limit := r.setup.Enforced().Active
		var hosts []coflow.Host
		if c := r.live[id]; c != nil {
			hosts = c.live.hosts
		}
		tenantLimit, _ := r.setup.LimitsOf(tenant)
		tooMany := r.tenants[t].slots > tenantLimit/2 || r.slots > limit/2
		news.Recalled = q.revived || tooMany || len(r.tenants[t].queued) > 0 || r.held() >= limit-limit/4 || !r.hasRoom(tenant, hosts) ||
			r.RoomForHosts(Register{Tenant: t, Hosts: hosts}) != nil
	}
	return news
}

// QuotaAges is since when one leader has seen each quota, by its monotonic clock. A home counts a quota's lifetime from
// before the commit, so no leader fences it too soon, whatever the wall clocks show and however long an outage has lasted.
type QuotaAges map[coflow.ID]coflow.Time

// Overdue returns the commands that fence the quotas whose homes should have released them by now.
func (seen QuotaAges) Overdue(r *Registry, now coflow.Time) (fences []Delegate) {
	for first := range seen {
		if r.quotaWith(first) == nil {
			delete(seen, first)
		}
	}
	for _, q := range r.quotas {
		if since, known := seen[q.First]; !known {
			seen[q.First] = now
		} else if now-since >= fenceAfter || q.revived && now-since >= revivedPatience && r.keepsOthersWaiting(q) {
			fences = append(fences, Delegate{Quota: Quota{Tenant: q.Tenant, Home: q.Home}, Release: []coflow.ID{q.First}, IsFence: true})
		}
	}
	return fences
}

// EndInherited ends the lifetime of the quotas that keep others waiting, and whose hosts have later agents that hold a lease.
// No agent admits from those any more, and after a reboot none knows of them, or will release them.
func (seen QuotaAges) EndInherited(r *Registry, now coflow.Time, isLeased func(coflow.Host) bool) {
	for _, q := range r.quotas {
		if since, known := seen[q.First]; known && r.starts[q.Home].Number > q.turnover && r.keepsOthersWaiting(q) && isLeased(q.Home) {
			seen[q.First] = min(since, now-coflow.QuotaLifetime)
		}
	}
}

func (r *Registry) keepsOthersWaiting(q Quota) bool {
	return len(r.tenants[q.Tenant].queued) > 0 || r.counts.Queued > 0 && r.held() >= r.setup.Enforced().Active
}

func encodeQuota(q Quota) *storev1.Quota {
	return &storev1.Quota{
		First: uint64(q.First), Tenant: uint32(q.Tenant), Home: uint32(q.Home), Slots: uint32(q.Slots), Token: q.Token[:], Key: q.Key[:],
		Turnover: uint64(q.turnover), Redeemed: encodeFlows(q.redeemed), Revived: q.revived, LostAt: int64(q.lostAt),
	}
}

func (d *decoder) quota(q *storev1.Quota) Quota {
	return Quota{
		First: coflow.ID(q.GetFirst()), Tenant: coflow.Tenant(q.GetTenant()), Home: coflow.Host(q.GetHome()), Slots: int(q.GetSlots()),
		Token: d.token(q.GetToken()), Key: d.token(q.GetKey()), turnover: plan.Turnover(q.GetTurnover()), redeemed: d.flows(q.GetRedeemed()),
		revived: q.GetRevived(), lostAt: coflow.Time(q.GetLostAt()),
	}
}
