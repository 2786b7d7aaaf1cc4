package httpapi

// While an agent is down, any user can listen on its port, and a caller that does not look who listens sends that user its
// token. Two things prevent that. The API is also served on a Unix socket in the agent's directory, where no other user can
// put one. And systemd can hold the port, and hand it to each agent in turn.
// See journal/decisions/knowing-the-agent.md.

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// heldPort returns the listener that systemd has passed to this process, or nil.
func heldPort() (*net.TCPListener, error) {
	const firstPassed = 3 // the file descriptor
	if os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) {
		return nil, nil
	}
	count := os.Getenv("LISTEN_FDS")
	if count != "1" {
		return nil, fmt.Errorf("systemd has passed %q sockets: give the socket unit one ListenStream", count)
	}
	file := os.NewFile(firstPassed, "the held port")
	defer file.Close()
	listener, _ := net.FileListener(file)
	port, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return nil, fmt.Errorf("systemd has passed a socket that is no TCP listener: set the socket unit's ListenStream to %s", tunnel.DefaultAPI)
	}
	return port, nil
}

// turnAway hangs up on the callers of a held port at which the API is not served. They would otherwise wait for ever.
func (s *Server) turnAway(port *net.TCPListener) {
	s.log.Info("systemd holds a port at which tunnel_ports and listen_tunnel_api ask for no API", "address", port.Addr())
	s.agent.Serve(port, func(conn net.Conn) { conn.Close() })
}

// A socketAddr is the address of the API's Unix socket, with what the kernel says of one caller.
type socketAddr struct {
	net.Addr
	user    int  // -1 if it is unknown
	foreign bool // The caller is in another network namespace.
}

type socketConn struct {
	*net.UnixConn
	local socketAddr
}

func (c socketConn) LocalAddr() net.Addr { return c.local }

type socketListener struct {
	net.Listener
	namespace uint64
}

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	caller := conn.(*net.UnixConn) // The kernel has made it in its caller's namespace.
	return socketConn{caller, socketAddr{l.Addr(), sock.PeerUser(caller), sock.NamespaceOf(caller) != l.namespace}}, nil
}

// listenOnSocket does not stop the agent if its disk is full, since the port still serves the clients and connectors.
func (s *Server) listenOnSocket() {
	listener, err := s.agent.ListenLocal(tunnel.APISocket(s.node.Paths.Socket))
	if err != nil {
		s.log.Warn("cannot serve the API on a Unix socket, so only its port answers", "error", err)
		return
	}
	s.running.Go(func() { s.http.Serve(socketListener{listener, sock.NamespaceOf(listener.(syscall.Conn))}) })
}

// socketCallerOf reports whether a call came by the Unix socket, and from whom.
func socketCallerOf(ctx context.Context) (caller socketAddr, bySocket bool) {
	caller, bySocket = ctx.Value(http.LocalAddrContextKey).(socketAddr)
	return caller, bySocket
}

// forThisNetwork refuses a container that has mounted the agent's directory. It must not claim the host's connections, or
// open ports there, as whichever user it runs.
func forThisNetwork(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller, _ := socketCallerOf(r.Context()); caller.foreign {
			refuse(w, &tunnel.Error{Code: tunnel.BadRequest, Message: "this socket serves only the host's network: in a pod, call " + tunnel.DefaultAPI})
			return
		}
		next.ServeHTTP(w, r)
	})
}
