package main

import "testing"

func TestStagesGetOnlyTheCoresThatTheHostCarries(t *testing.T) {
	for given, want := range map[float64]int{32: 32, 30: 32, 24: 24, 16: 16, 4: 16} {
		got := carried(make([]int, 32), func(busy []int) float64 { return 1 - given/float64(len(busy)) })
		if len(got) != want {
			t.Errorf("a host that gives %v cores has stages on %d, want %d", given, len(got), want)
		}
	}
}
