package engines

import (
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// The tenant of the engine, which knows nothing of the scheduler.
	stockTenant = "stock"
	giantPort   = workerPort + 99
)

func TestAStockEnginePassesARegisteredGiant(t *testing.T) {
	for name, start := range engines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, true, func(c *config.Cluster) {
				c.Tenants = append(c.Tenants, config.Tenant{Name: stockTenant, Weight: 1})
				c.InPlace.UnclaimedPorts = config.Ports{{First: workerPort, Last: workerPort}}
				c.InPlace.DefaultTenant = stockTenant
			})
			start(r, false)
			s := &story{rig: r, stock: r.run(job, nil), seen: map[client.ID]bool{}}
			if strings.HasPrefix(s.stock, "failed") {
				t.Fatal(s.stock)
			}
			s.inferredTime()

			r.startGiant()
			s.expectStock(r.run(job, nil))
			// Behind the giant it would have a twentieth of each port.
			if alone, waited := s.inferredTime(); waited > 5*alone {
				t.Errorf("its bytes take %.2f s alone, and waited for %.2f s", alone, waited)
			}
			s.expectStock(r.run(job, func() { s.outage(fault.KillAgent, 1) }))
			s.expectStock(r.run(job, func() { s.outage(fault.KillLeader, 0) }))
		})
	}
}

// startGiant fills every port with one registered coflow, and returns once that is in a lower queue than any small job.
func (r *rig) startGiant() {
	giant, err := r.Client(cluster.DefaultTenant, 0).Register(r.Context(), client.Registration{Entrances: []string{cluster.HostName(0)}})
	r.check(err)
	before := r.onTheWire()
	for from := range hosts {
		to := (from + 1) % hosts
		address := netip.AddrPortFrom(r.network.Addr(to), giantPort)
		server, err := r.network.Listen(to, address.String())
		r.check(err)
		defer server.Close()
		sender, err := r.network.Dial(r.Context(), from, address.String())
		r.check(err)
		receiver, err := server.Accept()
		r.check(err)
		r.Cleanup(func() { sender.Close(); receiver.Close() })
		caller, err := r.Caller(from)
		r.check(err)
		r.check(caller.Claim(r.Context(), tunnel.Claim{Ticket: giant.Ticket, Local: sender.LocalAddr().(*net.TCPAddr).AddrPort(), Remote: address}))
		go io.Copy(sender, rand.NewChaCha8([32]byte{}))
		go io.Copy(io.Discard, receiver)
	}
	r.await("the giant's first bytes", func() bool { return r.onTheWire()-before > hosts*50*coflow.MB })
}

// inferredTime waits for the end of the inferred coflows of the last job, and adds up their times in seconds.
func (s *story) inferredTime() (alone, waited float64) {
	var delivered coflow.Bytes
	s.await("the job's inferred coflows", func() bool {
		all, _ := s.Admin.ListInferred(s.Context(), client.Filter{Tenant: stockTenant})
		for _, cf := range all {
			if cf.State == client.Active {
				return false
			}
			if s.seen[cf.ID] {
				continue
			}
			if cf.State != client.Unverified {
				s.Fatalf("an inferred coflow is %v", cf.State)
			}
			answer, err := s.Admin.Insight().Explain(s.Context(), &apiv1.ExplainRequest{Id: uint64(cf.ID)})
			if err != nil { // The leader limits how often it is asked.
				return false
			}
			s.seen[cf.ID] = true
			delivered += coflow.Bytes(cf.Service)
			alone += answer.NetworkTime.GetAloneSeconds()
			waited += answer.NetworkTime.GetWaitedSeconds()
		}
		return delivered > 30*coflow.MB
	})
	s.Logf("inferred coflows carried %s, which take %.2f s alone, and waited for %.2f s", delivered.Rounded(), alone, waited)
	return alone, waited
}
