// Package handshake takes a connection between two agents from its dial to its first frame. It keeps no state.
//
// A link opens with mutual TLS and the greetings of greeting.go. If neither end wants payload encrypted, both then leave
// TLS and use the bare socket. The dialer ends the handshake with a Header. The acceptor sends no frame before it has
// that header, so no frame can end up in the buffer of a TLS session that is being left.
package handshake

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

const (
	// redialAfter is the first gap between hedged dials, and the gap then doubles. The kernel would repeat a lost SYN only
	// after a second, which is all that a coflow may stall.
	redialAfter    = 50 * time.Millisecond
	connectTimeout = 1200 * time.Millisecond
	// Timeout bounds each step that follows the dial: TLS, the greetings and the header. A handshake that is slow but
	// advances is not given up, since it would only begin again.
	Timeout = 10 * time.Second
)

// A Header says which link a connection belongs to.
type Header struct {
	Link   uint64
	Stripe uint8 // counted from 1, or 0 for the link itself
}

// A Conn is a connection on which both ends have greeted, and the dialer has yet to send its Header.
type Conn struct {
	Socket      sock.Socket
	Peer        trust.Identity
	Incarnation uint64      // the peer's
	Life        coflow.Life // the peer's
	Resumed     bool
	Protocol    compat.Protocol

	secure  *tls.Conn // over Socket
	encrypt bool
}

func (m *Conn) Close() error { return m.Socket.Close() }

// Greet takes a new connection through TLS and the greetings, or closes it.
func Greet(ctx context.Context, secure *tls.Conn, side coflow.Side, local Local) (_ *Conn, err error) {
	priority.WantSpareThread()
	plain := secure.NetConn()
	defer context.AfterFunc(ctx, func() { plain.Close() })()
	defer func() {
		if err != nil {
			plain.Close()
		}
	}()
	socket, ok := plain.(sock.Socket)
	if !ok {
		return nil, fmt.Errorf("a link cannot run over a %T", plain)
	}
	if err := errors.Join(tuneSocket(socket, side), beginStep(socket)); err != nil {
		return nil, err
	}
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	state := secure.ConnectionState()
	m := &Conn{secure: secure, Socket: socket, Resumed: state.DidResume}
	m.Peer, err = trust.Peer(state)
	if err := errors.Join(err, beginStep(socket)); err != nil {
		return nil, err
	}
	return m, m.greet(local, side)
}

func beginStep(socket sock.Socket) error { return socket.SetDeadline(time.Now().Add(Timeout)) }

// ExchangeHeader writes the header if this end is the dialer, and otherwise reads it. That ends the handshake.
func (m *Conn) ExchangeHeader(ctx context.Context, side coflow.Side, header *Header) (conn *sock.Conn, err error) {
	defer context.AfterFunc(ctx, func() { m.Close() })()
	var carrier io.ReadWriter = m.Socket
	var through io.ReadWriter
	if m.encrypt {
		carrier = m.secure
		through = m.secure
	}
	err = beginStep(m.Socket)
	if side == coflow.Egress {
		err = errors.Join(err, binary.Write(carrier, binary.LittleEndian, header), SetKeepAlive(m.Socket, IdleKeepAlive(side)))
	} else {
		err = errors.Join(err, binary.Read(carrier, binary.LittleEndian, header))
	}
	err = errors.Join(err, m.Socket.SetDeadline(time.Time{}))
	if err == nil {
		conn, err = sock.New(m.Socket, through)
	}
	if err != nil {
		m.Close()
	}
	return conn, err
}

// HungUp reports whether a dialer simply left, as it does after exchangeDirectories or when another attempt has won.
func HungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
