package control

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
)

// A pipePort is a listener whose connections wait in order, as in a kernel's backlog.
type pipePort struct {
	net.Listener // unused
	backlog      chan net.Conn
	closed       chan struct{}
}

func (p pipePort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.backlog:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p pipePort) Close() error {
	close(p.closed)
	return nil
}

type pipeFrom struct {
	net.Conn
	machine byte
}

func (c pipeFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IP{10, 0, 0, c.machine}} }

// X92. With the test's clock, the stranger's hellos take over a second.
func TestAnAgentOvertakesTheHellosOfAnotherAddress(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	near, far := net.Pipe()
	defer far.Close()
	go func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	hello := make([]byte, 16<<10)
	size, _ := far.Read(hello)

	synctest.Test(t, func(t *testing.T) {
		s := NewServer(ServerConfig{TLS: trusttest.New(t).Coordinator("c").ServerTLS(trust.Agent)})
		ctx, stop := context.WithCancel(t.Context())
		s.ctx = ctx
		defer time.Sleep(time.Minute) // The waiting hellos end with their turns.
		defer stop()
		port := pipePort{backlog: make(chan net.Conn, 1000), closed: make(chan struct{})}
		go s.accept(port)
		dial := func(machine byte) net.Conn {
			near, far := net.Pipe()
			t.Cleanup(func() { near.Close() })
			port.backlog <- pipeFrom{far, machine}
			go func() { _, _ = near.Write(hello[:size]) }()
			return near
		}
		for range 600 {
			dial(1)
		}
		synctest.Wait()
		began := time.Now()
		if _, err := dial(2).Read(make([]byte, 1)); err != nil || time.Since(began) > 300*time.Millisecond {
			t.Errorf("the agent's hello has waited for %v: %v", time.Since(began), err)
		}
	})
}
