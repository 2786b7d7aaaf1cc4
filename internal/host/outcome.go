package host

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A host remembers how flows ended, to answer a peer or a reader that comes late. These are bytes of memory.
const (
	outcomeBudget = 24 << 20 // for all coflows
	retiredBudget = 4 << 20  // for each generation of the deliveries of ended coflows
	outcomeSize   = 160      // besides an error's text
)

// An outcome is how a flow ended.
type outcome struct {
	peer    coflow.Host
	anyPeer bool
	writer  coflow.Writer
	size    coflow.Bytes
	err     error
}

// outcomes keeps two generations, the newer first.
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
	if newer.size += outcomeSize; how.err != nil {
		newer.size += len(how.err.Error())
	}
}

func (o *outcomes) find(key coflow.FlowKey) (how outcome, known bool) {
	if how, known = o[0].byKey[key]; !known {
		how, known = o[1].byKey[key]
	}
	return how, known
}

// deliveredBy returns a flow's outcome, if that sender has delivered it whole.
func (h *Host) deliveredBy(u *use, key coflow.FlowKey, peer coflow.Host, writer coflow.Writer) (outcome, bool) {
	past, known := u.ports[coflow.Ingress].past.find(key)
	if !known {
		past, known = h.retired.find(key)
	}
	return past, known && past.err == nil && (past.peer == peer || past.anyPeer) && !past.writer.Differs(writer)
}

// keepDeliveries remembers an ended coflow's flows for as long as there is room. A sender that was down or cut off
// when its Done was sent can then still be told the truth.
func (h *Host) keepDeliveries(u *use) {
	for _, generation := range u.ports[coflow.Ingress].past {
		if generation.size > retiredBudget { // One huge coflow must not displace all others.
			continue
		}
		for key, how := range generation.byKey {
			if how.err == nil && key.Flow < coflow.FirstTunnelFlow {
				h.retire(key, how)
			}
		}
	}
}

func (h *Host) retire(key coflow.FlowKey, how outcome) {
	if h.retired[0].size >= retiredBudget {
		h.retired = outcomes{1: h.retired[0]}
	}
	h.retired.add(key, how)
}

// Recognize says whose bytes a reader that has just been attached had from an earlier agent. No other may add to them.
func (h *Host) Recognize(now coflow.Time, in *Inbound, writer coflow.Writer) {
	if in.Writer.Differs(writer) {
		h.failInbound(now, in, fmt.Errorf("a second writer has opened it: %w", ErrDuplicateFlow))
	} else if writer != 0 {
		in.Writer = writer
	}
}

// outcomesCharge counts a newer generation at least twice, so that one is enough to meet the budget once it is the older.
func (u *use) outcomesCharge() (charge int) {
	for side := range u.ports {
		o := &u.ports[side].past
		charge += o[0].size + max(o[0].size, o[1].size)
	}
	return charge
}

// forgetOutcomes keeps to the budget at the expense of the tenant that takes most of it.
func (h *Host) forgetOutcomes() {
	total := 0
	for _, u := range h.order {
		total += u.outcomesCharge()
	}
	for total > outcomeBudget {
		charges, greediest := map[coflow.Tenant]int{}, coflow.Tenant(0)
		for _, u := range h.order {
			if charges[u.ticket.Tenant] += u.outcomesCharge(); charges[u.ticket.Tenant] > charges[greediest] {
				greediest = u.ticket.Tenant
			}
		}
		for _, u := range h.order {
			if u.ticket.Tenant == greediest {
				total -= u.outcomesCharge()
				u.forgetful = u.forgetful || u.ports[coflow.Ingress].past[1].size > 0
				for side := range u.ports {
					past := &u.ports[side].past
					*past = outcomes{1: past[0]}
				}
				total += u.outcomesCharge()
			}
		}
	}
}
