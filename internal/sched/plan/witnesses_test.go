package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var unprovedAck = wire.Report{Acks: []wire.Acked{{Coflow: 1, Unproved: true}}}

// beatRebooted is a beat of some hosts and of host 0, whose records began with the term. In a plain beat they are whole.
func (l *term) beatRebooted(span time.Duration, others ...coflow.Host) {
	for end := l.now + span; l.now < end; l.pass(100 * time.Millisecond) {
		l.report(0, wire.Report{RecordsAge: max(l.now, 1)})
		for _, h := range others {
			l.report(h, wire.Report{})
		}
	}
}

// withOneWitness runs each story in which host 0 has forgotten some bytes, the coflow is sealed, and only host 1 can tell.
func withOneWitness(t *testing.T, test func(l *term, word wire.Report)) {
	forgiving := coflow.Seal{Tunnels: true, AcceptBroken: true, Hosts: []coflow.Host{0}}
	sent := wire.Report{Marks: []wire.Mark{{Coflow: 1, Bytes: flowSize}}}
	for name, story := range map[string]struct {
		restarted, word wire.Report
		seal            coflow.Seal
	}{
		"a stream":                {unprovedAck, sent, coflow.Seal{Flows: coflow.FirstFlows(1)}},
		"a stream beside tunnels": {unprovedAck, sent, coflow.Seal{Flows: coflow.FirstFlows(1), Tunnels: true, Hosts: []coflow.Host{2}}},
		"a tunnel":                {wire.Report{RecordsAge: 1}, receiving(flowSize, 0), forgiving},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{}).failOver()
			l.activeCoflow(1).idle = 5 * time.Second
			l.restart(0, story.restarted)
			l.Seal(l.now, 1, story.seal)
			test(l, story.word)
		})
	}
}

func TestACoflowWaitsForTheOnlyWitnessOfSomeBytes(t *testing.T) {
	withOneWitness(t, func(l *term, word wire.Report) {
		l.beatRebooted(marksPatience-time.Second, 2)
		l.want(coflow.Active, "")
		l.report(1, word)
		l.beatRebooted(2*housekeepingPeriod, 1, 2)
		l.wantComplete(flowSize)
	})
}

func TestAHostThatIsDownForGoodOnlyDelaysSuchACoflow(t *testing.T) {
	withOneWitness(t, func(l *term, _ wire.Report) {
		l.beatRebooted(ackGracePeriod+marksPatience+housekeepingPeriod, 2)
		l.want(coflow.Complete, "")
	})
}

// Until the witness is back, the leader hears just what it does in the last test, where the coflow must complete.
func TestAFinalCountHasWhatOnlyALongAbsentHostKnows(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "N110", Symptom: "it completed with 0 bytes"}) {
		return
	}
	withOneWitness(t, func(l *term, word wire.Report) {
		l.beatRebooted(time.Minute, 2)
		l.report(1, word)
		l.beatRebooted(2*housekeepingPeriod, 1, 2)
		l.wantComplete(flowSize)
	})
}

func TestNoOtherCoflowWaitsForAHostThatIsDown(t *testing.T) {
	oneFlow := coflow.Seal{Flows: coflow.FirstFlows(1)}
	for name, story := range map[string]struct {
		reports []wire.Report
		seal    coflow.Seal
	}{
		"an empty flow":       {[]wire.Report{{Acks: []wire.Acked{{Coflow: 1}}}}, oneFlow},
		"a size proved first": {[]wire.Report{ack(0, 0), unprovedAck}, oneFlow},
		"a whole ledger":      {nil, coflow.Seal{Tunnels: true, AcceptBroken: true, Hosts: []coflow.Host{0}}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			for _, r := range story.reports {
				l.report(0, r)
			}
			l.Seal(l.now, 1, story.seal)
			l.beat(time.Second/2, 0, 2)
			l.want(coflow.Complete, "")
		})
	}
}
