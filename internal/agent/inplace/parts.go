package inplace

import (
	"errors"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// On a listed port each byte is either in a coflow's count or on its connection's bill (bill.go). Both hosts add to the count, and
// only the claim's judge bills. It cannot always ask the other host what that has counted, so it decides, and the other follows:
//
//   - A claim that never takes hold has no part. Neither host counts a byte of it.
//   - The other host counts only within longAbsence of a sign that the judge has its flow. The judge has then saved where its bytes begin.
//   - An abort takes a claim's flows, and not its bytes. The judge keeps the claim until all have passed that the other host may count:
//     those before its next claim, or else all that come until it has long ceased to count. The judge counts them itself.
//
// The agent's lock guards all of this. See journal/bugs/counts/an-unanswered-claim-left-bytes-unbilled.md and
// journal/bugs/counts/an-aborted-claim-had-two-ends.md.

const (
	// longAbsence is far less than a judge waits for an absent agent.
	longAbsence = 10 * time.Second
	// partPatience also allows for the time that the other host takes to find its link broken.
	partPatience = 3 * longAbsence
)

// A claimedPart is the part of a connection's bytes that one of its programs' claims has had. Those are its coflow's to count.
type claimedPart struct {
	hasUnsavedEnd bool // Its note lacks Inbound.Next.
	isAborted     bool
	isSettled     bool
	acceptedAt    coflow.Time // The judge was last known to have the other host's flow then.
}

// An inboundOrigin says where the bytes begin that come to a claim's judge, and which mark counts them.
type inboundOrigin struct {
	Ruler ruler
	Mark  coflow.FlowID
	Next  *coflow.Bytes `json:",omitempty"` // Bytes that are not the claim's begin at this offset, if not sooner.
}

// isOnBill reports whether the host that opened the claim's connection bills all its bytes that no coflow counts.
func (cl *claim) isOnBill() bool {
	if c := cl.conn; !cl.Ours {
		return c.service.node.InPlace.UnclaimedPorts.Contains(c.Local.Port())
	}
	return cl.conn.State().Has(clamp.Intercepted)
}

// mayCount reports whether this host may add the claim's bytes to its coflow's count now. A watermark makes up for the wait.
func (cl *claim) mayCount() bool {
	switch {
	case !cl.isOnBill():
		return true
	case cl.Ours:
		return cl.hasTakenHold()
	}
	s, now := cl.conn.service, clock.Now() // A count may come before the next heartbeat, even in a step that a pause has split.
	if sender := cl.sender; sender != nil && sender.flow != nil && now <= s.renewedAt+longAbsence {
		if out := sender.flow.out; out.IsResumed() && out.ResumedAt > s.returnedAt { // An agent that has been away finds its links as it left them.
			cl.part.acceptedAt = max(cl.part.acceptedAt, now)
		}
	}
	return cl.part.acceptedAt != 0 && now-cl.part.acceptedAt < longAbsence
}

// noteJudgesWord takes the reason for which a claim or its outbound flow has ended. A judge that has lost its notes has lost its
// bill with them, so the count is the only record.
func (cl *claim) noteJudgesWord(delivered bool, why error) {
	if delivered || errors.Is(why, errForgotten) {
		cl.part.acceptedAt = coflow.Never
	}
}

// checkOrigin refuses the flow of a host that has lost the claim, and has taken it up anew. That would count some bytes again.
func (cl *claim) checkOrigin(h header) error {
	if in := cl.Inbound; in != nil && (in.Ruler != h.Ruler || in.Mark != h.Mark) { // If it has sent nothing since, only the mark is new.
		return refusal{detail: "the other host has lost its record of the claim, as after a reboot"}
	}
	return nil
}

// noteOrigin follows the header of an inbound flow. It reports whether the claim's note must have that.
func (cl *claim) noteOrigin(h header) (isNew bool) {
	isNew = cl.hasPart() && cl.Inbound == nil
	if isNew {
		cl.Inbound = &inboundOrigin{Ruler: h.Ruler, Mark: h.Mark}
	}
	return isNew
}

// noteEndsOfParts goes by where later claims' inbound bytes begin, as their flows or their notes say.
func (c *connection) noteEndsOfParts() {
	for _, later := range c.claims {
		var start ruler
		if later.Inbound != nil {
			start = later.Inbound.Ruler
		} else if later.receiver != nil {
			start = later.receiver.ruler
		} else {
			continue
		}
		for _, cl := range c.claims {
			if cl.Serial < later.Serial && cl.Inbound != nil {
				cl.limitPart(cl.Inbound.Ruler.offset(start.Start, start.Before))
			}
		}
	}
}

func (cl *claim) limitPart(end coflow.Bytes) {
	if in := cl.Inbound; in.Next == nil || end < *in.Next {
		in.Next, cl.part.hasUnsavedEnd = &end, true
	}
}

// saveEndsOfParts must come before any bytes beyond them are settled. The next agent may hear of no end, or of a later one.
func (c *connection) saveEndsOfParts() {
	for _, cl := range c.claims {
		if cl.part.hasUnsavedEnd && cl.noteKey != 0 && cl.hasPart() {
			cl.part.hasUnsavedEnd = false
			_ = cl.save() // Replacing a note fails only if the kernel has no memory left.
		}
	}
}

// followPart has the judge stand in for the other host, which ceases to count while it has no flow here.
func (cl *claim) followPart() {
	switch {
	case cl.Inbound == nil || !cl.hasPart():
	case cl.receiver != nil && cl.receiver.in.IsLinked():
		cl.part.acceptedAt = cl.conn.service.locked.Now()
	case cl.receiver == nil && !cl.closed:
		cl.count(coflow.Ingress, cl.Inbound.Mark, cl.inboundPart(cl.conn.State()), false)
	}
}

// noteAbort comes before the claim's flows are dropped.
func (cl *claim) noteAbort(why error) {
	locked := cl.conn.service.locked
	cl.part.isAborted = true
	cl.noteJudgesWord(false, why)
	cl.followPart()
	if errors.Is(why, host.ErrPeerLost) && cl.hasTakenHold() {
		locked.Core().Counts.MayBeUnnamed(locked.Now(), cl.ticket)
	}
	if cl.part.isSettled && cl.noteKey != 0 { // The last agent died between the bill and the note with its counts.
		locked.Core().Book().NoteLoss()
	}
}

// awaitsRestOfPart reports whether an aborted claim has bytes yet to pass, which the other host may have counted or may still.
func (cl *claim) awaitsRestOfPart(st clamp.State) bool {
	c := cl.conn
	mayEndSooner := func(later *claim) bool { return later.Serial > cl.Serial && later.hasPart() && later.Inbound == nil }
	if cl.hasPart() && cl.Inbound != nil && slices.ContainsFunc(c.claims, mayEndSooner) { // That one's flow may come after the socket's end.
		return true
	}
	goesOn := !st.Has(clamp.Gone) && !c.isHalfOpen && c.interception != notIntercepted
	if !cl.hasPart() || !cl.hasTakenHold() || !goesOn || c.service.locked.Now() > max(cl.beganAt, cl.part.acceptedAt)+partPatience {
		return false
	}
	return cl.outboundPart(st) < cl.Size || cl.Inbound != nil && cl.inboundPart(st) < cl.inboundEnd()
}

// hasPart reports whether the claim has bytes that its connection's bill must leave out, and has not settled.
func (cl *claim) hasPart() bool {
	return cl.isJudged() && !cl.part.isSettled && cl.conn.State().Has(clamp.Intercepted)
}

// measurePart takes all that arrives for the claim's, until it knows their end.
func (cl *claim) measurePart() (part coflow.Bytes, known bool) {
	st := cl.conn.State()
	return cl.acknowledged(st) + cl.inboundPart(st), cl.Inbound != nil
}

// outboundPart is for a closed claim.
func (cl *claim) outboundPart(st clamp.State) coflow.Bytes {
	return max(min(cl.sentOffset(clamp.Earlier(st.Sent, st.Written), st), cl.Size), 0)
}

func (cl *claim) inboundPart(st clamp.State) coflow.Bytes {
	if cl.Inbound == nil {
		return 0
	}
	return max(min(cl.Inbound.Ruler.offset(st.Received, st.ReceivedTotal), cl.inboundEnd()), 0)
}

// inboundEnd is unlimited until the claim's own flow, or a later claim's, has said where its bytes end.
func (cl *claim) inboundEnd() coflow.Bytes {
	if r := cl.receiver; r != nil && r.finished {
		cl.limitPart(r.end())
	}
	if cl.Inbound.Next == nil {
		return lane.Unlimited
	}
	return *cl.Inbound.Next
}

// settlePart takes the claim's bytes off the bill for good.
func (cl *claim) settlePart() {
	c, b := cl.conn, cl.conn.Bill()
	st, told := c.State(), cl.told
	inbound := cl.inboundPart(st)
	if cl.part.isAborted && cl.hasTakenHold() {
		cl.count(coflow.Egress, cl.Mark, cl.outboundPart(st), true)
	}
	if cl.Inbound != nil {
		cl.count(coflow.Ingress, cl.Inbound.Mark, inbound, false)
	}
	outbound := cl.told[coflow.Egress].Bytes
	if outbound > told[coflow.Egress].Bytes || inbound > cl.arrived {
		c.service.locked.Core().Counts.MayBeUnnamed(c.service.locked.Now(), cl.ticket)
	}
	isUnknown := cl.Established && cl.Inbound == nil // Its note is an older release's.
	c.setBill(clamp.Bill{Settled: b.Settled + outbound + inbound, LastClaim: cl.Serial, InDoubt: b.InDoubt || isUnknown})
	cl.part.isSettled = true
	c.saveEndsOfParts()
}
