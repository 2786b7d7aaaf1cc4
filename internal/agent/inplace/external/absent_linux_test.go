package external_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A floor that has been lowered to this cap is far slower than a crowded machine.
const lowCap = 2 * coflow.Mbps

// awaitLowCap returns a client of the tenant etl, once that is held to the cap.
func (b *testbed) awaitLowCap() *client {
	b.apply(fmt.Sprintf("[tenants.etl]\ncap = '%s'", must(config.Rate(lowCap).MarshalText())), false)
	c := b.client(etl)
	b.await("the cap bound", func() bool {
		return b.together(1, func() error { return c.get(200 * coflow.KB) }) > lowCap.Time(150*coflow.KB)
	})
	return c
}

// killAgentUnderLowCap has the tenant etl wait at its cap until the agent is dead.
func (b *testbed) killAgentUnderLowCap() {
	c := b.awaitLowCap()
	from := c.downloaded.Load()
	defer b.repeat(1, func() error { return c.get(200 * coflow.KB) })()
	b.await("the connection was busy", func() bool { return c.downloaded.Load() > from+50e3 || b.Failed() })
	b.killAgent()
}

const large = 800 * coflow.KB

// fetchLarge uses a new connection.
func (b *testbed) fetchLarge(user int) time.Duration {
	return b.together(1, func() error { return b.client(user).get(large) })
}

// XF1. No agent has seen the other tenant's user.
func TestACapLowersNoOtherTenantsFloor(t *testing.T) {
	b := newTestbed(t, setup{})
	b.killAgentUnderLowCap()
	b.await("a download was faster than the cap", func() bool { return b.fetchLarge(bi) <= lowCap.Time(large/2) })
}

func TestADeadAgentsHostKeepsItsCapAlsoForANewUser(t *testing.T) {
	const size = 200 * coflow.KB
	b := newTestbed(t, setup{})
	const ofDefaultTenant = bi + 1
	b.apply(fmt.Sprintf("[tenants.%s]\ncap = '%s'", cluster.DefaultTenant, must(config.Rate(lowCap).MarshalText())), false)
	b.killAgentUnderLowCap()
	for _, user := range []int{etl, ofDefaultTenant} {
		if took := b.together(1, func() error { return b.client(user).get(size) }); took < lowCap.Time(size/2) {
			b.Errorf("user %d took only %v", user, took)
		}
	}
}

func TestTheOffSwitchReachesADeadAgentsHostWithOnlyExternalConnections(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "XF2", Symptom: "kept to the cap", Parallel: true}) {
		return
	}
	b := newTestbed(t, setup{hasPeer: true})
	b.killAgentUnderLowCap()
	b.setMode(coflow.Observe)
	if took := b.fetchLarge(etl); took > lowCap.Time(large/2) { // The second that the switch may take is within the allowance.
		b.Errorf("the download kept to the cap: it took %v", took)
	}
}
