// Package uplink is the link between agents and coordinators. An agent keeps a connection to every member, so that a
// failover needs no handshake, and talks only to the one that leads:
//
//	agent                                        member
//	                                       <-    Standing  I lead in this term, or I do not; again at each change
//	                                       <-    Version   my directory is this new; again at each change
//	Hello   I follow you, and hold these   ->
//	        pages of the directory         <-    Page      each page that differs, now and whenever one changes
//	Report                                 ->
//	                                       <-    Lease
//	Beat    to any member, after a silence ->
//
// An agent that has no leader also says Hello to a follower whose directory is newer than its own, and gets the pages
// that differ once.
//
// Both ends prove themselves with certificates. Neither ever blocks its caller: if the other end does not keep up,
// old reports or leases make way for the newest, and the cores notice the gap in their numbers.
package uplink

import (
	"net"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/wire"
)

// The frame types. A reader skips those that it does not know.
const (
	frameStanding byte = iota + 1
	frameHello
	framePage
	frameReport
	frameLease
	frameVersion
	frameBeat
)

const (
	maxBody          = 16 << 20
	handshakeTimeout = 5 * time.Second

	// maxWaiting is how many reports or leases wait for a writer before they make way for a newer one. It is more than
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
		displaced, o.waiting, o.count = o.count, o.waiting[:0], 0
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
	o.waiting, o.count = reuse(o.waiting), 0
	return dst
}

// reuse empties a buffer, and lets go of one that a rare large message has stretched.
func reuse(buf []byte) []byte {
	if cap(buf) > keptBuffer {
		return nil
	}
	return buf[:0]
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
		_ = socket.Control(func(fd uintptr) { giveUpAfter(fd, patience) })
	}
}
