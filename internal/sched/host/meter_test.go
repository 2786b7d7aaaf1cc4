package host

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/meter"
)

func TestAFloodOfOpensAndAbortsKeepsToItsShareAndDelaysNoOtherTenant(t *testing.T) {
	const capacity, span = 10 * coflow.Mbps, 2 * time.Second
	s := newTestNet(t, 2)
	a := s.hosts[0]
	a.lease(func(l *wire.Lease) { l.Capacity, l.Settings.Lease = capacity, time.Minute })
	flooder := coflow.Ticket{Coflow: 8, Tenant: 2, Weight: 1}
	reason := strings.Repeat("x", 2000)
	var flows coflow.FlowID
	var sent coflow.Bytes
	refused := false
	for end := s.now + span; s.now < end; s.run(1) {
		for range 3 {
			flows++
			out, err := a.Sender.Open(s.now, flooder, coflow.FlowKey{Coflow: 8, Flow: flows}, 1, 0, "")
			if err != nil {
				refused = errors.Is(err, ErrTooManyFlows)
				continue
			}
			a.Step(s.now)
			a.Sender.Abort(s.now, out, reason)
		}
		for _, p := range s.inFlight {
			if p.from == 0 {
				sent += coflow.Bytes(p.message.Size())
			}
		}
	}
	if most := (capacity * meter.Share).Over(span + meter.Burst); sent > most*11/10 || !refused {
		t.Errorf("%d bytes were sent, where %d are allowed; the flood was refused in the end: %v", sent, most, refused)
	}
	s.flow(first, 0, 1, 0, coflow.MB)
	s.run(10 * ms)
	if len(s.hosts[1].finished) != 1 {
		t.Error("another tenant's flow waits behind the flood")
	}
}

func TestAnAbortIsRepeatedAfterEachLostLinkUntilItsCoflowEnds(t *testing.T) {
	s := newTestNet(t, 2)
	a := s.hosts[0]
	a.Sender.Abort(s.now, s.flow(first, 0, 1, 10, coflow.MB), "the task failed")
	for range 2 {
		s.breakLink(0, 1)
		s.hosts[1].start()
		if _, err := s.hosts[1].Receiver.Attach(s.now, ticket, first, 0, coflow.MB); err != nil {
			t.Fatal(err)
		}
		s.run(2 * inquiryPeriod)
		s.wantEnd(1, first, ErrAborted)
	}
	a.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: coflow.Cancelled}} })
	s.run(2 * inquiryPeriod)
	if len(a.Sender.aborts.kept) > 0 {
		t.Error("the abort outlives its coflow")
	}
}

func TestAFlowThatWasLongMissedGoesOnIfItsOtherEndIsBack(t *testing.T) {
	s := newTestNet(t, 2)
	for _, a := range s.hosts {
		a.config.PeerTimeout = lastChance + time.Second
	}
	out := s.flow(first, 0, 1, 10, coflow.MB)
	in := s.hosts[1].Receiver.flows.byKey[first]
	for range 2 { // before the two have heard of each other, and after
		s.hosts[0].MissedBefore(s.now, out, time.Hour)
		s.hosts[1].MissedBefore(s.now, in, time.Hour)
		s.run(lastChance + time.Second)
	}
	s.hosts[1].Receiver.Confirm(s.now, in)
	s.run(ms)
	s.wantEnd(0, first, nil)
}

