package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Host 0 sends much to host 1 and little to host 2, which hears little from host 3. No leader says anything.
func TestPeersTellEachOtherOfACoflowsBusiestPort(t *testing.T) {
	s := newTestNet(t, 4)
	s.flow(first, 0, 1, 50*coflow.MB, coflow.GB)
	s.run(time.Second)
	for id, from := range []coflow.Host{0, 3} {
		s.flow(coflow.FlowKey{Coflow: first.Coflow, Flow: coflow.FlowID(1 + id)}, from, 2, coflow.KB, coflow.GB)
		s.run(10 * time.Millisecond)
	}
	want, _ := s.hosts[0].Queue(first.Coflow, coflow.Egress)
	if got, _ := s.hosts[3].Queue(first.Coflow, coflow.Egress); want == 0 || got != want {
		t.Errorf("two hops from the busiest port the coflow is in queue %d, and there in %d", got, want)
	}
}
