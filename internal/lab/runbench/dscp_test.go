package runbench

import (
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAGrowingStreamPassesEachQueueOfASwitch(t *testing.T) { growThroughTheTiers(t, false) }

func TestAGrowingConnectionInPlacePassesEachQueueOfASwitch(t *testing.T) {
	growThroughTheTiers(t, true)
}

func growThroughTheTiers(t *testing.T, inPlace bool) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	x := trial(t, time.Second)
	w := x.Workload
	x.Settings.Scale, w.Scale = 10_000, 10_000 // The tiers then end at 32 and 512 KB.
	w.Racks = workload.Racks{Hosts: 2, Uplink: w.Link}
	w.Coflows = []workload.Coflow{{ID: "grows", Flows: []workload.Flow{{Dst: 2, Bytes: 1500 * coflow.KB, Produce: w.Link / 4}}}}
	network := must(netns.New(netns.Config{Hosts: w.Hosts, Congestion: "cubic", RackHosts: 2, Uplink: 100 * w.Link, DSCP: coflow.UsualDSCP}))
	defer network.Close()
	if _, err := network.Pins(); inPlace && err != nil {
		testenv.Missing(t, err)
	}
	check(t, must(Run(t.Context(), x, Testbed{Members: 1, Network: network, InPlace: inPlace})), w)

	shown := must(exec.Command("tc", "-s", "qdisc", "show").Output())
	carried := map[string]coflow.Bytes{}
	for _, queue := range regexp.MustCompile(`parent 1:1(\d) .*\s+Sent (\d+) bytes`).FindAllStringSubmatch(string(shown), -1) {
		carried[queue[1]] += coflow.Bytes(must(strconv.Atoi(queue[2]))) / 2 // Each packet passes two ports.
	}
	if carried["0"] == 0 || carried["1"] == 0 || carried["2"] < 500*coflow.KB {
		t.Errorf("the queues carried %v", carried)
	}
}
