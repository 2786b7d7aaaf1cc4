package registry

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// delegate commits a quota for host 0.
func delegate(t fataler, r *Registry, wanted Quota) Quota {
	t.Helper()
	wanted.Key = TokenHash{byte(len(r.quotas) + 1)}
	apply(t, r, 0, Delegate{Quota: wanted})
	q, given := r.QuotaOf(wanted)
	if !given {
		t.Fatalf("there is no room for %+v", wanted)
	}
	return q
}

// Three homes and the leader admit one tenant's coflows. Redemptions and their answers are late, repeated and in any order,
// homes die, and leaders change. No more than the limit may ever be running, every ticket must be honoured under its own ID,
// and no agent may be told meanwhile that its coflow is over.
func TestHomesKeepTheLimitAndEveryTicketIsHonoured(t *testing.T) {
	const limit = 24
	type ticket struct {
		Redeem
		young *home.Coflow
		news  *home.News // on its way to the home
	}
	fullest := 0
	rapid.Check(t, func(t *rapid.T) {
		r := newCluster(t, Limits{TenantActive: limit}, 3, 1)
		var accounts [3]home.Account
		var tickets []*ticket
		ask := func(host, step int) {
			question := accounts[host].Question(0)
			command := Delegate{Quota: Quota{Home: coflow.Host(host), Slots: question.Slots, Key: TokenHash{byte(step), byte(step >> 8)}}, Release: question.Release}
			apply(t, r, 0, command)
			apply(t, r, 0, command) // The answer was lost.
			var given *home.Quota
			if q, isGiven := r.QuotaOf(command.Quota); isGiven {
				given, question.Held = &home.Quota{Template: r.Setup().Template(q), Slots: q.Slots, Lifetime: time.Hour}, q.First
			}
			accounts[host].Answer(0, question, given, r.News(0, 0, question.Held))
		}
		ask(0, 1000)
		ask(1, 1001)
		for step := range 300 {
			host, name := rapid.IntRange(0, 2).Draw(t, "host"), fmt.Sprint("c", step)
			var some *ticket
			if len(tickets) > 0 {
				some = tickets[len(tickets)-1-rapid.IntRange(0, min(len(tickets)-1, 12)).Draw(t, "ticket")]
			}
			switch kind := (step*7 + rapid.IntRange(0, 19).Draw(t, "kind")) % 20; {
			case kind < 5 || some == nil:
				if young := accounts[host].Admit(0, home.Registration{}); young != nil {
					claims, _ := young.Ticket()
					tickets = append(tickets, &ticket{Redeem: Redeem{ID: claims.Coflow, Name: name}, young: young})
				}
			case kind < 10:
				apply(t, r, 0, some.Redeem)
				some.news = new(r.News(0, 0, some.ID))
			case kind < 14 && some.news != nil:
				some.young.Settle(0, *some.news)
			case kind == 14:
				apply(t, r, 0, Redeem{ID: some.ID})
			case kind < 17:
				apply(t, r, 0, Register{Name: name})
			case kind == 17:
				_, _ = r.Apply(0, Cancel{Coflow: some.ID}) // It may not be registered yet.
			case kind == 18:
				ask(host, step)
			case step%5 == 0:
				accounts[host] = home.Account{}
			default:
				r, _ = Restore(r.Snapshot().Encode())
				apply(t, r, 0, Reserve{Term: uint64(step + 1)})
			}
			running := r.Counts().Active
			for _, x := range tickets {
				if _, unredeemed := r.Unredeemed(x.ID); unredeemed {
					running++
				} else if r.StateOf(x.ID) == coflow.Forgotten {
					t.Fatalf("coflow %d has a provisional ticket, and is forgotten", x.ID)
				}
			}
			if running > limit {
				t.Fatalf("%d coflows are running", running)
			}
			fullest = max(fullest, running)
		}
		for _, x := range tickets {
			if got := apply(t, r, 0, x.Redeem); got.ID != x.ID || got.Name != x.Name || got.State == coflow.Queued {
				t.Fatalf("%s was issued ID %d, and became %+v", x.Name, x.ID, got)
			}
		}
	})
	if fullest != limit {
		t.Errorf("at most %d were running, so the limit was not tried", fullest)
	}
}

