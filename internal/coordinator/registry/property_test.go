package registry

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

const tenants, hosts = 3, 3

// drawCommand draws from small ranges, so that names collide, limits are reached and endings race. Many are invalid.
func drawCommand(t *rapid.T, r *Registry) Command {
	upTo := func(n int) int { return rapid.IntRange(0, n).Draw(t, "n") }
	id := func() coflow.ID { return coflow.ID(max(0, int(r.lastID)+1-upTo(8))) }
	name := func() string { return fmt.Sprint("c", upTo(12)) }
	by := func() Caller { return Caller{Tenant: coflow.Tenant(upTo(tenants - 1)), Admin: upTo(2) == 0} }
	switch kind := upTo(15); {
	case kind < 6:
		return Register{Tenant: coflow.Tenant(upTo(tenants)), Name: name(), Hosts: []coflow.Host{0, coflow.Host(upTo(hosts))}, Continues: name(), Job: fmt.Sprint("job", upTo(2))}
	case kind < 9:
		return Seal{By: by(), Coflow: id(), Seal: coflow.Seal{Flows: coflow.FirstFlows(upTo(2)), Tunnels: upTo(3) == 3}}
	case kind < 10:
		return Cancel{By: by(), Coflow: id(), Reason: name()}
	case kind < 12:
		return End{{Coflow: id(), State: coflow.Complete, Service: coflow.Bytes(upTo(99)), Busiest: 9}, {Coflow: id(), State: coflow.State(upTo(6)), Reason: "lost"}}
	case kind < 14:
		count := plan.Count{Host: coflow.Host(upTo(1)), Incarnation: uint64(upTo(1)), Bytes: coflow.Bytes(upTo(99))}
		return Checkpoint{{Coflow: id(), Counts: []plan.Count{count}, Acked: coflow.FirstFlows(upTo(2))}}
	case kind < 15:
		return Expire{}
	}
	tenant := coflow.Tenant(upTo(tenants - 1))
	return Configure{
		Revision: r.setup.Revision + uint64(upTo(4)/4),
		Limits:   &Limits{Active: 1 + upTo(7), TenantQueued: 1 + upTo(2), Retained: 1 + upTo(4), QueueFor: 9 * time.Second, RetainFor: 7 * time.Second},
		Tenants:  []Tenant{{ID: tenant, Name: fmt.Sprint("t", tenant), Weight: float64(upTo(4)), MaxActive: upTo(4)}},
		Hosts:    []Host{{ID: 2, Name: "h2", Draining: upTo(3) == 3, Capacity: coflow.Rate(upTo(2)) * coflow.Mbps}},
	}
}

// A second member gets every command through its encoding, and restarts from a snapshot now and then.
func TestMembersAgreeAndCoflowsOnlyMoveOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limits := Limits{Active: 6, TenantActive: 3, TenantQueued: 2, Retained: 4, QueueFor: 9 * time.Second, RetainFor: 7 * time.Second}
		r := newCluster(t, limits, hosts, 1, 1, 2)
		follower := newCluster(t, limits, hosts, 1, 1, 2)
		planner := observe(r)
		seen := map[coflow.ID]Coflow{}
		var now coflow.Time
		for range 150 {
			now += time.Duration(rapid.IntRange(0, 2).Draw(t, "seconds")) * time.Second
			command := drawCommand(t, r)
			before := r.Snapshot()
			counts := r.Counts()
			encodedBefore := r.Snapshot().Encode()
			due := Expire{}.Due(r, now)
			var foretold error
			if reg, is := command.(Register); is {
				foretold = r.Check(now, reg)
			}
			entry := Encode(compat.Newest, now, command)
			got, err := r.Apply(now, command)
			state := r.Snapshot().Encode()

			switch changed := !bytes.Equal(state, encodedBefore); command := command.(type) {
			case Register:
				checkRegistration(t, r, command, got, err, foretold)
			case Expire:
				if changed != due || (Expire{}).Due(r, now) {
					t.Fatalf("Due said %v, and Expire changed something: %v", due, changed)
				}
			}
			if err != nil && !bytes.Equal(state, encodedBefore) {
				t.Fatalf("%T failed with %v, and yet changed the state", command, err)
			}
			if !bytes.Equal(before.Encode(), encodedBefore) {
				t.Fatalf("%T changed a snapshot that was taken before it", command)
			}
			if limit := r.setup.Enforced().Active; r.Counts().Active > max(limit, counts.Active) {
				t.Fatalf("%d coflows are active, over the limit of %d", r.Counts().Active, limit)
			}
			checkBooks(t, r)
			checkProgress(t, r, seen)
			checkPlanner(t, r, planner)

			at, decoded, decodeErr := Decode(entry)
			if decodeErr != nil || at != now {
				t.Fatalf("decoding %+v: %v", command, decodeErr)
			}
			if also, alsoErr := follower.Apply(at, decoded); also != got || fmt.Sprint(alsoErr) != fmt.Sprint(err) {
				t.Fatalf("the members answered %+v, %v and %+v, %v", got, err, also, alsoErr)
			}
			if !bytes.Equal(follower.Snapshot().Encode(), state) {
				t.Fatalf("the members differ after %+v", command)
			}
			if rapid.IntRange(0, 9).Draw(t, "restart") == 0 {
				if follower, err = Restore(state); err != nil {
					t.Fatal(err)
				}
				checkBooks(t, follower)
				checkPlanner(t, r, observe(follower))
			}
		}
	})
}

