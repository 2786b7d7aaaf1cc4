package coordinator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// redemptionPatience is how long a call about a provisional coflow waits for its registration. By then the leader has
// adopted the ticket, if that is in use.
const redemptionPatience = plan.AdoptAfter + 2*time.Second

// redeem registers the coflow of a provisional ticket.
func (c call) redeem(request *apiv1.RegisterRequest, done reply) {
	setup := c.term.Setup()
	tenant, err := c.tenant(setup, request.Tenant)
	claims, bad := c.term.node.Trust.CheckHomesTicket(request.ProvisionalTicket, request.KeyProof) // Its quota's end comes long before its own.
	switch {
	case err != nil:
	case bad != nil:
		err = invalid("provisional ticket: %v", bad)
	case claims.Life != setup.Life():
		err = invalid("provisional ticket: it belongs to another life of the cluster: register again, and repeat its flows")
	case claims.Tenant != tenant || claims.Branch != setup.Forks.OfTenant(tenant):
		err = invalid("provisional ticket: it is another tenant's")
	}
	hosts, _ := hostsNamed(setup, request.Hosts) // The ticket holds even if one of the stated hosts has left since.
	entrances, unknown := hostsNamed(setup, request.Entrances)
	urgency, unknownUrgency := parseUrgency(request.Urgency)
	reg := registry.Register{
		ID: claims.Coflow, Tenant: tenant, Name: request.Name, Hosts: hosts, Idle: request.IdleTimeout.AsDuration(), Entrances: entrances,
		Caller: request.Caller, Turnover: plan.Turnover(claims.Turnover), Arrival: claims.Arrival, Job: request.Job, Urgency: urgency,
	}
	if err := cmp.Or(err, unknown, unknownUrgency, reg.Validate()); err != nil {
		done(registry.Coflow{}, err)
		return
	}
	look := func(r *registry.Registry) (registry.Coflow, registry.Command, error) {
		if found, changes, err := r.CheckRedeem(registry.Redeem(reg)); !changes {
			if _, unknown := r.Get(c.by, reg.ID); err != nil && unknown != nil {
				c.term.monitoring.spent.nameForgotten(reg)
			}
			return found, nil, err
		}
		return registry.Coflow{}, registry.Redeem(reg), nil
	}
	if claims.Arrival < c.term.firstArrival {
		c.term.doubt(reg.ID)
	}
	if now := arrivalNow(); now < claims.Arrival.Add(lateAfter) && claims.Arrival < now.Add(lateAfter) {
		c.readOrWrite(done, look)
		return
	}
	proceed := func(service coflow.Bytes) {
		reg.Service = service
		c.readOrWrite(done, look)
	}
	c.term.lateTickets.add(lateTicket{reg.ID, proceed}, c.term.askOfLateTickets)
}

// redeemedByHome is like registered, but signs no ticket if the home's own says as much.
func (c call) redeemedByHome(ticket string, found registry.Coflow, err error) (*apiv1.RegisterResponse, error) {
	own, _ := trust.ReadTicket(ticket) // A bad one names no coflow.
	if err != nil || found.State != coflow.Active || own.Coflow != found.ID || own.Turnover != uint32(found.Turnover) {
		return c.registered(found, err)
	}
	shown, _ := c.term.show(found, nil)
	shown.Ticket = ticket
	return &apiv1.RegisterResponse{Coflow: shown, News: c.newsOf(found)}, nil
}

// submitRedemption lets the coflow's seal follow at once, so that the two share a commit.
func (c call) submitRedemption(x registry.Redeem, done reply) {
	t, submitted := c.term, make(chan struct{})
	t.redeeming.Store(x.ID, submitted)
	c.submit(x, func(found registry.Coflow, err error) {
		t.redeeming.Delete(x.ID)
		done(found, err)
	})
	close(submitted)
	t.waiters.wake([]registry.Coflow{{ID: x.ID, State: proposed}})
}

// isRedeeming reports whether a coflow's redemption has been submitted, and not yet applied.
func (t *term) isRedeeming(id coflow.ID) bool {
	submitted, pending := t.redeeming.Load(id)
	if pending {
		<-submitted.(chan struct{})
	}
	return pending
}

