package plan

// This file gathers what verdict.Decide needs to end a sealed coflow, and words the reason.
//
// A connection opens without a coordinator, so the leader knows of it only what hosts report unasked: whether any is open, and
// the worst that has befallen one. It asks no host anything. What it has heard of a break stays, also in checkpoints. What it
// has heard of open connections lasts only for the host's session. silence.go says which hosts may know more than they have told.
//
// A seal that needs none of this ends its coflow in the registry, and the planner sees only that end.
// All of this runs in a coflow shard's turn, or on the planner's own thread.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

const (
	// stillAfter is how long an open connection must rest before its hosts' finding that all is read can be trusted to be their last.
	stillAfter = 5 * time.Second
	// reviewPeriod is how often the sealed coflows of connections are judged without news.
	reviewPeriod = 50 * time.Millisecond
)

// connections is what a leader knows of one coflow's.
type connections struct {
	evidence verdict.Evidence
	openOn   map[*host]uint32 // the hosts that have one open, each with the session in which it has said so
	// witnesses may have had connections or flows that their rows do not show. They are sorted, and the list is never changed in place.
	witnesses []coflow.Host
	// belier has had unread bytes well after the job's word, or is nil. lostSight says that a host has since lost track of what it had open.
	belier    *host
	lostSight bool
	sealedAt  coflow.Time
	openAt    coflow.Time // when one was last found open, since the seal
	hasNews   bool        // The coflow is in its shard's toJudge.
}

// A hostTally is a tally, and who has reported it.
type hostTally struct {
	wire.CoflowTally
	from sender
}

func (c *activeCoflow) applyTally(t hostTally) {
	t.Cause = t.Cause[:min(len(t.Cause), coflow.MaxCause)]
	t.Outcome = min(t.Outcome, coflow.Lost)
	before, after := c.evidence.Hear(verdict.Record{Host: t.from.hostID, Tally: t.Tally})
	c.marks.tallied = addBytes(c.marks.tallied, after.Bytes-before.Bytes)
	c.unsaved = c.unsaved || after != before
	if after.Outcome != before.Outcome {
		c.saveUrgently()
	}
	if t.Open && t.from.session == t.from.host.session {
		if c.openOn == nil {
			c.openOn = map[*host]uint32{}
		}
		c.openOn[t.from.host] = t.from.session
	} else {
		delete(c.openOn, t.from.host)
	}
	c.judgeAfterTurn()
}

// forgetLostConnections follows the end of some hosts' sessions.
func (c *activeCoflow) forgetLostConnections() {
	for h, session := range c.openOn {
		if session != h.session {
			c.loseSightOf(h)
			delete(c.openOn, h)
		}
	}
}

// mayBeOpen reports whether a connection or a flow is open on some host. A new leader cannot tell before it has heard the live ones.
func (c *activeCoflow) mayBeOpen(now coflow.Time) bool {
	p := c.shard.planner
	return len(c.openOn) > 0 || c.openFlows > 0 || c.inherited && now < p.startedAt+MaxSilence && !p.HasHeardAll()
}

// isDrained reports whether the coflow rests, and each host that has something open has seen its programs read all that came.
func (c *activeCoflow) isDrained(now coflow.Time) bool {
	if now-max(c.activeAt, c.sealedAt) < stillAfter || c.moving != [2]int{} {
		return false
	}
	for hc := range c.hosts.all {
		if _, connected := c.openOn[hc.host]; (connected || hc.open() > 0) && hc.rest != wire.Drained {
			return false
		}
	}
	return true
}

// isBelied reports whether a host has shown the job's word to be false, and nobody can tell any more whether its bytes were read later.
func (c *activeCoflow) isBelied(now coflow.Time) bool {
	if c.belier == nil && c.seal.HasWord() && now-c.sealedAt >= MaxSilence {
		for hc := range c.hosts.all {
			if hc.rest == wire.Unread && hc.open() > 0 && !c.shard.planner.isSilent(now, hc.host) {
				c.belier, c.lostSight = hc.host, false
			}
		}
	}
	return c.belier != nil && (c.lostSight || c.evidence.Worst().Outcome != coflow.Clean)
}

