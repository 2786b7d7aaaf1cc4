package peers

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func TestTheCoflowWithLeastLeftGoesFirstAtEachPort(t *testing.T) {
	w := &workload.Workload{Hosts: 3}
	for i := range coflow.Bytes(10) {
		w.Coflows = append(w.Coflows, workload.Coflow{Flows: []workload.Flow{{Src: coflow.Host(i % 2), Dst: 2, Bytes: 1000 * (1 + i)}}})
	}
	shares := make([]bpfShare, len(w.Coflows)*w.Hosts)
	p := &Peer{order: newOrder(w, shares)}
	for i := range w.Coflows {
		p.Arrive(&w.Coflows[i])
	}
	expect := func(index int, out, in uint32) {
		t.Helper()
		own := shares[index*w.Hosts:]
		if gotOut, gotIn := own[index%2].Rank[coflow.Egress], own[2].Rank[coflow.Ingress]; gotOut != out || gotIn != in {
			t.Errorf("coflow %d has queues %d and %d, want %d and %d", index, gotOut, gotIn, out, in)
		}
	}
	send := func(index int, bytes uint64) {
		shares[index*w.Hosts+index%2].Sent[coflow.Egress] += bytes
		shares[index*w.Hosts+2].Sent[coflow.Ingress] += bytes
		p.order.renew()
	}
	expect(0, 1, 1)
	expect(1, 1, 2)
	expect(2, 2, 3)
	expect(9, 5, netns.Ranks-1)

	send(9, 9500)
	expect(9, 1, 1)
	expect(1, 2, 3)
	send(9, 500)
	expect(9, 1, 1)
	expect(1, 1, 2)
	if len(p.order.active) != 9 {
		t.Errorf("%d coflows are ranked, though one has nothing left", len(p.order.active))
	}
}
