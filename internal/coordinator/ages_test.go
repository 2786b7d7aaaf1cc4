package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func TestARegistrationBearsATimeThatEachMembersClockHasPassed(t *testing.T) {
	var clocks memberClocks
	clocks.note(0, "gone", registry.Reading{Clock: 4, At: time.Hour})
	clocks.note(100*time.Second, "other", registry.Reading{Clock: 2, At: time.Hour})
	clocks.note(100*time.Second, "same machine", registry.Reading{Clock: 1, At: 99 * time.Second})
	clocks.note(100*time.Second, "nameless", registry.Reading{At: time.Hour})
	own := registry.Reading{Clock: 1, At: 101 * time.Second}
	want := []registry.Reading{own, {Clock: 2, At: time.Hour + 999*time.Millisecond}}
	if got := clocks.passed(own); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNoSingleClockMakesAnInheritedCoflowYounger(t *testing.T) {
	const s = time.Second
	asked := []registry.Reading{{Clock: 1, At: 900 * s}, {Clock: 2, At: 100 * s}}
	for name, c := range map[string]struct {
		now          registry.Reading
		wallAge, age time.Duration // The age is 0 if unknown.
	}{
		"the clocks agree":          {registry.Reading{Clock: 2, At: 110 * s}, 10 * s, 10010 * time.Millisecond},
		"the wall clock is behind":  {registry.Reading{Clock: 2, At: 110 * s}, -time.Hour, 10010 * time.Millisecond},
		"the machine was suspended": {registry.Reading{Clock: 2, At: 101 * s}, 10 * s, 10010 * time.Millisecond},
		"the machine was rewound":   {registry.Reading{Clock: 2, At: 90 * s}, 10 * s, 0},
		"the machine has rebooted":  {registry.Reading{Clock: 3, At: 110 * s}, 10 * s, 0},
	} {
		at, known := firstTicket(c.now, c.wallAge, asked, 0)
		if known != (c.age != 0) || known && c.now.At-at != c.age {
			t.Errorf("%s: the age is %v (known: %v), want %v", name, c.now.At-at, known, c.age)
		}
	}
}

func TestAnotherMembersClockMakesAnInheritedCoflowOlderAndNeverYounger(t *testing.T) {
	const s = time.Second
	asked := []registry.Reading{{Clock: 1, At: 900 * s}, {Clock: 2, At: 100 * s}}
	for name, c := range map[string]struct {
		read  registry.Reading
		first time.Duration
		count int
	}{
		"the leader stood still": {registry.Reading{Clock: 2, At: 200 * s}, 899900 * time.Millisecond, 1},
		"the other stood still":  {registry.Reading{Clock: 2, At: 101 * s}, 990 * s, 1},
		"the other was rewound":  {registry.Reading{Clock: 2, At: 90 * s}, 990 * s, 0},
		"the other has rebooted": {registry.Reading{Clock: 3, At: 200 * s}, 990 * s, 0},
	} {
		if first, count := byWitnesses(990*s, asked, []witness{{c.read, 1000 * s}}); first != c.first || count != c.count {
			t.Errorf("%s: got %v by %d clocks, want %v by %d", name, first, count, c.first, c.count)
		}
	}
}

// N89. The leader was paused. Meanwhile its successor registered a coflow, and then a host rebooted.
func TestALeaderDatesNoLedgerByItsSuccessorsCoflow(t *testing.T) {
	for registeredIn, dated := range map[uint64]bool{1: true, 2: false} {
		c := &Coordinator{state: newStateMachine(func() {}, func(error) {})}
		c.current.Store(new(termSlot))
		r := c.state.registry
		_, err := r.Apply(0, registry.Configure{
			Settings: new(coflow.DefaultSettings()), Tenants: []registry.Tenant{{Name: "ads", Weight: 1}},
			Hosts: []registry.Host{{Name: "h0", Address: "h0:1"}},
		})
		leader := &term{Coordinator: c, number: 1, planner: plan.New(0, plan.Config{Term: 1})}
		c.state.observe(leader)
		if _, bad := r.Apply(0, registry.Register{Name: "job", Reserve: registry.Reserve{Term: registeredIn}, Asked: c.clocks.passed(readOwnClock())}); err != nil || bad != nil {
			t.Fatal(err, bad)
		}
		leader.withPlanner(func(p *plan.Planner, now coflow.Time) {
			p.Hear(now, &wire.Report{Incarnation: 1, Ledger: 1, Seq: 1, Full: true, RecordsAge: now - 1})
			if got := p.Datings(); len(got) > 0 != dated {
				t.Errorf("a coflow of term %d gave the datings %v", registeredIn, got)
			}
		})
	}
}

// N101. The leader was paused before it applied a registration of its own. Meanwhile its successor gave out higher IDs,
// and then a host rebooted.
func TestALeaderDatesNoLedgerByARegistrationThatItAppliesLate(t *testing.T) {
	for ledgerAge, dated := range map[time.Duration]bool{time.Nanosecond: false, time.Minute: true} {
		c := &Coordinator{state: newStateMachine(func() {}, func(error) {})}
		c.current.Store(new(termSlot))
		r := c.state.registry
		_, err := r.Apply(0, registry.Configure{
			Settings: new(coflow.DefaultSettings()), Tenants: []registry.Tenant{{Name: "ads", Weight: 1}},
			Hosts: []registry.Host{{Name: "h0", Address: "h0:1"}},
		})
		leader := &term{Coordinator: c, number: 1, planner: plan.New(0, plan.Config{Term: 1})}
		c.state.observe(leader)
		proposed := registry.Register{Name: "job", Reserve: registry.Reserve{Term: 1}, Asked: c.clocks.passed(readOwnClock())}
		time.Sleep(time.Millisecond)
		began := readOwnClock().At - ledgerAge
		time.Sleep(time.Millisecond)
		if _, bad := r.Apply(0, proposed); err != nil || bad != nil {
			t.Fatal(err, bad)
		}
		leader.withPlanner(func(p *plan.Planner, now coflow.Time) {
			p.Hear(now, &wire.Report{Incarnation: 1, Ledger: 1, Seq: 1, Full: true, RecordsAge: now - began})
			if got := p.Datings(); len(got) > 0 != dated {
				t.Errorf("a ledger of %v at the pause gave the datings %v", ledgerAge, got)
			}
		})
	}
}
