package registry

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// flood registers n more coflows for a tenant, and counts the refusals.
func flood(t *testing.T, r *Registry, tenant coflow.Tenant, n int) (refused int) {
	t.Helper()
	for i := range n {
		_, err := r.Apply(time.Second, Register{Tenant: tenant, Name: fmt.Sprint(r.lastID, "-", i)})
		if errors.As(err, new(*Refusal)) {
			refused++
		} else if err != nil {
			t.Fatal(err)
		}
	}
	return refused
}

func TestTheDefaultsAdmitTwiceThePeakOfTenThousandHostsFromOneTenant(t *testing.T) {
	r := newCluster(t, Limits{}, 10_000, 1, 8, 8)
	for i := range coflow.Host(30_000) {
		apply(t, r, 0, Register{Name: fmt.Sprint(i), Hosts: []coflow.Host{i % 10_000, i * 7 % 10_000, i * 13 % 1000}})
	}
	if n := r.Counts(); n.Queued > 0 {
		t.Errorf("got %+v", n)
	}
}

func TestAFloodOnOneHostQueuesUnlessTheTenantHasALimitOfItsOwn(t *testing.T) {
	r := newCluster(t, Limits{}, 10_000, 1, 1)
	for i := range coflow.Host(1000) {
		apply(t, r, 0, Register{Name: fmt.Sprint(i), Hosts: []coflow.Host{5, 10 + i}})
	}
	apply(t, r, 0, Cancel{Coflow: 1})
	other := apply(t, r, 0, Register{Tenant: 1, Name: "other", Hosts: []coflow.Host{5}})
	if n := r.CountsOf(0); n.Active != maxActivePerHost || r.StateOf(maxActivePerHost+1) != coflow.Active || other.State != coflow.Active {
		t.Fatalf("the flooder has %+v, and the other tenant's coflow is %v", n, other.State)
	}
	apply(t, r, 0, Configure{Revision: 1, Tenants: []Tenant{{Name: "t0", Weight: 1, MaxActive: 900}}})
	if n := r.CountsOf(0); n.Active != 900 {
		t.Errorf("with a limit of 900, it has %+v", n)
	}
}

func TestTheQueueMovesOnWhenOneThatWaitedForAFullHostGivesUp(t *testing.T) {
	r := newCluster(t, Limits{QueueFor: time.Minute}, 2, 1)
	for i := range maxActivePerHost + 1 {
		apply(t, r, 0, Register{Name: fmt.Sprint(i), Hosts: []coflow.Host{0}})
	}
	behind := apply(t, r, time.Second, Register{Name: "elsewhere", Hosts: []coflow.Host{1}})
	apply(t, r, time.Minute, Expire{})
	if r.StateOf(maxActivePerHost+1) != coflow.Failed || r.StateOf(behind.ID) != coflow.Active {
		t.Errorf("the head of the queue is %v, and the next %v", r.StateOf(maxActivePerHost+1), r.StateOf(behind.ID))
	}
}

func TestAFloodLeavesRoomEvenIfOnlyTheClusterHasALimit(t *testing.T) {
	r := newCluster(t, Limits{Active: 100, TenantActive: 1000, TenantQueued: 50}, 1, 1, 1, 2)
	if refused := flood(t, r, 0, 1000); refused != 875 || r.CountsOf(0) != (Counts{Active: 75, Queued: 50}) {
		t.Fatalf("%d refused, and %+v", refused, r.CountsOf(0))
	}
	if refused := flood(t, r, 1, 20) + flood(t, r, 2, 40); refused > 0 || r.CountsOf(1).Active != 20 || r.Counts().Active != 100 {
		t.Fatalf("%d refused, and %+v", refused, r.CountsOf(1))
	}
	// What the flooder gives up goes to the tenant that has least for its weight, although the flooder queued first.
	for id := range coflow.ID(30) {
		apply(t, r, 0, Cancel{Coflow: id + 1})
	}
	if n := r.CountsOf(2); n != (Counts{Active: 35, Queued: 5}) {
		t.Errorf("the heavy tenant has %+v", n)
	}
}

