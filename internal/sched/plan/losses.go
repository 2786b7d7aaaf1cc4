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

// maxTallies bounds the tallies of one coflow, and also the exits' words on them.
const maxTallies = 1 << 16

// tallies holds what is known of one coflow's connections.
type tallies struct {
	all     []*knownTally // sorted
	unsaved []*knownTally
	lost    *knownTally // the first that was seen to have a loss
	// finished is how many of a tally's tunnels each exit has finished. Exits repeat that to a new leader.
	finished map[witnessOf]uint64
	// accounts says which ends have given each account of a binding. Hosts repeat those too.
	accounts map[witnessOf]wire.Ends
}

type knownTally struct {
	coflow.Tally
	learnedAt coflow.Time // Its agent had started by this time.
	finished  uint64      // by all exits together
	unmatched int         // how many of its entrance's accounts no exit has given
	openAt    coflow.Time // about when those last waited for the coflow's flows to end
	unsaved   bool
}

// mayHaveBegunMore reports whether a tunnel may be open that was last heard of before its client had connected.
func (t *knownTally) mayHaveBegunMore() bool {
	return t.Kernel == 0 && t.Opened > max(t.Begun, t.Unused+t.finished)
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
	if heard.Ends != 0 {
		c.tallies.applyAccount(t, heard)
	} else if key := (witnessOf{t, heard.Witness}); heard.Finished > c.tallies.finished[key] && len(c.tallies.finished) < maxTallies {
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

// applyAccount counts a binding as finished once both of its ends have given the same account.
func (ts *tallies) applyAccount(t *knownTally, heard wire.CoflowTally) {
	const both = wire.Entrance | wire.Exit
	key := witnessOf{t, heard.Witness}
	before := ts.accounts[key]
	after := before | heard.Ends&both
	if after == before || before == 0 && len(ts.accounts) >= maxTallies {
		return
	}
	if ts.accounts == nil {
		ts.accounts = map[witnessOf]wire.Ends{}
	}
	ts.accounts[key] = after
	if before == wire.Entrance {
		t.unmatched--
	}
	switch after {
	case wire.Entrance:
		t.unmatched++
	case both:
		t.finished++
	}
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
	c.marks.tallied = addBytes(c.marks.tallied, to.Bytes-t.Bytes)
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

// unsettled returns a tally that shows a connection or a port as open, or nil.
func (ts *tallies) unsettled() *knownTally {
	if i := slices.IndexFunc(ts.all, func(t *knownTally) bool { return !t.Settled() }); i >= 0 {
		return ts.all[i]
	}
	return nil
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
	return c.seal != nil && !c.seal.AcceptBroken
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
		h := p.hosts[t.Host]
		if t.Settled() && (h != nil || !t.mayHaveBegunMore() || c.isExcused(t.Host)) { // A removed host will never tell more.
			continue
		}
		switch {
		case h == nil:
			c.failForLoss(fmt.Sprintf("%s was removed from the cluster with a connection open, so bytes may be lost", p.name(t.Host)))
		case h.incarnation == t.Incarnation || !h.synced || h.freshAt <= t.learnedAt: // Its agent lives, or may.
			awaited = t
		case t.Kernel != 0 && t.Kernel == h.kernel: // The successor has inherited the connections, and counts them itself.
			settled := t.Tally
			settled.Over = settled.Begun
			c.setTally(t, settled)
		case !c.failsOnLoss():
		case t.unmatched > 0 && c.open > 0: // An exit gives its account only when its flows have ended.
			awaited, t.openAt = t, h.heardAt
		case h.freshAt <= max(t.learnedAt, h.sessionAt, t.openAt)+ackGracePeriod: // Exits may yet vouch for the connections.
			awaited = t
		case t.Kernel != 0:
			c.failForLoss(fmt.Sprintf("%s lost track of an open connection in place, as after a reboot, so bytes may be lost", p.name(t.Host)))
		default:
			c.failForLoss(fmt.Sprintf("the agent of %s died with a tunnel or its port open, so bytes may be lost", p.name(t.Host)))
		}
	}
	return awaited
}

// awaitedWord returns a host whose connections may have lost bytes, and whose caller has yet to accept that, as the one who
// sealed has for its own. That caller will seal in its turn, or cancel the coflow.
func (c *activeCoflow) awaitedWord() (id coflow.Host, awaited bool) {
	if c.seal == nil {
		return 0, false
	}
	for _, id := range c.seal.Unspoken {
		if slices.ContainsFunc(c.tallies.all, func(t *knownTally) bool { return t.Host == id && (t.Loss != "" || !t.Settled()) }) ||
			slices.ContainsFunc(c.unexcused, func(asked awaitedHost) bool { return asked.host == id && c.hasForgotten(asked) }) {
			return id, true
		}
	}
	return 0, false
}

// hasForgotten reports whether a host that the seal has asked may have had a connection of the coflow which is on no record.
// A program can write to a port, and leave, before any other machine hears of that. So no other host's word can make up for it.
func (c *activeCoflow) hasForgotten(asked awaitedHost) bool {
	p := c.shard.planner
	h := p.hosts[asked.host]
	matters := c.failsOnLoss() || slices.Contains(c.seal.Unspoken, asked.host)
	if h == nil {
		return matters && !asked.presumed
	}
	return matters && p.hasReported(asked) && (c.revived || !h.recordsCover(c))
}

// missesVanishedHost reports whether a seal that names no hosts may lack the answer of one that nobody has vouched for.
func (c *activeCoflow) missesVanishedHost() bool {
	p := c.shard.planner
	vanished := func(asked awaitedHost) bool {
		return asked.presumed && p.hosts[asked.host] == nil && slices.ContainsFunc(p.vanished, func(v Vanished) bool { return v.Host == asked.host })
	}
	return c.sealedTooLate || len(p.vanished) > 0 && slices.ContainsFunc(c.unexcused, vanished)
}

// failIfForgotten fails the coflow if a host that may have been its entrance has a record that is younger than the coflow.
func (c *activeCoflow) failIfForgotten() {
	if c.missesVanishedHost() {
		c.failForLoss("a silent host has been removed or replaced since it was registered, and might have had a tunnel (a seal that names its hosts depends on no others)")
		return
	}
	i := slices.IndexFunc(c.unexcused, c.hasForgotten)
	if i < 0 || c.awaitsAge() || c.giveUpIfRemoved(c.unexcused[i].host) {
		return
	}
	if c.revived {
		c.failForLoss("the cluster has been restored or recovered since it was registered, so a broken connection may be on no record")
		return
	}
	what := c.shard.planner.name(c.unexcused[i].host) + " has lost its record of connections, as after a reboot, so bytes may be lost"
	if c.unexcused[i].presumed {
		what += " (a seal that names its hosts depends on no others)"
	}
	c.failForLoss(what)
}

// records say how far back a host's ledger goes. No two machines' clocks agree, so a leader can compare that with a first
// ticket only if it has the time of that on its own. For later leaders it tells the agent and the log an ID, since IDs are given out in order.
type records struct {
	begin coflow.Time
	from  coflow.ID // The ledger is older than this coflow and all with higher IDs. It is 0 if none is known.
}

func (r records) cover(c *activeCoflow) bool {
	return r.from != 0 && c.ticket.Coflow >= r.from || c.dated && c.ticketedAt >= r.begin
}

// wholeRecords cover every coflow.
var wholeRecords = records{from: 1}

// worse returns records that cover only what both do.
func (r records) worse(other records) records {
	if r.from == 0 || other.from == 0 {
		return records{begin: max(r.begin, other.begin)}
	}
	return records{max(r.begin, other.begin), max(r.from, other.from)}
}

func (r *records) coverFrom(id coflow.ID) {
	if id != 0 && (r.from == 0 || id < r.from) {
		r.from = id
	}
}

// begunBy returns a time by which the host's ledger had begun, if it has such an age. None is older than the last answer of
// the ledger before it. If it seems so, this machine's clock has stood still, and the age proves nothing.
func (h *host) begunBy(now coflow.Time, age time.Duration) coflow.Time {
	if h.ledgerAfter != 0 && now-age < h.ledgerAfter {
		return now
	}
	return now - age + Drift(age)
}

// Drift is the most by which two monotonic clocks come apart in some time. Linux corrects each by at most 500 ppm.
func Drift(d time.Duration) time.Duration { return d / 1000 }

// noteRecords takes in what a report says of the host's ledger. A delay makes that seem younger, so the oldest word counts.
func (s *hostShard) noteRecords(now coflow.Time, h *host, r *wire.Report) {
	p := s.planner
	if h.session == 0 || r.Incarnation != h.incarnation {
		h.retireSpared()
		h.formerRecords = h.formerRecords.worse(h.records) // A dead agent's report may come late, and must not undo its successor's.
		h.records = records{begin: coflow.Never}
		if r.Ledger != h.ledger {
			h.ledgerAfter = h.freshAt
		}
		h.ledger, h.kept = r.Ledger, records{}
		if saved := p.datings[h.id]; saved.Ledger == r.Ledger {
			h.kept.from = saved.From
		}
	}
	h.records.begin = min(h.records.begin, h.begunBy(now, r.RecordsAge))
	h.kept.coverFrom(r.RecordsFrom)
	h.records.coverFrom(h.kept.from)
	h.noteSpared(now, r.Spared)
	// A blank agent takes no connection until it has had a lease. So a host that has had neither a lease nor another kind of agent has had none.
	h.hasPast = h.hasPast || !r.Blank
	isNew := h.unheard && !h.hasPast
	switch {
	case isNew || r.RecordsAge == 0:
		h.records.coverFrom(1)
	case h.records.begin <= p.startedAt:
		h.records.coverFrom(p.config.FirstID)
	}
	if h.records.from == 0 && !h.awaitsID {
		h.awaitsID = true
		s.awaitingID = append(s.awaitingID, h)
		for _, c := range p.active {
			if c.inOrder && c.orderedAt >= h.records.begin {
				h.records.coverFrom(c.ticket.Coflow)
			}
		}
	}
}

// dateRecords follows the admission of a coflow, and tells the hosts that lack an ID if their ledgers are older than it.
// Nothing less than the commit of a later proposal shows that this leader was still the one to give out IDs after a ledger began.
func (p *Planner) dateRecords(now coflow.Time, c *activeCoflow) {
	c.inOrder = c.dated && c.ticket.Coflow > p.highestID // One that has queued may have been overtaken.
	p.highestID = max(p.highestID, c.ticket.Coflow)
	if !c.inOrder {
		return
	}
	for _, s := range p.hostShards {
		s.awaitingID = slices.DeleteFunc(s.awaitingID, func(h *host) bool {
			if h.records.begin > c.orderedAt {
				return false
			}
			h.awaitsID = false
			h.records.coverFrom(c.ticket.Coflow)
			if h.inContact {
				s.scheduleLease(now, h, atOnce)
			}
			return true
		})
	}
}
