package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// A Transport is how a coflow's bytes reach the agents.
type Transport string

// The transports.
const (
	Streams Transport = "streams"  // The job uses the client's own streams.
	Tunnels Transport = "tunnels"  // The job's TCP connections pass through both agents.
	InPlace Transport = "in-place" // The job's TCP connections are direct, and claimed.
)

// ParseTransports checks a user's list.
func ParseTransports(names []string) ([]Transport, error) {
	var transports []Transport
	for _, name := range names {
		if !slices.Contains([]Transport{Streams, Tunnels, InPlace}, Transport(name)) {
			return nil, fmt.Errorf("there is no transport %q: choose from %s, %s and %s", name, Streams, Tunnels, InPlace)
		}
		transports = append(transports, Transport(name))
	}
	return transports, nil
}

// Connections let one host's player carry coflows over TCP connections, as an unmodified program would. Every host runs
// one server, and a connection starts with a header that names its flow.
type Connections struct {
	// Transports take the workload's coflows in turn. A coflow that is too wide, or has a retry, uses streams.
	Transports []Transport
	Scheduled  *Scheduled
	Servers    []netip.AddrPort       // These are by host.
	TunnelAPI  func() (string, error) // It returns the address of this host's agent.

	mu      sync.Mutex
	arrived map[flowHeader]chan *net.TCPConn // It has at most one entry for each flow of the workload.
}

type flowHeader struct{ Coflow, Flow uint64 }

func headerOf(key coflow.FlowKey) flowHeader { return flowHeader{uint64(key.Coflow), uint64(key.Flow)} }

// Serve makes the player use the connections, and accepts those of other hosts until ctx ends. Call it before Play.
func (c *Connections) Serve(ctx context.Context, p *Player, listen netip.AddrPort) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(listen))
	if err != nil {
		return fmt.Errorf("listening for the other hosts' connections: %w", err)
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	c.arrived = map[flowHeader]chan *net.TCPConn{}
	p.connections = c
	go func() {
		for {
			conn, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			go c.readHeader(conn)
		}
	}()
	return nil
}

func (c *Connections) readHeader(conn *net.TCPConn) {
	var header flowHeader
	if err := binary.Read(conn, binary.BigEndian, &header); err != nil {
		conn.Close()
		return
	}
	select {
	case c.arrival(header) <- conn:
	default:
		conn.Close()
	}
}

// arrival returns the channel on which a flow's connection meets its reader, whichever comes first.
func (c *Connections) arrival(header flowHeader) chan *net.TCPConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.arrived[header] == nil {
		c.arrived[header] = make(chan *net.TCPConn, 1)
	}
	return c.arrived[header]
}

// routeFor returns the route of the workload's coflow with this index, or nil if that uses streams.
func (c *Connections) routeFor(index int) Route {
	if c == nil {
		return nil
	}
	flows := c.Scheduled.Workload.Coflows[index].Flows
	retried := slices.ContainsFunc(flows, func(f workload.Flow) bool { return f.RetryAt > 0 })
	transport := c.Transports[index%len(c.Transports)]
	if transport == Streams || retried || len(flows) > maxTunnels {
		return nil
	}
	return connectionRoute{c, transport}
}

type connectionRoute struct {
	*Connections
	transport Transport
}

// Send returns once the agent knows of the connection.
func (r connectionRoute) Send(ctx context.Context, s Stream) (Sender, error) {
	api, err := r.TunnelAPI()
	if err != nil {
		return nil, err
	}
	var sender connSender
	if r.transport == Tunnels {
		sender, err = dialTunnel(ctx, api, s.Ticket, r.Scheduled.Names[s.Dst], r.Servers[s.Dst].Port())
	} else {
		sender, err = dialInPlace(ctx, api, s.Ticket, r.Servers[s.Dst])
	}
	if err != nil {
		return nil, err
	}
	header, _ := binary.Append(nil, binary.BigEndian, headerOf(s.Key)) // Its size is fixed.
	return &headedSender{sender, header}, nil
}

// A headedSender writes its header together with the first payload. The scheduler would rightly take a header that came
// alone for progress, and the audit would not.
type headedSender struct {
	connSender
	header []byte
}

func (h *headedSender) Write(payload []byte) (int, error) {
	header := h.header
	h.header = nil
	n, err := (&net.Buffers{header, payload}).WriteTo(h.TCPConn)
	return max(0, int(n)-len(header)), err
}

func (r connectionRoute) Receive(ctx context.Context, s Stream, to io.Writer) error {
	select {
	case conn := <-r.arrival(headerOf(s.Key)):
		return receiveAll(ctx, conn, to)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func dialInPlace(ctx context.Context, api, ticket string, server netip.AddrPort) (connSender, error) {
	conn, err := new(net.Dialer).DialTCP(ctx, "tcp", netip.AddrPort{}, server)
	if err != nil {
		return connSender{}, err
	}
	sender := connSender{conn}
	context.AfterFunc(ctx, sender.reset)
	claim := tunnel.Claim{Ticket: ticket, Local: conn.LocalAddr().(*net.TCPAddr).AddrPort(), Remote: server}
	if err := (tunnel.Caller{API: api}).Claim(ctx, claim); err != nil {
		sender.reset()
		return connSender{}, err
	}
	return sender, nil
}
