package counts

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Saved is a mark in a form that can outlive the agent.
type Saved struct {
	Life   coflow.Life
	Tenant coflow.Tenant
	wire.Mark
}

// Version grows whenever a mark rises.
func (k *Keeper) Version() uint64 { return k.version }

// HasUnsaved reports whether any mark has risen since the last AppendUnsaved.
func (k *Keeper) HasUnsaved() bool { return len(k.unsaved) > 0 }

// AppendUnsaved appends the marks that have risen since its last call.
func (k *Keeper) AppendUnsaved(saved []Saved, life coflow.Life) []Saved {
	for _, m := range k.unsaved {
		m.unsaved = false
	}
	saved = appendSaved(saved, life, k.unsaved)
	clear(k.unsaved)
	k.unsaved = k.unsaved[:0]
	return saved
}

// AppendAll appends the coflow's marks.
func (c *Coflow) AppendAll(saved []Saved, life coflow.Life) []Saved {
	return appendSaved(saved, life, c.all)
}

func appendSaved(saved []Saved, life coflow.Life, marks []*mark) []Saved {
	for _, m := range marks {
		if !m.forgotten {
			saved = append(saved, Saved{life, m.tenant, m.Mark})
		}
	}
	return saved
}

// Restore takes over a mark that an earlier agent has saved, and has it reported.
func (k *Keeper) Restore(c *Coflow, saved wire.Mark) {
	m := k.markOf(c, coflow.FlowKey{Coflow: c.id, Flow: saved.Flow, Attempt: saved.Attempt})
	m.pressing = true
	k.mergeMark(m, saved)
	c.partial = true
}
