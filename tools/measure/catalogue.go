package main

import (
	"fmt"
	"strings"

	"github.com/shufflefair/shufflefair/tools/internal/results"
)

var (
	oneSeed    = []int{1}
	threeSeeds = []int{1, 2, 3}
	baselines  = []string{"aalo-strict", "aalo", "ncdrf", "fair"}
)

// loneShuffle writes a workload of one coflow, which has one flow of 10 MB.
const loneShuffle = `printf '%s\n' '{"hosts": 2, "link_mbps": 25000, "tenants": {"t": 1}}' ` +
	`'{"id": "c", "tenant": "t", "at_ms": 1000, "flows": [{"src": 0, "dst": 1, "bytes": 10000000}]}' > w.jsonl`

// catalogue lists every run that docs/performance.md reports, except those of Spark and on real machines. The longest
// simulations come first, so that the others fill the cores beside them.
func catalogue() []results.Run { return append(simulations(), emulations()...) }

func generate(arguments string, seed int) string {
	return fmt.Sprintf("shufflefair workload %s --seed %d > w.jsonl", arguments, seed)
}

func simulations() []results.Run {
	var runs []results.Run
	add := func(name, workload, flags string, seeds []int, policies ...string) {
		if !strings.Contains(flags, "--threads") {
			flags += " --threads 1"
		}
		for _, policy := range policies {
			for _, seed := range seeds {
				runs = append(runs, results.Run{
					Name: name, Variant: policy, Seed: seed, Kind: results.Simulated, Workload: generate(workload, seed),
					Command: "shufflefair sim w.jsonl --json --policy " + policy + " " + strings.TrimSpace(flags),
				})
			}
		}
	}
	add("peak-2000", "peak --hosts 2000", "--threads 4", oneSeed, "default")
	add("peak-400", "peak --hosts 400", "", oneSeed, baselines...)
	add("peak-400", "peak --hosts 400", "", threeSeeds, "default")
	for _, kind := range []string{"crowded", "habits"} {
		add(kind, kind+" --hosts 32", "", threeSeeds, "default")
		add(kind, kind+" --hosts 32", "", oneSeed, baselines...)
		add(kind+"-2ms", kind+" --hosts 32", "--round-trip 2ms", threeSeeds, "default")
	}
	for _, rtt := range []string{"200us", "2ms", "5ms"} {
		add("alltoall-"+rtt, "alltoall --hosts 32", "--round-trip "+rtt, threeSeeds, "default")
	}
	for _, rtt := range []string{"200us", "2ms"} {
		runs = append(runs, results.Run{
			Name: "lone-" + rtt, Variant: "default", Kind: results.Simulated, Workload: loneShuffle,
			Command: "shufflefair sim w.jsonl --json --round-trip " + rtt,
		})
	}
	for _, kind := range []string{"hol", "mesh", "greedy"} {
		add(kind, kind+" --hosts 400", "", threeSeeds, "default")
	}
	for _, kind := range []string{"honest", "chopped", "sliced", "padded", "understated", "busy", "heavy-flood", "light-flood", "twins", "incast"} {
		add("attack-"+kind, kind+" --hosts 32", "", threeSeeds, "default", "fair")
	}
	return runs
}

func emulations() []results.Run {
	var runs []results.Run
	add := func(name, variant, workload, command string) {
		run := results.Run{Name: name, Variant: variant, Kind: results.Emulated, Command: "shufflefair bench " + command + " --json"}
		if workload != "" {
			run.Seed = 1
			run.Workload = generate(workload, run.Seed)
		}
		runs = append(runs, run)
	}
	const shaped = "run w.jsonl --scale 250 --links 1"
	const inPlace = shaped + " --headroom 0.03 --transports in-place --congestion cubic" // Plain TCP has the same.
	add("peak-100", "default", "peak --hosts 100", "run w.jsonl --scale 250")
	const crowded = "crowded --hosts 32 --length 12s"
	for _, workload := range []string{"peak --hosts 50", crowded, "habits --hosts 32 --length 12s", "racks --hosts 48 --rack-hosts 16 --load 0.9"} {
		name := "shaped-" + strings.Fields(workload)[0]
		add(name, "in-place", workload, inPlace)
		add(name, "default", workload, shaped+" --headroom 0.03")
		add(name, "tcp", workload, shaped+" --plain-tcp cubic")
	}
	add("busy-crowded", "in-place", crowded, inPlace+" --busy-cores")
	add("busy-crowded", "default", crowded, shaped+" --headroom 0.03 --busy-cores")
	add("busy-crowded", "tcp", crowded, shaped+" --plain-tcp cubic --busy-cores")
	const outside = "run w.jsonl --scale 125 --links 1 --queue 20ms --outside 2:1"
	add("outside", "default", "lone --hosts 4", outside+" --headroom 0.03 --congestion cubic")
	add("outside", "tcp", "lone --hosts 4", outside+" --plain-tcp cubic")
	add("control-2000", "default", "", "control --agents 2000 --coflows 3000 --duration 10s")
	add("control-storm", "default", "", "control --agents 2000 --coflows 3000 --duration 10s --report-every 10ms")
	add("control-20000", "default", "", "control --agents 20000 --coflows 30000 --tenants 400 --duration 12s --failover")
	add("link", "default", "", "link --duration 1500ms --busy 1000 --rounds 100 --idle 0")
	return runs
}
