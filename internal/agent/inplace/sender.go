package inplace

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// reopenPeriod is the least time between two flows of one sender.
const reopenPeriod = 100 * time.Millisecond

// A stage says how far a sender has come.
type stage uint8

const (
	open     stage = iota // Whatever the program writes is this sender's.
	draining              // The sender's last byte is known, and has yet to be requested or acknowledged by the peer's TCP.
	finished              // The flow has been told where it ends.
)

// A sender is the direction of a claim that leaves this host. If its flow fails, the sender opens another for the bytes
// that have not been granted. So no offset has to survive a restart of either agent.
type sender struct {
	claim   *claim
	awaits  bool // The sender does not answer a flow of the other host, and so expects one in return.
	stage   stage
	reached coflow.Bytes // The claim's bytes below this offset are the sender's, or have left without it.
	more    bool         // The socket holds further bytes of the claim, and the peer has room for them.
	marked  coflow.Bytes // The core has been told that so many have been sent.

	flow           *outflow // The flow is nil after a failure, until reopenAt.
	reopenAt       coflow.Time
	ready, granted coflow.Bytes // These are offsets in the present flow, or in the next.
}

// An outflow is the agent.Valve of one of a sender's flows. It may be called after the sender has given it up.
type outflow struct {
	*sender
	out  *host.Outbound
	from coflow.Bytes // The receiver takes the flow to begin at this offset in the claim.
	gone bool         // See header.
}

func (s *sender) drain(st clamp.State) {
	if s.stage == open {
		s.stage = draining
		s.claim.Size = s.claim.sentOffset(st.Written, st)
	}
}

func (s *sender) isGranted() bool { return s.stage == finished && s.granted == s.ready }

// request takes this sender's part of the bytes up to reach. The flow ends only when the peer's TCP has all of them, and
// any FIN, or when the connection has ended.
func (s *sender) request(st clamp.State, reach clamp.Seq) {
	cl := s.claim
	ready, stage, more := s.ready, s.stage, s.more
	if st.Has(clamp.FinSent) {
		s.drain(st)
	}
	s.mark(st, false)
	if s.stage == draining && st.Has(clamp.Gone) && cl.isJudged() {
		if unsent := cl.Size - cl.sentOffset(st.Sent, st); unsent > 0 {
			cl.lose(unsent, "unsent")
			return
		}
	}
	if s.stage != finished {
		s.take(st, reach)
	}
	if s.stage == finished {
		s.reached, s.more = cl.Size, false
	}
	if s.isMisplaced() || s.mustRestateQuota() || s.hidesReset(st) {
		s.dropFlow("a newer flow replaces it")
		s.reopenAt = 0
	}
	switch {
	case s.flow == nil:
		s.open()
	case s.ready != ready || s.stage != stage || s.more != more:
		s.flow.supply()
	}
}

func (s *sender) take(st clamp.State, reach clamp.Seq) {
	cl := s.claim
	c := cl.conn
	last := cl.sentOffset(st.Written, st)
	upTo := cl.sentOffset(reach, st)
	if s.stage == draining {
		last = cl.Size
		upTo = min(upTo, last)
	}
	requested := cl.sentOffset(c.requested, st)
	if n := upTo - requested; n > 0 {
		s.ready += n
		c.requested = c.requested.Plus(int(n))
		requested = upTo
	}
	s.reached = max(min(requested, last), 0)
	s.more = requested >= 0 && min(last, cl.sentOffset(st.Edge, st)) > requested
	finUnacked := st.Has(clamp.FinSent) && st.Acked != st.Sent
	delivered := requested >= last && cl.sentOffset(st.Acked, st) >= last && !finUnacked
	if s.stage == draining && (delivered || st.Has(clamp.Gone)) {
		s.stage = finished
	}
}

// isMisplaced reports whether the flow must be replaced, because bytes have left at the floor without passing through it.
// The receiver finds the claim's end from the flow's offset and size. So these may lag for a moment, but must never lie
// beyond the claim's bytes, and must be exact at the end.
func (s *sender) isMisplaced() bool {
	if s.flow == nil || !s.claim.isJudged() {
		return false
	}
	c := s.claim.conn
	lag := s.reached - (s.flow.from + s.ready)
	return lag < 0 || lag > 0 && (s.stage == finished || c.floorFlow == nil && c.service.locked.Now() >= s.reopenAt)
}

// mustRestateQuota reports whether the flow must be replaced, so that a new header tells the other host of a change.
func (s *sender) mustRestateQuota() bool {
	c := s.claim.conn
	return s.flow != nil && s.stage == open && s.claim.isAnswered() && c.headStart.path.told != c.service.quota
}

// hidesReset reports whether the flow's end would pass for a release, although the socket has been reset. The reset may be lost.
func (s *sender) hidesReset(st clamp.State) bool {
	return s.flow != nil && !s.flow.gone && isBroken(st) && s.claim.awaitsLateAnswer()
}

