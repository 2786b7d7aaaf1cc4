package host

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// BenchmarkRestoreAMillionAcks is most of what a restarted agent does before it serves. Its file and its copy each have all of them.
func BenchmarkRestoreAMillionAcks(b *testing.B) {
	old := newTestNet(new(testing.T), 1).hosts[0]
	c := old.Coflows.forTicket(0, ticketOf(1, 1))
	for flow := range coflow.FlowID(1_000_000) {
		old.Acks.acknowledge(0, c, coflow.FlowKey{Coflow: c.id, Flow: flow}, 0, coflow.KB, coflow.Writer(flow*0x9e3779b97f4a7c15|1))
	}
	saved, _ := old.Acks.Save()
	for b.Loop() {
		newTestNet(new(testing.T), 1).hosts[0].RestoreAcks(0, append(saved, saved...))
	}
}
