package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestACoflowsWaitOutlastsItsReceiversAgent(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZO16", Symptom: "it was busy for 1s"}) {
		return
	}
	l := newTerm(t, Progress{})
	before, after := receiving(10, 1), receiving(20, 1)
	before.Coflows[0].Ports[coflow.Ingress].Busy = 8 * time.Second
	after.Coflows[0].Ports[coflow.Ingress].Busy = time.Second
	l.report(1, before)
	l.restart(1, after)
	turn := Turn{Changes: []Change{{Kind: End, Coflow: 1}}}
	l.Take(l.now, turn)
	if got := turn.Changes[0].Spent.Busy; got != 9*time.Second {
		t.Errorf("it was busy for %v, of 8s under one agent and 1s under the next", got)
	}
}
