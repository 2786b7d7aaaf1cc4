package consensus

import "math"

// Tail returns the entries that the log has after an index, committed or not. It fails if a snapshot has replaced some.
func (n *Node) Tail(after uint64) (_ []Entry, whole bool) {
	if after >= n.log.last.Index {
		return nil, true
	}
	entries, err := n.log.memory.Entries(after+1, n.log.last.Index+1, math.MaxUint64)
	return appendFromRaft(nil, entries), err == nil
}

// Last returns where the log ends.
func (n *Node) Last() Position { return n.log.last }
