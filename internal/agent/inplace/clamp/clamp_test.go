package clamp

import (
	"math"
	"testing"
)

// Package inplace tests the programs on real connections.

func TestSequenceNumbersWrapAround(t *testing.T) {
	before := Seq(math.MaxUint32 - 2)
	after := before.Plus(10)
	if after.Since(before) != 10 || before.Since(after) != -10 || Earlier(after, before) != before || Earlier(before, after) != before {
		t.Errorf("%d and %d do not compare as 10 bytes apart", before, after)
	}
}
