package outcome

import "github.com/shufflefair/shufflefair/internal/coflow"

// maxCoflows bounds each of the two generations of Recent.
const maxCoflows = 50_000

// Recent holds a value for each of the coflows that were put last. The zero value is empty.
type Recent[V any] struct {
	newer, older map[coflow.ID]V
}

// Put may forget the older half.
func (r *Recent[V]) Put(id coflow.ID, value V) {
	if r.newer == nil || len(r.newer) >= maxCoflows {
		r.newer, r.older = map[coflow.ID]V{}, r.newer
	}
	r.newer[id] = value
}

// Find returns the value that was put last.
func (r *Recent[V]) Find(id coflow.ID) (value V, known bool) {
	value, known = r.newer[id]
	if !known {
		value, known = r.older[id]
	}
	return value, known
}

// Coflows remembers those that a host has forgotten and that did not complete, since their tickets outlast them. The
// zero value is empty.
type Coflows struct{ states Recent[coflow.State] }

// Add takes a coflow that is about to be forgotten.
func (c *Coflows) Add(id coflow.ID, state coflow.State) {
	if !state.Finished() { // A late retry is still let in, and the leader ends it if need be.
		c.states.Put(id, state)
	}
}

// StateOf returns Unknown for a coflow that is not among them.
func (c *Coflows) StateOf(id coflow.ID) coflow.State {
	state, _ := c.states.Find(id)
	return state
}
