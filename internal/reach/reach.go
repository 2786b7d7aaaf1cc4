// Package reach decides when a leader should hand over because another member can hear more agents.
//
// Raft keeps a leader that a majority of the members can hear, even if no agent can. So every agent says something to
// every member each Beat, each member counts the hosts that it has heard within Window, and the leader compares the
// counts each Period. It hands over only to a member that hears clearly more hosts. While the network stays as it is,
// each hand-over therefore raises the leader's count, and none can follow if the agents are simply gone.
package reach

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// Beat is the longest that an agent is silent towards a member.
	Beat = time.Second
	// Window is how lately a member must have heard a host to count it.
	Window = Beat * 3 / 2
	// Period is how often the leader compares the counts.
	Period = 500 * time.Millisecond

	// patience outlasts the second by which returning agents may reach one member before another.
	patience = 1500 * time.Millisecond
	// margin is the part of a rival's hosts that the leader may miss. Those are at the floor, which costs less than a
	// failover does the others.
	margin = 0.1
)

// A Count is how many hosts a member has heard within Window.
type Count struct {
	Member string
	Hosts  int
}

// A Judge is one leader's memory of the counts. The zero value is ready for a new term.
type Judge struct {
	aheadSince map[string]coflow.Time // the members that were ahead in every round since then
}

// Weigh takes a round of counts: the leader's own, and those of the members that answered and are fit to lead. It
// returns the member to hand over to, or "" for none.
func (j *Judge) Weigh(now coflow.Time, own int, others []Count) (heir string) {
	ahead, most := map[string]coflow.Time{}, 0
	for _, other := range others {
		if float64(own) >= (1-margin)*float64(other.Hosts) {
			continue
		}
		since, wasAhead := j.aheadSince[other.Member]
		if !wasAhead {
			since = now
		}
		ahead[other.Member] = since
		if now-since >= patience && other.Hosts > most {
			heir, most = other.Member, other.Hosts
		}
	}
	j.aheadSince = ahead
	return heir
}
