package plan

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// flowsPerBlock is how many consecutive flow IDs share a flowBlock.
const flowsPerBlock = 16

// firstBlocks hold all the flows of most coflows, and are kept side by side.
const firstBlocks = 16

// receivers remembers which host received each flow. Jobs number their flows densely, so flows are kept in blocks. Beyond
// firstBlocks, the first flow of a block is kept alone, since a whole block for each sparse flow would take five times as much.
// Both maps are by the block's number, and no number is in both.
type receivers struct {
	first        []flowBlock
	lone         map[coflow.FlowID]loneFlow
	blocks       map[coflow.FlowID]*flowBlock
	mostLone     int                         // A map never shrinks.
	withAttempts int                         // how many of the blocks have attempts
	later        map[flowAttempt]coflow.Host // the other attempts that were delivered after a flow's first
}

type flowAttempt struct {
	flow    coflow.FlowID
	attempt uint32
}

type loneFlow struct {
	host    coflow.Host
	attempt uint16
	index   uint8 // in its block
}

type flowBlock struct {
	known    uint16 // one bit for each flow
	hosts    [flowsPerBlock]coflow.Host
	attempts *[flowsPerBlock]uint32 // nil while all are 0, as they mostly are
}

// A delivery says which attempt at a flow was acknowledged, and which host received it.
type delivery struct {
	host    coflow.Host
	attempt uint32
}

func (r *receivers) usedBlocks() int { return len(r.first) + len(r.lone) + len(r.blocks) }

// memory leaves out some hundred bytes of the first blocks, which smallCoflow covers.
func (r *receivers) memory() int {
	return (len(r.first)+r.mostLone+len(r.later))*loneFlowSize + len(r.blocks)*flowBlockSize + r.withAttempts*attemptsSize
}

// note returns the first delivery that was noted for the flow, and whether that was before this call.
func (r *receivers) note(flow coflow.FlowID, d delivery) (first delivery, known bool) {
	number, i := flow/flowsPerBlock, uint8(flow%flowsPerBlock)
	block := r.blockOf(number)
	if block == nil {
		switch lone, found := r.lone[number]; {
		case found && lone.index == i:
			return delivery{lone.host, uint32(lone.attempt)}, true
		case !found && d.attempt <= math.MaxUint16:
			if r.lone == nil {
				r.lone = map[coflow.FlowID]loneFlow{}
			}
			r.lone[number] = loneFlow{d.host, uint16(d.attempt), i}
			r.mostLone = max(r.mostLone, len(r.lone))
			return d, false
		}
		block = r.addBlock(number)
	}
	if block.known&(1<<i) == 0 {
		r.set(block, i, d)
		return d, false
	}
	first.host = block.hosts[i]
	if block.attempts != nil {
		first.attempt = block.attempts[i]
	}
	return first, true
}

// blockOf returns nil for a later block that has no more than one flow.
func (r *receivers) blockOf(number coflow.FlowID) *flowBlock {
	if number >= firstBlocks {
		return r.blocks[number]
	}
	if lacking := int(number) + 1 - len(r.first); lacking > 0 {
		r.first = append(r.first, make([]flowBlock, lacking)...)
	}
	return &r.first[number]
}

// noteLater is like note, for another attempt than the first that was noted. It returns the first receiver of that attempt.
func (r *receivers) noteLater(flow coflow.FlowID, d delivery) delivery {
	if host, known := r.later[flowAttempt{flow, d.attempt}]; known {
		return delivery{host, d.attempt}
	}
	if r.later == nil {
		r.later = map[flowAttempt]coflow.Host{}
	}
	if len(r.later) < maxFlowBlocks { // Beyond that, a job's mistake goes unnoticed.
		r.later[flowAttempt{flow, d.attempt}] = d.host
	}
	return d
}

// addBlock moves the block's lone flow into it, if there is one.
func (r *receivers) addBlock(number coflow.FlowID) *flowBlock {
	if r.blocks == nil {
		r.blocks = map[coflow.FlowID]*flowBlock{}
	}
	block := new(flowBlock)
	r.blocks[number] = block
	if lone, found := r.lone[number]; found {
		delete(r.lone, number)
		r.set(block, lone.index, delivery{lone.host, uint32(lone.attempt)})
	}
	return block
}

func (r *receivers) set(block *flowBlock, i uint8, d delivery) {
	block.known |= 1 << i
	block.hosts[i] = d.host
	if d.attempt > 0 {
		if block.attempts == nil {
			block.attempts = new([flowsPerBlock]uint32)
			r.withAttempts++
		}
		block.attempts[i] = d.attempt
	}
}
