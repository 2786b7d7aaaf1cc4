package policy

import "github.com/shufflefair/shufflefair/internal/coflow"

// A Level is a class of traffic at a gate. The levels are served in the order below. Under Aalo they stand for its
// queues instead, and share a port by weight.
type Level uint8

// The levels.
const (
	Overdue  Level                   = iota // probes, and reserved bytes that have waited long enough for the top queues
	Top                                     // the top queues
	Reserved                                // bytes of the slice
	Planned                                 // coflows within their planned rates, where those come before the queues
	Behind                                  // the first of BehindLevels, for what would be Bulk if its tenant were not behind its weighted share
	Bulk     = Behind + BehindLevels        // the lower queues, and tenants over their allowance

	Levels = max(int(Bulk)+1, aaloQueues)
)

// BehindLevels is how many of the tenants that are behind a gate tells apart. The others share the last level.
const BehindLevels = 8

// A Rank is a flow's place at a gate. Its fields are compared in order, and the lower goes first.
type Rank struct {
	Level  Level
	Coflow uint64 // orders coflows within the level
	Turn   uint64 // orders flows within the coflow
}

// Before reports whether r is served before other, if both are in one level.
func (r Rank) Before(other Rank) bool {
	return r.Coflow < other.Coflow || r.Coflow == other.Coflow && r.Turn < other.Turn
}

// A FlowState is what a gate knows of a flow.
type FlowState struct {
	Key     coflow.FlowKey
	Arrival coflow.Arrival // its coflow's
	Queue   uint8          // its coflow's
	RanksAs uint8          // that queue, or a lower one if its tenant is over its allowance
	Planned bool           // its coflow is within its planned rate
	// Behind is 0, unless its tenant is well behind its weighted share. It is then 1 for the furthest behind, and so on.
	Behind uint8
	// AfterUrgent is 0, unless RanksAs is that of a more urgent coflow of its tenant. It is then its coflow.Urgency.Place.
	AfterUrgent uint8

	// These order the flows of one coflow.
	Passed coflow.Bytes // through this gate
	Served uint64       // when it last had a turn, by the gate's count of turns; 0 if it has had none
	Short  bool         // its agent has only a few of its bytes buffered, and could fetch more

	// These are for probes.
	Probed bool        // it is to pass a few bytes, because its coflow has made no progress
	Peer   coflow.Host // its other end
	// LargeProbeAt orders the probes that are for a segment of a connection in place. It is 0 for a tiny one.
	LargeProbeAt coflow.Time

	// These are for the slice.
	Reserved     bool        // both of its ports have reserved its next bytes
	Overdue      bool        // those bytes have waited for the top queues for long enough; implies Reserved
	Yields       bool        // the slice serves it after the other flows
	VirtualClock coflow.Time // when its next reserved byte would leave, at its fair share
}

func (s *FlowState) order() uint64 { return uint64(s.Arrival.Or(s.Key.Coflow)) }

// IsLargeProbe reports whether the flow waits for a large probe, and has no better claim from the slice.
func (s *FlowState) IsLargeProbe() bool {
	return s.Probed && s.LargeProbeAt != 0 && (!s.Overdue || s.Yields)
}

// Rank returns a flow's place in the order. Every mechanism that favours or holds back a flow does so through the
// FlowState that it passes here.
func (r *Rules) Rank(s *FlowState) Rank { return r.rank(s) }

// Rank.Coflow holds, from its highest bits down, a coflow's place among the queues, its own queue and its arrival.
const (
	placeShift = 58
	queueShift = 53
)

