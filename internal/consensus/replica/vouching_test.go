package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// C132. The first leader vouches for a second. Each story then ends its term, and says whether the next leader may trust it.
func TestANewLeaderLearnsFromAMajorityWhetherTheLastVouched(t *testing.T) {
	type story func(c *cluster, leader *node, others []*node, vouches *atomic.Bool)
	cease := func(vouches *atomic.Bool) {
		vouches.Store(false)
		time.Sleep(time.Second)
	}
	for name, test := range map[string]struct {
		story   story
		trusted bool
	}{
		"it vouches to its end": {func(c *cluster, leader *node, _ []*node, _ *atomic.Bool) { c.stop(leader) }, true},
		"it ceases to": {func(c *cluster, leader *node, _ []*node, vouches *atomic.Bool) {
			cease(vouches)
			c.stop(leader)
		}, false},
		"a minority misses that it ceases to": {func(c *cluster, leader *node, others []*node, vouches *atomic.Bool) {
			c.part(leader, others[:len(others)/2]...)
			cease(vouches)
			c.stop(leader)
		}, false},
		"a minority misses that it vouches again": {func(c *cluster, leader *node, others []*node, vouches *atomic.Bool) {
			cease(vouches)
			c.part(leader, others[:len(others)/2]...)
			vouches.Store(true)
			time.Sleep(time.Second)
			c.stop(leader)
		}, true},
		"all who heard it cease have restarted": {func(c *cluster, leader *node, others []*node, vouches *atomic.Bool) {
			c.part(leader, others[:len(others)/2]...)
			cease(vouches)
			heard := c.except(others[:len(others)/2]...)
			c.stop(heard...)
			c.heal()
			c.start(heard...)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			sizes(t, func(t *testing.T, size int) {
				withCluster(t, size, func(c *cluster) {
					vouches := new(atomic.Bool)
					vouches.Store(true)
					for _, n := range c.nodes {
						n.cfg.Vouches = func(uint64) bool { return vouches.Load() }
					}
					c.start(c.nodes...)
					c.put("first")
					c.converge()
					first := c.leader()
					term := first.Status().Term
					time.Sleep(time.Second)
					test.story(c, first, c.except(first), vouches)
					next := c.leader()
					if got := next.VouchedFor(next.Status().Term); (got == term) != test.trusted || got != 0 && got != term {
						t.Errorf("the leader after term %d trusts term %d", term, got)
					}
				})
			}, 3, 5)
		})
	}
}

// Of five members, a, b and c heard the leader of term 2 cease to vouch. Then b restarted, and heard only e, which had led
// in term 1 and been paused ever since. It has forgotten all the same.
func TestADeposedLeaderGivesARestartedMemberNoMemory(t *testing.T) {
	members := []Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	deposed, early := consensus.Vouching{Term: 1, Number: 10, Vouches: true}, consensus.Vouching{Term: 2, Number: 50, Vouches: true}
	v := vouchings{campaign: 3, voters: map[string]consensus.Vouching{"b": deposed, "d": early, "e": deposed}}
	if last := v.before(3, members); last.Vouches {
		t.Errorf("d, which was cut off early in term 2, goes by %+v", last)
	}
}
