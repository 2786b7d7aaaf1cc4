package consensus_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus"
)

func TestALeaderWhoseEntriesAreLostGivesWay(t *testing.T) {
	for _, size := range []int{3, 5} {
		err := play(size, 1, func(w *world) {
			sick := w.Leader()
			w.intercept = func(m *consensus.Message) time.Duration {
				if m.From == sick.Member && m.Bulky() {
					return -1
				}
				return 0
			}
			if !w.commits(4 * time.Second) {
				w.failf("nothing was committed")
			}
			w.wait(3 * time.Second)
			w.converge()
		})
		if err != nil {
			t.Errorf("%d members: %v", size, err)
		}
	}
}

func TestALeaderThatCannotReplicateStaysIfNobodyElseCould(t *testing.T) {
	for name, test := range map[string]struct {
		fault  func(w *world)
		blamed bool
	}{
		"the followers' disks hang": {fault: func(w *world) {
			for _, m := range w.byRole()[1:] {
				m.DiskLag = time.Hour
			}
		}},
		"its only follower is starved": {blamed: true, fault: func(w *world) {
			w.byRole()[1].Kill()
			w.intercept = func(m *consensus.Message) time.Duration {
				if m.Bulky() {
					return -1
				}
				return 0
			}
		}},
	} {
		err := play(3, 1, func(w *world) {
			leader := w.Leader()
			term := leader.Term()
			test.fault(w)
			w.offer()
			w.wait(time.Minute)
			if leader.Term() != term || test.blamed != (leader.Status().Problem != "") {
				w.failf("the leader has stepped down, or shows the wrong problem")
			}
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSlowDisksElectALeader(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, lag := range []time.Duration{600, 1200, 1900} {
			for fast := range 3 {
				t.Run(fmt.Sprint(size, " members, ", int(lag), " ms, ", fast, " fast"), func(t *testing.T) {
					err := play(size, 1, func(w *world) {
						all := w.byRole()
						for _, m := range all[fast:] {
							m.DiskLag = lag * time.Millisecond
						}
						all[0].Kill()
						if !w.commits(30 * time.Second) {
							w.failf("nothing was committed")
						}
					})
					if err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

// The guard waits out only VoteWindow, so no vote may count for longer, however often its candidate asks again.
func TestAVoteCountsOnlyWithinItsWindow(t *testing.T) {
	// Of five members, three are left. So a candidate needs the votes of both others.
	elects := func(delay func(w *world, vote *consensus.Message) time.Duration) (elected bool) {
		err := play(5, 1, func(w *world) {
			w.intercept = func(m *consensus.Message) time.Duration {
				if m.Raft.GetType() != raftpb.MsgVoteResp {
					return 0
				}
				return delay(w, m)
			}
			for _, m := range w.byRole()[:2] {
				m.Kill()
			}
			elected = w.commits(30 * time.Second)
		})
		if err != nil {
			t.Error(err)
		}
		return elected
	}
	for lag, counts := range map[time.Duration]bool{consensus.VoteWindow * 6 / 10: true, consensus.VoteWindow * 11 / 10: false} {
		early := map[uint64]string{} // by term, who voted first
		oneIsLate := func(_ *world, vote *consensus.Message) time.Duration {
			term := vote.Raft.GetTerm()
			early[term] = cmp.Or(early[term], vote.From.Name)
			if early[term] == vote.From.Name {
				return 0
			}
			return lag
		}
		if elects(oneIsLate) != counts {
			t.Errorf("a vote that takes %v should count: %v", lag, counts)
		}

		clear(early)
		voted := map[uint64]coflow.Time{}
		oneFallsSilent := func(w *world, vote *consensus.Message) time.Duration {
			term := vote.Raft.GetTerm()
			if early[term] == "" {
				early[term], voted[term] = vote.From.Name, w.now
			} else if early[term] == vote.From.Name || w.now < voted[term]+lag {
				return -1
			}
			return 0
		}
		if elects(oneFallsSilent) != counts {
			t.Errorf("a vote that waits %v for the next should count: %v", lag, counts)
		}
	}
}

// The library is told at once that entries can be read back. That is safe only while it makes no vote or acknowledgement rest on that.
func TestNoVoteOrAcknowledgementLeavesBeforeItsWrite(t *testing.T) {
	const lag = time.Second
	for _, elect := range []bool{false, true} {
		err := play(3, 1, func(w *world) {
			w.wait(time.Second)
			leader := w.Leader()
			written := leader.Status().Last.Index
			for _, m := range w.Members {
				m.DiskLag = lag
			}
			hasFastDisk := w.byRole()[1]
			hasFastDisk.DiskLag = 0
			w.intercept = func(m *consensus.Message) time.Duration {
				kind := m.Raft.GetType()
				promises := kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp || kind == raftpb.MsgAppResp && m.Raft.GetIndex() > written
				if promises && !m.Raft.GetReject() && m.From.Name != hasFastDisk.Name {
					w.failf("%s has sent %v before its write", m.From.Name, kind)
				}
				return 0
			}
			if elect {
				leader.Kill()
			}
			if w.commits(lag - 50*time.Millisecond) {
				w.failf("an entry was committed that only one disk has")
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// U7. A write has two syncs, which together may take longer than one is allowed.
func TestAWriteThatAdvancesIsNotStalled(t *testing.T) {
	err := play(1, 1, func(w *world) {
		m := w.Leader()
		m.DiskLag = time.Minute
		w.offer()
		w.wait(1500 * time.Millisecond)
		m.Do((*consensus.Node).WriteAdvanced)
		for _, stalled := range []bool{false, true} {
			w.wait(1500 * time.Millisecond)
			if (m.Status().Problem != "") != stalled {
				w.failf("the write should count as stalled: %v", stalled)
			}
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// X100. The followers answer, and a flood of calls keeps the leader from reading that.
func TestALeaderBlamesNoFollowerWhoseAnswersItHasLeftUnread(t *testing.T) {
	err := play(5, 0, func(w *world) {
		members := w.byRole()
		leader, term := members[0], members[0].Term()
		w.intercept = func(m *consensus.Message) time.Duration {
			if m.To.Name == leader.Name {
				return -1
			}
			return 0
		}
		leader.Unread = []string{members[1].Name, members[2].Name}
		w.wait(4 * consensus.ElectionTimeout)
		if leader.Term() != term {
			w.failf("it has stepped down")
		}
		leader.Unread = leader.Unread[1:]
		w.wait(consensus.ElectionTimeout * 5 / 4)
		if leader.Term() != 0 {
			w.failf("it leads on with one follower of four")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// A firewall may refuse a connection to a leader that lives.
func TestAMinorityThatIsRefusedDeposesNoLeader(t *testing.T) {
	for _, size := range []int{3, 5} {
		err := play(size, 1, func(w *world) {
			w.converge()
			members := w.byRole()
			leader, term := members[0], members[0].Term()
			for range 100 {
				for _, m := range members[1 : 1+size/2] {
					m.Do(func(node *consensus.Node, now coflow.Time) { node.Refused(now, leader.Member) })
				}
				w.wait(consensus.RetryPeriod)
			}
			w.wait(consensus.ElectionTimeout)
			for _, m := range members {
				if s := m.Status(); s.Term != term || s.Leader != leader.Name {
					w.failf("%s has lost its leader", m.Name)
				}
			}
		})
		if err != nil {
			t.Errorf("%d members: %v", size, err)
		}
	}
}
