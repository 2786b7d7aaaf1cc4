package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Each tenant's drivers run on one host, whose agent is the home of their coflows. A home's core runs on the jobs' node,
// since a call within a host takes no time here. It shares its agent's faults.
// A job outlives its driver's host, so that it can always be judged.

// homePatience is how long the real client leaves a redemption to the home, before it asks the leader itself.
const homePatience = time.Second

// A tenantHome is one incarnation of an agent, as the home of one tenant.
type tenantHome struct {
	tenant  coflow.Tenant
	host    coflow.Host
	account home.Account
}

// arrival is the leaders' clock. Like a real one, it is far above all IDs.
func (c *control) arrival() coflow.Arrival { return coflow.Arrival(1 << 50).Add(c.now) }

// homeOf finds or starts a tenant's home. It returns nil while that agent is down.
func (c *control) homeOf(tenant coflow.Tenant) *tenantHome {
	host := c.Workload.Driver(int(tenant))
	if c.isDown(host) {
		return nil
	}
	if c.homes[tenant] == nil {
		c.homes[tenant] = &tenantHome{tenant: tenant, host: host}
		c.homes[tenant].account.Use(c.now)
		c.ask(c.homes[tenant])
	}
	return c.homes[tenant]
}

// greetHomes does what a driver does as it starts, ahead of its first shuffle.
func (c *control) greetHomes() {
	for tenant := range c.homes {
		c.homeOf(coflow.Tenant(tenant))
	}
}

// admitAtHome gives a run a provisional ticket, and reports whether its home could do that.
func (c *control) admitAtHome(r *run, reg registry.Register) bool {
	r.home = c.homeOf(reg.Tenant)
	if r.home == nil {
		return false
	}
	r.young = r.home.account.Admit(c.now, home.Registration{Width: len(reg.Hosts), IsEntrance: len(reg.Entrances) > 0})
	if r.young == nil {
		return false
	}
	ticket, _ := r.young.Ticket()
	reg.ID, reg.Arrival, reg.Turnover = ticket.Coflow, ticket.Arrival, plan.Turnover(ticket.Turnover)
	call := c.registerCall(reg)
	provisional := call // It acknowledges nothing, and may take effect at any later time.
	provisional.Start, provisional.End, provisional.Result, provisional.Reason = c.now, c.now, record.Errored, "provisional"
	c.history.AddCall(provisional)
	r.provisional = true
	c.viaHome(r, func() {
		c.call(call, redemption(registry.Redeem(reg)), func(got registry.Coflow, err error) { c.redeemed(r, got, err) })
	})
	c.launchRun(r, ticket)
	return true
}

// viaHome makes a call that a run leaves to its home, or makes itself if that is cut off from the leader.
func (c *control) viaHome(r *run, call func()) {
	if c.hosts[r.home.host].muted > 0 {
		c.after(homePatience, call)
	} else {
		call()
	}
}

func (c *control) redeemed(r *run, got registry.Coflow, err error) {
	r.provisional = false
	r.young.Settle(c.now, c.registry.News(c.arrival(), r.home.tenant, r.id))
	if err != nil || got.ID != r.id {
		c.conclude(r, registry.Coflow{}, err)
		return
	}
	r.job.outcome.Coflow = r.id
	if r.sealedTooSoon {
		c.sendSeal(r)
	}
	c.awaitEnd(r)
}

// redemption is what the leader does with a provisional ticket. As a real one does, a new leader hears the hosts before it
// registers a late ticket, so that its first answer has the count.
func redemption(x registry.Redeem) request {
	const lateAfter, failoverBacklog = 500 * time.Millisecond, time.Second
	return func(l *leader, answer func(registry.Coflow, error)) {
		switch c := l.c; {
		case c.latest != l:
			answer(registry.Coflow{}, errLost)
		case c.arrival() >= x.Arrival.Add(lateAfter) && c.now < l.began+failoverBacklog && !l.planner.HasHeardAll():
			c.after(plan.CheckpointPeriod, func() { redemption(x)(l, answer) })
		default:
			x.Service = l.planner.EarlyService(x.ID)
			l.propose(x, answer)
		}
	}
}

// loseHomes follows the death of a host's agent.
func (c *control) loseHomes(host coflow.Host) {
	for tenant, h := range c.homes {
		if h != nil && h.host == host {
			c.homes[tenant] = nil
		}
	}
}

// ask puts a home's questions to the leader, one after the other, for as long as its agent lives.
func (c *control) ask(h *tenantHome) {
	again := func() { c.ask(h) }
	if c.homes[h.tenant] != h {
		return
	} else if c.isDown(h.host) || c.hosts[h.host].muted > 0 {
		c.after(watchPeriod, again)
		return
	}
	question := h.account.Question(c.now)
	command := registry.Delegate{Quota: registry.Quota{Tenant: h.tenant, Home: h.host, Slots: question.Slots}, Release: question.Release}
	c.questions++
	binary.BigEndian.PutUint64(command.Key[:], c.questions)
	var try func()
	answered := func(_ registry.Coflow, err error) {
		if errors.Is(err, errLost) {
			c.after(c.hop, func() { c.whenLed(try) })
			return
		}
		var given *home.Quota
		quota, isGiven := c.registry.QuotaOf(command.Quota)
		if isGiven {
			given = &home.Quota{Template: c.registry.Setup().Template(quota), Slots: quota.Slots, Lifetime: coflow.QuotaLifetime}
		}
		news := c.registry.News(c.arrival(), h.tenant, cmp.Or(quota.First, question.Held))
		c.after(c.hop, func() {
			h.account.Answer(c.now, question, given, news)
			c.after(h.account.Pause(c.now), again)
		})
	}
	try = func() {
		c.send(record.Register, func(l *leader, answer func(registry.Coflow, error)) {
			if c.registry.SlotsFor(command.Quota) > 0 || len(command.Release) > 0 {
				l.propose(command, answer)
			} else {
				c.awaitTurnover(question, c.now+question.Wait, answer)
			}
		}, answered)
	}
	try()
}

// awaitTurnover holds a question until an agent's start has been recorded, or its time is up.
func (c *control) awaitTurnover(q home.Question, until coflow.Time, answer func(registry.Coflow, error)) {
	held := &proposal{answer: answer}
	release := func() { held.settle(registry.Coflow{}, nil) }
	if c.registry.News(0, 0, 0).Turnover != q.Turnover {
		until = c.now
	}
	c.agenda.add(until, release)
	c.awaitingStart[q.Held] = release
}

// takeOver adopts the tickets that nobody has redeemed, and fences the quotas that nobody has released.
func (l *leader) takeOver(ages registry.QuotaAges) {
	c := l.c
	for _, id := range l.planner.Orphans() {
		if tenant, unredeemed := c.registry.Unredeemed(id); unredeemed {
			redemption(registry.Redeem{ID: id, Tenant: tenant, Arrival: c.arrival()})(l, func(registry.Coflow, error) {})
		}
	}
	for _, fence := range ages.Overdue(c.registry, c.now) {
		l.propose(fence, nil)
	}
}
