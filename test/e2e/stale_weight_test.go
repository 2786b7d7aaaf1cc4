package e2e

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// portPartOf is the part of a port that a flow gets over some seconds.
func portPartOf(r *bulkFlow) float64 {
	const span = 5 * time.Second
	before := r.received.Load()
	time.Sleep(span)
	return float64(r.received.Load()-before) / float64(capacity.Over(span))
}

// bob registers, and then his weight is raised from 1 to 19, which all agents hear of. His flow to h2 opens once the
// coordinators are gone. With a slice of 20% he is due 19% of that port.
func TestAChangedWeightHoldsAtTheFloor(t *testing.T) {
	testenv.Long(t)
	for name, outage := range map[string]bool{"with a leader": false, "at the floor": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.admin(t, "settings --scale 64000000 --slice 0.2")
			s.startBulkFlow(t, "ann", 0, 2) // At the floor it takes two flows to fill the port.
			s.startBulkFlow(t, "ann", 0, 2)
			bob := &bulkFlow{Coflow: s.register(t, "bob")}
			s.admin(t, "tenant set bob --weight 19")
			time.Sleep(3 * time.Second)
			if outage {
				_, err := s.Inject(t.Context(), fault.KillCoordinators, 0)
				check(t, err)
				time.Sleep(coflow.DefaultSettings().Lease + time.Second)
			}
			s.flow(t, bob, "bob", 0, 2)
			time.Sleep(2 * time.Second)
			if got := portPartOf(bob); got < 0.18 {
				t.Errorf("bob has %.3f of the port, and is due 0.19", got)
			} else {
				t.Logf("bob has %.3f of the port", got)
			}
		})
	}
}

// Nothing fails here. bob's traffic is in his standing coflow, as every unclaimed connection is that is scheduled in place.
func TestAChangedWeightReachesAStandingCoflow(t *testing.T) {
	testenv.Long(t)
	for name, first := range map[string]string{"from the start": "19", "changed": "1"} {
		t.Run(name, func(t *testing.T) {
			s := site{cluster.ForTest(t, cluster.Options{
				Hosts: 3, Capacity: capacity, Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}},
				Edit: func(c *config.Cluster) { c.TunnelPorts = config.Ports{{First: 1024, Last: 65535}} },
			})}
			s.admin(t, "settings --slice 0.2")
			s.admin(t, "tenant set bob --weight "+first)
			s.startBulkFlow(t, "ann", 0, 2)
			ticket, err := s.Client("bob", 0).StandingTicket(t.Context())
			check(t, err)
			bob := s.startBulkTunnel(t, ticket, 0, 2)
			s.admin(t, "tenant set bob --weight 19")
			time.Sleep(5 * time.Second)
			if got := portPartOf(bob); got < 0.18 {
				t.Errorf("bob has %.3f of the port, and is due 0.19", got)
			} else {
				t.Logf("bob has %.3f of the port", got)
			}
		})
	}
}

func (s site) startBulkTunnel(t *testing.T, ticket string, from, to int) *bulkFlow {
	target, err := net.Listen("tcp", net.JoinHostPort(s.TunnelTarget(to), "0"))
	check(t, err)
	defer target.Close()
	api, err := s.TunnelAPI(from)
	check(t, err)
	port := uint16(target.Addr().(*net.TCPAddr).Port)
	entrance, err := tunnel.Open(t.Context(), api, tunnel.Request{Ticket: ticket, Host: cluster.HostName(to), Port: port, Once: true})
	check(t, err)
	t.Cleanup(func() { entrance.Close() })
	sending, err := net.Dial("tcp", entrance.Address)
	check(t, err)
	t.Cleanup(func() { sending.Close() })
	go func() {
		for chunk := make([]byte, 8<<10); ; {
			if _, err := sending.Write(chunk); err != nil {
				return
			}
		}
	}()
	receiving, err := target.Accept()
	check(t, err)
	t.Cleanup(func() { receiving.Close() })
	r := &bulkFlow{}
	go func() { _, _ = io.Copy(r, receiving) }()
	r.awaitMore(t)
	return r
}
