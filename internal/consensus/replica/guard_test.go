package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// An entry is committed on a bare majority. One of them forgets it, and the rest of them are cut off. Those who
// remain are a majority in which nobody has the entry.
func TestForgetfulMemberLosesAnEntryUnlessGuarded(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, disk := range []string{"empty", "old"} {
			for _, guarded := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d members, %s disk, guarded %v", size, disk, guarded), func(t *testing.T) {
					withLeader(t, size, func(c *cluster, leader *node, others []*node) {
						forgetful := others[0]
						ignorant := others[size/2:]
						forget := func() { c.wipe(forgetful) }
						if disk == "old" {
							forget = c.copyDisk(forgetful)
							c.converge()
						}
						c.part(leader, ignorant...)
						c.put("precious")

						remaining := append([]*node{forgetful}, ignorant...)
						for _, holder := range c.except(remaining...) {
							c.part(holder, remaining...)
						}
						forget()
						c.start(forgetful)
						if !guarded {
							c.mislead(forgetful, c.except(remaining...)...)
						}
						time.Sleep(5 * time.Second)
						c.heal()
						time.Sleep(time.Second)
						if kept := slices.Contains(c.leader().state.all(), "precious"); kept != guarded {
							c.Fatalf("the entry was kept: %v", kept)
						}
					})
				})
			}
		}
	}
}

// A leader that has been replaced, and does not know, must not commit through a member that has forgotten so.
func TestForgetfulMemberTurnsAwayAnOldLeader(t *testing.T) {
	withLeader(t, 3, func(c *cluster, old *node, others []*node) {
		stale := old.term()
		forgetful := others[0]
		c.must(old.Transfer(c.Context(), others[1].cfg.Name))
		c.put("second")
		c.wipe(forgetful)
		c.mute(others[1], forgetful)
		c.start(forgetful)
		time.Sleep(100 * time.Millisecond)
		if heeds(forgetful, old, stale) {
			c.Fatal("it followed before it had heard from everyone")
		}
		c.heal()
		c.within(2*time.Second, "a horizon", func() bool { return forgetful.Status().CaughtUp })
		if heeds(forgetful, old, stale) {
			c.Fatal("it followed the leader of an old term")
		}
		if !heeds(forgetful, others[1], others[1].term()) {
			c.Fatal("it turned away the present leader too")
		}
	})
}

func TestReturningMemberVotesWithinASecond(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, leader *node, others []*node) {
			c.wipe(others[0])
			c.fill()
			time.Sleep(30 * time.Second) // long enough for any back-off
			c.start(others[0])
			c.within(time.Second, "catching up", func() bool { return others[0].Status().CaughtUp })

			want := leader.state.all()
			c.stop(append([]*node{leader}, others[1:size/2]...)...)
			c.within(time.Second, "an election that needs its vote", func() bool { return servingLeader(others...) != nil })
			c.expect(want...)
		})
	}, 3, 5)
}

func TestOneOfFiveReturnsWhileAnotherIsDown(t *testing.T) {
	withLeader(t, 5, func(c *cluster, _ *node, others []*node) {
		c.stop(others[0])
		c.wipe(others[1])
		c.start(others[1])
		c.within(consensus.VoteWindow*5/4, "catching up", func() bool { return others[1].Status().CaughtUp })
	})
}

func TestTwoRestartedMembersWaitForTheThirdOrAnOperator(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		c.stop(c.nodes...)
		c.start(others...)
		time.Sleep(10 * time.Second)
		if problem := others[0].Status().Problem; servingLeader(others...) != nil || !strings.HasSuffix(problem, "hears from "+leader.cfg.Name) {
			c.Fatalf("its problem is %q", problem)
		}
		c.stop(others...)
		others[0].cfg.TrustDisk = true
		others[1].cfg.TrustDisk = true
		c.start(others...)
		c.expect("first")
	})
}

func TestABareMajorityRestartsGracefully(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, _ *node, others []*node) {
			absent := others[:size/2]
			want := []string{"first"}
			c.stop(absent...)
			for i, n := range c.except(absent...) {
				want = append(want, n.cfg.Name)
				c.put(n.cfg.Name)
				time.Sleep(100 * time.Millisecond)
				n.Leave(c.Context())
				c.stop(n)
				if i == 1 {
					c.wipe(n)
				}
				time.Sleep(3 * time.Second)
				c.start(n)
				c.within(time.Second, "a leader", func() bool { return servingLeader(c.nodes...) != nil })
				c.expect(want...)
			}
		})
	}, 3, 5)
}

func TestTrustingAnOldDiskStopsThatMemberAlone(t *testing.T) {
	withLeader(t, 3, func(c *cluster, _ *node, others []*node) {
		rewind := c.copyDisk(others[0])
		c.converge()
		c.put("second")
		c.converge()
		rewind()
		others[0].cfg.TrustDisk = true
		c.start(others[0])
		c.within(time.Second, "its complaint", func() bool { return strings.Contains(others[0].Status().Problem, "without --trust-disk") })
		c.stop(others[0])
		others[0].cfg.TrustDisk = false
		c.start(others[0])
		c.expect("first", "second")
	})
}

func TestEmptyMembersFormNoSecondCluster(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		for _, n := range others {
			c.wipe(n)
			n.cfg.TrustDisk = true
		}
		c.part(leader, others...)
		c.start(others...)
		time.Sleep(10 * time.Second)
		if servingLeader(others...) != nil {
			c.Fatal("two empty members formed a cluster")
		}
		c.heal()
		c.expect("first")
	})
}

func TestEmptyFounderRejoinsTheClusterThatOutgrewItsConfiguration(t *testing.T) {
	withLeader(t, 1, func(c *cluster, founder *node, _ []*node) {
		for range 2 {
			n := c.configure()
			c.start(n)
			c.must(founder.Add(c.Context(), n.member()))
		}
		c.wipe(founder)
		c.put("second")
		c.start(founder)
		c.expect("first", "second")
	})
}

// mislead switches the guard of n off, by telling it in the name of each of the absent that they know nothing.
func (c *cluster) mislead(n *node, absent ...*node) {
	for !n.Status().CaughtUp {
		for _, a := range absent {
			n.step(func(core *consensus.Node, now time.Duration) {
				answer := &consensus.Answer{Status: Status{Member: a.member()}, Asked: now, Incarnation: 1}
				core.Receive(now, consensus.Message{From: a.member(), Answer: answer})
			})
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// heeds gives n a heartbeat of a term, and reports whether it takes the sender for its leader.
func heeds(n, sender *node, term uint64) (heeded bool) {
	n.step(func(core *consensus.Node, now time.Duration) {
		heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: &term, From: new(consensus.RaftID(sender.cfg.Name))}
		core.Receive(now, consensus.Message{From: sender.member(), Raft: heartbeat})
		heeded = core.Leader().Name == sender.cfg.Name
	})
	return heeded
}

// C10
func TestTwoMembersSurviveCrashesOnceTheThirdHasBeenDeadForAWhile(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		dead := others[1]
		c.stop(dead)
		time.Sleep(consensus.PledgeAfterRefusals + time.Second)
		for _, crash := range []func(){func() { c.stop(leader) }, func() { c.wipe(others[0]) }} {
			crash()
			time.Sleep(time.Second)
			c.start(slices.DeleteFunc(c.except(dead), func(n *node) bool { return n.Replica != nil })...)
			c.put("with two")
			time.Sleep(time.Second)
		}
		c.start(dead)
		c.converge()
		c.stop(leader)
		c.put("with the third")
		c.start(leader)
		c.expect("first", "with two", "with two", "with the third")
	})
}
