package outcome

import "github.com/shufflefair/shufflefair/internal/coflow"

// maxCoflows bounds each of the two generations of Coflows.
const maxCoflows = 50_000

// Coflows remembers those that a host has forgotten and that did not complete, since their tickets outlast them. The
// zero value is empty.
type Coflows struct{ newer, older map[coflow.ID]coflow.State }

// Add takes a coflow that is about to be forgotten.
func (c *Coflows) Add(id coflow.ID, state coflow.State) {
	if state.Finished() { // A late retry is still let in, and the leader ends it if need be.
		return
	}
	if c.newer == nil || len(c.newer) >= maxCoflows {
		c.newer, c.older = map[coflow.ID]coflow.State{}, c.newer
	}
	c.newer[id] = state
}

// StateOf returns Unknown for a coflow that is not among them.
func (c *Coflows) StateOf(id coflow.ID) coflow.State { return max(c.newer[id], c.older[id]) }
