package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

func TestWholeClusterComesBackAfterPowerLoss(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, _ *node, _ []*node) {
			c.fill()
			c.put("last")
			want := c.leader().state.all()
			c.stop(c.nodes...)
			c.start(c.nodes...)
			c.within(time.Second, "a leader", func() bool { return servingLeader(c.nodes...) != nil })
			c.expect(want...)
		})
	}, 1, 3, 5)
}

func TestFailoverTakesUnderASecond(t *testing.T) {
	faults := map[string]func(c *cluster, leader *node, others []*node){
		"killed":  func(c *cluster, leader *node, _ []*node) { go c.stop(leader) },
		"cut off": func(c *cluster, leader *node, others []*node) { c.part(leader, others...) },
		"mute":    func(c *cluster, leader *node, others []*node) { c.mute(leader, others...) },
		"deaf": func(c *cluster, leader *node, others []*node) {
			for _, o := range others {
				c.mute(o, leader)
			}
		},
		"full disk": func(c *cluster, leader *node, _ []*node) {
			leader.full.Store(true)
			_, _ = leader.Propose(c.Context(), []byte("first to fail"))
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			sizes(t, func(t *testing.T, size int) {
				withLeader(t, size, func(c *cluster, leader *node, others []*node) {
					fault(c, leader, others)
					c.within(time.Second, "a new leader", func() bool { return servingLeader(others...) != nil })
					_, err := servingLeader(others...).Propose(c.Context(), []byte("second"))
					c.must(err)
				})
			}, 3, 5)
		})
	}
}

func TestAKilledLeaderIsReplacedWithoutWaitingForItsSilence(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, _ *node, _ []*node) {
			for range 2 * size {
				time.Sleep(time.Second)
				leader := c.leader()
				others := c.except(leader)
				c.stop(leader)
				c.within(consensus.ElectionTimeout/4, "a new leader", func() bool { return servingLeader(others...) != nil })
				c.start(leader)
				c.converge()
			}
		})
	}, 3, 5)
}

func TestAFollowersTroublesCauseNoElection(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		term := leader.term()
		victim := others[0]
		for _, trouble := range []func(){
			func() { c.mute(leader, victim) },
			func() { c.mute(victim, leader) },
			func() { c.part(victim, leader, others[1]) },
			func() { victim.slow.Store(int64(3 * time.Second)) },
			func() { victim.full.Store(true) },
			func() { c.stop(victim); c.start(victim) },
		} {
			trouble()
			c.put("during")
			time.Sleep(5 * time.Second)
			c.heal()
			victim.slow.Store(0)
			victim.full.Store(false)
			c.put("after")
			c.converge()
		}
		if now := leader.term(); now != term {
			c.Fatalf("term %d became %d", term, now)
		}
	})
}

func TestNothingCommitsUntilAMajorityHasItOnDisk(t *testing.T) {
	const slow = 200 * time.Millisecond
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, leader *node, others []*node) {
			for _, order := range [][]*node{append([]*node{leader}, others...), append(others, leader)} {
				for i, n := range order[:consensus.Majority(size)] {
					n.slow.Store(int64(slow))
					began := time.Now()
					c.put("timed")
					took := time.Since(began)
					if minority := i+1 < consensus.Majority(size); minority != (took < slow) || took > slow*3/2 {
						c.Errorf("with %d slow disks of %d, a commit took %v", i+1, size, took)
					}
					time.Sleep(3 * slow)
				}
				for _, n := range order {
					n.slow.Store(0)
				}
			}
		})
	}, 1, 3, 5)
}

func TestSlowDisksEverywhereStillElect(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, leader *node, others []*node) {
			for _, n := range others {
				n.slow.Store(int64(400 * time.Millisecond))
			}
			c.stop(leader)
			c.within(30*time.Second, "a leader", func() bool { return servingLeader(others...) != nil })
			c.put("second")
			c.expect("first", "second")
		})
	}, 3, 5)
}

