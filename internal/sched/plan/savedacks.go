package plan

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An agent whose disk has failed tells a task of its flow's success only once the log has that. See wire.Report.UnsavedAcks.

// A CheckpointNumber rises with each checkpoint, by the number of turns that it has taken.
type CheckpointNumber uint64

const (
	// Round is by how much the number rises while every coflow has its turn.
	Round CheckpointNumber = shards
	// noCheckpoint is later than any.
	noCheckpoint CheckpointNumber = math.MaxUint64
)

// LastCheckpoint returns the number of the last one that was taken.
func (p *Planner) LastCheckpoint() CheckpointNumber { return CheckpointNumber(p.checkpoints) }

// awaitedAcks gives, for each flow that a host waits for, a checkpoint by which its acknowledgement had been taken.
type awaitedAcks map[coflow.FlowKey]CheckpointNumber

// following returns those of a new report.
func (a awaitedAcks) following(r *wire.Report) awaitedAcks {
	if len(r.UnsavedAcks) == 0 {
		return nil
	}
	next := awaitedAcks{}
	for _, key := range r.UnsavedAcks[:min(len(r.UnsavedAcks), wire.MaxUnsavedAcks)] {
		next[key] = noCheckpoint
		if taken, known := a[key]; known {
			next[key] = taken
		}
	}
	return next
}

// Saved says that the log has all checkpoints up to one. It must be called at least as often as Checkpoint.
func (p *Planner) Saved(now coflow.Time, upTo CheckpointNumber) {
	p.savedUpTo = upTo
	p.followFinalSaves()
	for _, h := range p.sortedHosts {
		for key, taken := range h.awaitedAcks {
			if taken == noCheckpoint {
				taken = p.checkpointWith(key)
				h.awaitedAcks[key] = taken
			}
			if taken <= upTo {
				p.hostShardOf(h.id).scheduleLease(now, h, atOnce)
			}
		}
	}
}

// checkpointWith returns one by which a flow's delivery had been taken. An ended coflow needs none.
func (p *Planner) checkpointWith(key coflow.FlowKey) CheckpointNumber {
	c := p.activeCoflow(key.Coflow)
	switch {
	case c == nil && p.coflowShardOf(key.Coflow).stateOf(key.Coflow).Ended():
		return 0
	case c == nil || !c.savedAcks.Has(key.Flow):
		return noCheckpoint
	case key.Attempt == 0 || c.seal != nil && !c.seal.Flows.Has(key.Flow):
		return p.LastCheckpoint()
	}
	if c.retries.hasDelivered(coflow.Attempt{Flow: key.Flow, Number: key.Attempt}) {
		return p.LastCheckpoint() + Round
	}
	return noCheckpoint
}

// savedAcks returns a lease's SavedAcks, in no order.
func (p *Planner) savedAcks(h *host) (keys []coflow.FlowKey) {
	for key, taken := range h.awaitedAcks {
		if taken <= p.savedUpTo {
			keys = append(keys, key)
		}
	}
	return keys
}
