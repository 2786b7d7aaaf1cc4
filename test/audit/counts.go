//go:build linux

package main

import (
	"fmt"
	"slices"
	"sort"

	"github.com/shufflefair/shufflefair/client"
)

// away is when one of a flow's agents may have been out of contact with the leader.
func (v *verdict) away(a *attempt) spans {
	const reconnect = 2 * sec // how long after a fault that may last
	key := [2]string{hostName(a.Src), hostName(a.Dst)}
	if _, ok := v.excuses[key]; !ok {
		var list spans
		for _, f := range v.Faults {
			if slices.Contains(f.Unsure, a.Src) || slices.Contains(f.Unsure, a.Dst) {
				list = append(list, span{f.From, f.To + reconnect})
			}
		}
		v.excuses[key] = list.merged()
	}
	return v.excuses[key]
}

func (v *verdict) hostAway(h int) spans { return v.away(&attempt{Spec: flow{Src: h, Dst: h}}) }

// contact is the end of the latest whole second before t in which both agents were in contact with a leader.
func (v *verdict) contact(a *attempt, t int64) int64 {
	for _, gap := range slices.Backward(v.away(a)) {
		if gap.from < t && t <= gap.to+sec {
			t = gap.from
		}
	}
	return t
}

// withheld judges an answer that shows no count. A leader cannot tell which hosts a job has used, so any that it has not
// heard will do. It trusts a restarted agent a second after it has heard it. A term can begin seconds after the fault
// that led to it, and its leader has then heard nobody.
func (v *verdict) withheld(p string, k call) {
	unheard := func(h int) bool {
		starting := func(f *fault) bool {
			return slices.Contains(f.Agents, h) && f.From <= k.To && k.From <= v.recovered(h, f)+sec
		}
		return v.hostAway(h).overlap(k.From-sec, k.To+1) > 0 || slices.ContainsFunc(v.Faults, starting)
	}
	newTerm := slices.ContainsFunc(v.Terms, func(began int64) bool { return began <= k.To && k.From <= began+settling })
	if k.Doubt == "" {
		v.wrong(p, k.To, "%s: %s withholds the count, and does not say why", k.Name, k.Op)
	} else if !newTerm && !slices.ContainsFunc(v.Plan.everyHost(), unheard) {
		v.fail(p, k.To, "%s: %s withholds the count, though the leader must have heard every host: %s", k.Name, k.Op, k.Doubt)
	}
}

// rollback holds every answer to what the promise would demand if the leader had been lost just before it.
func (v *verdict) rollback(p string) {
	const framing = 64 // at most, for a connection: our key, its answer, and the agents' own bytes
	worst, finals, flagged := int64(0), 0, 0
	for name, calls := range v.calls {
		flows := v.attempts[name]
		if len(flows) == 0 {
			continue
		}
		end, ended := v.ending(name)
		if finished(end.State) {
			finals++
			if calls[len(calls)-1].LowerBound {
				flagged++
			}
		}
		told := map[string]bool{} // one report of each kind is enough for a coflow
		tell := func(report func(string, int64, string, ...any), at int64, format string, args ...any) {
			if !told[format] {
				report(p, at, format, args...)
			}
			told[format] = true
		}
		openUntil := never
		if ended {
			openUntil = v.openUntil(end)
		}
		shown := make([]int64, len(calls)+1)
		for i, k := range calls {
			shown[i+1] = max(shown[i], k.Service)
			if k.Answer != "ok" {
				continue
			}
			v.checked[p]++
			if k.Service == client.Withheld {
				v.withheld(p, k)
				continue
			}
			if was := shown[sort.Search(i, func(j int) bool { return calls[j].To >= k.From })]; k.Service < was {
				v.wrong(p, k.To, "%s: the count fell from %d to %d", name, was, k.Service)
			}
			sent := int64(0)
			for _, a := range flows {
				sent += a.writtenBy(k.To)
				if a.Via == viaPool {
					sent += framing * int64(1+len(a.Writes)) // it may be moved after each write
				} else if a.connection() {
					sent += framing
				}
			}
			if k.Service > sent {
				tell(v.wrong, k.To, "%s: the count is %d, and only %d had been written", name, k.Service, sent)
			}
			if finished(k.State) {
				if due := v.finalCount(k, end, openUntil); k.Service < due {
					tell(v.wrong, k.To, "%s is %v with a count of %d%s, and its flows have %d", name, k.State, k.Service, when(k.LowerBound, " or more"), due)
				}
				if k.LowerBound && k.From > end.To+settling && !v.troubled(end) {
					tell(v.fail, k.To, "%s met no fault, and its final count is only a lower bound", name)
				}
			}
			// An end makes the count final, so it is held to a time at which the coflow had not ended.
			open := k.From
			if k.State.Ended() {
				open = min(open, openUntil)
			}
			delivered := func(lag int64) (n int64) {
				for _, a := range flows {
					n += a.readBy(v.contact(a, open) - lag)
				}
				return n
			}
			if due := delivered(sec); due > k.Service {
				tell(v.fail, open, "%s: %s shows %d, and %d had been read a second before", name, k.Op, k.Service, due)
			}
			for worst < 5*sec && delivered(worst) > k.Service {
				worst += 10 * ms
			}
		}
	}
	v.worst[p] = fmt.Sprintf("a count was at most %.2f s behind; %d of %d final counts were lower bounds", s(worst), flagged, finals)
}

