// Package sock moves frames over a socket with as few wake-ups as it can. Frames are queued without blocking and written
// by the goroutine that queued them, many to a system call. An idle connection holds no buffer and no writing goroutine.
//
// conn.go is the writing half of a Conn and reader.go the reading half. dial.go opens the TCP connections between agents,
// and local_linux.go the Unix connection between a client and its agent. On a fast port those two also share memory
// (shared_linux.go), and the socket then carries only references to payload (parts.go). Within one process, a pipe
// stands in for the socket (pipe.go). direct.go makes the same system calls for a plain net.Conn.
package sock

import (
	"bufio"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

const (
	// maxInline is the most that Flush writes itself. Writing more takes longer than waking a goroutine for it.
	maxInline = 96 << 10
	// maxGather is the most pieces of a chain that one system call writes.
	maxGather = 64
)

// A Socket is a TCP or Unix connection.
type Socket interface {
	net.Conn
	syscall.Conn
}

// A descriptor gives access to a socket's file descriptor, as a syscall.RawConn does, and can be closed while others
// wait on it.
type descriptor interface {
	output
	Read(func(fd uintptr) (done bool)) error
	read(fd uintptr, p []byte) (int, error) // This is for Read's function to call, and never blocks.
}

// An output is the writing half of a descriptor or of a pipe.
type output interface {
	Write(func(fd uintptr) (done bool)) error
	write(fd uintptr, from *bufchain.Chain) (int, error) // This is for Write's function to call, and never blocks.
	Close() error
}

// A polledSocket is a descriptor that is in Go's own poller.
type polledSocket struct {
	syscall.RawConn
	io.Closer
	rawIO
}

// A Conn is safe for any number of writers and one reader.
type Conn struct {
	Protocol compat.Protocol // what JoinLocal has agreed on with the agent; 0 on any other connection

	reader
	output  output
	lending *bufchain.Arena // nil unless the two ends share memory
	written atomic.Int64    // bytes, ever, including the written part of an unfinished batch
	dscp    atomic.Uint32   // as SetDSCP has left it
	first   atomic.Bool     // as GoFirst has left it

	mu       sync.Mutex
	idle     sync.Cond // a batch has been written, or writing has become false
	queue    bufchain.Chain
	queued   int64 // bytes, ever
	inFlight int   // bytes taken from queue and not yet written
	writing  bool  // some goroutine owns the fields from batch on
	failed   bool  // a write has failed, or Close has been called

	batch bufchain.Chain
	block bool // whether writeRaw waits for room
	err   error
	write func(fd uintptr) bool // writeRaw, bound once
}

// New takes over a socket. If through is not nil, such as a TLS session on that socket, all bytes pass through it.
func New(socket Socket, through io.ReadWriter) (*Conn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	return newConn(&polledSocket{RawConn: raw, Closer: socket}, through), nil
}

func newConn(raw descriptor, through io.ReadWriter) *Conn {
	return joinHalves(reader{raw: raw, through: through}, raw)
}

func joinHalves(in reader, out output) *Conn {
	c := &Conn{reader: in, output: out}
	c.idle.L = &c.mu
	c.write = c.writeRaw
	c.read = c.readRaw
	return c
}

// Queue adds a frame for the next Flush and returns how many bytes are waiting. It copies header and empties payload,
// which may be nil. After a failure it drops the frame: the reader is the one to learn of it.
func (c *Conn) Queue(header []byte, payload *bufchain.Chain) (waiting int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.queue.Len()
	c.queue.Append(header)
	if c.lending != nil {
		waiting = c.lend(payload)
	} else if payload != nil {
		payload.MoveTo(&c.queue)
	}
	c.queued += int64(c.queue.Len() - before)
	if c.failed {
		c.queue.Reset()
	}
	return waiting + c.queue.Len() + c.inFlight
}

// Flush starts writing what is queued. It never blocks.
func (c *Conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing || c.queue.Len() == 0 {
		return
	}
	c.writing = true
	if c.IsPipe() || c.through == nil && c.queue.Len() <= maxInline {
		c.writeBatch(false)
	}
	if c.inFlight+c.queue.Len() > 0 {
		go c.drain()
		return
	}
	c.writing = false
	c.idle.Broadcast()
}

// drain writes until nothing is queued, and waits for room as needed.
func (c *Conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.inFlight+c.queue.Len() > 0 {
		c.writeBatch(true)
		c.idle.Broadcast()
	}
	c.writing = false
	c.idle.Broadcast()
}

// writeBatch is called with the lock held, and releases it while it writes.
func (c *Conn) writeBatch(block bool) {
	if c.batch.Len() == 0 {
		c.batch, c.queue = c.queue, c.batch
	}
	c.inFlight = c.batch.Len()
	c.block = block
	c.mu.Unlock()
	if c.through != nil {
		c.err = c.writeThrough()
	} else if err := c.output.Write(c.write); err != nil {
		c.err = err
	}
	c.mu.Lock()
	// The socket stays open after a failure, since the peer's last words may still be unread.
	if c.err != nil || c.failed {
		c.failed = true
		c.batch.Reset()
		c.queue.Reset()
	}
	c.inFlight = c.batch.Len()
}

func (c *Conn) writeRaw(fd uintptr) (done bool) {
	syncForRaceDetector()
	for c.batch.Len() > 0 {
		switch n, err := c.output.write(fd, &c.batch); err {
		case nil:
			c.wrote(n)
		case syscall.EINTR:
		case syscall.EAGAIN:
			return !c.block
		default:
			c.err = err
			return true
		}
	}
	return true
}

func (c *Conn) wrote(n int) {
	c.batch.Discard(n)
	c.written.Add(int64(n))
}

// recordWriters coalesce pieces into TLS records. A header that went through TLS alone would cost a record and a system
// call.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}

func (c *Conn) writeThrough() error {
	if c.batch.Len() > maxInline { // Without the cork each record would be a packet, and wake its reader.
		c.cork(true)
		defer c.cork(false)
	}
	w := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(w)
	w.Reset(c.through)
	written := 0
	for p := range c.batch.Pieces() {
		n, _ := w.Write(p) // Flush repeats the error
		written += n
	}
	c.wrote(written)
	return w.Flush()
}

// Queued is how many bytes have been queued so far.
func (c *Conn) Queued() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queued
}

// Written is how many of those the kernel has taken. A Unix socket's peer can read them even after this end has gone.
func (c *Conn) Written() int64 { return c.written.Load() }

// Backlog is how many bytes have yet to be written.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queue.Len() + c.inFlight
}

// Wait returns once all that was flushed has been written, or never can be.
func (c *Conn) Wait() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writing {
		c.idle.Wait()
	}
}

// WaitFor is like Wait, for only the first n bytes as Queued counts them.
func (c *Conn) WaitFor(n int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writing && c.Written() < n {
		c.idle.Wait()
	}
}

// Finish closes the connection once what is queued has been written, or after a second.
func (c *Conn) Finish() {
	defer time.AfterFunc(time.Second, c.Close).Stop()
	c.Flush()
	c.Wait()
	c.Close()
}

// Close drops what is unwritten, and makes the reader fail.
func (c *Conn) Close() {
	_ = c.output.Close() // nothing is left to do with a socket that fails to close
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failed = true
	c.queue.Reset()
	if c.lending != nil {
		c.lending.Close()
		c.borrowing.Close()
	}
}

// agree picks the protocol of a client's connection from the agent's range, and closes the connection if there is none.
func (c *Conn) agree(protocols [2]byte) (_ *Conn, err error) {
	c.Protocol, err = compat.Agree("this client", "the agent", compat.RangeOf(protocols))
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}
