package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// ZO16
func TestACoflowsWaitOutlastsItsReceiversAgent(t *testing.T) {
	l := newTerm(t, Progress{})
	before, after := receiving(10, 1), receiving(20, 1)
	before.Coflows[0].Ports[coflow.Ingress].Busy = 8 * time.Second
	after.Coflows[0].Ports[coflow.Ingress].Busy = time.Second
	l.report(1, before)
	heardAt := l.now
	l.restart(1, after)
	outage := l.now - heardAt
	turn := Turn{Changes: []Change{{Kind: End, Coflow: 1}}}
	l.Take(l.now, turn)
	if got := turn.Changes[0].Spent.Busy; got != 9*time.Second+outage {
		t.Errorf("it was busy for %v, of 8s under one agent, %v with none and 1s under the next", got, outage)
	}
}
