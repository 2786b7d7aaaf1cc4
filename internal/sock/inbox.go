package sock

import (
	"io"
	"runtime"
	"sync"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/rope"
)

// MaxNext is the most that Next returns.
const MaxNext = 32 << 10

// Where memory is shared the port is fast, and acting on each small payload by itself would let a thousand flows clog the
// connection. So while more is waiting, up to this much makes one batch.
const maxBatch = 512 << 10

var buffers = sync.Pool{New: func() any { return new([MaxNext]byte) }}

// An inbox is the reading half of a Conn.
type inbox struct {
	// BeforeRead, if set, is called before a read that may wait. It is the moment to act on a batch of frames.
	BeforeRead func()

	raw       carrier
	through   io.ReadWriter
	borrowing *rope.Arena // nil unless the two ends share memory

	buffer *[MaxNext]byte // nil while waiting with nothing unread
	unread []byte
	first  [1]byte // where a read through TLS waits, since it cannot borrow a buffer at the last moment

	into    []byte // where readRaw reads, or nil for a borrowed buffer
	got     int
	filled  bool // the last read got all that it had room for
	eager   bool // this one must not wait
	batch   int  // bytes since BeforeRead
	bulky   bool // the last payload was large
	woken   bool // by the poller, since it last yielded
	readErr error
	read    func(fd uintptr) bool // readRaw, bound once
}

// Next returns the next n bytes, which are valid until the next read.
func (in *inbox) Next(n int) ([]byte, error) {
	for len(in.unread) < n {
		if err := in.fill(); err != nil {
			return nil, err
		}
	}
	next := in.unread[:n]
	in.unread = in.unread[n:]
	return next, nil
}

// NextRope appends the next n bytes to dst.
func (in *inbox) NextRope(dst *rope.Rope, n int) error {
	if in.borrowing != nil {
		return in.borrow(dst, n)
	}
	return in.NextRopeIn(nil, dst, n)
}

// NextRopeIn is NextRope for a connection that shares no memory. It reads into another's Arena, if that has room.
func (in *inbox) NextRopeIn(arena *rope.Arena, dst *rope.Rope, n int) error {
	in.bulky = n > maxInline
	// A goroutine that the poller wakes runs on the thread that was polling, and no other takes over until it blocks.
	// Yielding gets one to, so that credit and timers do not wait behind a long read.
	if in.bulky && in.woken {
		in.woken = false
		runtime.Gosched()
	}
	for n > 0 {
		space := dst.GrowIn(arena, n)
		n -= len(space)
		copied := copy(space, in.unread)
		in.unread = in.unread[copied:]
		for space = space[copied:]; len(space) > 0; {
			got, err := in.readInto(space)
			if err != nil {
				return err
			}
			space = space[got:]
		}
		if arena != nil {
			dst.Presum() // while the next bytes are on their way
		}
	}
	return nil
}

func (in *inbox) fill() error {
	if kept := len(in.unread); kept > 0 {
		copy(in.buffer[:], in.unread)
		got, err := in.readInto(in.buffer[kept:])
		in.unread = in.buffer[:kept+got]
		return err
	}
	in.giveBack()
	if in.through == nil {
		got, err := in.readInto(nil)
		if err == nil {
			in.unread = in.buffer[:got]
		}
		return err
	}
	got, err := in.readInto(in.first[:])
	if err == nil {
		in.buffer = buffers.Get().(*[MaxNext]byte)
		in.unread = append(in.buffer[:0], in.first[:got]...)
	}
	return err
}

func (in *inbox) giveBack() {
	if in.buffer != nil {
		buffers.Put(in.buffer)
		in.buffer, in.unread = nil, nil
	}
}

func (in *inbox) readInto(p []byte) (int, error) {
	if in.eager = in.borrowing != nil && in.filled && in.batch < maxBatch; in.eager {
		if n, err := in.readOnce(p); err != syscall.EAGAIN {
			return n, err
		}
	}
	if in.eager, in.batch = false, 0; in.BeforeRead != nil {
		in.BeforeRead()
	}
	if in.through != nil {
		return io.ReadAtLeast(in.through, p, 1)
	}
	return in.readOnce(p)
}

func (in *inbox) readOnce(p []byte) (int, error) {
	in.into = p
	err := in.raw.Read(in.read)
	in.into = nil
	switch {
	case err != nil:
		return 0, err
	case in.readErr != nil:
		return 0, in.readErr
	case in.got == 0:
		return 0, io.EOF
	}
	return in.got, nil
}

func (in *inbox) readRaw(fd uintptr) (done bool) {
	p := in.into
	if p == nil {
		in.buffer = buffers.Get().(*[MaxNext]byte)
		if p = in.buffer[:]; in.bulky {
			p = p[:2<<10] // most of what follows is payload, which would have to be copied out again
		}
	}
	for in.readErr = syscall.EINTR; in.readErr == syscall.EINTR; {
		in.got, in.readErr = in.raw.read(fd, p)
	}
	if in.readErr != syscall.EAGAIN {
		in.filled, in.batch = in.got == len(p), in.batch+in.got
		cross()
		return true
	}
	if in.woken = true; in.into == nil {
		in.giveBack()
	}
	return in.eager
}
