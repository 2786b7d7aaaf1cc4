package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The port on which members reach each other carries Raft, forwarded calls and relays, told apart in the TLS handshake.
// So Raft's own list of members is all that a follower needs to find the leader, also one that joined after it started.
const (
	protocolRaft  = "shufflefair-raft"
	protocolRelay = "shufflefair-relay"
	protocolHTTP  = "h2"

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
	conn := tls.Client(sock.Direct(raw), security)
	if err := conn.HandshakeContext(ctx); err != nil {
		if errors.Is(err, trust.ErrImpostor) {
			c.api.limiter.Refuse("refused a peer that is not the member it should be", to.Address, err)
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
func (c *Coordinator) splitMemberPort(port net.Listener) (forRaft, forAPI, forRelays net.Listener) {
	security := c.node.Trust.ServerTLS(trust.Coordinator)
	security.NextProtos = []string{protocolRaft, protocolHTTP, protocolRelay}
	listeners := map[string]*protocolListener{}
	for _, protocol := range security.NextProtos {
		listeners[protocol] = newProtocolListener(port)
	}
	limiter := connlimit.New(c.log)
	handshakes := connlimit.NewHandshakes(handshakesPerThread)
	security, port = handshakes.Pace(security, nil), handshakes.Listener(port)
	admit := func(raw net.Conn, slot *connlimit.Slot) {
		ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
		defer cancel()
		conn := tls.Server(sock.Direct(raw), security)
		err := conn.HandshakeContext(ctx)
		slot.Release()
		if err != nil && c.ctx.Err() == nil {
			c.api.limiter.Refuse("refused a connection on the members' port", raw.RemoteAddr().String(), err)
		}
		if l := listeners[conn.ConnectionState().NegotiatedProtocol]; err != nil || l == nil || !l.offer(ctx, conn) {
			_ = raw.Close()
		}
	}
	context.AfterFunc(c.ctx, func() { _ = port.Close() })
	c.running.Go(func() {
		for c.ctx.Err() == nil {
			raw, err := port.Accept()
			if err != nil {
				clock.Pause(c.ctx, retryPause) // The process may have run out of files.
				continue
			}
			slot := limiter.Admit(raw)
			c.running.Go(func() { admit(raw, slot) })
		}
		_ = port.Close() // Close returns only once the address is free.
	})
	return listeners[protocolRaft], listeners[protocolHTTP], listeners[protocolRelay]
}

// A protocolListener accepts the connections of one protocol on a port that carries several.
type protocolListener struct {
	address net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func newProtocolListener(port net.Listener) *protocolListener {
	return &protocolListener{address: port.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *protocolListener) offer(ctx context.Context, conn net.Conn) bool {
	select {
	case l.conns <- conn:
		return true
	case <-l.closed:
	case <-ctx.Done():
	}
	return false
}

func (l *protocolListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *protocolListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *protocolListener) Addr() net.Addr { return l.address }
