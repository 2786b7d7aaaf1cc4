package inplace

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
)

// That every written byte was read makes a coflow complete only if each program has ended its own stream.
// See journal/bugs/in-place/a-killed-writers-coflow-completed.md.

// noteEndOfWrites is called once the claim's last outbound byte is known.
func (cl *claim) noteEndOfWrites(st clamp.State) {
	switch here := cl.conn.service.node.Self.Name; {
	case !cl.isJudged():
		return
	case st.Has(clamp.WriterDied):
		cl.CutShort = "its program on " + here + " has died, and may have had more to write"
	case cl.NeedsWitness && st.Has(clamp.FinSent) && !st.Has(clamp.Shut):
		cl.CutShort = "its stream from " + here + " ended before it was claimed, and its program has died or was not watched"
	case st.Has(clamp.Gone) && !st.Has(clamp.Shut|clamp.FinSent):
		cl.CutShort = "it was reset or lost before its program on " + here + " had ended its stream"
	default:
		return
	}
	cl.doubt(cl.CutShort)
}

// doubtIfUrgent is needed because TCP counts an urgent byte as read even if its program has skipped it.
func (cl *claim) doubtIfUrgent(st clamp.State) {
	if st.Has(clamp.Urgent) {
		cl.doubt("it has carried urgent data, which its reader may have skipped")
	}
}

// doubt keeps a judge's coflow from completing without the job's word. The claim goes on, and may yet show a loss.
func (cl *claim) doubt(why string) {
	if locked := cl.conn.service.locked; cl.Ours && cl.hasTakenHold() && cl.isJudged() && cl.doubted == nil {
		cl.doubted = fmt.Errorf("%w: %s", ErrBroken, why)
		locked.Core().Connections.Doubt(locked.Now(), cl.ticket, fmt.Sprintf("in place from %v: %s", cl.conn.Tuple, why))
	}
}
