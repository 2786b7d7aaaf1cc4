package host

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	port = 1000 * coflow.Mbps
	ms   = time.Millisecond
)

var (
	ticket = coflow.Ticket{Coflow: 7, Weight: 1, Turnover: 1}
	first  = coflow.FlowKey{Coflow: 7}
)

// A testNet holds a few hosts whose messages arrive at the next tick.
type testNet struct {
	t        *testing.T
	now      coflow.Time
	hosts    []*testHost
	inFlight []packet
	spare    []packet // memory for the next inFlight

	// These are of the next flow.
	tenant   coflow.Tenant
	weight   float64
	attained coflow.Bytes
}

type packet struct {
	from, to coflow.Host
	message  wire.Message
	arrives  coflow.Time
}

// A testHost is a host with a shell that takes notes, and a reader that takes everything.
type testHost struct {
	*Host
	net      *testNet
	id       coflow.Host
	delay    time.Duration               // added to each message from it or to it
	arrivals map[coflow.Host]coflow.Time // of its last message to each peer
	paused   bool
	resting  map[coflow.FlowKey]bool // readers that leave their bytes in the buffer
	sent     int                     // messages
	clogged  bool                    // what it receives does not get to its readers
	reports  []*wire.Report
	ends     map[coflow.FlowKey]error
	endings  int // of coflows
	got      coflow.Bytes
	sought   coflow.Bytes
	finished []*Inbound
	asked    []*Inbound
	leases   uint64

	incarnation uint64                       // of its next start
	onFrame     func(*Inbound, coflow.Bytes) // takes the place of its reader, if it is set
}

func newTestNet(t *testing.T, hosts int) *testNet {
	s := &testNet{t: t, weight: ticket.Weight}
	for range hosts {
		s.addHost()
	}
	return s
}

func (s *testNet) addHost() coflow.Host {
	a := &testHost{net: s, id: coflow.Host(len(s.hosts)), arrivals: map[coflow.Host]coflow.Time{}}
	a.start()
	s.hosts = append(s.hosts, a)
	return a.id
}

func (a *testHost) start() {
	a.ends = map[coflow.FlowKey]error{}
	a.leases = 0
	a.Host = New(a.net.now, Config{Host: a.id, Incarnation: a.incarnation, Capacity: port, Settings: coflow.DefaultSettings(), PeerTimeout: 3 * time.Second}, a)
	a.lease(func(l *wire.Lease) { l.Settings.Lease = time.Minute })
}

func (a *testHost) lease(edit func(*wire.Lease)) {
	a.leases++
	l := wire.Lease{Host: a.id, Incarnation: a.incarnation, Fence: wire.Fence{Term: 2, Seq: a.leases}, Answers: a.net.now, Settings: coflow.DefaultSettings(), Capacity: port}
	l.Settings.ShareLag = time.Hour // Weights would otherwise serve the flows that these tests leave to the slice and to probes.
	edit(&l)
	a.Lease(a.net.now, &l)
}

// expireLease leaves a host at the floor.
func (a *testHost) expireLease() { a.terms.Expire(a.net.now) }

func (a *testHost) Send(peer coflow.Host, m *wire.Message, _ *Outbound) {
	a.sent++
	// A link keeps its order, also when its path grows shorter.
	a.arrivals[peer] = max(a.arrivals[peer], a.net.now+a.delay+a.net.hosts[peer].delay)
	a.net.inFlight = append(a.net.inFlight, packet{a.id, peer, *m, a.arrivals[peer]})
}
func (a *testHost) Report(r *wire.Report)                 { a.reports = append(a.reports, r) }
func (a *testHost) Seek(_ *Outbound, offset coflow.Bytes) { a.sought = offset }
func (a *testHost) Acked(*Outbound, coflow.Bytes)         {}
func (a *testHost) SendEnded(out *Outbound, err error)    { a.ends[out.Key] = err }
func (a *testHost) Ask(in *Inbound)                       { a.asked = append(a.asked, in) }
func (a *testHost) Offered(*Inbound)                      {}
func (a *testHost) Finished(in *Inbound, _ coflow.Bytes)  { a.finished = append(a.finished, in) }
func (a *testHost) ReceiveEnded(in *Inbound, err error)   { a.ends[in.Key] = err }
func (a *testHost) Sealed(coflow.ID)                      {}
func (a *testHost) Ended(coflow.ID, coflow.State)         { a.endings++ }

