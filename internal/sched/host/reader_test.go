package host

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

// The port is full, so a flow that is read gets what the slice pays it.
func TestFlowsWhoseReadersRestLeaveTheSliceToOneThatIsRead(t *testing.T) {
	for _, side := range sides {
		for name, tenant := range map[string]coflow.Tenant{"its own": 0, "another": 1} {
			s := newSqueezed(t, 3, side)
			resting := map[coflow.FlowKey]bool{}
			read := s.between(side, first, 1)
			s.tenant = tenant
			for id := range coflow.FlowID(fan) {
				resting[s.between(side, coflow.FlowKey{Coflow: 8, Flow: id}, 2).Key] = false
			}
			for _, h := range s.hosts {
				h.resting = resting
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

// Their bytes are owed again at each nap, though they are read in the end.
func TestReadersThatNapCannotTakeThePortForTheSlice(t *testing.T) {
	for _, side := range sides {
		s := newSqueezed(t, 3, side)
		resting := map[coflow.FlowKey]bool{}
		s.between(side, first, 1)
		s.tenant = 1
		var nappers []*Outbound
		for id := range coflow.FlowID(fan) {
			nappers = append(nappers, s.between(side, coflow.FlowKey{Coflow: 8, Flow: id}, 2))
		}
		for _, h := range s.hosts {
			h.resting = resting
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

func TestAFlowThatIsGivenUpLeavesItsDeficitToTheNext(t *testing.T) {
	s := newSqueezed(t, 2, coflow.Egress)
	for id := range coflow.FlowID(40) { // none lasts until a deficit of its own would be paid
		out := s.between(coflow.Egress, coflow.FlowKey{Coflow: 2, Flow: id}, 1)
		s.run(250 * ms)
		s.hosts[0].Sender.Abort(s.now, out, "")
	}
	if got := s.hosts[1].got; got < (0.1 * port).Over(s.now-time.Second) {
		t.Errorf("its tenant got %d bytes in %v", got, s.now)
	}
}

func TestTimeWithoutABacklogIsNoStall(t *testing.T) {
	s := newTestNet(t, 2)
	out := s.flow(first, 0, 1, 0, coflow.GB)
	s.hosts[0].Sender.Supply(s.now, out, 0, false)
	s.run(time.Second - ms)
	s.hosts[0].Sender.Supply(s.now, out, coflow.GB, false)
	s.hosts[1].resting = map[coflow.FlowKey]bool{first: true}
	s.run(2 * ms)
	if s.now-s.hosts[1].Coflows.byID[first.Coflow].readAt > 2*gate.ReviewPeriod {
		t.Errorf("it is taken to have been still for %v", s.now-s.hosts[1].Coflows.byID[first.Coflow].readAt)
	}
}

func TestAReaderThatWaitsIsAskedOnlyAfterItHasHadBytes(t *testing.T) {
	s := newFanOut(t, coflow.Ingress, 1)
	idle := s.hosts[0].Receiver.flows.byKey[s.flows[fan-1].Key]
	s.messages(2*time.Second, func() {
		if idle.readerState == resting || idle.readerAskedAt != 0 && idle.readTo == idle.offset {
			t.Fatalf("it was asked again with nothing to read, or taken to rest (state %d)", idle.readerState)
		}
	})
}

func TestAReaderThatReportsNoReadsEarnsNoMoreProbes(t *testing.T) {
	const oneProbe = 32
	for _, side := range sides {
		s := starve(t, side, 1, 2)
		s.run(time.Second)
		resting := map[coflow.FlowKey]bool{}
		for _, out := range s.flows {
			resting[out.Key] = true
		}
		for _, h := range s.hosts {
			h.resting = resting
		}
		before := []coflow.Bytes{s.flows[0].offset, s.flows[1].offset}
		s.run(3 * time.Second)
		if s.stall(s.flows...) < 2*time.Second {
			t.Errorf("%v: its coflow moved %v ago", side, s.stall(s.flows...))
		}
		for i, out := range s.flows {
			if got := out.offset - before[i]; got > oneProbe {
				t.Errorf("%v: flow %d was given %d bytes that nobody read, which is more than one probe", side, i, got)
			}
		}
		if stall := s.hosts[s.flows[0].Peer].Stats(s.now).Stall; stall <= probeAfter || stall > 800*ms {
			t.Errorf("%v: a first probe went unread, and the longest stall is shown as %v", side, stall)
		}
	}
}

func TestAProbeEndsWithItsLink(t *testing.T) {
	s := starve(t, coflow.Egress, 1, 2)
	for _, in := range s.hosts[2].Receiver.flows.all {
		s.hosts[2].Receiver.sched.probe(s.now, in)
	}
	s.probeLeaves()
	s.inFlight = slices.DeleteFunc(s.inFlight, func(l packet) bool { return l.from == 2 || l.to == 2 })
	s.hosts[0].LinkDown(s.now, 2, coflow.Egress)
	s.hosts[2].LinkDown(s.now, 0, coflow.Ingress)
	s.run(time.Second)
	if s.stall(s.flows...) > 450*ms {
		t.Errorf("the coflow has been still for %v", s.stall(s.flows...))
	}
}

func TestAnAnswerFromBeforeAProbesBytesIsNoRead(t *testing.T) {
	s := starve(t, coflow.Ingress, 1, 1)
	h := s.hosts[0]
	in := h.Receiver.flows.byKey[s.flows[0].Key]
	s.probeLeaves()
	h.clogged = true
	readTo := in.readTo
	s.run(2 * gate.ReviewPeriod)
	if in.offset == readTo || in.readTo != readTo {
		t.Errorf("a reader that holds %d of %d bytes is taken to have read %d", in.held, in.offset, in.readTo)
	}
}

// Every reader says that it has read, though all but any one may be resting.
func TestAnUnseenReaderHasEveryFlowProbed(t *testing.T) {
	s := newSqueezed(t, 3, coflow.Ingress)
	for id := range coflow.FlowID(200) {
		s.between(coflow.Ingress, coflow.FlowKey{Coflow: 8, Flow: id}, 2)
	}
	for beat := range 50 {
		s.run(100 * ms)
		for in := range s.hosts[0].Receiver.Readers(8) {
			in.ReaderIsUnseen(s.now)
			if still := s.now - in.movedAt; beat >= 10 && still > 600*ms {
				t.Fatalf("%v has stood still for %v", in.Key, still)
			}
		}
	}
}

// The port is full, so the light tenant gets what the slice pays it: a tenth, or nearly all beside a reader that naps.
func TestAnAnswerThatIsOnlyLateIsNoNap(t *testing.T) {
	const late = 7 * ms
	for _, c := range []struct {
		away        time.Duration
		least, most coflow.Rate
	}{{0, 0.01, 0.015}, {late, 0.08, 0.13}} {
		s := newSqueezed(t, 2, coflow.Ingress)
		light := s.between(coflow.Ingress, first, 1)
		s.tenant, s.weight = 1, 9
		heavy := s.between(coflow.Ingress, coflow.FlowKey{Coflow: 8}, 1)
		h := s.hosts[0]
		h.resting = map[coflow.FlowKey]bool{heavy.Key: true}
		in := h.Receiver.flows.byKey[heavy.Key]
		h.Receiver.Answered(s.now, in, 0)
		for s.now < 5*time.Second {
			s.run(ms)
			if in.readerAskedAt != 0 && s.now-in.readerAskedAt >= late {
				h.Receiver.AnsweredAfter(s.now, in, in.held, c.away)
				in.readerAskedAt = s.now // as if bytes came all the time
			}
		}
		if part := coflow.Rate(light.offset) / 5 / port; part < c.least || part > c.most {
			t.Errorf("beside a reader that is away for %v of each answer's %v, it got %.3f of the port", c.away, late, part)
		}
	}
}
