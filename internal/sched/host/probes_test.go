package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The port stands idle while both agents work through a burst of probes.
func TestTheProbesOfACrowdAreSpreadOut(t *testing.T) {
	const crowd = 800
	s := newTestNet(t, 2)
	for id := range coflow.ID(crowd) {
		s.giantFlow(coflow.FlowKey{Coflow: 1 + id}, 0, 1)
	}
	s.run(500 * ms)
	receiver := s.hosts[1]
	servedAt := map[*Inbound]coflow.Time{}
	probed := 0
	receiver.onFrame = func(in *Inbound, _ coflow.Bytes) {
		if s.now-servedAt[in] >= probeAfter {
			probed++
		}
		servedAt[in] = s.now
		receiver.Receiver.Taken(s.now, in, in.offset, in.limit)
	}
	most := 0
	for range time.Second / probeBatchGap {
		probed = 0
		s.run(probeBatchGap)
		most = max(most, probed)
	}
	if most > crowd/8 || len(servedAt) < crowd {
		t.Errorf("%d of %d coflows moved within a second, and %d of them within %v", len(servedAt), crowd, most, probeBatchGap)
	}
}
