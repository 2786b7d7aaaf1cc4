// Package uplink is the link between agents and coordinators. An agent keeps a connection to every member, so that a
// failover needs no handshake, and talks only to the one that leads:
//
//	agent                                        member
//	                                       <-    Standing  I lead in this term, or I do not; again at each change
//	Hello   I follow you, and hold these   ->
//	        pages of the directory         <-    Page      each page that differs, now and whenever one changes
//	Report                                 ->
//	                                       <-    Lease
//
// Both ends prove themselves with certificates. Neither ever blocks its caller: if the other end does not keep up,
// old reports or leases make way for the newest, and the cores notice the gap in their numbers.
package uplink

import (
	"crypto/tls"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/wire"
)

// The frame types. A reader skips those that it does not know.
const (
	frameStanding byte = iota + 1
	frameHello
	framePage
	frameReport
	frameLease
)

const (
	maxBody          = 16 << 20
	handshakeTimeout = 5 * time.Second

	// maxWaiting is how many reports or leases wait for a writer before they make way for a newer one. It is more than
	// one because a gap costs a full report, and a writer that is merely late should not add to the load.
	maxWaiting      = 8
	maxWaitingBytes = 1 << 20
	keptBuffer      = 64 << 10 // a buffer that has grown beyond this is not reused
)

// A link is the writing half of a connection, and the means to close it.
type link struct {
	conn   *tls.Conn
	wake   chan struct{}
	closed chan struct{}
	once   sync.Once

	mu      sync.Mutex
	waiting []byte // frames that may be dropped
	count   int    // of those frames
}

func newLink(conn *tls.Conn) *link {
	return &link{conn: conn, wake: make(chan struct{}, 1), closed: make(chan struct{})}
}

// offer queues a frame, and returns how many older ones it displaced.
func (l *link) offer(frameType byte, appendBody func([]byte) []byte) (displaced int) {
	l.mu.Lock()
	if l.count == maxWaiting || len(l.waiting) > maxWaitingBytes {
		displaced, l.waiting, l.count = l.count, l.waiting[:0], 0
	}
	l.waiting = wire.AppendFrame(l.waiting, frameType, appendBody)
	l.count++
	l.mu.Unlock()
	l.nudge()
	return displaced
}

// nudge has the writer look for something to write.
func (l *link) nudge() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// write runs until the link closes. Ahead of the waiting frames it writes whatever appendNews adds: frames that must
// arrive, which need no queue because they are made from the latest state at the last moment.
func (l *link) write(appendNews func([]byte) []byte) {
	defer l.close()
	var out, taken []byte
	for {
		select {
		case <-l.wake:
		case <-l.closed:
			return
		}
		l.mu.Lock()
		taken, l.waiting, l.count = l.waiting, taken[:0], 0
		l.mu.Unlock()
		if out = append(appendNews(out[:0]), taken...); len(out) == 0 {
			continue
		}
		if _, err := l.conn.Write(out); err != nil {
			return
		}
		if cap(out) > keptBuffer {
			out, taken = nil, nil
		}
	}
}

// close goes under TLS, whose farewell could block on a peer that is not reading.
func (l *link) close() {
	l.once.Do(func() {
		close(l.closed)
		_ = l.conn.NetConn().Close()
	})
}

// watchPath has the kernel probe an idle connection, and break one whose peer acknowledges nothing for too long. Left
// alone it would retry at ever longer intervals, and a healed path would stay silent for as long again as it was cut.
// The link works without these options, so errors are ignored.
func watchPath(conn net.Conn, probe, patience time.Duration) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probe, Interval: probe})
	if socket, err := tcp.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
		})
	}
}