func TestAQueuedCoflowIsAdmittedWithItsSealOrFailsWithAReason(t *testing.T) {
	r := newCluster(t, Limits{TenantActive: 1, QueueFor: time.Minute}, 1, 1)
	m := observe(r)
	flood(t, r, 0, 3)
	apply(t, r, 0, Seal{Coflow: 2, Seal: coflow.Seal{Flows: coflow.FirstFlows(4)}})
	apply(t, r, 0, End{{Coflow: 2, State: coflow.Complete}, {Coflow: 1, State: coflow.Failed, Reason: strings.Repeat("é", 999)}})
	if r.StateOf(2) != coflow.Active || m.sealed[2].Flows.Len() != 4 {
		t.Fatalf("coflow 2 is %v, and the observer has %+v", r.StateOf(2), m)
	}
	if first, _ := r.Get(Caller{}, 1); len(first.Reason) > MaxReason || !utf8.ValidString(first.Reason) {
		t.Errorf("the reason is %q", first.Reason)
	}
	apply(t, r, time.Minute, Expire{})
	if r.StateOf(3) != coflow.Queued {
		t.Fatal("it expired early")
	}
	apply(t, r, time.Minute+time.Second, Expire{})
	if last, _ := r.Get(Caller{}, 3); last.State != coflow.Failed || !strings.Contains(last.Reason, "not admitted within 1m") {
		t.Errorf("after a minute: %+v", last)
	}
}

func TestEndedCoflowsAreForgottenByAgeOrByTheirOwnTenantsCount(t *testing.T) {
	r := newCluster(t, Limits{Retained: 10}, 1, 1, 1)
	apply(t, r, 0, Cancel{Coflow: apply(t, r, 0, Register{Name: "quiet"}).ID})
	for i := range 1000 {
		apply(t, r, time.Minute, Cancel{By: Caller{Tenant: 1}, Coflow: apply(t, r, time.Minute, Register{Tenant: 1, Name: fmt.Sprint(i)}).ID})
	}
	if r.Counts().Ended != 11 || r.StateOf(1) != coflow.Cancelled || r.StateOf(2) != coflow.Forgotten || r.StateOf(1002) != coflow.Unknown {
		t.Fatalf("after the churn: %+v", r.Counts())
	}
	apply(t, r, 5*time.Minute, Expire{})
	if again := apply(t, r, 0, Register{Name: "quiet"}); again.ID != 1002 || r.Counts().Ended != 10 {
		t.Errorf("after five minutes: %+v, and %+v", again, r.Counts())
	}
}

func TestANewLeaderGetsTheCheckpointsAndARetryInheritsTheBusiestPort(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1, 1)
	apply(t, r, 0, Register{Name: "first"})
	counts := []plan.Count{{Host: 0, Incarnation: 1, Bytes: 30}, {Host: 0, Incarnation: 2, Bytes: 40}, {Host: 1, Incarnation: 1, Bytes: 50}}
	apply(t, r, 0, Checkpoint{{Coflow: 1, Counts: counts[1:], Acked: coflow.FirstFlows(2)}})
	apply(t, r, 0, Checkpoint{{Coflow: 1, Counts: []plan.Count{counts[0], {Host: 1, Incarnation: 1, Bytes: 5}}}})
	if got := observe(r).active[1].Progress; !reflect.DeepEqual(got, plan.Progress{Coflow: 1, Counts: counts, Acked: coflow.FirstFlows(2)}) {
		t.Errorf("replayed %+v", got)
	}
	if second := apply(t, r, 0, Register{Name: "second", Continues: "first"}); second.Inherited != 70 {
		t.Errorf("the second attempt inherited %d", second.Inherited)
	}
	apply(t, r, 0, End{{Coflow: 2, State: coflow.Failed, Reason: "lost", Busiest: 7}})
	if third := apply(t, r, 0, Register{Name: "third", Continues: "second"}); third.Inherited != 77 {
		t.Errorf("the third attempt inherited %d", third.Inherited)
	}
	if other := apply(t, r, 0, Register{Tenant: 1, Name: "spy", Continues: "first"}); other.Inherited != 0 {
		t.Errorf("another tenant inherited %d", other.Inherited)
	}
}

