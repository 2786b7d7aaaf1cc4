package main

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStageWaitsForStolenCoresButNotForEver(t *testing.T) {
	const patience = 10 * probeGap
	for stolenFor, want := range map[time.Duration]time.Duration{0: 0, 3 * probeGap: 3 * probeGap, time.Hour: patience} {
		synctest.Test(t, func(t *testing.T) {
			r := runner{out: io.Discard, patience: patience, began: time.Now()}
			r.awaitCores("a", []int{0}, func([]int) float64 {
				if time.Since(r.began) < stolenFor {
					return 0.5
				}
				return 0
			})
			if waited := time.Since(r.began); waited != want {
				t.Errorf("with cores stolen for %v it waited %v, want %v", stolenFor, waited, want)
			}
		})
	}
}
