package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// formAnew has all members start with empty directories, and returns the means to put back each one's disk of the first life.
// That life has first gone through some more terms.
func (c *cluster) formAnew(terms int) (putBack []func()) {
	for range terms {
		c.must(c.leader().Transfer(c.Context(), c.except(c.leader())[0].cfg.Name))
	}
	c.expect("first")
	for _, n := range c.nodes {
		putBack = append(putBack, c.copyDisk(n))
		n.cfg.Lead = nil // The second life repeats the first one's terms.
	}
	c.stop(c.nodes...)
	for _, n := range c.nodes {
		c.wipe(n)
	}
	c.start(c.nodes...)
	c.commit("second life")
	return putBack
}

// commit is put for members that have no Lead.
func (c *cluster) commit(item string) {
	c.within(10*time.Second, "a commit", func() bool {
		for _, n := range c.nodes {
			if n.Replica != nil {
				if _, err := n.Propose(c.Context(), []byte(item)); err == nil {
					return true
				}
			}
		}
		return false
	})
	time.Sleep(time.Second)
}

func (c *cluster) expectOn(nodes []*node, items ...string) {
	c.Helper()
	for _, n := range nodes {
		if got := n.state.all(); fmt.Sprint(got) != fmt.Sprint(items) {
			c.Fatalf("%s has %q, and should have %q: %+v", n.cfg.Name, got, items, n.Status())
		}
	}
}

func (c *cluster) expectApart(nodes ...*node) {
	c.Helper()
	time.Sleep(3 * time.Second)
	for _, n := range nodes {
		if s := n.Status(); s.Leader != "" || !strings.Contains(s.Problem, "different lives") {
			c.Fatalf("%s should take no part, and say why: %+v", n.cfg.Name, s)
		}
	}
}

// D40. A minority comes back with disks of an earlier life.
func TestDisksOfAnEarlierLifeTakeNoPart(t *testing.T) {
	for _, test := range []struct {
		size, terms int
		powerCut    bool
	}{{3, 0, false}, {3, 3, false}, {3, 0, true}, {3, 3, true}, {5, 3, false}, {5, 3, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			withLeader(t, test.size, func(c *cluster, _ *node, _ []*node) {
				putBack := c.formAnew(test.terms)
				old, present := c.nodes[:test.size/2], c.nodes[test.size/2:]
				for i := range old {
					putBack[i]()
				}
				if test.powerCut {
					c.stop(present...)
					c.start(present...)
				}
				c.start(old...)
				c.expectApart(old...)
				c.commit("more")
				c.expectOn(present, "second life", "more")
				for _, n := range old {
					c.wipe(n)
					c.start(n)
				}
				time.Sleep(3 * time.Second)
				c.expectOn(c.nodes, "second life", "more")
			})
		})
	}
}

// The second life was an accident, and the real disks come back one at a time.
func TestDisksThatComeBackOneAtATimeAreNotOverwritten(t *testing.T) {
	withLeader(t, 3, func(c *cluster, _ *node, _ []*node) {
		putBack := c.formAnew(0)
		for range 20 {
			c.commit("astray")
		}
		for i, apart := range [][]*node{c.nodes[:1], c.nodes[2:], nil} {
			putBack[i]()
			c.start(c.nodes[i])
			c.expectApart(apart...)
		}
		c.commit("more")
		c.expectOn(c.nodes, "first", "more")
	})
}

func TestAnEmptyMemberDoesNotChooseBetweenTwoLives(t *testing.T) {
	withLeader(t, 3, func(c *cluster, _ *node, _ []*node) {
		c.formAnew(3)[0]()
		c.wipe(c.nodes[1])
		c.start(c.nodes[:2]...)
		c.expectApart(c.nodes...)
		c.wipe(c.nodes[0])
		c.start(c.nodes[0])
		c.commit("more")
		c.expectOn(c.nodes, "second life", "more")
	})
}

func TestAddRefusesAFollowerOfAnotherCluster(t *testing.T) {
	withLeader(t, 1, func(c *cluster, leader *node, _ []*node) {
		others := []*node{c.configure(), c.configure(), c.configure()}
		for _, n := range others {
			n.cfg.Members = []Member{others[0].member(), others[1].member(), others[2].member()}
			n.cfg.Lead = nil
		}
		c.start(others...)
		time.Sleep(2 * time.Second)
		for _, n := range others {
			if err := leader.Add(c.Context(), n.member()); !errors.Is(err, ErrRefused) {
				c.Fatalf("adding %+v: %v", n.Status(), err)
			}
		}
	})
}

