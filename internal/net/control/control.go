// Package control carries reports and leases between agents and coordinators. An agent keeps a control connection to
// every member, so that a failover needs no handshake, and reports only to the member that leads:
//
//	agent                                           member
//	                                          <-    Leadership  I lead in this term, or I do not; again at each change
//	                                          <-    Version     my directory is this new; again at each change
//	Hello      I follow you, and hold these   ->
//	           pages of the directory         <-    Page        each page that differs, now and whenever one changes
//	Report                                    ->
//	                                          <-    Lease
//	KeepAlive  to every member, each second   ->
//
// In a large cluster an agent connects to only a majority of the members (package reach). A follower then repeats the
// leader's claim, and relays for the agents that have no connection to the leader (relay.go). To them it acts as the leader.
// And all members keep their agents' leases alive from an election until the new leader has answered (bridge.go).
//
// An agent that has no leader also says Hello to a follower whose directory is newer than its own, and gets the pages
// that differ once.
//
// Both ends authenticate with certificates. Neither end ever blocks its caller. If the other end does not keep up, the
// newest report or lease displaces the older ones, and the scheduler notices the gap in their sequence numbers.
//
// The reasons are in journal/decisions/agents-link.md, journal/decisions/cuts-and-reboots.md and
// journal/decisions/twenty-thousand-hosts.md.
package control

import (
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// These are the frame types. A reader skips those that it does not know.
const (
	frameLeadership byte = iota + 1
	frameHello
	framePage
	frameReport
	frameLease
	frameVersion
	frameKeepAlive
	_
	frameRevoked   // has the version of the directory that does not allow the agent, and is the only frame that this gets
	frameGone      // tells the leader that a relay has lost an agent
	frameBridged   // is a member's own renewal. To the leader it says that an agent lives on such renewals.
	frameRunsShort // is a keep-alive that asks for one
)

const (
	maxBody          = 16 << 20
	handshakeTimeout = 5 * time.Second

	// maxWaiting is how many reports or leases may wait for a writer before a newer one displaces them. It is more than
	// one because a gap costs a full report, and a writer that is merely late should not add to the load.
	maxWaiting      = 8
	maxWaitingBytes = 1 << 20
	keptBuffer      = 64 << 10
)

// An outbox holds the reports or leases that wait for one connection's writer.
type outbox struct {
	mu      sync.Mutex
	waiting []byte
	count   int // of frames in waiting
}

// offer queues a frame, and returns how many older ones it displaced.
func (o *outbox) offer(frameType byte, appendBody func([]byte) []byte) (displaced int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.count == maxWaiting || len(o.waiting) > maxWaitingBytes {
		displaced = o.count
		o.waiting = o.waiting[:0]
		o.count = 0
	}
	o.waiting = wire.AppendFrame(o.waiting, frameType, appendBody)
	o.count++
	return displaced
}

// take empties the outbox onto dst.
func (o *outbox) take(dst []byte) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	dst = append(dst, o.waiting...)
	o.waiting = reuse(o.waiting)
	o.count = 0
	return dst
}

// reuse empties a buffer, and lets go of one that a rare large message has stretched.
func reuse(buf []byte) []byte {
	if cap(buf) > keptBuffer {
		return nil
	}
	return buf[:0]
}

// hasHungUp reports whether a connection has been closed or broken, even if some of it is unread.
func hasHungUp(conn net.Conn) (hungUp bool) {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	socket, err := tcp.SyscallConn()
	return err != nil || socket.Control(func(fd uintptr) { hungUp = pollHangUp(fd) }) != nil || hungUp
}

// detectBrokenPath turns on TCP keep-alives, and has the kernel break a connection whose peer acknowledges nothing for
// too long. Otherwise TCP would retry at ever longer intervals, and a healed path would stay silent for as long again
// as it was cut. The connection works without these options, so errors are ignored.
func detectBrokenPath(conn net.Conn, probe, timeout time.Duration) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probe, Interval: probe})
	if socket, err := tcp.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { setUserTimeout(fd, timeout) })
	}
}
