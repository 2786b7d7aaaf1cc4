package inplace_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Host 0's kernel pays one connection the floor, and its gate grants the other a whole cap beside that.
func TestACapHoldsWhileAPeersAgentIsDown(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "OU5", Symptom: "times its cap", Parallel: true}) {
		return
	}
	const limit = 0.1
	capped := config.Tenant{Name: cluster.DefaultTenant, Weight: 1, Cap: config.PortRate{Part: limit}}
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 3, Tenants: []config.Tenant{capped}})
	var streams []*stream
	for _, to := range []int{1, 2} {
		p := b.claim(b.connect(0, to), b.register())
		streams = append(streams, flood(p.client, p.server))
	}
	b.await(10*coflow.KB, streams...)
	b.inject(fault.KillAgent, 2)
	for range 10 {
		if times := rateOf(streams...) / limit; times > 1.15 { // A reader may lag behind its host's port.
			t.Fatalf("the tenant has sent %.2f times its cap", times)
		}
	}
}
