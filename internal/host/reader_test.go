package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Nothing is lent here, so a flow that is read gets what the slice pays it.
func TestFlowsWhoseReadersRestLeaveTheSliceToOneThatIsRead(t *testing.T) {
	for _, side := range sides {
		for name, tenant := range map[string]coflow.Tenant{"its own": 0, "another": 1} {
			s, resting := newStage(t, 3), map[coflow.FlowKey]bool{}
			read := s.between(side, first, 1)
			s.tenant = tenant
			for id := range coflow.FlowID(fan) {
				resting[s.between(side, coflow.FlowKey{Coflow: 8, Flow: id}, 2).Key] = false
			}
			for _, h := range s.hosts {
				h.resting = resting
				h.lease(func(l *wire.Lease) { l.Settings.Lease, l.Settings.Variant = time.Minute, coflow.CentralOnly })
			}
			for _, c := range []struct {
				rests       bool
				least, most coflow.Rate
			}{{true, 0.1, 0.14}, {false, 0, 0.07}} {
				for key := range resting {
					resting[key] = c.rests
				}
				s.run(2 * time.Second) // a reader that was waiting is found out only by its next bytes
				before := read.offset
				s.run(10 * time.Second)
				if part := coflow.Rate(read.offset-before) / 10 / port; part < c.least || part > c.most {
					t.Errorf("%v, beside %s tenant's flows that rest (%v): it got %.3f of the port", side, name, c.rests, part)
				}
			}
		}
	}
}

func TestAReaderThatWaitsIsAskedOnlyAfterItHasHadBytes(t *testing.T) {
	s := newFanOut(t, coflow.Ingress, 1)
	idle := s.hosts[0].inbound.byKey[s.flows[fan-1].Key]
	for range 20 {
		answeredAt, offset := idle.answeredAt, idle.offset
		if s.run(100 * ms); idle.resting || idle.offset == offset && idle.answeredAt != answeredAt {
			t.Fatalf("it was asked again with nothing to read, or taken to rest (%v)", idle.resting)
		}
	}
}

// Their bytes are owed again at each nap, though they are read in the end.
func TestReadersThatNapCannotTakeThePortForTheSlice(t *testing.T) {
	for _, side := range sides {
		s, resting := newStage(t, 3), map[coflow.FlowKey]bool{}
		s.between(side, first, 1)
		s.tenant = 1
		var nappers []*Outbound
		for id := range coflow.FlowID(fan) {
			nappers = append(nappers, s.between(side, coflow.FlowKey{Coflow: 8, Flow: id}, 2))
		}
		for _, h := range s.hosts {
			h.resting = resting
			h.lease(func(l *wire.Lease) { l.Settings.Lease, l.Settings.Variant = time.Minute, coflow.CentralOnly })
		}
		for beat := range 200 {
			for i, out := range nappers {
				resting[out.Key] = (beat+i)%5 != 0
			}
			s.run(100 * ms)
		}
		var got coflow.Bytes
		for _, out := range nappers {
			got += out.offset
		}
		if part := float64(got) / float64(port.Over(s.now)); part > 0.2 {
			t.Errorf("%v: they got %.3f of the port, for a share of 0.05", side, part)
		}
	}
}

// flagged counts the messages with a flag that leave in a while, by flow.
func (s *stage) flagged(flag wire.Flags, span time.Duration) map[coflow.FlowKey]int {
	n := map[coflow.FlowKey]int{}
	for end := s.now + span; s.now < end; {
		s.run(1)
		for _, l := range s.mail {
			if l.message.Flags&flag != 0 {
				n[l.message.Key]++
			}
		}
	}
	return n
}

