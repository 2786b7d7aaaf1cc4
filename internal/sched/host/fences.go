package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/outcome"
)

// A host that has answered a seal must take no more connections for that coflow, under whichever agent. So each agent hands its
// fences to the next. One that got none knows nothing of earlier seals, and must ask the leader about every older ticket.

// SavedFences are what an agent hands on. Each has either all fences, or those since the one before it.
type SavedFences struct {
	FencesVersion
	Since   uint32
	Began   coflow.Arrival
	Coflows []coflow.ID
	Former  []coflow.ID
}

// A FencesVersion changes whenever a host lets go of some fences.
type FencesVersion struct {
	Epoch         uint64 // of the leases that the others came from
	ForgottenUpTo coflow.ID
}

// Fences are the coflows that take no more connections on a host.
type Fences struct {
	all     outcome.Recent[bool] // each with whether orders were unread when the host heard of it
	former  outcome.Recent[bool] // those of earlier epochs, whose seals a restore may have undone
	inUse   outcome.Recent[bool] // each with whether it is known to have had no fence, however many are forgotten
	version FencesVersion
	since   uint32         // None was missed of a coflow whose ticket has this turnover or more. It is 0 until that is known.
	began   coflow.Arrival // when the first of these agents started, by the wall clock
	added   uint64
	unsaved []coflow.ID
	isSaved bool // Nothing but unsaved has changed since Save.
	// leaderIsOlder says that the last lease came from a release that fences no host, and cannot be asked.
	leaderIsOlder bool
}

// MayLack reports whether a ticket's coflow may be sealed, although the host has no fence for it.
func (f *Fences) MayLack(t coflow.Ticket) bool {
	if unfenced, _ := f.inUse.Find(t.Coflow); unfenced || f.leaderIsOlder {
		return false
	}
	_, wasFenced := f.former.Find(t.Coflow)
	if wasFenced || t.Coflow <= f.Version().ForgottenUpTo || f.beganAfter(t) {
		return true
	}
	_, isFenced := f.all.Find(t.Coflow)
	f.inUse.Put(t.Coflow, !isFenced)
	return false
}

// beganAfter goes by the clock only on a host that no leader has heard since it began to keep fences.
func (f *Fences) beganAfter(t coflow.Ticket) bool {
	if f.since == 0 {
		return t.Arrival <= f.began
	}
	return t.Turnover < f.since
}

// Save returns all fences.
func (f *Fences) Save() SavedFences {
	f.unsaved, f.isSaved = nil, true
	return SavedFences{f.Version(), f.since, f.began, slices.Collect(f.all.IDs), slices.Collect(f.former.IDs)}
}

// TakeNew returns the fences since the last call, or since Save. If more has changed, it returns false, and Save must follow.
// Whatever a lease has brought must be out of this agent's hands before its next report.
func (f *Fences) TakeNew() (news SavedFences, suffices bool) {
	news, f.unsaved = SavedFences{f.Version(), f.since, f.began, f.unsaved, nil}, nil
	return news, f.isSaved
}

// Restore takes what earlier agents have saved. If there were none, it needs only Began.
func (f *Fences) Restore(saved SavedFences) {
	f.version, f.since, f.began = saved.FencesVersion, saved.Since, saved.Began
	for _, id := range saved.Coflows {
		f.all.Put(id, false)
	}
	for _, id := range saved.Former {
		f.former.Put(id, false)
	}
}

// Version returns the present one.
func (f *Fences) Version() FencesVersion {
	return FencesVersion{f.version.Epoch, max(f.version.ForgottenUpTo, f.all.ForgottenUpTo(), f.former.ForgottenUpTo())}
}

// Began tells these fences from any others that the host has kept.
func (f *Fences) Began() coflow.Arrival { return f.began }

// Added counts the fences that leases have brought to this agent.
func (f *Fences) Added() uint64 { return f.added }

func (f *Fences) hear(l *wire.Lease, ordersAreUnread bool) {
	f.leaderIsOlder = !l.CommitsRetries
	if l.Fence.Epoch != f.version.Epoch {
		for id := range f.all.IDs {
			f.former.Put(id, false)
		}
		f.version = FencesVersion{l.Fence.Epoch, f.Version().ForgottenUpTo}
		f.all, f.isSaved = outcome.Recent[bool]{}, false
	}
	if l.Start != 0 && (f.since == 0 || l.Start < f.since) { // The numbers start lower again after a restore.
		f.since, f.isSaved = l.Start, false
	}
	for _, id := range l.Fenced {
		if unfenced, _ := f.inUse.Find(id); unfenced {
			f.inUse.Put(id, false)
		}
		if _, known := f.all.Find(id); !known {
			f.all.Put(id, ordersAreUnread)
			f.added++
			if f.isSaved {
				f.unsaved = append(f.unsaved, id)
			}
		}
	}
}

func (f *Fences) forget() { *f = Fences{since: f.since, began: f.began, added: f.added} }
