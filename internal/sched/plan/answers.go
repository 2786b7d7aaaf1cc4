package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// This file gathers what verdict.Decide needs. A connection opens without a coordinator, so each host that may have had one
// must answer the seal: with a report that was made after it, and shows nothing of the coflow open.

// An inquiry is what a leader has asked and learned about one coflow's connections.
type inquiry struct {
	evidence  verdict.Evidence
	questions []question    // those without an answer
	unfenced  []coflow.Host // See fenceAskedHosts.
	reported  int           // The hosts of so many of the first questions have been seen to report.
	listed    bool          // The coflow is in its shard's inquiring.
	due       bool          // News has come that may end the coflow at once.
	tallied   bool          // A host has told this leader of its connections.
	sealedAt  coflow.Time
	turnover  Turnover // See Admission.
	revived   bool     // See Admission.

	assumesAnyHost bool // See Admission.
}

// A question waits for a host's answer.
type question struct {
	host  coflow.Host
	role  role
	since coflow.Time // Only a report that was made after this time counts.
}

// A role says why a host is asked.
type role uint8

const (
	entrance  role = iota // The seal names it, or it has told of connections.
	bystander             // The seal names no hosts.
	farEnd                // It had flows open when its session ended. Their entrances answer for them, so any agent's report will do.
)

// askHosts follows the seal. One of flows alone resets connections, and asks only the hosts that may have taken some.
func (c *activeCoflow) askHosts(now coflow.Time) {
	c.sealedAt = now
	for r := range c.evidence.All() {
		if !r.Answered {
			c.ask(question{r.Host, entrance, now})
		}
	}
	if c.seal.Tunnels || c.revived {
		c.list()
	}
	asksAll := c.seal.Tunnels && len(c.seal.Hosts) == 0 || !c.seal.Tunnels && c.revived // The lost history may have had entrances.
	for _, id := range c.seal.Hosts {
		if id == coflow.AnyHost {
			asksAll = !c.seal.Received
		} else {
			c.askUnlessKnown(question{id, entrance, now})
		}
	}
	if asksAll {
		c.askBystanders(now)
	}
}

func (c *activeCoflow) askBystanders(now coflow.Time) {
	p := c.shard.planner
	c.shard.polledAt = now + 1 // Prompting all hosts would take two messages each, so only their next heartbeats are answered.
	for _, h := range p.sortedHosts {
		c.askUnlessKnown(question{h.id, bystander, now})
	}
	for _, gone := range p.removals {
		if gone.Number > c.turnover || c.turnover == 0 {
			c.askUnlessKnown(question{gone.Host, bystander, now})
		}
	}
}

func (c *activeCoflow) askUnlessKnown(q question) {
	_, named := slices.BinarySearch(c.seal.Hosts, q.host)
	if _, known := c.evidence.Of(q.host); !known && (q.role == entrance || !named) {
		c.ask(q)
	}
}

func (c *activeCoflow) ask(q question) {
	c.questions = append(c.questions, q)
	c.unfenced = append(c.unfenced, q.host)
	c.list()
}

// list has the next Plan judge a sealed coflow, and later ones watch it until it ends.
func (c *activeCoflow) list() {
	c.due = true
	if !c.listed && c.seal != nil {
		c.listed = true
		c.shard.inquiring = append(c.shard.inquiring, c)
	}
}

// askAgain follows the end of a session in which a host had something open. Forgetting that does not end it.
func (c *activeCoflow) askAgain(now coflow.Time, id coflow.Host) {
	if i := c.questionFor(id); i >= 0 {
		c.questions[i].since = now
	} else {
		c.questions = append(c.questions, question{id, farEnd, now})
	}
	c.due = true
}

func (c *activeCoflow) questionFor(id coflow.Host) int {
	return slices.IndexFunc(c.questions, func(q question) bool { return q.host == id })
}

