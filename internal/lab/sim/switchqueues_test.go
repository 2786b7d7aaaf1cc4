package sim

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func markedSegment(to *socket, dscp uint8, size coflow.Bytes) *event {
	return &event{kind: tcpSegment, dscp: dscp, body: &tcpPacket{to: to, bytes: size}}
}

func TestASwitchGivesAMarkedQueueItsTenthAndNoMore(t *testing.T) {
	var q switchQueues
	urgent, marked := new(socket), new(socket)
	for i := range coflow.Bytes(1000) {
		q.add(markedSegment(urgent, 0, 1000))
		q.add(markedSegment(marked, coflow.UsualDSCP[0], i%2*700))
	}
	served := map[uint8]float64{}
	for range 1000 {
		e := q.take()
		served[e.dscp] += float64(e.payload())
	}
	if part := served[coflow.UsualDSCP[0]] / served[0]; part < 0.95*guaranteedPart || part > guaranteedPart {
		t.Errorf("the marked queue got %.3f of what the other did", part)
	}
}

func TestAConnectionLeavesAMarkedQueueInOrder(t *testing.T) {
	var q switchQueues
	ours, other, mark := new(socket), new(socket), coflow.UsualDSCP[0]
	sent := []*event{markedSegment(ours, mark, 1000), markedSegment(other, mark, 1000), markedSegment(ours, 0, 1000)}
	for _, e := range sent {
		q.add(e)
	}
	for _, want := range []int{0, 2, 1} {
		if got := slices.Index(sent, q.take()); got != want {
			t.Fatalf("packet %d left in place of %d", got, want)
		}
	}
}