func TestQuotasLeaveHalfOfEachLimitAndAllOfASmallOne(t *testing.T) {
	for limit, want := range map[int]int{2: 0, 15: 0, 16: 4, 400: 193} {
		for _, limits := range []Limits{{TenantActive: limit}, {Active: limit}} {
			r := newCluster(t, limits, 1, 1)
			for i := range 50 {
				apply(t, r, 0, Delegate{Quota: Quota{Slots: 1000, Key: TokenHash{byte(i)}}})
			}
			if r.slots != want {
				t.Errorf("under %+v quotas have %d slots, want %d", limits, r.slots, want)
			}
		}
	}
}

func TestAQueueRecallsAQuotaAndTakesItsRoom(t *testing.T) {
	r := newCluster(t, Limits{TenantActive: 16}, 2, 1)
	q := delegate(t, r, Quota{Slots: 4})
	var last Coflow
	for i := range 13 {
		last = apply(t, r, 0, Register{Name: fmt.Sprint(i)})
	}
	if last.State != coflow.Queued || !r.News(0, 0, q.First).Recalled {
		t.Fatalf("beside 4 slots the 13th coflow is %v, with the news %+v", last.State, r.News(0, 0, q.First))
	}
	apply(t, r, 0, Delegate{Quota: Quota{Home: 1}, Release: []coflow.ID{q.First}})
	if r.StateOf(last.ID) != coflow.Queued {
		t.Error("another host has released the quota")
	}
	apply(t, r, 0, Delegate{Release: []coflow.ID{q.First}})
	if state := r.StateOf(last.ID); state != coflow.Active {
		t.Errorf("after the release it is %v", state)
	}
}

// M9.
func TestQuotasLeaveHalfOfALoweredLimit(t *testing.T) {
	for protocol, want := range map[compat.Protocol]int{compat.Committed - 1: 0, compat.Committed: 4} {
		for _, lowered := range []Limits{{TenantActive: 8}, {Active: 8, TenantActive: 100}} {
			r := New()
			apply(t, r, 0, Configure{Protocol: protocol, Hosts: []Host{{Name: "h0", Address: "host:1"}}, Tenants: []Tenant{{Name: "t0", Weight: 1}}})
			q := delegate(t, r, Quota{Slots: 8})
			apply(t, r, 0, Configure{Revision: r.Setup().Revision, Limits: &lowered})
			for i := range 8 {
				apply(t, r, 0, Register{Name: fmt.Sprint(i)})
			}
			if r.Counts().Active != want || !r.News(0, 0, q.First).Recalled {
				t.Errorf("in protocol %d under %+v, %d are active, want %d and a recall", protocol, lowered, r.Counts().Active, want)
			}
		}
	}
}

func TestAHomeReleasesOnlyItsOwnQuotas(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1, 1)
	var all []coflow.ID
	for _, q := range []Quota{{Slots: 4}, {Slots: 5, Tenant: 1}, {Slots: 6, Home: 1}} {
		all = append(all, delegate(t, r, q).First)
	}
	for _, release := range r.Releases(0, append(all, 1<<50)) {
		apply(t, r, 0, release)
	}
	if r.slots != 6 {
		t.Errorf("the quotas are %+v", r.quotas)
	}
}

func TestAProvisionalTicketIsGoodOnceAndNotForEver(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1, 1)
	q := delegate(t, r, Quota{Slots: 4})
	apply(t, r, 0, Cancel{Coflow: apply(t, r, 0, Redeem{Name: "once", ID: q.First}).ID})
	apply(t, r, time.Hour, Expire{})
	expectVoid := func(why string, x Redeem) {
		t.Helper()
		if _, err := r.Apply(0, x); !errors.Is(err, ErrConflict) {
			t.Errorf("redeeming %s gave %v", why, err)
		}
	}
	expectVoid("a forgotten coflow", Redeem{Name: "once", ID: q.First})
	expectVoid("another tenant's ID", Redeem{Tenant: 1, Name: "other", ID: q.First + 1})
	expectVoid("an ID beyond the quota", Redeem{Name: "beyond", ID: q.First + coflow.QuotaIDs})

	ages := QuotaAges{}
	if len(ages.Overdue(r, time.Hour))+len(ages.Overdue(r, time.Hour+coflow.QuotaLifetime)) > 0 {
		t.Fatal("a new leader fences a quota that its home may still use")
	}
	apply(t, r, 0, ages.Overdue(r, time.Hour+fenceAfter)[0])
	expectVoid("a ticket of a fenced quota", Redeem{Name: "late", ID: q.First + 1})
	if state := r.StateOf(q.First + 1); state != coflow.Forgotten || r.slots != 0 {
		t.Errorf("agents would be told that a fenced ticket is %v, and %d slots are held", state, r.slots)
	}
}

