package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// sealOfTheRetry names attempt 1 of its only flow.
var sealOfTheRetry = coflow.Seal{Flows: coflow.FirstFlows(1), Attempts: coflow.NamedAttempts{{Flow: 0, Number: 1}}}

// sealOfAttempt names flows 0 and 1, and one attempt of flow 0.
func sealOfAttempt(number uint32) coflow.Seal {
	return coflow.Seal{Flows: coflow.FirstFlows(2), Attempts: coflow.NamedAttempts{{Flow: 0, Number: number}}}
}

// The leader hears nothing of the retry until it is delivered, as when its hosts are cut off.
func TestACoflowWaitsForTheAttemptThatItsSealNames(t *testing.T) {
	for name, number := range map[string]uint32{"that one": 2, "a later one": 3} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.report(1, ack(0, 1))
			l.report(1, ack(1, 1))
			l.Seal(l.now, 1, sealOfAttempt(2))
			l.beat(20*time.Second, 0, 1)
			l.want(coflow.Active, "")
			l.report(1, attempt(0, 1, wire.Delivered, 1))
			l.report(1, attempt(1, 2, wire.Delivered, 1))
			l.beat(20*time.Second, 0, 1)
			l.want(coflow.Active, "")
			l.report(2, attempt(0, number, wire.Delivered, 2))
			l.beat(time.Second, 0, 1, 2)
			l.want(coflow.Complete, "")
		})
	}
}

func TestANamedAttemptThatFailsLeavesItsCoflowIncomplete(t *testing.T) {
	old := newTerm(t, Progress{})
	old.report(1, ack(0, 1))
	old.report(1, ack(1, 1))
	old.report(2, attempt(0, 1, wire.Begun, 2))
	old.report(2, attempt(0, 1, wire.Failed, 2))
	old.pass(shards * CheckpointPeriod)
	for _, l := range []*term{old, newTerm(t, old.saved)} {
		l.Seal(l.now, 1, sealOfAttempt(1))
		l.beat(9*time.Minute, 0, 1, 2)
		l.want(coflow.Active, "")
		l.beat(2*time.Minute, 0, 1, 2)
		l.want(coflow.Failed, "attempt 1 of flow 0, which its seal names, did not arrive")
	}
}

// No host repeats anything to the second leader, so only the checkpoint knows of the retry.
func TestADeliveredAttemptOutlastsItsLeader(t *testing.T) {
	for name, sealsFirst := range map[string]bool{"delivered before the seal": false, "delivered after it": true} {
		t.Run(name, func(t *testing.T) {
			old := newTerm(t, Progress{})
			old.report(1, ack(0, 1))
			old.pass(shards * CheckpointPeriod)
			if sealsFirst {
				old.Seal(old.now, 1, sealOfAttempt(1))
			}
			old.report(2, attempt(0, 1, wire.Delivered, 2))
			old.pass(2 * CheckpointPeriod) // It does not wait for its coflow's turn.
			l := newTerm(t, old.saved)
			l.Seal(l.now, 1, sealOfAttempt(1))
			l.report(0, ack(1, 0))
			l.beat(ackGracePeriod+2*housekeepingPeriod, 0)
			l.want(coflow.Complete, "")
		})
	}
}