func (s *testNet) run(span time.Duration) {
	for end := s.now + span; s.now < end; s.now += 100 * time.Microsecond {
		packets := s.inFlight
		s.inFlight, s.spare = s.spare[:0], nil
		for i := range packets {
			l := &packets[i]
			if a := s.hosts[l.to]; a.paused || l.arrives > s.now {
				s.inFlight = append(s.inFlight, *l)
			} else if in := a.Receive(s.now, l.from, &l.message); in != nil {
				a.got += l.message.Bytes
				a.hand(in, l.message.Bytes)
			}
		}
		s.spare = packets
		for _, a := range s.hosts {
			if !a.paused {
				a.answer()
				a.Step(s.now)
			}
		}
	}
}

func (a *testHost) answer() {
	a.asked = slices.DeleteFunc(a.asked, func(in *Inbound) bool {
		if !a.resting[in.Key] {
			a.Receiver.Answered(a.net.now, in, in.held)
		}
		return !a.resting[in.Key]
	})
}

func (a *testHost) hand(in *Inbound, n coflow.Bytes) {
	if a.onFrame != nil {
		a.onFrame(in, n)
	} else if !a.clogged {
		a.Receiver.Taken(a.net.now, in, in.offset, in.limit)
	}
}

// flow opens a flow with all its bytes ready, and gives it a reader with so much room.
func (s *testNet) flow(key coflow.FlowKey, from, to coflow.Host, size, room coflow.Bytes) *Outbound {
	s.t.Helper()
	t := ticket
	t.Coflow = key.Coflow
	t.Tenant = s.tenant
	t.Weight = s.weight
	t.Inherited = s.attained
	out, err := s.hosts[from].Sender.Open(s.now, t, key, to, 0, "")
	if err == nil {
		s.hosts[from].Sender.Supply(s.now, out, size, true)
		_, err = s.hosts[to].Receiver.Attach(s.now, t, key, 0, room)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return out
}

func (s *testNet) wantEnd(host int, key coflow.FlowKey, want error) {
	s.t.Helper()
	if got, ended := s.hosts[host].ends[key]; !ended || !errors.Is(got, want) {
		s.t.Fatalf("on host %d %v ended: %v, with %v; want %v", host, key, ended, got, want)
	}
}

func (s *testNet) breakLink(from, to coflow.Host) {
	s.inFlight = nil
	s.hosts[from].LinkDown(s.now, to, coflow.Egress)
	s.hosts[to].LinkDown(s.now, from, coflow.Ingress)
}

// due is a flow's share of the slice on this host's port, whatever its other port allows.
func (a *testHost) due(f *flow) coflow.Rate {
	g := a.gates[f.side]
	unbounded := f.gated
	g.Hear(a.net.now, &unbounded, 0, 100*port)
	return g.Entitled(&unbounded)
}

func (a *testHost) acknowledged() bool {
	return slices.ContainsFunc(a.reports, func(r *wire.Report) bool { return len(r.Acks) > 0 })
}

func TestNoOneHearsOfAFlowsEndBeforeItsApplicationConfirms(t *testing.T) {
	for _, size := range []coflow.Bytes{0, 1, coflow.MB} {
		s := newTestNet(t, 2)
		s.flow(first, 0, 1, size, coflow.GB)
		s.run(time.Second)
		receiver := s.hosts[1]
		if receiver.got != size || len(receiver.finished) != 1 || len(s.hosts[0].ends) > 0 || receiver.acknowledged() {
			t.Fatalf("of %d bytes %d came; ends %v, acknowledged %v", size, receiver.got, s.hosts[0].ends, receiver.acknowledged())
		}
		receiver.Receiver.Confirm(s.now, receiver.finished[0])
		s.run(time.Millisecond)
		s.wantEnd(0, first, nil)
		if !receiver.acknowledged() {
			t.Error("the leader was not told at once")
		}
	}
}

func TestAFlowResumesWhereItsReceiverStands(t *testing.T) {
	s := newTestNet(t, 2)
	out := s.flow(first, 0, 1, 10*coflow.MB, coflow.GB)
	for s.run(20 * time.Millisecond); !slices.ContainsFunc(s.inFlight, func(l packet) bool { return l.message.Kind == wire.Data }); {
		s.run(1)
	}
	s.breakLink(0, 1) // with a frame in flight
	s.run(10 * time.Millisecond)
	if sought, got := s.hosts[0].sought, s.hosts[1].got; sought != got {
		t.Fatalf("the sender went back to %d, and the receiver has %d", sought, got)
	}
	s.hosts[0].Sender.Supply(s.now, out, 10*coflow.MB, true)
	s.run(100 * time.Millisecond)
	s.hosts[1].Receiver.Confirm(s.now, s.hosts[1].finished[0])
	s.breakLink(0, 1) // and with Done
	s.run(10 * time.Millisecond)
	s.wantEnd(0, first, nil)
	if s.hosts[1].got != 10*coflow.MB {
		t.Errorf("%d bytes came", s.hosts[1].got)
	}
}

func TestAPeerThatNeverReturnsFailsTheFlow(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.run(10 * time.Millisecond)
	for range 35 {
		s.breakLink(0, 1)
		s.hosts[0].Step(s.now)
		s.hosts[1].Step(s.now)
		s.now += 100 * time.Millisecond
	}
	s.wantEnd(0, first, ErrPeerLost)
	s.wantEnd(1, first, ErrPeerLost)
}

func TestAStalledReaderOrAPausedSenderHoldsBackOnlyItself(t *testing.T) {
	s := newTestNet(t, 3)
	s.flow(coflow.FlowKey{Coflow: 1}, 0, 2, coflow.GB, coflow.KB)
	for id := range coflow.FlowID(5) {
		s.flow(coflow.FlowKey{Coflow: 2, Flow: id}, 1, 2, coflow.GB, coflow.GB)
	}
	s.run(5 * time.Millisecond)
	s.hosts[1].paused = true // with credit in hand
	s.flow(coflow.FlowKey{Coflow: 3}, 0, 2, coflow.GB, coflow.GB)
	s.run(time.Second)
	if s.hosts[2].got < port.Over(900*time.Millisecond) {
		t.Errorf("only %d bytes came in a second", s.hosts[2].got)
	}
}

func TestASmallCoflowPassesAGiantAtOnce(t *testing.T) {
	s := newTestNet(t, 3)
	s.flow(coflow.FlowKey{Coflow: 1}, 0, 2, coflow.GB, coflow.GB)
	s.run(time.Second)
	s.flow(first, 1, 2, port.Over(3*time.Millisecond), coflow.GB)
	s.run(4 * time.Millisecond)
	if len(s.hosts[2].finished) != 1 {
		t.Error("3 ms of bytes took more than 4 ms")
	}
}

func TestFlowsOverALongPathLeaveTheSliceToTheOthers(t *testing.T) {
	s := newTestNet(t, 3)
	near := s.flow(coflow.FlowKey{Coflow: 1}, 0, 1, 100*coflow.GB, 100*coflow.GB)
	s.flow(coflow.FlowKey{Coflow: 2}, 0, 2, 100*coflow.GB, 100*coflow.GB)
	s.flow(coflow.FlowKey{Coflow: 3}, 2, 1, 100*coflow.GB, 100*coflow.GB)
	for _, c := range []struct {
		roundTrip time.Duration
		part      coflow.Rate
	}{{0, 0.05}, {40 * time.Millisecond, 0.1}, {10 * time.Millisecond, 0.05}} {
		s.hosts[2].delay = c.roundTrip / 2
		s.run(1500 * time.Millisecond)
		egress := s.hosts[0].due(&near.flow)
		ingress := s.hosts[1].due(&s.hosts[1].Receiver.flows.byKey[near.Key].flow)
		if egress != c.part*port || ingress != c.part*port {
			t.Errorf("beside paths of %v the near flow is due %g and %g of its ports, want %g", c.roundTrip, egress/port, ingress/port, c.part)
		}
	}
}

func TestAStarvedCoflowIsServedWithHalfASecondToSpare(t *testing.T) {
	s := newTestNet(t, 3)
	var starved []*Outbound
	for id := range coflow.ID(100) { // one in a hundred is due too little for the slice to pay it often
		starved = append(starved, s.flow(coflow.FlowKey{Coflow: 1 + id}, 0, 1, 100*coflow.GB, 100*coflow.GB))
	}
	for range 300 {
		s.run(10 * time.Millisecond)
		for _, out := range starved {
			if waited := s.now - out.movedAt; waited > 450*time.Millisecond {
				t.Fatalf("%v has waited for %v", out.Key, waited)
			}
		}
	}
}

// A receiver takes no reservation for a flow that has no reader. This flow is so short that its sender makes no other.
func TestAReservationThatCameBeforeTheReaderIsToldAgain(t *testing.T) {
	const size = 1000
	s := newTestNet(t, 3)
	s.flow(first, 0, 1, 100*coflow.GB, 100*coflow.GB)
	s.run(200 * ms)
	s.hosts[1].paused = true // So the tenant falls behind.
	s.run(time.Second)
	key := coflow.FlowKey{Coflow: first.Coflow, Flow: 1}
	tk := s.hosts[0].Coflows.byID[key.Coflow].ticket
	out, err := s.hosts[0].Sender.Open(s.now, tk, key, 2, 0, "")
	if err != nil {
		t.Fatal(err)
	}
	s.hosts[0].Sender.Supply(s.now, out, size, true)
	s.run(400 * ms)
	if !out.gated.Unmatched() {
		t.Fatal("the sender has reserved nothing")
	}
	in, err := s.hosts[2].Receiver.Attach(s.now, tk, key, 0, coflow.GB)
	if err != nil {
		t.Fatal(err)
	}
	for range 100 {
		s.hosts[2].gates[coflow.Ingress].Arrived(s.now, coflow.TB) // The port is full, so no bytes bring the news along.
		s.run(10 * ms)
	}
	if in.offset > 0 {
		t.Fatal("bytes have passed the full port")
	}
	if got := in.gated.Reserved(); got != size {
		t.Errorf("the receiver takes %d bytes for reserved, and the sender %d", got, out.gated.Reserved())
	}
}

func TestFlowsThatMayNotBe(t *testing.T) {
	s := newTestNet(t, 3)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	stray := coflow.FlowKey{Coflow: 7, Flow: 5}
	s.flow(stray, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Millisecond)
	if _, err := s.hosts[0].Sender.Open(s.now, ticket, first, 2, 0, ""); !errors.Is(err, ErrDuplicateFlow) {
		t.Errorf("a second flow with one ID: %v", err)
	}
	if _, err := s.hosts[2].Sender.Open(s.now, ticket, first, 1, 0, ""); err != nil {
		t.Fatal(err)
	}
	s.hosts[1].lease(func(l *wire.Lease) {
		l.Sealed = []wire.Sealed{{Coflow: 7, Seal: coflow.Seal{Flows: coflow.FirstFlows(1)}}}
	})
	s.run(time.Millisecond)
	s.wantEnd(2, first, ErrDuplicateFlow)
	s.wantEnd(0, stray, ErrNotSealed)
	if _, ended := s.hosts[0].ends[first]; ended {
		t.Fatal("they harmed the rightful flow")
	}
	s.hosts[1].lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: 7, State: coflow.Cancelled}} })
	s.run(time.Millisecond)
	s.wantEnd(0, first, ErrCoflowEnded)
}