func TestAQuotaEndsWithItsTokenHostOrTenant(t *testing.T) {
	token := TokenHash{1, 0}
	for name, change := range map[string]Configure{
		"token": {Revoked: &[]Expiry{{Token: token}}}, "host": {RemoveHosts: []coflow.Host{0}}, "tenant": {RemoveTenants: []coflow.Tenant{0}},
	} {
		r := newCluster(t, Limits{}, 2, 1, 1)
		q, bystander := delegate(t, r, Quota{Slots: 4, Token: token}), delegate(t, r, Quota{Tenant: 1, Home: 1, Slots: 5})
		change.Revision = r.Setup().Revision
		apply(t, r, 0, change)
		apply(t, r, 0, Delegate{Quota: q}) // a late copy
		if r.Expects(q.First) || !r.Expects(bystander.First) || r.slots != 5 {
			t.Errorf("without its %s, the quotas are %+v", name, r.quotas)
		}
	}
}

func TestAnAdoptedCoflowGetsItsNameLaterEvenIfItHasEnded(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	q := delegate(t, r, Quota{Slots: 4})
	for id := q.First; id < q.First+2; id++ {
		if got := apply(t, r, 0, Redeem{ID: id}); got.Name != fmt.Sprint("ticket-", id) || got.State != coflow.Active {
			t.Fatalf("it was adopted as %+v", got)
		}
	}
	apply(t, r, 0, Cancel{Coflow: q.First + 1})
	earlier := r.Snapshot()
	want := earlier.Encode()
	for i, name := range []string{"running", "ended"} {
		apply(t, r, 0, Redeem{ID: q.First + coflow.ID(i), Name: name})
		if got, _ := r.Named(0, name); got.ID != q.First+coflow.ID(i) {
			t.Errorf("%s names %+v", name, got)
		}
	}
	if _, err := Restore(r.Snapshot().Encode()); err != nil || countNames(r.tenants[0]) != 2 || !bytes.Equal(earlier.Encode(), want) {
		t.Errorf("the renaming has left %d names, or changed a snapshot: %v", countNames(r.tenants[0]), err)
	}
}

// M3.
func TestAnAdoptedCoflowGetsAllOfItsRegistration(t *testing.T) {
	var outcomes [2][]any
	for adopted := range outcomes {
		r := newCluster(t, Limits{}, 3, 1)
		apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Newest})
		r.tenants[0].jobs.put(pastRuns{0, keyOf("etl"), slices.Repeat([]coflow.Bytes{coflow.TB}, 3)})
		id := delegate(t, r, Quota{Slots: 4}).First
		if adopted == 1 {
			apply(t, r, 0, Redeem{ID: id, Arrival: 1, Service: 1000})
		}
		got := apply(t, r, 0, Redeem{ID: id, Arrival: 1, Service: 1000, Name: "etl/nightly/1", Job: "etl", Hosts: []coflow.Host{1, 2}, Idle: time.Hour})
		outcomes[adopted] = []any{got, observe(r).active[id], r.ledger.all(), r.ledger.rows, r.tenants[0].width, r.lists}
		if got.Expected == 0 {
			t.Errorf("nothing is expected of %+v", got)
		}
	}
	if !reflect.DeepEqual(outcomes[0], outcomes[1]) {
		t.Errorf("registered at once:\n%+v\nadopted first:\n%+v", outcomes[0], outcomes[1])
	}
}

