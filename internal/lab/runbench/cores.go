package runbench

import (
	"net"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The table of time ends where 90% of the hosts have finished, which is known only afterwards. So the kernel's counts of processor time
// are read now and then while a workload plays. Those of a process are its threads', and a process that dies loses only its last period.

// perProcess, of the time between two readings, keeps them to about a hundredth of a core however many processes there are.
const perProcess = 30 * time.Millisecond

// A coreMark has one host's totals up to some time, in milliseconds of a core.
type coreMark struct {
	At    coflow.Time `json:"t"`
	Agent processTime `json:"a"`
	Job   processTime `json:"j"`
	// The others are those of its whole machine.
	Coordinators int64 `json:"c"`
	Kernel       int64 `json:"k"`
	Disk         int64 `json:"d"`
	Stolen       int64 `json:"s"`
	Busy         int64 `json:"b"`
	All          int64 `json:"n"`
}

type processTime struct {
	Ran    int64 `json:"r"`
	Queued int64 `json:"q"` // A thread could have run, and had no core.
}

// A hostRecord is what the table of time needs of one host. Its times count from the run's start.
type hostRecord struct {
	Machine string
	Cores   []coreMark
	load.Ledger
}

// A coreWatch follows the processes of some hosts.
type coreWatch struct {
	hosts   []coflow.Host
	agent   func(coflow.Host) (pid int) // nil if there are none to be found
	tasks   []*cluster.Daemon           // by host, if each has an executor
	members func() (pids []int)         // may be nil

	seen         map[int]threadTimes // by process, at the last reading
	totals       []struct{ agent, job threadTimes }
	coordinators threadTimes
	marks        [][]coreMark // beside hosts
}

type threadTimes struct{ ran, queued time.Duration }

func (t *threadTimes) add(more threadTimes, sharers int) {
	t.ran += more.ran / time.Duration(sharers)
	t.queued += more.queued / time.Duration(sharers)
}

func (t threadTimes) rounded() processTime {
	return processTime{t.ran.Milliseconds(), t.queued.Milliseconds()}
}

func readThreads(pid int) (sum threadTimes) {
	threads, _ := procfs.AllThreads(pid) // What cannot be read counts as nothing.
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		sum.add(threadTimes{time.Duration(stat.RunningNanoseconds), time.Duration(stat.WaitingNanoseconds)}, 1)
	}
	return sum
}

// follow adds the processes of a cluster on this machine.
func (w *coreWatch) follow(c *cluster.Cluster) {
	w.agent = func(h coflow.Host) int { return c.AgentPID(int(h)) }
	w.members = func() (pids []int) {
		for m := range c.Config.Coordinators {
			pids = append(pids, c.MemberPID(m))
		}
		return pids
	}
}

// followSockets finds each agent by the socket that it listens on, and again if it has ended.
func (w *coreWatch) followSockets(socket func(coflow.Host) string) {
	pids := map[coflow.Host]int{}
	w.agent = func(h coflow.Host) int {
		if _, err := procfs.NewProc(pids[h]); err != nil {
			if conn, err := net.DialTimeout("unix", socket(h), time.Second); err == nil {
				pids[h] = sock.PeerProcess(conn.(*net.UnixConn))
				conn.Close()
			}
		}
		return pids[h]
	}
}

func (w *coreWatch) period() time.Duration {
	return max(time.Second, time.Duration(len(w.seen))*perProcess)
}

// read adds a mark for each host. Hosts that share a process get equal parts of its time. Calls must not overlap.
func (w *coreWatch) read() {
	was, first := w.seen, w.seen == nil
	w.seen = map[int]threadTimes{}
	if first {
		w.totals, w.marks = make([]struct{ agent, job threadTimes }, len(w.hosts)), make([][]coreMark, len(w.hosts))
	}
	since := func(pid int) threadTimes {
		if _, known := w.seen[pid]; !known {
			w.seen[pid] = readThreads(pid)
		}
		if first {
			return threadTimes{}
		}
		return threadTimes{max(0, w.seen[pid].ran-was[pid].ran), max(0, w.seen[pid].queued-was[pid].queued)}
	}
	agents, sharers := make([]int, len(w.hosts)), map[int]int{}
	for i, h := range w.hosts {
		if w.agent != nil {
			agents[i] = w.agent(h)
		}
		sharers[agents[i]]++
	}
	if w.members != nil {
		for _, pid := range w.members() {
			w.coordinators.add(since(pid), 1)
		}
	}
	now, machine := clock.Now(), readTicks()
	ms := func(seconds float64) int64 { return int64(seconds * 1e3) }
	for i, h := range w.hosts {
		t := &w.totals[i]
		t.agent.add(since(agents[i]), sharers[agents[i]])
		t.job.add(since(os.Getpid()), len(w.hosts))
		if len(w.tasks) > 0 {
			t.job.add(since(w.tasks[h].PID()), 1)
		}
		w.marks[i] = append(w.marks[i], coreMark{
			now, t.agent.rounded(), t.job.rounded(), w.coordinators.ran.Milliseconds(),
			ms(machine.kernel), ms(machine.disk), ms(machine.stolen), ms(machine.busy), ms(machine.all),
		})
	}
}

// hostRecords may be called once, after close. sinceStart converts a reading of this machine's clock.
func (s *session) hostRecords(sinceStart func(coflow.Time) coflow.Time) map[coflow.Host]*hostRecord {
	machine, _ := os.Hostname() // Hosts with none are taken to share a machine.
	records := map[coflow.Host]*hostRecord{}
	for i, h := range s.cores.hosts {
		r := &hostRecord{machine, s.cores.marks[i], s.player.Ledger(h)}
		r.Retime(sinceStart)
		for j := range r.Cores {
			r.Cores[j].At = sinceStart(r.Cores[j].At).Truncate(time.Millisecond)
		}
		records[h] = r
	}
	return records
}
