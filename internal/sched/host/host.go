package host

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// These errors say why a flow is refused, or ends before its last byte. They come wrapped with detail.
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
	defaultMaxMarks    = 1 << 19
	defaultPeerTimeout = time.Minute
)

// Config is fixed for one incarnation of an agent.
type Config struct {
	Host        coflow.Host
	Incarnation uint64            // drawn afresh at each start; it also seeds jitter
	Capacity    coflow.Rate       // until a lease says otherwise
	Settings    coflow.Settings   // until a lease says otherwise
	Version     wire.SetupVersion // of the setup that Capacity and Settings come from
	MaxFlows    int               // on each side; 0 for the default
	MaxFinished int               // how many delivered flows are remembered for one tenant's live coflows, and half the bound for all; 0 for the default
	MaxMarks    int               // likewise, how many marks are kept of flows that are open, or that no checkpoint may hold yet
	MaxFrame    coflow.Bytes      // an optional cap on one Data message
	PeerTimeout time.Duration     // a flow whose other end is gone for this long fails; 0 for the default
	DSCP        coflow.DSCP       // optional; see dscp.go
	Trace       trace.Sink        // optional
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
	// SendEnded is the last call about a flow. The error is nil if the receiving application has taken its last byte.
	SendEnded(out *Outbound, err error)
	// Offered says that a peer has opened a flow that has no reader yet.
	Offered(in *Inbound)
	// Ask asks the shell to call Answered when the application has read all that it has been given so far, and comes for more.
	Ask(in *Inbound)
	// Finished says that every byte has arrived. It may be repeated after a resume.
	Finished(in *Inbound, size coflow.Bytes)
	// ReceiveEnded is the last call about a flow. The error is nil after Confirm.
	ReceiveEnded(in *Inbound, err error)
	// Sealed tells whoever holds the coflow to stop taking tunnels for it.
	Sealed(id coflow.ID, seal coflow.Seal)
	// Ended says that a coflow has ended, once all of its flows on this host have. A late retry may still follow.
	Ended(id coflow.ID, state coflow.State)
}

// A Host is the state of one agent. Its methods are not safe for concurrent use.
type Host struct {
	config    Config
	shell     Shell
	jitter    *rand.Rand
	startedAt coflow.Time

	gates   [2]*gate.Gate // by side
	ackLogs *acklog.Keeper
	counts  *counts.Keeper
	lanes   laneBook

	// Each of these groups of fields belongs to one part of the package.
	lease
	sender
	meter
	pastAborts
	doubter
	receiver
	reporter
	saver
	formerRetries
	tallier
	extremes

	life          coflow.Life
	closed        closedCoflows
	formerHolds   map[coflow.ID]int // holds on coflows of earlier lives that have not been released
	coflowsByID   map[coflow.ID]*hostCoflow
	coflows       []*hostCoflow         // the same, oldest first, since a map's order would make runs differ
	coflowsOf     map[coflow.Tenant]int // how many each tenant has, if AdmitCoflow has needed that since the last review
	oldDeliveries deliveries            // of ended coflows, and those that an earlier agent has saved

	peers   map[coflow.Host]*peer
	queues  [2]health.QueueDelay // by side
	pauses  health.Pauses
	outside outside
	paths   [gate.Paths]pathWatch
	uplinks health.Uplinks
	rack    rack
	moved   [2]coflow.Bytes // payload, by side
	headers coflow.Bytes    // bytes of messages that have been sent since the last step

	nextStep   coflow.Time // as Step last returned it
	nextReview coflow.Time // or Never while there is nothing to review
	reviewing  bool        // from a review until Stepped

	// These two are scratch, so that sending and tracing allocate nothing.
	message wire.Message
	event   trace.Event
}

