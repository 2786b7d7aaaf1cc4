package inplace

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// reopenPeriod is the least time between two flows of one sender, once the server has its socket.
const reopenPeriod = 100 * time.Millisecond

// handshakePause is how long a claim of some age waits after the server's host has found no socket. A young one has most
// likely just overtaken the handshake's last ACK. See journal/measurements/in-place-on-separate-machines.md.
func handshakePause(age time.Duration) time.Duration { return min(age/2, reopenPeriod) }

// A stage says how far a sender has come.
type stage uint8

const (
	open     stage = iota // Whatever the program writes is this sender's.
	draining              // The sender's last byte is known, and has yet to be acknowledged by the peer's TCP.
	finished              // The flow has been told where it ends.
)

// A sender is the direction of a claim that leaves this host. If its flow fails, the sender opens another for the bytes
// that have not been sent. So no offset has to survive a restart of either agent.
type sender struct {
	claim       *claim
	awaits      bool // The sender does not answer a flow of the other host, and so expects one in return.
	stage       stage
	isSent      bool // It is draining, and TCP has sent its last byte.
	isHurried   bool // The peer's TCP has been asked for the ACK of that.
	awaitsBytes bool // It opens its first flow at reopenAt, or once it has bytes or its end to tell of.
	finDue      bool // See ending.
	isNew       bool // The claim has had no flow yet, under any agent.

	twinKey  coflow.FlowKey // This is for its first flow, unless it is zero.
	flow     *outflow       // The flow is nil after a failure, until reopenAt.
	reopenAt coflow.Time

	earlyRefusals int // The server's host has lacked the socket so often, and has been sent another ACK each time.
}

// An outflow is the agent.Valve of one of a sender's flows. It may be called after the sender has given it up.
type outflow struct {
	tenure
	sender *sender
	out    *host.Outbound
	from   coflow.Bytes // The receiver takes the flow to begin at this offset in the claim.
	gone   bool         // See header.
	ending ending       // as its header has it
}

func (s *sender) drain() {
	if s.stage == open {
		s.claim.conn.SetOwner(0) // No signal may name a byte that is written after this look.
		st := s.claim.conn.State()
		s.stage = draining
		s.claim.Size = max(s.claim.sentOffset(s.claim.beforeLabel(st.Written), st), 0)
		s.claim.noteEndOfWrites(st)
	}
}

// follow brings the sender up to date. Its flow ends only when the peer's TCP has all its bytes, and any FIN, or when the
// connection has ended. A release is told at once, so that the other host can see that end for itself.
func (s *sender) follow(st clamp.State) {
	cl := s.claim
	if st.Has(clamp.FinSent) {
		s.drain()
	}
	if s.stage == draining && st.Has(clamp.Gone) && cl.isJudged() && cl.decidesReset() { // Otherwise the judge knows whether they were the claim's.
		if unsent := cl.Size - cl.sentOffset(st.Sent, st); unsent > 0 {
			cl.lose(unsent, errUnsent)
			return
		}
	}
	if s.stage == draining && (st.Acked.Since(s.end(st)) >= 0 || cl.sentOffset(st.Acked, st) > cl.Size+1 || st.Has(clamp.Gone)) {
		s.stage = finished
	}
	s.isSent = s.isSent || s.stage == draining && st.Sent.Since(s.end(st)) >= 0
	if s.hidesReset(st) || s.flow != nil && s.flow.ending != s.ending(st) {
		s.dropFlow("a newer flow replaces it")
		s.reopenAt = 0
	}
	if s.awaitsBytes && s.hasNews(st) {
		s.awaitsBytes, s.reopenAt = false, 0
	}
	if s.flow == nil {
		s.open(st)
	}
	switch f, locked := s.flow, cl.conn.service.locked; {
	case f == nil:
	case s.stage == finished:
		if cl.awaitsLastRead() && f.out.Key == s.twinKey {
			f.out.AwaitTwin()
		}
		locked.Core().Sender.FinishLane(locked.Now(), f.out, cl.Size-f.from)
	case cl.closed && cl.Ours && cl.isJudged() && !st.Has(clamp.FinSent) && cl.conn.InBand(): // Without signals, the floor needs both ends held.
		locked.Core().Sender.ReleaseLane(locked.Now(), f.out)
	}
}

// hurry keeps the peer's TCP from delaying the ACK for which the flow's end waits.
func (s *sender) hurry() {
	if s.stage == draining && s.isSent && !s.isHurried && !s.awaitsOnlyDone() {
		s.isHurried = true
		s.claim.conn.inject(hurryAck)
	}
}

// hasNews reports whether a sender with no flow needs one now. One that has ended with no bytes waits for the other direction's end.
func (s *sender) hasNews(st clamp.State) bool {
	if s.stage == open {
		return st.Written != st.Sent
	}
	return s.claim.Size > 0 || !s.claim.awaitsLastRead()
}

