package plan

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An agent knows only of the bytes that it has carried itself, or that an earlier one has saved. So a coflow's count is exact only
// if every agent was running before the coflow had a ticket. The log's order shows that without a clock: it numbers each start of
// an agent and each removal of a host, and gives each coflow the number that it had reached by then.

// A Turnover counts the starts and removals that the log has recorded.
type Turnover uint64

// A Start says that a leader has heard an incarnation of a host's agent.
type Start struct {
	Host        coflow.Host
	Incarnation uint64
	Number      Turnover // given by the log, from 1
}

// A replacedAgent is the one that a host had before its present one. A late report of it must not pass for another start,
// which would keep the counts of its successor's coflows from becoming exact.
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

// lastLossOfRecords returns the number of the latest removal, or start on an empty disk. It is 0 for a start that the log lacks.
func (p *Planner) lastLossOfRecords() (last Turnover) {
	for _, h := range p.sortedHosts {
		if h.emptyDisk {
			last = max(last, h.start())
		}
	}
	for _, gone := range p.removals {
		last = max(last, gone.Number)
	}
	return last
}
