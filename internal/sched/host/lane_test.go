package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

const segment = 2048

// A testLane is both ends of a connection whose signals and bytes arrive at once, and whose kernels grant nothing.
type testLane struct {
	lane.State
	seen     lane.State
	returned coflow.Bytes
	cut      bool // TCP sends nothing
	noBand   bool // the cores must relay its signals
	isNews   bool // its sender has missed each signal that is relayed
	heard    string
	out      *Outbound
	in       *Inbound
}

type testLaneEnd struct {
	*testLane
	side coflow.Side
}

func (e testLaneEnd) Look() lane.State {
	s := e.State
	s.Own, s.Segment, s.InBand = s.Moved, segment, !e.noBand
	if e.side == coflow.Ingress {
		s.Returned, e.returned = e.returned, 0
	}
	return s
}

func (l *testLane) Raise(s lane.Stage, _, to coflow.Bytes) bool {
	l.Limits[s] = to
	return true
}

func (l *testLane) Return(to coflow.Bytes) coflow.Bytes {
	was := l.Limits
	for s := range was {
		l.Limits[s] = min(was[s], to)
	}
	l.returned += was[lane.Credit] - l.Limits[lane.Credit]
	return was[lane.Send] - l.Limits[lane.Send]
}

func (*testLane) DateGrants(dates []lane.Dated, n coflow.Bytes) []lane.Dated {
	return append(dates, lane.Dated{Bytes: n})
}

func (*testLane) SetTerms(lane.Terms) {}
func (e testLaneEnd) Signal() string  { return fmt.Sprint(e.side, " with key ", e.Key) }

func (e testLaneEnd) Hear(signal string) bool {
	if e.side == coflow.Ingress {
		e.heard = signal
	}
	return e.isNews && e.side == coflow.Egress
}

// send sends whole segments, or all that is ready.
func (l *testLane) send() {
	n := min(l.Limits[lane.Send], l.Ready) - l.Moved
	if l.Moved+n < l.Ready {
		n -= n % segment
	}
	if !l.cut {
		l.Moved += max(n, 0)
	}
}

// A testKernel keeps the last budgets, and may have spent some of them unseen.
type testKernel struct {
	budgets [lane.Stages]lane.Budget
	until   coflow.Time
	unseen  coflow.Bytes
}

func (*testKernel) Passed(coflow.Side) lane.Tally                     { return noTally{} }
func (*testKernel) Taken(coflow.Side) (by [2]time.Duration)           { return by }
func (k *testKernel) Withdraw(coflow.Side, coflow.Bytes) coflow.Bytes { return k.unseen }
func (k *testKernel) Lend(_, until coflow.Time, budgets *[lane.Stages]lane.Budget) {
	k.until, k.budgets = until, *budgets
}

// A noTally has counted nothing, so all bytes are dated by their looks.
type noTally struct{}

func (noTally) Newest() int64                         { return -1 }
func (noTally) Take(int64, coflow.Bytes) coflow.Bytes { return 0 }

type laneNet struct {
	*testNet
	lanes []*testLane
}

func newLaneNet(t *testing.T, hosts int) *laneNet {
	s := &laneNet{testNet: newTestNet(t, hosts)}
	for _, h := range s.hosts {
		h.Kernel.Use(&testKernel{})
	}
	return s
}

func (s *laneNet) kernel(host int) *testKernel { return s.hosts[host].Kernel.book.kernel.(*testKernel) }

// large is the ticket of a coflow that is past the top queues. A lower ID ranks first.
func large(id coflow.ID) coflow.Ticket {
	return coflow.Ticket{Coflow: id, Weight: 1, Inherited: 2 * coflow.GB}
}

