package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAMissingHostCostsARoundOfLeasesUnlessItIsBackBeforeThat(t *testing.T) {
	for _, isBack := range []bool{false, true} {
		p := plannerOfTwoHosts()
		const roundAt = time.Second
		p.nextMissingLeases = roundAt
		var hurried [][]coflow.Host
		for now, seq := coflow.Time(0), uint64(1); now < 2*roundAt; now, seq = now+missingPeriod, seq+1 {
			for h := range coflow.Host(2) {
				if h == 0 || seq == 1 || isBack && now >= roundAt-missingPeriod { // No report but the first calls for an answer.
					p.Hear(now, &wire.Report{Host: h, Seq: seq, Full: seq == 1, Crowded: true, Lease: p.fence(p.hosts[h].leases)})
				}
			}
			p.Plan(now, func(l *wire.Lease) {
				if l.Host == 0 && seq > 1 {
					hurried = append(hurried, l.Missing)
				}
			})
		}
		if isBack && len(hurried) > 0 || !isBack && (len(hurried) != 1 || !slices.Equal(hurried[0], []coflow.Host{1})) {
			t.Errorf("with the host back: %v, further leases named %v", isBack, hurried)
		}
	}
}
