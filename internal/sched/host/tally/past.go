package tally

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// maxPastLosses bounds the losses that are remembered of coflows which have failed.
const maxPastLosses = 1 << 10

// Past is what remains of the tallies of ended coflows. A restored backup may make a failed coflow active again, so its
// loss is repeated in each new epoch. The zero value is that of a new agent.
type Past struct {
	losses []wire.CoflowTally
	due    bool
}

// Keep takes the tally of a coflow that has ended.
func (p *Past) Keep(c *Coflow, id coflow.ID, state coflow.State) {
	keep := func(t wire.CoflowTally) {
		if t.Outcome == coflow.Lost && !state.Finished() {
			p.losses = append(p.losses[max(len(p.losses)+1-maxPastLosses, 0):], t)
		}
	}
	keep(wire.CoflowTally{Coflow: id, Tally: c.own})
	for _, e := range c.atExit {
		keep(e.CoflowTally)
	}
}

// Repeat has the losses reported again. It returns whether there are any.
func (p *Past) Repeat() (due bool) {
	p.due = len(p.losses) > 0
	return p.due
}

// Take returns the losses once after each Repeat.
func (p *Past) Take() []wire.CoflowTally {
	if !p.due {
		return nil
	}
	p.due = false
	return slices.Clone(p.losses)
}

// Forget follows the loss of all tallies.
func (p *Past) Forget() { p.losses = nil }
