package handshake

import (
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

const (
	// UserTimeout is how long a link's bytes may go unacknowledged before the kernel gives the link up.
	UserTimeout = 1500 * time.Millisecond
	// TCP keep-alives are rare on idle links, because a host has thousands of those. The dialer's come first, since it is
	// the end that can dial again.
	DialerKeepAlive   = 15 * time.Second
	acceptorKeepAlive = 25 * time.Second
	// WaitingKeepAlive applies while a dialer shakes hands or its flows wait in silence, since the acceptor may have given the link up.
	WaitingKeepAlive = time.Second
)

// tuneSocket has the kernel detect a dead link.
func tuneSocket(socket sock.Socket, side coflow.Side) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	silence := WaitingKeepAlive // ExchangeHeader ends that.
	if side == coflow.Ingress {
		silence = IdleKeepAlive(side)
	}
	return errors.Join(SetKeepAlive(socket, silence), sock.TuneLink(raw, UserTimeout))
}

// IdleKeepAlive has jitter, because links that were opened together must not send their keep-alives together.
func IdleKeepAlive(side coflow.Side) time.Duration {
	idle := [...]time.Duration{coflow.Egress: DialerKeepAlive, coflow.Ingress: acceptorKeepAlive}[side]
	return idle + rand.N(idle/3)
}

// SetKeepAlive has the kernel send keep-alives once a connection has been silent for so long.
func SetKeepAlive(socket sock.Socket, silence time.Duration) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	return tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: silence, Interval: time.Second, Count: 3})
}