func TestFullDisksAreNamedAndSurvived(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, leader *node, _ []*node) {
			for _, n := range c.nodes {
				n.full.Store(true)
			}
			ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
			defer cancel()
			if _, err := leader.Propose(ctx, []byte("unknown")); err == nil {
				c.Fatal("an entry that no disk holds was acknowledged")
			}
			_, err := leader.Propose(c.Context(), []byte("refused"))
			if !errors.Is(err, ErrDisk) || !strings.Contains(err.Error(), "no space left") || leader.Status().Problem == "" {
				c.Fatalf("Propose says %v, and Status %q", err, leader.Status().Problem)
			}
			for _, n := range c.nodes {
				n.full.Store(false)
			}
			time.Sleep(time.Second)
			c.put("last")
			c.stop(c.nodes...)
			c.start(c.nodes...)
			c.expect("first", "unknown", "last")
		})
	}, 1, 3)
}

// The late answer vouches only for an earlier moment.
func TestConfirmIgnoresAnswersToEarlierHeartbeats(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		c.must(leader.Confirm(c.Context()))
		if err := others[0].Confirm(c.Context()); !errors.Is(err, ErrNotLeader) {
			c.Fatalf("a follower's Confirm says %v", err)
		}
		for _, o := range others {
			c.delay(o, leader, 150*time.Millisecond)
		}
		time.Sleep(60 * time.Millisecond)
		c.mute(leader, others...)
		if err := leader.Confirm(c.Context()); !errors.Is(err, ErrNotLeader) {
			c.Fatalf("a leader that nobody can hear confirmed a read: %v", err)
		}
	})
}

func TestLeadSeesEarlierEntriesAndEndsWithTheTerm(t *testing.T) {
	withCluster(t, 3, func(c *cluster) {
		began := make(chan int, 9)
		ended := make(chan struct{}, 9)
		for _, n := range c.nodes {
			n.cfg.Lead = func(ctx context.Context, _ uint64) {
				c.mu.Lock()
				began <- len(n.state.all())
				c.mu.Unlock()
				<-ctx.Done()
				ended <- struct{}{}
			}
		}
		c.start(c.nodes...)
		c.put("first")
		old := c.leader()
		_, changed := old.Leader()
		c.part(old, c.except(old)...)
		<-changed
		<-ended
		if first, second := <-began, <-began; first != 0 || second != 1 {
			c.Fatalf("the leaders began with %d and %d entries", first, second)
		}
	})
}

func TestOpenRefusesWhatIsNotItsOwn(t *testing.T) {
	withLeader(t, 3, func(c *cluster, n *node, others []*node) {
		refused := func(want error, says string, edit func(*Config)) {
			c.Helper()
			cfg := n.cfg
			cfg.Listener = c.net.listen("unused")
			edit(&cfg)
			if _, err := Open(cfg, new(list)); err == nil || want != nil && !errors.Is(err, want) || !strings.Contains(err.Error(), says) {
				c.Errorf("got %v, want %v: %s", err, want, says)
			}
		}
		refused(ErrDirectoryInUse, n.cfg.Dir, func(*Config) {})
		c.fill()
		c.fill() // until the first segment has left the disk
		c.stop(c.nodes...)
		refused(ErrForeign, `cluster "test"`, func(cfg *Config) { cfg.Cluster = "other" })
		refused(ErrForeign, "belongs to member", func(cfg *Config) { cfg.Name = others[0].cfg.Name })
		refused(nil, "not among", func(cfg *Config) { cfg.Name = "stranger" })
		refused(nil, "repeats", func(cfg *Config) { cfg.Members = append(cfg.Members[:3:3], Member{Name: "c9", Address: "c0:1"}) })
		c.must(os.RemoveAll(filepath.Join(n.cfg.Dir, "snapshots")))
		refused(nil, "no snapshot reaches it", func(*Config) {})
		c.must(os.WriteFile(filepath.Join(n.cfg.Dir, ownerFile), []byte(`{"format":3}`), 0o600))
		refused(ErrForeign, "format 3", func(*Config) {})
	})
}

