// Package reach decides when a leader should hand over because another member can hear more agents.
//
// Raft keeps a leader that a majority of the members can hear, even if no agent can. So every agent says something to
// every member each KeepAlive, each member counts the hosts that it has heard within Window, and the leader compares the
// counts each Period. It hands over only to a member that hears clearly more hosts. While the network stays as it is,
// each hand-over therefore raises the leader's count, and none can follow if the agents are simply gone.
package reach

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// KeepAlive is the longest that an agent is silent towards a member.
	KeepAlive = time.Second
	// Window is how lately a member must have heard a host to count it.
	Window = KeepAlive * 3 / 2
	// Period is how often the leader compares the counts.
	Period = 500 * time.Millisecond

	// minAheadFor is how long another member must hear more hosts. Returning agents may reach one member a second before
	// another.
	minAheadFor = 1500 * time.Millisecond
	// margin is the part of another member's hosts that the leader may fail to hear. Those hosts are at the floor,
	// which costs less than a failover costs all the others.
	margin = 0.1
)

// A Count is how many hosts a member has heard within Window.
type Count struct {
	Member string
	Hosts  int
}

// A Tracker is one leader's memory of the counts. The zero value is ready for a new term.
type Tracker struct {
	aheadSince map[string]coflow.Time // the members that were ahead in every round since then
}

// ClearlyFewer reports whether one count of hosts is below another by more than the margin.
func ClearlyFewer(hosts, than int) bool { return float64(hosts) < (1-margin)*float64(than) }

// Due returns the time of the next round: after Period, or when a member will have been ahead for long enough.
func (j *Tracker) Due(now coflow.Time) coflow.Time {
	due := now + Period
	for _, since := range j.aheadSince {
		due = min(due, since+minAheadFor)
	}
	return due
}

// Successor takes a round of counts: the leader's own, and those of the members that answered and are fit to lead. It
// returns the member to hand over to, or "" for none.
func (j *Tracker) Successor(now coflow.Time, own int, others []Count) (successor string) {
	ahead := map[string]coflow.Time{}
	most := 0
	for _, other := range others {
		if !ClearlyFewer(own, other.Hosts) {
			continue
		}
		since, wasAhead := j.aheadSince[other.Member]
		if !wasAhead {
			since = now
		}
		ahead[other.Member] = since
		if now-since >= minAheadFor && other.Hosts > most {
			successor = other.Member
			most = other.Hosts
		}
	}
	j.aheadSince = ahead
	return successor
}