// mayHaveLostAcks reports whether a lost disk, a removal or a restore may have destroyed acknowledgements, and all hosts have since
// had their say: none has a flow open, or has seen one fail.
func (c *activeCoflow) mayHaveLostAcks(now coflow.Time) bool {
	p := c.shard.planner
	return c.openFlows == 0 && c.evidence.Worst().Outcome == coflow.Clean && len(p.hidden) == 0 && c.isReported(now) &&
		(c.revived || p.lastLossOfRecords() > c.turnover)
}

// IsSettled reports whether no connection of a coflow is open, has broken, or may have on a silent host. The job's word may then end it.
func (p *Planner) IsSettled(now coflow.Time, id coflow.ID) bool {
	if c := p.activeCoflow(id); c != nil {
		return c.ending == nil && c.belier == nil && !c.mayBeOpen(now) && c.evidence.Worst().Outcome != coflow.Lost && len(c.silentWitnesses(now)) == 0
	}
	early := p.coflowShardOf(id).early[id] // Its provisional ticket may be in use, on any host.
	return len(p.hidden) == 0 && (early == nil || early.isSettled())
}

func (e *earlyReports) isSettled() bool {
	latest := map[coflow.Host]bool{}
	for _, t := range e.tallies {
		if t.Outcome >= coflow.Lost {
			return false
		}
		latest[t.from.hostID] = t.Open
	}
	for id, r := range e.rows {
		latest[id] = latest[id] || openFlows(&r.reported.Ports) > 0
	}
	return !e.overflow && !slices.Contains(slices.Collect(maps.Values(latest)), true)
}

// judgeNews leaves a coflow of connections until the end of the turn.
func (c *activeCoflow) judgeNews(now coflow.Time) {
	if c.seal != nil && !c.seal.Tunnels {
		c.judge(now, false)
	} else {
		c.judgeAfterTurn()
	}
}

// judgeAfterTurn lets a row that shows a connection's end be followed by the same report's tally, which says whether it broke.
func (c *activeCoflow) judgeAfterTurn() {
	if c.seal != nil && !c.hasNews {
		c.hasNews = true
		c.shard.toJudge = append(c.shard.toJudge, c)
	}
}

func (s *coflowShard) finishTurn(now coflow.Time) {
	for _, c := range s.toJudge {
		c.hasNews = false
		c.judge(now, false)
	}
	s.toJudge = emptied(s.toJudge)
}

// reviewConnections judges the sealed coflows that may be waiting only for time to pass, or for hosts' regular reports.
func (p *Planner) reviewConnections(now coflow.Time) {
	p.nextReview = now + reviewPeriod
	if !slices.ContainsFunc(p.coflowShards, func(s *coflowShard) bool { return len(s.toReview) > 0 }) {
		return
	}
	p.liveHeardSince = now
	for _, h := range p.sortedHosts {
		switch {
		case now-h.heardAt >= MaxSilence:
		case h.synced:
			p.liveHeardSince = min(p.liveHeardSince, h.heardAt)
		default:
			p.liveHeardSince = 0
		}
	}
	for _, s := range p.coflowShards {
		s.toReview = slices.DeleteFunc(s.toReview, func(c *activeCoflow) bool {
			c.judge(now, false)
			return c.ending != nil || c.ended.Ended()
		})
	}
}

// judge ends a sealed coflow, unless it must wait.
func (c *activeCoflow) judge(now coflow.Time, timedOut bool) {
	if c.seal == nil || c.ending != nil || c.ended.Ended() {
		return
	}
	facts := verdict.Case{Seal: c.seal, FlowsArrived: c.allAcked(now), Broken: c.evidence.Worst().Outcome == coflow.Lost, TimedOut: timedOut}
	var silent []coflow.Host
	if c.seal.Tunnels {
		facts.Open = c.mayBeOpen(now)
		if facts.Open {
			c.openAt, facts.Drained = now, c.isDrained(now)
		}
		silent = c.silentWitnesses(now)
		facts.Unheard, facts.Overdue = len(silent) > 0, now-max(c.activeAt, c.sealedAt) >= witnessPatience
		facts.Reported, facts.Belied = c.isReported(now), c.isBelied(now)
	} else if !facts.FlowsArrived && c.seal.HasWord() {
		facts.AcksLost = c.mayHaveLostAcks(now)
	}
	switch state := verdict.Decide(facts); state {
	case coflow.Complete:
		c.end(state, "")
	case coflow.Unverified:
		c.endAs(Ending{
			State: state, Reason: c.whyUnverified(silent), Unaccepted: c.seal.Partial,
			Unheard: facts.Unheard || facts.Belied, Wordless: !c.seal.HasWord(),
		})
	case coflow.Failed:
		c.end(state, c.whyFailed())
	}
}

