package coordinator

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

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
		if due := m.due(wall+step.passed+step.wrongBy, now+step.passed); due != step.due {
			t.Errorf("after %v, with a clock wrong by %v: due is %v", step.passed, step.wrongBy, due)
		}
	}
}
