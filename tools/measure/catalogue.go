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

// catalogue lists every run behind the generated tables of docs/performance.md. The longest
// simulations come first, so that the others fill the cores beside them.
func catalogue() []results.Run { return append(simulations(), emulations()...) }

func generate(arguments string, seed int) string {
	return fmt.Sprintf("shufflefair workload %s --seed %d > w.jsonl", arguments, seed)
}

func simulations() []results.Run {
	var runs []results.Run
	add := func(name, workload, flags string, seeds []int, policies ...string) {
		flags += " --threads 1"
		for _, policy := range policies {
			for _, seed := range seeds {
				runs = append(runs, results.Run{
					Name: name, Variant: policy, Seed: seed, Kind: results.Simulated, Workload: generate(workload, seed),
					Command: "shufflefair sim w.jsonl --json --policy " + policy + " " + strings.TrimSpace(flags),
				})
			}
		}
	}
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

// againstPeers has the rivals take turns on each file, so that a bad minute of the machine does not fall on one alone.
// The links have the tuning that is best for plain TCP, and no seed was used in tuning.
func againstPeers() (runs []results.Run) {
	const links = "--links 1 --packet 500us --host-queue 50ms --rto-min 5ms"
	const inPlace = "--headroom 0.03 --transports in-place --congestion cubic --coordinator-dir /var/tmp"
	rivals := [][2]string{{"cubic", "--plain-tcp cubic"}, {"marks", "--plain-tcp cubic --peer marks"}, {"in-place", inPlace}}
	for range 3 {
		for _, w := range []struct {
			name, workload, scale string
			seed                  int
		}{
			{"peak", "peak --length 125s --hosts 16", "25", 9103}, {"peak", "peak --length 40s --hosts 16", "25", 9104},
			{"crowded", "crowded --length 22s --hosts 16", "25", 9101}, {"fast", "crowded --length 3s --hosts 8", "1", 9102},
		} {
			for _, rival := range rivals {
				runs = append(runs, results.Run{
					Name: "peers-" + w.name, Variant: rival[0], Seed: w.seed, Kind: results.Emulated, Workload: generate(w.workload, w.seed),
					// The agents' disks and the record are in memory, which leaves the machine's one disk to the coordinators.
					Command: "TMPDIR=/dev/shm shufflefair bench run w.jsonl --scale " + w.scale + " " + links + " " + rival[1] + " --json",
				})
			}
		}
	}
	return runs
}

func emulations() []results.Run {
	runs := againstPeers()
	add := func(name, command string) {
		runs = append(runs, results.Run{Name: name, Variant: "default", Kind: results.Emulated, Command: "shufflefair bench " + command + " --json"})
	}
	control := func(agents int, fault string) {
		add(fmt.Sprint("control-", agents), fmt.Sprintf("control --agents %d --coflows %d --tenants %d --duration 12s %s", agents, agents*3/2, agents/50, fault))
	}
	control(2000, "--failover --planned")
	control(10000, "--failover")
	control(20000, "--rolling-restart")
	add("link", "link --duration 1500ms --busy 1000 --rounds 100 --idle 0")
	return runs
}
