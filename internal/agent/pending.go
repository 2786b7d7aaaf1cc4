package agent

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A pendingWrite is a frame of payload that waits to be written to a client. If the agent dies before the whole frame
// has been written, the flow resumes before the frame, and otherwise after it. So a frame counts as service once it has
// been written, and the client need say nothing.
type pendingWrite struct {
	in    *host.Inbound
	bytes coflow.Bytes
	end   int64 // the frame's end among the connection's bytes
}

// trackWrite follows the frame that has just been queued.
func (s *session) trackWrite(in *host.Inbound, n coflow.Bytes) {
	if len(s.pending) == 0 {
		s.agent.writing = append(s.agent.writing, s)
	}
	s.pending = append(s.pending, pendingWrite{in, n, s.conn.Queued()})
}

// countWritten tells the core of the frames that have been written to any client.
func (a *Agent) countWritten() { a.writing = slices.DeleteFunc(a.writing, (*session).countWritten) }

func (s *session) countWritten() (noneLeft bool) {
	written := s.conn.Written()
	done := 0
	for ; done < len(s.pending) && s.pending[done].end <= written; done++ {
		s.agent.core.Handed(s.agent.now, s.pending[done].in, s.pending[done].bytes)
	}
	if done > 0 {
		s.pending = slices.Delete(s.pending, 0, done)
	}
	return len(s.pending) == 0
}

// dropPending forgets the frames that a closed connection will never take.
func (s *session) dropPending() {
	s.countWritten()
	s.pending = nil
}
