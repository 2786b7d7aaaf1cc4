// Package ahead finds out whose bytes a coflow has waited for on one port.
//
// It is not enough to see who else has used the port. A coflow that is held at its sender leaves its receiver's port idle, and
// whoever fills that is not in its way. So only the bytes count that pass while the port itself holds one of the coflow's flows.
//
// The port keeps a total for each tenant. A coflow copies those when a hold begins, and takes the difference when it ends.
// So a byte costs the same however many coflows wait for it.
//
// The reasons are in journal/decisions/who-was-ahead.md.
package ahead

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// A port tells so many tenants apart, and starts afresh once it has half as many and holds nothing.
	maxTenants = 256
	// maxSpare bounds the copies that are kept for the next holds.
	maxSpare = 64

	// A coflow's waits on a port are told if they come to leastWait, and each if it is at least one part in mostParts.
	leastWait = time.Millisecond
	mostParts = 50
)

// A Port counts what has passed one port. Its zero value is ready.
type Port struct {
	tenants []coflow.Tenant
	passed  []coflow.Bytes // in the order of tenants
	total   coflow.Bytes
	holding int // how many coflows
	spare   [][]coflow.Bytes
}

// A Coflow is one coflow on one port. Its zero value is ready.
type Coflow struct {
	slot  int32 // where its tenant last was in the port's lists
	held  int32 // how many of its flows
	waits []wire.Wait

	// These are from the beginning of the present hold, and have since risen by the coflow's own bytes.
	since  coflow.Time
	total  coflow.Bytes
	passed []coflow.Bytes
}

// Passed counts bytes of a tenant's coflow.
func (p *Port) Passed(c *Coflow, tenant coflow.Tenant, n coflow.Bytes) {
	p.total += n
	c.total += n
	if int(c.slot) >= len(p.tenants) || p.tenants[c.slot] != tenant {
		slot, found := p.slotOf(tenant)
		if !found {
			return
		}
		c.slot = int32(slot)
	}
	p.passed[c.slot] += n
	if c.held > 0 {
		for int(c.slot) >= len(c.passed) {
			c.passed = append(c.passed, 0)
		}
		c.passed[c.slot] += n
	}
}

func (p *Port) slotOf(tenant coflow.Tenant) (slot int, found bool) {
	if slot := slices.Index(p.tenants, tenant); slot >= 0 {
		return slot, true
	}
	if p.holding == 0 && len(p.tenants) >= maxTenants/2 {
		p.tenants, p.passed = p.tenants[:0], p.passed[:0]
	}
	if len(p.tenants) == maxTenants {
		return 0, false
	}
	p.tenants, p.passed = append(p.tenants, tenant), append(p.passed, 0)
	return len(p.tenants) - 1, true
}

// Hold says that one of a coflow's flows has begun to wait for its turn on the port.
func (p *Port) Hold(now coflow.Time, c *Coflow) {
	c.held++
	if c.held > 1 {
		return
	}
	p.holding++
	if last := len(p.spare) - 1; last >= 0 {
		c.passed, p.spare = p.spare[last], p.spare[:last]
	}
	p.mark(now, c)
}

func (p *Port) mark(now coflow.Time, c *Coflow) {
	c.since, c.total, c.passed = now, p.total, append(c.passed[:0], p.passed...)
}

// Release undoes one Hold.
func (p *Port) Release(now coflow.Time, c *Coflow, capacity coflow.Rate) {
	c.held--
	if c.held > 0 {
		return
	}
	p.charge(now, c, capacity)
	p.holding--
	if len(p.spare) < maxSpare {
		p.spare = append(p.spare, c.passed)
	}
	c.passed = nil
}

// charge divides the present hold among the tenants whose bytes have passed. They took no longer than the port needs for
// them, and no longer than the hold, although a kernel's bytes are seen in lumps.
func (p *Port) charge(now coflow.Time, c *Coflow, capacity coflow.Rate) {
	others := p.total - c.total
	if others <= 0 || now <= c.since || capacity <= 0 {
		return
	}
	perByte := min(float64(now-c.since)/float64(others), float64(time.Second)/float64(capacity))
	for slot, n := range p.passed {
		if slot < len(c.passed) {
			n -= c.passed[slot]
		}
		if n > 0 {
			c.add(p.tenants[slot], time.Duration(float64(n)*perByte))
		}
	}
}

func (c *Coflow) add(tenant coflow.Tenant, waited time.Duration) {
	for i := range c.waits {
		if c.waits[i].Tenant == tenant {
			c.waits[i].Time += waited
			return
		}
	}
	if len(c.waits) < maxTenants {
		c.waits = append(c.waits, wire.Wait{Tenant: tenant, Time: waited})
	}
}

// AppendWaits appends those of a coflow that are worth telling, each with the coflow and the side of a pattern.
func (p *Port) AppendWaits(all []wire.Wait, now coflow.Time, c *Coflow, capacity coflow.Rate, pattern wire.Wait) []wire.Wait {
	if c.held > 0 {
		p.charge(now, c, capacity)
		p.mark(now, c)
	}
	var total time.Duration
	for _, w := range c.waits {
		total += w.Time
	}
	for _, w := range c.waits {
		if total >= leastWait && w.Time >= total/mostParts {
			pattern.Tenant, pattern.Time = w.Tenant, w.Time
			all = append(all, pattern)
		}
	}
	return all
}

// Forget drops a coflow's waits so far. It follows AppendWaits.
func (c *Coflow) Forget() { c.waits = c.waits[:0] }
