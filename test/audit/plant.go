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
		return a.Success != 0 && a.Size > 1 && a.Flaw == "" && !a.connection() && !a.Again && a.Number == 0 && a.Reader == "" && !a.Mortal && !honest.cancelled(a.Name)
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
			honest.excused(a).overlap(a.Send.Started-sec, a.ended()+sec) == 0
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
	// fails makes that coflow fail instead, and then spoils the record further.
	fails := func(reason string, more ...func(*record)) func(*record) {
		return func(r *record) {
			for i, k := range r.Calls {
				if k.Name == calm.Name && k.State == client.Complete {
					r.Calls[i].State, r.Calls[i].Detail = client.Failed, reason
				}
			}
			for _, spoil := range more {
				spoil(r)
			}
		}
	}
	own, other := fault{Agents: []int{calm.Dst}}, fault{}
	for h := range r.Plan.Hosts {
		if h != calm.Src && h != calm.Dst {
			other.Agents = append(other.Agents, h)
		}
	}
	// A host that the run did not have is blamed for a lost record. It has no fault but the one that is planted.
	bystander := r.Plan.Hosts
	forgot := "host " + hostName(bystander) + " has lost its record of connections"
	reboots := func(after int64) func(*record) {
		at, hosts := honest.registered(calm.Name)+after, []int{bystander}
		return func(r *record) {
			r.Faults = append(slices.Clip(r.Faults), &fault{From: at, To: at, Agents: hosts, Unsure: hosts, Workers: workersOf(hosts)})
		}
	}
	sealNames := func(hosts ...string) func(*record) {
		return func(r *record) {
			r.Entrances = maps.Clone(r.Entrances)
			r.Entrances[calm.Name] = hosts
		}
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
		{"complete_after_ack", "a lost record with no reboot", fails(forgot, sealNames())},
		{"complete_after_ack", "a lost record that the seal did not ask for", fails(forgot, reboots(ms), sealNames(hostName(calm.entrance())))},
		{"complete_after_ack", "a record that was lost before the registration", fails(forgot, reboots(-200*ms), sealNames())},
		{"exactly_once", "a clean end one byte early", flows(good, func(a *attempt) { a.EOFAt-- })},
		{"exactly_once", "success before the last read", flows(good, func(a *attempt) { a.Success = a.taken() - 1 })},
		{"exactly_once", "an end that hangs", flows(good, func(a *attempt) { a.Recv.Finished = 0 })},
		{"exactly_once", "an error without a cause", flows(good, func(a *attempt) { a.Send.Err, a.Recv.Err = "lost", "lost" })},
		{"complete_after_ack", "complete without a confirmation", flows(good, func(a *attempt) { a.Reader = "confirm" })},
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
	planted := 0
	for _, d := range defects {
		if honest.checked[d.promise] == 0 {
			continue
		}
		planted++
		spoiled := &record{Plan: r.Plan, Start: r.Start, Calls: slices.Clone(r.Calls), Attempts: slices.Clone(r.Attempts), Faults: r.Faults, Deaths: r.Deaths, Returns: r.Returns, Entrances: r.Entrances, Stalls: r.Stalls, Notes: r.Notes}
		d.spoil(spoiled)
		if !slices.ContainsFunc(judge(spoiled, d.promise).found[d.promise], func(text string) bool {
			return !slices.Contains(honest.found[d.promise], text)
		}) {
			missed = append(missed, d.name)
		}
	}
	fmt.Printf("planted %d defects in copies of this record, and missed %d %v\n", planted, len(missed), missed)
	return missed
}
