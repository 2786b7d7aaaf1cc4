package external_test

import (
	"fmt"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A floor that has been lowered to this cap is far slower than a crowded machine.
const lowCap = 2 * coflow.Mbps

// killAgentUnderLowCap has the tenant etl wait at its cap until the agent is dead.
func (b *testbed) killAgentUnderLowCap() {
	b.apply(fmt.Sprintf("[tenants.etl]\ncap = '%s'", must(config.Rate(lowCap).MarshalText())), false)
	c := b.client(etl)
	b.await("the cap bound", func() bool {
		return b.together(1, func() error { return c.get(200 * coflow.KB) }) > lowCap.Time(150*coflow.KB)
	})
	from := c.downloaded.Load()
	defer b.repeat(1, func() error { return c.get(200 * coflow.KB) })()
	b.await("the connection was busy", func() bool { return c.downloaded.Load() > from+50e3 || b.Failed() })
	b.killAgent()
}

// expectOverLowCap fetches one object over a new connection.
func (b *testbed) expectOverLowCap(user int) {
	b.Helper()
	const size = 800 * coflow.KB
	if took := b.together(1, func() error { return b.client(user).get(size) }); took > lowCap.Time(size/2) {
		b.Errorf("the download kept to the cap: it took %v", took)
	}
}

func TestACapLowersNoOtherTenantsFloor(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "XF1", Symptom: "kept to the cap", Parallel: true}) {
		return
	}
	b := newTestbed(t, setup{})
	b.killAgentUnderLowCap()
	b.expectOverLowCap(bi)
}

func TestTheOffSwitchReachesADeadAgentsHostWithOnlyExternalConnections(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "XF2", Symptom: "kept to the cap", Parallel: true}) {
		return
	}
	b := newTestbed(t, setup{hasPeer: true})
	b.killAgentUnderLowCap()
	b.setMode(coflow.Observe)
	b.expectOverLowCap(etl) // The second that the switch may take is within the allowance.
}
