// Package host is the core of an agent: two gates, the flows through them, a lease and the reports that renew it.
// It deals in offsets and never sees payload. The daemon and the simulator are two shells around it.
package host

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/policy"
	"github.com/shufflefair/shufflefair/internal/trace"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Why a flow is refused, or ends before its last byte. They come wrapped with detail.
var (
	ErrDuplicateFlow = errors.New("a flow with this ID and attempt exists already; give a retry a higher attempt")
	ErrNotSealed     = errors.New("the coflow is sealed, and its seal does not name this flow")
	ErrCoflowEnded   = errors.New("the coflow has ended")
	ErrTooManyFlows  = errors.New("this host has too many flows")
	ErrAborted       = errors.New("the flow was aborted")
	ErrPeerLost      = errors.New("the host at the flow's other end is gone")
	ErrProtocol      = errors.New("the host at the flow's other end broke the protocol")
)

const (
	defaultMaxFlows    = 100_000
	defaultMaxFinished = 1 << 21
	defaultPeerTimeout = time.Minute
)

// Config is fixed for one incarnation of an agent.
type Config struct {
	Host        coflow.Host
	Incarnation uint64          // drawn afresh at each start; it also seeds jitter
	Capacity    coflow.Rate     // until a lease says otherwise
	Settings    coflow.Settings // until a lease says otherwise
	Version     wire.Version    // of the setup that those two come from
	MaxFlows    int             // on each side; 0 for the default
	MaxFinished int             // flows of one tenant's coflows that have not ended, and twice as many of all; 0 for the default
	MaxFrame    coflow.Bytes    // an optional cap on one Data message
	PeerTimeout time.Duration   // a flow whose other end is gone for this long fails; 0 for the default
	Trace       trace.Sink      // optional
}

// A Shell carries out a Host's decisions. It must not block or call back into the Host, and may not keep a Message.
type Shell interface {
	// Send puts m on the link that this host dials to peer if m comes from a sender, or else on the link that peer has
	// dialled. The payload of Data is out's bytes from m.Offset; for other kinds out is nil.
	Send(peer coflow.Host, m *wire.Message, out *Outbound)
	// Report sends r to the leader, or drops it if there is none.
	Report(r *wire.Report)
	// Seek says that the receiver needs the bytes from another offset. What was supplied is void.
	Seek(out *Outbound, offset coflow.Bytes)
	// Acked lets the sending application forget the bytes below offset.
	Acked(out *Outbound, offset coflow.Bytes)
	// SendEnded is the last word on a flow: nil if the receiving application has taken its last byte.
	SendEnded(out *Outbound, err error)
	// Offered says that a peer has opened a flow that has no reader yet.
	Offered(in *Inbound)
	// Ask wants Answered called when the application has read all that it has been given so far, and comes for more.
	Ask(in *Inbound)
	// Finished says that every byte has arrived. It may be repeated after a resume.
	Finished(in *Inbound, size coflow.Bytes)
	// ReceiveEnded is the last word on a flow: nil after Confirm.
	ReceiveEnded(in *Inbound, err error)
	// Sealed tells whoever holds the coflow to stop taking tunnels for it.
	Sealed(id coflow.ID, seal coflow.Seal)
	// Ended comes after all of the coflow's flows on this host have had their last word, but for any taken over later.
	Ended(id coflow.ID, state coflow.State)
}

// A Host is the state of one agent. Its methods are not safe for concurrent use.
type Host struct {
	config Config
	shell  Shell
	jitter *rand.Rand

	terms     gate.Terms
	served    gate.Terms // as the gates have them
	observing bool
	gates     [2]*gate.Gate
	weights   map[coflow.Tenant]float64 // as leases have told them
	version   wire.Version              // of the setup in terms
	learnt    Setup                     // the last that came without a lease
	fence     wire.Fence
	leaseEnds coflow.Time
	expired   uint64

	sender
	receiver
	reporter
	acknowledger
	peers   map[coflow.Host]*peer
	queues  [2]queueDelay
	outside outside
	stops   stops
	headers coflow.Bytes // sent since the last step
	extremes
	nextReview, due coflow.Time
	reviewing       bool // from a review until Stepped

	message wire.Message // scratch, so that sending allocates nothing
	event   trace.Event
}

