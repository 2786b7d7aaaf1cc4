package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A small coflow often ends before any host has reported it, so the planner knows little of how long it waited for the network.
// Each host says that in a last row, once it has heard of the end, with the tenants that were ahead. This file adds those to what
// the planner knew, and keeps each ended coflow until they have had time to come.

const (
	// maxPortWaits bounds the waits of all unsettled coflows. They take 32 MB.
	maxPortWaits = 1 << 20
	// maxPutOff is for how many further rounds a coflow may wait for late rows, or for its count to settle.
	maxPutOff = 3
)

// An endedTime is what is known of one ended coflow's time on the network.
type endedTime struct {
	coflow    registry.Coflow // It has only its ID while the coflow is known from a host's row alone.
	spent     plan.NetworkTime
	waits     []history.PortWait
	recovered bool // It has ended under an earlier leader.
	hurried   bool // The term has ended before its last rows had time to come.
	unsettled bool // Its count may rise.
	unplanned bool // The planner has yet to say what it knew.
	putOff    int  // for how many rounds
}

// awaitsRows reports whether a coflow may have waited long, and its hosts have yet to say for whom. Their reports may be late.
func (e *endedTime) awaitsRows() bool {
	const notable = 50 * time.Millisecond
	untraced := e.spent.Waited() / 2
	for _, w := range e.waits {
		untraced -= w.Time
	}
	return e.spent.Waited() >= notable && untraced > 0 || e.recovered && len(e.waits) == 0
}

// networkTimes are those of the coflows that have lately ended. Its lock is taken last.
type networkTimes struct {
	mu        sync.Mutex
	unsettled [2]map[coflow.ID]*endedTime // those that have ended since the last call of takeSettled, and between the two before
	waits     [2]int                      // how many those have
	recovered bool                        // Until then, the row of any coflow is taken.

	amendments amendments // See amendments.go.
}

// find returns nil for a coflow that it does not have, unless it is to add that.
func (n *networkTimes) find(id coflow.ID, add bool) *endedTime {
	e := cmp.Or(n.unsettled[0][id], n.unsettled[1][id])
	if e == nil && add {
		if n.unsettled[0] == nil {
			n.unsettled[0] = map[coflow.ID]*endedTime{}
		}
		e = &endedTime{coflow: registry.Coflow{ID: id}, recovered: true}
		n.unsettled[0][id] = e
	}
	return e
}

// chronicle is a registry.Chronicler.
func (n *networkTimes) chronicle(was, is registry.Coflow, isSettled bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	isEnding := !was.State.Ended()
	e := n.find(is.ID, isEnding)
	if e != nil {
		e.coflow, e.unsettled = is, !isSettled
		e.recovered, e.unplanned = e.recovered && !isEnding, e.unplanned || isEnding
	}
	if was != is && (e == nil || e.recovered) {
		a := &amendment{is: is, dueAt: clock.Now(), isRenamed: was.Name != is.Name}
		if !isSettled && !a.isRenamed && history.IsLarge(was.Service) == history.IsLarge(is.Service) {
			a.dueAt += amendedEvery
		}
		n.amend(a)
	}
}

func (n *networkTimes) noteEnd(id coflow.ID, spent plan.NetworkTime) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if e := n.find(id, false); e != nil {
		e.spent, e.unplanned = spent, false
	}
}

