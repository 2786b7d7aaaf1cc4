// Package httpapi is the HTTP API that an agent serves on its loopback interface, and on a Unix socket. Programs in any
// language open tunnels, pools and claims through it, and have their calls passed on to the coordinators. Package tunnel
// has a client in Go.
package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/homes"
	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// readTimeout is how long a request may take to arrive.
const readTimeout = 10 * time.Second

// A Server is an agent's API, and the tunnels behind it.
type Server struct {
	Tunnels *tunnel.Service

	agent        *agent.Agent
	node         *config.Node[config.Host]
	log          *slog.Logger
	address      *net.TCPAddr
	http         http.Server
	home         *homes.Service
	coordinators atomic.Pointer[client.Client]
	calledAt     atomic.Int64 // when that was last used, or 0 if it has no connections

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	standing standingTickets
}

// A Port is the API's, from before its agent runs. Callers wait in its backlog, and are not refused, while the kernel loads its programs.
type Port struct {
	address  *net.TCPAddr
	listener *net.TCPListener // It is nil if the operator has asked for no API.
	unwanted *net.TCPListener // systemd may hold another.
}

// OpenPort takes the port over from systemd, or else opens it.
func OpenPort(n *config.Node[config.Host]) (*Port, error) {
	address, err := chooseAddress(n)
	if err != nil {
		return nil, err
	}
	held, err := heldPort()
	if err != nil {
		return nil, err
	}
	p := &Port{address: address, unwanted: held}
	switch {
	case len(n.TunnelPorts) == 0 && n.Self.TunnelAPI == "":
	case held != nil && held.Addr().String() == address.String():
		p.listener, p.unwanted = held, nil
	default:
		p.listener, err = net.ListenTCP("tcp", address)
		if err != nil {
			return nil, fmt.Errorf("tunnel API: %w", err)
		}
	}
	return p, nil
}

// Close is for a port that Start never got. It does no harm after the Server's own.
func (p *Port) Close() {
	if p.listener != nil {
		p.listener.Close()
	}
}

// Start opens the port and starts it.
func Start(a *agent.Agent, inPlace *inplace.Service, n *config.Node[config.Host], log *slog.Logger) (*Server, error) {
	p, err := OpenPort(n)
	if err != nil {
		return nil, err
	}
	return p.Start(a, inPlace, n, log)
}

// Start serves the home, tunnels and the API for a running agent. Where the operator has asked for neither of the last two,
// it refuses other hosts' tunnels.
func (p *Port) Start(a *agent.Agent, inPlace *inplace.Service, n *config.Node[config.Host], log *slog.Logger) (*Server, error) {
	s := &Server{Tunnels: tunnel.Start(a, inPlace, n, p.address.IP, log), agent: a, node: n, log: log, address: p.address, standing: standingTickets{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	if err := s.useCoordinators(n.APIAddresses()); err != nil {
		p.Close()
		s.Close()
		return nil, err
	}
	s.running.Go(func() { s.followCoordinators(a) })
	s.home = homes.Start(s.ctx, a, n.Trust, s.client, log)
	s.running.Go(s.home.Wait)
	if p.unwanted != nil {
		s.turnAway(p.unwanted)
	}
	if p.listener == nil {
		return s, nil
	}
	s.listen(p.listener)
	s.running.Go(func() { inPlace.ServePods(s.ctx, s.servePod) })
	return s, nil
}

// Close resets every connection. Call it before closing the agent.
func (s *Server) Close() error {
	if s.home != nil {
		s.home.Leave()
	}
	s.stop()
	s.http.Close()
	s.running.Wait()
	return s.Tunnels.Close()
}

func chooseAddress(n *config.Node[config.Host]) (*net.TCPAddr, error) {
	text := cmp.Or(n.Self.TunnelAPI, tunnel.DefaultAPI)
	if own := tunnel.OwnHost(n); n.Self.TunnelAPI == "" && machine.IsLoopback(own) {
		text = net.JoinHostPort(own, "0") // several agents share this machine
	}
	address, err := net.ResolveTCPAddr("tcp", text)
	if err != nil || !address.IP.IsLoopback() {
		return nil, fmt.Errorf("listen_tunnel_api is %q: set it to a loopback address, such as %s", text, tunnel.DefaultAPI)
	}
	return address, nil
}

func (s *Server) listen(listener *net.TCPListener) {
	s.running.Go(s.keepStandingCurrent)
	s.address = listener.Addr().(*net.TCPAddr)
	s.http = http.Server{
		Handler:        s.routes(),
		ReadTimeout:    readTimeout,
		IdleTimeout:    time.Minute,
		MaxHeaderBytes: tunnel.MaxRequest,
		ErrorLog:       slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
	}
	connlimit.GuardWith(&s.http, s.admitByUser) // any user of this host can connect, and must not use up the agent's files
	s.running.Go(func() { s.http.Serve(sock.DirectListener{TCPListener: listener}) })
	s.saveAddress()
	s.listenOnSocket()
}

// admitByUser keeps one user's flood from closing another's connections to the API. Unknown users count as one.
func (s *Server) admitByUser(conn net.Conn) *connlimit.Slot {
	if local, inPod := conn.LocalAddr().(podAddr); inPod {
		return s.Tunnels.Limiter().AdmitFrom(conn, local.pod)
	}
	if caller, bySocket := conn.LocalAddr().(socketAddr); bySocket {
		return s.Tunnels.Limiter().AdmitFrom(conn, uint32(caller.user))
	}
	user, err := tunnel.UserOf(conn.RemoteAddr().(*net.TCPAddr).AddrPort(), s.address.AddrPort())
	if err != nil {
		return s.Tunnels.Limiter().AdmitFrom(conn, nil)
	}
	return s.Tunnels.Limiter().AdmitFrom(conn, user)
}

// saveAddress does not stop the agent if the disk is full. The file of an earlier run is most often right.
func (s *Server) saveAddress() {
	path, text := tunnel.AddressFile(s.node.Paths.Socket), s.address.String()+"\n"
	if old, _ := os.ReadFile(path); string(old) == text {
		return
	}
	if err := durable.WriteFile(path, []byte(text), 0o644); err != nil {
		_ = os.Remove(path) // Programs must not take their tokens to a port that is no longer ours.
		s.log.Warn("cannot leave the tunnel API's address beside the socket, so programs must be told it", "address", s.address, "error", err)
	}
}
