package agent

import (
	"iter"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A linkTable has the links that are up or being dialled, at most one for each peer and side.
type linkTable struct {
	bySide   [2]map[coflow.Host]*link
	striped  int                 // how many have dialled stripes
	flowsTo  map[coflow.Host]int // for each peer that has any, whether or not it has a link
	hedges   hedgeBackoff
	reviewAt coflow.Time                   // when maintain must next look at all that this host has dialled
	silent   map[coflow.Host]chan struct{} // See redials.go. A peer's is closed when it is silent no more.
	redials  chan struct{}                 // It holds one for each dial that has had to take a turn.
}

func newLinkTable() linkTable {
	return linkTable{
		bySide: [2]map[coflow.Host]*link{{}, {}}, flowsTo: map[coflow.Host]int{},
		silent: map[coflow.Host]chan struct{}{}, redials: make(chan struct{}, mostRedials),
	}
}

// get returns nil if there is no such link.
func (t *linkTable) get(side coflow.Side, peer coflow.Host) *link { return t.bySide[side][peer] }

// outbound returns the links that this host has dialled.
func (t *linkTable) outbound() map[coflow.Host]*link { return t.bySide[coflow.Egress] }

// all allows a link to be removed on the way.
func (t *linkTable) all() iter.Seq[*link] {
	return func(yield func(*link) bool) {
		for _, links := range t.bySide {
			for _, l := range links {
				if !yield(l) {
					return
				}
			}
		}
	}
}

func (t *linkTable) add(l *link) { t.bySide[l.side][l.peer] = l }

func (t *linkTable) remove(l *link) {
	delete(t.bySide[l.side], l.peer)
	t.noteChange(l)
	if l.striped {
		t.striped--
	}
}

// noteChange follows a link's coming up, and its end.
func (t *linkTable) noteChange(l *link) {
	if l.side == coflow.Egress {
		t.reviewAt = 0
	}
}

// tryStripe counts a link as striped, unless it is already or too many others are.
func (t *linkTable) tryStripe(l *link) bool {
	if l.striped || t.striped >= maxStripedLinks {
		return false
	}
	l.striped = true
	t.striped++
	return true
}

func (t *linkTable) hasFlowsTo(peer coflow.Host) bool { return t.flowsTo[peer] > 0 }

func (t *linkTable) countFlowsTo(peer coflow.Host, change int) {
	t.flowsTo[peer] += change
	if t.flowsTo[peer] == 0 {
		delete(t.flowsTo, peer)
	}
}
