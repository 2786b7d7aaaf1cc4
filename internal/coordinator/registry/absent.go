package registry

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// Absent replaces the list of hosts that the next leader must go on waiting for.
type Absent struct {
	Epoch uint64        // The list means nothing in another, as after a restore.
	Hosts []coflow.Host // Only stored entries have these, and nothing reads them.
	Owed  plan.Owed
}

func (a Absent) apply(r *Registry, _ coflow.Time) (Coflow, error) {
	r.absent = a
	return Coflow{}, nil
}

// Predecessor describes the last leader, until the next has made its Reserve.
func (r *Registry) Predecessor() plan.Predecessor {
	last := plan.Predecessor{Term: r.reservingTerm}
	if r.absent.Epoch != 0 && r.absent.Epoch == r.setup.Epoch {
		last.Owed = r.absent.Owed
	}
	return last
}

func encodeAbsent(a Absent) *storev1.Absent {
	if a.Epoch == 0 {
		return nil
	}
	return &storev1.Absent{Epoch: a.Epoch, Hosts: convert[uint32](a.Hosts), Owing: convert[uint32](a.Owed.By), OwedUpTo: uint64(a.Owed.UpTo)}
}

func decodeAbsent(a *storev1.Absent) Absent {
	if a.GetEpoch() == 0 {
		return Absent{}
	}
	return Absent{a.Epoch, convert[coflow.Host](a.Hosts), plan.Owed{By: convert[coflow.Host](a.Owing), UpTo: coflow.Arrival(a.OwedUpTo)}}
}
