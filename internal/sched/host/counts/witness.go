package counts

import "github.com/shufflefair/shufflefair/internal/net/wire"

// A Witness keeps what a leader has last said of the log's counts, for the next leader. The zero value has heard nothing.
type Witness struct {
	leader        wire.Fence
	lag, returned bool
}

// Hear takes a lease or a renewal, and the fence of the lease that the host holds.
func (w *Witness) Hear(l *wire.Lease, held wire.Fence) {
	deposed := l.Fence.Epoch == w.leader.Epoch && l.Fence.Term < w.leader.Term
	if (l.CountsLag || l.CountsCurrent) && !deposed && l.Prolongs(held) {
		*w = Witness{l.Fence, l.CountsLag, l.HostReturned}
	}
}

// Tell fills in a report that has its Lease.
func (w *Witness) Tell(r *wire.Report) {
	if w.leader.Epoch == r.Lease.Epoch {
		r.CountsTerm, r.CountsLagged, r.HostReturned = w.leader.Term, w.lag, w.returned
	}
}
