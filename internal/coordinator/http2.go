package coordinator

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
)

// Go's HTTP/2 server starts a goroutine for each request before any bound sees it, and Raft's heartbeats wait behind those.
// So each frame from a client takes one of its caller's turns, as in package rpc. That needs a layer between TLS and HTTP/2,
// and so a second server, which is given the connections in the clear.
// See journal/bugs/security/calls-over-http2-depose-a-leader.md.

const (
	http2Preface     = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	http2FrameHeader = 9
	maxHTTP2Frame    = 16 << 10
)

// newHTTP2Server returns that server, and the function with which the first one hands a connection to its listener.
func (a *apiServer) newHTTP2Server(listener *protocolListener) (*http.Server, func(*http.Server, *tls.Conn, http.Handler)) {
	s := a.newServer()
	s.Protocols = new(http.Protocols)
	s.Protocols.SetUnencryptedHTTP2(true)
	// These limits bound what a client's connection holds before any handler sees it. Members get no such limits,
	// because their few connections carry many clients' calls.
	s.HTTP2.MaxReadFrameSize = maxHTTP2Frame
	s.HTTP2.MaxReceiveBufferPerConnection = 128 << 10
	s.ConnContext = func(_ context.Context, conn net.Conn) context.Context { return conn.(*turnTaker).ctx }
	// The server's own timer for idle connections is started again when a connection closes with requests open, and would then
	// hold all of that connection's memory.
	idleFor := s.IdleTimeout
	s.IdleTimeout = -1
	s.ConnState = func(conn net.Conn, state http.ConnState) {
		if idle := conn.(*turnTaker).idle; state == http.StateIdle {
			idle.Reset(idleFor)
		} else {
			idle.Stop()
		}
	}
	return s, func(_ *http.Server, conn *tls.Conn, h http.Handler) {
		ctx := connContext(h)
		slot := ctx.Value(slotKey{}).(*connlimit.Slot)
		c := &turnTaker{Conn: conn, ctx: ctx, frames: bufio.NewReaderSize(conn, http2FrameHeader+maxHTTP2Frame), left: len(http2Preface)}
		c.closed = make(chan struct{})
		c.idle = time.AfterFunc(idleFor, func() { _ = c.Close() })
		defer c.idle.Stop()
		c.turns = func() rpc.Turns { return a.turnsOf(slot.Caller()) }
		if listener.offer(ctx, c) {
			<-c.closed
		}
	}
}

// connContext returns what ConnContext has made for a connection that TLSNextProto is given.
func connContext(h http.Handler) context.Context {
	return h.(interface{ BaseContext() context.Context }).BaseContext()
}

// A turnTaker lets its reader have an HTTP/2 frame only once that is whole and has a turn. The turn lasts until the reader
// comes back for the next frame, and so never covers a wait for the client.
type turnTaker struct {
	net.Conn
	ctx    context.Context
	turns  func() rpc.Turns
	frames *bufio.Reader
	idle   *time.Timer // closes the connection
	left   int         // bytes of the present frame

	mu      sync.Mutex
	endTurn func() // or nil
	closing sync.Once
	closed  chan struct{}
}

func (c *turnTaker) Read(p []byte) (int, error) {
	if c.left == 0 {
		if err := c.awaitFrame(); err != nil {
			return 0, err
		}
	}
	n, err := c.frames.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

func (c *turnTaker) awaitFrame() error {
	c.holdTurn(nil)
	header, err := c.frames.Peek(http2FrameHeader)
	if err != nil {
		return err
	}
	size := int(header[0])<<16 | int(header[1])<<8 | int(header[2])
	if size > maxHTTP2Frame { // The server refuses it by its header.
		size = 0
	}
	if _, err := c.frames.Peek(http2FrameHeader + size); err != nil {
		return err
	}
	c.holdTurn(c.turns().Take())
	c.left = http2FrameHeader + size
	return nil
}

// holdTurn ends the present turn, and keeps the next one unless the connection has closed.
func (c *turnTaker) holdTurn(end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.endTurn != nil {
		c.endTurn()
	}
	c.endTurn = end
	select {
	case <-c.closed:
		c.endTurn = nil
		if end != nil {
			end()
		}
	default:
	}
}

func (c *turnTaker) Close() error {
	c.closing.Do(func() { close(c.closed) })
	c.holdTurn(nil)
	return c.Conn.Close()
}
