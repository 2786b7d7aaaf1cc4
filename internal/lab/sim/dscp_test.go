//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func TestMarksLetSmallCoflowsPassAnUplinksQueue(t *testing.T) {
	t.Parallel()
	coflows := []workload.Coflow{across("large", 0, 0, 6, 3*time.Second)}
	for at := time.Second; at < 2*time.Second; at += 50 * time.Millisecond {
		coflows = append(coflows, across("small", at, 6, 1, time.Millisecond))
	}
	for _, transports := range []Transports{Streams, InPlace} {
		c := inTwoRacks(transports, coflows...)
		unmarked := play(t, c)
		c.DSCP = coflow.UsualDSCP
		marked := play(t, c)
		atMost(t, "the small coflows' mean CCT", marked.Classes["small"].CCT.Mean, 0.8*unmarked.Classes["small"].CCT.Mean)
		atMost(t, "the large one's", marked.Classes["large"].CCT.Mean, 1.05*unmarked.Classes["large"].CCT.Mean)
	}
}

func TestMarkedPacketsKeepThePromisesUnderFaults(t *testing.T) {
	t.Parallel()
	c := scenario(t, "racks", 8, 5*time.Second, 1, "halve-uplink@500ms+2s,break-links@1s+1s,kill-agent@3s+200ms")
	c.Workload.ScaleDown(250)
	c.Chaos, c.Transports, c.DSCP = true, BothTransports, coflow.UsualDSCP
	play(t, c)
}
