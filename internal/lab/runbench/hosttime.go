package runbench

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// Ports divides the time of the hosts' ingress ports. What one host receives another sends, so Sending is also the egress ports' part.
// All but Contested add up to 1.
type Ports struct {
	Sending     float64 `json:"sending"`
	Contested   float64 `json:"sending_while_others_wait"` // the part of Sending in which coflows queued behind each other
	Senders     float64 `json:"waiting_for_senders"`       // Bytes were ready, and did not come: senders' gates, credit or TCP.
	Producers   float64 `json:"waiting_for_producers"`     // A coflow was under way, whose next bytes or wave were not ready.
	Coordinator float64 `json:"waiting_for_coordinator"`   // None was, and one with flows into the host was being registered or sealed.
	Idle        float64 `json:"idle"`
}

// Cores has parts of the time of the hosts' cores.
type Cores struct {
	Agent        float64 `json:"agent"`
	Job          float64 `json:"job"`
	Coordinators float64 `json:"coordinators"` // if they share the hosts' machine
	Kernel       float64 `json:"kernel"`       // of Busy, whichever process it worked for
	Stolen       float64 `json:"stolen"`
	Disk         float64 `json:"disk"` // idle, while a thread waited for a disk
	Busy         float64 `json:"busy"` // with anything at all, Stolen included
	AgentQueued  float64 `json:"agent_waiting_for_a_core"`
	JobQueued    float64 `json:"job_waiting_for_a_core"`
}

// The reasons for being last.
const (
	byFault   = "fault"
	byMachine = "slower machine"
	byWork    = "more work"
	byOthers  = "waiting for others"
)

// A Straggler is one of the last hosts to take its last byte.
type Straggler struct {
	Host coflow.Host `json:"host"`
	Milestone
	Why string `json:"why"`
	// DeniedMS is the time that its threads waited for a core, and that was stolen from its part of the machine.
	DeniedMS float64 `json:"denied_a_core_ms"`
}

// totalAt reads a running total at some time, on the line between the marks around it.
func totalAt[M any](marks []M, t coflow.Time, at func(M) coflow.Time, total func(M) float64) float64 {
	next, _ := slices.BinarySearchFunc(marks, t, func(m M, t coflow.Time) int { return cmp.Compare(at(m), t) })
	switch {
	case len(marks) == 0:
		return 0
	case next == 0:
		return total(marks[0])
	case next == len(marks):
		return total(marks[next-1])
	}
	a, b := marks[next-1], marks[next]
	return total(a) + (total(b)-total(a))*float64(t-at(a))/float64(at(b)-at(a))
}

// spent is in milliseconds, from the run's start.
func (r *hostRecord) spent(until coflow.Time, total func(coreMark) int64) float64 {
	at, value := func(m coreMark) coflow.Time { return m.At }, func(m coreMark) float64 { return float64(total(m)) }
	return totalAt(r.Cores, until, at, value) - totalAt(r.Cores, 0, at, value)
}

func (r *hostRecord) finished() coflow.Time {
	if len(r.Marks) == 0 {
		return 0
	}
	return r.Marks[len(r.Marks)-1].At
}

func hostsByMachine(hosts map[coflow.Host]*hostRecord) map[string]float64 {
	count := map[string]float64{}
	for _, r := range hosts {
		count[r.Machine]++
	}
	return count
}

func divideCoreTime(hosts map[coflow.Host]*hostRecord, until coflow.Time) Cores {
	sharers := hostsByMachine(hosts)
	sum := func(shared bool, total func(coreMark) int64) (ms float64) {
		for _, r := range hosts {
			if shared {
				ms += r.spent(until, total) / sharers[r.Machine]
			} else {
				ms += r.spent(until, total)
			}
		}
		return ms
	}
	all := max(1, sum(true, func(m coreMark) int64 { return m.All }))
	own := func(total func(coreMark) int64) float64 { return report.Round(sum(false, total) / all) }
	shared := func(total func(coreMark) int64) float64 { return report.Round(sum(true, total) / all) }
	return Cores{
		Agent:        own(func(m coreMark) int64 { return m.Agent.Ran }),
		Job:          own(func(m coreMark) int64 { return m.Job.Ran }),
		AgentQueued:  own(func(m coreMark) int64 { return m.Agent.Queued }),
		JobQueued:    own(func(m coreMark) int64 { return m.Job.Queued }),
		Coordinators: shared(func(m coreMark) int64 { return m.Coordinators }),
		Kernel:       shared(func(m coreMark) int64 { return m.Kernel }),
		Stolen:       shared(func(m coreMark) int64 { return m.Stolen }),
		Disk:         shared(func(m coreMark) int64 { return m.Disk }),
		Busy:         shared(func(m coreMark) int64 { return m.Busy }),
	}
}

type span struct{ from, to coflow.Time }

// covered is the time between 0 and until that lies in any of the spans, which it sorts.
func covered(spans []span, until coflow.Time) (sum time.Duration) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	var reached coflow.Time
	for _, s := range spans {
		to := min(s.to, until)
		sum += max(0, to-max(s.from, reached))
		reached = max(reached, to)
	}
	return sum
}

