//go:build linux

package main

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/shufflefair/shufflefair/client"
)

// All times are CLOCK_MONOTONIC in nanoseconds, which every process of the run shares.
const (
	ms    = int64(time.Millisecond)
	sec   = int64(time.Second)
	never = int64(1) << 60
)

var clockBase, clockZero = func() (base time.Time, zero int64) {
	for best, i := never, 0; i < 20; i++ {
		var ts syscall.Timespec
		t := time.Now()
		syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&ts)), 0)
		if d := int64(time.Since(t)); d < best {
			best, base, zero = d, t, ts.Nano()
		}
	}
	return
}()

func now() int64        { return clockZero + int64(time.Since(clockBase)) }
func sleep(d int64)     { time.Sleep(time.Duration(d)) }
func s(d int64) float64 { return float64(d) / 1e9 }

// An event is what an application did. Workers put them in a mapped file, so that SIGKILL loses none.
type event struct {
	Kind     uint32
	Task     uint32
	From, To int64
	Off, N   int64
}

const (
	evWrite   = iota + 1 // about to write N bytes at Off
	evRead               // a Read, which gave N bytes at Off
	evWrong              // the bytes at Off are not those that belong there
	evEOF                // a clean end at Off
	evConfirm            // about to confirm
	evSuccess            // the writer's Close returned nil
	evStall              // the process overslept
	evOpened             // when the pooled connection that it uses was opened
)

type eventLog struct {
	next   atomic.Int64
	events []event
}

func openLog(path string) *eventLog {
	const size = 2 << 30 // sparse
	f := must(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
	defer f.Close()
	check(f.Truncate(size))
	b := must(syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	return &eventLog{events: unsafe.Slice((*event)(unsafe.Pointer(&b[0])), size/unsafe.Sizeof(event{}))}
}

func (l *eventLog) add(kind, task uint32, from, to, off, n int64) {
	e := &l.events[l.next.Add(1)-1]
	e.Task, e.From, e.To, e.Off, e.N = task, from, to, off, n
	atomic.StoreUint32(&e.Kind, kind)
}

func (l *eventLog) each(f func(event)) {
	for i, holes := 0, 0; holes < 1000; i++ { // a killed worker can leave a few holes
		holes++
		if l.events[i].Kind != 0 {
			holes = 0
			f(l.events[i])
		}
	}
}

// A call is one request to the coordinators, and its answer.
type call struct {
	Op, Tenant, Name string
	From, To         int64
	Answer           string // ok, provisional, delivered, refused, absent, conflict, or unknown if it may or may not have taken effect
	Detail           string
	ID               uint64
	State            client.State
	Sealed           bool
	Flows            uint64
	Service          int64
	LowerBound       bool   // the answer says that Service may be short
	Doubt            string // why Service is withheld
	Word             bool   // a seal passed on the receivers' word
}

// An end is the sending or the receiving task of an attempt.
type end struct {
	Task     uint32
	Worker   string
	Started  int64
	Finished int64 // 0 if it never did
	Err      string
	GivenUp  bool // the job aborted it
}

// Spec is flow under a name that package gob will save.
type Spec = flow

// An attempt is one try at a flow.
type attempt struct {
	Tenant, Name string
	ID           uint64
	Number       uint32
	Redo         bool // an earlier attempt had succeeded at both ends
	Spec
	Send, Recv end

	Writes, Reads         []event
	Wrong                 []int64
	EOF, Confirm, Success int64 // times, or 0
	Opened                int64 // likewise
	EOFAt                 int64 // offset
}

// A fault says what it excuses, from From to To.
type fault struct {
	What      string
	From, To  int64
	Agents    []int    // down or paused
	Paused    bool     // those agents were only paused
	Wiped     []int    // those whose disks were emptied, rewound or full
	Paths     [][2]int // broken between these hosts
	Reset     bool     // connections over those paths were reset
	Leaseless []int    // certainly out of contact with every leader
	Unsure    []int    // perhaps out of contact
	Workers   []string // killed or paused
}

type record struct {
	mu       sync.Mutex
	Plan     plan
	Start    int64
	Began    time.Time // the same, by the clock of the logs
	Calls    []call
	Attempts []*attempt
	Refused  []*attempt // claims that agents which encrypt must refuse; only their senders ran
	Faults   []*fault
	Deaths   map[int][]int64        // by host: when its agent was killed or told to stop
	Returns  map[int][]int64        // by host: when its agent had started after a reboot
	Terms    []int64                // when a member began to lead, by its log
	Seals    map[string]client.Seal // by name: the first seal of each job
	Stalls   map[string][]event     // by worker
	Notes    []finding              // what the driver saw for itself
}

type finding struct{ Promise, Text string }

func check(err error) {
	if err != nil {
		broken("%v", err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
