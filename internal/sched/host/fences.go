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
	Epoch   uint64
	Since   uint32
	Began   coflow.Arrival
	Coflows []coflow.ID
	Former  []coflow.ID
}

// Fences are the coflows that take no more connections on a host.
type Fences struct {
	all     outcome.Recent[bool] // each with whether orders were unread when the host heard of it
	former  outcome.Recent[bool] // those of earlier epochs, whose seals a restore may have undone
	epoch   uint64               // of the leases that they came from
	since   uint32               // None is missing of a coflow whose ticket has this turnover or more. It is 0 until that is known.
	began   coflow.Arrival       // when the first of these agents started, by the wall clock
	unsaved []coflow.ID
	isSaved bool // Nothing but unsaved has changed since Save.
	// leaderIsOlder says that the last lease came from a release that fences no host, and cannot be asked.
	leaderIsOlder bool
}

// MayLack reports whether a ticket's coflow may have been sealed before this host began to keep fences, or before a restore.
// Only a host that no leader has heard since it began goes by its clock.
func (f *Fences) MayLack(t coflow.Ticket) bool {
	switch _, wasFenced := f.former.Find(t.Coflow); {
	case f.leaderIsOlder:
		return false
	case wasFenced:
		return true
	case f.since == 0:
		return t.Arrival <= f.began
	}
	return t.Turnover < f.since
}

// Save returns all fences.
func (f *Fences) Save() SavedFences {
	f.unsaved, f.isSaved = nil, true
	return SavedFences{f.epoch, f.since, f.began, slices.Collect(f.all.IDs), slices.Collect(f.former.IDs)}
}

// TakeNew returns the fences since the last call, or since Save. If more has changed, it returns false, and Save must follow.
// Whatever a lease has brought must be out of this agent's hands before its next report.
func (f *Fences) TakeNew() (news SavedFences, suffices bool) {
	news, f.unsaved = SavedFences{f.epoch, f.since, f.began, f.unsaved, nil}, nil
	return news, f.isSaved
}

// Restore takes what earlier agents have saved. If there were none, it needs only Began.
func (f *Fences) Restore(saved SavedFences) {
	f.epoch, f.since, f.began = saved.Epoch, saved.Since, saved.Began
	for _, id := range saved.Coflows {
		f.all.Put(id, false)
	}
	for _, id := range saved.Former {
		f.former.Put(id, false)
	}
}

// Epoch is that of the last lease.
func (f *Fences) Epoch() uint64 { return f.epoch }

// Began tells these fences from any others that the host has kept.
func (f *Fences) Began() coflow.Arrival { return f.began }

func (f *Fences) hear(l *wire.Lease, ordersAreUnread bool) {
	f.leaderIsOlder = !l.CommitsRetries
	if l.Fence.Epoch != f.epoch {
		for id := range f.all.IDs {
			f.former.Put(id, false)
		}
		f.all, f.epoch, f.isSaved = outcome.Recent[bool]{}, l.Fence.Epoch, false
	}
	if l.Start != 0 && (f.since == 0 || l.Start < f.since) { // The numbers start lower again after a restore.
		f.since, f.isSaved = l.Start, false
	}
	for _, id := range l.Fenced {
		if _, known := f.all.Find(id); !known {
			f.all.Put(id, ordersAreUnread)
			if f.isSaved {
				f.unsaved = append(f.unsaved, id)
			}
		}
	}
}

func (f *Fences) forget() {
	f.all, f.former, f.isSaved = outcome.Recent[bool]{}, outcome.Recent[bool]{}, false
}
