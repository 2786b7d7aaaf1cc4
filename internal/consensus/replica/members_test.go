package replica

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

func TestReplacingADeadMember(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		c.fill()
		c.stop(others[0])
		fresh := c.configure()
		if err := leader.Add(c.Context(), fresh.member()); !errors.Is(err, ErrRefused) {
			c.Fatalf("adding a member that does not run: %v", err)
		}
		if err := leader.Remove(c.Context(), others[1].cfg.Name); !errors.Is(err, ErrRefused) {
			c.Fatalf("removing the only healthy follower: %v", err)
		}
		c.start(fresh)
		c.must(leader.Add(c.Context(), fresh.member()))
		c.must(leader.Remove(c.Context(), others[0].cfg.Name))
		want := c.converge()
		c.stop(leader)
		c.expect(want...) // which takes the newcomer's vote
	})
}

func TestANewcomerThatIsSlowToAnswerIsAdded(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, _ []*node) {
		fresh := c.configure()
		c.start(fresh)
		c.mute(fresh, leader)
		time.AfterFunc(2*time.Second, c.heal)
		c.must(leader.Add(c.Context(), fresh.member()))
	})
}

func TestMemberMovesToANewAddress(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		mover := others[0]
		c.wipe(mover)
		moved := Member{Name: mover.cfg.Name, Address: "elsewhere:1"}
		mover.cfg.Members = []Member{leader.member(), others[1].member(), moved}
		c.start(mover)
		c.must(leader.Add(c.Context(), moved))
		c.stop(leader)
		c.expect("first")
	})
}

func TestShrinkingToOneMember(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		c.must(leader.Remove(c.Context(), leader.cfg.Name))
		time.Sleep(time.Second)
		last := c.leader()
		c.must(last.Remove(c.Context(), c.except(leader, last)[0].cfg.Name))
		if err := last.Remove(c.Context(), last.cfg.Name); !errors.Is(err, ErrRefused) {
			c.Fatalf("removing the last member: %v", err)
		}
		c.put("second")
		c.stop(c.nodes...)
		c.start(last)
		c.expect("first", "second")
	})
}

func TestAddRefusesAnotherCluster(t *testing.T) {
	withLeader(t, 1, func(c *cluster, leader *node, _ []*node) {
		loner := c.configure()
		loner.cfg.Members = []Member{loner.member()}
		loner.cfg.Lead = nil
		c.start(loner)
		time.Sleep(time.Second)
		if err := leader.Add(c.Context(), loner.member()); !errors.Is(err, ErrRefused) {
			c.Fatal(err)
		}
	})
}

func TestTransfer(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		c.stop(others[0])
		for _, name := range []string{others[0].cfg.Name, "stranger"} {
			if err := leader.Transfer(c.Context(), name); !errors.Is(err, ErrRefused) {
				c.Fatalf("transfer to %s: %v", name, err)
			}
		}
		c.must(leader.Transfer(c.Context(), ""))
		c.within(100*time.Millisecond, "the transferee leads", func() bool { return servingLeader(others[1]) != nil })
	})
}

func TestATransferOutlastsASlowSync(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		for _, n := range others {
			n.slow.Store(int64(2 * consensus.TransferTimeout))
		}
		leader.Submit(Proposal{Entry: []byte("slow"), Done: func(any, error) {}})
		time.Sleep(consensus.TransferTimeout / 5)
		for _, n := range others {
			n.slow.Store(0)
		}
		c.must(leader.Transfer(c.Context(), others[0].cfg.Name))
	})
}

func (c *cluster) refound(n *node, backup []byte) error {
	n.off.Store(false)
	state := new(list)
	return Refound(c.Context(), n.cfg, state, backup, func(uint64) error { state.Apply(Entry{Data: []byte("renewed")}); return nil })
}

func TestRefoundingAfterALostMajority(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		time.Sleep(2 * time.Second)
		survivor := others[0]
		c.fill()
		want := append(c.converge(), "renewed")
		c.stop(survivor)
		c.put("lost")
		if err := c.refound(survivor, nil); !errors.Is(err, ErrRefused) {
			c.Fatalf("refounding beside a running cluster: %v", err)
		}
		c.stop(c.nodes...)
		c.must(c.refound(survivor, nil))
		c.start(survivor)
		c.expect(want...)

		returning := c.except(survivor)
		c.start(returning...)
		time.Sleep(3 * time.Second)
		if servingLeader(returning...) != nil {
			c.Fatal("the old majority went on by itself")
		}
		for _, n := range returning {
			c.must(survivor.Add(c.Context(), n.member()))
		}
		c.stop(survivor)
		c.expect(want...)
	})
}

func TestRestoringABackupMovesPastAllThatWasLost(t *testing.T) {
	withLeader(t, 1, func(c *cluster, n *node, _ []*node) {
		backup, err := n.Backup(c.Context())
		c.must(err)
		for range 2 {
			c.fill()
			time.Sleep(time.Second)
			lost := n.Status()
			c.wipe(n)
			for _, bad := range [][]byte{{}, backup[:len(backup)-1], bytes.Replace(backup, []byte("first"), []byte("worst"), 1)} {
				if err := c.refound(n, bad); !errors.Is(err, ErrBadBackup) {
					c.Fatalf("restoring %q: %v", bad, err)
				}
			}
			if err := c.refound(n, bytes.Replace(backup, []byte(`"test"`), []byte(`"else"`), 1)); !errors.Is(err, ErrForeign) {
				c.Fatalf("restoring another cluster's backup: %v", err)
			}
			c.must(c.refound(n, backup))
			c.start(n)
			if s := n.Status(); s.Term <= lost.Term || s.Last.Index <= lost.Last.Index {
				c.Fatalf("%+v is not past %+v", s, lost)
			}
			c.expect("first", "renewed")
		}
	})
}

func FuzzReadBackup(f *testing.F) {
	f.Add([]byte(`{"format":1,"cluster":"test","sha256":"` + digest([]byte("state")) + "\"}\nstate"))
	f.Fuzz(func(t *testing.T, backup []byte) {
		if _, state, err := readBackup(backup, "test"); err == nil && !bytes.HasSuffix(backup, state) {
			t.Fatalf("invented the state %q", state)
		}
	})
}

// C32. The call that adds a member may outlast its caller's patience.
func TestAMemberThatIsRemovedWhileItCatchesUpGetsNoVote(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, _ []*node) {
		fresh := c.configure()
		fresh.cfg.BeforeWrite = func() error { return errors.New("the disk is full") }
		c.start(fresh)
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		defer cancel()
		added := make(chan error, 1)
		go func() { added <- leader.Add(ctx, fresh.member()) }()
		c.within(10*time.Second, "a learner", func() bool { return len(leader.Roster()) == 4 })
		c.must(leader.Remove(c.Context(), fresh.cfg.Name))
		if err := <-added; !errors.Is(err, ErrRefused) || len(leader.Roster()) != 3 {
			c.Fatalf("adding it ended with %v, and the members are %v", err, leader.Roster())
		}
	})
}