// applyTally takes what a host says of its connections, which makes it an entrance.
func (c *activeCoflow) applyTally(t hostTally) {
	t.Cause = t.Cause[:min(len(t.Cause), coflow.MaxCause)]
	c.tallied = true
	t.Outcome = min(t.Outcome, coflow.Lost)
	c.turnover = max(c.turnover, Turnover(t.Turnover))
	before, known := c.evidence.Of(t.host)
	c.evidence.Hear(t.host, t.Tally, t.Open)
	after, _ := c.evidence.Of(t.host)
	c.marks.tallied = addBytes(c.marks.tallied, after.Bytes-before.Bytes)
	c.unsaved = c.unsaved || after != before
	if after.Outcome != before.Outcome {
		c.list()
	}
	if c.seal == nil || known && after.Answered == before.Answered {
		return
	}
	if i := c.questionFor(t.host); i >= 0 {
		c.questions[i].role = entrance
	} else {
		c.ask(question{t.host, entrance, c.sealedAt})
	}
}

// noteRefusedMoves lets a bad ticket cast doubt only on its own tenant's coflow.
func (s *coflowShard) noteRefusedMoves(r *wire.Report) {
	for _, move := range r.RefusedMoves {
		if c := s.coflows.find(move.Coflow); c != nil && c.ticket.Tenant == move.Tenant && s.planner.hosts[r.Host] != nil {
			doubt := coflow.Tally{Outcome: coflow.InDoubt, Cause: "its agent refused to move a pooled connection there, since it could not verify the ticket"}
			c.applyTally(hostTally{wire.CoflowTally{Tally: doubt}, r.Host})
		}
	}
}

// maxBetweenPlans bounds the coflows and leases that Inquire may have to look at.
const maxBetweenPlans = 256

// Inquire does a Plan's work for the sealed coflows that have connections, which spares each the wait for two plans. Call it
// after seals and reports. It leaves everything to the next Plan if there is too much to look at.
func (p *Planner) Inquire(now coflow.Time, emit func(*wire.Lease)) {
	inquiries, leases := 0, 0
	for i := range p.hostShards {
		inquiries += len(p.coflowShards[i].inquiring)
		leases += len(p.hostShards[i].due)
	}
	if inquiries == 0 || inquiries+leases > maxBetweenPlans {
		return
	}
	for _, s := range p.coflowShards {
		s.queueSeals()
	}
	p.pursueInquiries(now)
	p.emitLeases(now, emit)
}

// pursueInquiries judges the coflows that have news, or that seem to wait for nothing more. Housekeeping judges the rest.
func (p *Planner) pursueInquiries(now coflow.Time) {
	for _, s := range p.coflowShards {
		s.inquiring = slices.DeleteFunc(s.inquiring, func(c *activeCoflow) bool {
			if c.due {
				c.fenceAskedHosts()
				c.prompt(now)
			}
			for c.reported < len(c.questions) && c.hasReported(c.questions[c.reported]) {
				c.reported++
			}
			if c.due || c.reported == len(c.questions) && c.open == 0 && c.allAcked(now) {
				c.due = false
				c.judge(now, false)
			}
			c.listed = c.ending == nil && !c.ended.Ended()
			return !c.listed
		})
	}
}

// prompt asks hosts to report at once.
func (c *activeCoflow) prompt(now coflow.Time) {
	p := c.shard.planner
	for _, q := range c.questions {
		if h := p.hosts[q.host]; q.role != bystander && h != nil && h.polledAt <= q.since {
			h.polledAt = q.since + 1
			p.hostShardOf(h.id).scheduleLease(max(now, h.polledAt), h, atOnce)
		}
	}
}

// hasReported reports whether the coflow's row for a host is newer than a question, or the host will never report.
func (c *activeCoflow) hasReported(q question) bool {
	h := c.shard.planner.hosts[q.host]
	return h == nil || h.inContact && h.synced && h.freshAt > q.since
}

// takeAnswers closes the questions that have been answered, or never will be.
func (c *activeCoflow) takeAnswers() {
	c.reported = 0
	awaitsRedemption := c.awaitsRedemption()
	c.questions = slices.DeleteFunc(c.questions, func(q question) bool {
		h := c.shard.planner.hosts[q.host]
		hc := c.hosts.find(q.host)
		if pending := !c.hasReported(q) || h != nil && hc != nil && hc.open() > 0; pending && !c.givesUpOn(h) {
			return false
		}
		if awaitsRedemption && q.role == bystander && c.doubtOf(h, q.role).Outcome != coflow.Clean {
			return false
		}
		if q.role != farEnd || h == nil && c.seal.Tunnels {
			c.evidence.Close(q.host, c.doubtOf(h, q.role))
			c.unsaved = true
		}
		return true
	})
}