func TestBytesWithoutCreditEndTheFlow(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.run(1)
	s.inFlight = append(s.inFlight, packet{0, 1, wire.Message{Key: first, Kind: wire.Data, Bytes: coflow.MB}, 0})
	s.run(time.Millisecond)
	s.wantEnd(1, first, ErrProtocol)
}

func TestLeasesAreFencedAndCountFromTheReport(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	s.run(time.Second)
	a.lease(func(l *wire.Lease) { l.Answers -= time.Second }) // a second late, so one is left
	for _, stale := range []func(*wire.Lease){
		func(l *wire.Lease) { l.Fence.Term = 1 },
		func(l *wire.Lease) { l.Fence.Seq = 1 },
		func(l *wire.Lease) { l.Incarnation = 9 },
		func(l *wire.Lease) { l.Answers += time.Hour },
		func(l *wire.Lease) { l.Renews = l.Answers + time.Hour },
	} {
		a.lease(stale)
	}
	s.run(990 * time.Millisecond)
	if a.Stats(s.now).Floor {
		t.Error("the lease ended early")
	}
	s.run(20 * time.Millisecond)
	if !a.Stats(s.now).Floor {
		t.Error("the lease has not ended")
	}
	a.lease(func(*wire.Lease) {})
	s.run(1)
	if a.Stats(s.now).Floor || !a.reports[len(a.reports)-1].Full {
		t.Error("after missing leases, a host should leave the floor and report everything")
	}
}

