package uplink

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// A handshake costs about half a millisecond. Spacing them keeps a crowd from starving Raft's heartbeats.
	handshakeGap   = 2 * time.Millisecond // divided by the cores, up to handshakeCores
	handshakeCores = 8
	handshakeBurst = 20 * time.Millisecond

	memberProbe    = 5 * time.Second
	memberPatience = 15 * time.Second
)

func (s *Server) accept(listener net.Listener) {
	defer listener.Close()
	defer context.AfterFunc(s.ctx, func() { _ = listener.Close() })()
	gap := handshakeGap / time.Duration(min(runtime.GOMAXPROCS(0), handshakeCores))
	var booked time.Time // handshakes have used up their time until then
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && s.ctx.Err() != nil {
			return
		} else if err != nil {
			s.config.Log.Error("cannot accept agents; if files have run out, raise the limit on open files", "error", err)
			clock.Pause(s.ctx, time.Second)
			continue
		}
		leave := s.door.Enter(conn).Leave
		s.running.Go(func() { s.admit(conn, leave) })
		if now := time.Now(); booked.Before(now) {
			booked = now
		}
		booked = booked.Add(gap)
		if ahead := time.Until(booked); ahead > handshakeBurst {
			clock.Pause(s.ctx, ahead-handshakeBurst/2)
		}
	}
}

func (s *Server) admit(conn net.Conn, leaveDoor func()) {
	defer conn.Close() // an agent that is admitted has its own descriptor
	defer context.AfterFunc(s.ctx, func() { _ = conn.Close() })()
	defer leaveDoor()
	a, err := s.identify(conn)
	if err == nil {
		err = s.shardOf(a.host).adopt(a)
	}
	if err != nil {
		s.refuse(conn.RemoteAddr(), err)
	}
}

func (s *Server) identify(conn net.Conn) (a *agent, err error) {
	watchPath(conn, memberProbe, memberPatience)
	a = &agent{socket: socket{Conn: conn}}
	a.conn = tls.Server(&a.socket, s.config.TLS)
	a.frames = wire.NewFrameReader(a.conn, maxBody)
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := a.conn.Handshake(); err != nil {
		return nil, err
	}
	a.host, err = s.config.Identify(a.conn.ConnectionState())
	return a, err
}

func (s *Server) refuse(from net.Addr, err error) {
	if s.ctx.Err() == nil {
		s.door.Refuse("refused a connection on the agents' port", from.String(), err)
	}
}
