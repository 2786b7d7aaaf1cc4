package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A leader must know whether an inherited coflow is younger than a host's ledger, and no wall clock can prove that. So each
// registration bears a time on every member's monotonic clock, which that clock had passed before there was any ticket.

const (
	// clockPeriod is how often a member reads the others' clocks. It does so before it leads, since jobs wait for an election.
	clockPeriod = 2 * time.Second
	// clockLifetime is how long a reading is kept of a member that has fallen silent.
	clockLifetime = time.Minute
	// witnessTries bounds how often a new leader asks for the other voters' clocks.
	witnessTries = 8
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

// A witness is another member's clock, as it was read no earlier than a time on this member's.
type witness struct {
	registry.Reading
	after coflow.Time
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
		add(registry.Reading{Clock: s.Clock, At: s.At + since - plan.Drift(since.Abs())})
	}
	return all
}

func readOwnClock() registry.Reading { return registry.Reading{Clock: clock.Name(), At: clock.Now()} }

// ageInherited tells the planner how old the coflows of earlier terms are. Both clocks of a virtual machine can stand still
// or go back, so it goes by the clocks of a majority of the voters, as they are now.
func (t *term) ageInherited() {
	var witnesses []witness
	var needed int
	for try := 0; try < witnessTries && (try == 0 || len(witnesses) < needed); try++ {
		witnesses, needed = t.readVoters()
	}
	now, wall := readOwnClock(), wallTime()
	t.post(func(p *plan.Planner, _ coflow.Time) {
		p.SetAges(func(id coflow.ID) (at coflow.Time, known bool) {
			t.state.read(func(r *registry.Registry) {
				asked, registeredAt := r.Asked(id)
				at, known = firstTicket(now, wall, asked, registeredAt)
				oldest, count := byWitnesses(at, asked, witnesses)
				at, known = oldest, known && count >= needed
			})
			return at, known
		})
	})
}

// readVoters returns the clocks of the other voters that answer, and how many of those make a majority with this member.
func (t *term) readVoters() (clocks []witness, needed int) {
	ctx, cancel := context.WithTimeout(t.ctx, memberTimeout)
	defer cancel()
	voters := t.replica.Members()
	clocks = make([]witness, len(voters))
	var asking sync.WaitGroup
	for i, m := range voters {
		if m.Name == t.node.Self.Name {
			continue
		}
		asking.Go(func() {
			before := clock.Now()
			if answer, err := t.askMember(ctx, m); err == nil {
				clocks[i] = witness{readingOf(answer), before}
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(clocks, func(s witness) bool { return s.Clock == 0 }), len(voters) / 2
}

func readingOf(answer *apiv1.GetMemberResponse) registry.Reading {
	return registry.Reading{Clock: answer.Clock, At: coflow.Time(answer.ClockReading)}
}

// byWitnesses moves the time of a first ticket back as far as any other member's clock says. It counts those that can tell.
func byWitnesses(first coflow.Time, asked []registry.Reading, witnesses []witness) (_ coflow.Time, count int) {
	for _, w := range witnesses {
		if at, known := askedAt(w.Reading, asked); known {
			age := w.At - at
			first = min(first, w.after-age-plan.Drift(age))
			count++
		}
	}
	return first, count
}

// firstTicket returns a time on this member's clock before which a coflow had no ticket. A monotonic clock stands still
// while its machine is suspended, so the wall clocks count too if they make the coflow older.
func firstTicket(now registry.Reading, wall coflow.Time, asked []registry.Reading, registeredAt coflow.Time) (_ coflow.Time, known bool) {
	at, known := askedAt(now, asked)
	age := max(now.At-at, wall-registeredAt)
	return now.At - age - plan.Drift(age), known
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
