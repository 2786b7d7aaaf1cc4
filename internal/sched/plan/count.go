package plan

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A coflow's attained service is the sum of one count for each incarnation of each receiving agent. Whatever is heard
// of a count, from the agent itself, from a checkpoint or from a host that relays it, is a lower bound. The planner
// keeps the highest, so news may come late, twice or in any order. Package host explains how counts are relayed.

// maxSentTails bounds the senders' figures that one coflow keeps. At the bound it forgets them, but not the counts
// that they have raised.
const maxSentTails = 1 << 14

// applyRelayedCount takes in what one host knows of another incarnation's count.
func (c *activeCoflow) applyRelayedCount(count wire.RelayedCount) {
	if c.shard.planner.hosts[count.Host] == nil {
		return
	}
	c.raiseCount(Count{count.Host, count.Incarnation, max(count.Bytes, count.Base+c.sentTails.add(count))})
	if c.service >= c.rescoreAtService {
		c.scoreSoon()
	}
}

// raiseCount takes a lower bound of one incarnation's count.
func (c *activeCoflow) raiseCount(count Count) {
	known := c.settled.count(count.Host, count.Incarnation)
	if hc := c.hosts.find(count.Host); hc != nil && hc.session != 0 && hc.counted.Incarnation == count.Incarnation {
		known = hc.counted.Bytes
		hc.counted.Bytes = max(known, count.Bytes) // The incarnation's own reports must not add these bytes again.
	}
	if count.Bytes > known {
		c.service += count.Bytes - known
		c.keepCount(count)
		c.unsaved = true
	}
}

// keepCount remembers a count apart from any host's present state, and puts it into the next checkpoint.
func (c *activeCoflow) keepCount(count Count) {
	c.settled.Merge(Progress{Counts: []Count{count}})
	c.newCounts = append(c.newCounts, count)
}

// sentTails adds up what senders have sent to an incarnation since its count stood at a base. Only the sums go into
// checkpoints, as counts. Senders repeat their figures to a new leader.
type sentTails struct {
	bySender map[senderTail]coflow.Bytes
	sums     map[countBase]coflow.Bytes
}

// A countBase names a moment in the life of a receiving incarnation.
type countBase struct {
	host        coflow.Host
	incarnation uint64
	bytes       coflow.Bytes
}

type senderTail struct {
	base   countBase
	sender uint64 // its incarnation
}

// add notes one sender's figure, and returns the sum of all senders' for the same base.
func (t *sentTails) add(count wire.RelayedCount) coflow.Bytes {
	base := countBase{count.Host, count.Incarnation, count.Base}
	key := senderTail{base, count.Sender}
	if count.Sent <= t.bySender[key] {
		return t.sums[base]
	}
	if t.bySender == nil || len(t.bySender) >= maxSentTails {
		*t = sentTails{map[senderTail]coflow.Bytes{}, map[countBase]coflow.Bytes{}}
	}
	t.sums[base] += count.Sent - t.bySender[key]
	t.bySender[key] = count.Sent
	return t.sums[base]
}