// awaitsOnlyDone reports whether nothing here needs to know when the last byte is sent or acknowledged.
func (s *sender) awaitsOnlyDone() bool {
	claims := s.claim.conn.claims
	return s.flow != nil && s.flow.out.HasToldEnd() && claims[len(claims)-1] == s.claim
}

// announceEnd tells the other host where the flow ends, once TCP has sent all and the ACK is overdue. That host can see whether its
// program has read so far, even if its socket will never answer, as in a pod that has gone. Such news from a judge closes the
// claim, so a judge that has only shut down writing waits until the other direction has ended.
func (s *sender) announceEnd(st clamp.State) {
	cl, c := s.claim, s.claim.conn
	sentAll := s.isSent || st.Has(clamp.Shut) && st.Sent == st.Written // A FIN waits behind bytes that have timed out.
	cutsAnswerShort := cl.Ours && !cl.closed && (cl.receiver == nil || !cl.receiver.finished)
	if sentAll && s.stage != finished && s.flow != nil && cl.isJudged() && !cutsAnswerShort && c.hasCome(c.recovery.sentAt+recoveryPeriod) {
		s.drain()
		s.finDue = st.Has(clamp.Shut | clamp.FinSent)
		if s.flow.ending == s.ending(st) {
			c.service.locked.Core().Sender.ReleaseLane(c.service.locked.Now(), s.flow.out)
		}
	}
}

// end is what the peer must acknowledge of a sender that is draining.
func (s *sender) end(st clamp.State) clamp.Seq {
	if st.Has(clamp.FinSent) {
		return st.Sent
	}
	return s.claim.Outbound.Start + clamp.Seq(s.claim.Size)
}

// sent is how many of the claim's bytes have left.
func (s *sender) sent(st clamp.State) coflow.Bytes {
	return s.ownUpTo(clamp.Earlier(st.Sent, st.Written), st)
}

// ownUpTo is how many of the claim's bytes come before a sequence number.
func (s *sender) ownUpTo(seq clamp.Seq, st clamp.State) coflow.Bytes {
	own := s.claim.sentOffset(s.claim.beforeLabel(seq), st)
	if s.stage != open {
		own = min(own, s.claim.Size)
	}
	return max(own, 0)
}

func (s *sender) ending(st clamp.State) ending {
	cl, e := s.claim, ending{FinDue: s.finDue}
	if !cl.Ours {
		e.CutShort = cl.CutShort
	}
	if st.Has(clamp.Gone) && st.Has(clamp.Shut) && cl.isJudged() && cl.conn.IsCutOff() && cl.Size == cl.sentOffset(st.Written, st) {
		e.FinLost, e.ResetDue = !st.Has(clamp.WriterDied), st.Has(clamp.WriterDied)
	}
	return e
}

// hidesReset reports whether the flow's end would pass for a release, although the socket has been reset. The reset may be lost.
func (s *sender) hidesReset(st clamp.State) bool {
	return s.flow != nil && !s.flow.gone && isBroken(st) && s.claim.awaitsLateAnswer()
}

func (s *sender) open(st clamp.State) {
	cl := s.claim
	locked := cl.conn.service.locked
	if cl.withdrawn && !st.Has(clamp.Gone) || cl.followsPromise() || !cl.conn.hasCome(s.reopenAt) {
		return
	}
	s.reopenAt = locked.Now() + reopenPeriod
	h := header{Tuple: cl.name().tuple, fixedHeader: fixedHeader{
		Serial: cl.Serial, Ours: cl.Ours, Judge: cl.Judge, Awaits: s.awaits,
		Closed: cl.closed && !cl.awaitsLateAnswer(), Established: cl.Established, Ruler: cl.Outbound,
		Key: cl.conn.Key(), Gone: cl.awaitsLateAnswer(),
		Promised: cl.Promised, Brief: s.isNew, Label: cl.conn.Label(), Crowded: cl.isCrowded, Proposal: cl.Proposal, Upload: cl.describeUpload(),
	}}
	if cl.Ours {
		h.Label = cl.Label
	} else if h.Brief { // The judge's flow may have ended already, and would be opened again in vain.
		h.Awaits = false
	}
	if cl.Ours || !cl.isJudged() { // A judge takes no flow of a claim that it does not know.
		h.membership = cl.membership
	}
	h.ending, h.FormerMark, h.TakesOver = s.ending(st), cl.Mark, cl.takesOverDownload()
	if !s.isNew {
		h.From = s.sent(st)
	}
	ticket := cl.ticket
	if cl.asksJudge() {
		ticket, h.Asks, h.Brief = questionTicket, true, false
	}
	key := newKey(ticket)
	if h.Brief {
		key = cmp.Or(s.twinKey, key)
	}
	out, err := locked.Core().Sender.Open(locked.Now(), ticket, key, cl.Peer, 0, agent.InPlaceHeader+string(h.encode()))
	if err != nil {
		s.failed(err)
		return
	}
	s.isNew, s.awaitsBytes = false, false
	s.flow = &outflow{sender: s, out: out, from: h.From, gone: h.Gone, ending: h.ending}
	s.flow.tenure = tenure{claim: cl, side: coflow.Egress, notify: func(now coflow.Time) { locked.Core().Sender.LookOut(now, out) }}
	out.Owner = s.flow
	locked.Core().Sender.SendOn(out, s.flow)
	if h.Brief {
		out.BeBrief()
	}
}

