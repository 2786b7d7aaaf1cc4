package blackbox

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// In TestSlowHosts every tenant also has flows between quiet hosts, which can make up for what a noisy one is denied.
// This tenant has none. With -slice 0.4 it falls short at the floor if noise is taken for a fault.
func TestATenantWithOnlyANoisyHost(t *testing.T) {
	needStrainFlag(t)
	needRealTime(t)
	t.Parallel()
	r := &record{terms: terms{capacity: 100e6 / 8, slice: *slice, lease: 2 * time.Second, weights: maps.Clone(weights)}}
	r.weights["lodger"] = 4
	c := startCluster(t, r.terms, 6)
	exercise(c, r, []round{{[]string{"kill-all", "noisy-host"}, 65 * time.Second, "h1"}}, rand.New(rand.NewPCG(*seed, 0)), func(l *load) {
		l.start()
		l.workers.Go(func() { l.newJob("lodger", nil).giant([2]int{1, 0}) })
	})
	checkPromises(c, r)
}

// hog spins for $1 microseconds and rests for $2 seconds, until its input ends. It is a process of its own because
// Go's scheduler would break up a goroutine's spin.
const hog = `while
	end=$((${EPOCHREALTIME/[.,]/} + $1))
	while ((${EPOCHREALTIME/[.,]/} < end)); do :; done
	read -t "$2"
	(($? > 128))
do :; done`

// stopCounter sleeps for 2 ms at a time until its input ends, and prints how often it woke $1 microseconds late.
const stopCounter = `stops=0
while
	from=${EPOCHREALTIME/[.,]/}
	read -t 0.002
	(($? > 128))
do ((stops += ${EPOCHREALTIME/[.,]/} - from >= $1)); done
echo $stops`

func needRealTime(t *testing.T) {
	if out, err := exec.Command("chrt", "--fifo", "1", "bash", "-uc", ": $EPOCHREALTIME").CombinedOutput(); err != nil {
		t.Skipf("it needs util-linux, bash 5 and the right to real-time priority: %v: %s", err, out)
	}
}

// preempt keeps the agent waiting for its processor, with no signal: it is tied to one core, which a real-time process keeps taking.
func preempt(stops, runs time.Duration) func(target) func() {
	return func(x target) func() {
		core := nextCore(x.t)
		x.host.must(exec.Command("taskset", "-apc", core, fmt.Sprint(x.host.PID())).Run())
		began := time.Now()
		endHog := x.script(core, "--fifo", "1", hog, stops.Microseconds(), runs.Seconds())
		endStopCounter := x.script(core, "--other", "0", stopCounter, stops.Microseconds()*9/10)
		return func() {
			seen, _ := strconv.Atoi(endStopCounter())
			endHog()
			if planned := int(time.Since(began) / (stops + runs)); seen < planned*3/4 {
				x.t.Errorf("this run is no evidence: another process on the agent's core saw %d of %d stops", seen, planned)
			}
		}
	}
}

// script runs bash on one core. end closes its input, and returns what it printed.
func (x target) script(core, policy, priority, text string, arguments ...any) (end func() string) {
	p := exec.Command("taskset", "-c", core, "chrt", policy, priority, "bash", "-uc", text, "bash")
	for _, a := range arguments {
		p.Args = append(p.Args, fmt.Sprint(a))
	}
	var printed strings.Builder
	p.Stdout = &printed
	input, err := p.StdinPipe()
	x.host.must(err)
	x.host.must(p.Start())
	return func() string {
		input.Close()
		x.host.must(p.Wait())
		return strings.TrimSpace(printed.String())
	}
}

var coresDrawn atomic.Int64

// nextCore takes this process's cores in turn, so that cases which run side by side do not add up their noise.
func nextCore(t *testing.T) string {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return fmt.Sprint(cores[int(coresDrawn.Add(1))%len(cores)])
}
