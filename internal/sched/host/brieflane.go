package host

import (
	"fmt"
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Most flows in place end within a few milliseconds, and each of their messages wakes an agent. So a brief lane leaves out the
// two that such a flow does not need. It has no Resume, and no Fin once its sender has told where it will end.
//
// The Fin is only put off until the next review, for a slow reader. A Resume is still sent if the flow is opened again, or if its
// receiver has missed a message while its shell was busy with the offer.

// firstReceiver stands in a Resume for the incarnation of the agent that has taken a brief lane without one.
const firstReceiver = math.MaxUint64

// ErrNewReceiver ends a lane that was opened again, and has found an agent that did not have it. Its shell should open another.
var ErrNewReceiver = fmt.Errorf("%w: its receiver has restarted", ErrAborted)

// BeBrief must follow SendOn, before the next step.
func (out *Outbound) BeBrief() { out.lane.isBrief = true }

// HasToldEnd reports whether the receiver of a brief lane will confirm it with no further word.
func (out *Outbound) HasToldEnd() bool {
	return out.lane.isBrief && out.lane.released && out.phase != backingOff
}

// ExpectBrief says that an offered flow's sender has called BeBrief. It must come before Attach.
func (r *Receiver) ExpectBrief(key coflow.FlowKey) {
	if in := r.flows.byKey[key]; in != nil && !in.reopened && !in.hasMissed {
		in.isBrief = true
	}
}

// mayPutOffFin reports whether the receiver has been told that the flow has this size, or will be by the twin's Done.
func (out *Outbound) mayPutOffFin(size coflow.Bytes) bool {
	l := out.lane
	return l != nil && l.isBrief && (l.hasToldSize && l.foretold == size || l.awaitsTwin) && out.phase == resumed
}

// unlinkBrief keeps another agent from counting the flow's bytes again; see resumeLane.
func (out *Outbound) unlinkBrief() {
	if l := out.lane; l != nil && l.isBrief {
		l.isBrief = false
		out.hadReader = true // So its next Open gets a Resume.
		if l.receiver == 0 {
			l.receiver = firstReceiver
		}
	}
}