// FuzzAHostilePeer has host 2 say anything about any flow. That may end its own flows, and no one else's.
func FuzzAHostilePeer(f *testing.F) {
	f.Add([]byte("\x01\x01\x00\x00\x00\x00\x00\xff\x00\xff\x00\x00\x00\x03\x01\x00\x00\x00\x10\x00\xff\x00\xff\x00\x00\x00"))
	f.Add([]byte("\x06\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x07\x01\x04\x00\x00\xff\xff\x00\x00\x00\x00\xff\xff"))
	f.Fuzz(func(t *testing.T, script []byte) {
		s := newTestNet(t, 3)
		s.flow(first, 0, 1, coflow.MB, coflow.GB)
		s.flow(coflow.FlowKey{Coflow: 7, Flow: 1}, 2, 1, coflow.MB, coflow.GB)
		s.flow(coflow.FlowKey{Coflow: 7, Flow: 2}, 0, 2, coflow.MB, coflow.GB)
		s.run(time.Millisecond)
		for b := range slices.Chunk(script[:min(len(script)/13, 50)*13], 13) {
			at := func(i int) coflow.Bytes { return coflow.Bytes(binary.LittleEndian.Uint16(b[i:])) << (b[2] >> 3) }
			m := wire.Message{
				Key: coflow.FlowKey{Coflow: 7, Flow: coflow.FlowID(b[1] % 4)}, Kind: wire.Open + wire.Kind(b[0]-1)%wire.AbortReceive,
				Flags: wire.Flags(b[2]&7 | b[1]&^7), Offset: at(3), Bytes: at(5), Ready: at(7), Want: at(9), Reserved: at(11),
				Share: coflow.Rate(at(10)),
			}
			s.inFlight = append(s.inFlight, packet{2, 0, m, 0}, packet{2, 1, m, 0})
			s.run(200 * time.Microsecond)
		}
		s.run(1500 * time.Millisecond)
		if !slices.ContainsFunc(s.hosts[1].finished, func(in *Inbound) bool { return in.Key == first && in.offset == coflow.MB }) {
			t.Errorf("the honest flow did not arrive: %v, %v", s.hosts[0].ends, s.hosts[1].ends)
		}
	})
}

