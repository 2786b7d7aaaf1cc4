package counts

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Saved is a watermark in a form that can outlive the agent.
type Saved struct {
	Life   coflow.Life
	Tenant coflow.Tenant
	wire.Watermark
}

// Version grows whenever a watermark rises.
func (k *Keeper) Version() uint64 { return k.version }

// HasUnsaved reports whether any watermark has risen since the last AppendUnsaved.
func (k *Keeper) HasUnsaved() bool { return len(k.unsaved) > 0 }

// AppendUnsaved appends the watermarks that have risen since its last call.
func (k *Keeper) AppendUnsaved(saved []Saved, life coflow.Life) []Saved {
	for _, m := range k.unsaved {
		m.unsaved = false
	}
	saved = appendSaved(saved, life, k.unsaved)
	clear(k.unsaved)
	k.unsaved = k.unsaved[:0]
	return saved
}

// AppendAll appends the coflow's watermarks.
func (c *Coflow) AppendAll(saved []Saved, life coflow.Life) []Saved {
	return appendSaved(saved, life, c.all)
}

func appendSaved(saved []Saved, life coflow.Life, watermarks []*watermark) []Saved {
	for _, m := range watermarks {
		if !m.forgotten {
			saved = append(saved, Saved{life, m.tenant, m.Watermark})
		}
	}
	return saved
}

// Restore takes over a watermark that an earlier agent has saved, and has it reported.
func (k *Keeper) Restore(c *Coflow, saved wire.Watermark) {
	m := k.markOf(c, coflow.FlowKey{Coflow: c.id, Flow: saved.Flow, Attempt: saved.Attempt})
	m.pressing = true
	k.mergeMark(m, saved)
	c.partial = true
}