// The directory in testdata was written by the last release with format 1, with its zeros cut off.
func TestAnEarlierFormatIsRefusedUntouched(t *testing.T) {
	withCluster(t, 1, func(c *cluster) {
		cfg := c.nodes[0].cfg
		cfg.Listener = c.net.listen("unused")
		c.must(os.CopyFS(cfg.Dir, os.DirFS("testdata/format1")))
		refused := func(says string) {
			before := contents(c, cfg.Dir)
			_, opening := Open(cfg, new(list))
			for _, err := range []error{opening, c.refound(c.nodes[0], nil)} {
				if !errors.Is(err, ErrForeign) || !strings.Contains(err.Error(), says) {
					c.Errorf("got %v, want: %s", err, says)
				}
			}
			if after := contents(c, cfg.Dir); len(before) == 0 || !maps.Equal(before, after) {
				c.Errorf("the files changed from %d to %d", len(before), len(after))
			}
		}
		refused("restore the backup")
		c.must(os.Remove(filepath.Join(cfg.Dir, ownerFile)))
		refused("but no member.json")
	})
}

// Builds from before rolling upgrades wrote today's files, with entries of protocol 3.
func TestADirectoryFromBeforeRollingUpgradesIsSentToABackup(t *testing.T) {
	withLeader(t, 1, func(c *cluster, n *node, _ []*node) {
		c.fill()
		c.stop(n)
		cfg := n.cfg
		cfg.Listener = c.net.listen("unused")
		cfg.WrittenIn = func([]byte) compat.Protocol { return 3 }
		_, err := Open(cfg, new(list))
		if !errors.Is(err, ErrForeign) || !strings.Contains(err.Error(), "restore the backup") {
			c.Errorf("got %v, want the advice to restore a backup", err)
		}
	})
}

func contents(c *cluster, dir string) map[string]string {
	files := map[string]string{}
	c.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		files[path] = string(text)
		return err
	}))
	return files
}

func TestMembersOfDifferentClustersDoNotMix(t *testing.T) {
	withCluster(t, 3, func(c *cluster) {
		c.nodes[2].cfg.Cluster = "other"
		c.start(c.nodes...)
		time.Sleep(3 * time.Second)
		if s := c.nodes[0].cfg.statusOf(c.Context(), c.nodes[2].member()); servingLeader(c.nodes...) != nil || !strings.Contains(s.Problem, `cluster "other"`) {
			c.Fatalf("the stranger appears as %+v", s)
		}
	})
}

// FuzzServe talks to a member whose guard is closed, so that whatever decodes is refused or is an inquiry.
func FuzzServe(f *testing.F) {
	var seed bytes.Buffer
	encoder := newEncoder(&seed)
	from := Member{Name: "c1", Address: "c1:1"}
	err := encoder.gob.Encode(hello{compat.Supported(), "test", "c1", "c0"})
	for _, m := range []consensus.Message{
		{From: from, Inquiry: new(consensus.Inquiry)},
		{From: from, Raft: &raftpb.Message{Type: raftpb.MsgSnap.Enum()}, Snapshot: new(consensus.Snapshot)},
		{From: from, Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Index: new(uint64(1))}}}},
		{From: from, Copy: &consensus.Copy{Entries: []consensus.Entry{{Position: Position{Term: 1, Index: 1}}}}},
	} {
		err = errors.Join(err, encoder.encode(&m), encoder.Flush())
	}
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		withCluster(t, 3, func(c *cluster) {
			n := c.nodes[0]
			c.start(n)
			conn, err := c.net.dial(c.Context(), "c1", n.member())
			c.must(err)
			defer conn.Close()
			go io.Copy(io.Discard, conn)
			_, _ = conn.Write(input)
			time.Sleep(100 * time.Millisecond)
			if s := n.Status(); s.Term != 0 || s.Last != (Position{}) {
				c.Fatalf("it became %+v", s)
			}
		})
	})
}
