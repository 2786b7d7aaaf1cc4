//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/shufflefair/shufflefair/client"
)

var promises = []string{"exactly_once", "complete_after_ack", "registration_durable", "service_rollback", "no_silent_drop",
	"port_capacity", "floor", "progress", "tenant_share", "availability", "no_crash"}

// A verdict is a pure function of a record.
type verdict struct {
	*record
	checked  map[string]int
	found    map[string][]string
	untrue   []string            // those violations that no stall of the machine can explain
	excepted map[string][]string // by exception
	shape    map[string]string   // what a violation has in common with others of its kind
	worst    map[string]string
	peak     map[string]float64 // the fullest second, as a part of its limit
	starved  float64            // the part of the run for which the worst application was kept from running

	calls    map[string][]call // by name, in order of their ends
	attempts map[string][]*attempt
	uses     map[int64][]*attempt // of pooled connections, by when those were opened
	failures map[string]failure
	last     int64
	excuses  map[[2]string]spans
}

func judge(r *record, only ...string) *verdict {
	v := &verdict{record: r, checked: map[string]int{}, found: map[string][]string{}, shape: map[string]string{}, excepted: map[string][]string{}, worst: map[string]string{}, peak: map[string]float64{},
		calls: map[string][]call{}, attempts: map[string][]*attempt{}, uses: map[int64][]*attempt{}, failures: map[string]failure{}, excuses: map[[2]string]spans{}}
	for _, k := range r.Calls {
		v.calls[k.Name], v.last = append(v.calls[k.Name], k), max(v.last, k.To)
	}
	for _, calls := range v.calls {
		slices.SortFunc(calls, func(a, b call) int { return cmp.Compare(a.To, b.To) })
	}
	for _, a := range r.Attempts {
		v.attempts[a.Name] = append(v.attempts[a.Name], a)
		if a.Opened != 0 {
			v.uses[a.Opened] = append(v.uses[a.Opened], a)
		}
	}
	v.findFailures()
	for _, n := range r.Notes {
		v.found[n.Promise] = append(v.found[n.Promise], n.Text)
		if n.Promise == "exactly_once" || n.Promise == "no_crash" {
			v.untrue = append(v.untrue, n.Text)
		}
	}
	v.checked["availability"], v.checked["no_crash"] = len(r.Faults), len(r.Faults)
	for promise, f := range map[string]func(string){"exactly_once": v.exactlyOnce, "complete_after_ack": v.completeAfterAck,
		"registration_durable": v.durable, "service_rollback": v.rollback, "no_silent_drop": v.noSilentDrop,
		"port_capacity": v.capacity, "floor": v.floor, "progress": v.progress, "tenant_share": v.share} {
		if len(only) == 0 || only[0] == promise {
			f(promise)
		}
	}
	return v
}

func (v *verdict) fail(promise string, at int64, format string, args ...any) {
	what := fmt.Sprintf(format, args...)
	text := fmt.Sprintf("at %.3f s: %s", s(at-v.Start), what)
	v.found[promise] = append(v.found[promise], text)
	v.shape[text] = what[:strings.IndexAny(what+"0", "0123456789")] + format
}

// wrong is fail, for a wrong byte or answer. Such a check has no limit of time, and holds at any load.
func (v *verdict) wrong(promise string, at int64, format string, args ...any) {
	v.fail(promise, at, format, args...)
	v.untrue = append(v.untrue, v.found[promise][len(v.found[promise])-1])
}

// answersOnly has only wrong bytes and answers decide a run. It lets CI audit on a machine that stalls, and is off elsewhere
// because it judges no rate, delay or needless error. See journal/measurements/the-last-check-from-outside.md.
var answersOnly = setting("ANSWERS_ONLY", false)

// This shows what the exceptions excuse. It is off because no product can pass it. Turn it on to study an exception. No gain
// was measured, and no journal entry covers it.
var strict = setting("STRICT", false)

// allow is fail for a case that the documents except. It is only counted, unless the audit is strict.
func (v *verdict) allow(exception, promise string, at int64, format string, args ...any) {
	if strict {
		v.fail(promise, at, "["+exception+"] "+format, args...)
	}
	v.excepted[exception] = append(v.excepted[exception], fmt.Sprintf("at %.3f s: ", s(at-v.Start))+fmt.Sprintf(format, args...))
}

