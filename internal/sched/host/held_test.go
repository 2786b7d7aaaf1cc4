package host

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The first attempt goes from host 0 to host 1, and no leader hears of the retry.
func TestNoRetryNeedsALeader(t *testing.T) {
	senderQuits := func(s *testNet, out *Outbound, _ *Inbound) { s.hosts[0].Sender.Abort(s.now, out, "its task died") }
	readerQuits := func(s *testNet, _ *Outbound, in *Inbound) { s.hosts[1].Receiver.Abort(s.now, in, "its task died") }
	delivered := func(s *testNet, _ *Outbound, in *Inbound) { s.hosts[1].Receiver.Confirm(s.now, in) }
	for name, c := range map[string]struct {
		size     coflow.Bytes
		end      func(*testNet, *Outbound, *Inbound)
		from, to coflow.Host
		attempt  uint32
	}{
		"a new sender":                    {coflow.GB, senderQuits, 2, 1, 1},
		"a new reader":                    {coflow.GB, readerQuits, 0, 3, 1},
		"a new reader after all was sent": {100, readerQuits, 0, 3, 1},
		"a new reader after an abort":     {coflow.GB, senderQuits, 0, 3, 1},
		"two new hosts":                   {coflow.GB, senderQuits, 2, 3, 1},
		"an unknown attempt in between":   {coflow.GB, senderQuits, 0, 1, 2},
		"the first is delivered":          {100, delivered, 0, 1, 1},
		"the first runs":                  {coflow.GB, func(*testNet, *Outbound, *Inbound) {}, 0, 1, 1},
		"the reader may be confirming":    {100, senderQuits, 0, 1, 1},
		"the sender missed the delivery": {100, func(s *testNet, out *Outbound, in *Inbound) {
			delivered(s, out, in)
			senderQuits(s, out, in)
		}, 0, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestNet(t, 4)
			out := s.flow(first, 0, 1, c.size, 1000)
			s.run(100 * time.Millisecond)
			c.end(s, out, s.hosts[1].Receiver.Reading(0, first))
			s.run(100 * time.Millisecond)
			key := coflow.FlowKey{Coflow: first.Coflow, Attempt: c.attempt}
			s.flow(key, c.from, c.to, 100, 1000)
			s.run(900 * time.Millisecond)
			if got := s.hosts[c.to].Receiver.Reading(c.from, key).offset; got != 100 {
				t.Errorf("the retry has had %d bytes", got)
			}
		})
	}
}

// RC3.
func TestARetryThatWasGivenUpDoesNotRunOn(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	a.Receiver.Attach(s.now, ticket, retry, 0, coflow.MB)
	saved := a.Acks.TakeNew()
	a.start()
	a.RestoreAcks(s.now, saved)
	s.run(2 * readerTimeout)
	if _, err := a.Receiver.Attach(s.now, ticket, retry, 10, coflow.MB); !errors.Is(err, ErrPeerLost) {
		t.Errorf("its reader got %v", err)
	}
}

// RC3.
func TestASecondWriterThatGivesUpFailsNoRetry(t *testing.T) {
	s := newTestNet(t, 3)
	s.flow(retry, 0, 1, coflow.GB, 1000)
	s.run(time.Second)
	second, _ := s.hosts[2].Sender.Open(s.now, ticket, retry, 1, 0, "")
	s.hosts[2].Sender.Abort(s.now, second, "its task died")
	s.run(time.Second)
	if got := s.hosts[2].acks(); len(got) != 1 || !got[0].Unproved {
		t.Errorf("the leader was told %+v", got)
	}
}

// RC3.
func TestARetryStaysGivenUpAfterAnotherRestart(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	a.Receiver.Attach(s.now, ticket, retry, 0, coflow.MB)
	for range 2 {
		s.run(2 * readerTimeout)
		saved, _ := a.Acks.Save()
		a.start()
		a.RestoreAcks(s.now, saved)
	}
	if _, err := a.Receiver.Attach(s.now, ticket, retry, 10, coflow.MB); !errors.Is(err, ErrPeerLost) {
		t.Errorf("its reader got %v", err)
	}
}

// VC3. Host 2 aborts attempt 0 before it has met a reader, and then sends attempt 1 to the same host.
func TestARetryMovesWhetherOrNotTheAbortedAttemptHadAReader(t *testing.T) {
	for _, hasReader := range []bool{false, true} {
		s := newTestNet(t, 3)
		b := s.hosts[1]
		out, _ := s.hosts[2].Sender.Open(s.now, ticket, first, 1, 0, "")
		s.hosts[2].Sender.Abort(s.now, out, "its task died")
		s.run(100 * time.Millisecond)
		if hasReader {
			b.Receiver.Attach(s.now, ticket, first, 0, 1000)
		}
		s.flow(retry, 2, 1, 100, 1000)
		s.run(900 * time.Millisecond)
		if got := b.Receiver.Reading(2, retry).offset; got != 100 {
			t.Errorf("attempt 0 had a reader: %v, and the retry has had %d bytes", hasReader, got)
		}
	}
}