// recover takes coflows that have ended under earlier leaders. Those may not have made the records that are lacking, nor have amended
// the others.
func (n *networkTimes) recover(all []registry.Coflow, lacking map[coflow.ID]bool) {
	for some := range slices.Chunk(all, viewsPerLock) {
		n.mu.Lock()
		for _, cf := range some {
			a := &amendment{is: cf, isRecheck: true}
			if n.find(cf.ID, lacking[cf.ID]) != nil { // Its record comes first, with what its hosts say of its waits.
				a.dueAt = clock.Now() + amendedEvery
			}
			n.amend(a)
		}
		n.mu.Unlock()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recovered = true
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
	rest := r.Waits // They are in the rows' order.
	for i := range r.LastRows {
		row, own := &r.LastRows[i], 0
		for own < len(rest) && rest[own].Coflow == row.Coflow {
			own++
		}
		if e := n.find(row.Coflow, own > 0 && !n.recovered); e != nil {
			e.spent.Add(r.Host, &row.Ports, r.Capacity)
			if n.waits[0]+n.waits[1]+own <= maxPortWaits {
				n.waits[0] += own
				e.addWaits(r.Host, &row.Ports, r.Capacity, rest[:own])
			}
		}
		rest = rest[own:]
	}
}

// addWaits takes those of one host. A port that has held a coflow was busy with it for that long, whatever its receivers saw.
func (e *endedTime) addWaits(host coflow.Host, ports *[2]wire.PortCoflow, capacity coflow.Rate, waits []wire.Wait) {
	if len(waits) == 0 || capacity == 0 {
		return
	}
	own := [2]time.Duration{capacity.Time(ports[0].Bytes), capacity.Time(ports[1].Bytes)}
	busy := own
	for _, w := range waits {
		side := coflow.Ingress
		if w.Egress {
			side = coflow.Egress
		}
		busy[side] += w.Time
		e.waits = append(e.waits, history.PortWait{Host: host, Egress: w.Egress, Tenant: w.Tenant, Time: w.Time, Own: own[side]})
	}
	e.spent.Busy = max(e.spent.Busy, busy[0], busy[1])
}

// keep has a coflow wait for the next call of takeSettled, unless it has waited long enough.
func (n *networkTimes) keep(e *endedTime) (kept bool) {
	if e.putOff == maxPutOff {
		return false
	}
	e.putOff++
	n.unsettled[1][e.coflow.ID], n.waits[1] = e, n.waits[1]+len(e.waits)
	return true
}

// pending returns the coflows that takeSettled has yet to, or only one of them if its ID is not 0.
func (n *networkTimes) pending(id coflow.ID) (all []endedTime) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if id != 0 {
		if e := n.find(id, false); e != nil {
			all = append(all, *e)
		}
		return all
	}
	for _, some := range n.unsettled {
		for _, e := range some {
			all = append(all, *e)
		}
	}
	return all
}

// takeSettled returns each ended coflow once, in the second call after its end, or a little later. Its last rows have come by then.
// The final call leaves none. It also returns the earliest end of this term's that is left.
func (n *networkTimes) takeSettled(final bool) (all []endedTime, oldestLeft coflow.Time) {
	n.mu.Lock()
	settled := n.unsettled[1]
	if settled == nil {
		settled = map[coflow.ID]*endedTime{}
	}
	if n.unsettled[0] == nil {
		n.unsettled[0] = map[coflow.ID]*endedTime{}
	}
	n.unsettled = [2]map[coflow.ID]*endedTime{make(map[coflow.ID]*endedTime, len(settled)), n.unsettled[0]}
	n.waits = [2]int{0, n.waits[0]}
	maps.DeleteFunc(settled, func(_ coflow.ID, e *endedTime) bool {
		return (e.unsettled || e.unplanned || e.awaitsRows()) && n.keep(e)
	})
	oldestLeft = coflow.Never
	for id, e := range n.unsettled[1] {
		if final {
			settled[id], e.hurried = e, true
		} else if !e.recovered {
			oldestLeft = min(oldestLeft, e.coflow.EndedAt)
		}
	}
	if final {
		n.unsettled[1] = nil
	}
	n.mu.Unlock()
	all = make([]endedTime, 0, len(settled))
	for _, e := range settled {
		all = append(all, *e)
	}
	slices.SortFunc(all, func(a, b endedTime) int { return cmp.Compare(a.coflow.ID, b.coflow.ID) })
	return all, oldestLeft
}
