package verdict

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestTheRule(t *testing.T) {
	const A, C, F, U = coflow.Active, coflow.Complete, coflow.Failed, coflow.Unverified
	seals := [...]coflow.Seal{
		{}, {AcceptBroken: true}, {Received: true}, {AcceptBroken: true, Received: true},
		{Partial: true}, {Partial: true, AcceptBroken: true}, {Partial: true, Received: true}, {Partial: true, AcceptBroken: true, Received: true},
	}
	type bySeal [len(seals)]coflow.State
	for facts, wants := range map[Case]bySeal{
		{}:                              {A, A, C, C, A, A, A, A},
		{Reported: true}:                {U, U, C, C, U, A, A, A},
		{Unheard: true}:                 {A, A, A, C, A, A, A, A},
		{Unheard: true, Reported: true}: {U, U, A, C, U, A, A, A},
		{Unheard: true, Overdue: true}:  {A, A, U, C, A, A, A, A},
		{Unheard: true, TimedOut: true}: {U, U, U, C, U, U, U, U},
		{Open: true, Overdue: true}:     {A, A, A, C, A, A, A, A},
		{Open: true, Drained: true, Unheard: true}: {A, A, A, C, A, A, A, A},
		{TimedOut: true}:               {U, U, C, C, U, U, U, U},
		{Open: true, Reported: true}:   {A, A, A, C, A, A, A, A},
		{Open: true, Drained: true}:    {A, A, C, C, A, A, A, A},
		{Open: true, TimedOut: true}:   {A, A, A, C, A, A, A, A},
		{Broken: true}:                 {F, A, F, C, F, A, F, A},
		{Broken: true, Reported: true}: {F, U, F, C, F, A, F, A},
		{Broken: true, Open: true}:     {F, A, F, C, F, A, F, A},
		{Broken: true, TimedOut: true}: {F, U, F, C, F, F, F, F},
	} {
		for i, want := range wants {
			seal := seals[i]
			seal.Tunnels = true
			facts.Seal, facts.FlowsArrived = &seal, true
			if got := Decide(facts); got != want {
				t.Errorf("%+v, under the seal %+v: got %v, want %v", facts, seal, got, want)
			}
			facts.FlowsArrived = false
			if got := Decide(facts); got.Finished() || (got == F) != (want == F) {
				t.Errorf("%+v, under the seal %+v: got %v", facts, seal, got)
			}
		}
	}
}

func TestEveryEndingIsAsPromised(t *testing.T) {
	for bits := range 1 << 15 {
		is := func(bit int) bool { return bits>>bit&1 == 1 }
		s := &coflow.Seal{Tunnels: is(0), AcceptBroken: is(1), Received: is(2), Partial: is(3), Witnessed: is(14)}
		if s.AcceptBroken && !s.Tunnels && is(5) { // A coflow of streams has no connection that could break.
			continue
		}
		c := Case{Seal: s, FlowsArrived: is(4), Broken: is(5), Open: is(6), Reported: is(7), Drained: is(8), TimedOut: is(9)}
		c.AcksLost, c.Unheard, c.Overdue, c.Belied = is(10), is(11), is(12), is(13)
		disputed := !s.AcceptBroken && (c.Unheard || c.Belied || c.Open && !c.Drained)
		word, unaccepted := s.Received && !s.Partial, c.Broken && (!s.AcceptBroken || s.Partial)
		got := Decide(c)
		if kept := map[coflow.State]bool{
			coflow.Active:     !c.TimedOut || !c.FlowsArrived || c.Open, // It is then abandoned.
			coflow.Complete:   !unaccepted && (s.Tunnels && c.FlowsArrived && word && !disputed || !s.Tunnels && (c.FlowsArrived || word && c.AcksLost)),
			coflow.Failed:     unaccepted,
			coflow.Unverified: s.Tunnels && c.FlowsArrived && (!word && !c.Open || word && disputed && (c.Unheard || c.Belied)) && !unaccepted,
		}[got]; !kept {
			t.Errorf("%+v, under the seal %+v: got %v", c, *s, got)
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
			e.Hear(Record{host, tally})
			saved = append(saved, e.Save())
		}
		var merged []Record
		for _, checkpoint := range rapid.Permutation(slices.Repeat(saved, 2)).Draw(t, "order") {
			merged = Merge(merged, checkpoint)
		}
		if want := e.records; !slices.Equal(merged, want) {
			t.Fatalf("the log has %v, and the leader %v", merged, want)
		}
		if next := Restore(merged); next.Worst().Outcome != e.Worst().Outcome || len(next.Save()) > 0 {
			t.Fatalf("the next leader starts from %+v, and this one has %+v", next, e)
		}
	})
}
