package load

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A report says where each host's time went, with any carrier. So each host notes what its receivers wait for. It does that only when a
// flow begins or ends: between two such events the same flows are open, and the host's count of bytes tells what arrived meanwhile.

// markPeriod is the least time between two marks.
const markPeriod = 250 * time.Millisecond

// A Ledger tells what one host's receivers did.
type Ledger struct {
	Marks []Mark // in order; the last is of the end of its last flow
	Stays []Stay
}

// A Mark has a host's totals up to some time.
type Mark struct {
	At    coflow.Time  `json:"t"`
	Bytes coflow.Bytes `json:"b"`
	// Backlog is the time for which a flow was open whose sender had all its bytes ready, and BacklogBytes arrived in that time.
	Backlog      time.Duration `json:"l"`
	BacklogBytes coflow.Bytes  `json:"lb"`
	Contested    coflow.Bytes  `json:"c"` // arrived while two coflows or more had such flows
}

// A Stay lasts from the beginning of a coflow's first flow into a host to the end of its last.
type Stay struct {
	ID    coflow.ID    `json:"i"`
	From  coflow.Time  `json:"f"`
	To    coflow.Time  `json:"t"`
	Bytes coflow.Bytes `json:"b"` // that the host took meanwhile, of any coflow
}

// A bookkeeper keeps a Ledger.
type bookkeeper struct {
	mu     sync.Mutex
	totals Mark
	marks  []Mark
	stays  map[coflow.ID]Stay
	before map[coflow.ID]coflow.Bytes // the host's count when each stay began
	ready  map[coflow.ID]int          // open flows that have all their bytes ready
}

// note takes the beginning (1) or the end (-1) of a flow, with the host's count of bytes.
func (k *bookkeeper) note(now coflow.Time, count coflow.Bytes, id coflow.ID, ready bool, change int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stays == nil {
		k.stays, k.before, k.ready = map[coflow.ID]Stay{}, map[coflow.ID]coflow.Bytes{}, map[coflow.ID]int{}
	}
	t := &k.totals
	now, count = max(now, t.At), max(count, t.Bytes) // Both were read outside the lock.
	if len(k.ready) > 0 {
		t.Backlog += now - t.At
		t.BacklogBytes += count - t.Bytes
	}
	if len(k.ready) > 1 {
		t.Contested += count - t.Bytes
	}
	t.At, t.Bytes = now, count
	if len(k.marks) == 0 || now-k.marks[len(k.marks)-1].At >= markPeriod {
		k.marks = append(k.marks, *t)
	}
	stay, known := k.stays[id]
	if !known {
		stay, k.before[id] = Stay{ID: id, From: now}, count
	}
	stay.To, stay.Bytes = now, count-k.before[id]
	k.stays[id] = stay
	if ready {
		k.ready[id] += change
		if k.ready[id] == 0 {
			delete(k.ready, id)
		}
	}
}

func (k *bookkeeper) ledger() Ledger {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.marks) == 0 {
		return Ledger{}
	}
	stays := slices.SortedFunc(maps.Values(k.stays), func(a, b Stay) int { return int(a.From - b.From) })
	return Ledger{append(slices.Clone(k.marks), k.totals), stays}
}

// Ledger may be called after Close, for one of the player's hosts or any that has an Executor.
func (p *Player) Ledger(h coflow.Host) Ledger {
	if p.executors != nil {
		return p.executors.latest[h].Ledger
	}
	return p.hosts[h].books.ledger()
}

// Retime converts the ledger's times, and keeps whole microseconds.
func (l Ledger) Retime(convert func(coflow.Time) coflow.Time) {
	set := func(t *coflow.Time) { *t = convert(*t).Truncate(time.Microsecond) }
	for i := range l.Marks {
		set(&l.Marks[i].At)
		l.Marks[i].Backlog = l.Marks[i].Backlog.Truncate(time.Microsecond)
	}
	for i := range l.Stays {
		set(&l.Stays[i].From)
		set(&l.Stays[i].To)
	}
}
