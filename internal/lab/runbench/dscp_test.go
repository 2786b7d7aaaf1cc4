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

func TestEachHostsPortInTheSwitchHasTheClassesToo(t *testing.T) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	x := growingFlow(t)
	network := must(netns.New(netns.Config{Hosts: x.Workload.Hosts, Rate: 100 * x.Workload.Link, DSCP: coflow.UsualDSCP}))
	defer network.Close()
	check(t, must(Run(t.Context(), x, Testbed{Members: 1, Network: network})), x.Workload)
	if carried := carriedByQueues("tc"); carried[0] == 0 || carried[1] == 0 || carried[2] < 500*coflow.KB {
		t.Errorf("the queues carried %v", carried)
	}
}

func growingFlow(t *testing.T) Trial {
	x := trial(t, time.Second)
	w := x.Workload
	x.Settings.Scale, w.Scale = 10_000, 10_000 // The tiers then end at 32 and 512 KB.
	w.Coflows = []workload.Coflow{{ID: "grows", Flows: []workload.Flow{{Dst: 2, Bytes: 1500 * coflow.KB, Produce: w.Link / 4}}}}
	return x
}

// carriedByQueues sums each class's bytes over all ports that a command for tc can see.
func carriedByQueues(tc ...string) (carried [netns.Ranks]coflow.Bytes) {
	shown := must(exec.Command(tc[0], append(tc[1:], "-s", "qdisc", "show")...).Output())
	for _, queue := range regexp.MustCompile(`parent 1:1(\d) .*\s+Sent (\d+) bytes`).FindAllStringSubmatch(string(shown), -1) {
		carried[must(strconv.Atoi(queue[1]))] += coflow.Bytes(must(strconv.Atoi(queue[2])))
	}
	return carried
}

func growThroughTheTiers(t *testing.T, inPlace bool) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	x := growingFlow(t)
	w := x.Workload
	w.Racks = workload.Racks{Hosts: 2, Uplink: w.Link}
	network := must(netns.New(netns.Config{Hosts: w.Hosts, Congestion: "cubic", RackHosts: 2, Uplink: 100 * w.Link, DSCP: coflow.UsualDSCP}))
	defer network.Close()
	if _, err := network.Pins(); inPlace && err != nil {
		testenv.Missing(t, err)
	}
	check(t, must(Run(t.Context(), x, Testbed{Members: 1, Network: network, InPlace: inPlace})), w)

	if carried := carriedByQueues("tc"); carried[0] == 0 || carried[1] == 0 || carried[2]/2 < 500*coflow.KB { // Each packet passes two ports.
		t.Errorf("the queues carried %v", carried)
	}
}