func TestAnAdoptedCoflowIsSealedAsItsRegistrationWouldHaveBeen(t *testing.T) {
	seals := []coflow.Seal{{}, {Tunnels: true}, {Tunnels: true, Received: true}}
	for _, seal := range seals {
		var want coflow.Seal
		for i, names := range [][]string{{"job"}, {""}, {"", "job"}} { // A redemption with no name is an adoption.
			r := newDurable(t, Limits{}).Registry
			id := delegate(t, r, Quota{Home: 1, Slots: 4}).First + coflow.FirstEntranceID
			for _, name := range names {
				x := Redeem{ID: id, Name: name}
				if name != "" {
					x.Entrances, x.Caller = []coflow.Host{1}, 7
				}
				apply(t, r, 0, x)
			}
			apply(t, r, 0, Seal{Coflow: id, Seal: seal, Caller: 7})
			if got := r.live[id].live.seal; i == 0 {
				want = got
			} else if !reflect.DeepEqual(got, want) {
				t.Errorf("after the redemptions %q, the seal %+v became %+v, and not %+v", names, seal, got, want)
			}
		}
	}
}

func TestThePlannerLearnsWhichTicketsAreOlderThanTheirAdmission(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	apply(t, r, 0, Starts{{Incarnation: 1}})
	q := delegate(t, r, Quota{Slots: 4})
	apply(t, r, 0, Starts{{Incarnation: 2}})
	apply(t, r, 0, Starts{{Incarnation: 3}})
	for i, command := range []Command{Redeem{ID: q.First}, Redeem{ID: q.First + 1, Name: "a", Turnover: 2}, Register{Name: "b"}} {
		id := apply(t, r, 0, command).ID
		if got := observe(r).active[id].Turnover; int(got) != i+1 {
			t.Errorf("%+v has turnover %d", command, got)
		}
	}
}

func TestCoflowsAreListedAndDoubtedByAgeAndNotByID(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	q := delegate(t, r, Quota{Slots: 4})
	const now = 1 << 50
	first := apply(t, r, 0, Register{Name: "first", Arrival: now})
	apply(t, r, 0, Cancel{Coflow: first.ID})
	second := apply(t, r, 0, Redeem{Name: "second", ID: q.First, Arrival: now + 5})
	apply(t, r, 0, Register{Name: "third", Arrival: 1}) // The clock has been set back.
	var names []string
	for page := r.List(Query{Limit: 1}); len(page) > 0; page = r.List(Query{Limit: 1, Before: page[0].Cursor()}) {
		names = append(names, page[0].Name)
	}
	if closed := r.ClosedUpTo(); !slices.Equal(names, []string{"third", "second", "first"}) || closed < first.Arrival || closed >= second.Arrival {
		t.Errorf("the pages have %v, and coflows are closed up to %d", names, closed)
	}
}

func TestAnAdoptedCoflowKeepsItsEntrance(t *testing.T) {
	r := newCluster(t, Limits{}, 3, 1)
	q := delegate(t, r, Quota{Home: 1, Slots: 4})
	for id, want := range map[coflow.ID]bool{q.First: false, q.First + coflow.FirstEntranceID: true} {
		apply(t, r, 0, Redeem{ID: id})
		apply(t, r, 0, Seal{Coflow: id})
		if got := observe(r).sealed[id]; got.Tunnels != want {
			t.Errorf("the planner is told %+v, want tunnels: %v", got, want)
		}
	}
}

// Its home would otherwise go on giving out tickets for which no caller's own word counts.
func TestAQuotaFromABackupIsRecalled(t *testing.T) {
	r := newCluster(t, Limits{}, 3, 1)
	old := delegate(t, r, Quota{Slots: 8})
	r.revive()
	if !r.News(0, old.Tenant, old.First).Recalled {
		t.Error("the backup's quota is still in use")
	}
	if next := delegate(t, r, Quota{Slots: 8}); r.News(0, next.Tenant, next.First).Recalled {
		t.Error("a quota from after the restore is recalled")
	}
}

