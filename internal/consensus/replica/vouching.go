package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// A new leader must know whether the byte counts in the log are current, or it has to withhold them. But a leader whose disk or
// planner stalls can go on leading, and nothing in the log shows for how long. So each message that keeps a leader in office says
// whether it vouches that its checkpoints are current, and each vote repeats the last such message that the voter has heard.
//
// While a leader keeps its majority, that majority hears it, and the majority that elects the next overlaps that one. So the newest
// that those voters have heard is from the end of the term. A member that has restarted has forgotten, and does not count.

// vouchings are guarded by Replica.stepping.
type vouchings struct {
	last     consensus.Vouching // the newest that this run has heard or sent
	heardAt  time.Time          // when another member's message last changed that
	campaign uint64             // the last term in which this member has stood
	voters   map[string]consensus.Vouching
}

func newer(a, b consensus.Vouching) consensus.Vouching {
	if cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Number, b.Number)) > 0 {
		return a
	}
	return b
}

// send fills in a message's Vouching.
func (v *vouchings) send(m *consensus.Message, vouches func(term uint64) bool) {
	switch term := m.Raft.GetTerm(); m.Raft.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		m.Vouching = consensus.Vouching{Term: term, Number: v.last.Number + 1, Vouches: vouches != nil && vouches(term)}
		v.last = newer(v.last, m.Vouching)
	case raftpb.MsgVote:
		if term != v.campaign {
			v.campaign, v.voters = term, map[string]consensus.Vouching{m.From.Name: v.last}
		}
	case raftpb.MsgVoteResp:
		m.Vouching = v.last
	}
}

func (v *vouchings) receive(m *consensus.Message) {
	if m.Raft.GetType() != raftpb.MsgVoteResp {
		if newer(v.last, m.Vouching) != v.last {
			v.last, v.heardAt = m.Vouching, time.Now()
		}
	} else if m.Raft.GetTerm() == v.campaign && v.voters != nil && !m.Raft.GetReject() {
		v.voters[m.From.Name] = m.Vouching
	}
}

// before returns the newest from before a term, if a majority of the members remember any from the same leader.
// What a member has heard from an earlier one does not show that it has forgotten nothing, since that may have come late.
func (v *vouchings) before(term uint64, members []Member) (newest consensus.Vouching) {
	for _, m := range members {
		if heard := v.voters[m.Name]; heard.Term < term {
			newest = newer(newest, heard)
		}
	}
	remember := 0
	for _, m := range members {
		if v.voters[m.Name].Term == newest.Term {
			remember++
		}
	}
	if v.campaign != term || remember <= len(members)/2 {
		return consensus.Vouching{}
	}
	return newest
}

// VouchedFor returns the term of the leader before this member's own, if that is known to have vouched for the log until it
// stopped or lost its majority, or else 0.
func (r *Replica) VouchedFor(own uint64) (term uint64) {
	r.look(func(node *consensus.Node) {
		if last := r.vouchings.before(own, node.Roster().Voters); last.Vouches {
			term = last.Term
		}
	})
	return term
}

// HeardAnotherLeaderWithin reports whether this member has followed another leader so lately.
func (r *Replica) HeardAnotherLeaderWithin(d time.Duration) (heard bool) {
	r.look(func(*consensus.Node) { heard = time.Since(r.vouchings.heardAt) < d })
	return heard
}