func (s *sender) open() {
	cl := s.claim
	locked := cl.conn.service.locked
	if locked.Now() < s.reopenAt {
		return
	}
	s.reopenAt = locked.Now() + reopenPeriod
	h := header{
		membership: cl.membership, Serial: cl.Serial, Tuple: cl.conn.Tuple, Ours: cl.Ours, Judge: cl.Judge, Awaits: s.awaits,
		Closed: cl.closed && !cl.awaitsLateAnswer(), Established: cl.Established, Ruler: cl.Outbound, Mark: cl.Mark, From: s.reached - s.ready,
		Quota: cl.conn.service.quota, Gone: cl.awaitsLateAnswer(),
	}
	text, _ := json.Marshal(h) // Strings and numbers cannot fail.
	out, err := locked.Core().Open(locked.Now(), cl.ticket, newKey(cl.ticket), cl.Peer, 0, agent.InPlaceHeader+string(text))
	if err != nil {
		s.failed(err)
		return
	}
	cl.conn.headStart.path.told = h.Quota
	s.flow = &outflow{sender: s, out: out, from: h.From, gone: h.Gone}
	out.Metered = true
	out.Owner = s.flow
	s.flow.supply()
}

// newKey draws from the IDs of tunnels, so that a coflow counts a claim as it does a tunnel.
func newKey(t coflow.Ticket) coflow.FlowKey {
	return coflow.FlowKey{Coflow: t.Coflow, Flow: coflow.FirstTunnelFlow | coflow.FlowID(rand.Uint64())}
}

func (f *outflow) supply() {
	locked := f.claim.conn.service.locked
	f.out.HasMore(f.more)
	locked.Core().Supply(locked.Now(), f.out, f.ready, f.stage == finished)
}

func (f *outflow) Granted(upTo coflow.Bytes) {
	if f.flow != f || upTo <= f.granted {
		return
	}
	c := f.claim.conn
	before := c.State()
	c.countGrant(coflow.Egress, upTo-f.granted)
	c.grant(int(upTo - f.granted))
	c.beginTurn(before)
	f.granted = upTo
	if c.requested == c.State().Written { // No packet shows what was written behind a full window.
		c.Refresh()
	}
	c.update()
	c.askUrgently()
}

func (f *outflow) Rewound() {
	if f.flow == f {
		f.supply()
	}
}

func (f *outflow) Ended(err error) {
	if f.flow != f {
		return
	}
	f.flow = nil
	f.ready -= f.granted
	f.granted = 0
	if err == nil {
		f.leave()
	} else {
		f.failed(err)
	}
	f.claim.conn.update()
}

// failed decides whether another flow is worth trying.
func (s *sender) failed(err error) {
	cl := s.claim
	switch refused := refusalIn(err); {
	case cl.isUnclaimed() && cl.Ours && !cl.closed:
		cl.failedUnclaimed(err)
	case errors.Is(refused, ErrBroken) && cl.mayPrecedeHandshake():
		cl.conn.inject(advertiseReceiveWindow) // The ACK that this causes completes the handshake, if the first was lost.
	case refused != nil:
		cl.abort(refused)
	case errors.Is(err, host.ErrCoflowEnded) && cl.isAnswered() && !cl.closed:
		// The claim stays until this host hears how the coflow ended, which decides whether the connection is reset.
	case !cl.isAnswered(), errors.Is(err, host.ErrNotSealed), errors.Is(err, host.ErrCoflowEnded):
		cl.abort(err)
	case cl.closed && errors.Is(err, host.ErrPeerLost) && (cl.Ours || !cl.isJudged()): // Else the judge may yet come back and ask.
		cl.abort(err)
	}
}

// mayPrecedeHandshake reports whether the server's host may lack the socket only because the handshake's last ACK has yet
// to arrive there.
func (cl *claim) mayPrecedeHandshake() bool {
	return cl.Ours && !cl.closed && !cl.isAnswered() && cl.conn.service.locked.Now() < cl.beganAt+handshakeTimeout
}

func (s *sender) abort(why error) {
	s.dropFlow(refusalMark + why.Error())
	s.leave()
}

// dropFlow keeps what is not yet granted for the next flow.
func (s *sender) dropFlow(reason string) {
	if f := s.flow; f != nil {
		s.flow = nil
		s.ready -= s.granted
		s.granted = 0
		locked := s.claim.conn.service.locked
		locked.Core().AbortSend(locked.Now(), f.out, reason)
	}
}

// leave passes what is not yet granted on to the connection's next claim.
func (s *sender) leave() {
	c := s.claim.conn
	s.mark(c.State(), true)
	c.requested = c.requested.Plus(int(s.granted - s.ready))
	s.claim.sender = nil
}
