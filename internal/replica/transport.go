package replica

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/clock"
)

const (
	retryPeriod   = 20 * time.Millisecond
	maxBatchBytes = 2 << 20
)

// transport carries the library's requests to other members.
type transport struct{ r *Replica }

func member(id raft.ServerID, address raft.ServerAddress) Member {
	return Member{string(id), string(address)}
}

func (t *transport) Consumer() <-chan raft.RPC { return t.r.inbox }

func (t *transport) LocalAddr() raft.ServerAddress {
	self, _ := find(t.r.cfg.Members, t.r.cfg.Name)
	return raft.ServerAddress(self.Address)
}

func (*transport) EncodePeer(_ raft.ServerID, address raft.ServerAddress) []byte {
	return []byte(address)
}

func (*transport) DecodePeer(address []byte) raft.ServerAddress { return raft.ServerAddress(address) }

// SetHeartbeatHandler declines the library's fast path, which races with its main loop. That loop never waits
// for the log here, so heartbeats need no way around it.
func (*transport) SetHeartbeatHandler(func(raft.RPC)) {}

// AppendEntriesPipeline is declined too: entries that wait for the reply to one request share the next one's sync.
func (*transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

func (t *transport) AppendEntries(id raft.ServerID, address raft.ServerAddress, req *raft.AppendEntriesRequest, out *raft.AppendEntriesResponse) error {
	<-t.r.opened
	to, asked := member(id, address), time.Now()
	size := 0
	for i, entry := range req.Entries {
		if size += len(entry.Data); size >= maxBatchBytes {
			req.Entries = req.Entries[:i+1] // the library reads what was sent from req
			break
		}
	}
	var rep *reply
	var err error
	if isHeartbeat(req) {
		rep, err = t.r.dialer.call(t.r.ctx, to, request{Append: req}, callTimeout)
	} else {
		rep, err = t.insist(to, req.Term, request{Append: req}, size)
	}
	if err != nil {
		return err
	}
	if *out = rep.Append; !out.Success {
		return nil
	}
	if len(req.Entries) == 0 {
		t.r.tally.add(req.Term, to.Name, answer{asked: asked})
		return nil
	}
	t.r.tally.add(req.Term, to.Name, answer{asked, req.Entries[len(req.Entries)-1].Index})
	return t.awaitDurable(req.Term, req.Entries)
}

// awaitDurable is what lets a leader write its log while it replicates. The library counts the leader's own copy
// from the moment it is in memory, so a follower's acknowledgement is kept from it until that copy is on disk, or
// until a majority has the entries on disk without the leader. Either way, no commit rests on memory.
func (t *transport) awaitDurable(term uint64, entries []*raft.Log) error {
	index := entries[len(entries)-1].Index
	movesMajority := slices.ContainsFunc(entries, func(e *raft.Log) bool { return e.Type == raft.LogConfiguration })
	for {
		durable, written := t.r.dir.log.Durable()
		if durable >= index {
			return nil
		}
		voters := t.r.Members()
		count, answered := t.r.tally.count(term, voters, func(a answer) bool { return a.stored >= index })
		if count >= majority(len(voters)) && !movesMajority {
			return nil
		}
		select {
		case <-written:
		case <-answered:
		case <-time.After(silence):
			if t.r.term() != term {
				return ErrNotLeader
			}
		case <-t.r.ctx.Done():
			return raft.ErrRaftShutdown
		}
	}
}

func (t *transport) InstallSnapshot(id raft.ServerID, address raft.ServerAddress, req *raft.InstallSnapshotRequest, out *raft.InstallSnapshotResponse, data io.Reader) error {
	<-t.r.opened
	snapshot, err := io.ReadAll(data)
	if err != nil {
		return err
	}
	rep, err := t.insist(member(id, address), req.Term, request{Install: req, Snapshot: snapshot}, len(snapshot))
	if err == nil {
		if *out = rep.Install; out.Success {
			t.r.tally.add(req.Term, string(id), answer{stored: req.LastLogIndex})
		}
	}
	return err
}

// insist repeats a request for as long as this member leads term and to is a member. If the library saw the
// failures it would back off, up to 10 s, and a member that had been away would take that long to catch up.
func (t *transport) insist(to Member, term uint64, req request, size int) (*reply, error) {
	timeout := 2*callTimeout + time.Duration(size)*time.Microsecond // allows for a slow disk, and 1 MB/s
	for {
		rep, err := t.r.dialer.call(t.r.ctx, to, req, timeout)
		if err == nil || t.r.term() != term || !slices.Contains(everyone(t.r.configuration()), to) || !clock.Pause(t.r.ctx, retryPeriod) {
			return rep, err
		}
	}
}

// RequestPreVote asks again while refused. Members notice a leader's silence moments apart, and the first would
// otherwise sit out a whole election timeout, though it may be the only one whose log can win.
func (t *transport) RequestPreVote(id raft.ServerID, address raft.ServerAddress, req *raft.RequestPreVoteRequest, out *raft.RequestPreVoteResponse) error {
	<-t.r.opened
	for began := time.Now(); ; {
		err := cmp.Or(t.r.mayLead(), t.r.ballot.settled())
		if err == nil {
			var rep *reply
			if rep, err = t.r.dialer.call(t.r.ctx, member(id, address), request{PreVote: req}, callTimeout); err == nil {
				*out = rep.PreVote
			}
		}
		if out.Granted || out.Term > req.Term || time.Since(began) > 2*silence || !clock.Pause(t.r.ctx, retryPeriod) || t.r.raft.State() != raft.Candidate {
			return err
		}
	}
}

func (t *transport) RequestVote(id raft.ServerID, address raft.ServerAddress, req *raft.RequestVoteRequest, out *raft.RequestVoteResponse) error {
	<-t.r.opened
	if err := t.r.mayLead(); err != nil {
		return err
	}
	t.r.ballot.begin()
	err := t.r.dir.log.Sync(t.r.ctx)
	t.r.ballot.end(true)
	if err != nil {
		return err
	}
	window := voteWindow
	if len(t.r.Members()) <= 3 { // the guard hears from all of these, so very slow disks can be given more time
		window = diskTimeout
	}
	deadline := t.r.ballot.campaignBegan(req.Term).Add(window)
	rep, err := t.r.dialer.call(t.r.ctx, member(id, address), request{Vote: req}, time.Until(deadline))
	if err != nil {
		return err
	}
	// The library asks the others before it records its own vote, so the first Sync may have missed that.
	if err := t.r.dir.log.Sync(t.r.ctx); err != nil {
		return err
	}
	if time.Now().After(deadline) {
		return errors.New("the vote came too late to count")
	}
	*out = rep.Vote
	return nil
}

// TimeoutNow is never called: see Transfer.
func (*transport) TimeoutNow(raft.ServerID, raft.ServerAddress, *raft.TimeoutNowRequest, *raft.TimeoutNowResponse) error {
	return errors.ErrUnsupported
}
