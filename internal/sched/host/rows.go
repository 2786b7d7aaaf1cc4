package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Each coflow that has moved costs the leader a row, some sums and perhaps a tally on each of its hosts, and a trickle is
// enough. So these keep to their tenant's rate, beyond which its coflows take turns.
//
// The leader takes a report without a row to say that nothing has changed, and may complete the coflow on that. So a row waits
// only while the last one keeps the coflow from completing too soon. Otherwise it goes at once and says Held, and the next waits.

// A toldRow is what the leader was last told of a coflow.
type toldRow struct {
	open, held bool
	bytes      coflow.Bytes // through both ports
	isLast     bool         // The coflow has ended.
	waits      bool         // The coflow has not had its turn since.
}

// takeRows adds to a report the rows and the sums of the coflows that have changed, or of all if it is a full one.
func (rp *reporter) takeRows(now coflow.Time, r *wire.Report, counts bool) {
	eventful := len(rp.coflows.changed)             // The rest have merely grown.
	if counts || rp.terms.Rules().Policy.IsAalo() { // Aalo's score is a sum that only the leader can make.
		for _, c := range rp.coflows.all {
			if c.grown[coflow.Ingress] || c.grown[coflow.Egress] && rp.timer.CountsSent(c.id) || counts && c.counts.HasUntoldSum() {
				rp.coflows.noteChanged(c)
			}
		}
	}
	if r.Full {
		rp.coflows.changed = append(rp.coflows.changed[:0], rp.coflows.all...)
	}
	paced := !r.Full && !rp.terms.Rules().IsCentral() // Under a central policy the rows are all that ranks a coflow.
	r.Coflows = make([]wire.HostCoflow, 0, len(rp.coflows.changed))
	rp.coflows.changed = slices.DeleteFunc(rp.coflows.changed, func(c *hostCoflow) bool {
		eventful--
		switch tenant := c.ticket.Tenant; {
		case c.id.Standing():
		case c.state.Ended():
			rp.tellOutliving(now, r, c)
			rp.tellLastRow(now, r, c)
			r.Marks = rp.counts.keeper.AppendSums(r.Marks, &c.counts, r.Full, true)
		case paced && !rp.quota.AllowsRows(tenant):
			if safe := c.told.held || c.told.open && !c.isHeld(); !safe {
				c.tellRow(now, r, true)
			}
			c.told.waits = true
			return false
		default:
			before := len(r.Coflows) + len(r.Marks)
			rowWaits := paced && eventful < 0 && rp.growsSlowly(c)
			if !rowWaits {
				c.tellRow(now, r, c.isHeld())
			}
			r.Marks = rp.counts.keeper.AppendSums(r.Marks, &c.counts, r.Full, eventful >= 0)
			if paced {
				rp.quota.SpendRows(tenant, len(r.Coflows)+len(r.Marks)-before)
			}
			if rowWaits {
				c.changed = false
				return true
			}
		}
		c.changed, c.stirred, c.told.waits = false, false, false
		c.grown = [2]bool{}
		return true
	})
}

// growsSlowly reports whether the row of a coflow that has merely grown may wait. An observing host's rows are recorded, and never do.
func (rp *reporter) growsSlowly(c *hostCoflow) bool {
	return c.told.open && c.awaited() > 0 && c.told.held == c.isHeld() && !rp.terms.Observing() && !rp.timer.TellsGrowth(c.id, c.told.bytes, c.portBytes())
}

func (c *hostCoflow) portBytes() coflow.Bytes {
	return c.ports[coflow.Egress].Bytes + c.ports[coflow.Ingress].Bytes
}

// isHeld reports whether the coflow must not complete, even if it has no flow here.
func (c *hostCoflow) isHeld() bool { return c.holds > 0 || c.tally.Open() > 0 || c.tallyQueued }

func (c *hostCoflow) reportedPorts(now coflow.Time) [2]wire.PortCoflow {
	ports := [2]wire.PortCoflow{c.ports[0].PortCoflow, c.ports[1].PortCoflow}
	ports[coflow.Egress].Open -= c.dismissed
	ports[coflow.Ingress].Busy = c.busy.read(now)
	return ports
}

func (c *hostCoflow) tellRow(now coflow.Time, r *wire.Report, held bool) {
	row := wire.HostCoflow{
		Coflow: c.id, Held: held, Stirred: c.stirred, Rest: c.rest.kind,
		Ports: c.reportedPorts(now),
	}
	if r.Full {
		row.StillFor = (now - c.stirredAt).Truncate(time.Second)
	}
	r.Coflows = append(r.Coflows, row)
	for _, far := range c.rest.farEnds {
		r.FarEnds = append(r.FarEnds, wire.FarEnd{Coflow: c.id, Host: far})
	}
	c.told = toldRow{open: c.awaited() > 0, held: held, bytes: c.portBytes()}
}

// tellLastRow repeats that of a coflow which has waited in a full report, since the last leader may have died before it made its record.
func (rp *reporter) tellLastRow(now coflow.Time, r *wire.Report, c *hostCoflow) {
	before := len(r.Waits)
	if (!c.told.isLast || r.Full) && before < wire.MaxWaits {
		r.Waits = rp.coflows.appendWaits(r.Waits, now, c, c.id)
	}
	if len(r.Waits) > before || !c.told.isLast && c.portBytes() != c.told.bytes {
		r.LastRows = append(r.LastRows, wire.HostCoflow{Coflow: c.id, Ports: c.reportedPorts(now)})
	}
	c.told.isLast = true
}
