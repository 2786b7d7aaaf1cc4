package inplace

import (
	"errors"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// On a listed port each byte is either in a coflow's count or on its connection's bill (bill.go). Both hosts add to the count, and
// only the claim's judge bills. It cannot always ask the other host what that has counted, so it decides, and the other follows:
//
//   - A claim that never takes hold has no part. Neither host counts a byte of it.
//   - The other host counts only once the judge has accepted its flow. The judge has then saved where its bytes begin.
//   - If that flow never ends, the claim has all that has arrived when the judge gives it up, and the judge counts that itself.
//   - An agent that has been away may have missed that, and counts again only once the judge has accepted a flow anew.
//
// The agent's lock guards all of this. See journal/bugs/counts/an-unanswered-claim-left-bytes-unbilled.md.

// longAbsence is far less than a judge waits for an absent agent.
const longAbsence = 10 * time.Second

// A claimedPart is the part of a connection's bytes that one of its programs' claims has had. Those are its coflow's to count.
type claimedPart struct {
	inboundEnd   coflow.Bytes // It is unlimited until the other host has said where the claim's bytes end.
	outboundSent coflow.Bytes // This host has counted so many that it has sent.
	isAborted    bool
	isSettled    bool
	isRestored   bool        // The claim began under an earlier agent.
	acceptedAt   coflow.Time // On the other host, the judge was last known to have the claim then.
}

// An inboundOrigin says where the bytes begin that come to a claim's judge, and which mark counts them.
type inboundOrigin struct {
	Ruler ruler
	Mark  coflow.FlowID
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
	case !cl.isOnBill() || cl.IsWhole:
		return true
	case cl.Ours:
		return cl.hasTakenHold()
	}
	if s := cl.sender; s != nil && s.flow != nil {
		cl.part.acceptedAt = max(cl.part.acceptedAt, s.flow.out.ResumedAt)
	}
	s := cl.conn.service
	hasJustReturned := clock.Now() > s.renewedAt+longAbsence // A count may come before the next heartbeat, even in a step that the pause has split.
	return cl.part.acceptedAt == coflow.Never || cl.part.acceptedAt > s.returnedAt && !hasJustReturned
}

// noteJudgesWord takes the reason for which a claim or its outbound flow has ended. A judge that has lost its notes has lost its
// bill with them, so the count is the only record.
func (cl *claim) noteJudgesWord(delivered bool, why error) {
	if delivered || errors.Is(why, errForgotten) {
		cl.part.acceptedAt = coflow.Never
	}
}

// noteClose follows a close that is no abort. The judge gives up no claim so young, or one that it has accepted, without taking
// these bytes off its bill. So this host counts them whatever it hears next: the judge may die before it has saved its own count.
func (cl *claim) noteClose() {
	s := cl.conn.service
	isYoung := !cl.part.isRestored && s.locked.Now() < cl.beganAt+longAbsence && (s.returnedAt == 0 || cl.beganAt > s.returnedAt+longAbsence)
	cl.IsWhole = !cl.Ours && cl.isJudged() && !cl.part.isAborted && cl.isOnBill() && (cl.Promised && isYoung || cl.mayCount())
}

// noteOrigin follows the header of an inbound flow. It reports whether the claim's note must have that.
func (cl *claim) noteOrigin(h header) (isNew bool) {
	isNew = cl.hasPart() && cl.Inbound == nil
	if isNew {
		cl.Inbound = &inboundOrigin{h.Ruler, h.Mark}
	}
	return isNew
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

func (cl *claim) inboundPart(st clamp.State) coflow.Bytes {
	if cl.Inbound == nil {
		return 0
	}
	if r := cl.receiver; r != nil && r.finished && r.ruler == cl.Inbound.Ruler { // An agent that has lost the claim measures from another start.
		cl.part.inboundEnd = r.end()
	}
	return max(min(cl.Inbound.Ruler.offset(st.Received, st.ReceivedTotal), cl.part.inboundEnd), 0)
}

// settlePart takes the claim's bytes off the bill for good.
func (cl *claim) settlePart() {
	c, b := cl.conn, cl.conn.Bill()
	inbound := cl.inboundPart(c.State())
	if locked := c.service.locked; cl.part.inboundEnd == lane.Unlimited && inbound > cl.arrived && cl.Inbound.Mark != 0 {
		locked.Core().Counts.SentInPlace(locked.Now(), cl.ticket, cl.Inbound.Mark, c.service.node.Self.Number, inbound, false)
	}
	isUnknown := cl.Established && cl.Inbound == nil // Its note is an older release's.
	c.setBill(clamp.Bill{Settled: b.Settled + cl.part.outboundSent + inbound, LastClaim: cl.Serial, InDoubt: b.InDoubt || isUnknown})
	cl.part.isSettled = true
}
