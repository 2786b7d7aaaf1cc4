// Package outcome remembers how flows and coflows ended, so that a host can answer a peer or a reader that comes late.
// Its memory is bounded, at the expense of the tenant that takes most.
package outcome

import (
	"iter"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// These are in bytes of memory.
const (
	// Budget is for the caches of all coflows.
	Budget           = 24 << 20
	deliveriesBudget = 8 << 20
	entrySize        = 160 // besides an error's text
)

// A Flow is how one ended.
type Flow struct {
	Peer    coflow.Host
	AnyPeer bool // The sender is not known, since the flow ended under an earlier agent.
	Writer  coflow.Writer
	Size    coflow.Bytes
	Err     error
}

// DeliveredBy reports whether that sender has delivered the flow whole.
func (f Flow) DeliveredBy(peer coflow.Host, writer coflow.Writer) bool {
	return f.Err == nil && (f.Peer == peer || f.AnyPeer) && !f.Writer.Differs(writer)
}

// A Cache has the ended flows of one coflow on one port. The zero value is empty.
type Cache struct{ newer, older generation }

type generation struct {
	byKey map[coflow.FlowKey]Flow
	size  int
}

// Add remembers a flow until Trim has twice needed its room.
func (c *Cache) Add(key coflow.FlowKey, how Flow) {
	if c.newer.byKey == nil {
		c.newer.byKey = map[coflow.FlowKey]Flow{}
	}
	c.newer.byKey[key] = how
	c.newer.size += entrySize
	if how.Err != nil {
		c.newer.size += len(how.Err.Error())
	}
}

// Forget lets a flow be opened again.
func (c *Cache) Forget(key coflow.FlowKey) {
	delete(c.newer.byKey, key)
	delete(c.older.byKey, key)
}

// Find returns how a flow last ended.
func (c *Cache) Find(key coflow.FlowKey) (how Flow, known bool) {
	how, known = c.newer.byKey[key]
	if !known {
		how, known = c.older.byKey[key]
	}
	return how, known
}

// charge counts the newer generation at least twice, so that dropping one generation is enough to meet the budget.
func (c *Cache) charge() int { return c.newer.size + max(c.newer.size, c.older.size) }

// Trim keeps all of a host's caches within Budget.
func Trim(caches iter.Seq2[coflow.Tenant, *Cache]) {
	total := 0
	for _, c := range caches {
		total += c.charge()
	}
	for total > Budget {
		charges := map[coflow.Tenant]int{}
		greediest := coflow.Tenant(0)
		for tenant, c := range caches {
			charges[tenant] += c.charge()
			if charges[tenant] > charges[greediest] {
				greediest = tenant
			}
		}
		for tenant, c := range caches {
			if tenant == greediest {
				total -= c.charge()
				*c = Cache{older: c.newer}
				total += c.charge()
			}
		}
	}
}
