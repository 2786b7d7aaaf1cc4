package agent

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/host"
)

// A parcel is a frame of payload that waits to be written to a client. If the agent dies before all of it has been, the
// flow resumes before it, and otherwise after it. So that is when it counts, and the client need say nothing.
type parcel struct {
	in    *host.Inbound
	bytes coflow.Bytes
	end   int64 // among the connection's bytes
}

// track follows the frame that has just been queued.
func (s *session) track(in *host.Inbound, n coflow.Bytes) {
	if len(s.parcels) == 0 {
		s.agent.handing = append(s.agent.handing, s)
	}
	s.parcels = append(s.parcels, parcel{in, n, s.conn.Queued()})
}

// handOver tells the core of the parcels that have been written.
func (a *Agent) handOver() { a.handing = slices.DeleteFunc(a.handing, (*session).handOver) }

func (s *session) handOver() (noneLeft bool) {
	a, written, done := s.agent, s.conn.Written(), 0
	for ; done < len(s.parcels) && s.parcels[done].end <= written; done++ {
		a.core.Handed(a.now, s.parcels[done].in, s.parcels[done].bytes)
	}
	if done > 0 {
		s.parcels = slices.Delete(s.parcels, 0, done)
	}
	return len(s.parcels) == 0
}
