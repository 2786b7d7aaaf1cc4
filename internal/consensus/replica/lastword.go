package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// A LastWord is the latest Config.Word but 0 that a member has heard or sent. Unlike an entry, it gets through while the log is stalled.
type LastWord struct {
	Word uint8
	Term uint64
	At   time.Time
}

// LastWord returns the zero value if this run has had none.
func (r *Replica) LastWord() (last LastWord) {
	r.look(func(*consensus.Node) { last = r.lastWord })
	return last
}

// addWord is part of a step.
func (r *Replica) addWord(m *consensus.Message) {
	if m.Raft.GetType() == raftpb.MsgHeartbeat && r.cfg.Word != nil {
		m.Word = r.cfg.Word(m.Raft.GetTerm())
		r.noteWord(m)
	}
}

// noteWord is part of a step.
func (r *Replica) noteWord(m *consensus.Message) {
	if m.Word != 0 && m.Raft.GetTerm() >= r.lastWord.Term {
		r.lastWord = LastWord{m.Word, m.Raft.GetTerm(), time.Now()}
	}
}
