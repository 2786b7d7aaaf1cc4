package consensus

import (
	"fmt"
	"slices"
	"time"
)

// HardState is what a member keeps on disk beside its log.
type HardState struct {
	Term, Vote uint64
	Commit     uint64 // This may lag, since it is not worth a write of its own.
	// Witnesses may hold a shutdown notice that the member gave at the wall time Left, or a pledge if that is zero. See shutdown.go and pledge.go.
	Witnesses []Member
	Left      time.Time
}

// Refounded is the Vote on a disk that an operator has made the whole cluster's, until its first run. It is no member's RaftID.
const Refounded = 1 << 63

// A Write is one step from a Disk to the next. The Snapshot, if any, must reach the disk first, and replaces the whole
// log. The rest must reach it all or nothing.
type Write struct {
	Snapshot *Snapshot
	State    HardState
	Entries  []Entry // Each replaces any entries from its index on.
}

// A Disk is all that a member keeps between runs. The zero value is an empty one.
type Disk struct {
	Snapshot Snapshot
	State    HardState
	Entries  []Entry // Their indexes rise by one.
}

// Apply changes the disk as a write does. It fails if the entries would leave a gap.
func (d *Disk) Apply(w *Write) error {
	if w.Snapshot != nil {
		d.Snapshot = *w.Snapshot
		d.Entries = nil
	}
	d.State = w.State
	for _, e := range w.Entries {
		if len(d.Entries) > 0 {
			first := d.Entries[0].Index
			last := d.Last().Index
			if e.Index > last && e.Index-last > 1 {
				return fmt.Errorf("entry %d cannot follow entry %d", e.Index, last)
			}
			d.Entries = d.Entries[:max(e.Index, first)-first]
		}
		d.Entries = append(d.Entries, e)
	}
	return nil
}

// Last returns where the log ends.
func (d *Disk) Last() Position {
	if len(d.Entries) == 0 {
		return d.Snapshot.Position
	}
	return d.Entries[len(d.Entries)-1].Position
}

// Roster returns the members as of the last entry.
func (d *Disk) Roster() Roster {
	roster := d.Snapshot.Roster
	for _, e := range d.Entries {
		if e.Change != nil {
			roster = roster.after(e)
		}
	}
	return roster
}

// Compact takes a snapshot that was saved beside the log, and leaves only the entries that follow from it. It reports
// whether the log is overtaken: too short to reach the snapshot, or in conflict with it, and so of no more use. That
// happens because the snapshot holds what is committed, whether or not this member's log has been written so far.
func (d *Disk) Compact(s Snapshot) (overtaken bool) {
	d.Snapshot = s
	if len(d.Entries) == 0 || d.Entries[0].Index > s.Index {
		return false
	}
	covered := s.Index - d.Entries[0].Index + 1
	if covered > uint64(len(d.Entries)) || d.Entries[covered-1].Term != s.Term {
		d.Entries = nil
		return true
	}
	d.Entries = slices.Clone(d.Entries[covered:])
	return false
}
