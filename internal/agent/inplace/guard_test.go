package inplace_test

import (
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// ZR7. Host 0 takes every address for its own, and so asks a name server there that never answers.
func TestASlowStartLetsNotBothTheGateAndTheKernelPay(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(4))
	b.run(0, "ip", "route", "replace", "local", "default", "dev", "lo", "table", "main")
	b.check(b.network.On(0, func() error {
		silent, err := net.ListenPacket("udp", ":53")
		if err == nil {
			b.Cleanup(func() { silent.Close() })
		}
		return err
	}))
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(3), Address: new("slow.invalid:7403")}))
	var streams []*stream
	for range 3 {
		p := b.claim(b.connect(0, 2), b.register())
		streams = append(streams, flood(p.server, p.client))
	}
	b.await(coflow.MB, streams...)
	ticket := b.register().Ticket
	b.inject(fault.KillAgent, 0)()
	b.check(b.AwaitLeases(b.ctx))
	p := b.dial(0, 1, b.entrance(ticket), b.servers[1])
	flood(p.server, p.client)
	if load := b.loads(time.Second)[0][coflow.Ingress]; load > withSignals {
		t.Errorf("the port carried %.2f of its capacity", load)
	}
	b.finish(streams...)
}