// On so slow a port it takes twice the time-out to open the flows again, and both hosts are there all along.
func TestNoFlowTimesOutWhileItsCoflowIsBeingOpenedAgain(t *testing.T) {
	const capacity, flows = coflow.Mbps / 10, 200
	for name, restarted := range map[string]int{"the link breaks": -1, "the sender restarts": 0, "the receiver restarts": 1} {
		t.Run(name, func(t *testing.T) {
			s := newTestNet(t, 2)
			slowDown := func(a *testHost) {
				a.lease(func(l *wire.Lease) { l.Capacity, l.Settings.Lease = capacity, time.Minute })
			}
			key := func(id int) coflow.FlowKey { return coflow.FlowKey{Coflow: first.Coflow, Flow: coflow.FlowID(id)} }
			for id := range flows {
				out := s.flow(key(id), 0, 1, 0, coflow.MB)
				s.hosts[0].Sender.Supply(s.now, out, 0, false)
			}
			s.run(10 * ms)
			s.breakLink(0, 1)
			if restarted >= 0 {
				s.hosts[restarted].start()
			}
			slowDown(s.hosts[0])
			for id := range flows {
				var err error
				switch restarted {
				case 0:
					_, err = s.hosts[0].Sender.TakeOver(s.now, ticket, key(id), 1, 0, "")
				case 1:
					var in *Inbound
					in, err = s.hosts[1].Receiver.Attach(s.now, ticket, key(id), 0, coflow.MB)
					s.hosts[1].Receiver.ExpectSender(in, 0)
					s.hosts[1].Receiver.ExpectWriter(s.now, in, 1)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			s.run(8 * time.Second)
			for _, a := range s.hosts {
				for key, err := range a.ends {
					t.Fatalf("on host %d %d flows have ended, %v with: %v", a.id, len(a.ends), key, err)
				}
			}
			s.hosts[1].paused = true
			s.breakLink(0, 1)
			s.run(s.hosts[0].config.PeerTimeout + time.Second)
			if n := len(s.hosts[0].ends); n != flows {
				t.Errorf("only %d flows have ended with a host that stays away", n)
			}
		})
	}
}

// The receiver has no ticket of the flood's coflow, and no Open of it ever comes.
func TestOneTenantsAbortsMakeNobodyForgetAnothers(t *testing.T) {
	s := newTestNet(t, 2)
	a := s.hosts[0]
	abort := func(t coflow.Ticket, id coflow.FlowID) {
		out, err := a.Sender.Open(s.now, t, coflow.FlowKey{Coflow: t.Coflow, Flow: id}, 1, 0, "")
		if err != nil {
			s.t.Fatal(err)
		}
		a.Sender.Abort(s.now, out, strings.Repeat("x", 2000))
	}
	abort(ticket, first.Flow)
	s.run(ms)
	for id := range coflow.FlowID(30_000) {
		abort(coflow.Ticket{Coflow: 8, Tenant: 2, Weight: 1}, id)
		if id%1000 == 0 {
			s.run(100 * ms)
		}
	}
	if _, err := s.hosts[1].Receiver.Attach(s.now, ticket, first, 0, coflow.MB); !errors.Is(err, ErrAborted) {
		t.Errorf("the reader of a flow that was aborted got %v", err)
	}
}

// A wide task fails while one of its receivers is out of reach, and a flood has taken all the room that it may.
func TestTheAbortsOfAWideTaskAreAllRepeated(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ flood, flows coflow.FlowID }{"alone": {0, 20_000}, "beside a flood": {110_000, 4000}} {
		t.Run(name, func(t *testing.T) {
			s := newTestNet(t, 3)
			a := s.hosts[0]
			for id := range c.flood {
				out, err := a.Sender.Open(s.now, coflow.Ticket{Coflow: 8, Tenant: 2, Weight: 1}, coflow.FlowKey{Coflow: 8, Flow: id}, 2, 0, "")
				if err != nil {
					t.Fatal(err)
				}
				a.Sender.Abort(s.now, out, "")
			}
			s.run(time.Second)
			for id := range c.flows {
				a.Sender.Abort(s.now, s.flow(coflow.FlowKey{Coflow: first.Coflow, Flow: id}, 0, 1, 10, coflow.MB), "the task failed")
			}
			if kept := len(a.Sender.aborts.kept[2]); kept > abortsPool {
				t.Errorf("%d of the flood's aborts are kept", kept)
			}
			s.breakLink(0, 1)
			s.run(2 * inquiryPeriod)
			if n := len(s.hosts[1].ends); n != int(c.flows) {
				t.Errorf("%d of %d readers were told", n, c.flows)
			}
		})
	}
}

func TestACoflowThatHasStalledAtTheMeterOpensOneFlowAtATime(t *testing.T) {
	const capacity, coflows, flows = coflow.Mbps / 10, 100, 20
	s := newTestNet(t, 2)
	a := s.hosts[0]
	a.lease(func(l *wire.Lease) { l.Capacity, l.Settings.Lease = capacity, time.Minute })
	var all [coflows][]*Outbound
	for c := range coflow.ID(coflows) {
		for f := range coflow.FlowID(flows) {
			out, err := a.Sender.Open(s.now, coflow.Ticket{Coflow: 100 + c, Tenant: 2, Weight: 1}, coflow.FlowKey{Coflow: 100 + c, Flow: f}, 1, 0, "")
			if err != nil {
				t.Fatal(err)
			}
			all[c] = append(all[c], out)
		}
	}
	const span = probeAfter + 200*ms
	s.run(span)
	opened := 0
	for c, outs := range all {
		before := opened
		for _, out := range outs {
			if out.linked() {
				opened++
			}
		}
		if opened == before {
			t.Fatalf("coflow %d has opened no flow", c)
		}
	}
	if most := coflows + 1 + int((capacity*meter.Share).Over(span+meter.Burst)/wire.PeerHeader); opened > most {
		t.Errorf("%d flows have opened, where %d may", opened, most)
	}
}