func namesAnyHost(s *coflow.Seal) bool { return slices.Contains(s.Hosts, coflow.AnyHost) }

// awaitsRedemption reports whether the coflow may yet complete despite a doubtful bystander, which then is not recorded.
func (c *activeCoflow) awaitsRedemption() bool {
	if !c.assumesAnyHost || !namesAnyHost(c.seal) {
		return false
	}
	for r := range c.evidence.All() {
		if r.Outcome != coflow.Clean {
			return false
		}
	}
	return true
}

// revivedPatience is ample for an agent to find a restored cluster.
const revivedPatience = 10 * time.Second

// givesUpOn reports whether a revived coflow of streams ends unverified, and does not wait out its idle time-out for a host.
func (c *activeCoflow) givesUpOn(h *host) bool {
	return c.revived && !c.seal.Tunnels && c.awaitedFlows == 0 && c.shard.planner.plannedAt-h.heardAt >= revivedPatience
}

// doubtOf says why a host's answer may not cover all of the coflow's life. The host is nil if it has been removed.
func (c *activeCoflow) doubtOf(h *host, as role) coflow.Tally {
	doubt := coflow.Tally{Outcome: coflow.InDoubt}
	switch {
	case h == nil:
		doubt.Cause = "it was removed from the cluster before it had answered the seal"
	case h.hasTwoAgents():
		doubt.Cause = "two agents have reported as that host: stop the one that runs from a copy of its directory, and then restart the other"
		return doubt
	case c.revived && (c.seal.Tunnels || as != bystander || h.hadConnections || !h.hasRunSince(c.turnover) || c.givesUpOn(h)):
		doubt.Cause = "the cluster has been restored or recovered since the coflow was registered"
		return doubt
	case h.hasRunSince(c.turnover):
		return coflow.Tally{}
	case c.turnover == 0:
		doubt.Cause = "the log does not show that its agent is older than the coflow's ticket"
		return doubt
	default:
		doubt.Cause = "its agent has started or restarted since the coflow was registered"
	}
	if as == bystander && len(c.seal.Hosts) == 0 {
		doubt.Cause += " (a seal that names its hosts depends on no others)"
	}
	return doubt
}

// takeLastAnswers comes before an agent is replaced or a host removed, so that what it has answered by then stands.
func (p *Planner) takeLastAnswers() {
	for _, s := range p.coflowShards {
		for _, c := range s.inquiring {
			c.takeAnswers()
		}
	}
}

func (p *Planner) hasInquiries() bool {
	return slices.ContainsFunc(p.coflowShards, func(s *coflowShard) bool { return len(s.inquiring) > 0 })
}

func (p *Planner) hasNewAgent(b *Bundle) bool {
	for i, id := range b.hosts {
		if h := p.hosts[id]; h != nil && h.inContact && b.reports[i].Incarnation != h.incarnation {
			return true
		}
	}
	return false
}

// judge ends a sealed coflow, unless it must wait.
func (c *activeCoflow) judge(now coflow.Time, timedOut bool) {
	if c.seal == nil || c.ending != nil || c.ended.Ended() {
		return
	}
	p := c.shard.planner
	facts := verdict.Case{Seal: c.seal, FlowsArrived: c.allAcked(now), TimedOut: timedOut}
	c.assumesAnyHost = c.assumesAnyHost && !timedOut
	if c.listed {
		c.takeAnswers()
		facts.Hosts = c.hostsToJudge(now)
		facts.FlowsArrived = facts.FlowsArrived && !(c.inherited && p.isCatchingUp(now, c.tallied && !slices.ContainsFunc(facts.Hosts, isDoubtful)))
	}
	switch v := verdict.Decide(facts); v.State {
	case coflow.Complete:
		c.end(v.State, "")
	case coflow.Unverified:
		reason := fmt.Sprintf("%s cannot show that its connections were read to their ends: %s", p.name(v.Host), v.Cause)
		c.endAs(Ending{State: v.State, Reason: reason, Unaccepted: v.Unaccepted})
	case coflow.Failed:
		advice := "send its bytes again in a new coflow, or let the seal accept broken connections if the job retries them"
		if c.seal.AcceptBroken {
			advice = "the caller who shares its name there has not accepted that"
		}
		c.end(v.State, fmt.Sprintf("a connection on %s broke before all its bytes were known to be taken (%s); %s", p.name(v.Host), v.Cause, advice))
	}
}

