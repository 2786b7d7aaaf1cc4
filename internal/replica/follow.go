package replica

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hashicorp/raft"
)

// The library's follower goes wrong where a snapshot meets the log. It rejects entries that follow on from its own
// snapshot if it gets them twice, the leader answers with the snapshot again, and installing that throws away
// entries that were acknowledged. What is here steers it round those cases.

// forgotten returns the index up to which the log has given way to a snapshot. All of that is committed, so it
// agrees with any leader's log.
func (d *directory) forgotten() uint64 {
	if first, _ := d.log.FirstIndex(); first > 0 {
		return first - 1
	}
	return d.last().Index
}

func (d *directory) holds(at Position) bool {
	var entry raft.Log
	return d.log.GetLog(at.Index, &entry) == nil && entry.Term == at.Term
}

// align leaves out of a request what the library could not compare with its log.
func (d *directory) align(a *raft.AppendEntriesRequest) *raft.AppendEntriesRequest {
	// The library would take the leader's word for entries of its own that this request does not vouch for.
	a.LeaderCommitIndex = min(a.LeaderCommitIndex, a.PrevLogEntry+uint64(len(a.Entries)))
	if isHeartbeat(a) {
		return a
	}
	if forgotten := d.forgotten(); a.PrevLogEntry <= forgotten {
		a.PrevLogEntry, a.PrevLogTerm = 0, 0
		a.Entries = slices.DeleteFunc(a.Entries, func(e *raft.Log) bool { return e.Index <= forgotten })
	}
	return a
}

func isHeartbeat(a *raft.AppendEntriesRequest) bool {
	return a.PrevLogEntry == 0 && len(a.Entries) == 0
}

// install takes a snapshot only if the log does not reach it already.
func (r *Replica) install(req *raft.InstallSnapshotRequest, snapshot []byte, out *raft.InstallSnapshotResponse) error {
	var heeded raft.AppendEntriesResponse
	fromLeader := func(entries ...*raft.Log) error {
		command := &raft.AppendEntriesRequest{RPCHeader: req.RPCHeader, Term: req.Term, Entries: entries}
		return deliver(r, r.guard.mayFollow(), raft.RPC{Command: command}, &heeded)
	}
	at := Position{req.LastLogTerm, req.LastLogIndex}
	if err := fromLeader(); err != nil || !heeded.Success || at.Index <= r.dir.forgotten() || r.dir.holds(at) {
		out.Term, out.Success = heeded.Term, heeded.Success
		return err
	}
	overshoots := r.dir.last().Index >= at.Index
	if err := deliver(r, nil, raft.RPC{Command: req, Reader: bytes.NewReader(snapshot)}, out); err != nil || !out.Success || !overshoots {
		return err
	}
	// The library has emptied a log that ran past the snapshot, but still believes in its end. Only a conflict
	// moves that back, so it is given one. The stand-in is never applied, nor sent, as no entry precedes it.
	if err := r.dir.log.StoreLog(&raft.Log{Index: at.Index, Type: raft.LogNoop}); err != nil {
		return err
	}
	return fromLeader(&raft.Log{Index: at.Index, Term: at.Term, Type: raft.LogNoop})
}

// underrated refuses a candidate that the library might back by mistake. If a snapshot of its own ends after it has
// installed a newer one, it takes its log for shorter than it is, until the next entry comes.
func (r *Replica) underrated(candidate Position) error {
	if own := r.dir.last(); r.raft.LastIndex() < own.Index && candidate.before(own) {
		return errors.New("its log is newer than the candidate's")
	}
	return nil
}