func dividePortTime(w *workload.Workload, timings []load.Timing, hosts map[coflow.Host]*hostRecord, until coflow.Time) Ports {
	calls := map[coflow.ID][]span{}
	for _, t := range timings {
		due := w.Coflows[t.Index].At
		calls[t.ID] = []span{{due + t.Asked, due + t.Admitted}, {due + max(t.Word, cmp.Or(t.LastByte, t.Complete)), due + t.Complete}}
	}
	var p Ports // in seconds
	for _, r := range hosts {
		total := func(of func(load.Mark) time.Duration) float64 {
			return totalAt(r.Marks, until, func(m load.Mark) coflow.Time { return m.At }, func(m load.Mark) float64 { return of(m).Seconds() })
		}
		var stays, withCalls []span
		for _, s := range r.Stays {
			stays, withCalls = append(stays, span{s.From, s.To}), append(withCalls, calls[s.ID]...)
		}
		underWay := covered(stays, until).Seconds()
		sending := min(total(func(m load.Mark) time.Duration { return w.Link.Time(m.Bytes) }), underWay)
		senders := min(max(0, total(func(m load.Mark) time.Duration { return m.Backlog - w.Link.Time(m.BacklogBytes) })), underWay-sending)
		occupied := covered(append(withCalls, stays...), until).Seconds()
		p.Sending += sending
		p.Contested += min(total(func(m load.Mark) time.Duration { return w.Link.Time(m.Contested) }), sending)
		p.Senders += senders
		p.Producers += underWay - sending - senders
		p.Coordinator += occupied - underWay
		p.Idle += until.Seconds() - occupied
	}
	for _, part := range []*float64{&p.Sending, &p.Contested, &p.Senders, &p.Producers, &p.Coordinator, &p.Idle} {
		*part = report.Round(*part / (until.Seconds() * float64(len(hosts))))
	}
	return p
}

// limits returns the earliest time at which each host could have its last byte, by its own port and its flows' producers, and the
// earliest at which the run could end. No port idles while bytes are due, and nothing else takes time.
func limits(w *workload.Workload, outcomes []report.Outcome) (hosts []time.Duration, run time.Duration) {
	type release struct {
		at coflow.Time
		*workload.Flow
	}
	var releases []release
	for i, c := range w.Coflows {
		run = max(run, c.At+outcomes[i].Ideal)
		for j, f := range c.Flows {
			releases = append(releases, release{c.At + f.After, &c.Flows[j]})
		}
	}
	slices.SortFunc(releases, func(a, b release) int { return cmp.Compare(a.at, b.at) })
	egress, ingress := make([]time.Duration, w.Hosts), make([]time.Duration, w.Hosts)
	hosts = make([]time.Duration, w.Hosts)
	for _, f := range releases {
		takes := w.Link.Time(f.Carried())
		egress[f.Src], ingress[f.Dst] = max(egress[f.Src], f.at)+takes, max(ingress[f.Dst], f.at)+takes
		hosts[f.Dst] = max(hosts[f.Dst], ingress[f.Dst])
		if f.Produce > 0 {
			hosts[f.Dst] = max(hosts[f.Dst], f.at+f.Produce.Time(f.Carried()))
		}
		run = max(run, hosts[f.Dst], egress[f.Src])
	}
	return hosts, run
}

// stragglers returns the last tenth of the hosts, the last first. A reason holds if it explains half of the time by which a host
// finished after the median one. A fault holds if it struck the host, or a sender of its last coflow, while that coflow was under way.
func stragglers(w *workload.Workload, timings []load.Timing, hosts map[coflow.Host]*hostRecord, limits []time.Duration, faults []fault.Fault) (last []Straggler) {
	sharers := hostsByMachine(hosts)
	var all []Straggler
	var ends, bounds, denials []float64
	for _, h := range slices.Sorted(maps.Keys(hosts)) {
		r := hosts[h]
		denied := r.spent(r.finished(), func(m coreMark) int64 { return m.Agent.Queued + m.Job.Queued }) +
			r.spent(r.finished(), func(m coreMark) int64 { return m.Stolen })/sharers[r.Machine]
		s := Straggler{Host: h, Milestone: Milestone{report.MS(r.finished()), report.MS(limits[h])}, DeniedMS: report.Round(denied)}
		all, ends, bounds, denials = append(all, s), append(ends, s.MS), append(bounds, s.LimitMS), append(denials, denied/max(1, s.MS))
	}
	end, bound, denial := report.Summarize(ends).P50, report.Summarize(bounds).P50, report.Summarize(denials).P50
	slices.SortStableFunc(all, func(a, b Straggler) int { return cmp.Compare(b.MS, a.MS) })
	for _, s := range all[:max(1, len(all)/10)] {
		half, usual := (s.MS-end)/2, denial*s.MS
		switch {
		case wasStruck(w, timings, s.Host, hosts[s.Host], faults):
			s.Why = byFault
		case s.LimitMS-bound >= half:
			s.Why = byWork
		case s.DeniedMS > 2*usual && s.DeniedMS-usual >= half:
			s.Why = byMachine
		default:
			s.Why = byOthers
		}
		last = append(last, s)
	}
	return last
}

func wasStruck(w *workload.Workload, timings []load.Timing, h coflow.Host, r *hostRecord, faults []fault.Fault) bool {
	if len(r.Stays) == 0 {
		return false
	}
	stay := slices.MaxFunc(r.Stays, func(a, b load.Stay) int { return cmp.Compare(a.To, b.To) })
	struck := func(h coflow.Host) bool {
		return slices.ContainsFunc(faults, func(f fault.Fault) bool {
			return f.Kind.OnAgent() && f.Target == int(h) && f.Start < stay.To && f.End() >= stay.From
		})
	}
	i := slices.IndexFunc(timings, func(t load.Timing) bool { return t.ID == stay.ID })
	return struck(h) || i >= 0 && slices.ContainsFunc(w.Coflows[timings[i].Index].Flows, func(f workload.Flow) bool { return f.Dst == h && struck(f.Src) })
}