// A backup of the first life is restored in the second. If the member's log is gone, so is its link to the others' life,
// and they must then neither go on beside it nor be added as they are.
func TestARestoreInAnotherLifeMakesNoSecondCluster(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied ", emptied), func(t *testing.T) { restoreInAnotherLife(t, emptied) })
	}
}

func restoreInAnotherLife(t *testing.T, emptied bool) {
	withLeader(t, 3, func(c *cluster, leader *node, _ []*node) {
		backup, err := leader.Backup(c.Context())
		c.must(err)
		c.formAnew(0)
		c.stop(c.nodes...)
		restored, rest := c.nodes[0], c.nodes[1:]
		if emptied {
			c.wipe(restored)
		}
		c.must(c.refound(restored, backup))
		c.start(c.nodes...)
		c.commit("more")
		if emptied {
			c.expectApart(rest...)
			for _, n := range rest {
				c.wipe(n)
			}
			c.start(rest...)
		}
		for _, n := range rest {
			c.must(restored.Add(c.Context(), n.member()))
		}
		time.Sleep(time.Second)
		c.expectOn(c.nodes, "first", "renewed", "more")
	})
}

// The restored member restarts before the others have been emptied. They are a majority of the life that it has replaced.
func TestARestartOfARestoredMemberRevivesNoOtherLife(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, _ []*node) {
		backup, err := leader.Backup(c.Context())
		c.must(err)
		c.formAnew(0)
		c.stop(c.nodes...)
		restored, rest := c.nodes[0], c.nodes[1:]
		c.wipe(restored)
		c.must(c.refound(restored, backup))
		c.start(c.nodes...)
		c.commit("more")
		c.stop(restored)
		c.start(restored)
		c.expectApart(rest...)
		for _, n := range rest {
			c.wipe(n)
		}
		c.start(rest...)
		c.commit("last")
		c.expectOn(c.nodes[:1], "first", "renewed", "more", "last")
	})
}

// D92. The odd member is either still checking its disk when the leader calls, or has begun to stand for election.
func TestAMemberGivesUpALogThatHoldsNothing(t *testing.T) {
	for _, running := range []bool{false, true} {
		t.Run(fmt.Sprint("running ", running), func(t *testing.T) {
			withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
				odd := others[0]
				c.wipe(odd)
				dir, _, err := openDirectory(odd.cfg)
				c.must(err)
				first := &consensus.Snapshot{Position: Position{Term: 1, Index: 1}, Origin: 2, Roster: consensus.Roster{Index: 1, Voters: odd.cfg.Members}}
				c.must(dir.Write(&consensus.Write{Snapshot: first, State: consensus.HardState{Term: 1, Vote: consensus.RaftID(odd.cfg.Name), Commit: 1}}))
				c.must(dir.close())
				odd.cfg.TrustDisk = running
				c.part(odd, c.except(odd)...)
				c.start(odd)
				time.Sleep(time.Second)
				if s := odd.Status(); s.CaughtUp != running {
					c.Fatalf("%+v", s)
				}
				c.heal()
				c.expect("first")
				c.stop(others[1])
				c.put("second")
				life := leader.Status().Origin
				c.stop(c.nodes...)
				odd.cfg.TrustDisk = false
				c.start(odd)
				if s := odd.Status(); s.Origin != life {
					c.Fatalf("its disk is of life %v, and the cluster of %v", s.Origin, life)
				}
				c.wipe(leader)
				c.start(c.except(odd)...)
				c.expect("first", "second")
			})
		})
	}
}

// D110. The memo of c1 is of a life that was formed by accident, and names c2, which is gone for good.
func TestAMemberIsAddedToARecoveredClusterThatHasRestarted(t *testing.T) {
	withLeader(t, 3, func(c *cluster, _ *node, _ []*node) {
		recovered, other := c.nodes[0], c.nodes[1]
		c.stop(c.nodes...)
		c.must(other.cfg.saveMemo(&consensus.Memo{Index: 13, Origin: 2, Voters: other.cfg.Members}))
		recovered.cfg.Members, other.cfg.Members = other.cfg.Members[:1], other.cfg.Members[:2]
		time.Sleep(time.Second) // Virtual time begins in the first era, in which nothing can be refounded.
		c.must(c.refound(recovered, nil))
		c.start(recovered)
		c.put("more")
		c.stop(recovered)
		c.start(recovered, other)
		time.Sleep(3 * time.Second)
		if s := other.Status(); s.CaughtUp {
			c.Fatalf("it has joined on nobody's word: %+v", s)
		}
		c.must(c.move(c.leader(), other))
		c.stop(recovered, other)
		c.start(recovered, other)
		c.expect("first", "renewed", "more")
	})
}
