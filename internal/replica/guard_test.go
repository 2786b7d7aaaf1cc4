package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

// An entry is committed on a bare majority. One of them forgets it, and the rest of them are cut off. Those who
// remain are a majority in which nobody has the entry.
func TestForgetfulMemberLosesAnEntryUnlessGuarded(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, disk := range []string{"empty", "old"} {
			for _, guarded := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d members, %s disk, guarded %v", size, disk, guarded), func(t *testing.T) {
					withLeader(t, size, func(c *cluster, leader *node, others []*node) {
						forgetful, ignorant := others[0], others[size/2:]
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
							forgetful.guard.learn(Position{}, nil)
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
		stale, forgetful := old.term(), others[0]
		c.must(old.Transfer(c.Context(), others[1].cfg.Name))
		c.put("second")
		c.wipe(forgetful)
		c.mute(others[1], forgetful)
		c.start(forgetful)
		heeded := func() bool {
			rep, err := old.dialer.call(c.Context(), forgetful.member(), heartbeat(old, stale), time.Second)
			return err == nil && rep.Append.Success
		}
		time.Sleep(100 * time.Millisecond)
		if heeded() {
			c.Fatal("it followed before it had heard from everyone")
		}
		c.heal()
		c.within(2*time.Second, "a horizon", func() bool { return forgetful.guard.mayFollow() == nil })
		if heeded() {
			c.Fatal("it followed the leader of an old term")
		}
	})
}

func TestReturningMemberVotesWithinASecond(t *testing.T) {
	sizes(t, func(t *testing.T, size int) {
		withLeader(t, size, func(c *cluster, leader *node, others []*node) {
			c.wipe(others[0])
			c.fill()
			time.Sleep(30 * time.Second) // long enough for the library's longest back-off
			c.start(others[0])
			c.within(time.Second, "catching up", func() bool { return others[0].Status().CaughtUp })

			want := leader.state.all()
			c.stop(append([]*node{leader}, others[1:size/2]...)...)
			c.within(time.Second, "an election that needs its vote", func() bool { return ruler(others...) != nil })
			c.expect(want...)
		})
	}, 3, 5)
}

func TestOneOfFiveReturnsWhileAnotherIsDown(t *testing.T) {
	withLeader(t, 5, func(c *cluster, _ *node, others []*node) {
		c.stop(others[0])
		c.wipe(others[1])
		c.start(others[1])
		c.within(voteWindow*5/4, "catching up", func() bool { return others[1].Status().CaughtUp })
	})
}

func TestTwoRestartedMembersWaitForTheThirdOrAnOperator(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
		c.stop(c.nodes...)
		c.start(others...)
		time.Sleep(10 * time.Second)
		if problem := others[0].Status().Problem; ruler(others...) != nil || !strings.HasSuffix(problem, "hears from "+leader.cfg.Name) {
			c.Fatalf("its problem is %q", problem)
		}
		c.stop(others...)
		others[0].cfg.TrustDisk, others[1].cfg.TrustDisk = true, true
		c.start(others...)
		c.expect("first")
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
		if ruler(others...) != nil {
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

func TestReckon(t *testing.T) {
	five := []Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "self"}}
	status := func(name, role string, term uint64, caughtUp bool) Status {
		return Status{Member: Member{Name: name}, Role: role, Term: term, Last: Position{term, 10 - term}, Members: five, CaughtUp: caughtUp}
	}
	leader, b, c := status("a", Leader, 4, true), status("b", Follower, 4, true), status("c", Follower, 3, true)
	for name, test := range map[string]struct {
		heard  []Status
		uptime time.Duration
		enough bool
	}{
		"three sure members with the leader":     {[]Status{leader, b, c}, time.Minute, true},
		"while a forgotten vote may still count": {[]Status{leader, b, c}, voteWindow, false},
		"only two":                               {[]Status{leader, b}, time.Minute, false},
		"the leader is silent":                   {[]Status{b, c, status("d", Follower, 4, true)}, time.Minute, false},
		"the leader is of an old term":           {[]Status{status("a", Leader, 3, true), b, c}, time.Minute, false},
		"one of three may have forgotten too":    {[]Status{leader, b, status("c", Follower, 3, false)}, time.Minute, false},
		"a stranger does not count":              {[]Status{leader, b, status("x", Follower, 3, true)}, time.Minute, false},
		"everyone, however unsure": {[]Status{status("a", Follower, 4, false), status("b", Follower, 2, false),
			status("c", Follower, 2, false), status("d", Follower, 1, false)}, 0, true},
	} {
		h, err := reckon(status("self", Follower, 1, false), test.heard, test.uptime)
		if (err == nil) != test.enough || h != (horizon{4, Position{4, 6}}) {
			t.Errorf("%s: got %+v, %v", name, h, err)
		}
	}
}

func heartbeat(from *node, term uint64) request {
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(from.cfg.Name), Addr: []byte(from.member().Address)}
	return request{Append: &raft.AppendEntriesRequest{RPCHeader: header, Term: term}}
}
