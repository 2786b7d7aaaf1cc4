package registry

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func contentsOf(v archiveView) (all []record) {
	for packed := range v.backward(new(coflow.Arrival)) {
		all = append(all, unpackEnded(v.tenant, packed))
	}
	slices.Reverse(all)
	return all
}

// collidingNames come in pairs with one hash.
func collidingNames(pairs int) (names []string) {
	seen := map[uint32]string{}
	for i := 0; len(names) < 2*pairs; i++ {
		name := fmt.Sprint("n", i)
		if other, taken := seen[hashName(name)]; taken {
			names = append(names, name, other)
		}
		seen[hashName(name)] = name
	}
	return names
}

func TestAnArchiveHoldsWhatAListDoesAndItsViewsNeverChange(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	names := collidingNames(8)
	for i := range 300 {
		names = append(names, fmt.Sprint(i))
	}
	a := &archive{first: math.MaxUint32 - 10*perPage + 1}
	var list, viewed []record
	var view archiveView
	for step := range 30_000 {
		name := names[dice.IntN(len(names))]
		held := slices.IndexFunc(list, func(c record) bool { return c.Name == name })
		if got := a.named(name); (got != nil) != (held >= 0) || got != nil && !reflect.DeepEqual(*got, list[held]) {
			t.Fatalf("step %d: %s is %+v", step, name, got)
		}
		switch draw := dice.IntN(100); {
		case draw < 50 && held < 0:
			c := record{Coflow: Coflow{ID: coflow.ID(step + 1), Name: name, State: coflow.Complete}}
			a.add(&c)
			list = append(list, c)
		case draw < 50 || len(list) == 0:
		case draw < 80:
			i := dice.IntN(len(list))
			former := list[i].Name
			list[i].Service = coflow.Bytes(dice.Int64() >> dice.IntN(64))
			if held < 0 {
				list[i].Name = name
			}
			a.replace(a.first+serial(i), former, &list[i])
		case draw < 98:
			if got := a.removeOldest(); !reflect.DeepEqual(got, list[0]) {
				t.Fatalf("step %d: removed %+v, and not %+v", step, got, list[0])
			}
			list = list[1:]
		case !reflect.DeepEqual(contentsOf(view), viewed):
			t.Fatalf("step %d: a view has changed", step)
		default:
			view, viewed = a.view(), slices.Clone(list)
		}
	}
}

func TestVarintsOfEveryLengthAreRead(t *testing.T) {
	for shift := range 65 {
		for _, n := range []uint64{math.MaxUint64 >> shift, 1 << 63 >> shift, 0x9e3779b97f4a7c15 >> shift} {
			for _, after := range [][]byte{nil, bytes.Repeat([]byte{0xff}, 9), bytes.Repeat([]byte{0x7f}, 9)} {
				u := unpacker{data: append(binary.AppendUvarint(nil, n), after...)}
				if got := u.number(); got != n || u.at != len(u.data)-len(after) {
					t.Fatalf("%x is read as %x, of %d bytes", u.data, got, u.at)
				}
			}
		}
	}
}

// Checkpoints are merged in place, from memory that the next one overwrites.
func TestLaterCheckpointsChangeNoSnapshotAndNoAdmission(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	r := newCluster(t, Limits{}, 1, 1)
	apply(t, r, 0, Register{Name: "app/run", Arrival: 1})
	var arena Arena
	for step, flow := range dice.Perm(200) {
		snapshot, admitted, encoded := r.Snapshot(), observe(r).active[1].Progress, r.Snapshot().Encode()
		restarted, err := Restore(encoded)
		if err != nil {
			t.Fatal(err)
		}
		want := observe(restarted).active[1].Progress
		one := coflow.SetOf([]coflow.FlowID{coflow.FlowID(flow)})
		saved := Checkpoint{{
			Coflow: 1, Acked: one, Folded: one, FoldedBytes: 5, Marks: []plan.Watermark{{Flow: coflow.FlowID(dice.IntN(200)), Bytes: coflow.Bytes(dice.IntN(5))}},
			Sinks: []plan.SinkBytes{{Sink: wire.Sink(dice.IntN(9)), Folded: 5, Sum: coflow.Bytes(step)}},
		}}
		arena.Reset()
		now, decoded, _ := arena.Decode(Encode(compat.Newest, time.Duration(step)*time.Hour, saved))
		apply(t, r, now, decoded)
		apply(t, restarted, now, saved)
		if !bytes.Equal(snapshot.Encode(), encoded) || fmt.Sprint(admitted) != fmt.Sprint(want) {
			t.Fatalf("step %d has changed what was handed out before it", step)
		}
		if !bytes.Equal(r.Snapshot().Encode(), restarted.Snapshot().Encode()) {
			t.Fatalf("after step %d, a member that has restarted differs", step)
		}
	}
	if got := observe(r).active[1].Progress; got.Service() != 1000 || !slices.Equal(got.Acked, coflow.FirstFlows(200)) {
		t.Errorf("in the end it has %+v", got)
	}
}

func TestAHostIsFullExactlyWhenItsActiveCoflowsReachTheLimit(t *testing.T) {
	dice := rand.New(rand.NewPCG(5, 6))
	r := newCluster(t, Limits{TenantActive: 10_000}, 1100, 1)
	stated := []coflow.Host{0, 1, 600, 1099}
	var active []Register
	counts := map[coflow.Host]int{}
	for step := range 6000 {
		reg, change := Register{Name: fmt.Sprint(step), Hosts: stated[dice.IntN(2) : 2+dice.IntN(3)]}, +1
		if rising := step%2000 < 1000; len(active) == 0 || rising == (dice.IntN(5) > 0) {
			reg.ID = apply(t, r, 0, reg).ID
			active = append(active, reg)
		} else {
			reg, change, active = active[0], -1, active[1:]
			apply(t, r, 0, Cancel{Coflow: reg.ID})
		}
		for _, h := range reg.Hosts {
			counts[h] += change
		}
		for _, h := range stated {
			if full := r.tenants[0].fillsAny([]coflow.Host{h}); full != (counts[h] >= maxActivePerHost) {
				t.Fatalf("step %d: host %d has %d, and is full: %v", step, h, counts[h], full)
			}
		}
	}
}

func TestABacklogOfOldCoflowsIsForgottenInSteps(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1, 1)
	for i := range 250 {
		apply(t, r, 0, Cancel{By: Caller{Admin: true}, Coflow: apply(t, r, 0, Register{Tenant: coflow.Tenant(i % 2), Name: fmt.Sprint(i)}).ID})
	}
	for _, want := range []int{150, 50, 0} {
		apply(t, r, time.Hour, Expire{MaxForgotten: 100})
		if kept := r.Counts().Ended; kept != want || (Expire{}).Due(r, time.Hour) != (want > 0) {
			t.Fatalf("%d are kept, and not %d", kept, want)
		}
	}
}
