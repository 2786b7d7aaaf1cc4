package host

import "github.com/shufflefair/shufflefair/internal/coflow"

// A host remembers how flows ended, to answer a peer or a reader that comes late. These are bytes of memory.
const (
	outcomeBudget = 24 << 20 // for all coflows
	outcomeSize   = 160      // besides an error's text
)

// An outcome is how a flow ended.
type outcome struct {
	peer    coflow.Host
	anyPeer bool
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
