package acklog

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestDistinctKeepsTheFirstOfEachEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l log
		var want []Entry
		for _, n := range rapid.SliceOf(rapid.Uint32Range(0, 60)).Draw(t, "entries") {
			e := Entry{Acked: wire.Acked{Coflow: 1, Flow: coflow.FlowID(n / 2), Attempt: n % 2}}
			l.add(e)
			if !slices.Contains(want, e) {
				want = append(want, e)
			}
		}
		if got := Distinct(1, [][]byte{l.bytes, l.bytes}); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
