package linkbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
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

const serverPort = 7337

var serverPorts = config.Ports{{First: serverPort, Last: serverPort}}

// A rig is how an unmodified TCP program on the second host reaches a server on the first.
type rig struct {
	server net.Listener
	// dialFor returns a function that connects for a new coflow of a tenant.
	dialFor func(ctx context.Context, tenant string) (dialer, error)
	agents  []int          // These are the sender's and the receiver's process IDs, if there are agents.
	network *netns.Network // It is nil on loopback.
}

type dialer func() (net.Conn, error)

// capSendBuffers bounds those of the server's later connections. Only in a namespace of its own can they still grow as needed.
func (r rig) capSendBuffers(most coflow.Bytes) error {
	if r.network != nil {
		return r.network.CapSendBuffers(0, most)
	}
	socket, err := r.server.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	closed := socket.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, int(most/2)) // The kernel doubles it.
	})
	return errors.Join(closed, err)
}

// A rigger sets a rig up for the length of a call of use.
type rigger func(ctx context.Context, o Options, use func(rig) error) error

// pairOptions describe two hosts, in a cluster that lists more. Those have closed ports, and nobody dials them.
func pairOptions(o Options) cluster.Options {
	return cluster.Options{Hosts: 2, Capacity: coflow.Rate(o.Capacity), Tenants: jobTenants, WarmLinks: -1, Prioritize: o.Prioritize, Edit: func(c *config.Cluster) {
		c.TunnelPorts = serverPorts
		for h := len(c.Hosts); h < o.Listed; h++ {
			address := fmt.Sprintf("127.0.%d.%d:1", 1+h/250, 1+h%250)
			c.Hosts = append(c.Hosts, config.Host{Name: cluster.HostName(h), Number: coflow.Host(h), Address: address, Capacity: o.Capacity})
		}
	}}
}

func serverAddress(c *cluster.Cluster) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddrPort(c.Config.Hosts[0].Address).Addr(), serverPort)
}

// connectorsRegistration lets any host open connections with no leader.
func connectorsRegistration(driver int) client.Registration {
	return client.Registration{Entrances: []string{cluster.HostName(driver)}, AnyEntrance: true}
}

func newTicket(ctx context.Context, c *cluster.Cluster, tenant string) (string, error) {
	cf, err := c.Client(tenant, 1).Register(ctx, connectorsRegistration(1))
	return cf.Ticket, err
}

func withTunnels(ctx context.Context, o Options, use func(rig) error) error {
	return withCluster(ctx, pairOptions(o), func(c *cluster.Cluster) error {
		caller, err := c.Caller(1)
		if err != nil {
			return err
		}
		server, err := netns.ListenTCP(serverAddress(c).String())
		if err != nil {
			return err
		}
		defer server.Close()
		dialFor := func(ctx context.Context, tenant string) (dialer, error) {
			ticket, err := newTicket(ctx, c, tenant)
			if err != nil {
				return nil, err
			}
			entrance, err := caller.Open(ctx, tunnel.Request{Ticket: ticket, Host: cluster.HostName(0), Port: serverPort})
			return func() (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", entrance.Address) }, err
		}
		return use(rig{server: server, dialFor: dialFor, agents: []int{c.AgentPID(0), c.AgentPID(1)}})
	})
}

func withInPlace(ctx context.Context, o Options, use func(rig) error) error {
	return withNamespaces(ctx, pairOptions(o), o.Congestion, func(c *cluster.Cluster, network *netns.Network) error {
		server, err := listenOn(network, 0)
		if err != nil {
			return err
		}
		defer server.Close()
		dialFor := func(ctx context.Context, tenant string) (dialer, error) {
			ticket, err := newTicket(ctx, c, tenant)
			return func() (net.Conn, error) {
				conn, err := network.Dial(ctx, 1, server.Addr().String())
				if err != nil {
					return nil, err
				}
				if err = claim(ctx, c, 1, ticket, conn); err != nil {
					conn.Close()
				}
				return conn, err
			}, err
		}
		return use(rig{server, dialFor, []int{c.AgentPID(0), c.AgentPID(1)}, network})
	})
}

// withPlainTCP has the links of withInPlace, with no agents and no cap.
func withPlainTCP(_ context.Context, o Options, use func(rig) error) error {
	network, err := netns.New(netns.Config{Hosts: 2, Congestion: o.Congestion})
	if err != nil {
		return err
	}
	defer network.Close()
	server, err := listenOn(network, 0)
	if err != nil {
		return err
	}
	defer server.Close()
	dialFor := func(ctx context.Context, _ string) (dialer, error) {
		return func() (net.Conn, error) { return network.Dial(ctx, 1, server.Addr().String()) }, nil
	}
	return use(rig{server: server, dialFor: dialFor, network: network})
}

// listenOn starts a host's server.
func listenOn(network *netns.Network, host int) (server net.Listener, err error) {
	err = network.On(host, func() (err error) {
		server, err = netns.ListenTCP(netip.AddrPortFrom(network.Addr(host), serverPort).String())
		return err
	})
	return server, err
}

// withNamespaces gives each host a network namespace, since the kernel's programs attach to a host's own interface.
func withNamespaces(ctx context.Context, o cluster.Options, congestion string, use func(*cluster.Cluster, *netns.Network) error) error {
	network, err := netns.New(netns.Config{Hosts: o.Hosts, Congestion: congestion})
	if err != nil {
		return err
	}
	defer network.Close()
	o.Network = network
	if err := o.ScheduleInPlace(serverPorts); err != nil {
		return err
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
