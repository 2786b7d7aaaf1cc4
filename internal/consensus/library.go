package consensus

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// This file translates between the package's types and the library's.

func newRawNode(id uint64, storage raft.Storage) *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: id, Storage: storage, Logger: quietLogger{},
		HeartbeatTick: 1, ElectionTick: int(ElectionTimeout / heartbeatPeriod),
		// Entries that wait for room in a follower's window share the next message, and so its write.
		MaxInflightMsgs: 8, MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: 16 << 20,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
	})
	must(err)
	return node
}

// must is for errors that only a mistake in this package can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

var changeTypes = map[Suffrage]raftpb.ConfChangeType{
	Removed: raftpb.ConfChangeRemoveNode,
	Learner: raftpb.ConfChangeAddLearnerNode,
	Voter:   raftpb.ConfChangeAddNode,
}

func (c *Change) toRaft() *raftpb.ConfChange {
	text, err := json.Marshal(c)
	must(err)
	return &raftpb.ConfChange{Type: changeTypes[c.Suffrage].Enum(), NodeId: new(RaftID(c.Name)), Context: text}
}

func (e Entry) toRaft() *raftpb.Entry {
	out := &raftpb.Entry{Term: new(e.Term), Index: new(e.Index), Data: e.Data}
	if e.Change != nil {
		data, err := proto.Marshal(e.Change.toRaft())
		must(err)
		out.Type = raftpb.EntryConfChange.Enum()
		out.Data = data
	}
	return out
}

// appendFromRaft appends the library's entries to dst, sharing their data.
func appendFromRaft(dst []Entry, entries []*raftpb.Entry) []Entry {
	for _, in := range entries {
		e := Entry{Position: Position{in.GetTerm(), in.GetIndex()}}
		if in.GetType() == raftpb.EntryConfChange {
			var change raftpb.ConfChange
			must(proto.Unmarshal(in.GetData(), &change))
			must(json.Unmarshal(change.GetContext(), &e.Change))
		} else {
			e.Data = in.GetData()
		}
		dst = append(dst, e)
	}
	return dst
}

func (r Roster) toRaft() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, m := range r.Voters {
		state.Voters = append(state.Voters, RaftID(m.Name))
	}
	for _, m := range r.Learners {
		state.Learners = append(state.Learners, RaftID(m.Name))
	}
	return state
}

// toRaft leaves the state out, since the library would copy it several times.
func (s *Snapshot) toRaft() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(s.Term), Index: new(s.Index), ConfState: s.Roster.toRaft()}}
}

// quietLogger drops the library's log lines, since Status has what matters. A broken invariant still panics.
type quietLogger struct{}

func (quietLogger) Debug(...any)                   {}
func (quietLogger) Debugf(string, ...any)          {}
func (quietLogger) Info(...any)                    {}
func (quietLogger) Infof(string, ...any)           {}
func (quietLogger) Warning(...any)                 {}
func (quietLogger) Warningf(string, ...any)        {}
func (quietLogger) Error(...any)                   {}
func (quietLogger) Errorf(string, ...any)          {}
func (quietLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quietLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (quietLogger) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quietLogger) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