// New returns a host that is at the floor until it gets a lease.
func New(now coflow.Time, c Config, s Shell) *Host {
	c.MaxFlows = cmp.Or(c.MaxFlows, defaultMaxFlows)
	c.MaxFinished = cmp.Or(c.MaxFinished, defaultMaxFinished)
	c.MaxMarks = cmp.Or(c.MaxMarks, defaultMaxMarks)
	c.PeerTimeout = cmp.Or(c.PeerTimeout, defaultPeerTimeout)
	h := &Host{
		config:    c,
		shell:     s,
		startedAt: now,
		jitter:    rand.New(rand.NewPCG(c.Incarnation, uint64(c.Host))),
		lease: lease{
			terms:     gate.Terms{Rules: policy.New(c.Settings), Capacity: c.Capacity, Floor: true, MaxFrame: c.MaxFrame},
			weights:   map[coflow.Tenant]weight{},
			version:   c.Version,
			leaseEnds: coflow.Never,
		},
		sender:      sender{outbound: newFlows[*Outbound](), nextTimeout: coflow.Never, nextReopen: coflow.Never},
		receiver:    receiver{inbound: newFlows[*Inbound](), nextExpiry: coflow.Never},
		reporter:    reporter{full: true, nextReport: now},
		ackLogs:     acklog.New(c.Host, c.MaxFinished),
		counts:      counts.New(c.Host, c.Incarnation, c.MaxMarks),
		formerHolds: map[coflow.ID]int{},
		coflowsByID: map[coflow.ID]*hostCoflow{},
		peers:       map[coflow.Host]*peer{},
		pauses:      health.NewPauses(now),
		nextStep:    now,
		nextReview:  coflow.Never,
	}
	for side := range h.gates {
		h.gates[side] = gate.New(now, coflow.Side(side), h.terms)
	}
	h.tierPaths()
	h.traceTerms(now, trace.Started, 0)
	h.configureGates(now)
	return h
}

// MayInheritFlows reports whether the writers or readers of an earlier agent may yet come back with their flows.
func (h *Host) MayInheritFlows(now coflow.Time) bool {
	return now < h.startedAt+max(writerTimeout+2*inquiryPeriod, readerTimeout)
}

// Step does all that is due, and returns when to call it next. Call it also after every batch of other calls.
func (h *Host) Step(now coflow.Time) (next coflow.Time) {
	h.pauses.Ran(now, now-h.nextStep)
	if now >= h.nextStep {
		h.gates[coflow.Egress].TimerLate(now - h.nextStep)
		h.gates[coflow.Ingress].TimerLate(now - h.nextStep)
	}
	h.collectTokens(now)
	if now >= h.leaseEnds {
		h.expireLease(now)
	}
	if now >= h.nextReview {
		h.review(now)
	}
	h.advertiseBoth(now, (*gate.Gate).ServeNewFlows)
	next = h.lend(now, min(h.stepReceiver(now), h.stepSender(now)))
	h.gates[coflow.Egress].Overhead(now, h.headers)
	h.headers = 0
	if now >= h.nextReport {
		h.report(now)
	}
	if h.gates[coflow.Egress].Backlogged() || h.gates[coflow.Ingress].Backlogged() {
		// The time is rounded, so that a busy host seldom has to set its alarm again.
		next = min(next, (now + health.MaxSleep).Truncate(health.MaxSleep/2))
	}
	h.nextStep = min(next, h.nextReport, h.nextReview, h.leaseEnds)
	return h.nextStep
}

// Stepped says when a step ended, for shells in which steps take time. On a starved host a review of very many flows
// may outlast its period. Without a rest after it, every step would be another review, and the host would move one
// frame in each.
func (h *Host) Stepped(now coflow.Time) {
	if h.reviewing {
		h.reviewing = false
		h.nextReview = max(h.nextReview, now+gate.ReviewPeriod/2)
	}
}

// review does all that needs a look at every flow: time-outs, probes, the slice and the allowances.
func (h *Host) review(now coflow.Time) {
	h.reviewing = true
	h.reviewExtremes(now)
	h.boundCrossings()
	h.reviewSender(now)
	h.reviewReceiver(now)
	h.reviewFormerRetries(now)
	h.forgetOldMarks()
	h.dropFinalCounts(now)
	if h.terms.Rules.Promises() {
		for _, c := range h.coflows {
			h.probeIfStalled(now, c)
		}
	}
	h.nextReview = coflow.Never
	h.reviewCoflows(now)
	h.advertiseBoth(now, (*gate.Gate).Review)
	if len(h.coflows) > 0 || !h.gates[coflow.Egress].Idle() || !h.gates[coflow.Ingress].Idle() {
		h.nextReview = now + gate.ReviewPeriod
	}
}

// advertiseBoth has each gate make reservations, and tells the flows' other ends of them.
func (h *Host) advertiseBoth(now coflow.Time, reserve func(*gate.Gate, coflow.Time) []*gate.Flow) {
	for _, f := range reserve(h.gates[coflow.Egress], now) {
		h.advertise(now, f.Owner.(*Outbound))
	}
	h.advertiseAll(now, reserve(h.gates[coflow.Ingress], now))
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
