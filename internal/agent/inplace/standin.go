package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A judge's cursor ends with its kernel, and its last watermarks may have reached neither its disk nor a leader. So the server's host
// repeats the watermark of an upload. It goes only by the judge's own signals on whose the bytes are, so it decides nothing, and can
// say no more than the cursor does. It cannot do that for a download, which a release may have ended unheard.

// An upload says how a judge counts the bytes that it sends.
type upload struct {
	Mark coflow.FlowID
	From ruler
}

func (cl *claim) describeUpload() upload {
	if cl.Span == nil {
		return upload{}
	}
	from := cl.Span.From[coflow.Egress]
	return upload{cl.Marks[coflow.Egress], ruler{clamp.Seq(from.Seq), from.Total}}
}

func (cl *claim) standIn(isLast bool) {
	c, locked := cl.conn, cl.conn.service.locked
	arrived := cl.repeated
	if named, known := c.OwnedUpTo(clamp.OwnerOf(cl.Serial)); known {
		st := c.State()
		arrived = max(arrived, cl.Upload.From.offset(clamp.Earlier(named, st.Received), st.ReceivedTotal))
	}
	if cl.Upload.Mark != 0 && (arrived > cl.repeated || isLast && arrived > 0) {
		cl.repeated = arrived
		mark := host.InPlaceMark{Number: cl.Upload.Mark, Peer: cl.Peer, Bytes: arrived, Final: isLast, StandsIn: true, IsFormer: cl.isFormer()}
		locked.Core().Counts.MovedInPlace(locked.Now(), cl.ticket, mark, 0)
	}
}
