package inplace_test

import (
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/features"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The port is too slow for a standing grant, so the first segment of every write is held.
func TestHeldSegmentsLeaveASmallCongestionWindowAlone(t *testing.T) {
	movesLittle(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) {
		for host := range c.Hosts {
			c.Hosts[host].Capacity = config.Rate(slowCapacity)
		}
	}})
	if err := features.HaveProgramType(ebpf.Netfilter); err != nil {
		testenv.Missing(t, err)
	}
	p := b.claim(b.connect(0, 1), b.register())
	b.transfer(p.client, p.server, 4*coflow.KB)
	b.expectRelayed("0")
	before := tcpInfo(p.client).Snd_ssthresh
	for range 10 {
		b.transfer(p.client, p.server, 4*coflow.KB)
	}
	if after := tcpInfo(p.client).Snd_ssthresh; after < min(before, 3) {
		t.Errorf("TCP's threshold fell from %d segments to %d", before, after)
	}
}
