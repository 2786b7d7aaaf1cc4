package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func scenario(t *testing.T, kind string, hosts int, length time.Duration, seed uint64, faults string) Config {
	t.Helper()
	w, err := workload.Generate(kind, workload.Shape{Hosts: hosts, Length: length, Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	c := Config{Workload: w, Settings: coflow.DefaultSettings(), Seed: seed, Threads: 1}
	c.Faults, err = fault.Parse(faults, seed, Members, w)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// play runs a scenario, in which every coflow must finish and every promise hold.
func play(t *testing.T, c Config) *report.Report {
	t.Helper()
	r, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Err(); err != nil {
		r.Print(t.Output())
		t.Fatal(err)
	}
	return r
}

func TestOneSeedGivesOneResultOnAnyThreads(t *testing.T) {
	t.Parallel()
	c := scenario(t, "peak", 8, 3*time.Second, 1, "brief")
	c.Chaos = true
	one := play(t, c)
	c.Threads = 2
	c.eager = true
	if two := play(t, c); !reflect.DeepEqual(one.Outcomes, two.Outcomes) {
		t.Error("two threads gave another result")
	}
	c.Seed++
	if other := play(t, c); reflect.DeepEqual(one.Outcomes, other.Outcomes) {
		t.Error("the seed makes no difference")
	}
}

func TestHarshFaultsGiveOneResultOnAnyThreads(t *testing.T) {
	t.Parallel()
	c := scenario(t, "peak", 6, 3*time.Second, 1,
		"tunnels@0s+1s,lower-capacity:0@0s+2s,retry-elsewhere:1@1s+1s,wipe-agent:0@1.5s,late-requests@2s+100ms,reboot-host:2@2s")
	c.Workload.ScaleDown(2500)
	one := play(t, c)
	c.Threads = 3
	if three := play(t, c); !reflect.DeepEqual(one.Outcomes, three.Outcomes) {
		t.Error("three threads gave another result")
	}
}
