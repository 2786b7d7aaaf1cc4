//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/client"
)

// plant spoils copies of the run's own record, one defect at a time, and returns those that the checks do not notice.
func plant(r *record, honest *verdict) (missed []string) {
	// flows replaces the attempts that pick accepts with spoiled copies.
	flows := func(pick func(*attempt) bool, spoil func(*attempt)) func(*record) {
		return func(r *record) {
			for i, a := range r.Attempts {
				if pick(a) {
					b := *a
					b.Reads, b.Writes = slices.Clone(a.Reads), slices.Clone(a.Writes)
					spoil(&b)
					r.Attempts[i] = &b
				}
			}
		}
	}
	one := func(pick func(*attempt) bool) func(*attempt) bool {
		i := slices.IndexFunc(r.Attempts, pick)
		return func(a *attempt) bool { return i >= 0 && a == r.Attempts[i] }
	}
	answer := func(pick func(call) bool, spoil func(*call)) func(*record) {
		return func(r *record) {
			if i := slices.IndexFunc(r.Calls, pick); i >= 0 {
				spoil(&r.Calls[i])
			}
		}
	}
	good := one(func(a *attempt) bool {
		return a.Success != 0 && a.Size > 1 && a.Flaw == "" && !a.connection() && !a.Again && a.Number == 0 && a.Reader == "" && !a.Mortal && !honest.cancelled(a.Name) &&
			!honest.Seals[a.Name].Received
	})
	every := func(*attempt) bool { return true }
	lone := func(a *attempt) bool { return a.Until != 0 && a.Src == r.Plan.Hosts-2 }
	scale := func(by float64) func(*attempt) {
		return func(a *attempt) {
			for i := range a.Reads {
				a.Reads[i].N = int64(float64(a.Reads[i].N) * by)
			}
		}
	}
	late := func(a *attempt) { // its last byte
		for i, e := range a.Reads {
			if e.Off+e.N == a.Size {
				a.Reads[i].From, a.Reads[i].To = e.From+1000*sec, e.To+1000*sec
			}
		}
	}
	lastOf := func(kind string) func(call) bool {
		return func(k call) bool {
			return k.Op == "last" && strings.HasPrefix(k.Name, kind) && k.State == client.Complete
		}
	}
	complete := func(a *attempt) bool {
		return slices.ContainsFunc(honest.calls[a.Name], func(k call) bool { return k.State == client.Complete })
	}
	// calm is a tunnel that is alone in its coflow, and that went well with no fault near.
	calm := new(attempt)
	if i := slices.IndexFunc(r.Attempts, func(a *attempt) bool {
		return a.Via == viaTunnel && a.Success != 0 && a.wentWell() && a.Size > 1 && !a.Early && len(honest.attempts[a.Name]) == 1 && complete(a) &&
			honest.Seals[a.Name].Received && !honest.Seals[a.Name].AcceptBroken && honest.excused(a).overlap(a.Send.Started-sec, a.ended()+sec) == 0
	}); i >= 0 {
		calm = r.Attempts[i]
	}
	onCalm := func(spoil func(*attempt)) func(*record) {
		return flows(func(a *attempt) bool { return a == calm }, spoil)
	}
	broke := onCalm(func(a *attempt) { a.Send.Err, a.Recv.Err = "reset", "reset" })
	near := func(f fault) func(*record) {
		f.From, f.To = calm.Send.Started, calm.ended()
		return func(r *record) { r.Faults = append(slices.Clip(r.Faults), &f) }
	}
	// ends gives a complete coflow another ending, and then spoils the record further.
	ends := func(name string, state client.State, reason string, more ...func(*record)) func(*record) {
		return func(r *record) {
			for i, k := range r.Calls {
				if k.Name == name && k.State == client.Complete {
					r.Calls[i].State, r.Calls[i].Detail = state, reason
				}
			}
			for _, spoil := range more {
				spoil(r)
			}
		}
	}
	fails := func(reason string, more ...func(*record)) func(*record) {
		return ends(calm.Name, client.Failed, reason, more...)
	}
	unverified := func(reason string, more ...func(*record)) func(*record) {
		return ends(calm.Name, client.Unverified, reason, more...)
	}
	finalCount := func(name string, bytes int64, lowerBound bool, more ...func(*record)) func(*record) {
		return ends(name, client.Complete, "", append(more, func(r *record) {
			for i, k := range r.Calls {
				if k.Name == name {
					r.Calls[i].Service, r.Calls[i].LowerBound = min(k.Service, bytes), lowerBound
				}
			}
		})...)
	}
	noFaults := func(r *record) { r.Faults, r.Terms = nil, nil }
	stream := new(attempt)
	if i := slices.IndexFunc(r.Attempts, good); i >= 0 {
		stream = r.Attempts[i]
	}
	own, other := fault{Agents: []int{calm.Dst}}, fault{}
	for h := range r.Plan.Hosts {
		if h != calm.Src && h != calm.Dst {
			other.Agents = append(other.Agents, h)
		}
	}
	// A host that the run did not have has no fault but the one that is planted.
	bystander := r.Plan.Hosts
	reboots := func(after int64) func(*record) {
		at, hosts := honest.registered(calm.Name)+after, []int{bystander}
		return func(r *record) {
			r.Faults = append(slices.Clip(r.Faults), &fault{From: at, To: at, Agents: hosts, Unsure: hosts, Workers: workersOf(hosts)})
		}
	}
	// sealed gives calm's coflow another seal of connections.
	sealed := func(seal client.Seal) func(*record) {
		seal.Tunnels = true
		return func(r *record) {
			r.Seals = maps.Clone(r.Seals)
			r.Seals[calm.Name] = seal
			for i, k := range r.Calls {
				if k.Name == calm.Name {
					r.Calls[i].Word = k.Word && seal.Received
				}
			}
		}
	}
	wordless := sealed(client.Seal{})
	// lostEarlier adds an attempt that lost bytes well before calm began.
	lostEarlier := func(r *record) {
		at := calm.Send.Started - 2*sec
		failed := end{Started: at, Finished: at, Err: "reset"}
		r.Attempts = append(r.Attempts, &attempt{Name: calm.Name, Spec: calm.Spec, Send: failed, Recv: failed,
			Writes: []event{{From: at, N: 2}, {From: at, Off: 2, N: 1}}, Reads: []event{{From: at, To: at, N: 1}}})
	}
	withheld := func(why string, more func(*record)) func(*record) {
		return func(r *record) {
			more(r)
			answer(lastOf("steady"), func(k *call) { k.Service, k.Doubt = client.Withheld, why })(r)
		}
	}
	named := one(func(a *attempt) bool {
		least := honest.Seals[a.Name].Attempts[a.ID]
		return least > 0 && a.Number == least && len(honest.attempts[a.Name]) == 2 && a.wentWell() && a.Size > 1 && complete(a)
	})
	allRestart := func(r *record) {
		r.Faults = append(slices.Clip(r.Faults), &fault{From: r.Start, To: honest.last, Agents: r.Plan.everyHost(), Unsure: r.Plan.everyHost()})
	}
	type defect struct {
		promise, name string
		spoil         func(*record)
	}
	defects := []defect{
		{"complete_after_ack", "a failure with no fault", fails("lost")},
		{"complete_after_ack", "a failure that itself broke the connection", fails("lost", broke)},
		{"exactly_once", "the errors of a failure with no fault", fails("lost", broke)},
		{"complete_after_ack", "a failure near a fault of other hosts", fails("lost", broke, near(other))},
		{"complete_after_ack", "a failure near a fault that broke nothing", fails("lost", near(fault{Agents: own.Agents, Paused: true, Paths: [][2]int{{calm.Src, calm.Dst}}}))},
		{"complete_after_ack", "a failure before the fault", fails("lost", broke, near(own),
			answer(func(k call) bool { return k.Name == calm.Name && k.State == client.Failed }, func(k *call) { k.To = calm.Send.Started - 1 }))},
		{"complete_after_ack", "a failure with no reason", fails("", broke, near(own))},
		{"complete_after_ack", "complete though a connection lost bytes", onCalm(func(a *attempt) {
			a.Reads, a.Recv.Err = append(a.Reads, event{Off: a.Size - 1}), "reset"
		})},
		{"complete_after_ack", "complete though a connection delivered nothing", onCalm(func(a *attempt) { a.Reads, a.Recv.Err = nil, "reset" })},
		{"complete_after_ack", "complete though a connection broke with bytes under way", onCalm(func(a *attempt) {
			a.Writes, a.Send.Err, a.Recv.Err = append(a.Writes, event{From: a.ended(), Off: a.Size + 1, N: 1}), "reset", "reset"
		})},
		{"complete_after_ack", "a failure for a death that lost nothing", fails("lost", near(own))},
		{"complete_after_ack", "a failure for a bystander's reboot", fails("lost", reboots(ms), wordless)},
		{"complete_after_ack", "a failure for a loss that was accepted", fails("lost", broke, near(own), sealed(client.Seal{AcceptBroken: true}))},
		{"complete_after_ack", "complete without the word", wordless},
		{"complete_after_ack", "complete with only broken connections accepted", sealed(client.Seal{AcceptBroken: true})},
		{"complete_after_ack", "complete after a known loss", ends(calm.Name, client.Complete, "", noFaults, lostEarlier)},
		{"complete_after_ack", "complete before the attempt that the seal names", flows(named, late)},
		{"complete_after_ack", "unverified after a known loss", unverified(noWord, noFaults, wordless, lostEarlier)},
		{"complete_after_ack", "unverified before the last byte", unverified(noWord, noFaults, wordless, onCalm(func(a *attempt) {
			a.Reads = append([]event{{From: a.Send.Started, To: a.Send.Started, N: 1}}, event{From: never - 1, To: never - 1, Off: 1, N: a.Size - 1})
		}))},
		{"complete_after_ack", "a doubt with no fault", unverified(noWord+doubt, noFaults, wordless)},
		{"complete_after_ack", "unverified with no reason", unverified("", near(own), wordless)},
		{"complete_after_ack", "a doubt for a bystander's reboot", unverified(noWord+doubt, noFaults, reboots(ms), wordless)},
		{"complete_after_ack", "unverified despite the receivers' word", unverified(noWord, near(own))},
		{"service_rollback", "a count that is withheld with no reason", withheld("", allRestart)},
		{"service_rollback", "a count that is withheld with every host heard", withheld("unheard", noFaults)},
		{"complete_after_ack", "unverified streams", ends(stream.Name, client.Unverified, noWord, allRestart)},
		{"registration_durable", "unverified after complete", answer(lastOf("tunnel"), func(k *call) { k.State = client.Unverified })},
		{"service_rollback", "a final count that lacks a byte, and does not say so", finalCount(calm.Name, calm.Size-1, false, allRestart)},
		{"service_rollback", "the same of an unverified coflow", finalCount(calm.Name, calm.Size-1, false, allRestart, unverified(noWord))},
		{"service_rollback", "a lower bound with no fault", finalCount(calm.Name, never, true, noFaults)},
		{"service_rollback", "a lower bound that lacks an acknowledged stream", finalCount(stream.Name, stream.Size-1, true, allRestart)},
		{"service_rollback", "lower bounds that stay at nothing", func(r *record) {
			for i, k := range r.Calls {
				if strings.HasPrefix(k.Name, "steady") && !k.State.Ended() {
					r.Calls[i].Service, r.Calls[i].LowerBound = 0, true
				}
			}
		}},
		{"exactly_once", "a clean end one byte early", flows(good, func(a *attempt) { a.EOFAt-- })},
		{"exactly_once", "success before the last read", flows(good, func(a *attempt) { a.Success = a.taken() - 1 })},
		{"exactly_once", "an end that hangs", flows(good, func(a *attempt) { a.Recv.Finished = 0 })},
		{"exactly_once", "an error without a cause", flows(good, func(a *attempt) { a.Send.Err, a.Recv.Err = "lost", "lost" })},
		{"complete_after_ack", "complete without a confirmation", flows(good, func(a *attempt) { a.Reader = "confirm" })},
		{"complete_after_ack", "delivered before the last read", func(r *record) {
			r.Calls = append(r.Calls, call{Op: "seal", Name: stream.Name, From: r.Start, To: stream.taken() - 1, Answer: "delivered", Flows: stream.ID + 1})
		}},
		{"complete_after_ack", "a coflow that never ends", answer(lastOf("small"), func(k *call) { k.State = client.Active })},
		{"complete_after_ack", "a connection that is read after the completion", flows(one(func(a *attempt) bool {
			return a.connection() && !a.Early && a.Success != 0 && a.Size > 1 && len(a.Reads) > 2 && a.Reader == "last" && complete(a)
		}), late)},
		{"registration_durable", "a provisional ID that changes", answer(func(k call) bool { return k.Answer == "provisional" }, func(k *call) { k.ID += 1 << 40 })},
		{"registration_durable", "a lost registration", answer(lastOf("small"), func(k *call) { k.Answer = "absent" })},
		{"registration_durable", "a second ID", answer(lastOf("small"), func(k *call) { k.ID += 1 << 40 })},
		{"registration_durable", "a stale answer", answer(lastOf("small"), func(k *call) { k.State = client.Active })},
		{"service_rollback", "a count that is too high", answer(lastOf("steady"), func(k *call) {
			k.Service = 1
			for _, a := range honest.attempts[k.Name] {
				k.Service += a.written()
			}
		})},
		{"service_rollback", "counts that are a second older", func(r *record) {
			for i, k := range r.Calls {
				if k.Op == "get" {
					r.Calls[i].From, r.Calls[i].To = k.From+sec, k.To+sec
				}
			}
		}},
		{"no_silent_drop", "a queued coflow that vanishes", func(r *record) {
			if i := slices.IndexFunc(r.Calls, func(k call) bool { return k.Op == "try" && k.State == client.Queued }); i >= 0 {
				answer(func(k call) bool { return k.Op == "last" && k.Name == r.Calls[i].Name }, func(k *call) { k.Answer = "absent" })(r)
			}
		}},
		{"no_silent_drop", "another tenant refused", answer(func(k call) bool { return k.Op == "try" && k.Tenant == "small" }, func(k *call) { k.Answer, k.Detail = "refused", "full" })},
		{"port_capacity", "a second 5% over the limit", flows(every, scale(1.05/honest.peak["port_capacity"]))},
		{"floor", "a second 8% over the floor", flows(every, scale(1.08/honest.peak["floor"]))},
		{"progress", "stalls of 1.1 s", flows(lone, func(a *attempt) {
			var kept []event
			for _, e := range a.Reads {
				if n := len(kept); n > 0 && kept[n-1].To-kept[n-1].From < 1100*ms {
					kept[n-1].To, kept[n-1].N = e.To, kept[n-1].N+e.N
				} else {
					kept = append(kept, e)
				}
			}
			a.Reads = kept
		})},
		{"tenant_share", "a tenant that gets a hundredth", flows(func(a *attempt) bool { return a.Tenant == "steady" }, scale(0.01))},
	}
	if i := slices.IndexFunc(r.Attempts, func(a *attempt) bool { return a.Via == inPlace && a.Until != 0 && a.read() > 0 }); i >= 0 {
		counts := func(n int64) func(*record) { // all alike, so that none falls
			return func(r *record) {
				for j, k := range r.Calls {
					if strings.HasPrefix(k.Name, "placed") {
						r.Calls[j].Service = n
					}
				}
			}
		}
		defects = append(defects, defect{"service_rollback", "counts in place that are too high", counts(1 << 40)},
			defect{"service_rollback", "counts in place that stay at nothing", counts(0)})
	}
	if len(r.Refused) > 0 {
		defects = append(defects, defect{"exactly_once", "a claim that agents which encrypt have taken", func(r *record) {
			r.Refused[0] = &attempt{Writes: []event{{N: 1}}}
		}})
	}
	spoil := func(d defect) *verdict {
		spoiled := &record{Plan: r.Plan, Start: r.Start, Calls: slices.Clone(r.Calls), Attempts: slices.Clone(r.Attempts), Refused: slices.Clone(r.Refused), Faults: r.Faults, Deaths: r.Deaths, Returns: r.Returns, Terms: r.Terms, Seals: r.Seals, Stalls: r.Stalls, Notes: r.Notes}
		d.spoil(spoiled)
		return judge(spoiled, d.promise)
	}
	if answersOnly { // A short record lacks the material for some defects, so one for each promise will do.
		return slices.DeleteFunc([]string{"exactly_once", "complete_after_ack", "registration_durable", "service_rollback"}, func(promise string) bool {
			return slices.ContainsFunc(defects, func(d defect) bool { return d.promise == promise && len(spoil(d).untrue) > 0 })
		})
	}
	planted := 0
	for _, d := range defects {
		if honest.checked[d.promise] == 0 {
			continue
		}
		planted++
		if !slices.ContainsFunc(spoil(d).found[d.promise], func(text string) bool {
			return !slices.Contains(honest.found[d.promise], text)
		}) {
			missed = append(missed, d.name)
		}
	}
	fmt.Printf("planted %d defects in copies of this record, and missed %d %v\n", planted, len(missed), missed)
	return missed
}
