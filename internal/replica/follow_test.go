package replica

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

func TestRequestsRepeatedAfterASnapshotDoNoHarm(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		follower := others[0]
		c.wipe(follower)
		c.fill()
		c.must(leader.raft.Snapshot().Error())
		c.start(follower)
		c.converge()
		c.put("after the snapshot")
		want := c.converge()

		snapshots, err := leader.dir.snapshots.List()
		c.must(err)
		meta, file, err := leader.dir.snapshots.Open(snapshots[0].ID)
		c.must(err)
		defer file.Close()
		state, err := io.ReadAll(file)
		c.must(err)
		again := heartbeat(leader, leader.term())
		again.Append.PrevLogEntry, again.Append.PrevLogTerm, again.Append.Entries = meta.Index, meta.Term, []*raft.Log{{}}
		c.must(leader.dir.log.GetLog(meta.Index+1, again.Append.Entries[0]))
		install := request{Snapshot: state, Install: &raft.InstallSnapshotRequest{
			RPCHeader: again.Append.RPCHeader, SnapshotVersion: meta.Version, Term: leader.term(), Size: meta.Size,
			LastLogIndex: meta.Index, LastLogTerm: meta.Term, Configuration: raft.EncodeConfiguration(meta.Configuration),
		}}
		for _, req := range []request{again, install} {
			rep, err := leader.dialer.call(c.Context(), follower.member(), req, time.Second)
			c.must(err)
			if last := follower.Status().Last; !rep.Append.Success && !rep.Install.Success || last != leader.Status().Last {
				c.Errorf("the follower answered %+v, and its log ends at %v", rep, last)
			}
		}
		c.expect(want...)
	})
}

func TestSnapshotReplacesALongerLog(t *testing.T) {
	withLeader(t, 3, func(c *cluster, deposed *node, others []*node) {
		c.part(deposed, others...)
		for range 50 {
			go deposed.Propose(context.Background(), []byte("never committed"))
		}
		time.Sleep(time.Second)
		c.put("second")
		c.must(c.leader().Transfer(c.Context(), "")) // so that the request waiting for the deposed one does not fit its log
		leader := c.leader()
		c.must(leader.raft.Snapshot().Error())
		c.must(leader.dir.log.DeleteRange(1, leader.raft.LastIndex())) // as if it had itself been sent the snapshot
		c.heal()
		time.Sleep(2 * time.Second)
		c.put("third")
		c.expect("first", "second", "third")
	})
}
