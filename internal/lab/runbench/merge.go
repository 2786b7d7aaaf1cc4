package runbench

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/audit"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// A Fleet tells what many machines and their load generators added to a run.
type Fleet struct {
	Absent []coflow.Host `json:"absent,omitempty"` // they never joined, and their flows were left out
	Lost   []coflow.Host `json:"lost,omitempty"`   // they joined, and left no part
	// Unaffected is the slowdown of the small coflows that needed none of those, nor one that was cut off. The others soon make the report's own infinite.
	Unaffected report.Summary `json:"small_slowdown_without_lost_hosts,omitzero"`
	// HandOverMS is how long a small coflow's ticket took to reach the last of its hosts.
	HandOverMS report.Summary `json:"small_hand_over_ms"`
	// Slowdown is the small coflows' with that and the generator's lateness taken off. It errs low, since the last host to
	// get the ticket need not be the last to finish.
	Slowdown report.Summary `json:"small_slowdown_less_generator"`
	// Datagrams are the tickets and words that the generators sent each other.
	Datagrams load.Traffic `json:"datagrams"`
	Drivers   int          `json:"drivers"` // of each tenant

	// These are over the hosts.
	ClockMS        report.Summary `json:"clock_doubt_ms"`
	GeneratorCores report.Summary `json:"generator_cores"`
	PeakBusy       report.Summary `json:"peak_busy"`
	Stolen         report.Summary `json:"stolen"`
}

func (f *Fleet) print(w io.Writer) {
	fmt.Fprintf(w, "A small coflow's ticket reached its last host after %s ms. Less that and the generator's lateness, its slowdown would be at least %s.\n",
		middleAndTail(f.HandOverMS, 1), middleAndTail(f.Slowdown, 1))
	fmt.Fprintf(w, "Over the hosts, p50 / p99: busy %s%% in the busiest second, stolen %s%%, the generator %s%% of a core, clocks in doubt by %s ms.\n",
		middleAndTail(f.PeakBusy, 100), middleAndTail(f.Stolen, 100), middleAndTail(f.GeneratorCores, 100), middleAndTail(f.ClockMS, 1))
	fmt.Fprintf(w, "Each tenant's drivers ran on %d of the hosts. The generators sent %d tickets and words, and %d repeats of them.\n",
		f.Drivers, f.Datagrams.Requests, f.Datagrams.Repeats)
	if f.Unaffected != (report.Summary{}) {
		fmt.Fprintf(w, "The small coflows that needed no host that was lost or cut off had a slowdown of %s.\n", middleAndTail(f.Unaffected, 1))
	}
}

// LoadParts reads the parts anywhere under dir, in order of host.
func LoadParts(dir string) (parts []*Part, err error) {
	err = record.Visit(dir, partSuffix, func(r io.Reader) error {
		zipped, err := gzip.NewReader(r)
		if err != nil {
			return err
		}
		parts = append(parts, new(Part))
		return json.NewDecoder(zipped).Decode(parts[len(parts)-1])
	})
	if err == nil && len(parts) == 0 {
		err = fmt.Errorf("%s holds no host's part: copy there what each host wrote to --out", dir)
	}
	slices.SortFunc(parts, func(a, b *Part) int { return cmp.Compare(a.Host, b.Host) })
	return parts, err
}

