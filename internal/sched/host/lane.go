package host

import (
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A flow in place has a lane, through which its asks and credit go instead of through messages. Its offset is what has
// really passed the port. It waits at the same gates as any flow, and its messages carry all else: its opening and end, the
// slice, and how many bytes were its own.
//
// TCP cannot use less than a segment. So no grant is smaller, and what is left of one counts as nothing until the next.

const (
	// lendFor is how long a kernel may go on without the core.
	lendFor = 100 * time.Millisecond
	// shortestLaneNap is shortestNap for a lane, whose reader the shell can only poll.
	shortestLaneNap = 25 * time.Millisecond
	// repeatsShare is the part of a port that may go to repeating asks.
	repeatsShare = 0.005
	// mostOwed is the most of every 100 ms that a port keeps for announcements.
	mostOwed = 5 * time.Millisecond
	// signalSize is that of a signal's TCP option.
	signalSize = 40
	// lateStep is how late a step must be for the kernel to serve lanes out of their turn within a coflow.
	lateStep = 200 * time.Microsecond
)

// A laneBook is what a host knows of all its lanes.
type laneBook struct {
	kernel         lane.Kernel
	open           int
	budgets        [lane.Stages]lane.Budget
	lentUntil      coflow.Time
	repeatsPaidAt  coflow.Time // a token bucket
	ports          [2]standingAccount
	floor          recentFloor
	largestSegment coflow.Bytes
	// The egress port has granted so much that TCP is about to send, and so much that it has failed to.
	unsent, stuck coflow.Bytes
	// A review announces the bytes of all lanes at once, so each port keeps room for those messages.
	owed [2]coflow.Bytes
}

// A laneEnd is a flow's lane.
type laneEnd struct {
	lane.Lane
	lane.State // as of the last look
	terms      lane.Terms
	traced     laneTrace
	standing
	over      bool         // the flow no longer uses it
	announced coflow.Bytes // The sender has said that so many bytes were the flow's own.
	foretold  coflow.Bytes // The sender has said that so many are written.
	released  bool         // It has said, or is to say, that no more will be.
	owed      coflow.Bytes // its part of the laneBook's

	relayed  [2]coflow.Bytes // The last signal that was relayed had this Ready, and this limit of its author's.
	probeDue bool            // The sender is to ask for a probe, or has asked this receiver for one.
	relayDue bool            // The flow's next message is to carry a signal.

	// These are a sender's.
	unsent, stuck coflow.Bytes // its parts of the laneBook's
	isStuck       bool         // TCP has not used its grants, and keeps only a segment of them.
	receiver      uint64       // the incarnation that has heard its announcements
}

// Ranked implements gate.Follower.
func (l *laneEnd) Ranked(rank lane.Rank, urgent bool) {
	terms := l.terms
	terms.Rank, terms.Urgent = rank, urgent
	l.setTerms(terms)
}

func (l *laneEnd) setTerms(terms lane.Terms) {
	if terms != l.terms && !l.over {
		l.terms = terms
		l.SetTerms(terms)
	}
}

// UseKernel names the kernel that holds the host's lanes.
func (h *Host) UseKernel(k lane.Kernel) { h.lanes.kernel = k }

// usesLane reports whether the flow has a lane, and has not ended there.
func (f *flow) usesLane() bool { return f.lane != nil && !f.lane.over }

// mustNoticePause reports whether a lane needs to know that its other agent has stopped. That host's kernel then gives
// credit only when it is pinged, and where no signals pass it soon sends without credit.
func (f *flow) mustNoticePause() bool {
	return f.usesLane() && f.peer != nil && f.lostAt == coflow.Never && (!f.lane.InBand || f.side == coflow.Egress && f.backlogged)
}

func (h *Host) openLane(f *flow, l lane.Lane) {
	f.Metered = true
	f.lane = &laneEnd{Lane: l}
	h.lanes.open++
	h.gates[f.side].Follow(&f.gated, f.lane)
}

func (h *Host) closeLane(now coflow.Time, f *flow) {
	h.lanes.open--
	h.dropStanding(f)
	h.owe(f, 0)
	f.lane.setTerms(lane.Terms{})
	f.lane.over = true
	spent := f.lane.Look().Spent // The kernel could spend until just now.
	h.traceGrant(h.whileLent(now), f, spent)
	h.chargeSpent(now, f, spent)
}

func (h *Host) chargeSpent(now coflow.Time, f *flow, n coflow.Bytes) {
	if n > 0 {
		h.charge(now, f, n, (*gate.Gate).Spent)
	}
}

func (h *Host) owe(f *flow, announcement coflow.Bytes) {
	h.lanes.owed[f.side] += announcement - f.lane.owed
	f.lane.owed = announcement
}

// look takes in what the kernel and TCP have done, on either side. It returns the state before that.
func (h *Host) look(now coflow.Time, f *flow) (was lane.State) {
	l, g := f.lane, h.gates[f.side]
	was, l.State = l.State, l.Look()
	if l.Key != was.Key { // The other end has ignored what was relayed so far.
		l.relayed = [2]coflow.Bytes{}
	}
	h.lanes.largestSegment = max(h.lanes.largestSegment, l.Segment)
	h.traceLook(now, f)
	h.chargeSpent(now, f, l.Spent)
	if l.Returned > 0 {
		g.Refund(&f.gated, l.Returned)
	}
	if n := l.Moved - f.offset; n > 0 {
		g.Arrived(now, n)
		h.owe(f, wire.PeerHeader)
		h.advance(now, f, n)
	}
	if l.Limits[lane.Ask] != was.Limits[lane.Ask] || l.Ready != was.Ready {
		g.Overhead(now, signalSize)
	}
	if l.Limits[lane.Credit] != was.Limits[lane.Credit] {
		h.gates[1-f.side].Overhead(now, signalSize)
	}
	f.ready = max(l.Ready, f.offset)
	f.more = f.ready-f.offset >= l.Segment
	f.want = f.offset + f.usable(lane.Ask)
	f.credit = f.usable(lane.Credit)
	g.Align(&f.gated, f.offset+f.usable(lane.Granting(f.side)), l.Segment)
	if l.Busiest > was.Busiest { // A lane keeps the last figure, which may be an earlier burst's.
		h.hearBusiest(f.coflow, l.Busiest)
	}
	h.allotStanding(now, f, l.Moved-was.Moved)
	h.favourShortMessage(now, f)
	h.markLane(f)
	return was
}

// publishTerms ends a look.
func (f *flow) publishTerms(window coflow.Bytes) {
	terms := f.lane.terms
	terms.Window, terms.Standing, terms.Busiest = window, f.lane.allowed, f.coflow.busiest()
	if f.side == coflow.Ingress { // Its count there waits for the senders' announcements.
		terms.Busiest = max(terms.Busiest, f.coflow.ports[f.side].gated.Attained()-f.coflow.ticket.Inherited)
	}
	f.lane.setTerms(terms)
}

// least is the smallest grant with which a lane's TCP sends anything.
func (f *flow) least() coflow.Bytes { return min(f.lane.Segment, f.ready-f.offset) }

// usable is how many ready bytes TCP could send if only one limit held it.
func (f *flow) usable(s lane.Stage) coflow.Bytes {
	if n := min(f.lane.Limits[s], f.ready) - f.offset; n >= f.least() {
		return n
	}
	return 0
}

// usefulLimit rounds a new limit up to what TCP can use. One that covers all ready bytes by the flow's ordinary rank
// includes the standing grant.
func (f *flow) usefulLimit(to coflow.Bytes) coflow.Bytes {
	to = min(max(to, f.offset+f.least()), f.ready)
	if to == f.ready && f.gated.RankEnds() == math.MaxInt64 {
		to += f.lane.allowed
	}
	return to
}

// grantLane gives a lane its next grant of this host's port, up to an offset. If the port has no room, it returns when it will.
func (h *Host) grantLane(now coflow.Time, f *flow, most coflow.Bytes) (opens coflow.Time) {
	l, stage := f.lane, lane.Granting(f.side)
	from := f.offset + f.usable(stage)
	g := h.gates[f.side]
	to := min(f.usefulLimit(from+g.Quota(&f.gated)), most, max(l.Limits[stage], f.offset)+g.LargestGrant(&f.gated))
	if opens := h.opensAt(now, f, to-from); opens > now {
		return opens
	}
	h.markLane(f)
	if l.Raise(stage, l.Limits[stage], to) {
		n := to - max(l.Limits[stage], f.offset)
		h.traceGrant(now, f, n)
		l.short = max(l.short-n, 0)
		h.grant(now, f, n)
	}
	return now
}

// mustRelay reports whether a lane's signal has news that has not been relayed.
func (l *laneEnd) mustRelay(told lane.Stage) bool { return l.relayed != l.summary(told) }

func (l *laneEnd) summary(told lane.Stage) [2]coflow.Bytes {
	if told == lane.Credit {
		return [2]coflow.Bytes{0, l.Limits[told]}
	}
	return [2]coflow.Bytes{l.Ready, l.Limits[told]}
}

// relay returns the lane's signal, for a message's Text.
func (l *laneEnd) relay(told lane.Stage) string {
	l.relayed, l.relayDue = l.summary(told), false
	return l.Signal()
}

// held is what a port has granted, and may yet have to carry.
func (h *Host) held(side coflow.Side) coflow.Bytes {
	soon, late := h.live, h.late
	if side == coflow.Egress {
		soon, late = h.lanes.unsent, h.lanes.stuck
	}
	if owed := h.lanes.owed[side]; owed > 0 {
		soon += min(owed, h.gates[side].Rate().Over(mostOwed))
	}
	if late == 0 {
		return soon
	}
	return soon + min(late, h.gates[side].SpareRoom())
}

// opensAt returns when a port has room for n bytes of a flow. The kernel cannot then spend the same room.
func (h *Host) opensAt(now coflow.Time, f *flow, n coflow.Bytes) coflow.Time {
	g, held := h.gates[f.side], h.held(f.side)
	opens := g.OpensAt(now, &f.gated, n, held)
	if opens <= now && h.lanes.open > 0 {
		if unseen := h.lanes.kernel.Withdraw(f.side, n); unseen > 0 {
			return g.OpensAt(now, &f.gated, n+unseen, held)
		}
	}
	return opens
}

// collectTokens begins a step.
func (h *Host) collectTokens(now coflow.Time) {
	if h.lanes.kernel != nil {
		h.KeepRoomForFloor(now, 0)
		for side, g := range h.gates {
			g.Taken(h.lanes.kernel.Taken(coflow.Side(side)))
		}
	}
}

// lend ends a step whose successor is due at some time, and returns when that is needed. No packet wakes the core for a
// lane that ranks behind a waiting flow, or for a window that it has freed. So the core then looks once in each frame.
func (h *Host) lend(now, next coflow.Time) coflow.Time {
	book := &h.lanes
	if book.open == 0 {
		return next
	}
	for stage := range lane.Stages {
		b := &book.budgets[stage]
		hadBar := b.Bar != lane.Last // The kernel may have gone by that until just now.
		*b = h.budget(now, stage)
		if hadBar || b.Bar != lane.Last {
			next = min(next, now+h.gateTerms.Capacity.Time(b.Frame[0])+lateStep)
		}
	}
	for stage := range book.budgets {
		book.budgets[stage].Due = min(next, now+lendFor) + lateStep
	}
	book.lentUntil = min(now+lendFor, h.leaseEnds)
	until := book.lentUntil
	if h.gateTerms.Floor { // The kernel knows no limit on one flow's rate.
		until = 0
	}
	book.kernel.Lend(now, until, &book.budgets)
	return next
}

func (h *Host) budget(now coflow.Time, stage lane.Stage) (b lane.Budget) {
	var first *gate.Flow
	switch stage {
	case lane.Ask:
		b, first = h.gates[coflow.Egress].Lend(now, gate.NeedAsk, 0)
		b.Window = [2]coflow.Bytes{h.askRoom(gate.BulkClass, gate.Clear, true), h.leastAskRoom(gate.BulkClass - 1)}
	case lane.Credit:
		b, first = h.gates[coflow.Ingress].Lend(now, gate.NeedGrant, h.held(coflow.Ingress))
		used := [2]coflow.Bytes{h.inWindow[gate.Clear], slices.Max(h.inWindow[:])} // No kernel gives credit to a flow that yields.
		for urgency, class := range [2]gate.Class{gate.BulkClass, gate.BulkClass - 1} {
			b.Window[urgency] = max(h.creditLimit(class, true)-b.Frame[urgency], 0) - used[urgency]
		}
	default:
		b, first = h.gates[coflow.Egress].Lend(now, gate.NeedGrant, h.held(coflow.Egress))
	}
	if first != nil {
		if l := first.Owner.(end).common().lane; l != nil {
			b.First = l.Lane
		}
	}
	return b
}

// MovedAtFloor keeps a coflow from passing for abandoned, although only the kernels move its bytes.
func (h *Host) MovedAtFloor(now coflow.Time, t coflow.Ticket) {
	h.markStirred(now, h.coflowFor(now, t))
}
