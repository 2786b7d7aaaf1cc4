package controlbench

import (
	"testing"
	"time"
)

func TestOnlyTheCallsThatMetAnElectionAreExcused(t *testing.T) {
	const ms, kill = time.Millisecond, 10 * time.Second
	for call, excused := range map[timedCall]bool{
		{kill - 20*ms, 10 * ms}: false, {kill - 5*ms, 200 * ms}: true, {kill + 299*ms, 50 * ms}: true,
		{kill + 300*ms, 50 * ms}: false, {kill - time.Second, 2 * time.Second}: false,
	} {
		times := callTimes{Later: []timedCall{call}}
		if all, others := times.summarize([]time.Duration{kill}); all.P99 == 0 || (others.P99 == 0) != excused {
			t.Errorf("%+v gives %+v, and %+v outside elections", call, all, others)
		}
	}
}
