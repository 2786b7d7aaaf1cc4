package coordinator

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const longTerm = time.Hour

func TestALeaderForgetsNothingRightAfterALongOutage(t *testing.T) {
	m := newStateMachine(func() {}, func(err error) { t.Fatal(err) })
	for _, command := range []registry.Command{
		registry.Configure{Tenants: []registry.Tenant{{ID: 1, Name: "ads", Weight: 1}}},
		registry.Register{Tenant: 1, Name: "job"},
		registry.Cancel{By: registry.Caller{Tenant: 1}, Coflow: 1},
	} {
		if err := apply(m, registry.Encode(compat.Newest, wallTime(), command)).err; err != nil {
			t.Fatal(err)
		}
	}
	const outage = 10 * time.Minute
	wall, now := wallTime()+outage, clock.Now()+outage
	for _, led := range []time.Duration{0, 59 * time.Second, time.Minute} {
		if _, due := m.expiry(wall+led, now+led, led); due != (led == time.Minute) {
			t.Errorf("%v into the term, due is %v", led, due)
		}
	}
}

func TestAJumpOfTheClockExpiresNothing(t *testing.T) {
	m := newStateMachine(func() {}, func(err error) { t.Fatal(err) })
	for _, command := range []registry.Command{
		registry.Configure{Tenants: []registry.Tenant{{ID: 1, Name: "ads", Weight: 1}}},
		registry.Register{Tenant: 1, Name: "job"},
		registry.Cancel{By: registry.Caller{Tenant: 1}, Coflow: 1},
	} {
		if err := apply(m, registry.Encode(compat.Newest, wallTime(), command)).err; err != nil {
			t.Fatal(err)
		}
	}
	wall := wallTime()
	now := clock.Now()
	for _, step := range []struct {
		passed, wrongBy time.Duration
		due             bool
	}{
		{time.Minute, 0, false},
		{4 * time.Minute, time.Hour, false},
		{8 * time.Minute, time.Hour, false},
		{10 * time.Minute, time.Hour + time.Second, true},
	} {
		if _, due := m.expiry(wall+step.passed+step.wrongBy, now+step.passed, longTerm); due != step.due {
			t.Errorf("after %v, with a clock wrong by %v: due is %v", step.passed, step.wrongBy, due)
		}
	}
}

func TestAJumpOfTheClockDoesNotShortenTheLongerLimit(t *testing.T) {
	m := newStateMachine(func() {}, func(err error) { t.Fatal(err) })
	for _, command := range []registry.Command{
		registry.Configure{Tenants: []registry.Tenant{{ID: 1, Name: "ads", Weight: 1}}, Limits: &registry.Limits{TenantActive: 1, RetainFor: time.Hour}},
		registry.Register{Tenant: 1, Name: "ended"},
		registry.Cancel{By: registry.Caller{Tenant: 1}, Coflow: 1},
		registry.Register{Tenant: 1, Name: "active"},
		registry.Register{Tenant: 1, Name: "queued"},
	} {
		if err := apply(m, registry.Encode(compat.Newest, wallTime(), command)).err; err != nil {
			t.Fatal(err)
		}
	}
	wall := wallTime() + 24*time.Hour
	now := clock.Now()
	m.expiry(wall, now, longTerm)
	expire, due := m.expiry(wall+11*time.Minute, now+11*time.Minute, longTerm)
	apply(m, registry.Encode(compat.Newest, wall+11*time.Minute, expire))
	if ended, queued := m.stateOf(1), m.stateOf(3); !due || ended != coflow.Cancelled || queued != coflow.Failed {
		t.Errorf("11 minutes after the jump, due is %v, the ended coflow is %v and the queued one %v", due, ended, queued)
	}
}

// C114. A member that has just started finds a coflow which has queued for an hour, if its wall clock is right.
func TestARestartDoesNotLengthenTheQueuesLimit(t *testing.T) {
	if clock.Name() == 0 {
		t.Skip("this system's monotonic clock has no name")
	}
	for name, c := range map[string]struct {
		asked registry.Reading
		due   bool
	}{
		"its own clock agrees":      {registry.Reading{Clock: clock.Name(), At: clock.Now() - time.Hour}, true},
		"the wall clock has jumped": {readOwnClock(), false},
		"its machine has rebooted":  {registry.Reading{Clock: clock.Name() + 1, At: clock.Now() - time.Hour}, false},
	} {
		m := newStateMachine(func() {}, func(err error) { t.Fatal(err) })
		for _, command := range []registry.Command{
			registry.Configure{Tenants: []registry.Tenant{{ID: 1, Name: "ads", Weight: 1}}, Limits: &registry.Limits{TenantActive: 1}},
			registry.Register{Tenant: 1, Name: "active"},
			registry.Register{Tenant: 1, Name: "queued", Asked: []registry.Reading{c.asked}},
		} {
			if err := apply(m, registry.Encode(compat.Newest, wallTime()-time.Hour, command)).err; err != nil {
				t.Fatal(err)
			}
		}
		if _, due := m.expiry(wallTime(), clock.Now(), longTerm); due != c.due {
			t.Errorf("if %s, due is %v", name, due)
		}
	}
}
