package replica

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestSnapshotReplacesALongerLog(t *testing.T) {
	withLeader(t, 3, func(c *cluster, deposed *node, others []*node) {
		shared := deposed.Status().Last.Index
		c.part(deposed, others...)
		for range 50 {
			go deposed.Propose(context.Background(), []byte("never committed"))
		}
		time.Sleep(time.Second)
		for i := range 30 { // Entries this large make a snapshot while they are still few.
			c.put(fmt.Sprint(i, strings.Repeat(" filler", 2000)))
		}
		for _, n := range others { // A restart drops the entries that a snapshot covers.
			time.Sleep(time.Second)
			n.Leave(c.Context())
			c.stop(n)
			c.start(n)
			c.within(time.Second, "a leader", func() bool { return servingLeader(others...) != nil })
		}
		c.put("second")
		stale := deposed.Status().Last.Index
		first := c.leader().firstIndex()
		last := c.leader().Status().Last.Index
		if first <= shared+2 || last >= stale {
			c.Fatalf("the deposed log ends at %d, and the leader's runs from %d to %d", stale, first, last)
		}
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
