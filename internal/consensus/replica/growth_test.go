package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus/wal"
)

// comeBackCutOff starts a member that has lost its memory of the others, and requires that it waits for them.
func (c *cluster) comeBackCutOff(n *node) {
	c.Helper()
	c.put("second")
	want := c.converge()
	c.part(n, c.except(n)...)
	c.start(n)
	time.Sleep(time.Minute)
	if s := n.Status(); s.CaughtUp || !strings.Contains(s.Problem, "until it hears from") {
		c.Fatalf("it does not wait: %+v", s)
	}
	c.heal()
	c.expect(want...)
}

func TestAFounderWhoseConfigurationListsOnlyItselfWaitsForTheOthers(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			withLeader(t, 1, func(c *cluster, founder *node, _ []*node) {
				founder.cfg.MemoDir = c.TempDir()
				forget := c.copyDisk(founder)
				if disk == "empty" {
					forget = func() { c.wipe(founder) }
				}
				for range 2 {
					n := c.configure()
					c.start(n)
					c.must(c.leader().Add(c.Context(), n.member()))
				}
				forget()
				c.comeBackCutOff(founder)
			})
		})
	}
}

func TestADiskThatWasCopiedAfterRefoundingWaitsForTheOthers(t *testing.T) {
	for name, started := range map[string]bool{"before its first run, with a memo": false, "in its first run, with none": true} {
		t.Run(name, func(t *testing.T) {
			withLeader(t, 3, func(c *cluster, survivor *node, others []*node) {
				time.Sleep(2 * time.Second)
				c.stop(c.nodes...)
				c.must(c.refound(survivor, nil))
				if started {
					c.start(survivor)
					c.leader()
				} else {
					survivor.cfg.MemoDir = c.TempDir()
				}
				c.start(others...)
				rewind := c.copyDisk(survivor)
				for _, n := range others {
					c.must(c.leader().Add(c.Context(), n.member()))
				}
				rewind()
				c.comeBackCutOff(survivor)
			})
		})
	}
}

// spoilEnd zeroes the last frames of a stopped member's log.
func (c *cluster) spoilEnd(n *node) {
	segments, _ := filepath.Glob(filepath.Join(n.cfg.Dir, wal.LogDir, "*.wal"))
	path := segments[len(segments)-1]
	text, err := os.ReadFile(path)
	c.must(err)
	clear(text[bytes.Index(text, []byte("precious")):])
	c.must(os.WriteFile(path, text, 0o600))
}

func TestALogThatHasLostItsEndIsMendedOnlyByAMajority(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		c.put("precious")
		c.converge()
		time.Sleep(2 * time.Second)
		c.stop(c.nodes...)
		c.spoilEnd(leader)
		if err := c.refound(leader, nil); !errors.Is(err, wal.ErrCorrupt) {
			c.Fatalf("recovering from it: %v", err)
		}
		c.start(c.nodes...)
		c.expect("first", "precious")
	})
}

func TestLogsThatHaveAllLostTheirEndsElectNobody(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, _ []*node) {
		c.put("precious")
		c.converge()
		time.Sleep(time.Second)
		c.stop(c.nodes...)
		for _, n := range c.nodes {
			c.spoilEnd(n)
		}
		c.start(c.nodes...)
		time.Sleep(time.Minute)
		if s := leader.Status(); s.CaughtUp || !strings.Contains(s.Problem, "damaged") {
			c.Fatalf("%+v", s)
		}
	})
}

func TestALoneLogThatHasLostItsEndIsRefused(t *testing.T) {
	withLeader(t, 1, func(c *cluster, n *node, _ []*node) {
		c.put("precious")
		c.stop(n)
		c.spoilEnd(n)
		if _, err := Open(n.cfg, new(list)); !errors.Is(err, wal.ErrCorrupt) {
			c.Fatal(err)
		}
	})
}

// Nothing tells such a founder that it is old, until the real leader reaches it. By then it has committed entries of its own.
func TestAFounderThatWasRolledBackWholeStopsWhenTheRealLeaderCalls(t *testing.T) {
	for name, test := range map[string]struct{ restarts, transfers int }{
		"in the same term": {0, 0}, "in a later term": {0, 2}, "in an earlier term": {3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withLeader(t, 1, func(c *cluster, founder *node, _ []*node) {
				rewind := c.copyDisk(founder)
				for range 2 {
					n := c.configure()
					c.start(n)
					c.must(c.leader().Add(c.Context(), n.member()))
				}
				time.Sleep(2 * time.Second)
				rewind()
				others := c.except(founder)
				c.put("second")
				for range test.transfers {
					c.must(c.leader().Transfer(c.Context(), c.except(founder, c.leader())[0].cfg.Name))
				}
				c.part(founder, others...)
				founder.cfg.Lead = nil // It repeats the others' terms.
				for range 1 + test.restarts {
					c.stop(founder)
					c.start(founder)
					time.Sleep(time.Second)
				}
				for range 20 {
					_, err := founder.Propose(c.Context(), []byte("astray"))
					c.must(err)
				}
				c.heal()
				time.Sleep(10 * time.Second)
				if s := founder.Status(); s.CaughtUp || !strings.Contains(s.Problem, "empty its data directory") {
					c.Fatalf("it takes part with %q: %+v", founder.state.all(), s)
				}
				c.stop(founder)
				if _, err := Open(founder.cfg, new(list)); !errors.Is(err, ErrForeign) {
					c.Fatalf("starting it again on that disk: %v", err)
				}
				c.wipe(founder)
				c.start(founder)
				c.expect("first", "second")
			})
		})
	}
}
