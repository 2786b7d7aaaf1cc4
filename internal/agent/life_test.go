package agent

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/control"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// leadLife stands for the leader of a life, at an address, until stop is called. It saves nothing, so agents keep their acknowledgements.
func (b *testbed) leadLife(listener net.Listener, life coflow.Life, hear func(*wire.Report)) (stop func()) {
	server := control.NewServer(control.ServerConfig{
		TLS: b.trust.Coordinator("c").ServerTLS(trust.Agent),
		Identify: func(state tls.ConnectionState) (coflow.Host, error) {
			id, err := trust.Peer(state)
			return id.Host, err
		},
		OnReports: func(reports []*wire.Report) {
			for _, r := range reports {
				hear(r)
			}
		},
		Directory: func() wire.Directory {
			d := b.directory()
			d.Life, d.Version = life, wire.SetupVersion{Epoch: uint64(life), Revision: 1}
			return d
		},
	})
	server.Lead(life, uint64(life), 1)
	ctx, cancel := context.WithCancel(b.ctx)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, listener) })
	stop = func() { cancel(); serving.Wait() }
	b.Cleanup(stop)
	return stop
}

// IDs come from the leaders' clocks, so two lives share one only if a clock was set back. The agents must still tell them apart.
func TestAnIDThatTwoLivesShareTakesNothingFromTheFirst(t *testing.T) {
	for _, agents := range []string{"run on", "restart"} {
		t.Run(agents, func(t *testing.T) {
			const id, oldSize, newSize = 7, 5000, 300
			first, second := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
			b := newTestbed(t, 2, func(c *config.Cluster) {
				c.Coordinators = []config.Coordinator{{Agents: first.Addr().String()}}
			})
			awaitLife := func(life coflow.Life) {
				for _, a := range b.agents {
					b.eventually("an agent followed the leader", func() bool {
						a.mu.Lock()
						defer a.mu.Unlock()
						return a.core.Life() == life && a.control.Leader() != ""
					})
				}
				b.ticket = b.trust.Ticket(coflow.Ticket{Coflow: id, Life: life, Weight: 1})
			}
			stop := b.leadLife(first, 1000, func(*wire.Report) {})
			awaitLife(1000)
			b.transfer(b.client(0), b.client(1), "h1", 0, oldSize)
			stop()
			if agents == "restart" {
				b.restart(0)
				b.restart(1)
			}

			var acknowledged atomic.Bool
			b.leadLife(second, 2000, func(r *wire.Report) {
				for _, ack := range r.Acks {
					if ack.Bytes == newSize {
						acknowledged.Store(true)
					} else if ack.Stage == wire.Delivered {
						t.Errorf("host %d reports %+v of the first life", r.Host, ack)
					}
				}
				for _, m := range r.Marks {
					if m.Bytes > newSize {
						t.Errorf("host %d reports %+v of the first life", r.Host, m)
					}
				}
			})
			b.mu.Lock()
			b.detour[first.Addr().String()] = second.Addr().String()
			b.mu.Unlock()
			awaitLife(2000)
			b.transfer(b.client(0), b.client(1), "h1", 0, newSize)
			b.eventually("the new flow was acknowledged", func() bool {
				a := b.agents[1]
				a.lock()
				a.core.LeaderChanged(a.now) // It then reports all that it knows.
				a.stepAndUnlock()
				return acknowledged.Load()
			})
		})
	}
}