// blame is fail, or allow if there is an exception.
func (v *verdict) blame(exception, promise string, at int64, format string, args ...any) {
	if exception == "" {
		v.fail(promise, at, format, args...)
	} else {
		v.allow(exception, promise, at, format, args...)
	}
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func (a *attempt) String() string {
	return fmt.Sprintf("%s flow %d.%d (h%d to h%d, %d of %d bytes, reader %q%s)", a.Name, a.ID, a.Number, a.Src, a.Dst, a.read(), a.written(), a.Reader,
		when(a.connection(), ", "+a.Via)+when(a.Pull, ", pulled")+when(a.Half && a.Via != viaPool, ", half-closed")+when(a.Listen, ", listener")+when(a.Redo, ", redone"))
}

func (a *attempt) firstByte() int64 {
	if i := slices.IndexFunc(a.Reads, func(e event) bool { return e.N > 0 }); i >= 0 {
		return a.Reads[i].To
	}
	return never
}

// hit says whether a fault that pick accepts touched a span of time.
func (v *verdict) hit(from, to int64, pick func(*fault) bool) bool {
	return slices.ContainsFunc(v.Faults, func(f *fault) bool { return f.From <= to && from <= f.To+sec && pick(f) })
}

func (a *attempt) ownAgents(f *fault) bool {
	return slices.Contains(f.Agents, a.Src) || slices.Contains(f.Agents, a.Dst)
}

func total(events []event) int64 {
	if len(events) == 0 {
		return 0
	}
	return events[len(events)-1].Off + events[len(events)-1].N
}

func (a *attempt) read() int64    { return total(a.Reads) }
func (a *attempt) written() int64 { return total(a.Writes) }

func (a *attempt) readBy(t int64) int64 {
	return total(a.Reads[:sort.Search(len(a.Reads), func(i int) bool { return a.Reads[i].To > t })])
}

func (a *attempt) writtenBy(t int64) int64 {
	return total(a.Writes[:sort.Search(len(a.Writes), func(i int) bool { return a.Writes[i].From > t })])
}

// readyAt is when the byte at off was given to Write.
func (a *attempt) readyAt(off int64) int64 {
	if i := sort.Search(len(a.Writes), func(i int) bool { return a.Writes[i].Off+a.Writes[i].N > off }); i < len(a.Writes) {
		return a.Writes[i].From
	}
	return never
}

// taken is the earliest time at which the receiving application can be said to have taken the whole flow.
func (a *attempt) taken() int64 {
	whole := a.written()
	switch {
	case a.Until == 0 && whole != a.Size || a.read() != whole:
		return never
	case a.Reader == "confirm":
		return cmp.Or(a.Confirm, never)
	}
	for _, e := range slices.Backward(a.Reads) {
		if e.N > 0 {
			return e.From
		}
	}
	return a.Recv.Started
}

func (v *verdict) cancelled(name string) bool {
	return slices.ContainsFunc(v.calls[name], func(k call) bool { return k.Op == "cancel" })
}

func (v *verdict) exactlyOnce(p string) {
	var failed, canaries int
	var longest int64
	for _, a := range v.Attempts {
		v.checked[p]++
		if a.Flaw != "" {
			if len(a.Wrong) > 0 {
				canaries++
			} else if a.EOF != 0 {
				broken("spoiled bytes went unnoticed in %v", a)
			}
			continue
		}
		if len(a.Wrong) > 0 {
			v.wrong(p, a.Recv.Started, "%v: wrong bytes at %d", a, a.Wrong[0])
		}
		if a.read() > a.written() {
			v.wrong(p, a.Recv.Started, "%v: more was read than written", a)
		}
		if a.EOF != 0 && (a.EOFAt != a.written() || a.Until == 0 && a.EOFAt != a.Size || a.EOF < a.Until) {
			v.wrong(p, a.EOF, "%v: a clean end at %d of %d; the writer: %q", a, a.EOFAt, a.Size, a.Send.Err)
		}
		if a.Success != 0 && a.taken() > a.Success {
			v.wrong(p, a.Success, "%v: the writer was told of success before the reader had taken it", a)
		}
		if strings.Contains(a.Send.Err, shortAndClean) && !a.Recv.GivenUp {
			v.wrong(p, a.Send.Finished, "%v: %s; the server: %q", a, a.Send.Err, a.Recv.Err)
		}
		if a.Send.Finished == 0 || a.Recv.Finished == 0 {
			v.fail(p, a.Send.Started, "%v: an end still hangs: sender %+v, receiver %+v", a, a.Send, a.Recv)
		}
		if a.Send.Err == "" && a.Recv.Err == "" {
			continue
		}
		// The documents give the living end a minute at most.
		first, last := min(a.Send.Finished, a.Recv.Finished), max(a.Send.Finished, a.Recv.Finished)
		if first != 0 && a.firstByte() != never && a.Reader != "slow" {
			wait := last - first - v.excused(a).overlap(first, last)
			longest = max(longest, wait)
			if wait > 65*sec {
				v.fail(p, first, "%v: one end failed, and the other was left waiting for %.0f s: sender %q, receiver %q", a, s(last-first), a.Send.Err, a.Recv.Err)
			}
		}
		// No fault here lasts the minute after which a flow may be given up. So an error needs a cause in an application.
		failed++
		from := min(a.Send.Started, cmp.Or(a.Opened, never))
		blameless := a.Send.Err == killed || a.Recv.Err == killed || v.cancelled(a.Name) || v.doomed(a.Name) <= last
		switch {
		case a.Via == viaPool: // it breaks as soon as the far agent cannot be dialled, and its server may have died while it was parked
			blameless = blameless || v.excused(a).overlap(from, last) > 0 || v.inherited(a, last) != never
		case a.connection() && a.firstByte() == never:
			blameless = blameless || v.excused(a).overlap(from, last) > 0
		case a.Via == viaTunnel: // a restart of an agent resets it, and a broken link must not
			blameless = blameless || v.hit(from, last, a.ownAgents)
		case a.Via == inPlace: // a program that has finished may have rebooted with bytes still in its socket
			blameless = blameless || v.hit(from, last, func(f *fault) bool { return a.ownAgents(f) && len(f.Workers) > 0 || a.resetInPlace(f) })
		default: // the ends of a retry that follows the completion must meet within 5 s
			blameless = blameless || v.excused(a).overlap(from, last) > 4*sec && slices.ContainsFunc(v.attempts[a.Name],
				func(b *attempt) bool { return b.ID == a.ID && b.Number < a.Number && b.taken() != never })
		}
		if !blameless {
			// guarantees.md: "A sender can be told of an error although all its bytes arrived".
			misinformed := !a.connection() && a.Recv.Err == "" && a.taken() != never && v.excused(a).overlap(a.taken(), a.Send.Finished) > 0
			v.blame(when(misinformed, "sender-misinformed"), p, a.Send.Finished, "%v failed though both applications lived: sender %q, receiver %q", a, a.Send.Err, a.Recv.Err)
		}
	}
	for _, a := range v.Refused {
		v.checked[p]++
		disturbed := a.Send.Err == killed || v.hit(a.Send.Started, a.Send.Finished, func(f *fault) bool { return a.ownAgents(f) || a.ownPath(f) || a.ownPrograms(f) })
		if a.written() > 0 || !strings.Contains(a.Send.Err, "encrypt_payload") && !disturbed {
			v.fail(p, a.Send.Started, "%v: its agents encrypt, and did not refuse its claim for that reason: %q", a, a.Send.Err)
		}
	}
	v.worst[p] = fmt.Sprintf("%d attempts failed visibly, and an end waited at most %.1f s to hear of it; %d spoiled on purpose were noticed", failed, s(longest), canaries)
}

func count(attempts []*attempt, arrived bool) (n int) {
	for _, a := range attempts {
		if (a.taken() != never) == arrived {
			n++
		}
	}
	return n
}

// lostBytes says whether a connection took bytes from its writer that its reader never got. The last write may have failed,
// and a reader that was killed may have had no time to record its last read.
func (a *attempt) lostBytes() bool {
	return a.connection() && a.Recv.Err != "" && a.Recv.Err != killed && len(a.Writes) > 0 && a.read() < a.Writes[len(a.Writes)-1].Off
}

func (v *verdict) completeAfterAck(p string) {
	var rightly, unverified int
	for name, calls := range v.calls {
		i := slices.IndexFunc(calls, func(k call) bool { return k.State == client.Complete })
		sealed := slices.ContainsFunc(calls, func(k call) bool { return k.Sealed })
		if final := calls[len(calls)-1]; final.State == client.Failed && v.doomed(name) != never {
			v.checked[p]++
			if !slices.ContainsFunc(v.attempts[name], func(a *attempt) bool { return !a.wentWell() }) {
				v.fail(p, v.failures[name].seen, "%s failed (%s), though its programs had all their bytes", name, final.Detail)
			}
			if v.Seals[name].AcceptBroken {
				v.wrong(p, v.failures[name].seen, "%s failed (%s), though its job accepts broken connections", name, final.Detail)
			}
			rightly++
			if final.Detail == "" {
				v.wrong(p, v.failures[name].seen, "%s failed, and gives no reason", name)
			}
		} else if final.State == client.Failed {
			v.fail(p, v.failures[name].seen, "%s failed (%s), though no fault had broken a connection of it; of its attempts, %d had arrived and %d had not", name, final.Detail,
				count(v.attempts[name], true), count(v.attempts[name], false))
		} else if sealed && final.Op == "last" && !final.State.Ended() {
			v.fail(p, calls[0].From, "%s is %v at the end %s; of its attempts, %d had arrived and %d had not", name, final.State, final.Detail,
				count(v.attempts[name], true), count(v.attempts[name], false))
		}
		if end, _ := v.ending(name); end.State == client.Unverified {
			v.checked[p]++
			unverified++
			v.unverified(p, end)
		}
		if i >= 0 {
			v.arrivedBefore(p, calls[i])
		}
		if i := slices.IndexFunc(calls, func(k call) bool { return k.Answer == "delivered" }); i >= 0 {
			v.arrivedBefore(p, calls[i])
		}
	}
	v.worst[p] = fmt.Sprintf("%d coflows failed after a fault had broken a connection, and %d ended unverified", rightly, unverified)
}

// arrivedBefore judges the first answer which says that a coflow is complete. One that says delivered is held to the same rule.
func (v *verdict) arrivedBefore(p string, first call) {
	v.checked[p]++
	name, seal := first.Name, v.Seals[first.Name]
	if v.firstAsked(name, "seal") >= first.To {
		v.wrong(p, first.To, "%s was complete before it was sealed", name)
		return
	}
	flows := first.Flows
	if seal.Tunnels {
		if !slices.ContainsFunc(v.calls[name], func(k call) bool { return k.Word && k.From < first.To }) {
			v.wrong(p, first.To, "%s has connections, and was complete before its job had given the receivers' word", name)
		}
		v.noKnownLoss(p, first)
		for _, a := range v.attempts[name] {
			flows = max(flows, a.ID+1)
		}
	}
	for id := range flows {
		least := seal.Attempts[id]
		if !slices.ContainsFunc(v.attempts[name], func(a *attempt) bool { return a.ID == id && a.Number >= least && a.taken() <= first.To }) {
			v.wrong(p, first.To, "%s was complete before flow %d had been taken in attempt %d or a later one: %v", name, id, least, v.attempts[name])
		}
	}
}

// noKnownLoss judges an ending other than failed. The leader must know of a loss that hosts in contact saw a second before the
// seal. A pooled connection's loss may belong to the coflow that had it before.
func (v *verdict) noKnownLoss(p string, end call) {
	sealing := v.firstAsked(end.Name, "seal")
	for _, a := range v.attempts[end.Name] {
		known := a.Via != viaPool && a.firstByte() != never && a.ended()+sec < sealing && v.away(a).overlap(a.Send.Started, end.To) == 0
		if known && a.lostBytes() && !v.Seals[end.Name].AcceptBroken {
			v.fail(p, end.To, "%v: it lost bytes, which its job does not accept, and its coflow has not failed: writer %q, reader %q", a, a.Send.Err, a.Recv.Err)
		}
	}
}

// durable checks linearizability. A coflow only ever moves forwards, so it is enough that no answer is behind one that had
// been given before its call began, and that no answer is ahead of the calls that had begun before it ended.
func (v *verdict) durable(p string) {
	owner := map[uint64]string{}
	for name, calls := range v.calls {
		asked := func(before int64, ops ...string) bool {
			return slices.ContainsFunc(calls, func(k call) bool {
				return k.From < before && k.Answer != "refused" && k.Answer != "conflict" &&
					slices.ContainsFunc(ops, func(op string) bool { return strings.HasPrefix(k.Op, op) })
			})
		}
		var all call
		promised := never                   // when a provisional answer came
		known := make([]call, len(calls)+1) // the furthest of the first i answers
		for i, k := range calls {
			v.checked[p]++
			was := known[sort.Search(i, func(j int) bool { return calls[j].To >= k.From })]
			tooLate := k.Op == "seal" && v.failures[name] != failure{} && (k.Answer == "conflict" || k.State == client.Failed) // complete_after_ack judges the failure
			switch {
			case k.Answer == "absent" && was.ID != 0, k.Answer == "refused" && was.ID != 0:
				v.wrong(p, k.To, "%s was acknowledged, and then %s says %s", name, k.Op, k.Answer)
			case k.Answer == "conflict" && !tooLate && !asked(k.To, "cancel", "seal0", "seal1"):
				v.wrong(p, k.To, "%s: %s met a conflict with nothing: %s", name, k.Op, k.Detail)
			case k.Answer == "provisional":
				if i := slices.IndexFunc(calls, func(o call) bool {
					return o.ID != 0 && o.ID != k.ID || o.State == client.Queued || o.Answer == "refused"
				}); i >= 0 {
					v.wrong(p, k.To, "%s was provisional with ID %d, and then %+v", name, k.ID, calls[i])
				} else if final := calls[len(calls)-1]; final.Answer == "absent" || cmp.Or(owner[k.ID], name) != name {
					v.fail(p, k.To, "%s was provisional with ID %d, which is %q's; at the end it is %+v", name, k.ID, owner[k.ID], final)
				}
				owner[k.ID], promised = name, k.To
			case k.Answer == "absent" && k.From > promised && !strings.Contains(k.Op, "@"), k.Op == "durable" && k.Answer != "ok":
				v.fail(p, k.To, "%s was provisional, and its own client's %s says %s %s", name, k.Op, k.Answer, k.Detail)
			case k.Answer != "ok":
			case all.ID != 0 && all.ID != k.ID, cmp.Or(owner[k.ID], name) != name:
				v.wrong(p, k.To, "%s has ID %d, and had %d; that ID was %q's", name, k.ID, all.ID, owner[k.ID])
			case k.State < was.State, was.Sealed && !k.Sealed, k.State.Ended() && all.State.Ended() && k.State != all.State,
				k.Sealed && all.Sealed && k.Flows != all.Flows, was.State.Ended() && k.Sealed != was.Sealed:
				v.wrong(p, k.To, "%s: %s says %+v after %+v", name, k.Op, k, all)
			case !asked(k.To, "try", "register"):
				if all.ID == 0 {
					v.wrong(p, k.To, "%s exists, though every registration of it was refused", name)
				}
			case k.Sealed && !asked(k.To, "seal"), k.State == client.Cancelled && !asked(k.To, "cancel"):
				v.wrong(p, k.To, "%s: %s says %+v, which no call can have caused", name, k.Op, k)
			case strings.HasPrefix(k.Op, "seal") && !tooLate && (!k.Sealed || len(k.Op) > 4 && k.Op[4:] != fmt.Sprint(k.Flows)),
				(k.Op == "cancel" || k.Op == "wait") && !k.State.Ended():
				v.wrong(p, k.To, "%s: %s succeeded with %+v", name, k.Op, k)
			}
			if k.Answer == "ok" {
				owner[k.ID], all.ID, all.State = name, k.ID, max(all.State, k.State)
				if k.Sealed {
					all.Sealed, all.Flows = true, k.Flows
				}
			}
			known[i+1] = all
		}
	}
}

func (v *verdict) noSilentDrop(p string) {
	var refused, queued int
	type change struct {
		at int64
		by int
	}
	var changes []change
	for name, calls := range v.calls {
		activeFrom, activeTo := never, int64(0)
		for _, k := range calls {
			if k.State == client.Active {
				activeFrom, activeTo = min(activeFrom, k.To), max(activeTo, k.From)
			}
			if k.Op != "try" {
				continue
			}
			v.checked[p]++
			switch final := calls[len(calls)-1]; {
			case k.Answer == "unknown":
				v.fail(p, k.From, "%s was never answered: %s", name, k.Detail)
			case k.Answer == "refused":
				refused++
				if k.Detail == "" || k.Tenant != "flood" {
					v.fail(p, k.To, "%s of %s was refused: %q", name, k.Tenant, k.Detail)
				}
			case k.State == client.Queued:
				queued++
				if final.Answer != "ok" || final.State == client.Queued || final.State > client.Complete && final.Detail == "" {
					v.fail(p, k.To, "%s was queued, and at the end is %+v", name, final)
				}
			}
		}
		if calls[0].Tenant == "flood" && activeFrom < activeTo {
			changes = append(changes, change{activeFrom, 1}, change{activeTo, -1})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	active := 0
	for _, c := range changes {
		active += c.by
		if active > floodActive {
			v.fail(p, c.at, "the flood has %d coflows active, and may have %d", active, floodActive)
		}
	}
	v.worst[p] = fmt.Sprintf("%d queued, %d refused", queued, refused)
}
