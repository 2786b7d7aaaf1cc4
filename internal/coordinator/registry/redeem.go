package registry

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// Redeem registers the coflow of a provisional ticket, under the ticket's ID and whatever the limits say. If the name is
// another coflow's, it returns that one, and the ticket's own is cancelled as "void-ticket-ID".
//
// Without a Name it is a leader's adoption of a ticket that is in use and has not been redeemed. The coflow is then called
// "ticket-ID", until a redemption brings its name after all. Its ID tells whether it is for connections.
type Redeem Register

// Unredeemed returns whose provisional ticket may have an ID, if that has no coflow yet.
func (r *Registry) Unredeemed(id coflow.ID) (coflow.Tenant, bool) {
	if q := r.quotaWith(id); q != nil && !q.redeemed.Has(coflow.FlowID(id-q.First)) {
		return q.Tenant, true
	}
	return 0, false
}

// Expects reports whether a coflow is active or may have a provisional ticket, so that agents' reports of it are worth keeping.
func (r *Registry) Expects(id coflow.ID) bool {
	_, provisional := r.Unredeemed(id)
	return provisional || r.StateOf(id) == coflow.Active
}

// IsAdopted reports whether a coflow still has the name that its adoption gave it.
func IsAdopted(c Coflow) bool { return strings.HasPrefix(c.Name, fmt.Sprint("ticket-", c.ID)) }

// CheckRedeem returns what applying x would give, if that would change nothing.
func (r *Registry) CheckRedeem(x Redeem) (_ Coflow, changes bool, _ error) {
	if err := Register(x).Validate(); err != nil && x.Name != "" {
		return Coflow{}, false, err
	}
	if tenant, open := r.Unredeemed(x.ID); open && tenant == x.Tenant {
		return Coflow{}, true, nil
	}
	c := r.record(x.ID)
	if c == nil || c.Tenant != x.Tenant {
		return Coflow{}, false, fmt.Errorf("%w: the provisional ticket of coflow %d has been used or has expired: register again, and repeat its flows", ErrConflict, x.ID)
	}
	if x.Name == "" || IsAdopted(c.Coflow) && x.Name != c.Name {
		return c.Coflow, x.Name != "", nil
	}
	if named, exists := r.Named(x.Tenant, x.Name); exists {
		return named, false, nil
	}
	return Coflow{}, false, fmt.Errorf("%w: the provisional ticket of coflow %d has been redeemed as %q", ErrConflict, x.ID, c.Name)
}

func (x Redeem) apply(r *Registry, now coflow.Time) (Coflow, error) {
	if found, changes, err := r.CheckRedeem(x); !changes {
		return found, err
	}
	a, reg := r.tenants[x.Tenant], Register(x)
	namesake := a.named(x.Name)
	if namesake != nil {
		reg.Name = a.unusedName(fmt.Sprint("void-ticket-", x.ID))
	} else if x.Name == "" {
		reg.Name = a.unusedName(fmt.Sprint("ticket-", x.ID))
	}
	c := r.record(x.ID)
	if c != nil {
		whole := r.setup.Protocol() >= compat.Committed
		if whole {
			r.recharge(now, c, reg.Name)
			r.takeTerms(a, c, reg)
		}
		r.rename(a, c, reg)
		if c.live != nil && (whole || x.Turnover > c.Turnover) {
			c.Turnover = max(c.Turnover, min(x.Turnover, r.turnover))
			r.announce(c, false)
		}
	} else {
		q := r.quotaWith(x.ID)
		q.redeemed.Add(coflow.FlowID(x.ID - q.First))
		reg.Continues = "" // The ticket says that nothing is inherited.
		if x.Name == "" {
			reg.Caller = adoptedCaller
		}
		if x.ID-q.First >= coflow.FirstEntranceID && len(reg.Entrances) == 0 && (x.Name == "" || !r.hasOlderEndings()) {
			reg.Entrances = r.adoptedEntrances(q.Home)
		}
		c = r.add(now, a, reg)
		c.live.revived = q.revived
		r.admit(now, a, c, min(max(x.Turnover, q.turnover), r.turnover))
		r.countLists(c, +1)
	}
	if namesake == nil {
		return c.Coflow, nil
	}
	reason := fmt.Sprintf("its provisional ticket is void: its name belongs to coflow %d", namesake.ID)
	_, err := Cancel{By: Caller{Tenant: x.Tenant}, Coflow: x.ID, Reason: reason}.apply(r, now)
	return namesake.Coflow, err
}

func (a *tenantState) unusedName(name string) string {
	for a.named(name) != nil {
		name += "+"
	}
	return name
}

// takeTerms gives an adopted coflow the hosts and the idle time-out of its registration, and the size expected of its job.
func (r *Registry) takeTerms(a *tenantState, c *record, reg Register) {
	hosts := reg.hostSet()
	if c.State.Ended() {
		c.Width = uint32(len(hosts))
		return
	}
	r.countLists(c, -1)
	r.countActive(a, c, -1)
	c.live.hosts, c.live.idle = hosts, reg.Idle
	c.Width, c.Expected = uint32(len(hosts)), a.jobs.expect(reg.Job)
	r.countActive(a, c, +1)
	r.countLists(c, +1)
}

// rename gives an adopted coflow the name, the caller and the entrances of its registration.
func (r *Registry) rename(a *tenantState, c *record, reg Register) {
	delete(a.unfinished, c.Name)
	was := c.Coflow
	c.Name, c.Job, c.Urgency, c.charged = reg.Name, reg.Job, cmp.Or(c.Urgency, reg.Urgency), nil
	if c.State.Ended() {
		r.amendEnded(c.ID, func(record) record { return *c })
		r.chronicle(was, c.Coflow, r.IsSettled(c.ID))
		return
	}
	a.unfinished[c.Name] = c
	r.countLists(c, -1)
	if !c.Sealed {
		c.entrances = without(c.entrances, []coflow.Host{anyHost}) // An older adoption had to assume that.
	}
	c.live.callers = c.live.callers.identify(reg.Caller)
	r.countLists(c, +1)
	if !c.Sealed { // A seal has fixed the callers.
		r.addCaller(c, reg)
	}
}