// hostsToJudge lists a host once for its record, and again for each reason to wait for it.
func (c *activeCoflow) hostsToJudge(now coflow.Time) (all []verdict.Host) {
	p := c.shard.planner
	for r := range c.evidence.All() {
		judged := verdict.Host{ID: r.Host, Outcome: r.Outcome, Cause: r.Cause}
		if p.hosts[r.Host] == nil {
			judged.Stage = verdict.Removed
		}
		all = append(all, judged)
	}
	await := func(id coflow.Host) {
		switch h := p.hosts[id]; {
		case h == nil:
		case now-h.heardAt < MaxSilence:
			all = append(all, verdict.Host{ID: id, Stage: verdict.Pending})
		default:
			all = append(all, verdict.Host{ID: id, Stage: verdict.Silent})
		}
	}
	for _, q := range c.questions {
		if p.hosts[q.host] == nil { // See awaitsRedemption.
			all = append(all, verdict.Host{ID: q.host, Stage: verdict.Pending})
		} else if c.seal.Tunnels || q.role != farEnd {
			await(q.host)
		}
	}
	for hc := range c.hosts.all {
		if c.seal.Tunnels && hc.open() > 0 {
			await(hc.id)
		}
	}
	return all
}

func isDoubtful(h verdict.Host) bool { return h.Stage != verdict.Answered || h.Outcome != coflow.Clean }

// isCatchingUp reports whether a new leader may still lack a living host's first report. A seal need not name a tunnel's
// exit, and only the last leader knew which exits had flows open. But a clean entrance has answered for its exits, and then
// the wait is only for as long as hosts keep finding this leader, one of which the seal may have left out.
func (p *Planner) isCatchingUp(now coflow.Time, isClean bool) bool {
	if isClean && !p.HostsKeepComing(now) {
		return false
	}
	return now < p.startedAt+ackGracePeriod && slices.ContainsFunc(p.sortedHosts, func(h *host) bool { return !h.synced })
}

// HostsKeepComing reports whether some host's first report has been taken within a heartbeat.
func (p *Planner) HostsKeepComing(now coflow.Time) bool {
	return slices.ContainsFunc(p.hostShards, func(s *hostShard) bool { return now < s.sessionAt+wire.Heartbeat })
}

// missingEvidence says what an abandoned coflow was waiting for, as the end of a sentence.
func (c *activeCoflow) missingEvidence() string {
	silent := slices.IndexFunc(c.questions, func(q question) bool { return q.role != bystander && !c.hasReported(q) })
	switch {
	case silent >= 0:
		return fmt.Sprintf("; %s took part, and has been silent", c.shard.planner.name(c.questions[silent].host))
	case c.seal == nil:
		return "; it was never sealed"
	case c.awaitedFlows > 0:
		return fmt.Sprintf("; %d of the flows in its seal did not arrive", c.awaitedFlows)
	case !c.hasNamedAttempts():
		return fmt.Sprintf("; attempt %d of flow %d, which its seal names, did not arrive", c.awaitedAttempts[0].Number, c.awaitedAttempts[0].Flow)
	case c.retries.running > 0:
		return fmt.Sprintf("; readers still wait for %d retries", c.retries.running)
	case len(c.questions) > 0:
		return fmt.Sprintf("; a connection on %s has not been seen to end", c.shard.planner.name(c.questions[0].host))
	}
	return ""
}

func (p *Planner) name(id coflow.Host) string {
	if name, known := p.names[id]; known {
		return "host " + name
	}
	return fmt.Sprint("host ", id)
}
