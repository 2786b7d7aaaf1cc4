package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAnOlderCoflowThanACancelledOneWaitsForTheLeadersWord(t *testing.T) {
	nothing := func(*wire.Lease) {}
	for name, c := range map[string]struct {
		closed wire.Closed
		then   func(*testHost)
		moves  bool
	}{
		"a newer coflow":   {wire.Closed{UpTo: 6}, nil, true},
		"another tenant's": {wire.Closed{Tenant: 1, UpTo: 9}, nil, true},
		"no answer yet":    {wire.Closed{UpTo: 7}, nil, false},
		"alive":            {wire.Closed{UpTo: 9}, func(a *testHost) { a.lease(nothing) }, true},
		"cancelled": {wire.Closed{UpTo: 7}, func(a *testHost) {
			a.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: 7, State: coflow.Cancelled}} })
		}, false},
		"an answer to an earlier report": {wire.Closed{UpTo: 7}, func(a *testHost) { a.lease(func(l *wire.Lease) { l.Answers = ms }) }, false},
		"a lost report":                  {wire.Closed{UpTo: 7}, func(a *testHost) { a.lease(func(l *wire.Lease) { l.Resync = true }) }, false},
		"a lost answer":                  {wire.Closed{UpTo: 7}, func(a *testHost) { a.leases++; a.lease(nothing) }, false},
		"a silent leader":                {wire.Closed{UpTo: 7}, func(a *testHost) { a.net.run(doubtPatience) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestNet(t, 2)
			a := s.hosts[0]
			s.run(ms)
			a.lease(func(l *wire.Lease) { l.Closed = []wire.Closed{c.closed} })
			s.run(ms)
			s.flow(first, 0, 1, coflow.MB, coflow.GB)
			s.run(ms)
			if c.then != nil {
				if last := a.reports[len(a.reports)-1]; !last.Prompt || len(last.Coflows) != 1 {
					t.Fatalf("the leader was not asked: %+v", last)
				}
				c.then(a)
			}
			s.run(20 * ms)
			if got := s.hosts[1].got; got > 0 != c.moves {
				t.Errorf("%d bytes have moved", got)
			}
		})
	}
}

func TestNoCoflowWaitsForALeaderThatIsGoneOrSlow(t *testing.T) {
	s := newTestNet(t, 2)
	a := s.hosts[0]
	next := coflow.ID(0)
	want := func(when string, waits bool) {
		t.Helper()
		next++
		s.run(ms)
		out := s.flow(coflow.FlowKey{Coflow: next}, 0, 1, 100, coflow.GB)
		s.run(20 * ms)
		if out.offset == 0 != waits {
			t.Fatalf("%s a new coflow has sent %d bytes", when, out.offset)
		}
	}
	a.lease(func(l *wire.Lease) { l.ClosedUpTo = 100 })
	want("at first", true)
	s.run(doubtPatience)
	want("after a wait in vain", false)
	a.lease(func(*wire.Lease) {})
	want("after a prompt lease", true)
	s.run(2 * promptAnswer)
	a.lease(func(l *wire.Lease) { l.Answers -= 2 * promptAnswer })
	want("after a late answer", false)
	a.lease(func(*wire.Lease) {})
	a.expireLease()
	want("at the floor", false)
}

// A connection's exit opens its flow only once the entrance's has arrived.
func TestTwoWaitsForASilentLeaderLeaveTimeForAProbe(t *testing.T) {
	s := newTestNet(t, 2)
	s.run(ms)
	for _, h := range s.hosts {
		h.lease(func(l *wire.Lease) { l.ClosedUpTo = 100 })
	}
	s.run(ms)
	deadline := s.now + time.Second - probeAfter - probeAllAfter
	for from := range coflow.Host(2) {
		s.flow(coflow.FlowKey{Coflow: first.Coflow, Flow: coflow.FlowID(from)}, from, 1-from, 100, coflow.GB)
		for s.hosts[1-from].got == 0 && s.now < deadline {
			s.run(ms)
		}
	}
	if s.hosts[0].got == 0 {
		t.Error("the answer has not arrived")
	}
}

// X72. Without an answer, a second flow would find the coflow's patience over, and nothing would wait for the leader any more.
func TestADoubtIsAskedAboutEvenIfItsFlowIsGone(t *testing.T) {
	s := newTestNet(t, 2)
	a := s.hosts[0]
	s.run(ms)
	a.lease(func(l *wire.Lease) { l.ClosedUpTo, l.Backoff = 100, 10*ms })
	out := s.flow(first, 0, 1, coflow.MB, coflow.GB)
	s.run(ms)
	a.Sender.Abort(s.now, out, "given up")
	s.run(10 * ms)
	if last := a.reports[len(a.reports)-1]; !last.Prompt {
		t.Errorf("the leader was not asked: %+v", last)
	}
}