// A report that the leader cannot decode would cost the host its lease for good, and with it every tenant's coflows.
func TestAMillionAcknowledgementsReachANewLeader(t *testing.T) {
	const flows = 1<<20 + 1
	s := newTestNet(t, 1)
	a := s.hosts[0]
	for id := range coflow.FlowID(flows) {
		a.Receiver.Reconfirm(s.now, ticket, coflow.FlowKey{Coflow: ticket.Coflow, Flow: id}, 1, 0)
	}
	s.run(time.Millisecond)
	a.reports = nil
	a.LeaderChanged(s.now)
	s.run(time.Second)
	var heard coflow.FlowSet
	var r wire.Report
	for _, sent := range a.reports {
		if err := r.Decode(sent.Append(nil)); err != nil {
			t.Fatal(err)
		}
		for _, ack := range r.Acks {
			heard.Add(ack.Flow)
		}
	}
	if heard.Len() != flows {
		t.Errorf("the leader heard of %d flows, want %d", heard.Len(), flows)
	}
}

func TestAskGrowsWithItsSupply(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	receiver := s.hosts[1]
	out, _ := sender.Sender.Open(s.now, ticket, first, 1, 0, "")
	in, _ := receiver.Receiver.Attach(s.now, ticket, first, 0, coflow.GB)
	for _, ready := range []coflow.Bytes{1000, 100 * coflow.KB, 200 * coflow.KB} {
		sender.Sender.Supply(s.now, out, ready, false)
		sender.Step(s.now)
	}
	sender.paused = true
	s.run(time.Millisecond)
	if in.want != 200*coflow.KB {
		t.Errorf("before any byte had left, it asked for %d", in.want)
	}
}

func TestDamagedFlowResumesUnlessTheSameBytesKeepFailing(t *testing.T) {
	for times, want := range map[int]error{maxDamage - 1: nil, maxDamage: ErrAborted} {
		s := newTestNet(t, 2)
		const size, room = coflow.MB, 100 * coflow.KB
		out := s.flow(first, 0, 1, size, room)
		receiver := s.hosts[1]
		var in *Inbound
		for range times {
			s.run(10 * time.Millisecond)
			in = receiver.Receiver.Reading(0, first)
			receiver.Receiver.Damaged(s.now, 0, first)
		}
		receiver.Receiver.Taken(s.now, in, room, size)
		s.run(100 * time.Millisecond)
		receiver.Receiver.Confirm(s.now, in)
		s.run(time.Millisecond)
		s.wantEnd(0, first, want)
		if want == nil && (receiver.got != size || out.offset != size) {
			t.Errorf("%d bytes came", receiver.got)
		}
	}
}
