package runbench

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// checkTimeTable holds a real run's table to what is true at any speed.
func checkTimeTable(t *testing.T, r *Result) {
	t.Helper()
	table := r.Time
	if table == nil {
		t.Fatal("the run has no table of time")
	}
	p := table.Ports
	if sum := p.Sending + p.Senders + p.Producers + p.Coordinator + p.Idle; math.Abs(sum-1) > 0.01 || table.Run.MS < table.Run.LimitMS || len(table.Sizes) == 0 {
		t.Errorf("the ports' parts add up to %g in %+v", sum, table)
	}
}

// A tale is a run of coflows of one flow each, on links of a byte a microsecond.
type tale struct {
	w       *workload.Workload
	timings []load.Timing
	hosts   map[coflow.Host]*hostRecord
}

const ms = time.Millisecond

// newTale gives each host 100 ms of bytes from the next, which take 200 ms. Its machine has two cores.
func newTale(hosts coflow.Host) *tale {
	x := &tale{w: &workload.Workload{Hosts: int(hosts), Link: 1e6, Scale: 1000, Tenants: []workload.Tenant{{Name: "a"}}}, hosts: map[coflow.Host]*hostRecord{}}
	for h := range hosts {
		x.w.Coflows = append(x.w.Coflows, workload.Coflow{Flows: []workload.Flow{{Src: (h + 1) % hosts, Dst: h}}})
		x.timings = append(x.timings, load.Timing{Index: int(h), ID: coflow.ID(h + 1), Asked: ms, Admitted: 10 * ms, Opened: 12 * ms})
		x.hosts[h] = &hostRecord{Machine: string(rune('a' + h))}
		x.set(h, 100*ms, 210*ms, 0)
	}
	return x
}

func (x *tale) set(h coflow.Host, work, end, queued time.Duration) {
	bytes := x.w.Link.Over(work)
	x.w.Coflows[h].Flows[0].Bytes = bytes
	t := &x.timings[h]
	t.LastByte, t.Word, t.Complete = end, end+3*ms, end+7*ms
	n := end.Milliseconds()
	x.hosts[h].Cores = []coreMark{{}, {At: end, Agent: processTime{Ran: n / 10}, Job: processTime{Queued: queued.Milliseconds()}, Busy: n, All: 2 * n}}
	x.hosts[h].Ledger = load.Ledger{
		Marks: []load.Mark{{At: 10 * ms}, {At: end, Bytes: bytes, Backlog: end - 10*ms, BacklogBytes: bytes}},
		Stays: []load.Stay{{ID: t.ID, From: 10 * ms, To: end, Bytes: bytes}},
	}
}

func (x *tale) tell(faults ...fault.Fault) *TimeTable {
	r := &Result{Faults: faults}
	r.sumUp(record.Run{Hosts: x.w.Hosts, Scale: x.w.Scale}, x.w, x.timings, x.hosts, report.Findings{})
	return r.Time
}

func TestTheTableOfTimeOfARunThatIsKnown(t *testing.T) {
	x := newTale(10)
	x.set(9, 100*ms, 412*ms, 0)
	x.hosts[9].Stays[0].Bytes += x.w.Link.Over(50 * ms)
	got := x.tell()
	want := &TimeTable{
		Half: Milestone{210, 100}, Ninety: Milestone{210, 100}, All: Milestone{412, 100}, Run: Milestone{419, 100},
		Sizes: map[string]*Phases{"small": {
			Coflows: 10, Whole: Phase{217, 419, 419}, Limit: Phase{100, 100, 100}, Late: Phase{1, 1, 1}, Register: Phase{9, 9, 9}, Open: Phase{2, 2, 2},
			Bytes: Phase{198, 400, 400}, Behind: Phase{0, 50, 50}, Senders: Phase{98, 250, 250}, Word: Phase{3, 3, 3}, Seal: Phase{4, 4, 4},
		}},
		Ports:   Ports{Sending: 0.452, Senders: 0.5, Coordinator: 0.043, Idle: 0.005},
		Cores:   Cores{Agent: 0.05, Busy: 0.5},
		Reasons: map[string]int{byOthers: 1}, Last: []Straggler{{Host: 9, Milestone: Milestone{412, 100}, Why: byOthers}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwith %+v", got, got.Sizes["small"])
	}
	var text strings.Builder
	got.print(&text)
	if plain := strings.Join(strings.Fields(text.String()), " "); !strings.Contains(plain, "| bytes | 198 / 400 |") {
		t.Error(text.String())
	}
}

func TestTheTableOfTimeSaysWhyAHostWasLast(t *testing.T) {
	for _, test := range []struct {
		why          string
		work, queued time.Duration
		fault        fault.Fault
	}{
		{byWork, 300 * ms, 0, fault.Fault{}},
		{byMachine, 100 * ms, 150 * ms, fault.Fault{}},
		{byFault, 100 * ms, 0, fault.Fault{Kind: fault.PauseAgent, Target: 4, Start: 50 * ms, Length: 200 * ms}}, // its sender
		{byOthers, 100 * ms, 20 * ms, fault.Fault{Kind: fault.PauseAgent, Target: 7, Start: 50 * ms, Length: 200 * ms}},
	} {
		x := newTale(10)
		x.set(3, test.work, 410*ms, test.queued)
		if last := x.tell(test.fault).Last; len(last) != 1 || last[0].Host != 3 || last[0].Why != test.why {
			t.Errorf("for %s: %+v", test.why, last)
		}
	}
}

func TestHostsThatShareAMachineCountItOnce(t *testing.T) {
	x := newTale(4)
	for _, r := range x.hosts {
		r.Machine = "one"
	}
	if cores := x.tell().Cores; cores.Busy != 0.5 || cores.Agent != 0.2 {
		t.Errorf("%+v", cores)
	}
}
