package usage

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Used bytes go to the log in numbered batches, one at a time. The log keeps the name of each host's last, so it can tell
// a repeat, and so can the host's next agent. See journal/bugs/counts/a-restart-lost-unclaimed-usage.md.

// maxBatches bounds those that restarts leave behind while no leader is heard. Each leaves one.
const maxBatches = 64

// A Batch is named by the incarnation of the agent that has counted it, and by its number among that agent's.
type Batch struct {
	Agent, Number uint64
	Used          []wire.Used
	Unanswered    []Unanswered // It is not sent while it has any.
}

// Saved is what the next agent must have. Of two, only the one with the higher version counts.
type Saved struct {
	Version uint64
	After   uint64 // the agent of the last batch that the log was known to have
	Batches []Batch
}

type batches struct {
	self, number   uint64 // of the last batch
	version, after uint64 // as in Saved
	awaited        uint64 // the number of the last batch that a drain waits for
	unlogged       []Batch
	mayBeStale     bool // They are from a disk, and no lease has come since.
	wasAtRest      bool // By its last report, the host was draining and had no flow.
	hasLease       bool
	isConfirmed    bool // The leader says which batches the log has.
	doubtsEarlier  bool // See DoubtEarlierAgent. The first lease says whether there was one.

	// See unanswered.go.
	unanswered map[coflow.ID]Unanswered // They belong to the next batch.
	owed       bool                     // That must be sent even if it is empty.
	pressing   uint64                   // the version in which they last rose, or passed on to a later batch
}

// TakeUsed fills in a report that follows some lease.
func (b *Book) TakeUsed(r *wire.Report) {
	if !b.isConfirmed { // This leader would count a repeat twice, and too little is the better error.
		if len(b.used)+len(b.unlogged) > 0 {
			b.version++
		}
		r.Used, b.used, b.unlogged = b.used, nil, nil
		return
	}
	if len(b.unlogged) == 0 && (b.used != nil || b.owed) {
		b.number++
		b.unlogged, b.used, b.owed = []Batch{{Agent: b.self, Number: b.number, Used: b.used}}, nil, false
		if len(b.unanswered) > 0 {
			b.saveSoon()
		}
	}
	if len(b.unlogged) > 0 && len(b.unlogged[0].Unanswered) == 0 {
		first := b.unlogged[0]
		r.Used, r.UsedBy, r.UsedNumber = slices.Clone(first.Used), first.Agent, first.Number
	}
}

// SettleDrain keeps a report from confirming a drain until the log has the bytes from before the host came to rest, since a
// removal may follow. Later ones are not waited for, or a trickle would hold it up for ever. A draining host tells them at once.
func (b *Book) SettleDrain(r *wire.Report, draining bool) {
	if !b.isConfirmed {
		return
	}
	if draining {
		b.TakeUsed(r)
	}
	if !b.wasAtRest {
		b.awaited = b.number
		if b.used != nil {
			b.awaited++
		}
	}
	b.wasAtRest = r.Draining && r.Busy == 0
	isAwaited := func(one Batch) bool { return one.Agent != b.self || one.Number <= b.awaited }
	if b.number < b.awaited && b.used != nil || slices.ContainsFunc(b.unlogged, isAwaited) {
		r.Draining = false
	}
}

// Hear takes a lease.
func (b *Book) Hear(l *wire.Lease) {
	if !b.hasLease && b.used != nil { // They can now have a name, or will be sent with none.
		b.version++
	}
	if !b.isConfirmed && l.NextUsed != 0 && b.owed { // See Save.
		b.version++
	}
	b.hasLease, b.isConfirmed = true, l.NextUsed != 0
	if !b.isConfirmed {
		return
	}
	if b.doubtsEarlier {
		b.doubtsEarlier = false
		b.version++
		if l.UsedBy != 0 {
			b.NoteLoss()
		}
	}
	logged := slices.IndexFunc(b.unlogged, func(one Batch) bool { return one.Agent == l.UsedBy })
	switch {
	case logged >= 0:
		for logged < len(b.unlogged) && b.unlogged[logged].Agent == l.UsedBy && b.unlogged[logged].Number < l.NextUsed {
			logged++
		}
	case b.mayBeStale && l.UsedBy != b.after: // An agent of which the disk knows nothing may have told them.
		logged = len(b.unlogged)
	default:
		logged = 0
	}
	if logged > 0 || l.UsedBy != b.after {
		b.version++
	}
	b.unlogged, b.after, b.mayBeStale = b.unlogged[logged:], l.UsedBy, false
}

// Version rises whenever the result of Save changes.
func (b *Book) Version() uint64 { return b.version }

// Save gives the bytes that are in no batch yet the name of the next. If that is sent too, the log takes only one of the two.
// Even an empty batch is named before it is sent. A later agent would otherwise find a stranger in the log, and take its own book for old.
func (b *Book) Save() Saved {
	saved := Saved{b.version, b.after, slices.Clone(b.unlogged)}
	logTakesNames := b.isConfirmed || b.after != 0 || len(b.unlogged) > 0 // Otherwise they may be sent with none.
	next := Batch{Agent: b.self, Number: b.number + 1, Unanswered: b.sortedUnanswered()}
	if logTakesNames {
		next.Used = slices.Clone(b.used)
	}
	if (len(next.Used)+len(next.Unanswered) > 0 || b.IsOwed()) && len(saved.Batches) < maxBatches {
		saved.Batches = append(saved.Batches, next)
	}
	return saved
}

// Restore takes over what an earlier agent has saved.
func (b *Book) Restore(saved Saved) {
	b.version, b.after, b.unlogged, b.mayBeStale = saved.Version, saved.After, slices.Clone(saved.Batches), true
}

// Kept is Saved for a store that takes each version before the next report. It can have the bytes that Save has no name for.
type Kept struct {
	Saved
	Unnamed       []wire.Used
	DoubtsEarlier bool
}

// Keep leaves out only what is about to be sent with no name.
func (b *Book) Keep() Kept {
	kept := Kept{Saved: b.Save(), DoubtsEarlier: b.doubtsEarlier}
	isNamed := len(kept.Batches) > len(b.unlogged) && len(kept.Batches[len(b.unlogged)].Used) > 0
	if !isNamed && (b.isConfirmed || !b.hasLease) {
		kept.Unnamed = slices.Clone(b.used)
	}
	return kept
}

// RestoreKept does nothing if the book has a later version.
func (b *Book) RestoreKept(kept Kept) {
	if kept.Version >= b.version {
		b.Restore(kept.Saved)
		b.used = append(b.used, kept.Unnamed...)
	}
}