// fill sets every exported field to something that is not zero.
func fill(v reflect.Value) {
	if v.Type() == reflect.TypeFor[compat.Protocol]() { // Any higher number would be refused.
		v.Set(reflect.ValueOf(compat.Newest))
		return
	}
	if v.Type() == reflect.TypeFor[coflow.Outcome]() {
		v.Set(reflect.ValueOf(coflow.InDoubt))
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for _, element := range v.Seq2() {
			fill(element)
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				fill(value)
			}
		}
	case reflect.String:
		v.SetString("text")
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(200).Convert(v.Type()))
	}
}

func filled[T any]() (v T) {
	fill(reflect.ValueOf(&v).Elem())
	return v
}

func everyCommand() []Command {
	return []Command{filled[Register](), filled[Fence](), filled[Seal](), filled[Cancel](), filled[End](), filled[Checkpoint](), filled[Starts](), filled[Expire](), filled[Configure]()}
}

// This fails when someone adds a field and forgets its encoding.
func TestEveryFieldIsEncoded(t *testing.T) {
	for _, command := range everyCommand() {
		if _, decoded, err := Decode(Encode(compat.Newest, -1, command)); err != nil || !reflect.DeepEqual(decoded, command) {
			t.Errorf("%+v came back as %+v, %v", command, decoded, err)
		}
	}
	live := &record{entrances: []coflow.Host{9}, Coflow: filled[Coflow](), digest: 2, live: &liveState{[]coflow.Host{3}, 4, filled[coflow.Seal](), filled[plan.Progress](), filled[[]Reading](), true, callers{{7, true, true, true}}}}
	snapshot := &Snapshot{setup: filled[*Setup](), lastID: 5, live: []*record{live}, ended: []*record{{}}, fences: filled[[]Fence]()}
	if decoded, err := decodeSnapshot(snapshot.Encode()); err != nil || !reflect.DeepEqual(decoded, snapshot) {
		t.Errorf("the snapshot came back as %+v, %v", decoded, err)
	}
}

// The file was written by release 0.1.0, from a snapshot in which every field has a value of its own.
func TestASnapshotOfVersion1IsRead(t *testing.T) {
	data, err := os.ReadFile("testdata/version1.snapshot")
	if err != nil {
		t.Fatal(err)
	}
	seal := Seal{Seal: coflow.Seal{Flows: coflow.FlowSet{{First: 50, End: 510}}, Tunnels: true}}
	want := &Snapshot{
		setup: &Setup{
			Revision: 1, Epoch: 2, Settings: coflow.Settings{Policy: 3, Slice: 0.4, Scale: 5, Lease: 6}, Limits: Limits{Active: 7, TenantActive: 8, TenantQueued: 9, Retained: 10, QueueFor: 11, IdleFor: 12, RetainFor: 13},
			Admins: []TokenHash{{14}}, Invited: []Invitation{{TokenHash{15}, "16", 17}}, Added: []Member{{"18", "19"}},
			Tenants:       []Tenant{{ID: 20, Name: "21", Weight: 22, MaxActive: 23, MaxQueued: 24, Tokens: []TokenHash{{25}}}},
			Hosts:         []Host{{ID: 26, Name: "27", Address: "28", Capacity: 29, Draining: true, JoinKey: TokenHash{30}}},
			FormerTenants: []coflow.Tenant{31}, FormerHosts: []coflow.Host{32},
		},
		lastID: 33,
		live: []*record{{
			Coflow: Coflow{
				ID: 34, Tenant: 35, Name: "36", State: 37, Reason: "38", Width: 39, Inherited: 40, Service: 41, Busiest: 42,
				Sealed: true, Flows: 43, RegisteredAt: 44, AdmittedAt: 45, EndedAt: 46,
			},
			digest: seal.digest(),
			live: &liveState{hosts: []coflow.Host{48}, idle: 49, seal: seal.Seal, progress: plan.Progress{
				Coflow: 52, Counts: []plan.Count{{Host: 53, Incarnation: 54, Bytes: 55}}, Acked: coflow.FlowSet{{First: 56, End: 57}},
			}},
		}},
		ended: []*record{{Coflow: Coflow{ID: 58}}},
	}
	if got, err := decodeSnapshot(data); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for n := range data {
		if _, err := decodeSnapshot(data[:n]); err == nil {
			t.Errorf("%d bytes of it were accepted", n)
		}
	}
}