func (s *laneNet) connect(t coflow.Ticket, from, to coflow.Host, written coflow.Bytes) *testLane {
	s.t.Helper()
	l := &testLane{State: lane.State{Ready: written}}
	key := coflow.FlowKey{Coflow: t.Coflow, Flow: coflow.FirstTunnelFlow + coflow.FlowID(len(s.lanes))}
	var err error
	l.out, err = s.hosts[from].Sender.Open(s.now, t, key, to, 0, "")
	if err == nil {
		l.in, err = s.hosts[to].Receiver.Attach(s.now, t, key, 0, lane.Unlimited)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	s.hosts[from].Sender.SendOn(l.out, testLaneEnd{l, coflow.Egress})
	s.hosts[to].Receiver.ReceiveOn(s.now, l.in, testLaneEnd{l, coflow.Ingress})
	s.lanes = append(s.lanes, l)
	return l
}

// carry runs the hosts, and returns what has arrived at one.
func (s *laneNet) carry(span time.Duration, at coflow.Host) (arrived coflow.Bytes) {
	for end := s.now + span; s.now < end; s.run(1) {
		for _, l := range s.lanes {
			before := l.Moved
			l.send()
			if l.out.Peer == at {
				arrived += l.Moved - before
			}
			if l.in.HasSender() && (l.State != l.seen || l.in.lane.Segment == 0) {
				l.seen = l.State
				s.hosts[l.in.Peer].Sender.LookOut(s.now, l.out)
				s.hosts[l.out.Peer].Receiver.LookIn(s.now, l.in)
				l.in.held = l.in.offset // The test's readers answer with this.
				l.in.acked = l.in.held
			}
		}
	}
	return arrived
}

func (s *laneNet) expectFullPort(at coflow.Host, least float64) {
	s.t.Helper()
	if load := float64(s.carry(100*ms, at)) / float64(port.Over(100*ms)); load < least || load > 1.05 {
		s.t.Errorf("at %v the port has carried %.3f of its capacity", s.now, load)
	}
}

// Each of them has asked before a small coflow took its port, and would otherwise hold a frame of credit until that ends.
func TestManySendersThatBecomeFreeTogetherKeepToThePort(t *testing.T) {
	const senders = 300
	s := newLaneNet(t, 1+senders)
	for from := range coflow.Host(senders) {
		s.connect(large(1), 1+from, 0, coflow.GB)
	}
	s.carry(5*ms, 0)
	for from := range coflow.Host(senders) {
		s.connect(coflow.Ticket{Coflow: 2, Weight: 1}, 1+from, 1+(from+1)%senders, port.Over(150*ms))
	}
	s.carry(160*ms, 0)
	s.expectFullPort(0, 0.5)
}

func TestAStaleAskIsAnsweredWithOneFrame(t *testing.T) {
	s := newLaneNet(t, 3)
	s.connect(large(1), 1, 0, port.Over(10*ms))
	s.carry(2*ms, 0)
	waiting := s.connect(large(2), 2, 0, port.Over(10*ms))
	waiting.Limits[lane.Ask], waiting.cut = port.Over(3*ms), true
	s.carry(13*ms, 0)
	if got, frame := waiting.Limits[lane.Credit], s.hosts[0].gates[coflow.Ingress].Frame(&waiting.in.gated); got != frame {
		t.Errorf("its credit is %v, and a frame %v", got, frame)
	}
}

// Room that grew with the backlog made a port carry less than arrived, so the backlog never drained.
func TestWaitingAndIdleLanesKeepLittleOfAPort(t *testing.T) {
	s := newLaneNet(t, 2)
	for i := range coflow.Bytes(2000) {
		s.connect(large(1), 0, 1, i%2*coflow.GB).Limits = [lane.Stages]coflow.Bytes{i % 2 * 1000, i % 2 * 1000, i % 2 * 1000}
	}
	s.carry(50*ms, 1)
	for host, h := range s.hosts {
		lanes := []*lanePort{&h.Sender.sched.lanes, &h.Receiver.sched.lanes}[host]
		if kept := lanes.standing.kept + h.Sender.sched.late + h.Receiver.sched.late; kept > port.Over(100*ms)/50 {
			t.Errorf("host %d keeps room for %v", host, kept)
		}
	}
	s.expectFullPort(1, 0.97)
}

func TestIdleLanesGiveUpTheirStandingGrantsToOneThatIsUsed(t *testing.T) {
	s := newLaneNet(t, 2)
	for range 100 {
		s.connect(ticket, 0, 1, 0)
	}
	s.carry(10*ms, 1)
	l := s.connect(ticket, 0, 1, 0)
	for range 14 {
		l.Ready += 100
		s.carry(100*ms, 1)
	}
	if l.Limits[lane.Send] < l.Ready+segment {
		t.Errorf("the lane is %+v", l.State)
	}
}

func TestGrantsDoNotPileUpWhileAPathIsCut(t *testing.T) {
	s := newLaneNet(t, 3)
	for range 50 {
		s.connect(large(1), 0, 1, coflow.GB).cut = true
	}
	s.connect(large(2), 0, 2, coflow.GB)
	s.carry(time.Second, 1)
	s.expectFullPort(2, 0.95)
	for _, l := range s.lanes {
		if unused := l.Limits[lane.Send] - l.Moved; l.cut && unused != segment {
			t.Fatalf("a lane that is cut holds %v", unused)
		}
		l.cut = false
	}
	s.expectFullPort(1, 0.5)
}

// Each stalled sender keeps a segment for as long as it likes (U30).
func TestCreditCountsForAsLongAsItCanBeUsed(t *testing.T) {
	s := newLaneNet(t, 12)
	for i := range coflow.Host(500) {
		s.connect(large(1), 2+i%10, 0, segment).cut = true
	}
	s.carry(1500*ms, 0)
	s.connect(large(2), 1, 0, coflow.GB)
	s.carry(100*ms, 0)
	before := s.carry(99*ms, 0)
	for _, l := range s.lanes {
		l.cut = false
	}
	if load := float64(before+s.carry(ms, 0)) / float64(port.Over(100*ms)); load < 1 || load > 1.05 {
		t.Errorf("the port has carried %.3f of its capacity", load)
	}
}

// A few of its bytes would be of no use to TCP, and a probe that went back would have to wait at the receiver again.
func TestAProbeThatFindsNoRoomStaysWholeAndOutlastsRecalls(t *testing.T) {
	s := newLaneNet(t, 3)
	s.connect(large(1), 2, 1, coflow.GB)
	l := s.connect(large(2), 0, 1, coflow.GB)
	for range 10 {
		s.hosts[0].gates[coflow.Egress].Arrived(s.now, port.Over(time.Second))
		s.hosts[1].Receiver.sched.recallCredit(s.now)
		s.carry(50*ms, 1)
	}
	if l.Moved != 0 || l.out.credit < segment || !l.out.gated.AwaitsLargeProbe() {
		t.Errorf("the lane is %+v", l.State)
	}
}

func TestShortMessagesOfAStandingCoflowPassAFullPortButLongOnesDoNot(t *testing.T) {
	s := newLaneNet(t, 3)
	s.connect(large(1), 2, 1, coflow.GB)
	s.connect(large(1), 0, 2, coflow.GB)
	standing := coflow.StandingTicket(0, 1)
	long := s.connect(standing, 0, 1, 0)
	var shorts [5]*testLane // One lane may owe only one message.
	for i := range shorts {
		shorts[i] = s.connect(standing, 0, 1, 0)
	}
	s.carry(20*ms, 1)
	long.Ready = shortMessage + 1
	for messages := range 20 {
		if short := shorts[messages%len(shorts)]; short.Moved == short.Ready {
			short.Ready += 40 * coflow.KB
		}
		s.carry(3*ms, 1)
		if messages < len(shorts) && shorts[messages].Moved < shorts[messages].Ready {
			t.Fatalf("message %d has waited", messages)
		}
	}
	var passed coflow.Bytes
	for _, short := range shorts {
		passed += short.Moved
	}
	if most := 4*shortMessage + (port * shortShare).Over(60*ms); passed > most || long.Moved > 2*segment {
		t.Errorf("%v of short messages have passed, and %v of a long one", passed, long.Moved)
	}
}

func TestWhatTheKernelIsLent(t *testing.T) {
	s := newLaneNet(t, 3)
	bulk, small := s.connect(large(1), 0, 1, 0), s.connect(ticket, 0, 1, 0)
	s.carry(ms, 1)
	credit := &s.kernel(1).budgets[lane.Credit]
	if credit.Bar != lane.Last || credit.Room[0] < port.Over(100*ms) || credit.Room[1] > port.Over(105*ms) || credit.Window[0] <= 0 {
		t.Errorf("an idle port lends %+v", credit)
	}

	bulk.Ready = coflow.GB
	s.connect(large(1), 2, 1, coflow.GB)
	s.carry(150*ms, 1)
	if credit.Bar != bulk.in.lane.terms.Rank || small.in.lane.terms.Rank.Level >= credit.Bar.Level || credit.Room[1] > port.Over(5*ms) {
		t.Errorf("a full port lends %+v", credit)
	}

	s.kernel(1).unseen = port.Over(50 * ms)
	if arrived := s.carry(40*ms, 1); arrived > port.Over(creditWindow) {
		t.Errorf("the core has granted %v that the kernel had spent", arrived)
	}

	s.hosts[1].lease(func(*wire.Lease) {})
	s.carry(coflow.DefaultSettings().Lease-gate.ReviewPeriod/2, 1)
	s.carry(ms, 1)
	if s.kernel(1).until != s.hosts[1].terms.Ends() {
		t.Error("a budget outlasts the lease")
	}
	s.carry(gate.ReviewPeriod, 1)
	if s.kernel(1).until > s.now {
		t.Error("a host lends at the floor")
	}
}

// The receiver's step never returned.
func TestALaneMayEndBeforeItsFlowHasAReader(t *testing.T) {
	s := newLaneNet(t, 2)
	l := &testLane{}
	out, _ := s.hosts[0].Sender.Open(s.now, ticket, first, 1, 0, "")
	s.hosts[0].Sender.SendOn(out, testLaneEnd{l, coflow.Egress})
	s.run(ms)
	s.hosts[0].Sender.FinishLane(s.now, out, 100)
	s.run(ms)
	in, _ := s.hosts[1].Receiver.Attach(s.now, ticket, first, 0, lane.Unlimited)
	s.hosts[1].Receiver.ReceiveOn(s.now, in, testLaneEnd{l, coflow.Ingress})
	if waiting := s.hosts[1].gates[coflow.Ingress].First(gate.NeedGrant); waiting != nil || !in.finished || in.Announced() != 100 {
		t.Errorf("it waits: %v, is finished: %v, and has %d bytes", waiting != nil, in.finished, in.Announced())
	}
}

// A testPayer pays the floor on an ingress port.
type testPayer struct{ paid, funds coflow.Bytes }

func (p *testPayer) CollectFloor(side coflow.Side) (paid coflow.Bytes) {
	if side == coflow.Ingress {
		paid, p.paid = p.paid, 0
	}
	return paid
}

func (p *testPayer) FundFloor(side coflow.Side, n coflow.Bytes) {
	if side == coflow.Ingress {
		p.funds = n
	}
}

func TestTheFloorTakesOfAFullPortJustWhatItUses(t *testing.T) {
	for _, wanted := range []float64{0, 0.2, 0.5} {
		s := newLaneNet(t, 2)
		s.connect(large(1), 0, 1, coflow.GB)
		var payer testPayer
		var floors, gates float64
		for round := range 50 {
			s.hosts[1].Kernel.FundFloor(s.now, &payer, lane.FloorUse{Connections: 1, Moved: [2]coflow.Bytes{coflow.Ingress: payer.paid}})
			payer.paid = min(payer.funds, (port * coflow.Rate(wanted)).Over(10*ms))
			if arrived := s.carry(10*ms, 1); round >= 30 {
				floors += float64(payer.paid) / float64(port.Over(200*ms))
				gates += float64(arrived) / float64(port.Over(200*ms))
			}
		}
		if floors < 0.9*wanted || floors+gates < 0.93 || floors+gates > 1.05 {
			t.Errorf("the floor got %.2f of the port for %.2f, and the gate granted %.2f", floors, wanted, gates)
		}
	}
}

func TestAPortKeepsRoomForAFloorThatHasJustEnded(t *testing.T) {
	s := newLaneNet(t, 2)
	s.connect(large(1), 0, 1, coflow.GB)
	s.hosts[1].Kernel.FundFloor(s.now, &testPayer{paid: port.Over(30 * ms)}, lane.FloorUse{})
	if arrived := s.carry(100*ms, 1); arrived > port.Over(75*ms) {
		t.Errorf("%v have arrived, although the floor may have paid for 30 ms", arrived)
	}
	s.carry(110*ms, 1)
	s.expectFullPort(1, 0.95)
}

// An observing gate takes its port for far faster than it is, so every tenant seems to be behind on its share.
func TestObservingLeavesNoDebtForEnforcingToPay(t *testing.T) {
	s := newLaneNet(t, 3)
	setMode := func(mode coflow.Mode) {
		for _, a := range s.hosts {
			a.lease(func(l *wire.Lease) { l.Settings.Lease, l.Settings.Mode = time.Minute, mode })
		}
	}
	setMode(coflow.Observe)
	giant := s.connect(large(1), 2, 1, 0)
	for range 2000 {
		giant.Ready += port.Over(ms)
		giant.Moved = max(giant.Ready-coflow.MB, 0)
		giant.cut = true
		s.carry(ms, 1)
	}
	setMode(coflow.Enforce)
	giant.cut, giant.Ready = false, coflow.TB
	s.carry(500*ms, 1)
	small := s.connect(coflow.Ticket{Coflow: 2, Tenant: 1, Weight: 1}, 0, 1, 0)
	if took, alone := s.timeOf(5*coflow.MB, small), port.Time(5*coflow.MB); took > 2*alone {
		t.Errorf("a small coflow took %v, and would take %v alone", took, alone)
	}
}

// A program that claims nothing writes before the far agent has told its key. The kernel asks only once, which may be lost.
func TestAnAskThatWasRelayedWithNoKeyIsRelayedAgain(t *testing.T) {
	s := newLaneNet(t, 2)
	l := s.connect(ticket, 0, 1, 24)
	l.noBand, l.cut = true, true
	for key := range uint32(2) {
		l.Key = key
		s.carry(3*ms, 1)
		if want := (testLaneEnd{l, coflow.Egress}).Signal(); l.heard != want {
			t.Errorf("the receiver has heard %q, want %q", l.heard, want)
		}
	}
}

func TestAnObservingHostCountsTheRoundTripsBeforeABacklog(t *testing.T) {
	const rtt = 20 * ms
	s := newLaneNet(t, 2)
	h := s.hosts[1]
	h.lease(func(l *wire.Lease) { l.Settings.Lease, l.Settings.Mode = time.Minute, coflow.Observe })
	f := &s.connect(large(1), 0, 1, 0).in.flow
	s.carry(ms, 1)
	f.peer.RTT.Smoothed = rtt
	now := s.now
	for _, c := range []struct{ pause, want time.Duration }{{0, 2*rtt + ms}, {time.Second, rtt + ms}, {3 * ms, 4 * ms}} {
		before := f.coflow.busy.read(now)
		h.Receiver.sched.setActivity(now+c.pause, f, backloggedNow)
		now += c.pause + ms
		h.Receiver.sched.setActivity(now, f, backloggedLately)
		if got := f.coflow.busy.read(now) - before; got != c.want {
			t.Errorf("a backlog of 1ms after a pause of %v counts as %v, want %v", c.pause, got, c.want)
		}
	}
}

func TestOnlyALaneThatHasFinishedWithNoBytesIsDismissed(t *testing.T) {
	s := newLaneNet(t, 2)
	h := s.hosts[0]
	empty, unread, unfinished := s.connect(large(1), 0, 1, 0), s.connect(large(1), 0, 1, 1), s.connect(large(1), 0, 1, 0)
	s.carry(10*ms, 1)
	h.Sender.FinishLane(s.now, empty.out, 0)
	h.Sender.FinishLane(s.now, unread.out, 1)
	for _, when := range []string{"before", "after"} {
		for _, l := range []*testLane{empty, unread, unfinished} {
			h.Sender.DismissLane(s.now, l.out)
		}
		if open := empty.out.coflow.reportedPorts(s.now)[coflow.Egress].Open; open != 2 {
			t.Errorf("%s the empty flow's Done, the leader is told of %d open flows, want 2", when, open)
		}
		s.carry(10*ms, 1)
		s.hosts[1].Receiver.Confirm(s.now, empty.in)
		s.carry(10*ms, 1)
	}
	if !empty.out.ended {
		t.Error("the empty flow has not ended")
	}
}

// T91
func TestAnOvercrowdedPortRefusesOnlyNewCoflowsOfTheCrowdsTenant(t *testing.T) {
	s := newLaneNet(t, 2)
	h := s.hosts[0]
	h.lease(func(l *wire.Lease) { l.Settings.Lease, l.Capacity = time.Minute, 4*coflow.Mbps })
	for id := range coflow.ID(200) {
		if id == 150 {
			s.carry(50*ms, 0)
			if h.IsOvercrowded(large(999)) {
				t.Error("a coflow is refused that the port has a turn for")
			}
		}
		s.connect(large(1+id), 1, 0, coflow.GB)
	}
	s.carry(50*ms, 0)
	others := large(999)
	others.Tenant++
	if fresh, waiting, other := h.IsOvercrowded(large(999)), h.IsOvercrowded(large(7)), h.IsOvercrowded(others); !fresh || waiting || other {
		t.Errorf("refused: a new coflow %v, one that waits %v, another tenant's %v", fresh, waiting, other)
	}
}

// A request's own coflow waits for it in the other direction, and so does the next claim of its connection.
func TestRequestsOfALargeCoflowPassAFullPortButAStreamOfThemDoesNot(t *testing.T) {
	s := newLaneNet(t, 3)
	s.connect(large(1), 2, 1, coflow.GB)
	s.connect(large(1), 0, 2, coflow.GB)
	l := s.connect(coflow.Ticket{Coflow: 2, Weight: 1, Inherited: 100 * coflow.GB}, 0, 1, 0)
	s.carry(20*ms, 1)
	for _, n := range []coflow.Bytes{longestRequest, 20, 1} {
		l.Ready += n
		s.carry(2*ms, 1)
		if l.Moved < l.Ready {
			t.Fatalf("a request of %v has waited", n)
		}
	}
	before := l.Moved
	for range 50 {
		l.Ready = max(l.Ready, l.Moved+longestRequest)
		s.carry(ms/2, 1)
	}
	if passed := l.Moved - before; passed > shortMessage+(port*shortShare).Over(25*ms) {
		t.Errorf("%v of requests have passed", passed)
	}
}
