package linkbench

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	if os.Geteuid() == 0 {
		_ = netns.Isolate() // If it fails, nothing is scheduled in place.
	}
	os.Exit(m.Run())
}

func TestRunMeasuresEverything(t *testing.T) {
	testenv.Long(t)
	o := Options{Capacity: config.Rate(4000 * coflow.Mbps), Streams: 2, Busy: []int{20}, Duration: 500 * time.Millisecond, Rounds: 1, Peers: 2, Open: 5, Idle: 3, Listed: 10}
	r, err := Run(t.Context(), o, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	figures := []float64{r.Gbps, r.SenderCores, r.ReceiverCores, r.Encrypted.Gbps, r.DirectGbps, r.SmallMS.P50, r.DirectSmallMS.P50, r.Crowd.PeakRSSMB,
		r.Busy[0].Gbps, r.Busy[0].PeakRSSMB, r.Busy[0].SmallMS.P50, r.Tunnel.Gbps}
	programs := []*Program{r.Tunnel}
	if r.InPlace != nil {
		figures = append(figures, r.InPlace.Gbps, r.InPlace.PlainGbps, r.InPlace.PlainLoneFetchMS.P50)
		programs = append(programs, r.InPlace)
	} else {
		t.Logf("nothing was scheduled in place: %s", r.NotInPlace)
	}
	for _, p := range programs {
		for _, c := range p.cases() {
			figures = append(figures, c.Gbps, c.SmallMS.P50, p.LoneFetchMS.P50)
		}
	}
	if slices.Min(figures) <= 0 {
		t.Errorf("a figure is missing from %+v", r)
	}
}

func TestConsumeNoticesWrongAndMissingBytes(t *testing.T) {
	const size = 3 * period
	var sent bytes.Buffer
	_ = produce(&sent, size)
	whole := sent.Bytes()
	if err := consumeExactly(bytes.NewReader(whole), size); err != nil {
		t.Error(err)
	}
	for name, damaged := range map[string][]byte{"short": whole[:size-1], "shifted": slices.Concat(whole[:period+9], whole[period+10:], []byte{0})} {
		if consumeExactly(bytes.NewReader(damaged), size) == nil {
			t.Errorf("a %s stream passed", name)
		}
	}
}
