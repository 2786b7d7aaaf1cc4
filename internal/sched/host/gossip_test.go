package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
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
	want, _ := s.hosts[0].Coflows.Queue(first.Coflow, coflow.Egress)
	if got, _ := s.hosts[3].Coflows.Queue(first.Coflow, coflow.Egress); want == 0 || got != want {
		t.Errorf("two hops from the busiest port the coflow is in queue %d, and there in %d", got, want)
	}
}

func TestBufferedBytesDemoteACoflowBeforeItHasSentThem(t *testing.T) {
	for _, c := range []struct {
		name          string
		policy        coflow.Policy
		size, offered coflow.Bytes // of each of two senders' flows
		queue         uint8
	}{
		{"the receiver adds up its senders", coflow.Default, 50 * coflow.MB, 0, 3},
		{"an application has more than its agent holds", coflow.Default, coflow.KB, 170 * coflow.MB, 4},
		{"no offer promotes", coflow.Default, 50 * coflow.MB, 1, 3},
		{"no offer is too large", coflow.Default, coflow.KB, 1<<60 - 1, 13},
		{"a baseline sees nothing", coflow.AaloStrict, 50 * coflow.MB, coflow.GB, 0},
	} {
		s := newTestNet(t, 3)
		for _, a := range s.hosts {
			a.lease(func(l *wire.Lease) { l.Settings.Policy = c.policy })
		}
		for from := range coflow.Host(2) { // The reader has no room, so no byte moves.
			s.flow(coflow.FlowKey{Coflow: first.Coflow, Flow: coflow.FlowID(from)}, from, 2, c.size, 0).Offer(c.offered)
		}
		s.run(350 * ms)
		for id, side := range []coflow.Side{coflow.Egress, coflow.Egress, coflow.Ingress} {
			if got, _ := s.hosts[id].Coflows.Queue(first.Coflow, side); got != c.queue && (id == 2 || c.offered > c.size) {
				t.Errorf("%s: host %d has the coflow in queue %d, want %d", c.name, id, got, c.queue)
			}
		}
	}
}

func TestAnEndedFlowHasNothingBuffered(t *testing.T) {
	s := newTestNet(t, 2)
	out := s.flow(first, 0, 1, 50*coflow.MB, 0)
	s.run(10 * ms)
	buffered := func() (n coflow.Bytes) {
		for side, a := range s.hosts {
			n += a.Coflows.byID[first.Coflow].ports[side].Buffered
		}
		return n
	}
	before := buffered()
	s.hosts[0].Sender.Abort(s.now, out, "its task has failed")
	s.run(10 * ms)
	if before != 100*coflow.MB || buffered() != 0 {
		t.Errorf("the two ports had %v buffered, and then %v", before, buffered())
	}
}