// Merge makes one record and one result of the parts under dir. The faults and the cuts are those that were injected from outside.
// It takes the flows of absent hosts out of the workload, as the run did.
func Merge(dir string, parts []*Part, w *workload.Workload, faults []fault.Fault, cuts ...Cut) (*Result, error) {
	first := parts[0]
	whole := fingerprint(w)
	run := first.Run
	r := &Result{Faults: faults, Began: first.Began, Leader: first.Leader, Fleet: &Fleet{Absent: first.Absent, Drivers: max(1, first.Drivers)}}
	w.Drivers = first.Drivers
	w.LeaveOut(first.Absent)
	stray := func(index int) bool { return index < 0 || index >= len(w.Coflows) }
	for i, part := range parts {
		if part.Workload != whole || int(part.Host) >= w.Hosts || part.Run.Start != run.Start || i > 0 && part.Host == parts[i-1].Host ||
			slices.ContainsFunc(part.Timings, func(t load.Timing) bool { return stray(t.Index) }) ||
			slices.ContainsFunc(part.Visits, func(v visit) bool { return stray(v.Index) }) {
			return nil, fmt.Errorf("the part of host %d (%s) is of another workload or run, or is there twice", part.Host, part.Workload)
		}
		run.End = max(run.End, part.Run.End)
		run.Skew = max(run.Skew, part.Run.Skew)
		run.RoundTrip = max(run.RoundTrip, part.Run.RoundTrip)
		r.take(part)
	}
	r.tellOfMissing(parts, w.Hosts)
	history := injected(faults, run.Start)
	missed := slices.Clone(r.Fleet.Lost)
	for _, cut := range cuts {
		history.Faults = append(history.Faults, cut.effects(run.Start, w.Hosts)...)
		missed = append(missed, cut.Hosts...)
	}
	if err := errors.Join(run.Save(dir), history.Save(dir, "faults")); err != nil {
		return nil, err
	}
	findings, err := r.auditParts(dir, parts)
	if err != nil {
		return nil, err
	}
	timings, handOvers := joinTimings(parts, w)
	hosts := map[coflow.Host]*hostRecord{}
	for _, part := range parts {
		if part.Spent != nil {
			hosts[part.Host] = part.Spent
		}
	}
	r.sumUp(run, w, timings, hosts, findings)
	r.sumUpFleet(parts, timings, handOvers)
	r.sumUpUnaffected(w, missed)
	r.checkVolume()
	return r, r.Save(dir)
}

func (r *Result) auditParts(dir string, parts []*Part) (findings report.Findings, err error) {
	if parts[0].Unscheduled {
		return findings, nil
	}
	if findings, err = audit.Dir(dir); err != nil {
		return findings, err
	}
	for _, part := range parts {
		if r.TCPSent == nil {
			r.TCPSent = part.TCPSent
		} else if part.TCPSent != nil {
			r.TCPSent = new(withSent(*r.TCPSent, *part.TCPSent))
		}
	}
	if sent := r.TCPSent; sent != nil {
		sent.Examples = sent.Examples[:min(3, len(sent.Examples))]
		findings.Promises[report.PortCapacity] = withSent(findings.Promises[report.PortCapacity], *sent)
	}
	return findings, nil
}

func (r *Result) take(part *Part) {
	r.Verified += part.Verified
	r.Fleet.Datagrams.Requests += part.Traffic.Requests
	r.Fleet.Datagrams.Repeats += part.Traffic.Repeats
	if part.Machine.PeakBusy >= r.Machine.PeakBusy {
		r.Machine = part.Machine
	}
	if r.Leader != nil {
		r.Leader.countCalls(part.Calls)
	}
	for _, problem := range part.Problems[:min(len(part.Problems), max(0, 10-len(r.Problems)))] {
		r.Problems = append(r.Problems, fmt.Sprintf("host %d: %s", part.Host, problem))
	}
	if part.Wrong {
		r.fatal = load.ErrWrongBytes
	}
}

// checkVolume fails a run whose finished coflows are short of bytes. The seal of a coflow of connections names no flows,
// so that coflow completes even if one of its connections was refused or broke.
func (r *Result) checkVolume() {
	var finished coflow.Bytes
	for _, o := range r.Outcomes {
		if o.Finished {
			finished += o.Bytes
		}
	}
	if len(r.Fleet.Lost) == 0 && r.Verified < finished {
		short := fmt.Errorf("the coflows that finished have %d bytes, and only %d arrived", finished, r.Verified)
		r.Problems = append(r.Problems, short.Error())
		r.fatal = errors.Join(r.fatal, short)
	}
}

func (r *Result) tellOfMissing(parts []*Part, hosts int) {
	for h := range coflow.Host(hosts) {
		if !slices.Contains(r.Fleet.Absent, h) && !slices.ContainsFunc(parts, func(p *Part) bool { return p.Host == h }) {
			r.Fleet.Lost = append(r.Fleet.Lost, h)
		}
	}
	if len(r.Fleet.Lost) > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("hosts %v left no part, and the coflows that they timed count as unfinished", r.Fleet.Lost))
	}
	if len(r.Fleet.Absent) > 0 {
		absent := fmt.Errorf("hosts %v never joined, and their flows were left out", r.Fleet.Absent)
		r.Problems = append(r.Problems, absent.Error())
		r.fatal = errors.Join(r.fatal, absent)
	}
}

