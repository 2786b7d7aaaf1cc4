package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// maxEarlyRows bounds the acknowledgements, the watermarks and the tallies that are kept for one coflow.
// The registry bounds how many coflows it expects.
const maxEarlyRows = 4096

// earlyReports is what agents have reported of a coflow before its admission. Its flows began on a provisional ticket.
type earlyReports struct {
	rows     map[coflow.Host]row // the latest from each host
	acks     []wire.Acked
	marks    marks
	tallies  []hostTally
	overflow bool // Some acknowledgements, watermarks or tallies were dropped.
	age      time.Duration
	since    coflow.Time // about when the first came
}

// earlyReportsOf returns nil for a coflow that is not about to be admitted.
func (s *coflowShard) earlyReportsOf(id coflow.ID) *earlyReports {
	if early := s.early[id]; early != nil {
		return early
	}
	if expects := s.planner.config.Expects; s.stateOf(id).Ended() || (expects == nil || !expects(id)) && !s.isOnItsWay(id) {
		return nil
	}
	if s.early == nil {
		s.early = map[coflow.ID]*earlyReports{}
	}
	s.early[id] = &earlyReports{rows: map[coflow.Host]row{}, since: s.planner.plannedAt}
	return s.early[id]
}

func (s *coflowShard) keepEarlyRow(r row) {
	if early := s.earlyReportsOf(r.reported.Coflow); early != nil {
		reported := *r.reported // The report's memory will be used again.
		r.reported = &reported
		early.rows[r.hostID] = r
	}
}

func (s *coflowShard) keepEarlyMark(mark wire.Watermark) {
	switch early := s.earlyReportsOf(mark.Coflow); {
	case early == nil:
	case len(early.marks.open)+int(early.marks.sinks.count) < maxEarlyRows:
		early.marks.raise(mark)
	default:
		early.overflow = true
	}
}

func (s *coflowShard) keepEarlyTally(tally hostTally) {
	switch early := s.earlyReportsOf(tally.Coflow); {
	case early == nil:
	case len(early.tallies) < maxEarlyRows:
		early.tallies = append(early.tallies, tally)
	default:
		early.overflow = true
	}
}

func (s *coflowShard) keepEarlyAck(ack wire.Acked) {
	switch early := s.earlyReportsOf(ack.Coflow); {
	case early == nil:
	case len(early.acks) < maxEarlyRows:
		early.acks = append(early.acks, ack)
		early.marks.raise(early.marks.sizeOf(ack))
	default:
		early.overflow = true
	}
}

// EarlyService returns what hosts have reported of a coflow that has yet to be admitted. Its registration takes that into
// the log, so that no answer shows less.
func (p *Planner) EarlyService(id coflow.ID) coflow.Bytes {
	if early := p.coflowShardOf(id).early[id]; early != nil {
		return early.marks.withSums()
	}
	return 0
}

// ageEarlyReports is called at each checkpoint, which cannot hold the watermarks of a coflow that has not been admitted.
func (p *Planner) ageEarlyReports() {
	p.hasOldEarlyReports = false
	for _, s := range p.coflowShards {
		for _, early := range s.early {
			early.age += CheckpointPeriod
			p.hasOldEarlyReports = p.hasOldEarlyReports || early.age > LateSave
		}
	}
}

// AdoptAfter is how long hosts may report a provisional coflow before the leader registers it by itself. No count is saved
// before that, so this must stay well under the second by which counts may roll back.
const AdoptAfter = 400 * time.Millisecond

// maxOrphans bounds one round of adoptions.
const maxOrphans = 256

// Orphans returns provisional coflows that are due for adoption.
func (p *Planner) Orphans() (ids []coflow.ID) {
	for _, s := range p.coflowShards {
		for id, early := range s.early {
			if early.age >= AdoptAfter {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return ids[:min(len(ids), maxOrphans)]
}

// applyEarlyReports brings a coflow that has just been admitted up to date. If any of its early reports were dropped, its
// hosts are asked for full reports.
func (c *activeCoflow) applyEarlyReports(now coflow.Time) {
	early := c.shard.early[c.ticket.Coflow]
	if early == nil {
		return
	}
	delete(c.shard.early, c.ticket.Coflow)
	c.marks, c.unsaved = early.marks, true // No checkpoint can have had any.
	c.scoreSoon()
	for _, hostID := range slices.Sorted(maps.Keys(early.rows)) {
		if r := early.rows[hostID]; r.session == r.host.session {
			c.applyRow(now, &r)
			if early.overflow {
				c.shard.toResync = append(c.shard.toResync, hostID)
			}
		}
	}
	for _, tally := range early.tallies {
		c.applyTally(tally)
	}
	for _, ack := range early.acks {
		c.acknowledge(now, ack)
	}
}

// dropEarlyReports forgets the coflows that will never be admitted, and tells their hosts so that their flows stop.
func (s *coflowShard) dropEarlyReports() {
	for _, id := range slices.Sorted(maps.Keys(s.early)) {
		state := s.stateOf(id)
		if !state.Ended() {
			continue
		}
		for _, r := range s.early[id].rows {
			u := s.addUpdate(r.host, r.hostID, id)
			u.ended = state
		}
		delete(s.early, id)
	}
}
