package connlimit

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A pacedPort answers 500 hellos a second. Its connections have theirs ready, unless they are told to wait.
type pacedPort struct {
	net.Listener // unused
	backlog      chan net.Conn
	ctx          context.Context
	stop         context.CancelFunc
	paced        net.Listener
	open         atomic.Int64
}

type helloConn struct {
	net.Conn // unused
	port     *pacedPort
	from     netip.Addr
	silence  time.Duration
	outcome  chan error
}

func (c *helloConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 1))
}

func (c *helloConn) Close() error { return c.end(io.EOF) }

func (c *helloConn) end(outcome error) error {
	c.port.open.Add(-1)
	c.outcome <- outcome
	return nil
}

func (p *pacedPort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.backlog:
		p.open.Add(1)
		return conn, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (p *pacedPort) Close() error {
	p.stop()
	return nil
}

func newPacedPort(t *testing.T) *pacedPort {
	p := &pacedPort{backlog: make(chan net.Conn, 1<<15)}
	p.ctx, p.stop = context.WithCancel(context.Background())
	h := NewHandshakes(500)
	h.free = 64 // as with one thread
	security := h.Pace(new(tls.Config), nil)
	p.paced = h.Listener(p)
	go func() {
		for conn, err := p.paced.Accept(); err == nil; conn, err = p.paced.Accept() {
			go func(c *helloConn) {
				time.Sleep(c.silence)
				_, err := security.GetConfigForClient(&tls.ClientHelloInfo{Conn: c})
				_ = c.end(err)
			}(conn.(*helloConn))
			time.Sleep(time.Microsecond) // With the test's clock, this lets the hello come first.
		}
	}()
	t.Cleanup(func() {
		_ = p.paced.Close()
		time.Sleep(time.Minute)
		if left := p.open.Load(); left != 0 {
			t.Errorf("%d connections outlast their listener", left)
		}
	})
	return p
}

func (p *pacedPort) dial(from int, silence time.Duration) <-chan error {
	c := &helloConn{port: p, from: netip.AddrFrom4([4]byte{10, 0, byte(from >> 8), byte(from)}), silence: silence, outcome: make(chan error, 1)}
	p.backlog <- c
	return c.outcome
}

// besideFlood dials from an address after a stranger, at address 0, has. A member gives its dial up after half a second.
func besideFlood(t *testing.T, from, flood int, silence time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacedPort(t)
		for range flood {
			p.dial(0, silence)
		}
		time.Sleep(silence + 50*time.Millisecond)
		if open := p.open.Load(); open > maxHeld+MaxAnonymous {
			t.Errorf("the stranger has %d connections open", open)
		}
		began := time.Now()
		if err := <-p.dial(from, 0); err != nil || time.Since(began) > 2*turnLength {
			t.Errorf("beside %d hellos, an honest one waits for %v: %v", flood, time.Since(began), err)
		}
	})
}

// X90. The stranger sends his hellos at once, or first has his connections accepted.
func TestAStrangersHellosHoldUpNoOtherAddress(t *testing.T) {
	for _, flood := range []int{500, 3000, 10_000} {
		besideFlood(t, 1, flood, 0)
		besideFlood(t, 1, flood, time.Second)
	}
}

func TestAStrangersHellosHoldUpNoNodeOnHisOwnMachine(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "X92", Symptom: "an honest one waits"}) {
		return
	}
	besideFlood(t, 0, 3000, 0)
}

// All agents and their clients dial a member that has restarted, from a machine each or from one for all.
func TestACrowdIsAnsweredAtTheFullPace(t *testing.T) {
	for _, machines := range []int{1, 2000} {
		synctest.Test(t, func(t *testing.T) {
			p, began := newPacedPort(t), time.Now()
			var outcomes []<-chan error
			for i := range 4000 {
				outcomes = append(outcomes, p.dial(i%machines, 0))
			}
			var failed error
			for _, outcome := range outcomes {
				failed = errors.Join(failed, <-outcome)
			}
			if took := time.Since(began); failed != nil || (took-8*time.Second).Abs() > turnLength {
				t.Errorf("4,000 hellos from %d machines take %v: %.100v", machines, took, failed)
			}
		})
	}
}
