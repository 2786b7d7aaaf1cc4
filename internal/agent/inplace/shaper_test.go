package inplace_test

import (
	"encoding/json"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
)

func TestAShaperChargesASignalOnlyItsOwnLength(t *testing.T) {
	b := newTestbedOn(t, netns.Config{Rate: netns.RateFor(capacity), Congestion: "cubic"}, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	for range 200 { // A message's signals are copies of its own segments.
		b.transfer(p.client, p.server, 12*coflow.KB)
	}
	var queues []struct{ Bytes float64 }
	var links []struct {
		Stats64 struct{ Tx struct{ Bytes float64 } }
	}
	b.check(json.Unmarshal([]byte(b.run(0, "tc", "-j", "-s", "qdisc", "show", "dev", "eth0")), &queues))
	b.check(json.Unmarshal([]byte(b.run(0, "ip", "-j", "-s", "link", "show", "dev", "eth0")), &links))
	const headers = 1.05 // Only the shaper counts those of each segment in a large packet.
	if charged, sent := queues[0].Bytes, links[0].Stats64.Tx.Bytes; charged == 0 || charged > headers*sent {
		t.Errorf("the shaper has charged %.0f bytes for %.0f", charged, sent)
	}
}
