package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// A TCPPool is one host's Route with no scheduler. It lends each flow a connection to itself, and keeps that warm for the
// next, as an engine's shuffle does.
//
// On a connection, a flow begins with its key. Chunks follow, each behind its length. A length of 0 or less is a mark,
// which the receiver answers with a byte.
type TCPPool struct {
	life context.Context // Its end breaks every connection.
	dial func(dst coflow.Host) (*net.TCPConn, error)

	mu      sync.Mutex
	idle    map[coflow.Host][]*pooledConn
	dialled []*pooledConn // It only grows.
	meeting map[coflow.FlowKey]chan net.Conn
}

const (
	markEnd   = 0
	markAbort = -1
	markFlush = -2
)

// NewTCPPool makes a pool that lasts until ctx ends.
func NewTCPPool(ctx context.Context, dial func(dst coflow.Host) (*net.TCPConn, error)) *TCPPool {
	return &TCPPool{life: ctx, dial: dial, idle: map[coflow.Host][]*pooledConn{}, meeting: map[coflow.FlowKey]chan net.Conn{}}
}

// Warm makes a first connection to each of the hosts.
func (t *TCPPool) Warm(hosts []coflow.Host) error {
	for _, dst := range hosts {
		conn, err := t.borrow(dst)
		if err != nil {
			return err
		}
		conn.giveBack()
	}
	return nil
}

// Serve takes the other hosts' connections, and returns nil when the pool ends.
func (t *TCPPool) Serve(listener net.Listener) error {
	context.AfterFunc(t.life, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return withAdvice(err)
		}
		t.take(sock.Direct(conn))
	}
}

func withAdvice(err error) error {
	if errors.Is(err, syscall.EMFILE) {
		return fmt.Errorf("%w: each flow under way takes one at each end, so raise ulimit -n or use a lighter workload", err)
	}
	return err
}

func (t *TCPPool) take(conn net.Conn) {
	context.AfterFunc(t.life, func() { conn.Close() })
	go t.awaitFlow(conn)
}

func (t *TCPPool) awaitFlow(conn net.Conn) {
	var key coflow.FlowKey
	if binary.Read(conn, binary.BigEndian, &key) == nil {
		t.meet(key) <- conn
	}
}

// meet gives a flow's connection and its reader the same channel, whichever comes first.
func (t *TCPPool) meet(key coflow.FlowKey) chan net.Conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if place, ok := t.meeting[key]; ok {
		delete(t.meeting, key)
		return place
	}
	t.meeting[key] = make(chan net.Conn, 1)
	return t.meeting[key]
}

var readBuffers = sync.Pool{New: func() any { return new([readSize]byte) }}

// Receive hands each chunk's bytes on as they come, and reads none beyond it. An agent watches the socket, so a rightful
// acknowledgement of the last mark comes after the reader's record of the payload, however long the reader is held up in between.
func (t *TCPPool) Receive(ctx context.Context, s Stream, to io.Writer) error {
	var conn net.Conn
	select {
	case conn = <-t.meet(s.Key):
	case <-ctx.Done():
		return ctx.Err()
	}
	buffer := readBuffers.Get().(*[readSize]byte)
	defer readBuffers.Put(buffer)
	for {
		var length int32
		if err := binary.Read(conn, binary.BigEndian, &length); err != nil {
			return err
		}
		if length > 0 {
			if _, err := io.CopyBuffer(to, io.LimitReader(conn, int64(length)), buffer[:]); err != nil {
				return err
			}
			continue
		}
		if _, err := conn.Write([]byte{0}); err != nil {
			return err
		}
		if length == markFlush {
			continue
		}
		go t.awaitFlow(conn)
		if length == markAbort {
			return errors.New("the sender aborted")
		}
		return nil
	}
}

// Send takes a connection.
func (t *TCPPool) Send(_ context.Context, s Stream) (Sender, error) {
	conn, err := t.borrow(s.Dst)
	if err != nil {
		return nil, err
	}
	conn.begin(s.Key)
	return conn, nil
}

func (t *TCPPool) borrow(dst coflow.Host) (*pooledConn, error) {
	t.mu.Lock()
	if idle := t.idle[dst]; len(idle) > 0 {
		defer t.mu.Unlock()
		conn := idle[len(idle)-1]
		t.idle[dst] = idle[:len(idle)-1]
		conn.handOvers.Add(1)
		return conn, nil
	}
	t.mu.Unlock()
	socket, err := t.dial(dst)
	if err != nil {
		return nil, withAdvice(err)
	}
	context.AfterFunc(t.life, func() { socket.Close() })
	conn := &pooledConn{pool: t, socket: sock.Direct(socket).(*sock.DirectConn), dst: dst}
	conn.handOvers.Add(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dialled = append(t.dialled, conn)
	return conn, nil
}

// dialledSince returns the connections that follow the first n.
func (t *TCPPool) dialledSince(n int) []*pooledConn {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.dialled[n:]
}

// A pooledConn is the sending end of a connection, and the Sender of the flow that has it.
type pooledConn struct {
	pool      *TCPPool
	socket    *sock.DirectConn // An ordinary system call could hand the process to another thread, which waits for a busy core.
	dst       coflow.Host
	handOvers atomic.Uint32 // It counts loans and returns, and so is odd while a flow has the connection.
	// The key waits for the first chunk. The scheduler would rightly take one that came alone for progress, and the audit would not.
	unsentKey []byte
}

func (c *pooledConn) begin(key coflow.FlowKey) {
	c.unsentKey, _ = binary.Append(nil, binary.BigEndian, key) // Its size is fixed.
}

func (c *pooledConn) giveBack() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.handOvers.Add(1)
	c.pool.idle[c.dst] = append(c.pool.idle[c.dst], c)
}

// header returns what must precede a chunk, or else the whole of a mark.
func (c *pooledConn) header(length int32) []byte {
	header := binary.BigEndian.AppendUint32(c.unsentKey, uint32(length))
	c.unsentKey = nil
	return header
}

func (c *pooledConn) Write(chunk []byte) (int, error) {
	return len(chunk), c.socket.WriteBoth(c.header(int32(len(chunk))), chunk)
}

func (c *pooledConn) send(mark int32) error {
	_, err := c.socket.Write(c.header(mark))
	return err
}

func (c *pooledConn) Flush() error { return c.exchange(markFlush) }
func (c *pooledConn) Close() error { return c.end(markEnd) }
func (c *pooledConn) Abort(string) { _ = c.end(markAbort) }

func (c *pooledConn) end(mark int32) error {
	err := c.exchange(mark)
	if err == nil {
		c.giveBack()
	}
	return err
}

func (c *pooledConn) exchange(mark int32) error {
	if err := c.send(mark); err != nil {
		return err
	}
	return c.awaitAnswer()
}

func (c *pooledConn) awaitAnswer() error {
	_, err := c.socket.Read(make([]byte, 1))
	return err
}