// rankDefault has one case for each step of the order, from the first served to the last.
func rankDefault(s *FlowState) Rank {
	// Each queue has an odd place, which leaves an even one in front of it for coflows within their planned rates.
	place := 2*uint64(s.RanksAs) + 1
	bulk := Bulk
	if s.Behind > 0 {
		bulk = Behind + Level(s.Behind-1)
	}
	switch {
	case s.IsLargeProbe(): // These can fill a port, so they take turns, behind the slice.
		return Rank{Overdue, 2, uint64(s.LargeProbeAt)}
	case s.Probed && s.LargeProbeAt == 0: // Probes to one peer are adjacent, so that they leave in one packet.
		return Rank{Level: Overdue, Turn: uint64(s.Peer)<<32 | uint64(uint32(s.Key.Coflow))}
	case s.Overdue:
		return s.inSlice(Overdue)
	case s.RanksAs < TopQueues:
		return s.inQueue(Top, place)
	case s.Reserved:
		return s.inSlice(Reserved)
	case s.AfterUrgent > 0:
		return s.afterUrgent(bulk, place)
	case s.Planned && s.RanksAs == s.Queue: // Planned rates go before whatever the planned queues get beyond them.
		return s.inQueue(bulk, 2*uint64(min(s.Queue, firstPlannedQueue)))
	}
	return s.inQueue(bulk, place)
}

// rankAalo makes each queue a level, in which the oldest coflow goes first.
func rankAalo(s *FlowState) Rank { return Rank{Level(s.Queue), s.order(), s.turn()} }

// rankAaloStrict serves Aalo's queues in strict priority. The same two are urgent as under rankAalo.
func rankAaloStrict(s *FlowState) Rank {
	if Level(s.Queue) <= Top {
		return s.inQueue(Top, 0)
	}
	return s.inQueue(Bulk, 0)
}

// rankRoundRobin gives all flows turns, first those whose coflows are within their planned rates.
func rankRoundRobin(s *FlowState) Rank {
	if s.Planned {
		return Rank{Level: Planned, Turn: s.Served}
	}
	return Rank{Level: Bulk, Turn: s.Served}
}

// inQueue ranks by place, then by queue, and then oldest coflow first. Standing coflows never end, so they all have the
// last arrival, and take turns.
func (s *FlowState) inQueue(level Level, place uint64) Rank {
	arrival := min(s.order(), 1<<queueShift-1)
	return Rank{level, place<<placeShift | uint64(s.Queue)<<queueShift | arrival, s.turn()}
}

// afterUrgent is inQueue for the end of a place: after every real queue come the urgencies, and in each the coflows' own queues.
// Those take the highest bits of the arrival's, so coflows that arrived within some microseconds take turns.
func (s *FlowState) afterUrgent(level Level, place uint64) Rank {
	const queueBits = placeShift - queueShift
	own := s.inQueue(level, 0)
	own.Coflow = place<<placeShift | uint64(MaxQueues+s.AfterUrgent)<<queueShift | own.Coflow>>queueBits
	return own
}

// inSlice ranks reserved bytes by virtual clock: after tiny probes and before large ones, but those that yield last.
func (s *FlowState) inSlice(level Level) Rank {
	if s.Yields {
		return Rank{level, 3, uint64(s.VirtualClock)}
	}
	return Rank{level, 1, uint64(s.VirtualClock)}
}

// turn orders a coflow's flows in round robin, so that none of its ports is left with all the work at the end.
//
// Flows that have had no turn come first, by a hash: in the order of their IDs, every sender would begin with the same
// receiver. Short flows come last, because an agent has no memory to buffer frames for thousands of flows. Among those,
// the one that was served last goes first, since its bytes are being fetched.
func (s *FlowState) turn() uint64 {
	scattered := (uint64(s.Key.Flow) + uint64(s.Key.Coflow)) * 0x9e3779b97f4a7c15
	scattered = (scattered ^ scattered>>29) * 0xbf58476d1ce4e5b9
	switch {
	case s.Key.Flow >= coflow.FirstTunnelFlow && s.Passed < preamble:
		return scattered >> 32
	case s.Short:
		return 1<<62 - s.Served
	case s.Served == 0:
		return scattered >> 32
	}
	return 1<<32 + s.Served
}

// Urgent reports whether a level is for small coflows, which a gate serves without delay and keeps reserves for.
func (r *Rules) Urgent(l Level) bool {
	return l <= Top && r.urgentLevels
}

// Weight is a level's share of a port under WeightedLevels.
func (l Level) Weight() float64 { return float64(aaloQueues - l) }
