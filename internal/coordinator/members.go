package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/door"
	"github.com/shufflefair/shufflefair/internal/replica"
	"github.com/shufflefair/shufflefair/internal/trust"
)

// The port on which members reach each other carries both Raft and forwarded calls, told apart in the TLS handshake.
// So Raft's own list of members is all that a follower needs to find the leader, also one that joined after it started.
const (
	protocolRaft = "shufflefair-raft"
	protocolHTTP = "h2"

	handshakeTimeout = 5 * time.Second
)

func (c *Coordinator) dialRaft(ctx context.Context, to replica.Member) (net.Conn, error) {
	return c.dialMember(ctx, to, protocolRaft)
}

func (c *Coordinator) dialMember(ctx context.Context, to replica.Member, protocol string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := c.options.Dial(ctx, "tcp", to.Address)
	if err != nil {
		return nil, err
	}
	security := c.node.Trust.CoordinatorTLS(to.Name)
	security.NextProtos = []string{protocol}
	conn := tls.Client(raw, security)
	if err := conn.HandshakeContext(ctx); err != nil {
		if errors.Is(err, trust.ErrImpostor) {
			c.front.door.Refuse("refused a peer that is not the member it should be", to.Address, err)
		}
		return nil, errors.Join(err, raw.Close())
	}
	return conn, nil
}

func (c *Coordinator) newMemberTransport() *http.Transport {
	t := &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return c.dialMember(ctx, replica.Member{Address: address}, protocolHTTP)
		},
		// Without a bound, each of the calls that were held through an election would dial the new leader for itself.
		MaxConnsPerHost:    4,
		DisableCompression: true,
		Protocols:          new(http.Protocols),
		HTTP2:              &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 2 * time.Second},
	}
	t.Protocols.SetHTTP2(true)
	return t
}

// splitMemberPort returns listeners whose connections have proved to come from coordinators.
func (c *Coordinator) splitMemberPort(port net.Listener) (forRaft, forFront net.Listener) {
	lanes := map[string]*lane{protocolRaft: newLane(port), protocolHTTP: newLane(port)}
	security := c.node.Trust.ServerTLS(trust.Coordinator)
	security.NextProtos = []string{protocolRaft, protocolHTTP}
	entrance := door.New(c.log)
	admit := func(raw net.Conn, pass *door.Pass) {
		ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
		defer cancel()
		conn := tls.Server(raw, security)
		err := conn.HandshakeContext(ctx)
		pass.Leave()
		if err != nil && c.ctx.Err() == nil {
			c.front.door.Refuse("refused a connection on the members' port", raw.RemoteAddr().String(), err)
		}
		if l := lanes[conn.ConnectionState().NegotiatedProtocol]; err != nil || l == nil || !l.offer(ctx, conn) {
			_ = raw.Close()
		}
	}
	context.AfterFunc(c.ctx, func() { _ = port.Close() })
	c.running.Go(func() {
		for c.ctx.Err() == nil {
			raw, err := port.Accept()
			if err != nil {
				clock.Pause(c.ctx, retryPause) // files may have run out
				continue
			}
			pass := entrance.Enter(raw)
			c.running.Go(func() { admit(raw, pass) })
		}
		_ = port.Close() // returns only once the address is free
	})
	return lanes[protocolRaft], lanes[protocolHTTP]
}

// A lane is a listener for one protocol's share of a port.
type lane struct {
	address net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func newLane(port net.Listener) *lane {
	return &lane{address: port.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *lane) offer(ctx context.Context, conn net.Conn) bool {
	select {
	case l.conns <- conn:
		return true
	case <-l.closed:
	case <-ctx.Done():
	}
	return false
}

func (l *lane) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *lane) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *lane) Addr() net.Addr { return l.address }
