package replica

import (
	"context"
	"testing"
	"time"
)

func TestSnapshotReplacesALongerLog(t *testing.T) {
	withLeader(t, 3, func(c *cluster, deposed *node, others []*node) {
		c.part(deposed, others...)
		for range 50 {
			go deposed.Propose(context.Background(), []byte("never committed"))
		}
		time.Sleep(time.Second)
		c.fill()
		c.put("second")
		want := append(c.leader().state.all(), "third")
		c.heal()
		time.Sleep(2 * time.Second)
		c.put("third")
		c.expect(want...)
		c.stop(c.nodes...)
		c.start(c.nodes...)
		c.expect(want...)
	})
}

func TestANewcomerThatWaitedGetsASnapshotThatNamesIt(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, _ []*node) {
		fresh := c.configure()
		c.start(fresh)
		c.converge()
		c.fill()
		ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
		defer cancel()
		c.must(leader.Add(ctx, fresh.member()))
		c.converge()
	})
}