// isReported leaves out the reports of the first heartbeat, which may have been on their way. One host whose reports keep
// getting lost holds no coflow up for longer than stillAfter.
func (c *activeCoflow) isReported(now coflow.Time) bool {
	since := max(c.sealedAt, c.openAt)
	return c.shard.planner.liveHeardSince > since+wire.Heartbeat || now-since >= stillAfter
}

func (c *activeCoflow) whyUnverified(silent []coflow.Host) string {
	if c.seal.HasWord() && len(silent) == 0 {
		return fmt.Sprintf("%s %s; send them again in a new coflow", c.shard.planner.name(c.belier.id), verdict.Belied)
	} else if c.seal.HasWord() {
		return fmt.Sprintf("%s %s; a job that has checked its receivers can seal with `accept_broken` too", c.shard.planner.nameAll(silent), verdict.Silence)
	}
	reason := verdict.NoWord + ": seal with `received` once they have"
	switch {
	case c.seal.Partial:
		reason += "; each caller that shares its name must, and one has not sealed"
	case c.revived:
		reason += "; after a restore, only a seal that names no caller can"
	}
	if worst := c.evidence.Worst(); worst.Outcome != coflow.Clean {
		reason += fmt.Sprintf("; %s %s: %s", c.shard.planner.name(worst.Host), verdict.Doubt, worst.Cause)
	}
	return reason
}

func (c *activeCoflow) whyFailed() string {
	advice := "send its bytes again in a new coflow, or let the seal accept broken connections if the job retries them"
	if c.seal.AcceptBroken {
		advice = "a caller that shares its name has not accepted that"
	}
	worst := c.evidence.Worst()
	return fmt.Sprintf("a connection on %s %s (%s); %s", c.shard.planner.name(worst.Host), verdict.Break, worst.Cause, advice)
}

// whyAbandoned says what an abandoned coflow was waiting for, as the end of a sentence.
func (c *activeCoflow) whyAbandoned(now coflow.Time) string {
	p := c.shard.planner
	switch lost, worst := c.lostHosts(now), c.evidence.Worst(); {
	case len(lost) > 0:
		return fmt.Sprintf("; %s took part, and has been silent", p.nameAll(lost))
	case c.seal == nil:
		return "; it was never sealed"
	case c.awaitedFlows > 0 && worst.Outcome != coflow.Clean && !c.seal.Tunnels:
		return fmt.Sprintf("; %d of the flows in its seal did not arrive; on %s, %s", c.awaitedFlows, p.name(worst.Host), worst.Cause)
	case c.awaitedFlows > 0:
		return fmt.Sprintf("; %d of the flows in its seal did not arrive", c.awaitedFlows)
	case !c.hasNamedAttempts():
		return fmt.Sprintf("; attempt %d of flow %d, which its seal names, did not arrive", c.awaitedAttempts[0].Number, c.awaitedAttempts[0].Flow)
	case c.retries.running > 0:
		return fmt.Sprintf("; readers still wait for %d retries", c.retries.running)
	}
	why := ""
	for hc := range c.hosts.all {
		switch _, connected := c.openOn[hc.host]; {
		case !connected && openFlows(&hc.ports) == 0:
		case hc.rest != wire.Drained:
			return fmt.Sprintf("; a connection on %s has not been seen to end, and may hold unread bytes", p.name(hc.id))
		case why == "":
			why = fmt.Sprintf("; a connection on %s has not been seen to end", p.name(hc.id))
		}
	}
	return why
}

func (p *Planner) name(id coflow.Host) string {
	if name, known := p.names[id]; known {
		return "host " + name
	}
	return fmt.Sprint("host ", id)
}

// nameAll names the first few of some hosts.
func (p *Planner) nameAll(hosts []coflow.Host) string {
	const most = 4
	var names []string
	for _, id := range hosts[:min(len(hosts), most)] {
		names = append(names, p.name(id))
	}
	if len(hosts) > most {
		names = append(names, fmt.Sprintf("%d more", len(hosts)-most))
	}
	if len(names) > 1 {
		return "each of " + strings.Join(names, ", ")
	}
	return strings.Join(names, "")
}
