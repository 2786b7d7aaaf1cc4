package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A judge's cursor ends with its kernel, and its last watermarks may have reached neither its disk nor a leader. Once it says that it
// has forgotten a claim, the server's host tells the upload's watermark in its place. It goes only by the judge's own word on whose
// the bytes are, so it can only repeat what the cursor would have said. It cannot know that of a download, which a release may
// have ended unheard.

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

func (cl *claim) standIn() {
	c, locked := cl.conn, cl.conn.service.locked
	if named, known := c.OwnedUpTo(clamp.OwnerOf(cl.Serial)); known {
		st := c.State()
		arrived := cl.Upload.From.offset(clamp.Earlier(named, st.Received), st.ReceivedTotal)
		mark := host.InPlaceMark{Number: cl.Upload.Mark, Peer: cl.Peer, Bytes: max(arrived, 0), StandsIn: true}
		locked.Core().Counts.MovedInPlace(locked.Now(), cl.ticket, mark, 0)
	}
}
