package control

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// A handshake costs about half a millisecond. So many in a second keep a crowd of agents from starving Raft's heartbeats.
	handshakesPerThread = 500

	memberKeepAlive = 5 * time.Second
	memberTimeout   = 15 * time.Second
)

var errNoFiles = errors.New("this coordinator has no open files left for agents: raise its limit")

func (s *Server) accept(listener net.Listener) {
	listener = s.pace.Listener(listener)
	defer listener.Close()
	defer context.AfterFunc(s.ctx, func() { _ = listener.Close() })()
	room := roomForAgents()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && s.ctx.Err() != nil {
			return
		} else if err != nil {
			s.config.Log.Error("cannot accept agents; if files have run out, raise the limit on open files", "error", err)
			clock.Pause(s.ctx, time.Second)
			continue
		}
		if s.connections.Load() >= room {
			s.refuse(conn.RemoteAddr(), errNoFiles)
			_ = conn.Close()
			continue
		}
		leave := s.limiter.Admit(conn).Release
		s.running.Go(func() { s.admit(conn, leave) })
	}
}

// roomForAgents leaves an eighth of the process's files to the log, the other members and the clients.
func roomForAgents() int32 {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	return int32(min(files.Cur, math.MaxInt32) / 8 * 7)
}

func (s *Server) admit(conn net.Conn, releaseSlot func()) {
	defer conn.Close() // An agent that is admitted has its own descriptor.
	defer context.AfterFunc(s.ctx, func() { _ = conn.Close() })()
	defer releaseSlot()
	a, err := s.identify(conn)
	if err == nil {
		err = s.tellIfRevoked(a)
	}
	if err == nil {
		err = s.shardOf(a.host).adopt(a)
	}
	if err != nil {
		s.refuse(conn.RemoteAddr(), err)
	}
}

func (s *Server) identify(conn net.Conn) (a *agentConn, err error) {
	detectBrokenPath(conn, memberKeepAlive, memberTimeout)
	a = &agentConn{socket: socket{Conn: conn}}
	a.conn = tls.Server(&a.socket, s.config.TLS)
	a.frames = wire.NewFrameReader(a.conn, maxBody)
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := a.conn.Handshake(); err != nil {
		return nil, err
	}
	state := a.conn.ConnectionState()
	certified, _ := trust.Peer(state) // Identify reports a bad certificate.
	a.name = certified.Name
	a.host, err = s.config.Identify(state)
	return a, err
}

func (s *Server) refuse(from net.Addr, err error) {
	if s.ctx.Err() == nil {
		s.limiter.Refuse("refused a connection on the agents' port", from.String(), err)
	}
}
