package wire

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// MaxBursts is the most that one report has.
const MaxBursts = 128

// A Burst is one host's part in an inferred coflow. The leader only shows it, so a lost one is not repeated.
type Burst struct {
	coflow.Source
	BeganAt, MovedAt coflow.Time // of its first and latest bytes, on the agent's clock; BeganAt tells it from the source's others
	Over             bool
	Queue            uint8
	Score            coflow.Bytes
	// Ports are by side. Open is the most peers that it has had at once. Largest, Buffered, Finished and Stalled are not counted.
	Ports [2]PortCoflow
	Waits []Wait // once it is over
}

func (b *Burst) walk(f *fields) {
	nested(f, 1, &b.Source, walkSource)
	integer(f, 2, &b.BeganAt)
	integer(f, 3, &b.MovedAt)
	boolean(f, 4, &b.Over)
	integer(f, 5, &b.Queue)
	integer(f, 6, &b.Score)
	nested(f, 7, &b.Ports[coflow.Egress], (*PortCoflow).walk)
	nested(f, 8, &b.Ports[coflow.Ingress], (*PortCoflow).walk)
	rows(f, 9, &b.Waits, (*Wait).pack, (*Wait).unpack)
}

func walkSource(s *coflow.Source, f *fields) {
	integer(f, 1, &s.Tenant)
	text(f, 2, &s.Application)
	text(f, 3, &s.Ports)
}

func (u *PortCoflow) walk(f *fields) {
	integer(f, 1, &u.Bytes)
	integer(f, 2, &u.Largest)
	integer(f, 3, &u.Open)
	integer(f, 4, &u.Backlogged)
	integer(f, 5, &u.Stalled)
	integer(f, 6, &u.Finished)
	integer(f, 7, &u.ThrottledTo)
	boolean(f, 8, &u.Waiting)
	integer(f, 9, &u.Busy)
	integer(f, 10, &u.Buffered)
	integer(f, 11, &u.Crossed)
	integer(f, 12, &u.Behind)
	integer(f, 13, &u.YieldsTo)
	boolean(f, 14, &u.AtCap)
}
