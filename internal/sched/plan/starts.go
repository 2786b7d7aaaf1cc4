package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An agent knows only of the connections that it has carried itself. So its answer covers a coflow only if it was running
// before the coflow had a ticket. The log's order shows that without a clock: it numbers each start of an agent and each
// removal of a host, and gives each coflow the number that it had reached by then.
//
// A home that hears no leader signs tickets with an old number. Whoever has timed such a ticket can raise that; see MissedStarts.

// A Turnover counts the starts and removals that the log has recorded.
type Turnover uint64

// A Start says that a leader has heard an incarnation of a host's agent.
type Start struct {
	Host        coflow.Host
	Incarnation uint64
	Number      Turnover // given by the log, from 1
}

// A replacedAgent is the one that a host had before its present one. A late report of it must not pass for another start,
// which would cast doubt on the coflows of its successor.
type replacedAgent struct {
	incarnation uint64
	at          coflow.Time // on its own clock; 0 if there was none
}

// hasSent reports whether a report is one from before the replacement. A later one shows that this agent is the live one.
func (a replacedAgent) hasSent(r *wire.Report) bool {
	return r.Incarnation == a.incarnation && r.SentAt < a.at
}

// A Removal is a host that has left the cluster.
type Removal struct {
	Host   coflow.Host
	Number Turnover
}

// Starts returns the agents that the log has yet to record. The leader must propose them before it uses the planner for
// anything else. Whoever sees that an agent is ready then registers behind its start.
func (p *Planner) Starts() (news []Start) {
	for _, s := range p.hostShards {
		news = append(news, s.starts...)
		s.starts = nil
	}
	return news
}

// Started takes a start that the log has recorded.
func (p *Planner) Started(s Start) {
	if h := p.hosts[s.Host]; h != nil {
		isFirst := h.recorded.Number == 0
		h.recorded = s
		if isFirst {
			p.hostShardOf(h.id).scheduleLease(p.plannedAt, h, atOnce)
		}
		p.proposeStartAgain(h)
	}
}

// proposeStart keeps to one proposal at a time for each host.
func (s *hostShard) proposeStart(h *host) {
	if !h.isRecorded() && !h.startProposed {
		h.startProposed = true
		s.starts = append(s.starts, Start{Host: h.id, Incarnation: h.incarnation})
	}
}

// proposeStartAgain follows a proposal that has been applied, or may be lost.
func (p *Planner) proposeStartAgain(h *host) {
	h.startProposed = false
	if h.inContact {
		p.hostShardOf(h.id).proposeStart(h)
	}
}

func (h *host) isRecorded() bool {
	return h.recorded.Number != 0 && h.recorded.Incarnation == h.incarnation
}

// start returns the number of the present agent's start, or 0 until the log has that.
func (h *host) start() Turnover {
	if !h.isRecorded() {
		return 0
	}
	return h.recorded.Number
}

// lastTurnover returns the number of the latest start or removal. A start that the log has yet to record is later than any.
func (p *Planner) lastTurnover() (last Turnover) {
	for _, h := range p.sortedHosts {
		if !h.isRecorded() {
			return math.MaxUint64
		}
		last = max(last, h.recorded.Number)
	}
	for _, gone := range p.removals {
		last = max(last, gone.Number)
	}
	return last
}

// maxMissedStarts bounds one answer.
const maxMissedStarts = 256

// MissedStarts lists the starts of the present agents that the log has recorded after t. The list ends before a removal,
// and before an agent that this leader has not heard.
func (p *Planner) MissedStarts(now coflow.Time, t Turnover) (missed []coflow.MissedStart) {
	for _, h := range p.sortedHosts {
		if h.recorded.Number > t {
			s := coflow.MissedStart{Turnover: uint32(h.recorded.Number)}
			if h.isRecorded() && h.startedAt != 0 {
				s.Uptime = now - h.startedAt
			}
			missed = append(missed, s)
		}
	}
	for _, gone := range p.removals {
		if gone.Number > t {
			missed = append(missed, coflow.MissedStart{Turnover: uint32(gone.Number)})
		}
	}
	slices.SortFunc(missed, func(a, b coflow.MissedStart) int { return cmp.Compare(a.Turnover, b.Turnover) })
	for i := range missed {
		if missed[i].Uptime == 0 || i == maxMissedStarts {
			return missed[:i]
		}
		missed[i].Uptime = min(missed[i].Uptime, missed[max(i-1, 0)].Uptime)
	}
	return missed
}
