package inplace

import (
	"errors"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// stragglerPatience is how long after the end of their flow the last segments of an ended connection may arrive.
const stragglerPatience = 2 * time.Second

// A receiver is the agent.Meter of a flow that comes to this host. It confirms the flow once the program has read the
// last byte from its socket, since a TCP ACK says only that the kernel has it.
type receiver struct {
	tenure
	in        *host.Inbound
	ruler     ruler
	from      coflow.Bytes // The flow begins at this offset in the claim.
	announced coflow.Bytes // So many have been counted as the coflow's service.
	released  bool         // The sender has said where the flow will end.
	finished  bool         // The sender has announced its last byte.
	taken     bool         // The program has read that byte.
	gone      bool         // See header.
	ending    ending
	read      clamp.Seq   // The program had read up to here at the last look.
	overdueAt coflow.Time // All bytes must have reached the socket by then. It is 0 before the end, and after that check.

	came   clamp.Seq // The bytes up to here had arrived by cameAt.
	cameAt coflow.Time

	asked      bool      // The core wants to know whether the program reads.
	readWas    clamp.Seq // It had read up to here when the core asked.
	askedAbout coflow.Bytes
	askedAt    coflow.Time
}

// end is the offset in the claim at which a flow ends that is released or finished. The server's host may have heard of a release
// late, and have put later bytes into the flow. Their fate is nothing to the claim.
func (r *receiver) end() coflow.Bytes {
	end := r.from + r.in.Foretold()
	if cl := r.claim; cl.Released && cl.Span != nil && cl.conn.cursor.HasFixedEnd(cl.Span) {
		end = min(end, cl.Span.To[coflow.Ingress].Since(r.ruler.origin()))
	}
	return end
}

// receive replaces the claim's inbound flow, which its sender must have given up.
func (cl *claim) receive(key coflow.FlowKey, h header) (err error) {
	s := cl.conn.service
	r := &receiver{ruler: h.Ruler, from: h.From, gone: h.Gone, ending: h.ending}
	r.tenure = tenure{claim: cl, side: coflow.Ingress, notify: func(now coflow.Time) { s.locked.Core().Receiver.LookIn(now, r.in) }}
	limit := lane.Unlimited // The reader's own window tells the sender how much room it has.
	if !cl.Ours && cl.conn.Local.Port() == s.node.InPlace.Probe() {
		limit = ProbeCredit
	}
	if h.Brief {
		s.locked.Core().Receiver.ExpectBrief(key)
	}
	r.in, err = s.locked.Accept(cl.ticket, key, limit, r)
	if err != nil {
		cl.abort(err)
		return err
	}
	if old := cl.receiver; old != nil {
		s.locked.Core().Receiver.Abort(s.locked.Now(), old.in, "a newer flow has replaced it")
	}
	cl.receiver = r
	if back := cl.sender; back != nil && back.isNew && r.in.IsBrief() {
		back.twinKey = host.TwinOf(key)
	}
	r.Announced()
	if h.Crowded {
		s.welcomes.refusedAt[cl.Peer] = s.locked.Now()
	}
	if !cl.isOvertaken() && cl.conn.Pair(h.Key) {
		cl.conn.takeLabel(h.Label) // The other host has a new slot, or this one has.
		cl.conn.greetPeer(h)
	}
	mustSave := false
	if !cl.Established && cl.refusal == nil {
		cl.Established = true
		if cl.request != nil { // Until now a reboot could lose nothing of the claim's.
			s.locked.Core().Connections.BeginAloud(s.locked.Now(), cl.counted)
			s.noteWelcome(*cl.request)
		}
		mustSave = cl.isJudged()
	}
	cl.learnFormerOrigin(h)
	cl.learnFormerJudge(h)
	if !cl.settleSpan(h.Proposal) && mustSave {
		_ = cl.save() // Replacing a note fails only if the kernel has no memory left.
	}
	cl.conn.Admit()
	if cl.isDeferred {
		cl.conn.leaveFloor()
	}
	cl.answer(nil) // The note comes first, since the program may write as soon as it has its answer.
	if cl.conn.interception == awaitingPeer {
		cl.conn.interception = intercepted
	}
	return nil
}

// isOvertaken reports whether a later claim was taken up first. The other host may have a new slot since, with another key.
func (cl *claim) isOvertaken() bool {
	return cl.closed && slices.ContainsFunc(cl.conn.claims, func(other *claim) bool { return other.Serial > cl.Serial })
}

func (r *receiver) Announced() {
	if n := r.in.Announced() - r.announced; n > 0 {
		r.announced += n
		r.claim.conn.service.locked.Core().Counts.AddReceived(r.in, n)
		r.claim.standIn(false)
	}
	if cl := r.claim; r.in.Released() && !r.released && !r.finished && !cl.Ours {
		r.released = true
		cl.close()
		cl.conn.update()
	}
}

func (r *receiver) Asked() {
	r.asked = true
	r.readWas = r.claim.conn.State().Read
	r.askedAbout = r.in.Arrived()
	r.askedAt = r.claim.conn.service.locked.Now()
	r.checkReader(r.askedAt)
}

// checkReader answers the core once the program has read anything, or has nothing to read. A flow whose program rests
// must not stand for its coflow's progress.
func (r *receiver) checkReader(now coflow.Time) {
	c := r.claim.conn
	if st := c.State(); r.asked && st.Read == r.readWas && st.Received.Since(st.Read) > 0 {
		c.visitAt(now + min(now-r.askedAt, gate.ReviewPeriod)) // A reader that answers late counts as napping.
	} else if r.asked {
		r.asked = false
		c.service.locked.Core().Receiver.Answered(now, r.in, r.askedAbout)
	}
}

// Finished without a FIN means that the other host has closed the claim. That does not close it for its judge, whose
// program may have missed a reset, and write on.
func (r *receiver) Finished() {
	cl := r.claim
	if cl.receiver != r || r.finished {
		return
	}
	r.finished = true
	r.Announced() // The end may have come with an Open on a new link, of which the receiver hears nothing.
	r.overdueAt = cl.conn.service.locked.Now() + stragglerPatience
	cl.conn.Refresh()
	if !cl.conn.State().Has(clamp.FinSeen) && !r.gone && !(cl.Ours && cl.isJudged()) {
		cl.close()
	}
	cl.conn.update()
}

// confirm ends the flow once the program has read its last byte, and loses the claim once it never can.
func (r *receiver) confirm(st clamp.State) {
	cl := r.claim
	cl.standIn(false)
	locked := cl.conn.service.locked
	unread := r.end() - r.ruler.offset(st.Read, st.ReceivedTotal)
	if !r.finished {
		if r.in.Released() && (unread <= 0 && (!r.ending.FinDue || st.Has(clamp.FinSeen)) || st.Has(clamp.Gone)) {
			locked.Core().Receiver.FinishReleased(locked.Now(), r.in)
		}
		return
	}
	missing := r.end() - r.ruler.offset(st.Received, st.ReceivedTotal)
	r.taken = r.taken || unread <= 0 || !cl.isJudged()
	switch awaitsEnd := unread == 0 && !st.Has(clamp.FinSeen|clamp.Gone); {
	case awaitsEnd && r.ending.FinLost:
		cl.conn.inject(endStream)
	case awaitsEnd && r.ending.ResetDue:
		cl.conn.mustReset = true
	}
	switch {
	case !r.taken && (st.Has(clamp.Abandoned) || st.Has(clamp.Gone) && missing > 0):
		cl.lose(unread, ErrUnread)
	case !r.taken:
	case cl.isJudged() && cl.Ours && (!cl.closed || cl.sender != nil || !cl.isCounted()):
	default:
		cl.awaitsInbound = false
		cl.receiver = nil
		if cl.isJudged() && cl.Ours { // The other host may forget the claim now, so no later agent must ask about it.
			cl.unsave()
		}
		if cl.sender != nil && cl.sender.awaitsBytes {
			cl.sender.follow(st)
		}
		locked.Core().ConfirmLane(locked.Now(), r.in)
	}
}

// noteReads keeps a slow reader's coflow from passing for abandoned.
func (r *receiver) noteReads(now coflow.Time) {
	c := r.claim.conn
	if read := c.State().Read; read != r.read {
		r.read = read
		c.service.locked.Core().Receiver.StillReading(now, r.in)
	}
	r.noteLag(now)
}

// noteLag tells the core whether bytes have lain unread since an earlier look. Those behind a gap cannot be read.
func (r *receiver) noteLag(now coflow.Time) {
	if now < r.cameAt+gate.ReviewPeriod {
		return
	}
	c := r.claim.conn
	lags := r.cameAt != 0 && r.came.Since(c.State().Read) > 0
	if lags {
		next, found := c.Expected()
		lags = c.State().Has(clamp.Gone) || found && clamp.Earlier(next, r.came).Since(c.State().Read) > 0
	}
	r.in.ReaderLags, r.came, r.cameAt = lags, c.State().Received, now
}

// checkArrival loses the claim if its flow has ended with bytes that never came. A flow ends before TCP has delivered it
// only if the sender's socket is gone, and a reset that is lost would leave this one waiting for ever.
func (r *receiver) checkArrival(now coflow.Time) {
	cl := r.claim
	if r.taken || r.overdueAt == 0 || now < r.overdueAt {
		return
	}
	next, found := cl.conn.Expected()
	if !found {
		return
	}
	r.overdueAt = 0
	if missing := r.end() - r.ruler.offset(next, cl.conn.State().ReceivedTotal); missing > 0 {
		cl.lose(missing, errMissing)
	}
}

// checkSocket loses the claim if its sender has bytes for a socket that is gone. They would get no credit, and so no reset.
func (r *receiver) checkSocket() {
	cl, st := r.claim, r.claim.conn.State()
	end, known := cl.conn.OwnedUpTo(clamp.OwnerOf(cl.Serial))
	if unread := end.Since(st.Received); known && unread > 0 && st.Has(clamp.Gone) && !r.finished && !cl.Released {
		cl.lose(coflow.Bytes(unread), ErrUnread)
	}
}

func (r *receiver) abort(why error) {
	r.claim.receiver = nil
	locked := r.claim.conn.service.locked
	locked.Core().Receiver.Abort(locked.Now(), r.in, r.claim.refusalFor(why))
}

func (r *receiver) Ended(err error) {
	cl := r.claim
	if cl.receiver != r {
		return
	}
	cl.receiver = nil
	if errors.Is(err, host.ErrCoflowEnded) {
		cl.endedThere = true
	}
	if refused := refusalIn(err); refused != nil {
		cl.abort(refused)
	}
	cl.conn.update()
}
