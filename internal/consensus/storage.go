package consensus

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// stalledWrite is how long each of a write's syncs may take before it counts as failed.
	stalledWrite = 2 * time.Second
	// entryOverhead is about what an entry takes in memory beside its data.
	entryOverhead = 64
)

// storage is the member's log and hard state. Each change takes effect in memory at once and joins the next Write,
// so a leader replicates while it writes, and applies what its followers alone have made durable.
//
// Invariant: whatever rests on a change (a vote, an acknowledgement, also the leader's own) waits in whenDurable.
type storage struct {
	memory   *raft.MemoryStorage
	snapshot *Snapshot
	state    HardState
	last     Position
	durable  Position // last, as of the latest write that has ended
	grown    int64    // bytes appended since the last snapshot was asked for

	changes []Entry // the entries after the snapshot that change the roster
	roster  Roster  // as of state.Commit
	latest  Roster  // as of the last entry; at most one change ahead of roster

	next       *batch      // nil unless something has changed since the write in progress began
	writing    *batch      // nil unless a write is in progress
	advancedAt coflow.Time // when that began, or its last sync ended
	failure    error       // of the last attempt at the write in progress
}

// A batch is a write, and what waits for it.
type batch struct {
	Write
	last    Position // the log's, when the write began
	waiting []func()
}

// load starts from a disk whose entries follow its snapshot.
func (s *storage) load(disk Disk) {
	s.state = disk.State
	s.install(&disk.Snapshot)
	s.append(disk.Entries)
	// A crash may have come between a snapshot and the write that goes with it.
	s.commit(min(disk.State.Commit, s.last.Index))
	if s.state.Term < s.last.Term {
		s.state.Term = s.last.Term
		s.state.Vote = raft.None
	}
	s.next, s.durable = nil, s.last
}

// changed returns the next write, and makes one if need be. Every write holds the hard state.
func (s *storage) changed() *batch {
	if s.next == nil {
		s.next = new(batch)
	}
	return s.next
}

// install replaces the whole log with a snapshot.
func (s *storage) install(snapshot *Snapshot) {
	s.memory = raft.NewMemoryStorage()
	must(s.memory.ApplySnapshot(snapshot.toRaft()))
	s.snapshot = snapshot
	s.last = snapshot.Position
	s.state.Commit = snapshot.Index
	s.changes = nil
	s.updateRosters()
	s.changed().Write = Write{Snapshot: snapshot}
}

func (s *storage) append(entries []Entry) {
	converted := make([]*raftpb.Entry, len(entries))
	for i, e := range entries {
		converted[i] = e.toRaft()
	}
	s.appendRaft(converted)
}

// appendRaft replaces the log from the first of the entries on.
func (s *storage) appendRaft(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	must(s.memory.Append(entries))
	next := s.changed()
	before := len(next.Entries)
	next.Entries = appendFromRaft(next.Entries, entries)
	added := next.Entries[before:]
	s.changes = slices.DeleteFunc(s.changes, func(e Entry) bool { return e.Index >= added[0].Index })
	for _, e := range added {
		s.last = e.Position
		s.grown += entryOverhead + int64(len(e.Data))
		if e.Change != nil {
			s.changes = append(s.changes, e)
		}
	}
	s.updateRosters()
}

func (s *storage) commit(index uint64) {
	s.state.Commit = max(s.state.Commit, index)
	if s.changing() {
		s.updateRosters()
		if !s.changing() {
			s.changed() // The commit must be saved, or after a restart the guard would wait for a removed member.
		}
	}
}

func (s *storage) vote(term, candidate uint64) {
	if s.state.Term != term || s.state.Vote != candidate {
		s.state.Term = term
		s.state.Vote = candidate
		s.changed()
	}
}

// changing reports whether the log has a change of members that is not known to be committed.
func (s *storage) changing() bool { return s.latest.Index != s.roster.Index }

func (s *storage) updateRosters() {
	s.roster = s.rosterAt(s.state.Commit)
	s.latest = s.rosterAt(s.last.Index)
}

func (s *storage) rosterAt(index uint64) Roster {
	roster := s.snapshot.Roster
	for _, e := range s.changes {
		if e.Index <= index {
			roster = roster.after(e)
		}
	}
	return roster
}

// holds reports whether the log passes through a position, so that it can be continued from there.
func (s *storage) holds(at Position) bool {
	term, err := s.memory.Term(at.Index)
	return err == nil && term == at.Term && at.Index > 0
}

// position returns the place of an entry that the log holds.
func (s *storage) position(index uint64) Position {
	term, err := s.memory.Term(index)
	must(err)
	return Position{term, index}
}

func (s *storage) entriesAfter(index uint64) []Entry {
	if index >= s.last.Index {
		return nil
	}
	entries, err := s.memory.Entries(index+1, s.last.Index+1, math.MaxUint64)
	must(err)
	return appendFromRaft(nil, entries)
}

// compact forgets most of what a snapshot of this member's own covers, unless a newer one has been installed.
func (s *storage) compact(snapshot *Snapshot) {
	if snapshot.Index <= s.snapshot.Index {
		return
	}
	_, err := s.memory.CreateSnapshot(snapshot.Index, snapshot.Roster.toRaft(), nil)
	must(err)
	s.snapshot = snapshot
	s.changes = slices.DeleteFunc(s.changes, func(e Entry) bool { return e.Index <= snapshot.Index })
	if snapshot.Index > KeptEntries {
		_ = s.memory.Compact(snapshot.Index - KeptEntries) // This fails only if the entries are gone already.
	}
}

// whenDurable runs do once every change made so far is on disk.
func (s *storage) whenDurable(do func()) {
	switch {
	case s.next != nil:
		s.next.waiting = append(s.next.waiting, do)
	case s.writing != nil:
		s.writing.waiting = append(s.writing.waiting, do)
	default:
		do()
	}
}

// beginWrite returns the next write, unless there is none or another is in progress.
func (s *storage) beginWrite(now coflow.Time) *Write {
	if s.next == nil || s.writing != nil {
		return nil
	}
	s.writing = s.next
	s.next = nil
	s.writing.State, s.writing.last = s.state, s.last
	s.advancedAt = now
	return &s.writing.Write
}

func (s *storage) endWrite() {
	done := s.writing
	s.writing = nil
	s.failure, s.durable = nil, done.last
	for _, do := range done.waiting {
		do()
	}
}

// diskError says why changes are not reaching the disk, if they are not.
func (s *storage) diskError(now coflow.Time) error {
	const remedy = "it resumes by itself once its data directory can be written"
	switch {
	case s.failure != nil:
		return fmt.Errorf("%w: %w; %s", ErrDisk, s.failure, remedy)
	case s.writing != nil && now-s.advancedAt > stalledWrite:
		return fmt.Errorf("%w: a write has taken over %v; %s", ErrDisk, stalledWrite, remedy)
	}
	return nil
}

// raftStorage is the library's view of the storage.
type raftStorage struct{ *storage }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)}
	return state, s.snapshot.Roster.toRaft(), nil
}

func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	return s.memory.Entries(lo, hi, maxSize)
}

func (s raftStorage) Term(index uint64) (uint64, error)   { return s.memory.Term(index) }
func (s raftStorage) FirstIndex() (uint64, error)         { return s.memory.FirstIndex() }
func (s raftStorage) LastIndex() (uint64, error)          { return s.memory.LastIndex() }
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return s.memory.Snapshot() }