func TestTheCountsOfVersion1KeepTheirSum(t *testing.T) {
	saved := plan.Progress{Counts: upgradeCounts([]plan.Count{
		{Host: 1, Incarnation: 5, Bytes: 100}, {Host: 1, Incarnation: math.MaxUint64, Bytes: 160},
		{Host: 2, Incarnation: 6, Bytes: 2000}, {Host: 2, Incarnation: math.MaxUint64, Bytes: 1500},
		{Host: 1 + coflow.MaxHost + 1, Incarnation: 5, Bytes: 70},
	})}
	if got := saved.Service(); got != 2160 {
		t.Errorf("they add up to %d", got)
	}
}

// Builds of protocol 3 wrote the same kinds of counts, in the present format.
func TestOldCountsKeepTheirSumThroughEverySnapshot(t *testing.T) {
	saved := plan.Progress{Counts: []plan.Count{
		{Host: 1, Incarnation: 5, Bytes: 100}, {Host: 1, Incarnation: math.MaxUint64, Bytes: 160},
		{Host: 1 + coflow.MaxHost + 1, Incarnation: 5, Bytes: 70},
	}}
	for range 2 {
		saved = new(decoder).progress(encodeProgress(saved))
		if saved.Service() != 160 {
			t.Errorf("they add up to %d", saved.Service())
		}
	}
}

