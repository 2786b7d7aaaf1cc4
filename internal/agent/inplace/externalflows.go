package inplace

// Each of package external's accounts waits at the two gates as a flow of its source's inferred coflow, and is billed to that
// source. The accounts hold all that must outlive the agent.
//
// Invariant: each delivered byte is billed once. The book's commit names the new totals of the accounts that it has billed, so
// the next agent can finish what a kill has interrupted. The agent's lock guards all of it.

import (
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/external"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// externalPorts is the coflow.Source.Ports of all external connections, so that a long list splits no job into small coflows.
	externalPorts = coflow.ExternalPorts
	// An account is billed, and its owner looked up, this often.
	accountPeriod = 100 * time.Millisecond
	// An idle account leaves the gates after restAfter, and is retired after retireAfter.
	restAfter   = 2 * time.Second
	retireAfter = time.Minute
	// An account that has a queue also asks for what it has lately used in advanceTime. Its connections then widen their windows
	// without the agent for a while.
	advanceTime = time.Millisecond
	// leastSpare is how much credit an account may keep on a slow port. Closed connections leave it more, which has no rank.
	leastSpare = 32 * coflow.KB
	// lastingDebt is never forgiven. It is more than a capped account's new connections can run up before their first windows shrink.
	lastingDebt = 32 * coflow.KB
)

// An externalAccount is the Owner of an external.Account.
type externalAccount struct {
	*external.Account
	membership
	flows    [2]*host.External // by side, or nil while it rests
	advance  [2]coflow.Bytes
	granted  [2]coflow.Bytes // since the last review
	owed     [2]coflow.Bytes // at the last review
	activeAt coflow.Time
}

// An externalBill is an account's number, and its total as of a commit.
type externalBill [2]uint64

// externalFlows is nil while no address is listed.
type externalFlows struct {
	service    *Service
	kernel     *external.Kernel
	moving     []*externalAccount // These have flows.
	missed     chan struct{}      // A waiter has come that may have rung no bell.
	listeners  sync.WaitGroup
	reviewedAt coflow.Time
	capacity   coflow.Rate
	isUnheld   bool
}

func (x *externalFlows) follow(a *external.Account) *externalAccount {
	known, _ := a.Owner.(*externalAccount)
	if known == nil {
		known = &externalAccount{Account: a, activeAt: x.service.locked.Now()}
		known.membership, a.Owner = x.membershipOf(a), known
	}
	return known
}

func (x *externalFlows) membershipOf(a *external.Account) membership {
	s := x.service
	if a.Number == 0 {
		return s.membershipOf(owner{Tenant: s.node.InPlace.DefaultTenant, Application: "too many users"}, externalPorts)
	}
	return s.membershipOf(s.ownerOf(openerOfAccount(a)), externalPorts)
}

func openerOfAccount(a *external.Account) opener { return openerOf(a.InPod, a.Local, a.Cgroup, a.User) }

// collect comes before each step.
func (x *externalFlows) collect() {
	for _, a := range x.kernel.Collect() {
		x.wake(x.follow(a))
	}
	now := x.service.locked.Now()
	for _, a := range x.moving {
		for side, f := range a.flows {
			want, least := a.Queue(coflow.Side(side))
			if want > 0 {
				want += a.advance[side]
			}
			f.Want(now, want-a.Credit(coflow.Side(side)), least)
		}
	}
}

// wake brings an account to the gates.
func (x *externalFlows) wake(a *externalAccount) {
	s := x.service
	now, core := s.locked.Now(), s.locked.Core()
	a.activeAt = now
	if a.flows[coflow.Egress] != nil || s.locked.IsReleased(s.node.Self.Number) {
		return
	}
	ticket := a.Source.Ticket(a.Weight)
	core.Coflows.NameSource(now, ticket, a.Source, a.Urgency)
	for side := range a.flows {
		a.flows[side] = core.Externals.Open(now, ticket, coflow.Side(side))
	}
	x.moving = append(x.moving, a)
}

func (x *externalFlows) rest(a *externalAccount) {
	if a.flows[coflow.Egress] == nil {
		return
	}
	for side, f := range a.flows {
		x.service.locked.Core().Externals.Close(x.service.locked.Now(), f)
		a.flows[side] = nil
	}
	x.moving = slices.DeleteFunc(x.moving, func(other *externalAccount) bool { return other == a })
}

