package replica

import "github.com/shufflefair/shufflefair/internal/consensus"

// Unapplied returns the entries of this member's log that follow those which it has applied. A leader may yet replace them.
// It fails while a snapshot waits to be applied.
func (r *Replica) Unapplied() (_ []Entry, whole bool) {
	var tail []consensus.Entry
	r.look(func(n *consensus.Node) { tail, whole = n.Tail(r.applier.applied.Load()) })
	return commands(tail, nil), whole
}

// Last returns where this member's log ends.
func (r *Replica) Last() (last Position) {
	r.look(func(n *consensus.Node) { last = n.Last() })
	return last
}