func TestAReasonNeedNotBeText(t *testing.T) {
	if _, got, err := Decode(Encode(compat.Newest, 0, Cancel{Reason: "\xff"})); err != nil || got != (Cancel{Reason: "\xff"}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestDataOfAnotherVersionOrCutShortIsRefused(t *testing.T) {
	for _, command := range everyCommand() {
		entry := Encode(compat.Newest, 0, command)
		for n := range entry {
			if _, _, err := Decode(entry[:n]); err == nil {
				t.Errorf("%d bytes of a %T were accepted", n, command)
			}
		}
		entry[0]++
		if _, _, err := Decode(entry); err == nil || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("a newer %T gave %v", command, err)
		}
	}
}

func busy(t fataler) *Registry {
	r := newCluster(t, Limits{TenantActive: 2}, 2, 1, 2)
	for i := range 8 {
		apply(t, r, 0, Register{Tenant: coflow.Tenant(i % 2), Name: fmt.Sprint(i), Hosts: []coflow.Host{1}})
	}
	apply(t, r, 0, Seal{Coflow: 1, Seal: coflow.Seal{Flows: coflow.FirstFlows(2)}})
	apply(t, r, 0, Checkpoint{{Coflow: 1, Counts: []plan.Count{{Bytes: 9}}}})
	apply(t, r, 0, Cancel{Coflow: 3})
	return r
}

func FuzzDecode(f *testing.F) {
	for _, command := range append(everyCommand(), Register{Name: "new"}, Cancel{Coflow: 1}, Configure{Revision: 1, RemoveHosts: []coflow.Host{1}}) {
		f.Add(Encode(compat.Newest, 0, command))
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		now, command, err := Decode(entry)
		if err != nil {
			return
		}
		r := busy(t)
		_, _ = r.Apply(now, command)
		if _, err := Restore(r.Snapshot().Encode()); err != nil {
			t.Errorf("after %+v, the snapshot is refused: %v", command, err)
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add(busy(f).Snapshot().Encode())
	old, _ := os.ReadFile("testdata/version1.snapshot")
	f.Add(old)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := Restore(data)
		if err != nil {
			return
		}
		observe(r)
		for _, c := range r.List(Query{By: Caller{Admin: true}, Limit: 100}) {
			if !c.State.Ended() || r.StateOf(c.ID) != coflow.Forgotten { // each cancel may push out one that had ended
				apply(t, r, 0, Cancel{By: Caller{Admin: true}, Coflow: c.ID})
			}
		}
		if n := r.Counts(); n.Active+n.Queued != 0 {
			t.Errorf("with everything cancelled: %+v", n)
		}
	})
}

// BenchmarkLife is one coflow's three commands, with their encodings, in a registry at its steady size.
func BenchmarkLife(b *testing.B) {
	r := newCluster(b, Limits{}, 2000, 1)
	stated := []coflow.Host{7, 1900, 45, 311, 1200, 88}
	step := func(c Command) Coflow {
		now, decoded, _ := Decode(Encode(compat.Newest, 0, c))
		return apply(b, r, now, decoded)
	}
	for i := 0; b.Loop(); i++ {
		id := step(Register{Name: fmt.Sprint(i), Hosts: stated}).ID
		step(Seal{Coflow: id, Seal: coflow.Seal{Flows: coflow.FirstFlows(9)}})
		step(End{{Coflow: id, State: coflow.Complete}})
	}
}

// BenchmarkCheckpoint is the encoding and decoding of 1,000 coflows' progress on 30 hosts each.
func BenchmarkCheckpoint(b *testing.B) {
	saved := make(Checkpoint, 1000)
	for i := range saved {
		saved[i] = plan.Progress{Coflow: coflow.ID(i), Acked: coflow.FirstFlows(i)}
		for h := range coflow.Host(30) {
			saved[i].Sinks = append(saved[i].Sinks, plan.SinkBytes{Sink: wire.HostSink(60 * h), Sum: 1 << 30})
		}
	}
	for b.Loop() {
		if _, _, err := Decode(Encode(compat.Newest, 0, saved)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(Encode(compat.Newest, 0, saved))), "bytes")
}

// BenchmarkHoldUp is what keeps the log from being applied, with as many ended coflows as a busy cluster keeps.
func BenchmarkHoldUp(b *testing.B) {
	r := newCluster(b, Limits{}, 2000, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1)
	for i := range 203_000 {
		if c := apply(b, r, 0, Register{Tenant: coflow.Tenant(i % 20), Name: fmt.Sprint(i)}); i >= 3000 {
			apply(b, r, 0, Cancel{By: Caller{Admin: true}, Coflow: c.ID})
		}
	}
	for name, read := range map[string]func(){
		"snapshot":    func() { r.Snapshot() },
		"list-all":    func() { r.Search(Query{By: Caller{Admin: true}, Limit: 100}) },
		"list-tenant": func() { r.Search(Query{Limit: 100}) },
		"list-active": func() { r.Search(Query{By: Caller{Admin: true}, States: []coflow.State{coflow.Active}, Limit: 100}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}

func TestASealNamesOnlySoManyFlows(t *testing.T) {
	r := New()
	if _, err := r.CheckSeal(Seal{Seal: coflow.Seal{Flows: coflow.FirstFlows(plan.MaxFlows + 1)}}); !errors.Is(err, ErrInvalid) {
		t.Errorf("one too many: %v", err)
	}
	if _, err := r.CheckSeal(Seal{Seal: coflow.Seal{Flows: coflow.FirstFlows(plan.MaxFlows)}}); !errors.Is(err, ErrNotFound) {
		t.Errorf("as many as may be, for no coflow: %v", err)
	}
}

// BenchmarkLifeInALargeCluster has 400 tenants, whose coflows each state 20 of 20,000 hosts and are saved five times.
func BenchmarkLifeInALargeCluster(b *testing.B) {
	const hosts, tenants = 20_000, 400
	r := newCluster(b, Limits{Retained: 100}, hosts)
	more := Configure{Revision: r.Setup().Revision}
	for i := range coflow.Tenant(tenants) {
		more.Tenants = append(more.Tenants, Tenant{ID: i, Name: fmt.Sprint("t", i), Weight: 1})
	}
	apply(b, r, 0, more)
	for i := 0; b.Loop(); i++ {
		stated := make([]coflow.Host, 20)
		for j := range stated {
			stated[j] = coflow.Host((i*7919 + i/tenants*613 + j*997) % hosts)
		}
		id := apply(b, r, 0, Register{Tenant: coflow.Tenant(i % tenants), Name: fmt.Sprint(i), Hosts: stated, Arrival: 1}).ID
		for n := range coflow.Bytes(5) {
			_, _ = r.Apply(0, Checkpoint{{Coflow: id, WithSums: n + 1}})
		}
		_, _ = r.Apply(0, End{{Coflow: id, State: coflow.Failed}})
	}
}

func TestLaterCheckpointsLeaveWhatWasReplayedAsItIs(t *testing.T) {
	r := newCurrentCluster(t)
	mark := func(id coflow.ID, bytes coflow.Bytes) plan.Progress {
		return plan.Progress{Coflow: id, Marks: []plan.Watermark{{Flow: 1, Bytes: bytes}}, Sinks: []plan.SinkBytes{{Sum: bytes}}}
	}
	active, ended := apply(t, r, 0, Register{Name: "active"}).ID, apply(t, r, 0, Register{Name: "ended"}).ID
	apply(t, r, 0, Checkpoint{mark(active, 5), mark(ended, 5)})
	apply(t, r, 0, Cancel{Coflow: ended})
	replayed := observe(r)
	apply(t, r, 0, Checkpoint{mark(active, 9), mark(ended, 9)})
	for _, p := range []plan.Progress{replayed.active[active].Progress, replayed.unsettled[ended]} {
		if p.Marks[0].Bytes != 5 || p.Sinks[0].Sum != 5 {
			t.Errorf("the observer now has %+v", p)
		}
	}
}

func TestCommandsMayComeBetweenTheStepsOfAReplay(t *testing.T) {
	for steps := range 8 {
		r := newCurrentCluster(t)
		var ids []coflow.ID
		for i := range 7 {
			ids = append(ids, apply(t, r, 0, Register{Name: fmt.Sprint(i), Arrival: 1}).ID)
		}
		apply(t, r, 0, Cancel{Coflow: ids[6]})
		observe(r) // An earlier term has been told of all.
		m := observe(New())
		rest := r.BeginReplay(m)
		rest.Sort()
		r.ContinueReplay(&rest, steps)
		apply(t, r, 0, Seal{Coflow: ids[1], Seal: coflow.Seal{Flows: coflow.FirstFlows(1)}})
		apply(t, r, 0, Seal{Coflow: ids[2], Seal: coflow.Seal{Received: true}})
		apply(t, r, 0, Cancel{Coflow: ids[4]})
		fresh := apply(t, r, 0, Register{Name: "fresh", Arrival: 1}).ID
		for rest.Len() > 0 {
			r.ContinueReplay(&rest, 1)
		}
		want := []coflow.ID{ids[0], ids[1], ids[3], ids[5], fresh}
		if got := slices.Sorted(maps.Keys(m.active)); !slices.Equal(got, want) || len(m.mistakes) > 0 || len(m.sealed) != 1 || len(m.unsettled) != 1 {
			t.Errorf("after %d steps the observer has %+v", steps, m)
		}
		for id, a := range m.active {
			if a.Inherited != (id != fresh) {
				t.Errorf("after %d steps coflow %d comes as %+v", steps, id, a)
			}
		}
		if m.admissions != len(ids) {
			t.Errorf("after %d steps it has heard of %d active coflows", steps, m.admissions)
		}
	}
}
