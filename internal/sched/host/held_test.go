package host

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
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

// VB7.
func TestAFenceHoldsForACoflowThatTheHostHasNeverSeen(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	delay := a.Connections.DelaySeals()
	a.lease(func(l *wire.Lease) { l.Fenced = []coflow.ID{ticket.Coflow} })
	if err := a.Connections.HoldForOrder(s.now, ticket); err != nil {
		t.Errorf("an order from before the seal got %v", err)
	}
	if err := a.Connections.Hold(s.now, ticket); !errors.Is(err, ErrNotSealed) {
		t.Errorf("a new tunnel got %v", err)
	}
	a.Connections.ResumeSeals(s.now, delay)
	if err := a.Connections.HoldForOrder(s.now, ticket); !errors.Is(err, ErrNotSealed) {
		t.Errorf("a later order got %v", err)
	}
	a.lease(func(l *wire.Lease) { l.Fence.Epoch++ })
	if err := a.Connections.Hold(s.now, ticket); err != nil {
		t.Errorf("after a restore that has undone the seal, a tunnel got %v", err)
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

// VB13.
func TestAFenceOutlivesItsAgent(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	a.lease(func(l *wire.Lease) { l.Fence.Epoch, l.Fenced = 5, []coflow.ID{ticket.Coflow} })
	s.run(time.Second)
	saved := a.Connections.Fences.Save()
	a.start()
	a.Connections.Fences.Restore(saved)
	for range 2 {
		if a.Connections.Hold(s.now, ticket) == nil {
			t.Error("the next agent takes a tunnel for which no seal will wait")
		}
		a.lease(func(l *wire.Lease) { l.Fence.Epoch = 5 })
	}
}

// The ticket is from before a reboot, which has set the host's clock back.
func TestAHostWhoseClockIsBehindTakesNoOldTicketForNew(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "VB13", Symptom: "asks nobody"}) {
		return
	}
	var fences Fences
	fences.Restore(SavedFences{Began: 1000})
	if !fences.MayLack(coflow.Ticket{Coflow: 1, Arrival: 2000}) {
		t.Error("the agent asks nobody whether the coflow is sealed")
	}
}

// D230.
func TestOnlyConnectionsOfARevivedCoflowCastDoubtAfterARestore(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	conn := a.Connections.Open(s.now, ticket)
	a.Connections.Begin(s.now, conn)
	a.Connections.End(s.now, conn)
	s.endCoflow(coflow.Complete)
	s.run(2 * linger)
	for _, revived := range []coflow.ID{ticket.Coflow + 1, ticket.Coflow} {
		a.lease(func(l *wire.Lease) { l.Fence.Epoch, l.Revived = 1, []coflow.ID{revived} })
		s.run(time.Second)
		if had := a.reports[len(a.reports)-1].HadConnections; had != (revived == ticket.Coflow) {
			t.Errorf("of coflow %d the host says that it had connections: %v", revived, had)
		}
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