func TestAFlowThatIsBeingReadIsSeldomWatched(t *testing.T) {
	s := newStage(t, 2)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.flow(coflow.FlowKey{Coflow: first.Coflow, Flow: 1}, 0, 0, coflow.GB, coflow.GB) // so that the sender minds it
	s.hosts[0].resting = map[coflow.FlowKey]bool{{Coflow: first.Coflow, Flow: 1}: true}
	if n := s.flagged(wire.Read, 10*watchAfter)[first]; n == 0 || n > 25 {
		t.Errorf("%d messages were about its reads", n)
	}
}

func TestAReaderThatReportsNoReadsEarnsNoMoreRescues(t *testing.T) {
	for _, side := range sides {
		for _, minder := range sides {
			s := besideAGiant(t, side, 2)
			minding := s.flows[0].Peer
			if minder == coflow.Egress { // the sender, once it has more of the flows
				minding = 1 - minding
				s.flows = append(s.flows, s.flow(coflow.FlowKey{Coflow: 2, Flow: 2}, minding, 2, coflow.TB, coflow.TB))
			}
			s.run(time.Second) // by when only one end minds them
			resting := map[coflow.FlowKey]bool{}
			for _, out := range s.flows {
				resting[out.Key] = true
			}
			for _, h := range s.hosts {
				h.resting = resting
			}
			if s.run(3 * time.Second); s.stall(s.flows...) < 2*time.Second {
				t.Errorf("%v, minded at %v: its coflow moved %v ago", side, minder, s.stall(s.flows...))
			}
			if stall := s.hosts[minding].Stats(s.now).Stall; stall <= stillness || stall > 2*stillness {
				t.Errorf("%v, minded at %v: a first rescue went unread, and the longest stall is shown as %v", side, minder, stall)
			}
		}
	}
}

func TestAWatchEndsWithItsLink(t *testing.T) {
	s := besideAGiant(t, coflow.Egress, 2)
	for _, out := range s.flows {
		out.watchedAt = s.now // for a frame that the link then loses
	}
	s.breakLink(0, 1)
	if s.run(time.Second); s.flows[0].watchedAt != 0 || s.stall(s.flows...) > 450*ms {
		t.Errorf("the coflow has been still for %v", s.stall(s.flows...))
	}
}

func TestTimeWithoutABacklogIsNoStillness(t *testing.T) {
	s := newStage(t, 2)
	out := s.flow(first, 0, 1, 0, coflow.GB)
	s.hosts[0].Supply(s.now, out, 0, false)
	s.run(time.Second - ms)
	s.hosts[0].Supply(s.now, out, coflow.GB, false)
	s.hosts[1].resting = map[coflow.FlowKey]bool{first: true}
	if s.run(2 * ms); s.now-out.use.readAt > 2*gate.ReviewPeriod {
		t.Errorf("it is taken to have been still for %v", s.now-out.use.readAt)
	}
}

func TestAFlowThatIsGivenUpLeavesItsDebtToTheNext(t *testing.T) {
	s := newStage(t, 2)
	for _, h := range s.hosts {
		h.lease(func(l *wire.Lease) { l.Settings.Lease, l.Settings.Variant = time.Minute, coflow.CentralOnly })
	}
	for id := range coflow.FlowID(40) { // none lasts until a debt of its own would be paid
		out := s.between(coflow.Egress, coflow.FlowKey{Coflow: 1, Flow: id}, 1)
		s.run(250 * ms)
		s.hosts[0].AbortSend(s.now, out, "")
	}
	if got := s.hosts[1].got; got < (0.1 * port).Over(s.now-time.Second) {
		t.Errorf("its tenant got %d bytes in %v", got, s.now)
	}
}

func TestAnAnswerFromBeforeTheWatchedBytesIsNoRead(t *testing.T) {
	s := besideAGiant(t, coflow.Ingress, 1)
	h := s.hosts[0]
	in := h.inbound.all[0]
	h.clogged = true
	for in.watchedAt == 0 && s.now < 2*time.Second {
		s.run(ms)
	}
	if s.run(ms); in.watchedAt == 0 {
		t.Error("a reader that has yet to get the bytes is taken to have read them")
	}
}
