package host

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A host remembers how flows ended, to answer a peer or a reader that comes late. These constants are in bytes of memory.
const (
	outcomeBudget       = 24 << 20 // for all coflows
	oldDeliveriesBudget = 8 << 20  // for the deliveries of ended coflows, and of earlier agents
	outcomeSize         = 160      // besides an error's text
)

// An outcome is how a flow ended.
type outcome struct {
	peer    coflow.Host
	anyPeer bool // the sender is not known, since the flow ended under an earlier agent
	writer  coflow.Writer
	size    coflow.Bytes
	err     error
}

// outcomes is a cache of two generations, the newer first. Dropping the older one bounds it.
type outcomes [2]struct {
	byKey map[coflow.FlowKey]outcome
	size  int
}

func (o *outcomes) add(key coflow.FlowKey, how outcome) {
	newer := &o[0]
	if newer.byKey == nil {
		newer.byKey = map[coflow.FlowKey]outcome{}
	}
	newer.byKey[key] = how
	newer.size += outcomeSize
	if how.err != nil {
		newer.size += len(how.err.Error())
	}
}

func (o *outcomes) forget(key coflow.FlowKey) {
	delete(o[0].byKey, key)
	delete(o[1].byKey, key)
}

func (o *outcomes) find(key coflow.FlowKey) (how outcome, known bool) {
	how, known = o[0].byKey[key]
	if !known {
		how, known = o[1].byKey[key]
	}
	return how, known
}

// deliveredBy returns a flow's outcome, if that sender has delivered it whole.
func (h *Host) deliveredBy(c *hostCoflow, key coflow.FlowKey, peer coflow.Host, writer coflow.Writer) (outcome, bool) {
	past, known := c.ports[coflow.Ingress].outcomes.find(key)
	if !known {
		past, known = h.oldDeliveries.find(key)
	}
	return past, known && past.err == nil && (past.peer == peer || past.anyPeer) && !past.writer.Differs(writer)
}

// keepDeliveries remembers an ended coflow's delivered flows for as long as there is room. A sender that was down or
// cut off when its Done was sent can then still be told of its success.
func (h *Host) keepDeliveries(c *hostCoflow) {
	for _, generation := range c.ports[coflow.Ingress].outcomes {
		if generation.size > oldDeliveriesBudget/2 { // One huge coflow must not displace all others.
			continue
		}
		for key, how := range generation.byKey {
			if how.err == nil && key.Flow < coflow.FirstTunnelFlow {
				h.rememberDelivery(key, how)
			}
		}
	}
}

// deliveries are the outcomes of delivered flows that no coflow holds.
type deliveries struct {
	byKey    map[coflow.FlowKey]outcome
	byTenant map[coflow.Tenant][]coflow.FlowKey // oldest first
}

func (d *deliveries) find(key coflow.FlowKey) (how outcome, known bool) {
	how, known = d.byKey[key]
	return how, known
}

// rememberDelivery takes a flow of a coflow that the host still has. It makes room at the expense of the tenant that takes most.
func (h *Host) rememberDelivery(key coflow.FlowKey, how outcome) {
	d := &h.oldDeliveries
	if d.byKey == nil {
		*d = deliveries{map[coflow.FlowKey]outcome{}, map[coflow.Tenant][]coflow.FlowKey{}}
	}
	if len(d.byKey) >= oldDeliveriesBudget/outcomeSize {
		greediest := slices.MaxFunc(slices.Sorted(maps.Keys(d.byTenant)), func(a, b coflow.Tenant) int { return len(d.byTenant[a]) - len(d.byTenant[b]) })
		keys := d.byTenant[greediest]
		oldest := len(keys)/4 + 1
		for _, key := range keys[:oldest] {
			delete(d.byKey, key)
		}
		d.byTenant[greediest] = slices.Clone(keys[oldest:])
	}
	if _, known := d.byKey[key]; !known {
		tenant := h.coflowsByID[key.Coflow].ticket.Tenant
		d.byTenant[tenant] = append(d.byTenant[tenant], key)
	}
	d.byKey[key] = how
}

// ExpectWriter says which writer a newly attached reader has heard of, if any. No other may write the flow, and that
// one must open it in time.
func (h *Host) ExpectWriter(now coflow.Time, in *Inbound, writer coflow.Writer) {
	if in.Writer.Differs(writer) {
		h.failInbound(now, in, fmt.Errorf("a second writer has opened it: %w", ErrDuplicateFlow))
	} else if writer != 0 {
		in.Writer = writer
		if !in.opened() {
			in.lostAt = min(in.lostAt, now)
		}
	}
}

// ExpectReader says that an attempt belongs to a reader that it had under an earlier agent. If another reader has come
// first, that one is refused, and the attempt itself is as it was before.
func (h *Host) ExpectReader(now coflow.Time, key coflow.FlowKey, reader coflow.Reader) {
	if in := h.inbound.byKey[key]; in != nil && in.hasReader() && !in.linked() && in.Reader.Differs(reader) {
		h.endInbound(now, in, fmt.Errorf("it has had another reader: %w", ErrDuplicateFlow))
		in.coflow.ports[coflow.Ingress].outcomes.forget(key)
	}
}

// outcomesCharge is the memory that a coflow's outcomes count for. It counts the newer generation at least twice, so
// that dropping one generation is enough to meet the budget.
func (c *hostCoflow) outcomesCharge() (charge int) {
	for side := range c.ports {
		o := &c.ports[side].outcomes
		charge += o[0].size + max(o[0].size, o[1].size)
	}
	return charge
}

// forgetOutcomes keeps to the budget at the expense of the tenant that takes most of it.
func (h *Host) forgetOutcomes() {
	total := 0
	for _, c := range h.coflows {
		total += c.outcomesCharge()
	}
	for total > outcomeBudget {
		charges := map[coflow.Tenant]int{}
		greediest := coflow.Tenant(0)
		for _, c := range h.coflows {
			charges[c.ticket.Tenant] += c.outcomesCharge()
			if charges[c.ticket.Tenant] > charges[greediest] {
				greediest = c.ticket.Tenant
			}
		}
		for _, c := range h.coflows {
			if c.ticket.Tenant == greediest {
				total -= c.outcomesCharge()
				for side := range c.ports {
					past := &c.ports[side].outcomes
					*past = outcomes{1: past[0]}
				}
				total += c.outcomesCharge()
			}
		}
	}
}
