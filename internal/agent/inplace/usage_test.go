package inplace_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// U12. No leader hears of the bytes before the agent that has counted them is killed.
func TestUsageSurvivesAKilledAgent(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	endOutage := b.inject(fault.KillCoordinators, 0)
	p := b.connect(0, 1)
	b.transfer(p.client, p.server, 2*coflow.MB)
	time.Sleep(3 * time.Second) // No event shows that the agent has saved them.
	b.inject(fault.KillAgent, 1)()
	endOutage()
	b.check(b.AwaitLeases(b.ctx))
	b.expectUsage(2*coflow.MB, time.Minute)
}

func TestUsageHasWhatMovedWhileAnAgentWasDown(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U12", Symptom: "the ledger has", Parallel: true}) {
		return
	}
	b := newTestbed(t, intercepting(2))
	restart := b.inject(fault.KillAgent, 1)
	p := b.connect(0, 1)
	b.transfer(p.client, p.server, 100*coflow.KB)
	p.close()
	restart()
	b.check(b.AwaitLeases(b.ctx))
	b.expectUsage(100*coflow.KB, 6*time.Second)
}

// expectUsage allows for the few bytes that pass before a connection is taken up.
func (b *testbed) expectUsage(moved coflow.Bytes, patience time.Duration) {
	var charged coflow.Bytes
	least := moved * 9 / 10
	for until := time.Now().Add(patience); charged < least && time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		answer, _ := b.Admin.Insight().GetUsage(b.ctx, &apiv1.GetUsageRequest{})
		charged = 0
		for _, row := range answer.GetRows() {
			charged += coflow.Bytes(row.Bytes)
		}
	}
	if charged < least || charged > moved {
		b.Errorf("%d bytes have moved, and the ledger has %d", moved, charged)
	}
}
