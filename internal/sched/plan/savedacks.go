package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An agent tells a task of its flow's success only once the log has that. See wire.Report.UnsavedAcks.

// An AwaitedNumber counts the checkpoints that were taken for such tasks, from 1.
type AwaitedNumber uint64

// notTaken is later than any.
const notTaken AwaitedNumber = math.MaxUint64

// awaitedAcks gives, for each flow that a host waits for, the checkpoint by which its acknowledgement had been taken.
type awaitedAcks map[coflow.FlowKey]AwaitedNumber

// noteAwaited takes those of a host's new report.
func (s *hostShard) noteAwaited(h *host, r *wire.Report) {
	before := h.awaitedAcks
	h.awaitedAcks = nil
	if len(r.UnsavedAcks) == 0 {
		return
	}
	h.awaitedAcks = awaitedAcks{}
	for _, key := range r.UnsavedAcks[:min(len(r.UnsavedAcks), wire.MaxUnsavedAcks)] {
		h.awaitedAcks[key] = cmp.Or(before[key], notTaken)
	}
	if !h.isAwaiting {
		h.isAwaiting = true
		s.awaiting = append(s.awaiting, h)
	}
}

// AreAcksAwaited reports whether CheckpointAwaited or AwaitedSaved may have anything to do.
func (p *Planner) AreAcksAwaited() bool {
	return slices.ContainsFunc(p.hostShards, func(s *hostShard) bool { return len(s.awaiting) > 0 })
}

// CheckpointAwaited takes the coflows out of turn whose acknowledgements tasks have begun to wait for. Earlier checkpoints may
// have those already. The number is 0 if there are no such tasks, or the planner has yet to hear of their flows.
func (p *Planner) CheckpointAwaited() (saved []Progress, number AwaitedNumber) {
	var sinks []SinkBytes
	for _, s := range p.hostShards {
		for _, h := range s.awaiting {
			for key, taken := range h.awaitedAcks {
				if taken != notTaken {
					continue
				}
				if c := p.activeCoflow(key.Coflow); c != nil && c.maySaveAck(key) {
					c.unsaved = false
					saved = append(saved, Progress{})
					c.save(&saved[len(saved)-1], &sinks)
				}
				if p.hasTakenAck(key) {
					number = p.lastAwaited + 1
					h.awaitedAcks[key] = number
				}
			}
		}
	}
	if len(saved) > 0 {
		number = p.lastAwaited + 1
	}
	p.lastAwaited = max(p.lastAwaited, number)
	return saved, number
}

// maySaveAck leaves out a coflow whose ending is on its way to the log, since that will do.
func (c *activeCoflow) maySaveAck(key coflow.FlowKey) bool {
	return c.unsaved && c.ending == nil && (len(c.newAcks) > 0 || key.Attempt > 0 && len(c.retries.unsaved) > 0)
}

// hasTakenAck reports whether some checkpoint has a flow's delivery. An ended coflow needs none.
func (p *Planner) hasTakenAck(key coflow.FlowKey) bool {
	c := p.activeCoflow(key.Coflow)
	switch {
	case c == nil:
		return p.coflowShardOf(key.Coflow).stateOf(key.Coflow).Ended()
	case !c.savedAcks.Has(key.Flow):
		return false
	case key.Attempt == 0 || c.seal != nil && !c.seal.Flows.Has(key.Flow):
		return true
	}
	return len(c.retries.unsaved) == 0 && c.retries.hasDelivered(coflow.Attempt{Flow: key.Flow, Number: key.Attempt})
}

// AwaitedSaved says that the log has one result of CheckpointAwaited, and every checkpoint of either kind that was taken before it.
func (p *Planner) AwaitedSaved(now coflow.Time, upTo AwaitedNumber) {
	before := p.awaitedUpTo
	p.awaitedUpTo = upTo
	for _, s := range p.hostShards {
		s.awaiting = slices.DeleteFunc(s.awaiting, func(h *host) bool {
			h.isAwaiting = false
			for _, taken := range h.awaitedAcks {
				h.isAwaiting = h.isAwaiting || taken > upTo && h.inContact
				if before < taken && taken <= upTo {
					s.scheduleLease(now, h, atOnce)
				}
			}
			return !h.isAwaiting
		})
	}
}

// savedAcks returns a lease's SavedAcks, in no order.
func (p *Planner) savedAcks(h *host) (keys []coflow.FlowKey) {
	for key, taken := range h.awaitedAcks {
		if taken <= p.awaitedUpTo {
			keys = append(keys, key)
		}
	}
	return keys
}
