package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Credit that has been held up is used all at once, and a slow port has more of it out than the promise's 5%.
func TestSendersTogetherReleaseNoMoreThanThePortPromises(t *testing.T) {
	const slow, senders, tick, window = port / 10, 8, 100 * time.Microsecond, 100 * time.Millisecond
	for name, afterwards := range map[string]func(s *stage, from coflow.Host){
		"it arrives": func(*stage, coflow.Host) {},
		"it is damaged": func(s *stage, from coflow.Host) {
			s.hosts[0].Damaged(s.now, from, coflow.FlowKey{Coflow: coflow.ID(from)})
		},
		"its link breaks": func(s *stage, from coflow.Host) { s.hosts[0].LinkDown(s.now, from, coflow.Ingress) },
		"it is aborted": func(s *stage, from coflow.Host) {
			s.hosts[0].AbortReceive(s.now, s.hosts[0].Reading(from, coflow.FlowKey{Coflow: coflow.ID(from)}), "")
		},
	} {
		s := newStage(t, 1+2*senders)
		for _, a := range s.hosts {
			a.lease(func(l *wire.Lease) { l.Capacity, l.Settings.Lease = slow, time.Minute })
		}
		s.run(2 * window)
		for from := coflow.Host(1); from <= senders; from++ {
			s.flow(coflow.FlowKey{Coflow: coflow.ID(from)}, from, 0, coflow.GB, coflow.GB)
		}
		const heldUp = 15 * time.Millisecond
		s.run(tick)
		s.hosts[0].away = heldUp
		s.run(heldUp - tick)
		s.hosts[0].away = 0
		for i := range s.mail {
			s.mail[i].arrives = s.now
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
			released += a.moved[coflow.Egress]
		}
		if released > (1.05*slow).Over(window) || released < slow.Over(window) {
			t.Errorf("when %s, %d bytes are released to a port of %d", name, released, slow.Over(window))
		}
	}
}

func TestMessagesTakeRoomFromPayloadButCannotShutAPort(t *testing.T) {
	const slow, tick, span = port / 10, 100 * time.Microsecond, 2 * time.Second
	stray := &wire.Message{Kind: wire.Ack}
	for name, chatter := range map[string]func(*stage){
		"sends":    func(s *stage) { s.hosts[0].transmit(s.now, 2, s.hosts[0].peer(2), stray, nil) },
		"receives": func(s *stage) { s.hosts[1].Receive(s.now, 2, stray) },
	} {
		s := newStage(t, 3)
		for _, a := range s.hosts {
			a.lease(func(l *wire.Lease) { l.Capacity, l.Settings.Lease = slow, time.Minute })
		}
		s.flow(first, 0, 1, coflow.GB, coflow.GB)
		s.run(2 * tick)
		for _, a := range s.hosts[:2] { // A small coflow may use nearly all of the 105%.
			a.lease(func(l *wire.Lease) {
				l.Capacity, l.Settings.Lease = slow, time.Minute
				l.Coflows = []wire.CoflowTerms{{Coflow: first.Coflow, Queue: policy.TopQueues, Factor: 1}}
			})
		}
		for s.now < span {
			for range slow.Over(tick) / wire.PeerHeader {
				chatter(s)
			}
			s.run(tick)
		}
		if part := float64(s.hosts[1].got) / float64(slow.Over(span)); part < 0.95 || part > 0.995 {
			t.Errorf("a host that %s a port's worth of messages moves %.3f of its port as payload", name, part)
		}
	}
}

func TestOnlyAFlowsOwnSenderReachesItsReader(t *testing.T) {
	s := newStage(t, 3)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Millisecond)
	receiver := s.hosts[1]
	for range maxDamage {
		receiver.Damaged(s.now, 2, first)
	}
	if in := receiver.Reading(0, first); in == nil || !in.linked || receiver.Reading(2, first) != nil {
		t.Error("another host can disturb the flow, or write to its reader's memory")
	}
}
