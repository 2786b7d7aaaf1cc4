package registry

import (
	"math"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func newBilledCluster(t *testing.T) *Registry {
	r := newCluster(t, Limits{}, 1, 1)
	apply(t, r, 0, Configure{Revision: r.setup.Revision, Protocol: compat.Newest})
	return r
}

func firstAccount(h coflow.Host, agent, after uint64, used ...wire.Used) Statement {
	s := wire.Statement{After: wire.AccountName{Agent: after, Number: min(after, 1)}}
	s.Accounts = []wire.Account{{AccountName: wire.AccountName{Agent: agent, Number: 1}, Used: used}}
	return Statement{Host: h, Statement: s}
}

func TestEachDayThatAHostHasNotCoveredIsALowerBound(t *testing.T) {
	all, silent := Span{0, math.MaxUint32}, func(Host) bool { return false }
	for name, end := range map[string]func(*Registry) Command{
		"its removal": func(r *Registry) Command { return Configure{Revision: r.setup.Revision, RemoveHosts: []coflow.Host{0}} },
		"its removal, long after it confirmed a drain": func(r *Registry) Command {
			return Configure{Revision: r.setup.Revision, RemoveHosts: []coflow.Host{0}, Statements: []Statement{firstAccount(0, 7, 0)}}
		},
		"an agent without its records": func(*Registry) Command { return Statements{firstAccount(0, 8, 7)} },
		"a restore":                    func(r *Registry) Command { return Configure{Revision: r.setup.Revision, Era: 1} },
	} {
		r := newBilledCluster(t)
		apply(t, r, 2*day, Starts{{Incarnation: 7}})
		apply(t, r, 3*day, Statements{firstAccount(0, 7, 0)})
		if !r.Covers(Span{0, 2}, 5, silent) || r.Covers(Span{3, 3}, 5, silent) || r.Covers(Span{4, 4}, 5, silent) || len(r.Gaps(all)) > 0 {
			t.Fatal("a host that fell silent on day 3 must cover just the days before it")
		}
		apply(t, r, 5*day, end(r))
		if got := r.Gaps(all); !slices.Equal(got, []Span{{3, 5}}) {
			t.Errorf("after %s the gaps are %v", name, got)
		}
	}
}

// ZC12 and ZO20.
func TestARemovedTenantsLateBytesJoinItsRowsAndNotItsNamesakes(t *testing.T) {
	r := newBilledCluster(t)
	c := apply(t, r, 0, Register{Name: "etl/q1", Arrival: 1})
	apply(t, r, 0, Cancel{Coflow: c.ID})
	apply(t, r, 0, Configure{Revision: r.setup.Revision, RemoveTenants: []coflow.Tenant{0}})
	tell := func(n coflow.Bytes, want string) {
		t.Helper()
		var err error
		r, err = Restore(r.Snapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		apply(t, r, 0, Checkpoint{{Coflow: c.ID, WithSums: n}})
		apply(t, r, 0, Statements{firstAccount(0, 7, 0, wire.Used{Application: "user 7", Bytes: n})})
		if got := usageOf(r, Caller{Admin: true}); !slices.Equal(got, []Usage{{0, want, "etl", n}, {0, want, "user 7", n}}) {
			t.Errorf("the ledger has %v", got)
		}
	}
	tell(10, "t0")
	apply(t, r, 0, Configure{Revision: r.setup.Revision, Tenants: []Tenant{{ID: 1, Name: "t0", Weight: 1}}})
	tell(30, "t0 (former)")
}

func TestATrimmedStatementHasJustTheTotalsThatRise(t *testing.T) {
	used := func(application string, n coflow.Bytes) wire.Used {
		return wire.Used{Application: application, Bytes: n}
	}
	whole, trimmed := newBilledCluster(t), newBilledCluster(t)
	for _, step := range []struct {
		told []wire.Used
		left int
	}{
		{[]wire.Used{used("still", 5), used("cut", 3), used("cut", 4)}, 3},
		{[]wire.Used{used("still", 5), used("cut", 3), used("cut", 6), used("new", 1)}, 3},
		{[]wire.Used{used("still", 5), used("cut", 3), used("cut", 6), used("new", 2)}, 1},
		{[]wire.Used{used("still", 4)}, 0},
	} {
		told := firstAccount(0, 7, 0, step.told...)
		short := trimmed.Trim(told)
		apply(t, whole, 0, Statements{told})
		apply(t, trimmed, 0, Statements{short})
		if left := short.Accounts[0].Used; len(left) != step.left || !slices.Equal(whole.Snapshot().Encode(), trimmed.Snapshot().Encode()) {
			t.Errorf("%v was trimmed to %v, which gives %v for %v", step.told, left, trimmed.ledger.all(), whole.ledger.all())
		}
	}
}
