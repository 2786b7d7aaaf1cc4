package plan

import (
	"math/rand/v2"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// tell has an incarnation of host 1's agent report what it has received.
func (l *term) tell(incarnation uint64, received coflow.Bytes) {
	l.incarnations[1] = incarnation
	l.report(1, receiving(received, 1))
}

// relay has a host tell what it knows of an incarnation of host 1's agent.
func (l *term) relay(from coflow.Host, count wire.RelayedCount) {
	count.Coflow = 1
	count.Host = 1
	l.report(from, wire.Report{Counts: []wire.RelayedCount{count}})
}

func (l *term) wantService(want coflow.Bytes) {
	l.t.Helper()
	l.pass(shards * CheckpointPeriod)
	if shown, saved := l.activeCoflow(1).service, l.saved.Service(); shown != want || saved != want {
		l.t.Fatalf("%d bytes are shown and %d saved, want %d", shown, saved, want)
	}
}

func TestAGapThatWasMadeUpStaysMadeUp(t *testing.T) {
	l := newTerm(t, Progress{})
	l.tell(7, 100) // It dies with 60 more.
	l.tell(3, 10)
	l.relay(1, wire.RelayedCount{Incarnation: 7, Bytes: 160})
	l.wantService(170)

	l = newTerm(t, l.saved) // The host reboots too, so nobody repeats the 160.
	l.tell(5, 1)
	l.wantService(171)
	l.tell(7, 150) // This report has been on its way for long.
	l.wantService(171)
}

func TestSendersTailsAddUpOnlyOverOneBase(t *testing.T) {
	l := newTerm(t, Progress{})
	l.tell(7, 100)
	fromHost0 := wire.RelayedCount{Incarnation: 7, Bytes: 210, Sender: 20, Base: 200, Sent: 30}
	fromHost2 := wire.RelayedCount{Incarnation: 7, Bytes: 220, Sender: 22, Base: 200, Sent: 40}
	l.relay(0, fromHost0)
	l.relay(0, fromHost0)
	l.wantService(230)
	l.relay(2, wire.RelayedCount{Incarnation: 7, Sender: 21, Base: 150, Sent: 50}) // These are in the 200.
	l.relay(2, wire.RelayedCount{Incarnation: 6, Sender: 21, Base: 200, Sent: 1})
	l.wantService(230 + 201)

	l = newTerm(t, l.saved)
	l.relay(2, fromHost2)
	l.wantService(240 + 201)
	l.relay(0, fromHost0)
	l.wantService(270 + 201)
	fromHost0.Sent += 5
	l.relay(0, fromHost0)
	l.wantService(275 + 201)
}

func TestSendersTailsAreBounded(t *testing.T) {
	var tails sentTails
	for sender := range uint64(3 * maxSentTails) {
		if sum := tails.add(wire.RelayedCount{Sender: sender, Sent: 1}); sum > coflow.Bytes(sender+1) || len(tails.bySender) > maxSentTails {
			t.Fatalf("%d senders' bytes add up to %d, and %d are kept", sender+1, sum, len(tails.bySender))
		}
	}
}

func TestRelayedCountsAndReportsCountEachByteOnceInAnyOrder(t *testing.T) {
	const incarnations = 3
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 0))
		l := newTerm(t, Progress{})
		var most [incarnations]coflow.Bytes
		for range 20 {
			var reports []*wire.Report
			for range 1 + dice.IntN(3) {
				teller := dice.IntN(incarnations)
				dead := dice.IntN(incarnations)
				told := coflow.Bytes(dice.IntN(1000))
				relayed := coflow.Bytes(dice.IntN(1000))
				most[teller] = max(most[teller], told)
				most[dead] = max(most[dead], relayed)
				l.seq[1]++
				r := receiving(told, 1)
				r.Host = 1
				r.Incarnation = uint64(teller)
				r.Seq = l.seq[1]
				r.Counts = []wire.RelayedCount{{Coflow: 1, Host: 1, Incarnation: uint64(dead), Bytes: relayed}}
				reports = append(reports, &r)
			}
			l.Hear(l.now, reports...)
			l.wantService(most[0] + most[1] + most[2])
			if dice.IntN(4) == 0 {
				l = newTerm(t, l.saved)
			}
		}
	}
}
