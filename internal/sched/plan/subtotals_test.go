package plan

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// The sender's acknowledgement of flow 0 comes before or after its receiver has named that flow as one of two members.
func TestASubtotalCountsNoDeliveredFlowTwice(t *testing.T) {
	member := func(flow coflow.FlowID) wire.Watermark {
		return wire.Watermark{Coflow: 1, Flow: flow, Bytes: 10, Sink: wire.HostSink(1), Subtotal: 5}
	}
	for _, overtaken := range []bool{false, true} {
		l := newTerm(t, Progress{})
		deliver := func() {
			l.report(0, ack(0, 1))
			l.pass(shards * CheckpointPeriod)
		}
		want := coflow.Bytes(flowSize + 30)
		if overtaken {
			deliver()
			want = flowSize + 10
		}
		l.report(1, wire.Report{Marks: []wire.Watermark{member(0), member(1)}})
		deliver()
		l.report(1, wire.Report{Marks: []wire.Watermark{{Coflow: 1, Flow: 2, Bytes: flowSize + 30, Sink: wire.HostSink(1), Sum: true, Subtotal: 5}}})
		if got := l.activeCoflow(1).service(); got != want || l.leases[1].Resync != overtaken {
			t.Errorf("overtaken=%v: the count is %d, want %d; the host is asked again: %v", overtaken, got, want, l.leases[1].Resync)
		}
	}
}