func injected(faults []fault.Fault, origin coflow.Time) *record.History {
	history := new(record.History)
	for _, f := range faults {
		strike := cluster.Injection{Kind: f.Kind, Led: f.Kind.OnLeader() || f.Kind == fault.KillCoordinators, From: origin + f.Start, To: min(origin+f.End(), coflow.Never)}
		if f.Kind.OnAgent() {
			strike.Hosts = []int{f.Target}
		}
		history.Faults = append(history.Faults, effects(strike)...)
	}
	return history
}

// joinTimings adds to each owner's timings what the coflow's other hosts saw, which is only as exact as their clocks.
func joinTimings(parts []*Part, w *workload.Workload) (timings []load.Timing, handOvers []time.Duration) {
	owners := make([]visit, len(w.Coflows))
	last := make([]visit, len(w.Coflows))
	for _, part := range parts {
		timings = append(timings, part.Timings...)
		for _, v := range part.Visits {
			if w.DriverOf(&w.Coflows[v.Index]) == part.Host {
				owners[v.Index] = v
			}
			l := &last[v.Index]
			l.Ticket = max(l.Ticket, v.Ticket)
			l.Opened = max(l.Opened, v.Opened)
			l.LastByte = max(l.LastByte, v.LastByte)
		}
	}
	for i := range timings {
		t := &timings[i]
		sinceTicket := func(us int64) time.Duration {
			return time.Duration(max(0, us-owners[t.Index].Ticket)) * time.Microsecond
		}
		t.Opened = t.Admitted + sinceTicket(last[t.Index].Opened)
		t.LastByte = min(t.Admitted+sinceTicket(last[t.Index].LastByte), t.Complete)
		handOvers = append(handOvers, sinceTicket(last[t.Index].Ticket))
	}
	return timings, handOvers
}

func (r *Result) sumUpFleet(parts []*Part, timings []load.Timing, handOvers []time.Duration) {
	var waits, slowdowns []float64
	for i, t := range timings {
		if o := r.Outcomes[t.Index]; r.Size(o) == report.Sizes[0] {
			o.CCT = max(o.Ideal, o.CCT-t.Asked-handOvers[i])
			waits = append(waits, report.MS(handOvers[i]))
			slowdowns = append(slowdowns, r.Slowdown(o))
		}
	}
	overHosts := func(figure func(*Part) float64) report.Summary {
		var figures []float64
		for _, p := range parts {
			figures = append(figures, figure(p))
		}
		return report.Summarize(figures)
	}
	f := r.Fleet
	f.HandOverMS = report.Summarize(waits)
	f.Slowdown = report.Summarize(slowdowns)
	f.ClockMS = overHosts(func(p *Part) float64 { return report.MS(p.Run.Skew) })
	f.GeneratorCores = overHosts(func(p *Part) float64 { return p.Machine.GeneratorCores })
	f.PeakBusy = overHosts(func(p *Part) float64 { return p.Machine.PeakBusy })
	f.Stolen = overHosts(func(p *Part) float64 { return p.Machine.Stolen })
}

func (r *Result) sumUpUnaffected(w *workload.Workload, missed []coflow.Host) {
	if len(missed) == 0 {
		return
	}
	lost := func(f workload.Flow) bool {
		return slices.Contains(missed, f.Src) || slices.Contains(missed, f.Dst)
	}
	var slowdowns []float64
	for i, o := range r.Outcomes {
		if c := &w.Coflows[i]; r.Size(o) == report.Sizes[0] && !slices.Contains(missed, w.DriverOf(c)) && !slices.ContainsFunc(c.Flows, lost) {
			slowdowns = append(slowdowns, r.Slowdown(o))
		}
	}
	r.Fleet.Unaffected = report.Summarize(slowdowns)
}
