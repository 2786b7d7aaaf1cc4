package connlimit

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A handshake costs its server half a millisecond, and costs a stranger who replays its first message nothing. A thousand
// of them that are ready to run keep a node from its flows or its heartbeats for half a second. So each handshake takes
// a turn, which lasts for turnLength unless its client proves to be a node. Addresses get the turns in rotation, since a
// member or a peer cannot wait for a stranger's whole queue.
const (
	turnLength = 128 * time.Millisecond
	maxThreads = 8

	maxHeld           = 4096 // connections that a listener keeps back, as many as the kernel's backlog would
	maxWaitingSources = 256  // Beyond these, a listener keeps every connection back.
)

var errTooManyHellos = errors.New("too many handshakes are waiting")

// Handshakes bounds the processor time that strangers can make a port spend on TLS.
type Handshakes struct {
	granted chan struct{} // wakes the listener

	mu      sync.Mutex
	free    int // turns
	waiting fairQueue[chan struct{}]
}

// NewHandshakes allows so many unproven handshakes a second for each of the process's threads, up to eight.
func NewHandshakes(perSecond int) *Handshakes {
	turns := perSecond * min(runtime.GOMAXPROCS(0), maxThreads) * int(turnLength.Milliseconds()) / 1000
	return &Handshakes{free: turns, granted: make(chan struct{}, 1), waiting: newFairQueue[chan struct{}](MaxAnonymous)}
}

// Pace makes a server wait for a turn before it answers a client's hello, so a silent connection takes none. Unless took
// is nil, it is given a function that ends the turn early.
func (h *Handshakes) Pace(server *tls.Config, took func(end func())) *tls.Config {
	paced := server.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !h.awaitTurn(sourceOf(hello.Conn)) {
			return nil, errTooManyHellos
		}
		end := sync.OnceFunc(h.endTurn)
		time.AfterFunc(turnLength, end)
		if took != nil {
			took(end)
		}
		if server.GetConfigForClient == nil {
			return nil, nil
		}
		return server.GetConfigForClient(hello)
	}
	return paced
}

func (h *Handshakes) awaitTurn(source netip.Addr) (got bool) {
	h.mu.Lock()
	if h.free > 0 {
		h.free--
		h.mu.Unlock()
		return true
	}
	turn := make(chan struct{})
	queued := h.waiting.push(source, turn)
	h.mu.Unlock()
	if queued {
		<-turn
	}
	return queued
}

func (h *Handshakes) endTurn() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if next, found := h.waiting.pop(everySource); found {
		close(next)
		clock.Wake(h.granted)
	} else {
		h.free++
	}
}

// Listener keeps an address's new connections back while one of its handshakes waits. They would only push each other out
// of the Limiter. Left in the kernel's backlog, they would hold up other addresses. Only one goroutine may call Accept.
func (h *Handshakes) Listener(l net.Listener) net.Listener {
	p := &pacedListener{Listener: l, Handshakes: h, arrivals: make(chan arrival), closed: make(chan struct{}), held: newFairQueue[net.Conn](maxHeld)}
	go p.fetch()
	return p
}

type pacedListener struct {
	net.Listener
	*Handshakes
	arrivals chan arrival
	closing  sync.Once
	closed   chan struct{}
	held     fairQueue[net.Conn] // guarded by mu
}

type arrival struct {
	conn net.Conn
	err  error
}

func (l *pacedListener) fetch() {
	for {
		conn, err := l.Listener.Accept()
		select {
		case l.arrivals <- arrival{conn, err}:
		case <-l.closed:
			if err == nil {
				_ = conn.Close()
			}
			return
		}
	}
}

func (l *pacedListener) Accept() (net.Conn, error) {
	for {
		if conn, more := l.release(); conn != nil {
			if more {
				runtime.Gosched() // The last one may have a hello, and then the rest must stay.
			}
			return conn, nil
		}
		select {
		case a := <-l.arrivals:
			if a.err != nil {
				return nil, a.err
			} else if !l.hold(a.conn) {
				_ = a.conn.Close()
			}
		case <-l.granted:
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
}

func (l *pacedListener) hold(conn net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held.push(sourceOf(conn), conn)
}

// release returns a connection that need be held no longer, or nil, and whether others are still held.
func (l *pacedListener) release() (conn net.Conn, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting.rotation) < maxWaitingSources {
		conn, _ = l.held.pop(func(source netip.Addr) bool { return l.waiting.of[source] == nil })
	}
	return conn, l.held.size > 0
}

// Close returns only once the address is free, also if another call is under way.
func (l *pacedListener) Close() (err error) {
	l.closing.Do(func() {
		err = l.Listener.Close()
		close(l.closed)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.held.room = 0
		for conn, found := l.held.pop(everySource); found; conn, found = l.held.pop(everySource) {
			_ = conn.Close()
		}
	})
	return err
}
