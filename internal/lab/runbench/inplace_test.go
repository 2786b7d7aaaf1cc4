package runbench

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func inPlaceBed(t *testing.T, w *workload.Workload) Testbed {
	network := must(netns.New(netns.Config{Hosts: w.Hosts, Congestion: "cubic"}))
	t.Cleanup(func() { network.Close() })
	if _, err := network.Pins(); err != nil {
		testenv.Missing(t, err)
	}
	return Testbed{Members: 1, Network: network, InPlace: true}
}

func TestAWorkloadPlaysInPlace(t *testing.T) { playInPlace(t, "", false) }

func TestAWorkloadIsFetchedInPlace(t *testing.T) { playInPlace(t, "", true) }

func TestAWorkloadPlaysInPlaceThroughAnAgentsRestart(t *testing.T) {
	playInPlace(t, "kill-agent:0@1s+500ms", false)
}

func playInPlace(t *testing.T, faults string, fetching bool) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	x := trial(t, 3*time.Second)
	x.Fetching = fetching
	bed := inPlaceBed(t, x.Workload)
	bed.Faults = must(fault.Parse(faults, 1, 1, x.Workload))
	if r := playForProgress(t, x, bed); r.TCPSent.Checked == 0 || r.TCPSent.Worst == 0 {
		t.Errorf("TCP was not seen to send: %+v", r.TCPSent)
	}
}

func TestBytesThatTCPSendsBeyondAPortAreSeen(t *testing.T) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	x := trial(t, time.Second)
	x.Settings.Mode = coflow.Observe
	w := x.Workload
	w.Coflows = []workload.Coflow{{ID: "flood", Flows: []workload.Flow{{Dst: 1, Bytes: (3 * w.Link).Over(time.Second), Produce: 3 * w.Link}}}}
	r := must(Run(t.Context(), x, inPlaceBed(t, w)))
	if r.TCPSent.Held || r.Promises[report.PortCapacity].Held {
		t.Errorf("three times the capacity passed: %+v", r.TCPSent)
	}
}

// The kernels spend their loans during each stop, and the agents must book that at its dates before they grant any more.
func TestFullPortsKeepToTheirCapacityAcrossStopsOfTheirAgents(t *testing.T) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	const length = 2 * time.Second
	x := trial(t, length)
	w := x.Workload
	for i := range w.Coflows[0].Flows {
		w.Coflows[0].Flows[i].Bytes, w.Coflows[0].Flows[i].Produce = w.Link.Over(length), 0
	}
	bed := inPlaceBed(t, w)
	for i := range 15 {
		stop := fault.Fault{Kind: fault.PauseAgent, Target: i % w.Hosts, Start: time.Duration(4+i) * length / 20}
		stop.Length = time.Duration(5+6*i) * time.Millisecond
		bed.Faults = append(bed.Faults, stop)
	}
	check(t, must(Run(t.Context(), x, bed)), w)
}
