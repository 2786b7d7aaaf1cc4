package replica

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// twin configures a second process with n's name, at another address and with an empty disk. Cuts go by name, and so hit both.
func (c *cluster) twin(n *node) *node {
	twin := c.configure()
	twin.cfg.Name, twin.cfg.Lead, twin.cfg.Members = n.cfg.Name, n.cfg.Lead, nil
	twin.cfg.Dial = func(ctx context.Context, to Member) (net.Conn, error) { return c.net.dial(ctx, n.cfg.Name, to) }
	for _, m := range n.cfg.Members {
		if m.Name == n.cfg.Name {
			m.Address = "elsewhere:1"
		}
		twin.cfg.Members = append(twin.cfg.Members, m)
	}
	return twin
}

func (c *cluster) move(leader, twin *node) error {
	ctx, cancel := context.WithTimeout(c.Context(), 20*time.Second)
	defer cancel()
	return leader.Add(ctx, twin.cfg.self())
}

// S40. The leader and the new process were one majority, and the old process and the laggard another.
func TestAMoveMakesNoSecondMajority(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		laggard, moved := others[0], c.twin(others[1])
		c.start(moved)
		time.Sleep(2 * time.Second)
		laggard.full.Store(true)
		c.put("second")
		time.Sleep(time.Second)
		if err := c.move(leader, moved); !errors.Is(err, ErrRefused) {
			c.Fatalf("a move without a healthy majority of the others: %v", err)
		}
		c.put("third")
		c.stop(leader)
		laggard.full.Store(false)
		time.Sleep(3 * time.Second)
		c.stop(moved)
		c.expect("first", "second", "third")
	})
}

// S40. A member that has lost its disk must hear from the process that shared its last majority.
func TestAMembersFormerProcessDoesNotSpeakForIt(t *testing.T) {
	for _, fate := range []string{"runs on", "starts again", "starts empty"} {
		t.Run(fate, func(t *testing.T) {
			withLeader(t, 3, func(c *cluster, laggard *node, others []*node) {
				forgetful, old, moved := others[0], others[1], c.twin(others[1])
				switch fate {
				case "starts again":
					c.stop(old)
				case "starts empty":
					c.wipe(old)
				}
				c.start(moved)
				c.must(c.move(laggard, moved))
				if old.Replica == nil {
					c.start(old)
					c.within(5*time.Second, "an explanation", func() bool { return strings.Contains(old.Status().Problem, "elsewhere:1") })
				}
				c.must(laggard.Transfer(c.Context(), forgetful.cfg.Name))
				time.Sleep(time.Second)
				c.part(laggard, others...)
				c.put("second")
				c.stop(moved)
				c.wipe(forgetful)
				c.heal()
				c.start(forgetful)
				time.Sleep(5 * time.Second)
				if n := servingLeader(c.nodes...); n != nil {
					c.Fatalf("%s leads with %q", n.cfg.Name, n.state.all())
				}
				c.start(moved)
				c.within(10*time.Second, "recovery beside the old process", func() bool { return forgetful.Status().CaughtUp })
				c.stop(old)
				c.expect("first", "second")
			})
		})
	}
}

func TestAMemberMovesWithItsDisk(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, old *node, others []*node) {
			moved := c.twin(old)
			c.stop(old)
			c.must(os.Rename(old.cfg.Dir, moved.cfg.Dir))
			c.stop(others...)
			for _, n := range others {
				n.cfg.Members = moved.cfg.Members
			}
			c.start(append(others, moved)...)
			if size > 1 { // The others cannot tell the disk from a copy (D102), and say what the operator must do.
				c.within(5*time.Second, "an explanation", func() bool { return strings.Contains(others[0].Status().Problem, "--trust-disk") })
				c.stop(moved)
				moved.cfg.TrustDisk = true
				c.start(moved)
			}
			c.leader()
			time.Sleep(2 * time.Second)
			c.must(c.move(c.leader(), moved))
			c.put("second")
			c.expect("first", "second")
			if m, _ := consensus.Find(moved.Members(), old.cfg.Name); m != moved.cfg.self() {
				c.Fatalf("the members are %v", moved.Members())
			}
		})
	}, 1, 3, 5)
}

func TestAMemberMovesWithItsDiskOnNobodysWordWhileTheOthersRun(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, leader *node, others []*node) {
			old, moved := others[0], c.twin(others[0])
			c.stop(old)
			c.must(os.Rename(old.cfg.Dir, moved.cfg.Dir))
			c.start(moved)
			c.must(c.move(leader, moved))
			c.put("second")
			c.stop(c.nodes...)
			c.start(c.except(old)...)
			c.expect("first", "second")
		})
	}, 3, 5)
}

func TestALeaderDoesNotGiveItsVoteToACopyOfItself(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, leader *node, _ []*node) {
			twin := c.twin(leader)
			twin.cfg.Lead = nil
			c.must(os.CopyFS(twin.cfg.Dir, os.DirFS(leader.cfg.Dir)))
			c.start(twin)
			if err := c.move(leader, twin); !errors.Is(err, ErrRefused) {
				c.Fatal(err)
			}
		})
	}, 1, 3)
}

