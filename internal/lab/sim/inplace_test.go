package sim

import (
	"reflect"
	"testing"
	"time"
)

func TestBothTransportsGiveOneResultOnAnyThreads(t *testing.T) {
	t.Parallel()
	c := scenario(t, "peak", 6, 2*time.Second, 1, "")
	c.Workload.ScaleDown(250)
	streams := play(t, c)
	c.Transports = BothTransports
	one := play(t, c)
	if reflect.DeepEqual(one.Outcomes, streams.Outcomes) {
		t.Error("the transport makes no difference")
	}
	c.Threads, c.eager = 3, true
	if three := play(t, c); !reflect.DeepEqual(one.Outcomes, three.Outcomes) {
		t.Error("three threads gave another result")
	}
}
