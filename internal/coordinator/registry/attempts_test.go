package registry

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

func sealNaming(id coflow.ID, flows int, attempts ...coflow.Attempt) Seal {
	return Seal{Coflow: id, Seal: coflow.Seal{Flows: coflow.FirstFlows(flows), Attempts: attempts}}
}

func TestASealsAttemptsAreDurableAndFixed(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	id := apply(t, r, 0, Register{Name: "job"}).ID
	seal := sealNaming(id, 8, coflow.Attempt{Flow: 0, Number: 1}, coflow.Attempt{Flow: 7, Number: 3})
	_, logged, err := Decode(Encode(compat.Newest, 0, seal))
	if err != nil {
		t.Fatal(err)
	}
	apply(t, r, 0, logged)
	if r, err = Restore(r.Snapshot().Encode()); err != nil {
		t.Fatal(err)
	}
	if got := observe(r).sealed[id].Attempts; !slices.Equal(got, seal.Seal.Attempts) {
		t.Errorf("a new leader waits for %v, want %v", got, seal.Seal.Attempts)
	}
	for _, when := range []string{"active", "complete"} {
		apply(t, r, 0, seal)
		for _, other := range []Seal{
			sealNaming(id, 8),
			sealNaming(id, 8, coflow.Attempt{Flow: 0, Number: 1}),
			sealNaming(id, 8, coflow.Attempt{Flow: 0, Number: 2}, coflow.Attempt{Flow: 7, Number: 3}),
		} {
			if _, err := r.Apply(0, other); !errors.Is(err, ErrConflict) {
				t.Errorf("while it is %s, a seal of attempts %v gave %v", when, other.Seal.Attempts, err)
			}
		}
		apply(t, r, 0, End{{Coflow: id, State: coflow.Complete}})
	}
}

func TestASealOfBadAttemptsIsRefusedWithItsRemedy(t *testing.T) {
	r := newCluster(t, Limits{}, 4, 1)
	id := apply(t, r, 0, Register{Name: "job"}).ID
	var many []coflow.Attempt
	for flow := range coflow.FlowID(MaxAttempts + 1) {
		many = append(many, coflow.Attempt{Flow: flow, Number: 1})
	}
	for remedy, seal := range map[string]Seal{
		"add it to the seal's flows": sealNaming(id, 2, coflow.Attempt{Flow: 2, Number: 1}),
		"sorted by flow":             sealNaming(id, 2, many[1], many[0]),
		"send them in a new coflow":  sealNaming(id, len(many), many...),
	} {
		if _, err := r.Apply(0, seal); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), remedy) {
			t.Errorf("got %v, want a refusal that says %q", err, remedy)
		}
	}
	largest := sealNaming(id, len(many), many[:MaxAttempts]...)
	if err := r.RoomForSeal(apply(t, r, 0, Register{Name: "job"}), largest.Seal); err != nil {
		t.Errorf("the largest seal has no room: %v", err)
	}
	apply(t, r, 0, largest)
}