// New returns a host that is at the floor until it gets a lease.
func New(now coflow.Time, c Config, s Shell) *Host {
	c.MaxFlows = cmp.Or(c.MaxFlows, defaultMaxFlows)
	c.MaxFinished = cmp.Or(c.MaxFinished, defaultMaxFinished)
	c.PeerTimeout = cmp.Or(c.PeerTimeout, defaultPeerTimeout)
	h := &Host{
		config:     c,
		shell:      s,
		jitter:     rand.New(rand.NewPCG(c.Incarnation, uint64(c.Host))),
		terms:      gate.Terms{Rules: policy.New(c.Settings), Capacity: c.Capacity, Floor: true, MaxFrame: c.MaxFrame},
		weights:    map[coflow.Tenant]float64{},
		version:    c.Version,
		leaseEnds:  coflow.Never,
		sender:     sender{outbound: newFlows[*Outbound](), nextTimeout: coflow.Never, nextReopen: coflow.Never},
		receiver:   receiver{inbound: newFlows[*Inbound](), nextExpiry: coflow.Never},
		reporter:   reporter{uses: map[coflow.ID]*use{}, full: true, nextReport: now},
		peers:      map[coflow.Host]*peer{},
		stops:      stops{ranAt: now},
		nextReview: coflow.Never,
		due:        now,
	}
	h.finished = map[coflow.Tenant]int{}
	for side := range h.gates {
		h.gates[side] = gate.New(now, coflow.Side(side), h.terms)
	}
	h.traceTerms(now, trace.Started, 0)
	h.openGates(now)
	return h
}

// Step does all that is due, and returns when to call it next. Call it also after every batch of other calls.
func (h *Host) Step(now coflow.Time) (next coflow.Time) {
	h.stops.ran(now, now-h.due)
	if now >= h.due {
		h.gates[coflow.Egress].Late(now - h.due)
		h.gates[coflow.Ingress].Late(now - h.due)
	}
	if now >= h.leaseEnds {
		h.leaseEnds, h.terms.Floor = coflow.Never, true
		h.expired++
		h.obey(now)
	}
	if now >= h.nextReview {
		h.review(now)
	}
	next = min(h.stepReceiver(now), h.stepSender(now))
	h.gates[coflow.Egress].Overhead(now, h.headers)
	h.headers = 0
	if now >= h.nextReport {
		h.report(now)
	}
	if h.gates[coflow.Egress].Backlogged() || h.gates[coflow.Ingress].Backlogged() {
		next = min(next, (now + pulse).Truncate(pulse/2)) // In steps, so that a busy host seldom sets its alarm again.
	}
	h.due = min(next, h.nextReport, h.nextReview, h.leaseEnds)
	return h.due
}

// Stepped says when a step ended, if steps take time. A starved host's review of very many flows may outlast its period.
// Without a rest after it, every step would be another review, and the host would move one frame in each.
func (h *Host) Stepped(now coflow.Time) {
	if h.reviewing {
		h.reviewing, h.nextReview = false, max(h.nextReview, now+gate.ReviewPeriod/2)
	}
}

// review does what needs a look at every flow: the slice, probes, allowances and time-outs.
func (h *Host) review(now coflow.Time) {
	h.reviewing = true
	h.reviewGrants(now)
	h.latest.Braking = max(h.latest.Braking, 1-h.portWindow(coflow.Ingress, gate.BulkClass, creditWindow).Seconds()/creditWindow.Seconds())
	h.reviewSender(now)
	h.reviewReceiver(now)
	if h.terms.Rules.Promises() {
		for _, u := range h.order {
			h.keepProgress(now, u)
		}
	}
	h.nextReview = coflow.Never
	h.reviewUses(now)
	for _, f := range h.gates[coflow.Egress].Review(now) {
		h.advertise(now, f.Owner.(*Outbound))
	}
	h.advertiseAll(now, h.gates[coflow.Ingress].Review(now))
	if len(h.order) > 0 || !h.gates[coflow.Egress].Idle() || !h.gates[coflow.Ingress].Idle() {
		h.nextReview = now + gate.ReviewPeriod
	}
}

