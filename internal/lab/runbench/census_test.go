package runbench

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/census"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestACensusTellsTheSchedulersPacketsFromTheJobs(t *testing.T) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	take := func(play func(Trial, Testbed) (*Result, error)) *census.Census {
		x := trial(t, time.Second)
		bed := inPlaceBed(t, x.Workload)
		bed.Census = true
		c := must(play(x, bed)).Census
		if c.Packets["data.full"]+c.Packets["data.short"] == 0 || c.Packets["ack.new"] == 0 || c.Switches["job"] == 0 {
			t.Errorf("the jobs' own work is missing: %+v", c)
		}
		return c
	}
	plain := take(func(x Trial, bed Testbed) (*Result, error) { return RunTCP(t.Context(), x, bed, "cubic", "") })
	held := take(func(x Trial, bed Testbed) (*Result, error) { return Run(t.Context(), x, bed) })
	for _, kind := range []string{"signal.credit", "link.data", "coordinator"} {
		if plain.Packets[kind] > 0 || held.Packets[kind] == 0 {
			t.Errorf("%s: %d packets under plain TCP, and %d in place", kind, plain.Packets[kind], held.Packets[kind])
		}
	}
}
