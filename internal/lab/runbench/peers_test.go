package runbench

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/peers"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// playPeer returns what the queues of host 0 and of the switch have carried.
func playPeer(t *testing.T, x Trial, peer peers.Kind) (r *Result, inHost, inSwitch [netns.Ranks]coflow.Bytes) {
	w := x.Workload
	network := must(netns.New(netns.Config{Hosts: w.Hosts, Rate: netns.RateFor(w.Link), Queue: time.Second, Packet: time.Millisecond, Ranked: true}))
	defer network.Close()
	if _, err := network.Pins(); err != nil {
		testenv.Missing(t, err)
	}
	r = must(RunTCP(t.Context(), x, Testbed{Network: network}, "cubic", peer))
	if r.Err() != nil || r.Policy != "tcp-cubic-"+string(peer) || r.Kernel.TCP["OutSegs"] == 0 {
		t.Errorf("%v under %s, with %v", r.Err(), r.Policy, r.Kernel.TCP)
	}
	if v := r.Promises[report.Progress]; v.Checked == 0 || !v.Waived {
		t.Errorf("a peer's progress should be reported, and not demanded: %+v", v)
	}
	return r, carriedByQueues(network.Wrap(0, "tc")...), carriedByQueues("tc")
}

func TestMarksDemoteACoflowAsItWrites(t *testing.T) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	for _, fetching := range []bool{false, true} {
		x := trial(t, time.Second)
		x.Fetching = fetching
		w := x.Workload
		w.Scale = 1000 // The queues of payload then end at 20, 50, 125 and 312 KB.
		w.Coflows = []workload.Coflow{
			{ID: "small", Flows: []workload.Flow{{Dst: 1, Bytes: 15 * coflow.KB}}},
			{ID: "large", At: 100 * time.Millisecond, Flows: []workload.Flow{{Dst: 1, Bytes: 300 * coflow.KB}}},
		}
		_, inHost, inSwitch := playPeer(t, x, peers.Marks)
		for _, carried := range [][netns.Ranks]coflow.Bytes{inHost, inSwitch} {
			if carried[1] < 15*coflow.KB || carried[4] < 175*coflow.KB || slices.Max(carried[5:]) > 0 {
				t.Errorf("fetching: %v; the queues carried %v", fetching, carried)
			}
		}
	}
}

func TestSizesPutTheSmallerCoflowFirst(t *testing.T) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	x := trial(t, time.Second)
	x.Workload.Coflows = []workload.Coflow{
		{ID: "large", Flows: []workload.Flow{{Dst: 1, Bytes: 300 * coflow.KB}}},
		{ID: "smaller, but late", Flows: []workload.Flow{{Dst: 1, Bytes: 10, After: 3 * time.Second}}},
	}
	r, inHost, inSwitch := playPeer(t, x, peers.Sizes)
	if inHost[2] == 0 || inSwitch[2] == 0 || inHost[1] == 0 || slices.Max(inHost[3:]) > 0 {
		t.Errorf("the queues carried %v in the host, and %v in the switch", inHost, inSwitch)
	}
	if len(r.Slowest) != 2 || r.Slowest[0].Slowdown < r.Slowest[1].Slowdown {
		t.Fatalf("the timelines are %+v", r.Slowest)
	}
	for _, l := range r.Slowest {
		if !slices.IsSorted([]float64{l.Asked, l.Admitted, l.LastByte, l.Word, l.Complete}) || l.LastByte < l.IdealMS/2 {
			t.Errorf("a timeline is out of order: %+v", l)
		}
	}
}

func TestTheCoordinatorsCanHaveADiskOfTheirOwn(t *testing.T) {
	testenv.Long(t)
	x := trial(t, time.Second)
	bed := Testbed{Members: 1, CoordinatorDir: t.TempDir()}
	var seen []os.DirEntry
	x.Completed = func(c *workload.Coflow, _ time.Duration) {
		if c.ID == "long" {
			made := must(os.ReadDir(bed.CoordinatorDir))
			seen = must(os.ReadDir(bed.CoordinatorDir + "/" + made[0].Name() + "/c0"))
		}
	}
	r := must(Run(t.Context(), x, bed))
	check(t, r, x.Workload)
	if left := must(os.ReadDir(bed.CoordinatorDir)); len(seen) == 0 || len(left) > 0 || !r.Machine.SharedDisk {
		t.Errorf("the disk had %v, and then %v; on one device with the agents: %v", seen, left, r.Machine.SharedDisk)
	}
}
