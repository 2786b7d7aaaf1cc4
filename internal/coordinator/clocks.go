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
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A jump of a wall clock must expire neither a ticket nor a queued coflow. So each registration bears a time on every member's
// monotonic clock, which that clock had passed before there was any ticket.

const (
	// clockPeriod is how often a member reads the others' clocks. It does so before it leads, since jobs wait for an election.
	clockPeriod = 2 * time.Second
	// clockLifetime is how long a reading is kept of a member that has fallen silent.
	clockLifetime = time.Minute
	// Two monotonic clocks come apart by at most one part in driftDivisor, since Linux corrects each by at most 500 ppm.
	driftDivisor = 1000
)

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
		add(registry.Reading{Clock: s.Clock, At: s.At + since - since.Abs()/driftDivisor})
	}
	return all
}

func readOwnClock() registry.Reading { return registry.Reading{Clock: clock.Name(), At: clock.Now()} }

func readingOf(answer *apiv1.GetMemberResponse) registry.Reading {
	return registry.Reading{Clock: answer.Clock, At: coflow.Time(answer.ClockReading)}
}

func askedAt(now registry.Reading, asked []registry.Reading) (_ coflow.Time, known bool) {
	for _, r := range asked {
		if r.Clock == now.Clock && r.At <= now.At {
			return r.At, true
		}
	}
	return 0, false
}

// ticketLag is how far behind a wall time the clock is by which agents are to judge coflows' tickets.
func (t *term) ticketLag(wall coflow.Time) time.Duration {
	return max(wall-clock.Now()-coflow.Time(t.ticketOffset.Load()), 0)
}

// setTicketClock keeps to the slowest of the wall clocks that unfinished coflows were registered by, as if that had run on.
// So a jump expires none of their tickets. Those given out since the jump have not expired by either clock.
// A coflow with no time on this member's clock does not count, since nothing tells a jump from the time that has passed.
func (t *term) setTicketClock() {
	now := readOwnClock()
	offset := wallTime() - now.At
	t.state.read(func(r *registry.Registry) {
		for asked, registeredAt := range r.AllAsked {
			if at, known := askedAt(now, asked); known && now.At-at < trust.TicketLifetime {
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
