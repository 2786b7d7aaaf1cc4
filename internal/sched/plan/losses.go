package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A coflow of connections completes only if each agent's tally of them is settled, and none has a loss. Package host
// explains how tallies are kept. Here the leader merges them, and judges those that a dead agent has left unsettled.

const (
	// maxTallies bounds the tallies of one coflow, and also the exits' words on them.
	maxTallies = 1 << 16
	// longSilence is a gap between two agents of a host in which the first may have taken connections that no leader heard of.
	longSilence = 2 * time.Second
	// allCoflows is an age that no coflow reaches.
	allCoflows = 10 * 365 * 24 * time.Hour
)

// tallies holds what is known of one coflow's connections.
type tallies struct {
	all     []*knownTally // sorted
	unsaved []*knownTally
	lost    *knownTally // the first that was seen to have a loss
	// finished is how many of a tally's tunnels each exit has finished. Exits repeat that to a new leader.
	finished map[witnessOf]uint64
}

type knownTally struct {
	coflow.Tally
	learnedAt coflow.Time // Its agent had started by this time.
	finished  uint64      // by all exits together
	unsaved   bool
}

type witnessOf struct {
	tally       *knownTally
	incarnation uint64
}

// mergeTallies takes two sorted lists and changes neither, since snapshots share them.
func mergeTallies(a, b []coflow.Tally) []coflow.Tally {
	if len(b) == 0 {
		return a
	}
	all := slices.Clone(a)
	for _, t := range b {
		if i, found := slices.BinarySearchFunc(all, t, coflow.Tally.Compare); found {
			all[i] = all[i].Merge(t)
		} else {
			all = slices.Insert(all, i, t)
		}
	}
	return all
}

// applyTally takes in a tally from its own agent, from a successor of that, or from an exit.
func (c *activeCoflow) applyTally(now coflow.Time, heard wire.CoflowTally) {
	if len(c.tallies.all) >= maxTallies {
		c.end(coflow.Failed, "the agents of its connections have restarted too often: divide the work among several coflows")
		return
	}
	t := c.tallies.find(now, heard.Tally)
	if key := (witnessOf{t, heard.Witness}); heard.Finished > c.tallies.finished[key] && len(c.tallies.finished) < maxTallies {
		if c.tallies.finished == nil {
			c.tallies.finished = map[witnessOf]uint64{}
		}
		t.finished += heard.Finished - c.tallies.finished[key]
		c.tallies.finished[key] = heard.Finished
	}
	heard.Loss = heard.Loss[:min(len(heard.Loss), coflow.MaxLoss)]
	merged := t.Merge(heard.Tally)
	if merged.Unused+t.finished >= merged.Opened { // Exits vouch for whatever the entrance has not.
		merged.Over = max(merged.Over, merged.Begun)
	}
	c.setTally(t, merged)
}

// find returns what is known of a tally, and adds an empty one if nothing is.
func (ts *tallies) find(now coflow.Time, like coflow.Tally) *knownTally {
	i, found := slices.BinarySearchFunc(ts.all, like, (*knownTally).Compare)
	if !found {
		empty := coflow.Tally{Host: like.Host, Incarnation: like.Incarnation, Kernel: like.Kernel}
		ts.all = slices.Insert(ts.all, i, &knownTally{Tally: empty, learnedAt: now})
	}
	return ts.all[i]
}

func (ts *tallies) set(t *knownTally, to coflow.Tally) {
	t.Tally = to
	if to.Loss != "" && ts.lost == nil {
		ts.lost = t
	}
}

// setTally changes a tally, and puts it into the next checkpoint.
func (c *activeCoflow) setTally(t *knownTally, to coflow.Tally) {
	if to == t.Tally {
		return
	}
	c.tallies.set(t, to)
	c.saveTallySoon(t)
}

func (c *activeCoflow) saveTallySoon(t *knownTally) {
	c.unsaved = true
	if !t.unsaved {
		t.unsaved = true
		c.tallies.unsaved = append(c.tallies.unsaved, t)
	}
}

// save returns the tallies that have changed since the last call.
func (ts *tallies) save() (changed []coflow.Tally) {
	for _, t := range ts.unsaved {
		t.unsaved = false
		changed = append(changed, t.Tally)
	}
	ts.unsaved = nil
	slices.SortFunc(changed, coflow.Tally.Compare)
	return changed
}

func (ts *tallies) restore(now coflow.Time, saved []coflow.Tally) {
	for _, t := range saved {
		ts.set(ts.find(now, t), t)
	}
}

// failsOnLoss reports whether the coflow is sealed so that a broken connection fails it.
func (c *activeCoflow) failsOnLoss() bool {
	return c.seal != nil && c.seal.Tunnels && !c.seal.AcceptBroken
}

func (c *activeCoflow) failForLoss(what string) {
	if c.failsOnLoss() {
		c.end(coflow.Failed, what+"; send its bytes again in a new coflow, or let the seal accept broken connections if the job retries them")
	}
}

