package plan

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestEachGainOfAKnownTenantsShareIsTakenOnce(t *testing.T) {
	p := New(0, Config{})
	p.Configure(0, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: 1000}, Weights: map[coflow.Tenant]float64{7: 1}})
	for _, seq := range []uint64{1, 2, 2} {
		p.Hear(0, &wire.Report{Seq: seq, Shares: []wire.Share{{Tenant: 7, Entitled: 1, Received: 10}, {Tenant: 8, Received: 5}}})
	}
	if got := p.TakeShares(); !slices.Equal(got, []wire.Share{{Tenant: 7, Entitled: 2, Received: 20}}) {
		t.Errorf("the gains are %v", got)
	}
	if again := p.TakeShares(); len(again) > 0 {
		t.Errorf("%v came twice", again)
	}
}