// redeemed returns a method that starts by afterRedemption.
func redeemed[Request any, P interface {
	*Request
	GetId() uint64
}](start method[Request]) method[Request] {
	return func(c call, request *Request, done reply) func() {
		return c.afterRedemption(coflow.ID(P(request).GetId()), false, done, func() func() { return start(c, request, done) })
	}
}

// afterRedemption starts a call about a coflow. A job's call can overtake the registration that its home makes, and then
// waits for that. A seal waits only until it is on its way into the log.
func (c call) afterRedemption(id coflow.ID, isSeal bool, done reply, start func() (abandon func())) (abandon func()) {
	abandoned, abandon := context.WithCancel(context.Background())
	var awaits bool
	c.term.state.consult(func(r *registry.Registry) (_ registry.Coflow, _ registry.Command, _ error) {
		awaits = c.awaitsRedemptionIn(r, id)
		return
	}, func(registry.Coflow, registry.Command, error) {
		if awaits && !(isSeal && c.term.isRedeeming(id)) {
			c.awaitRedemption(abandoned, id, isSeal, done, start)
		} else {
			abandonWith(abandoned, start())
		}
	})
	return abandon
}

// abandonWith is for a step of a call that has started after the call returned. Its abandon may be nil.
func abandonWith(abandoned context.Context, abandon func()) {
	if abandon != nil {
		context.AfterFunc(abandoned, abandon)
	}
}

func (c call) awaitRedemption(abandoned context.Context, id coflow.ID, isSeal bool, done reply, start func() (abandon func())) {
	t := c.term
	leave, entered := t.api.callers.enter(activity{waiting, c.by}, c.maxWaits())
	if !entered {
		done(registry.Coflow{}, errTooManyWaits)
		return
	}
	w := &waiter{coflow: id, untilAdmitted: true, untilProposed: isSeal, maxDelay: redemptionPatience}
	w.done = func(registry.Coflow, error) {
		go func() {
			leave()
			next := start
			if !isSeal && abandoned.Err() == nil && t.ctx.Err() == nil && t.isRedeeming(id) { // The intake holds it back.
				next = func() func() { return c.afterRedemption(id, isSeal, done, start) }
			}
			abandonWith(abandoned, next())
		}()
	}
	err := errRedeemed
	t.state.read(func(r *registry.Registry) {
		if _, still := r.Unredeemed(id); still {
			err = t.waiters.add(w)
		}
	})
	if err != nil {
		w.done(registry.Coflow{}, err)
	}
}

var errRedeemed = errors.New("the ticket has just been redeemed")

// awaitsRedemption reports whether the caller may have a provisional ticket with an ID that has no coflow yet.
func (c call) awaitsRedemption(id coflow.ID) (awaits bool) {
	c.term.state.read(func(r *registry.Registry) { awaits = c.awaitsRedemptionIn(r, id) })
	return awaits
}

func (c call) awaitsRedemptionIn(r *registry.Registry, id coflow.ID) bool {
	tenant, unredeemed := r.Unredeemed(id)
	return unredeemed && c.by.Owns(tenant)
}

// adoptTickets registers the coflows whose flows are running, and whose homes and jobs have not been heard.
func (t *term) adoptTickets() {
	var adoptions []registry.Redeem
	t.withPlanner(func(p *plan.Planner, _ coflow.Time) {
		for _, id := range p.Orphans() {
			if id <= t.reserve.Above { // Its quota is from before the term.
				t.doubt(id)
			}
			adoptions = append(adoptions, registry.Redeem{ID: id, Arrival: arrivalNow(), Service: p.EarlyService(id)})
		}
	})
	for _, x := range adoptions {
		var unredeemed bool
		t.state.read(func(r *registry.Registry) { x.Tenant, unredeemed = r.Unredeemed(x.ID) })
		if unredeemed && !t.isRedeeming(x.ID) {
			call{term: t}.submitRedemption(x, func(registry.Coflow, error) {})
		}
	}
}
