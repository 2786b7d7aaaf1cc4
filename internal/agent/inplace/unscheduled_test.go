package inplace_test

import (
	"net/netip"
	"strconv"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAHostShowsWhichPartOfItsTrafficIsUnscheduled(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	expectPart := func(least, most float64) {
		b.Helper()
		for host := range 2 {
			b.eventually("the unscheduled part is within its bounds", func() bool {
				traffic := must(b.caller(host).InPlace(b.ctx)).Diagnosis.Traffic
				part := must(strconv.ParseFloat(b.metric(host, "in_place_unscheduled_ratio"), 64))
				return traffic.Scheduled > 0 && part >= least && part <= most
			})
		}
	}
	for host := range 2 {
		b.eventually("the first sample is taken", func() bool { return must(b.caller(host).InPlace(b.ctx)).Diagnosis.Traffic.Capacity > 0 })
	}
	listed := b.connect(0, 1)
	b.transfer(listed.client, listed.server, 10*coflow.MB)
	expectPart(0, 0.1)

	const otherPort = serverPort + 1
	unlisted := b.dial(0, 1, netip.AddrPortFrom(b.network.Addr(1), otherPort), b.listen(1, otherPort))
	b.transfer(unlisted.server, unlisted.client, 30*coflow.MB)
	expectPart(0.72, 0.78)
}