// VB8
func TestAQuotaFromABackupSoonGivesWayToAQueuedCoflow(t *testing.T) {
	r := newCluster(t, Limits{TenantActive: 16}, 1, 1, 1)
	stale, bystander := delegate(t, r, Quota{Slots: 4}), delegate(t, r, Quota{Tenant: 1, Slots: 4})
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Era: 1})
	for i := range 16 {
		apply(t, r, 0, Register{Name: fmt.Sprint("c", i)})
	}
	ages := QuotaAges{}
	if len(ages.Overdue(r, 0))+len(ages.Overdue(r, revivedPatience-1)) > 0 || r.CountsOf(0).Queued != 4 {
		t.Fatalf("its home has had no time to redeem its tickets, and the tenant has %+v", r.CountsOf(0))
	}
	for _, fence := range ages.Overdue(r, revivedPatience) {
		apply(t, r, 0, fence)
	}
	if r.CountsOf(0).Active != 16 || r.Expects(stale.First) || !r.Expects(bystander.First) {
		t.Errorf("the tenant has %+v, and the quotas are %+v", r.CountsOf(0), r.quotas)
	}
}

type setupWatcher struct {
	Observer
	cluster plan.Cluster
}

func (w *setupWatcher) Configure(c plan.Cluster) { w.cluster = c }

// GA10
func TestARevocationHasHostsAskAboutTheTicketsThatItVoids(t *testing.T) {
	r, token := newCluster(t, Limits{}, 1, 1), TokenHash{1, 0}
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Newest})
	q := delegate(t, r, Quota{Slots: 4, Token: token})
	signedAt := r.News(coflow.Arrival(0).Add(time.Hour), 0, q.First).Clock
	watcher := &setupWatcher{Observer: r.observer}
	r.observer = watcher
	apply(t, r, time.Hour, Configure{Revision: r.Setup().Revision, Revoked: &[]Expiry{{Token: token}}})
	if watcher.cluster.ClosedUpTo < signedAt || r.ClosedUpTo() < signedAt {
		t.Errorf("a ticket of %d is void. This leader doubts up to %d, and the next up to %d", signedAt, watcher.cluster.ClosedUpTo, r.ClosedUpTo())
	}
}

// OC11
func TestAJWTsQuotaEndsWithItsIssuerOrRule(t *testing.T) {
	theirs, own := Rule{Claim: "sub", Value: "b", As: Caller{Tenant: 1}}, Rule{Claim: "sub", Value: "a"}
	issuer := func(audience string, rules ...Rule) []Issuer {
		return []Issuer{{Name: "sso", URL: "https://sso.example", Audience: audience, Rules: rules}}
	}
	for name, c := range map[string]struct {
		next             []Issuer
		kept, othersKept bool
	}{
		"no issuer":        {[]Issuer{}, false, false},
		"another audience": {issuer("y", theirs, own), false, false},
		"no rule":          {issuer("x", theirs), false, true},
		"a further rule":   {issuer("x", theirs, own, Rule{Claim: "sub", Value: "c"}), true, true},
	} {
		r := newCluster(t, Limits{}, 1, 1, 1)
		apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Newest, Issuers: new(issuer("x", theirs, own))})
		jwts, others := delegate(t, r, Quota{Slots: 4, Token: TokenHash{9}}), delegate(t, r, Quota{Tenant: 1, Slots: 4, Token: TokenHash{8}})
		tokens := delegate(t, r, Quota{Slots: 4, Token: TokenHash{1, 0}})
		apply(t, r, 0, Configure{Revision: r.Setup().Revision, Issuers: &c.next})
		if r.Expects(jwts.First) != c.kept || r.Expects(others.First) != c.othersKept || !r.Expects(tokens.First) {
			t.Errorf("with %s, the quotas are %+v", name, r.quotas)
		}
	}
}

// GA9
func TestTheNextLeaderHasHostsAskAboutACompleteCoflow(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Protocol: compat.Newest})
	c := apply(t, r, time.Hour, Register{Name: "c", Arrival: 1000})
	r.end(time.Hour, r.live[c.ID], plan.Ending{Coflow: c.ID, State: coflow.Complete})
	if c.Arrival <= coflow.Arrival(c.ID) || r.ClosedUpTo() < c.Arrival {
		t.Errorf("it arrived at %d, and hosts would ask up to %d", c.Arrival, r.ClosedUpTo())
	}
}