// Lease takes a lease, unless it is for someone else, fenced off or already over.
func (h *Host) Lease(now coflow.Time, l *wire.Lease) {
	if l.Host != h.config.Host || l.Incarnation != h.config.Incarnation || l.Fence.Compare(h.fence) <= 0 ||
		l.Begins() > now || l.Settings.Validate() != nil || !(l.Capacity > 0) {
		return
	}
	missedNews := l.Fence.Seq > 1 && l.Fence != wire.Fence{Epoch: h.fence.Epoch, Term: h.fence.Term, Seq: h.fence.Seq + 1}
	if l.Resync && l.Answers >= h.fullAt || missedNews {
		h.LeaderChanged(now)
	}
	h.fence = l.Fence
	h.pace.Hear(l)
	if l.Prompt {
		h.reportBy(h.pace.Urgent(now))
	}
	h.hear(now, l)

	// The lifetime counts from our own report, so a lease that was delayed is not a longer one.
	ends := l.Begins() + l.Settings.Lease
	if ends <= now {
		return
	}
	if l.Settings != h.terms.Rules.Settings {
		h.terms.Rules = policy.New(l.Settings)
	}
	h.leaseEnds, h.terms.Capacity, h.terms.Floor = ends, l.Capacity, false
	h.version = wire.Version{Epoch: l.Fence.Epoch, Revision: l.Revision}
	h.obey(now)
	h.traceTerms(now, trace.Leased, ends)
	if !l.Resync {
		h.traceTerms(now, trace.Answered, l.Answers)
	}
	for _, u := range h.order {
		if !u.ticketed || u.terms.Factor == 0 || u.ports[coflow.Egress].Open+u.ports[coflow.Ingress].Open == 0 {
			continue
		}
		for side, g := range h.gates {
			g.Weigh(now, u.ticket.Tenant, cmp.Or(h.weights[u.ticket.Tenant], u.ticket.Weight))
			g.Place(now, &u.ports[side].gated, u.terms.Queue, float64(u.terms.Factor), u.terms.Rates[side])
		}
	}
}

// Receive takes a peer's message. For Data that it accepts it returns the flow, whose reader gets the payload next.
func (h *Host) Receive(now coflow.Time, peer coflow.Host, m *wire.Message) *Inbound {
	h.gates[coflow.Ingress].Overhead(now, wire.PeerHeader)
	if m.Kind.FromSender() {
		h.peer(peer).hear(now, m, &h.queues[coflow.Ingress])
		return h.hearSender(now, peer, m)
	}
	h.peer(peer).hear(now, m, &h.queues[coflow.Egress])
	h.hearReceiver(now, peer, m)
	return nil
}

// LinkDown says that the link to a peer (Egress) or from it (Ingress) is gone. Nothing more may be delivered from it.
func (h *Host) LinkDown(now coflow.Time, peer coflow.Host, side coflow.Side) {
	h.peer(peer).until[gate.Faulty] = now + excused
	if side == coflow.Egress {
		h.lostReceiver(now, peer)
	} else {
		h.lostSender(now, peer)
	}
}

// Terms returns the settings and the capacity in force.
func (h *Host) Terms() (coflow.Settings, coflow.Rate) {
	return h.terms.Rules.Settings, h.terms.Capacity
}

// Stats are a host's counters. Arrays are by side.
type Stats struct {
	Capacity       coflow.Rate
	Slice          float64
	Floor          bool
	Observing      bool
	LeasesExpired  uint64
	Flows          [2]int
	Granted, Moved [2]coflow.Bytes
	Shares         []wire.Share // of the ingress port
	Extremes                    // of the last half minute or more
}

// Stats returns the host's counters.
func (h *Host) Stats(now coflow.Time) Stats {
	return Stats{
		Capacity:      h.terms.Capacity,
		Slice:         h.terms.Rules.Slice,
		Floor:         h.terms.Floor,
		Observing:     h.observing,
		LeasesExpired: h.expired,
		Flows:         [2]int{len(h.outbound.all), len(h.inbound.all)},
		Granted:       [2]coflow.Bytes{h.gates[coflow.Egress].Granted, h.gates[coflow.Ingress].Granted},
		Moved:         h.moved,
		Shares:        slices.Clone(h.shares),
		Extremes:      h.worst(now),
	}
}

// Queue returns the queue in which a port has a coflow, if it knows the coflow.
func (h *Host) Queue(id coflow.ID, side coflow.Side) (queue uint8, known bool) {
	if u := h.uses[id]; u != nil && u.ticketed {
		return u.ports[side].gated.Queue(), true
	}
	return 0, false
}

func (h *Host) traceTerms(now coflow.Time, kind trace.Kind, until coflow.Time) {
	if h.config.Trace != nil {
		h.event = trace.Event{At: now, Kind: kind, Until: until, Rate: h.terms.Capacity, Slice: h.terms.Rules.Slice}
		h.config.Trace.Trace(&h.event)
	}
}

func (h *Host) traceBytes(now coflow.Time, kind trace.Kind, side coflow.Side, f *flow, offset, n coflow.Bytes) {
	if h.config.Trace != nil {
		h.event = trace.Event{At: now, Kind: kind, Side: side, Peer: f.Peer, Flow: f.Key, Offset: offset, Bytes: n}
		h.config.Trace.Trace(&h.event)
	}
}
