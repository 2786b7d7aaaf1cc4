package blackbox

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// arrivedBy reports whether the receiving application had taken all of f by t.
func (f *flow) arrivedBy(t moment) bool { return f.taken <= t && f.read.total() == f.size }

func exactlyOnce(r *record) (v verdict) {
	var verified int64
	var failed int
	for _, f := range r.flows {
		v.checked++
		verified += f.read.total()
		v.require(!f.garbled, "%v delivered a wrong byte", f)
		v.require(f.read.total() <= f.written.total(), "%v delivered more than was sent", f)
		v.require(f.receiver.err != nil || f.read.total() == f.size && !f.sender.aborted, "%v ended cleanly after %d of %d bytes", f, f.read.total(), f.size)
		v.require(f.sender.err != nil || f.arrivedBy(f.sender.at), "%v: the sender was told of success at %v, before the receiver had it all", f, f.sender.at)
		// An end can be expected to hear of the other's failure only if the two had met, and nothing stood between them.
		ending := span{f.life().to, max(f.sender.at, f.receiver.at)}
		reachable := f.read.total() > 0 && !r.suffered(f, ending, stopsData, time.Second)
		v.require(!reachable || !f.sender.hung && !f.receiver.hung, "%v hung at one end: sender %+v, receiver %+v", f, f.sender, f.receiver)
		if f.sender.err != nil {
			failed++
		}
	}
	v.margin = fmt.Sprintf("%d MB compared, %d flows failed visibly", verified/1e6, failed)
	return v
}

// flowsResume holds the documents to "a broken link or a restarted agent only delays it": a flow fails only if one of
// its applications gives up, its coflow is ended, or its agent is down when it is opened.
func flowsResume(r *record) (v verdict) {
	var resumed int
	for _, h := range r.histories() {
		ended := slices.ContainsFunc(h.answers(), func(c call) bool { return c.answer.State == client.Cancelled || c.answer.State == client.Failed })
		for _, f := range h.flows {
			openedWhileDown := f.read.total() == 0 && r.suffered(f, span{f.opened, f.opened + tick}, restarts, time.Second)
			if ended || openedWhileDown || f.sender.aborted || f.receiver.aborted {
				continue
			}
			v.checked++
			// A sender may see an error for a flow that arrived whole.
			v.require(f.arrivedBy(never-1), "%v failed for no reason: sender %v at %v, receiver %v at %v", f, f.sender.err, f.sender.at, f.receiver.err, f.receiver.at)
			if r.suffered(f, f.life(), stopsData, 0) {
				resumed++
			}
		}
	}
	v.margin = fmt.Sprintf("%d lived through a fault of their own agents or path", resumed)
	return v
}

func completeAfterAck(r *record) (v verdict) {
	endings := map[client.State]int{}
	waits := 0
	for k, h := range r.histories() {
		answers := h.answers()
		if len(answers) == 0 {
			continue
		}
		v.checked++
		last := answers[len(answers)-1].answer
		endings[last.State]++
		v.require(last.State.Ended(), "%v never ended: it is %v", k, last.State)
		v.require(last.State != client.Failed && last.State != client.Unverified || last.Reason != "", "%v is %v without a reason", k, last.State)
		if last.State == client.Unverified {
			v.require(h.isForConnections(), "%v is unverified, and was registered for streams", k)
			tookWord := slices.ContainsFunc(answers, func(c call) bool { return c.word && !c.answer.State.Ended() })
			wordless := slices.ContainsFunc(h.calls, func(c call) bool { return c.verb == seal && !c.word })
			v.require(wordless && !tookWord, "%v is unverified, and not for want of its job's word", k)
		}
		for _, c := range answers {
			if c.waits {
				waits++
				v.require(c.answer.State.Ended(), "%v was still %v when SealAndWait returned at %v", k, c.answer.State, c.to)
			}
		}
		first := slices.IndexFunc(answers, func(c call) bool { return c.answer.State == client.Complete })
		if first < 0 {
			continue
		}
		seen := answers[first]
		v.require(h.asked(seal) <= seen.to, "%v was complete at %v, before any seal", k, seen.to)
		needed := map[client.FlowID]uint32{} // the least attempt, by flow
		for id := range seen.answer.Flows {
			needed[id] = 0
		}
		if h.isForConnections() {
			v.require(slices.ContainsFunc(h.calls, func(c call) bool { return c.word && c.from <= seen.to }), "%v was complete at %v, without its job's word", k, seen.to)
			for _, f := range h.flows {
				needed[f.id.ID] = 0
			}
		}
		for _, c := range h.calls {
			maps.Copy(needed, c.attempts)
		}
		for id, least := range needed {
			arrived := slices.ContainsFunc(h.flows, func(f *flow) bool { return f.id.ID == id && f.id.Attempt >= least && f.arrivedBy(seen.to) })
			v.require(arrived, "%v was complete at %v, before flow %d had arrived in attempt %d or a later one", k, seen.to, id, least)
		}
		for _, c := range answers {
			v.require(c.from < seen.to || c.answer.State == client.Complete, "%v was complete at %v and %v at %v", k, seen.to, c.answer.State, c.to)
		}
	}
	v.margin = fmt.Sprintf("%v; %d answers to SealAndWait", endings, waits)
	return v
}

