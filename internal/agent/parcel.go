package agent

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/host"
)

// A parcel is a frame of payload that waits to be written to a client. If the agent dies before all of it has been, the
// flow resumes before it, and otherwise after it. So that is when it counts, and the client need say nothing.
// One without bytes is the word that its flow has failed. Until that has been written, the reader may turn to a new agent.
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
		if p := s.parcels[done]; p.bytes > 0 {
			a.core.Handed(a.now, p.in, p.bytes)
		} else {
			a.core.Spend(p.in.Key.Coflow, p.in.Provable())
		}
	}
	if done > 0 {
		s.parcels = slices.Delete(s.parcels, 0, done)
	}
	return len(s.parcels) == 0
}

// dropParcels follows the end of the connection and of its flows. A client that has hung up has given up its receipts.
// One that the agent has hung up on may come back with them, and to a new agent.
func (s *session) dropParcels(why error) {
	s.handOver()
	if !s.cutOff && s.agent.ctx.Err() == nil && (errors.Is(why, io.EOF) || errors.Is(why, syscall.ECONNRESET)) {
		for _, p := range s.parcels {
			if p.bytes == 0 {
				s.agent.core.Spend(p.in.Key.Coflow, p.in.Provable())
			}
		}
		for id, provable := range s.confirmed {
			s.agent.core.Spend(id, provable)
		}
	}
	s.parcels = nil
}
