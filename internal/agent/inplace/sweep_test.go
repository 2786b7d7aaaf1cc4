package inplace_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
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

// A settled connection is visited in every twentieth sweep, and one that dozes in every hundredth.
func TestIdleConnectionsDozeUntilTheyAreUsed(t *testing.T) {
	const connections, sweeps = 20, 100
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	var pairs []pair
	for range connections {
		pairs = append(pairs, b.claim(b.connect(0, 1), cf))
	}
	count := func(name string) float64 { return must(strconv.ParseFloat(b.metric(0, name), 64)) }
	b.eventually("they doze", func() bool {
		first, before := count("in_place_sweeps_total"), count("in_place_sweep_visits_total")
		b.eventually("the sweeps go on", func() bool { return count("in_place_sweeps_total") >= first+sweeps })
		return (count("in_place_sweep_visits_total")-before)/(count("in_place_sweeps_total")-first) < connections/50.0
	})
	for _, p := range pairs {
		b.transfer(p.client, p.server, 10*coflow.KB)
		b.transfer(p.server, p.client, 10*coflow.KB)
		p.close()
	}
	if got := b.complete(cf); got != connections*20*coflow.KB {
		t.Errorf("the coflow counts %d bytes", got)
	}
}
