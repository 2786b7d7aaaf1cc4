package inplace_test

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A fetchBed has a client on host 0 and a server on host 1, on shaped links of 1 Gbps.
type fetchBed struct {
	*testbed
	ticket  string
	pool    *tunnel.Pool // It is nil for plain TCP.
	lastID  atomic.Uint64
	answers sync.Map // This has a channel for each order, by its ID.
}

func newFetchBed(b *testing.B, inPlace bool) *fetchBed {
	if errNoNetwork != nil {
		b.Skip(errNoNetwork)
	}
	network := must(netns.New(netns.Config{Hosts: 2, Congestion: "cubic", Rate: 1000 * coflow.Mbps}))
	b.Cleanup(func() { network.Close() })
	c := cluster.ForTest(b, cluster.Options{Hosts: 2, Members: 1, Capacity: network.Goodput(), Network: network, Edit: func(c *config.Cluster) {
		c.TunnelPorts = config.Ports{{First: serverPort, Last: serverPort}}
		if inPlace {
			c.InPlace = must(cluster.InPlaceOn(network))
		}
	}})
	bed := &fetchBed{testbed: &testbed{Cluster: c, ctx: b.Context(), network: network, job: c.Client(cluster.DefaultTenant, 0)}}
	server := must(network.Listen(1, netip.AddrPortFrom(network.Addr(1), serverPort).String()))
	b.Cleanup(func() { server.Close() })
	go serveZeros(server)
	if inPlace {
		must(bed.caller(1).InPlace(bed.ctx))
		bed.ticket, bed.pool = bed.register().Ticket, must(bed.caller(0).OpenPool(bed.ctx))
		b.Cleanup(bed.pool.Close)
		go bed.passAnswersOn()
	}
	bed.fetchAnew(1)
	return bed
}

func serveZeros(server net.Listener) {
	zeros := make([]byte, coflow.MB)
	for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
		go func() {
			defer conn.Close()
			for size := int64(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
				conn.Write(zeros[:size])
			}
		}()
	}
}

func (f *fetchBed) passAnswersOn() {
	for event, err := f.pool.Next(); err == nil; event, err = f.pool.Next() {
		answer, _ := f.answers.LoadAndDelete(event.ID)
		answer.(chan tunnel.Event) <- event
	}
}

// fetchAnew connects, claims, fetches and closes.
func (f *fetchBed) fetchAnew(size coflow.Bytes) {
	conn := must(f.network.Dial(f.ctx, 0, netip.AddrPortFrom(f.network.Addr(1), serverPort).String())).(*net.TCPConn)
	defer conn.Close()
	if f.pool != nil {
		claim, id, answer := pair{client: conn, to: 1}.claimFor(client.Coflow{Ticket: f.ticket}), f.lastID.Add(1), make(chan tunnel.Event, 1)
		f.answers.Store(id, answer)
		must(0, f.pool.Send(tunnel.Order{Op: tunnel.OpClaim, ID: id, Ticket: claim.Ticket, Local: claim.Local, Remote: claim.Remote}))
		if event := <-answer; event.Kind != tunnel.Claimed {
			panic(&event.Error)
		}
	}
	must(0, binary.Write(conn, binary.BigEndian, size))
	must(io.CopyN(io.Discard, conn, int64(size)))
}

// measure has so many clients make so many fetches in all, each on a new connection.
func (f *fetchBed) measure(b *testing.B, clients, fetches int, size coflow.Bytes) {
	busy := func(host int) float64 { return must(must(procfs.NewProc(f.AgentPID(host))).Stat()).CPUTime() }
	before := [2]float64{busy(0), busy(1)}
	for b.Loop() {
		var all sync.WaitGroup
		for range clients {
			all.Go(func() {
				for range fetches / clients {
					f.fetchAnew(size)
				}
			})
		}
		all.Wait()
	}
	b.ReportMetric(float64(b.N*fetches)/b.Elapsed().Seconds(), "fetches/s")
	b.ReportMetric((busy(0)-before[0])/float64(b.N), "client's-agent-s/op")
	b.ReportMetric((busy(1)-before[1])/float64(b.N), "server's-agent-s/op")
}

// BenchmarkNewConnections gives each fetch a connection of its own.
func BenchmarkNewConnections(b *testing.B) {
	for _, way := range []string{"plain", "in-place"} {
		b.Run(way, func(b *testing.B) {
			bed := newFetchBed(b, way == "in-place")
			b.Run("1 client of 64 KB", func(b *testing.B) { bed.measure(b, 1, 200, 64*coflow.KB) })
			b.Run("8 clients of 64 KB", func(b *testing.B) { bed.measure(b, 8, 800, 64*coflow.KB) })
			b.Run("8 clients of 1 MB", func(b *testing.B) { bed.measure(b, 8, 80, coflow.MB) })
			b.Run("a burst of 1500", func(b *testing.B) { bed.measure(b, 1500, 1500, coflow.KB) })
		})
	}
}