// newKey draws from the IDs of tunnels, so that a coflow counts a claim as it does a tunnel.
func newKey(t coflow.Ticket) coflow.FlowKey {
	return coflow.FlowKey{Coflow: t.Coflow, Flow: coflow.FirstTunnelFlow | coflow.FlowID(rand.Uint64())}
}

func (f *outflow) Look() lane.State {
	s := f.tenure.Look()
	st := f.claim.conn.State()
	s.Own, s.Written = f.sender.sent(st)-f.from, f.sender.ownUpTo(st.Written, st)-f.from
	return s
}

// Departures implements lane.Timed.
func (f *outflow) Departures(now coflow.Time) []lane.Departure {
	return f.claim.conn.Departures(now, f.seen.moved, f.moved)
}

func (f *outflow) SendEnded(err error) {
	s := f.sender
	if s.flow != f {
		return
	}
	s.flow = nil
	switch cl := s.claim; {
	case err != nil:
		s.failed(err)
	case s.stage == draining && !cl.closed: // The other host has confirmed an announced end, and TCP may take minutes to give up.
		cl.conn.interception = notIntercepted // Both directions have ended, so it needs no other claim.
		cl.close()
		s.leave()
	default:
		s.leave()
	}
	f.claim.conn.update()
}

// failed decides whether another flow is worth trying.
func (s *sender) failed(err error) {
	cl := s.claim
	refused := refusalIn(err)
	isEarly := errors.Is(refused, ErrBroken) && s.mayPrecedeHandshake()
	if now := cl.conn.service.locked.Now(); isEarly {
		s.earlyRefusals++
		s.reopenAt = min(s.reopenAt, now+handshakePause(now-cl.beganAt))
	}
	switch {
	case errors.Is(err, host.ErrNewReceiver):
		s.reopenAt = 0
	case cl.isUnclaimed() && cl.Ours && !cl.closed && !errors.Is(refused, errSocketLost) && !errors.Is(refused, errSocketUnseen):
		cl.failedUnclaimed(err)
	case isEarly:
		cl.conn.inject(advertiseReceiveWindow) // The ACK that this causes completes the handshake, if the first was lost.
	case cl.Reserved && !cl.withdrawn && errors.Is(refused, ErrNotAccepted):
		cl.withdraw()
	case refused != nil:
		cl.abort(refused)
	case errors.Is(err, host.ErrCoflowEnded) && cl.isAnswered() && !cl.closed:
		// The claim stays until this host hears how the coflow ended, which decides whether the connection is reset.
	case !cl.isAnswered() && !cl.Reserved, errors.Is(err, host.ErrCoflowEnded):
		cl.abort(err)
	case cl.isUnknownThere() && errors.Is(err, host.ErrPeerLost):
		cl.abort(err)
	case cl.closed && errors.Is(err, host.ErrPeerLost) && (cl.Ours || !cl.isJudged() || cl.coflowState().Finished()): // Else the judge may yet come back and ask.
		cl.abort(err)
	case cl.Reserved && !cl.closed && errors.Is(err, host.ErrPeerLost): // As in a tunnel. Its program would wait for a dead host for ever.
		cl.conn.reset(err)
		cl.reportLoss(err)
		cl.abort(err)
	}
}

// withdraw resets a reserved connection that its server has yet to accept, and then asks once more. Until this socket is gone it
// can complete the handshake, so only the later answer shows that the server will never have the connection.
func (cl *claim) withdraw() { cl.withdrawn, cl.conn.mustReset = true, true }

// mayPrecedeHandshake reports whether the server's host may lack the socket only because the handshake's last ACK has yet
// to arrive there.
func (s *sender) mayPrecedeHandshake() bool {
	cl := s.claim
	patience := handshakeTimeout
	if cl.Reserved {
		patience = socketTimeout
	}
	awaitsAnswer := !cl.closed && !cl.isAnswered() || cl.isOnlyPromised() && !cl.conn.State().Has(clamp.Gone)
	hasTries := !cl.Reserved && s.earlyRefusals < handshakeTries
	return cl.Ours && awaitsAnswer && (hasTries || cl.conn.service.locked.Now() < cl.beganAt+patience)
}

func (s *sender) abort(why error) {
	s.dropFlow(s.claim.refusalFor(why))
	s.leave()
}

func (s *sender) dropFlow(reason string) {
	if f := s.flow; f != nil {
		s.flow = nil
		locked := s.claim.conn.service.locked
		locked.Core().Sender.Abort(locked.Now(), f.out, reason)
	}
}

func (s *sender) leave() { s.claim.sender = nil }
