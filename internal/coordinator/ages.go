package coordinator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A leader must know whether an inherited coflow is younger than a host's ledger, and no wall clock can prove that. So each
// registration bears a time on every member's monotonic clock, which that clock had passed before there was any ticket.

const (
	// clockPeriod is how often a member reads the others' clocks. It does so before it leads, since jobs wait for an election.
	clockPeriod = 2 * time.Second
	// clockLifetime is how long a reading is kept of a member that has fallen silent.
	clockLifetime = time.Minute
)

// drift is the most by which two monotonic clocks come apart in some time. Linux corrects each by at most 500 ppm.
func drift(d time.Duration) time.Duration { return d / 1000 }

// memberClocks has the latest reading of each other member's clock.
type memberClocks struct {
	mu   sync.Mutex
	seen map[string]seenClock
}

type seenClock struct {
	registry.Reading
	by coflow.Time // It had been read by then, on this member's clock.
}

func (c *Coordinator) readClocks() {
	for clock.Pause(c.ctx, clockPeriod) {
		c.showMembers(c.ctx)
	}
}

func (m *memberClocks) note(now coflow.Time, member string, r registry.Reading) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.seen == nil {
		m.seen = map[string]seenClock{}
	}
	maps.DeleteFunc(m.seen, func(_ string, s seenClock) bool { return now-s.by > clockLifetime })
	m.seen[member] = seenClock{r, now}
}

// passed returns a time that each known clock has passed, given a reading of this member's own.
func (m *memberClocks) passed(own registry.Reading) (all []registry.Reading) {
	add := func(r registry.Reading) {
		if r.Clock != 0 && !slices.ContainsFunc(all, func(known registry.Reading) bool { return known.Clock == r.Clock }) {
			all = append(all, r)
		}
	}
	add(own)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.seen {
		since := own.At - s.by
		add(registry.Reading{Clock: s.Clock, At: s.At + since - drift(since.Abs())})
	}
	return all
}

func readOwnClock() registry.Reading { return registry.Reading{Clock: clock.Name(), At: clock.Now()} }

// firstTicket returns a time on this member's clock before which a coflow had no ticket. A monotonic clock can stand still or go
// back with its virtual machine, so the wall clocks count too if they make the coflow older.
func firstTicket(now registry.Reading, wall coflow.Time, asked []registry.Reading, registeredAt coflow.Time) (_ coflow.Time, known bool) {
	at, known := askedAt(now, asked)
	age := max(now.At-at, wall-registeredAt)
	return now.At - age - drift(age), known
}

func askedAt(now registry.Reading, asked []registry.Reading) (_ coflow.Time, known bool) {
	for _, r := range asked {
		if r.Clock == now.Clock && r.At <= now.At {
			return r.At, true
		}
	}
	return 0, false
}

// ticketClock is the wall time by which agents are to judge tickets.
func (t *term) ticketClock() coflow.Time {
	return min(wallTime(), clock.Now()+coflow.Time(t.ticketOffset.Load()))
}

// setTicketClock keeps to the slowest of the wall clocks that unfinished coflows were registered by, as if that had run on.
// So a jump expires none of their tickets. Those given out since the jump have not expired by either clock.
func (t *term) setTicketClock() {
	now := readOwnClock()
	offset := wallTime() - now.At
	t.state.read(func(r *registry.Registry) {
		for asked, registeredAt := range r.AllAsked {
			at, known := askedAt(now, asked)
			if !known {
				at = t.began
			}
			if now.At-at < trust.TicketLifetime {
				offset = min(offset, registeredAt-at)
			}
		}
	})
	t.ticketOffset.Store(int64(offset))
}

// followWallClock looks at the coflows only while the two clocks are apart.
func (t *term) followWallClock() {
	if (wallTime() - clock.Now() - coflow.Time(t.ticketOffset.Load())).Abs() > minJump {
		t.setTicketClock()
	}
}