// deal follows each step, and returns what must be done once the agent's lock is released, or nil.
func (x *externalFlows) deal() (afterUnlock func()) {
	for _, a := range x.moving {
		for side, f := range a.flows {
			if n := f.TakeGrants(); n > 0 {
				a.Grant(coflow.Side(side), n)
				a.granted[side] += n
			}
		}
	}
	turns := x.kernel.Deal(nil, x.isUnheld)
	if len(turns) == 0 {
		return nil
	}
	if x.kernel.HasNews() {
		clock.Wake(x.missed)
	}
	return func() { x.kernel.Serve(turns) }
}

func (x *externalFlows) renewHeartbeat(unheld bool) {
	s := x.service
	_, x.capacity = s.locked.Core().Terms()
	x.isUnheld = unheld
	x.kernel.Heartbeat(s.renewedAt+heartbeat, x.capacity, s.floor)
}

// review bills each account, and finds those that have run up a debt or have gone idle.
func (x *externalFlows) review() {
	s, now := x.service, x.service.locked.Now()
	period := max(now-x.reviewedAt, accountPeriod)
	x.reviewedAt = now
	x.kernel.Search()
	x.kernel.BeginRound()
	for found := range x.kernel.Accounts() {
		a := x.follow(found)
		wasRetired, delivered := a.IsRetired(), a.Delivered()
		isActive := delivered > a.Billed() || a.HasQueue() || a.Credit(coflow.Egress) < 0 || a.Credit(coflow.Ingress) < 0
		if isActive {
			x.followOwner(a)
			x.wake(a)
		}
		x.bill(a, delivered)
		if !a.IsGuess {
			a.SetTenant(a.Source.Tenant)
		}
		a.ForgetCrowds()
		for side, granted := range a.granted {
			a.forgive(coflow.Side(side))
			a.advance[side], a.granted[side] = granted*coflow.Bytes(advanceTime)/coflow.Bytes(period), 0
			if want, _ := a.Queue(coflow.Side(side)); want == 0 {
				a.Grant(coflow.Side(side), min(max(leastSpare, 2*x.capacity.Over(advanceTime))-a.Credit(coflow.Side(side)), 0))
			}
		}
		switch idle := now - a.activeAt; {
		case wasRetired && !isActive:
			x.rest(a)
			x.kernel.Free(found)
		case idle >= retireAfter && !wasRetired:
			x.kernel.Retire(found)
		case idle >= restAfter:
			x.rest(a)
		}
		if s.locked.IsReleased(s.node.Self.Number) { // A drain waits for its flows to go, and it runs up no debt meanwhile.
			x.rest(a)
			a.Grant(coflow.Egress, -a.Credit(coflow.Egress))
			a.Grant(coflow.Ingress, -a.Credit(coflow.Ingress))
		}
	}
	s.commitBills()
}

// forgive ends a debt that the grants of a whole period have not paid. First windows and trickles pass ahead of their grants, and
// no connection has a turn until they are paid for.
func (a *externalAccount) forgive(side coflow.Side) {
	unpaid := min(-a.Credit(side), a.owed[side]-a.granted[side])
	a.Grant(side, max(unpaid-lastingDebt, 0))
	a.owed[side] = -a.Credit(side)
}

// followOwner takes an account's flows away if they are no longer its source's.
func (x *externalFlows) followOwner(a *externalAccount) {
	now := x.membershipOf(a.Account)
	if now.IsGuess && !a.IsGuess {
		now = a.membership
	}
	if f := a.flows[coflow.Egress]; now.Source != a.Source || now.Urgency != a.Urgency || f != nil && f.HasEnded() {
		x.rest(a)
	}
	a.membership = now
}

func (x *externalFlows) bill(a *externalAccount, delivered coflow.Bytes) {
	if b := &x.service.billing; delivered > a.Billed() {
		x.service.billFor(a.membership, openerOfAccount(a.Account), delivered-a.Billed())
		b.external, b.hasNewBills = append(b.external, externalBill{uint64(a.Number), uint64(delivered)}), true
		x.service.stats.ExternalBytes += delivered - a.Billed()
	}
}

// settleBills follows the commit that has named them, by this agent or an earlier one.
func (x *externalFlows) settleBills() {
	b := &x.service.billing
	for _, bill := range b.external {
		if a, total := x.kernel.Find(uint32(bill[0])), coflow.Bytes(bill[1]); a != nil && a.Billed() < total && total <= a.Delivered() {
			a.SetBilled(total)
		}
	}
	b.external = nil
}