// The roster may have a member's address in another form than its configuration, such as a name for a number.
func TestAMemberThatIsListedUnderAnAliasRecoversItsDisk(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		n := others[0]
		alias := Member{Name: n.cfg.Name, Address: "alias:1"}
		point := func() {
			c.net.mu.Lock()
			defer c.net.mu.Unlock()
			c.net.listeners[alias.Address] = c.net.listeners[n.member().Address]
		}
		point()
		c.must(leader.Add(c.Context(), alias))
		c.wipe(n)
		c.start(n)
		point()
		c.expect("first")
	})
}

// S46. The laggard's roster still has the leader at its former address.
func TestAMemberThatMissedAMoveFollowsTheMovedLeader(t *testing.T) {
	withLeader(t, 5, func(c *cluster, leader *node, others []*node) {
		laggard, old, moved := others[0], others[1], c.twin(others[1])
		c.part(laggard, c.except(laggard)...)
		c.stop(old)
		c.start(moved)
		c.must(c.move(leader, moved))
		c.must(leader.Transfer(c.Context(), moved.cfg.Name))
		c.put("second")
		c.heal()
		c.within(10*time.Second, "the laggard to catch up", func() bool { return len(laggard.state.all()) == 2 })
	})
}

// D95. A copy of a member's disk passes for current at any address, and knows nothing of what the member acknowledges afterwards.
func TestACopyOfAMembersDiskDoesNotSpeakForIt(t *testing.T) { runACopyBesideItsMember(t, false) }

// D102.
func TestAConfiguredCopyOfAMembersDiskDoesNotSpeakForIt(t *testing.T) {
	runACopyBesideItsMember(t, true)
}

// D102. Until the original is back, the others see just what they do in TestAMemberMovesWithItsDisk.
func TestAConfiguredCopyDoesNotVouchForAnOldDisk(t *testing.T) {
	withLeader(t, 3, func(c *cluster, laggard *node, others []*node) {
		forgetful, original, twin := others[0], others[1], c.twin(others[1])
		rewind := c.copyDisk(forgetful)
		c.converge()
		c.stop(original)
		c.must(os.CopyFS(twin.cfg.Dir, os.DirFS(original.cfg.Dir)))
		c.start(original)
		c.converge()
		c.stop(laggard)
		c.put("second")
		c.stop(original)
		rewind()
		laggard.cfg.Members, forgetful.cfg.Members = twin.cfg.Members, twin.cfg.Members
		c.start(laggard, forgetful, twin)
		time.Sleep(5 * time.Second)
		if n := servingLeader(c.nodes...); n != nil {
			c.Fatalf("%s leads with %q", n.cfg.Name, n.state.all())
		}
		c.start(original)
		c.leader() // The copy is not in the way.
		c.stop(twin)
		c.expect("first", "second")
	})
}

// The moved disk is the only one that has an entry.
func TestAMovedDiskThatIsTrustedMakesUpForALostOne(t *testing.T) {
	withLeader(t, 3, func(c *cluster, forgetful *node, others []*node) {
		laggard, old, moved := others[0], others[1], c.twin(others[1])
		c.stop(laggard)
		c.put("second")
		c.stop(old)
		c.wipe(forgetful)
		c.must(os.Rename(old.cfg.Dir, moved.cfg.Dir))
		laggard.cfg.Members, forgetful.cfg.Members = moved.cfg.Members, moved.cfg.Members
		moved.cfg.TrustDisk = true
		c.start(laggard, forgetful, moved)
		c.leader()
		time.Sleep(2 * time.Second)
		c.must(c.move(c.leader(), moved))
		c.expect("first", "second")
	})
}

// If configured is set, the other members' configurations come to give the copy's address.
func runACopyBesideItsMember(t *testing.T, configured bool) {
	withLeader(t, 3, func(c *cluster, forgetful *node, others []*node) {
		laggard, original, twin := others[0], others[1], c.twin(others[1])
		c.stop(original)
		c.must(os.CopyFS(twin.cfg.Dir, os.DirFS(original.cfg.Dir)))
		c.start(original, twin)
		time.Sleep(3 * time.Second)
		c.stop(laggard)
		c.put("second")
		c.stop(original)
		c.wipe(forgetful)
		if configured {
			laggard.cfg.Members, forgetful.cfg.Members = twin.cfg.Members, twin.cfg.Members
		}
		c.start(laggard, forgetful)
		time.Sleep(5 * time.Second)
		if n := servingLeader(c.nodes...); n != nil {
			c.Fatalf("%s leads with %q", n.cfg.Name, n.state.all())
		}
		c.stop(twin)
		c.start(original)
		c.expect("first", "second")
	})
}

// D100. The moved member has the only log that can win, and needs the vote of one whose roster has it at its former address.
func TestAMemberThatMissedAMoveVotesForTheMovedMember(t *testing.T) {
	withLeader(t, 5, func(c *cluster, leader *node, others []*node) {
		unaware, behind, old, moved := others[0], others[1], others[2], c.twin(others[2])
		c.part(unaware, c.except(unaware)...)
		c.stop(old)
		c.start(moved)
		c.must(c.move(leader, moved))
		c.part(behind, c.except(behind)...)
		c.put("second")
		c.stop(leader, others[3])
		c.heal()
		c.within(20*time.Second, "a leader", func() bool { return servingLeader(unaware, behind, moved) != nil })
		c.expect("first", "second")
	})
}
