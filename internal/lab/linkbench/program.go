package linkbench

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// In these measurements an unmodified TCP program on the second host fetches from a server on the first.

const serverPort = 7337

var serverPorts = config.Ports{{First: serverPort, Last: serverPort}}

// InPlace is the throughput of connections that are scheduled in place.
type InPlace struct {
	Connections
	ByConnections []Connections `json:"by_connections,omitempty"`
}

// Connections is what was measured with so many of them.
type Connections struct {
	Count int `json:"connections"`
	Bulk
	Peak float64 `json:"peak"` // the most that the kernel carried in 100 ms, over the capacity
}

// fetchBulk keeps connections busy that connect makes to a server.
func fetchBulk(ctx context.Context, c *cluster.Cluster, o Options, server net.Listener, connect func(context.Context) (net.Conn, error)) (b Bulk, err error) {
	open := func(ctx context.Context, _ int) (pipe, error) {
		near, err := connect(ctx)
		if err != nil {
			return pipe{}, err
		}
		context.AfterFunc(ctx, func() { reset(near) })
		far, err := server.Accept()
		if err != nil {
			return pipe{}, err
		}
		context.AfterFunc(ctx, func() { reset(far) })
		return pipe{far, near}, nil
	}
	measure := func(ctx context.Context) error {
		cores, err := coresOver(ctx, o.Duration, c.AgentPID(0), c.AgentPID(1))
		b.SenderCores = report.Round(cores[0])
		b.ReceiverCores = report.Round(cores[1])
		return err
	}
	b.Gbps, err = saturate(ctx, o, open, measure)
	return b, err
}

func serverAddress(c *cluster.Cluster) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddrPort(c.Config.Hosts[0].Address).Addr(), serverPort)
}

func newTicket(ctx context.Context, c *cluster.Cluster) (string, error) {
	cf, err := c.Client(cluster.DefaultTenant, 1).Register(ctx, client.Registration{})
	return cf.Ticket, err
}

func measureTunnel(ctx context.Context, o Options) (b Bulk, err error) {
	edit := func(c *config.Cluster) { c.TunnelPorts = serverPorts }
	err = withCluster(ctx, cluster.Options{Hosts: 2, Capacity: coflow.Rate(o.Capacity), Edit: edit}, func(c *cluster.Cluster) error {
		server, err := net.Listen("tcp", serverAddress(c).String())
		if err != nil {
			return err
		}
		defer server.Close()
		caller, noCaller := c.Caller(1)
		ticket, noTicket := newTicket(ctx, c)
		if noCaller != nil || noTicket != nil {
			return errors.Join(noCaller, noTicket)
		}
		entrance, err := tunnel.Open(ctx, caller.API, tunnel.Request{Ticket: ticket, Host: cluster.HostName(0), Port: serverPort})
		if err != nil {
			return err
		}
		defer entrance.Close()
		b, err = fetchBulk(ctx, c, o, server, func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", entrance.Address)
		})
		return err
	})
	return b, err
}

// withNamespaces gives each host a network namespace, since the kernel's programs attach to a host's own interface.
func withNamespaces(ctx context.Context, o cluster.Options, congestion string, use func(*cluster.Cluster, *netns.Network) error) error {
	network, err := netns.New(netns.Config{Hosts: o.Hosts, Congestion: congestion})
	if err != nil {
		return err
	}
	defer network.Close()
	inPlace, err := cluster.InPlaceOn(network)
	if err != nil {
		return err
	}
	o.Network = network
	o.Edit = func(c *config.Cluster) {
		c.TunnelPorts = serverPorts
		c.InPlace = inPlace
	}
	return withCluster(ctx, o, func(c *cluster.Cluster) error { return use(c, network) })
}

// peakDuring returns the most that the kernel carried on any port in 100 ms while run ran, over the capacity.
func peakDuring(ctx context.Context, network *netns.Network, capacity config.Rate, run func() error) (float64, error) {
	watching, stop := context.WithCancel(ctx)
	var watcher errgroup.Group
	var peak coflow.Rate
	watcher.Go(func() (err error) {
		peak, err = network.Peak(watching, 100*time.Millisecond)
		return err
	})
	err := run()
	stop()
	err = errors.Join(err, watcher.Wait())
	return report.Round(float64(peak) / float64(capacity)), err
}

func claim(ctx context.Context, c *cluster.Cluster, host int, ticket string, conn net.Conn) error {
	caller, err := c.Caller(host)
	if err != nil {
		return err
	}
	local, remote := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	return caller.Claim(ctx, tunnel.Claim{Ticket: ticket, Local: local.AddrPort(), Remote: remote.AddrPort()})
}

// reset discards what a socket holds. Thousands that were merely closed would keep the machine's TCP short of memory.
func reset(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0) // It fails only if the connection is closed already.
	conn.Close()
}

func measureInPlace(ctx context.Context, o Options) (b Connections, err error) {
	b.Count = o.Streams
	options := cluster.Options{Hosts: 2, Capacity: coflow.Rate(o.Capacity)}
	err = withNamespaces(ctx, options, o.Congestion, func(c *cluster.Cluster, network *netns.Network) error {
		address := serverAddress(c)
		server, err := network.Listen(0, address.String())
		if err != nil {
			return err
		}
		defer server.Close()
		ticket, err := newTicket(ctx, c)
		if err != nil {
			return err
		}
		connect := func(ctx context.Context) (net.Conn, error) {
			conn, err := network.Dial(ctx, 1, address.String())
			if err != nil {
				return nil, err
			}
			if err = claim(ctx, c, 1, ticket, conn); err != nil {
				conn.Close()
			}
			return conn, err
		}
		b.Peak, err = peakDuring(ctx, network, o.Capacity, func() (err error) {
			b.Bulk, err = fetchBulk(ctx, c, o, server, connect)
			return err
		})
		return err
	})
	return b, err
}

// measurePrograms leaves InPlace out, and says why, where the machine or the user cannot schedule in place.
func (r *Result) measurePrograms(ctx context.Context, o Options) (err error) {
	r.Tunnel, err = measureTunnel(ctx, o)
	if err != nil {
		return err
	}
	b, err := measureInPlace(ctx, o)
	refusal, refused := errors.AsType[*tunnel.Error](err)
	if errors.Is(err, netns.ErrUnavailable) || refused && refusal.Code == tunnel.NotInPlace {
		r.NotInPlace = err.Error()
		return nil
	}
	r.InPlace = &InPlace{Connections: b}
	for _, n := range o.Connections {
		if err == nil && n > 0 {
			o.Streams = n
			b, err = measureInPlace(ctx, o)
			r.InPlace.ByConnections = append(r.InPlace.ByConnections, b)
		}
	}
	return err
}
