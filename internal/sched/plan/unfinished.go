package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Until the upgrade to compat.Committed is finished, the log does not have all that can change a verdict. An older agent begins
// retries and takes connections unasked, a newer one did so under an older leader, and older tickets work on any host.
// So a verdict then hears from every host that might know better. See journal/decisions/verdicts-in-an-unfinished-upgrade.md.

// isOlder reports whether the coflow was active before the upgrade was finished. It keeps these rules until it ends.
func (c *activeCoflow) isOlder() bool { return c.reach != asLogged || c.shard.planner.logIsOlder }

// A reach says on which hosts a coflow's tickets open connections, as far as this leader has seen. It only rises.
type reach uint8

const (
	asLogged reach = iota
	unknownReach
	onlyListed
	anywhere
)

// Ticketed follows a registration that began before the upgrade was finished, and says whether its ticket works on any host.
func (p *Planner) Ticketed(now coflow.Time, id coflow.ID, worksAnywhere bool) {
	switch c := p.activeCoflow(id); {
	case c == nil:
	case worksAnywhere:
		c.setReach(now, anywhere)
	case c.reach == unknownReach && !c.inherited:
		c.setReach(now, onlyListed)
	}
}

func (c *activeCoflow) setReach(now coflow.Time, to reach) {
	c.reach = to
	if c.loggedSeal != nil {
		c.takeSeal(now, c.loggedSeal)
	}
}

// withUnloggedEntrances adds any host to a seal, if a ticket may work there.
func (c *activeCoflow) withUnloggedEntrances(s *coflow.Seal) *coflow.Seal {
	if c.reach == asLogged || c.reach == onlyListed || !s.Tunnels || len(s.Hosts) == 0 || namesAnyHost(s) {
		return s
	}
	wider := *s
	wider.Hosts = append(slices.Clone(s.Hosts), coflow.AnyHost)
	return &wider
}

// noteRelease follows the rest of a report.
func (h *host) noteRelease(r *wire.Report) {
	h.asksFirst = r.AsksFirst && (h.asksFirst || h.synced && h.freshAt != 0 && len(r.MoreAcks) == 0)
}

// A lastCall has the hosts that must report before a coflow completes, since they might have begun something unasked.
type lastCall struct {
	made    bool
	since   coflow.Time
	unheard []coflow.Host
}

// awaitsLastCall is for a coflow that seems complete.
func (c *activeCoflow) awaitsLastCall(now coflow.Time) bool {
	p := c.shard.planner
	if c.isOlder() && !c.lastCall.made {
		c.lastCall = lastCall{made: true, since: now}
		for _, h := range p.sortedHosts {
			if !h.asksFirst && (len(c.seal.Flows) > 0 || c.restsOnAnswerOf(h.id)) {
				c.lastCall.unheard = append(c.lastCall.unheard, h.id)
			}
		}
		if len(c.lastCall.unheard) > 0 {
			c.shard.polledAt = now + 1
			c.list()
		}
	}
	return c.nextUnheard() != nil
}

func (c *activeCoflow) restsOnAnswerOf(id coflow.Host) bool {
	_, answered := c.evidence.Of(id)
	return answered && !c.seal.Received && !slices.Contains(c.seal.Vouched, id)
}

// nextUnheard returns a host that has yet to answer the last call, or nil.
func (c *activeCoflow) nextUnheard() *host {
	p, call := c.shard.planner, &c.lastCall
	for ; len(call.unheard) > 0; call.unheard = call.unheard[1:] {
		h := p.hosts[call.unheard[0]]
		if h != nil && !h.asksFirst && (!c.hasReported(question{host: h.id, since: call.since}) || slices.Contains(h.moreAcks, c.ticket.Tenant)) {
			return h
		}
	}
	return nil
}

// inOlderForm turns sorted records into what protocol 12 can hold. It leaves out failures, since there they would end all
// lower attempts. Agents repeat them to each leader.
func inOlderForm(records []Retry) []Retry {
	var older []Retry
	for _, r := range records {
		if r.Only == 0 || r.running() {
			older = append(older, Retry{Flow: r.Flow, Begun: r.Begun, Over: r.Over})
		}
	}
	return mergeRetries(nil, older)
}
