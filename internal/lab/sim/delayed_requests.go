package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

const (
	// clientTimeout is how long the real client waits for an answer before it repeats its request elsewhere.
	clientTimeout = 2 * time.Second
	// TCP backs off while a path is cut, so it delivers what was held up as much as this long after the heal.
	retransmission = 3 * time.Second

	// A tenant with room for two coflows registers one in every tryPeriod, and keeps each for tryHeld. So most tries are refused.
	tryPeriod = 300 * time.Millisecond
	tryHeld   = 1500 * time.Millisecond
	maxTries  = 200
)

// delays are the requests that the network holds up, as TCP does with what is sent into a cut.
type delays struct {
	delaying int // faults in force
	held     []func()
	tries    int
}

// registerWithRetries returns the attempts at one registration, which go on as the client's core says until an answer is final.
func (c *control) registerWithRetries(r registry.Register) attempt {
	attempts := coflow.Attempts{Next: coflow.FirstGeneration}
	var try attempt
	try = func(answer func(registry.Coflow, error)) {
		r.Generation = attempts.Next
		c.send(record.Register, c.registration(r), func(got registry.Coflow, err error) {
			stale, isStale := errors.AsType[*registry.Stale](err)
			switch {
			case errors.Is(err, errLost):
				attempts.Lost()
				answer(got, err)
			case isStale:
				attempts.Stale(stale.Current)
				try(answer)
			case attempts.Answered():
				answer(got, err)
			default:
				try(answer)
			}
		})
	}
	return try
}

// delayRequests starts to hold up some of the clients' writes, and returns what ends that and delivers them.
func (c *control) delayRequests() (undo func()) {
	c.delaying++
	c.keepTrying()
	return func() {
		c.delaying--
		for _, deliver := range c.held {
			c.after(c.between(0, retransmission), func() { c.whenLed(deliver) })
		}
		c.held = nil
	}
}

// holdBack keeps a request for later, and lets its caller give up on it.
func (c *control) holdBack(do request, answer func(registry.Coflow, error)) {
	c.held = append(c.held, func() { do(c.leader, func(registry.Coflow, error) {}) })
	c.after(clientTimeout, func() { answer(registry.Coflow{}, errLost) })
}

func (w *world) limitedTenant() registry.Tenant {
	return registry.Tenant{ID: coflow.Tenant(len(w.Workload.Tenants)), Name: fault.LimitedTenant, Weight: 1, MaxActive: 1, MaxQueued: 1}
}

func (c *control) keepTrying() {
	if c.delaying == 0 || c.tries == maxTries {
		return
	}
	c.tries++
	tenant := c.limitedTenant()
	r := registry.Register{Tenant: tenant.ID, Name: fmt.Sprint("try-", c.tries)}
	c.tryRegister(record.Call{Op: record.Register, Tenant: tenant.Name, Name: r.Name, Start: c.now}, r, c.registerWithRetries(r))
	c.after(tryPeriod, c.keepTrying)
}

// tryRegister is the client's TryRegister: it takes a refusal for an answer, and is recorded as its caller sees it.
func (c *control) tryRegister(call record.Call, r registry.Register, try attempt) {
	try(func(got registry.Coflow, err error) {
		if errors.Is(err, errLost) {
			c.whenLed(func() { c.tryRegister(call, r, try) })
			return
		}
		c.log(call, got, err)
		if err != nil {
			c.findLater(call, r)
			return
		}
		c.after(tryHeld, func() {
			cancel := registry.Cancel{By: registry.Caller{Admin: true}, Coflow: got.ID, Reason: "a probe"}
			c.call(record.Call{Op: record.Cancel, Coflow: got.ID}, propose(cancel), nil)
		})
	})
}

// findLater looks a refused registration up by its name, once every copy of it has arrived.
func (c *control) findLater(refused record.Call, r registry.Register) {
	if c.delaying > 0 {
		c.after(time.Second, func() { c.findLater(refused, r) })
		return
	}
	c.after(2*retransmission, func() {
		c.call(record.Call{Op: record.Get, Tenant: refused.Tenant, Name: r.Name}, func(_ *leader, answer func(registry.Coflow, error)) {
			if found, exists := c.registry.Named(r.Tenant, r.Name); exists {
				answer(found, nil)
			} else {
				answer(found, registry.ErrNotFound)
			}
		}, nil)
	})
}
