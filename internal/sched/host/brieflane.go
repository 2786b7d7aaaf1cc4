package host

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Most flows in place end within a few milliseconds, and each of their messages wakes an agent. So a brief lane leaves out the
// two that such a flow does not need. It has no Resume, and no Fin once its sender has told where it will end.
//
// The Fin is only put off until the next review, for a slow reader. Without Resume the sender cannot tell whether its receiver
// has restarted, so a brief lane fails once it has been opened again, and its shell opens another.

// someReceiver stands for an agent that has had a brief lane, and has not named itself.
const someReceiver = math.MaxUint64

// BeBrief must follow SendOn, before the next step.
func (out *Outbound) BeBrief() { out.lane.isBrief = true }

// HasToldEnd reports whether the receiver of a brief lane will confirm it with no further word.
func (out *Outbound) HasToldEnd() bool {
	return out.lane.isBrief && out.lane.released && out.phase != backingOff
}

// ExpectBrief says that an offered flow's sender has called BeBrief. It must come before Attach.
func (r *Receiver) ExpectBrief(key coflow.FlowKey) {
	if in := r.flows.byKey[key]; in != nil && !in.reopened {
		in.isBrief = true
	}
}

// mayPutOffFin reports whether the receiver has been told that the flow has this size.
func (out *Outbound) mayPutOffFin(size coflow.Bytes) bool {
	l := out.lane
	return l != nil && l.isBrief && l.hasToldSize && l.foretold == size && out.phase == resumed
}

// unlinkBrief keeps another agent from counting the flow's bytes again; see resumeLane.
func (out *Outbound) unlinkBrief() {
	if l := out.lane; l != nil && l.isBrief {
		l.isBrief = false
		out.hadReader = true // So its next Open gets a Resume.
		if l.receiver == 0 {
			l.receiver = someReceiver
		}
	}
}
