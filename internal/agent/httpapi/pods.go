package httpapi

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The agent also serves its API on the loopback interface of each pod. So a program needs no other address there, no
// network can reach the API, and the listener says which pod is calling.

// listenPause is how long the agent waits if a pod's loopback is not up yet, or its port is taken.
const listenPause = 50 * time.Millisecond

// A podAddr is the address of the API in a pod.
type podAddr struct {
	*net.TCPAddr
	pod *inplace.Pod
}

type podConn struct {
	*sock.DirectConn
	local podAddr
}

func (c podConn) LocalAddr() net.Addr { return c.local }

type podListener struct {
	sock.DirectListener
	pod *inplace.Pod
}

func (l podListener) Accept() (net.Conn, error) {
	conn, err := l.DirectListener.Accept()
	if err != nil {
		return nil, err
	}
	return podConn{conn.(*sock.DirectConn), podAddr{conn.LocalAddr().(*net.TCPAddr), l.pod}}, nil
}

func (s *Server) servePod(ctx context.Context, pod *inplace.Pod) {
	const patience = 100
	address := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(tunnel.DefaultAPI))
	for try := 1; ; try++ {
		var listener *net.TCPListener
		err := pod.Enter(func() (err error) {
			listener, err = net.ListenTCP("tcp", address)
			return err
		})
		if err == nil {
			defer context.AfterFunc(ctx, func() { listener.Close() })()
			s.http.Serve(podListener{sock.DirectListener{TCPListener: listener}, pod})
			return
		}
		if try == patience {
			s.log.Warn("cannot serve the API in a pod, so its programs can claim nothing", "pod", pod.Path, "error", err)
		}
		if !clock.Pause(ctx, listenPause*time.Duration(1+min(try/patience, 20))) {
			return
		}
	}
}

// podOf returns the pod from which a call comes, or nil for the host.
func podOf(ctx context.Context) *inplace.Pod {
	local, _ := ctx.Value(http.LocalAddrContextKey).(podAddr)
	return local.pod
}

// claimantOf finds out who makes a call.
func (s *Server) claimantOf(r *http.Request) (who tunnel.Claimant, err error) {
	if caller, bySocket := socketCallerOf(r.Context()); bySocket {
		if caller.user < 0 {
			return who, errors.New("this system does not tell which user calls: open the tunnel to any user")
		}
		return tunnel.Claimant{User: uint32(caller.user)}, nil
	}
	who.Pod = podOf(r.Context())
	if who.Pod == nil {
		caller, _ := netip.ParseAddrPort(r.RemoteAddr)
		who.User, err = tunnel.UserOf(caller, s.address.AddrPort())
	}
	return who, err
}

func tcpOf(conn net.Conn) *net.TCPConn {
	if inPod, is := conn.(podConn); is {
		return inPod.TCPConn
	}
	return conn.(*sock.DirectConn).TCPConn
}
