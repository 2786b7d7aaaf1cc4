package coordinator

import (
	"cmp"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// A small coflow often ends before any host has reported it, so the planner knows little of how long it waited for the network.
// Each host says that in a last row, once it has heard of the end. This file adds those to what the planner knew.

// keptNetworkTimes is for at least how many ended coflows an explanation can say where their time went.
const keptNetworkTimes = 1 << 17

// networkTimes are those of the coflows that have ended in a term. Its lock is taken last.
type networkTimes struct {
	mu    sync.Mutex
	kept  [2]map[coflow.ID]plan.NetworkTime // of the coflows that have ended lately, and of those before them
	ended [2][]coflow.ID                    // since the last call of takeSettled, and between the two before
}

func (n *networkTimes) noteEnd(id coflow.ID, spent plan.NetworkTime) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ended[0] = append(n.ended[0], id)
	if n.kept[0] == nil || len(n.kept[0]) == keptNetworkTimes {
		n.kept = [2]map[coflow.ID]plan.NetworkTime{{}, n.kept[0]}
	}
	n.kept[0][id] = spent
}

func (n *networkTimes) record(reports []*wire.Report) {
	for _, r := range reports {
		if len(r.LastRows) > 0 {
			n.addLastRows(r)
		}
	}
}

func (n *networkTimes) addLastRows(r *wire.Report) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, row := range r.LastRows {
		for _, kept := range n.kept {
			if spent, found := kept[row.Coflow]; found {
				spent.Add(r.Host, &row.Ports, r.Capacity)
				kept[row.Coflow] = spent
			}
		}
	}
}

// of returns the zero value for a coflow whose end this term has not seen.
func (n *networkTimes) of(id coflow.ID) plan.NetworkTime {
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(n.kept[0][id], n.kept[1][id])
}

// takeSettled returns each ended coflow once, in the second call after its end. Its last rows have come by then.
func (n *networkTimes) takeSettled() []coflow.ID {
	n.mu.Lock()
	defer n.mu.Unlock()
	settled := n.ended[1]
	n.ended = [2][]coflow.ID{nil, n.ended[0]}
	return settled
}
