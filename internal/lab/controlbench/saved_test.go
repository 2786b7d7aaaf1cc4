package controlbench

import (
	"testing"
	"time"
)

func TestACountIsJudgedByTheLastKillBeforeItsAnswer(t *testing.T) {
	const s = time.Second
	for seen, want := range map[lookUp]Rollback{
		{At: 9 * s, Age: 5 * s}:                                {},
		{At: 13 * s, Age: 4 * s}:                               {1, 0, 1000},
		{At: 21 * s, Age: 3 * s}:                               {1, 1, 2000},
		{Asked: 9 * s, At: 11 * s, Age: 3 * s, OneTerm: true}:  {},
		{Asked: 9 * s, At: 11 * s, Age: 3 * s}:                 {1, 1, 2000},
		{Asked: 11 * s, At: 12 * s, Age: 4 * s, OneTerm: true}: {1, 1, 2000},
		{At: 21 * s, TooHigh: true}:                            {1, 1, 0},
	} {
		var got Rollback
		got.check(seen, []time.Duration{10 * s, 20 * s})
		if got != want {
			t.Errorf("%+v: got %+v, want %+v", seen, got, want)
		}
	}
}