// openUntil is the latest time at which a coflow cannot yet have come to its end.
func (v *verdict) openUntil(end call) int64 {
	switch end.State {
	case client.Failed:
		if at := v.doomed(end.Name); at != never {
			return at
		}
		return 0 // complete_after_ack reports it
	case client.Cancelled:
		return v.firstAsked(end.Name, "cancel")
	}
	at := v.firstAsked(end.Name, "seal")
	for _, k := range v.calls[end.Name] {
		if k.State == client.Active {
			at = max(at, k.From)
		}
	}
	if end.State == client.Unverified {
		return at
	}
	flows := v.attempts[end.Name]
	for _, a := range flows {
		first := !slices.ContainsFunc(flows, func(b *attempt) bool { return b.ID == a.ID && b.taken() < a.taken() })
		if taken := a.taken(); taken <= end.To && (first || a.connection()) {
			at = max(at, taken)
		}
	}
	return at
}

// finalCount is the least that an answer may show for a coflow that has run its course. Unless it says that it is a lower
// bound, that is every attempt which had arrived by the end, and all but the last second of the others, whether or not their
// agents were in contact. Even a lower bound has the size of each stream, unless the job's word stood in for its acknowledgement.
func (v *verdict) finalCount(k, end call, openUntil int64) (sum int64) {
	sizes, read := map[uint64]int64{}, map[uint64]int64{}
	for _, a := range v.attempts[k.Name] {
		arrived := a.Success != 0 || a.Half && a.EOF != 0
		if arrived && a.ended() <= openUntil {
			read[a.ID] += a.read()
		} else {
			read[a.ID] += a.readBy(openUntil - sec)
		}
		unheard := k.LowerBound && (a.connection() || v.Seals[k.Name].Received)
		if arrived && k.State == client.Complete && !unheard {
			sizes[a.ID] = a.read()
		}
	}
	for id, n := range read {
		if k.LowerBound {
			n = 0
		}
		sum += max(n, sizes[id])
	}
	return sum
}

// settling is how long after a coflow's end a leader may still be waiting for the hosts' last reports.
const settling = 3 * sec

// troubled says whether anything happened, from a coflow's registration until its count had settled, that could hide some of
// its bytes from a leader. A leader cannot know that a host which it does not hear took no part.
func (v *verdict) troubled(end call) bool {
	if slices.ContainsFunc(v.attempts[end.Name], func(a *attempt) bool { return !a.wentWell() || a.Number > 0 }) {
		return true
	}
	from := v.registered(end.Name)
	return slices.ContainsFunc(v.Plan.everyHost(), func(h int) bool { return v.hostAway(h).overlap(from, end.To+settling) > 0 })
}
