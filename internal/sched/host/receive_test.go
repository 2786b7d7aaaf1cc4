package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// Credit that has been held up is used all at once, and a slow port has more of it out than the promise's 5%.
func TestSendersTogetherReleaseNoMoreThanThePortPromises(t *testing.T) {
	const slow, senders, tick, window = port / 10, 8, 100 * time.Microsecond, 100 * time.Millisecond
	for name, afterwards := range map[string]func(s *testNet, from coflow.Host){
		"it arrives": func(*testNet, coflow.Host) {},
		"it is damaged": func(s *testNet, from coflow.Host) {
			s.hosts[0].Receiver.Damaged(s.now, from, coflow.FlowKey{Coflow: coflow.ID(from)})
		},
		"its link breaks": func(s *testNet, from coflow.Host) { s.hosts[0].LinkDown(s.now, from, coflow.Ingress) },
		"it is aborted": func(s *testNet, from coflow.Host) {
			s.hosts[0].Receiver.Abort(s.now, s.hosts[0].Receiver.Reading(from, coflow.FlowKey{Coflow: coflow.ID(from)}), "")
		},
	} {
		s := newTestNet(t, 1+2*senders)
		for _, a := range s.hosts {
			a.lease(func(l *wire.Lease) {
				l.Capacity = slow
				l.Settings.Lease = time.Minute
			})
		}
		s.run(2 * window)
		for from := coflow.Host(1); from <= senders; from++ {
			s.flow(coflow.FlowKey{Coflow: coflow.ID(from)}, from, 0, coflow.GB, coflow.GB)
		}
		const heldUp = 15 * time.Millisecond
		s.run(tick)
		s.hosts[0].delay = heldUp
		s.run(heldUp - tick)
		s.hosts[0].delay = 0
		for i := range s.inFlight {
			s.inFlight[i].arrives = s.now
		}
		for from := coflow.Host(senders + 1); from <= 2*senders; from++ {
			s.flow(coflow.FlowKey{Coflow: coflow.ID(from)}, from, 0, coflow.GB, coflow.GB)
		}
		s.run(tick)
		for from := coflow.Host(1); from <= senders; from++ {
			afterwards(s, from)
		}
		s.run(window - tick)
		var released coflow.Bytes
		for _, a := range s.hosts {
			released += a.Sender.sched.moved
		}
		if released > (1.05*slow).Over(window) || released < slow.Over(window) {
			t.Errorf("when %s, %d bytes are released to a port of %d", name, released, slow.Over(window))
		}
	}
}

func TestMessagesTakeRoomFromPayloadButCannotShutAPort(t *testing.T) {
	const slow, tick, span = port / 10, 100 * time.Microsecond, 2 * time.Second
	stray := &wire.Message{Kind: wire.Ack}
	sends := func(s *testNet) { s.hosts[0].Host.net.transmit(s.now, 2, s.hosts[0].Host.net.peer(2), stray, nil) }
	receives := func(s *testNet) { s.hosts[1].Receive(s.now, 2, stray) }
	for name, c := range map[string]struct {
		chatter func(*testNet)
		large   bool
		most    float64 // A small coflow may use nearly all of the 105%, so messages take less from it.
	}{
		"sends, beside a large coflow":    {sends, true, 0.995},
		"receives, beside a large coflow": {receives, true, 0.995},
		"sends, beside a small coflow":    {sends, false, 0.999},
		"receives, beside a small coflow": {receives, false, 0.999},
	} {
		s := newTestNet(t, 3)
		for _, a := range s.hosts {
			a.lease(func(l *wire.Lease) {
				l.Capacity = slow
				l.Settings.Lease = time.Minute
			})
		}
		s.flow(first, 0, 1, coflow.GB, coflow.GB)
		s.run(2 * tick)
		if c.large {
			for _, a := range s.hosts[:2] {
				a.lease(func(l *wire.Lease) {
					l.Capacity = slow
					l.Settings.Lease = time.Minute
					l.Coflows = []wire.CoflowTerms{{Coflow: first.Coflow, Queue: policy.TopQueues, Factor: 1}}
				})
			}
		}
		for s.now < span {
			for range slow.Over(tick) / wire.PeerHeader {
				c.chatter(s)
			}
			s.run(tick)
		}
		part := float64(s.hosts[1].got) / float64(slow.Over(span))
		if part < 0.95 || part > c.most {
			t.Errorf("a host that %s a port's worth of messages moves %.4f of its port as payload", name, part)
		}
	}
}

func TestOnlyAFlowsOwnSenderReachesItsReader(t *testing.T) {
	s := newTestNet(t, 3)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Millisecond)
	receiver := s.hosts[1]
	for range maxDamage {
		receiver.Receiver.Damaged(s.now, 2, first)
	}
	if in := receiver.Receiver.Reading(0, first); in == nil || !in.linked() || receiver.Receiver.Reading(2, first) != nil {
		t.Error("another host can disturb the flow, or write to its reader's memory")
	}
}
