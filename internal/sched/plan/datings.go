package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Dating says that one ledger of a host is older than a coflow, and than all with higher IDs. A lease tells the agent
// just that, but may never arrive. So the log keeps it too, and later leaders take it as if the agent had reported it.
type Dating struct {
	Host   coflow.Host
	Ledger uint64    // as in a report
	From   coflow.ID // 0 if none is known
	// Unheard stands in place of all that for a host that has never had a lease. It gets none until the log has another Dating.
	Unheard bool
}

// SetFirstID sets that field of Config. It follows a commit of this leader's that began after New. Until then a later leader
// may have given out such IDs before the planner's start, while this one was paused.
func (p *Planner) SetFirstID(id coflow.ID) { p.config.FirstID = id }

// SetAges asks for a time before which no leader can have given out a ticket of each inherited coflow.
func (p *Planner) SetAges(firstTicket func(coflow.ID) (at coflow.Time, known bool)) {
	p.config.AgesFollow = false
	for _, c := range p.active {
		if c.inherited {
			c.ticketedAt, c.dated = firstTicket(c.ticket.Coflow)
		}
	}
}

// awaitsAge reports whether the coflow's end depends on an age that has yet to be set.
func (c *activeCoflow) awaitsAge() bool {
	return c.shard.planner.config.AgesFollow && c.inherited && slices.ContainsFunc(c.unexcused, c.hasForgotten)
}

// Datings returns what the leader has found out since the last call, unless the agents have shown that they know it.
// SavedDatings must follow.
func (p *Planner) Datings() (news []Dating) {
	for _, h := range p.sortedHosts {
		from := h.records.from
		if from != 0 && (h.kept.from == 0 || from < h.kept.from) || h.unheard && h.session != 0 {
			h.kept.from = from
			news = append(news, Dating{Host: h.id, Ledger: h.ledger, From: from})
		}
	}
	return news
}

// SavedDatings says that this leader has committed what Datings returned.
func (p *Planner) SavedDatings(now coflow.Time, saved []Dating) {
	for _, d := range saved {
		if h := p.hosts[d.Host]; h != nil && h.unheard {
			h.unheard = false
			p.hostShardOf(h.id).scheduleLease(now, h, atOnce)
		}
	}
}