// serviceCounts checks docs/api.md: a count never falls, never exceeds what was sent, and is whole and final once
// complete. So it is known to the byte if no attempt was aborted. The job's word can complete a coflow before its hosts have
// reported, and then only an exact count must be whole.
func serviceCounts(r *record) (v verdict) {
	var exact, faulted int
	for k, h := range r.histories() {
		var shown curve
		var completed, final bool
		vouched := slices.ContainsFunc(h.calls, func(c call) bool { return c.word })
		for _, c := range h.counts() {
			v.checked++
			var sent, arrived int64
			whole := map[client.FlowID]bool{}
			for _, f := range h.flows {
				sent += f.written.at(c.to)
				// A flow that arrived counts even if its sender never heard so, unless another attempt stands for it.
				if f.arrivedBy(c.to) && (f.id.ID < c.answer.Flows || h.isForConnections()) && !whole[f.id.ID] {
					arrived = arrived + f.size
					whole[f.id.ID] = true
				}
			}
			count := c.answer.Service
			v.require(count >= shown.at(c.from), "%v fell from %d to %d bytes at %v", k, shown.at(c.from), count, c.to)
			v.require(count <= sent, "%v showed %d bytes at %v, of %d sent", k, count, c.to, sent)
			isWhole := c.answer.State == client.Complete && !(vouched && c.answer.ServiceIsLowerBound)
			v.require(!isWhole || completed || count >= arrived, "%v was complete at %v with %d bytes, of %d delivered", k, c.to, count, arrived)
			v.require(!final || count <= shown.total(), "%v changed its exact count at %v", k, c.to)
			final = final || c.answer.State.Ended() && !c.answer.ServiceIsLowerBound
			if !completed && isWhole && sent == arrived {
				exact++
				if slices.ContainsFunc(h.flows, func(f *flow) bool { return r.suffered(f, span{f.opened, c.to}, ^effect(0), 0) }) {
					faulted++
				}
			}
			completed = completed || isWhole
			shown = append(shown, point{c.to, max(count, shown.total())})
		}
	}
	v.margin = fmt.Sprintf("%d final counts were known to the byte, %d of them through a fault", exact, faulted)
	return v
}

// serviceRollback compares each coflow's first answer after a leader's fall with what had been delivered before it.
// That no count falls below one that was shown, or rises above what was sent, is left to serviceCounts. An answer may
// withhold the count while a host is unheard, and the next one that shows it is then held to the same.
func serviceRollback(r *record) (v verdict) {
	var worst time.Duration
	histories := r.histories()
	withheld := 0
	for k, h := range histories {
		for _, c := range h.answers() {
			if c.answer.Service == client.Withheld {
				withheld++
				v.require(c.answer.ServiceInDoubt != "", "%v had its count withheld at %v, with no reason", k, c.to)
				v.require(r.mayBeUnheard(c.span), "%v had its count withheld at %v, with every host heard: %s", k, c.to, c.answer.ServiceInDoubt)
			}
		}
	}
	for _, x := range r.faults {
		if x.effects&losesLeader == 0 {
			continue
		}
		for k, h := range histories {
			answers := h.counts()
			first := slices.IndexFunc(answers, func(c call) bool { return c.to > x.sure.from+5*tick })
			if first < 0 || first > 0 && answers[first-1].answer.State.Ended() {
				continue
			}
			if state := answers[first].answer.State; state == client.Cancelled || state == client.Failed {
				continue // Such a coflow keeps its last checkpoint, which may be from before the fault.
			}
			count := answers[first].answer.Service
			lost := time.Duration(0)
			owed := r.reportable(h.flows, x.from)
			if owed.at(x.from-time.Second) == 0 {
				continue
			}
			for owed.at(x.from-lost) > count {
				lost += tick
			}
			v.checked++
			worst = max(worst, lost)
			v.require(lost <= time.Second, "%v lost %v of service in %s at %v", k, lost, x.name, x.from)
		}
	}
	v.margin = fmt.Sprintf("at worst %v rolled back, of 1s; %d counts withheld", worst, withheld)
	return v
}

// mayBeUnheard reports whether a leader may have lacked some host's report during s. It cannot tell which hosts a job has used,
// and it trusts a restarted agent a second after it has heard it. A new leader has heard nobody, whatever has caused its election.
func (r *record) mayBeUnheard(s span) bool {
	isYoung := func(elected moment) bool { return s.overlaps(span{elected - tick, elected + settleTime}) }
	return slices.ContainsFunc(r.elections, isYoung) || slices.ContainsFunc(r.faults, func(x fault) bool {
		return x.effects&(stopsLeases|restarts|losesLeader) != 0 && s.overlaps(span{x.from, x.to + settleTime + time.Second})
	})
}

// reportable sums the deliveries that a leader who fell at t could know of. A delivery is left out only if a fault may
// have kept it from being reported within a second, and one of its agents then restarted.
func (r *record) reportable(flows []*flow, t moment) (sum curve) {
	for _, f := range flows {
		var before int64
		for _, p := range f.read {
			if p.at > t {
				break
			}
			heard := !r.suffered(f, span{p.at, min(p.at+time.Second, t-1)}, stopsData|stopsLeases|losesLeader, settleTime)
			if heard || !r.suffered(f, span{p.at, t - 1}, restarts, 0) {
				sum = append(sum, point{p.at, p.total - before})
			}
			before = p.total
		}
	}
	slices.SortFunc(sum, func(a, b point) int { return int(a.at - b.at) })
	for i := 1; i < len(sum); i++ {
		sum[i].total += sum[i-1].total
	}
	return sum
}