// failIfLost fails the coflow if an agent has reported a loss.
func (c *activeCoflow) failIfLost() {
	if t := c.tallies.lost; t != nil {
		c.failForLoss(fmt.Sprintf("a connection on %s broke before all its bytes were known to be taken (%s)", c.shard.planner.name(t.Host), t.Loss))
	}
}

// judgeTallies fails the coflow if an agent has died with a connection open. It returns a tally that the coflow must
// still wait for, or nil.
func (c *activeCoflow) judgeTallies() (awaited *knownTally) {
	p := c.shard.planner
	for _, t := range c.tallies.all {
		if t.Settled() {
			continue
		}
		switch h := p.hosts[t.Host]; {
		case h == nil:
			c.failForLoss(fmt.Sprintf("%s was removed from the cluster with a connection open, so bytes may be lost", p.name(t.Host)))
		case h.incarnation == t.Incarnation || !h.synced || h.freshAt <= t.learnedAt: // Its agent lives, or may.
			awaited = t
		case t.Kernel != 0 && t.Kernel == h.kernel: // The successor has inherited the connections, and counts them itself.
			settled := t.Tally
			settled.Over = settled.Begun
			c.setTally(t, settled)
		case !c.failsOnLoss():
		case h.freshAt <= max(t.learnedAt, h.sessionAt)+ackGracePeriod: // Exits may yet vouch for the connections.
			awaited = t
		case t.Kernel != 0:
			c.failForLoss(fmt.Sprintf("%s lost track of an open connection in place, as after a reboot, so bytes may be lost", p.name(t.Host)))
		default:
			c.failForLoss(fmt.Sprintf("the agent of %s died with a tunnel or its port open, so bytes may be lost", p.name(t.Host)))
		}
	}
	return awaited
}

// judgeForgotten is for a coflow that is about to complete. A host that has lost its disk while no leader heard it may
// have had connections that are in none of its tallies. Their other ends speak for them. So the coflow fails if another
// host has forgotten too, and nobody knows of any connection on a host that the job has said may have some.
// Any host may be such an other end. It returns one that has not reported since the loss, and must be waited for, or nil.
func (c *activeCoflow) judgeForgotten() (awaited *host) {
	p := c.shard.planner
	if !c.failsOnLoss() || !slices.ContainsFunc(p.hostShards[:], func(s *hostShard) bool { return s.forgetting.hides(c) }) {
		return nil
	}
	var forgetful []coflow.Host
	for _, h := range p.sortedHosts {
		if h.forgetting.hides(c) {
			forgetful = append(forgetful, h.id)
		}
	}
	for _, id := range forgetful {
		named := slices.Contains(c.entrances, id)
		// A tally of connections in place does not say which hosts they lead to.
		known := slices.ContainsFunc(c.tallies.all, func(t *knownTally) bool { return !named || t.Host == id || t.Kernel != 0 })
		switch {
		case !named && len(c.entrances) > 0:
		case len(forgetful) > 1 && !known:
			c.failForLoss(fmt.Sprintf("%s lost its disk while no leader heard it, so nobody knows what became of its connections", p.name(id)))
		default:
			lostAt := p.hosts[id].forgetting.until
			if i := slices.IndexFunc(p.sortedHosts, func(h *host) bool { return !h.synced || h.freshAt <= lostAt }); i >= 0 {
				awaited = p.sortedHosts[i]
			}
		}
	}
	return awaited
}

// A forgetting says until when a host's agents may have had connections that are on no record. The zero value is never.
type forgetting struct {
	until      coflow.Time
	happened   bool
	beforeTerm bool // This leader has heard none of those agents. For all it knows, there were none in its term.
}

// hides reports whether the host may have forgotten connections of a coflow.
func (f forgetting) hides(c *activeCoflow) bool {
	return f.happened && c.began < f.until && (c.inherited || !f.beforeTerm)
}

// noteRecords takes in how far back the tallies of a host's new agent go. It comes before the host's heardAt is renewed.
func (s *hostShard) noteRecords(now coflow.Time, h *host, r *wire.Report) {
	began := now - r.RecordsAge
	first := h.session == 0
	if first && h.joined {
		h.forgetting = forgetting{until: now - allCoflows, happened: true}
	} else if r.RecordsAge > 0 && (first || r.Incarnation != h.incarnation && began > h.heardAt+longSilence) {
		h.forgetting = forgetting{until: began, happened: true, beforeTerm: first}
		if !s.forgetting.happened || began > s.forgetting.until {
			s.forgetting = forgetting{until: began, happened: true}
		}
	}
}

// vouchedAge is the RecordsAge for the host's next lease. A host that has just joined, or whose last agent this leader
// heard to the end, has forgotten nothing. Its agent must be told so, since a later leader could not know.
func (h *host) vouchedAge(now coflow.Time) time.Duration {
	if h.forgetting.happened && h.forgetting.until+longSilence < h.recordsBegin {
		return now - h.forgetting.until
	}
	return 0
}