func checkRegistration(t *rapid.T, r *Registry, reg Register, got Coflow, err, foretold error) {
	if fmt.Sprint(err) != fmt.Sprint(foretold) {
		t.Fatalf("Check said %v, and Apply %v", foretold, err)
	}
	if refusal, is := errors.AsType[*Refusal](err); is {
		tenant, _ := r.setup.Tenant(reg.Tenant)
		host, _ := r.setup.Host(reg.Hosts[1])
		if _, limit := r.setup.LimitsOf(tenant); r.CountsOf(reg.Tenant).Queued < limit && !host.Draining || refusal.RetryAfter <= 0 {
			t.Fatalf("refused for no fault of its own: %v", refusal)
		}
	}
	if err == nil {
		if again := apply(t, r, 0, reg); again != got {
			t.Fatalf("a retry gave %+v after %+v", again, got)
		}
	}
}

// checkBooks counts everything afresh, and checks that no coflow is queued while there is room for it.
func checkBooks(t *rapid.T, r *Registry) {
	all := r.List(Query{By: Caller{Admin: true}, Limit: 1000})
	count := func(by Caller) (n Counts) {
		for _, c := range all {
			switch {
			case !by.Owns(c.Tenant):
			case c.State == coflow.Queued:
				n.Queued++
			case c.State == coflow.Active:
				n.Active++
			default:
				n.Ended++
			}
		}
		return n
	}
	if n := count(Caller{Admin: true}); n != r.Counts() || len(all) != len(r.live)+len(r.ended) || len(r.live) != n.Active+n.Queued {
		t.Fatalf("there are %+v, and the counters say %+v", n, r.Counts())
	}
	for _, tenant := range r.setup.Tenants {
		if n := count(Caller{Tenant: tenant.ID}); n != r.CountsOf(tenant.ID) {
			t.Fatalf("tenant %d has %+v, and the counters say %+v", tenant.ID, n, r.tenants[tenant.ID])
		} else if n.Queued > 0 && r.hasRoom(tenant, r.tenants[tenant.ID].queued[0].live.hosts) {
			t.Fatalf("tenant %d queues although it has room", tenant.ID)
		}
	}
	if page := r.List(Query{By: Caller{Admin: true}, Limit: 2}); !slices.Equal(page, all[:min(2, len(all))]) {
		t.Fatalf("the first page is %+v of %+v", page, all)
	}
}

func checkProgress(t *rapid.T, r *Registry, seen map[coflow.ID]Coflow) {
	for id := coflow.ID(1); id <= r.lastID; id++ {
		was := seen[id]
		is, err := r.Get(Caller{Admin: true}, id)
		switch {
		case err != nil:
			is.State = r.StateOf(id)
		case is.State < was.State || was.State.Ended() && is != withLateCount(was, is) || is.Service < was.Service || was.Sealed && is.Flows != was.Flows:
			t.Fatalf("%+v became %+v", was, is)
		case is.State == coflow.Complete && !is.Sealed, is.State > coflow.Complete && is.Reason == "":
			t.Fatalf("it ended as %+v", is)
		}
		seen[id] = is
	}
}

func checkPlanner(t *rapid.T, r *Registry, m *mirror) {
	var active, sealed []coflow.ID
	for _, c := range slices.Backward(r.List(Query{By: Caller{Admin: true}, States: []coflow.State{coflow.Active}, Limit: 1000})) {
		active = append(active, c.ID)
		if c.Sealed {
			sealed = append(sealed, c.ID)
		}
	}
	if len(m.mistakes) > 0 || !slices.Equal(active, slices.Sorted(maps.Keys(m.active))) ||
		!slices.Equal(sealed, slices.Sorted(maps.Keys(m.sealed))) || !reflect.DeepEqual(m.cluster, r.setup.cluster()) {
		t.Fatalf("with %v active and %v sealed, the observer has %+v", active, sealed, m)
	}
}

// withLateCount is all that an ended coflow may become: only a count that is a lower bound may change.
func withLateCount(was, is Coflow) Coflow {
	if was.LowerBound {
		was.Service, was.LowerBound = is.Service, is.LowerBound
	}
	return was
}
