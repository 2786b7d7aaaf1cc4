package inplace_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// Nothing is granted during a sweep. One that visited every connection made a backlog sustain itself.
func TestASweepVisitsFewOfTheQuietConnections(t *testing.T) {
	const connections, sweeps = 100, 50
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	for range connections {
		b.claim(b.connect(0, 1), cf)
	}
	count := func(name string) float64 { return must(strconv.ParseFloat(b.metric(0, name), 64)) }
	first := count("in_place_sweeps_total")
	before := count("in_place_sweep_visits_total")
	for count("in_place_sweeps_total") < first+sweeps {
		b.check(b.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	visits := count("in_place_sweep_visits_total") - before
	if each := visits / (count("in_place_sweeps_total") - first); each > connections/4 {
		t.Errorf("each sweep visited %.0f of %d quiet connections", each, connections)
	}
}
