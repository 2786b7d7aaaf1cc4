package verdict

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestTheRule(t *testing.T) {
	const A, C, F, U = coflow.Active, coflow.Complete, coflow.Failed, coflow.Unverified
	one, two := []coflow.Host{1}, []coflow.Host{2}
	seals := [...]coflow.Seal{
		{}, {AcceptBroken: true}, {Received: true}, {AcceptBroken: true, Received: true},
		{Vouched: one}, {Vouched: two}, {AcceptBroken: true, Strict: one},
	}
	type bySeal [len(seals)]coflow.State
	for name, c := range map[string]struct {
		hosts    []Host
		timedOut bool
		want     bySeal
	}{
		"streams":                   {nil, false, bySeal{C, C, C, C, C, C, C}},
		"clean":                     {[]Host{{ID: 1}}, false, bySeal{C, C, C, C, C, C, C}},
		"in doubt":                  {[]Host{{ID: 1, Outcome: coflow.InDoubt}}, false, bySeal{U, U, C, C, C, U, A}},
		"in doubt for long":         {[]Host{{ID: 1, Outcome: coflow.InDoubt}}, true, bySeal{U, U, C, C, C, U, U}},
		"in doubt and removed":      {[]Host{{ID: 1, Outcome: coflow.InDoubt, Stage: Removed}}, false, bySeal{U, U, C, C, C, U, U}},
		"lost":                      {[]Host{{ID: 1, Outcome: coflow.Lost}}, false, bySeal{F, U, F, C, F, F, A}},
		"lost for long":             {[]Host{{ID: 1, Outcome: coflow.Lost}}, true, bySeal{F, U, F, C, F, F, F}},
		"lost and removed":          {[]Host{{ID: 1, Outcome: coflow.Lost, Stage: Removed}}, false, bySeal{F, U, F, C, F, F, F}},
		"lost, another pending":     {[]Host{{ID: 2, Stage: Pending}, {ID: 1, Outcome: coflow.Lost}}, false, bySeal{F, A, F, A, F, F, A}},
		"in doubt, another pending": {[]Host{{ID: 1, Outcome: coflow.InDoubt}, {ID: 2, Stage: Pending}}, false, bySeal{A, A, A, A, A, A, A}},
		"pending for long":          {[]Host{{ID: 1, Stage: Pending}}, true, bySeal{A, A, A, A, A, A, A}},
		"silent":                    {[]Host{{ID: 1, Stage: Silent}}, false, bySeal{A, A, C, C, C, A, A}},
		"silent for long":           {[]Host{{ID: 1, Stage: Silent}}, true, bySeal{U, U, C, C, C, U, U}},
	} {
		for i, want := range c.want {
			facts := Case{Seal: &seals[i], FlowsArrived: true, Hosts: c.hosts, TimedOut: c.timedOut}
			if got := Decide(facts); got.State != want || (want == F || want == U) && got.Host != 1 {
				t.Errorf("%s, under the seal %+v: got %+v, want %v", name, seals[i], got, want)
			}
			facts.FlowsArrived = false
			if got := Decide(facts).State; got.Finished() || (got == F) != (want == F) {
				t.Errorf("%s, under the seal %+v and with a flow missing: got %v", name, seals[i], got)
			}
		}
	}
}

func TestOneCallerAcceptsNoDoubtOfAnother(t *testing.T) {
	seal := &coflow.Seal{AcceptBroken: true, Strict: []coflow.Host{1}}
	for _, own := range []Host{{Outcome: coflow.Lost}, {Stage: Silent}} {
		for other, want := range map[Host]bool{{ID: 1}: false, {ID: 1, Outcome: coflow.InDoubt}: true, {ID: 1, Stage: Silent}: true} {
			for _, hosts := range [][]Host{{own, other}, {other, own}} {
				got := Decide(Case{Seal: seal, FlowsArrived: true, Hosts: hosts, TimedOut: true})
				if got.State != coflow.Unverified || got.Unaccepted != want {
					t.Errorf("%+v: got %+v", hosts, got)
				}
			}
		}
	}
}

func TestCheckpointsMergeInAnyOrderAndMoreThanOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var e Evidence
		var saved [][]Record
		for range rapid.IntRange(1, 20).Draw(t, "steps") {
			host := coflow.Host(rapid.IntRange(0, 2).Draw(t, "host"))
			tally := rapid.SampledFrom([]coflow.Tally{
				{}, {Bytes: 5}, {Outcome: coflow.InDoubt, Cause: "a cut"}, {Outcome: coflow.InDoubt, Cause: "a kill"}, {Outcome: coflow.Lost, Cause: "a reset"},
			}).Draw(t, "tally")
			if rapid.Bool().Draw(t, "answers") {
				e.Close(host, tally)
			} else {
				e.Hear(host, tally, rapid.Bool().Draw(t, "open"))
			}
			saved = append(saved, e.Save())
		}
		var merged []Record
		for _, checkpoint := range rapid.Permutation(slices.Repeat(saved, 2)).Draw(t, "order") {
			merged = Merge(merged, checkpoint)
		}
		if want := slices.Collect(e.All()); !slices.Equal(merged, want) {
			t.Fatalf("the log has %v, and the leader %v", merged, want)
		}
	})
}
