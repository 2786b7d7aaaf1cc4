package sock

import (
	"io"
	"runtime"
	"sync"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
)

// MaxNext is the most that Next returns.
const MaxNext = 32 << 10

// maxBatch is how many waiting bytes are read before BeforeRead is called, on a connection that shares memory. Its port
// is fast, and acting on each small payload by itself would let a thousand flows clog the connection.
const maxBatch = 512 << 10

var buffers = sync.Pool{New: func() any { return new([MaxNext]byte) }}

// A reader is the reading half of a Conn.
type reader struct {
	// BeforeRead, if set, is called before a read that may wait. It is the moment to act on a batch of frames.
	BeforeRead func()

	pipe      *pipeEnd // If it is set, the fields below are unused.
	raw       descriptor
	through   io.ReadWriter
	borrowing *bufchain.Arena // nil unless the two ends share memory

	buffer *[MaxNext]byte // nil while waiting with nothing unread
	unread []byte
	first  [1]byte // where a read through TLS waits, since it cannot take a pooled buffer at the last moment

	// These are the arguments and results of readRaw, which is a callback and must not allocate.
	read    func(fd uintptr) bool // readRaw, bound once
	into    []byte                // where to read, or nil for a pooled buffer
	eager   bool                  // the read must not wait
	got     int
	readErr error

	// These describe the recent reads.
	filled bool // the last read got all that it had room for, so more is probably waiting
	batch  int  // bytes read since BeforeRead was called
	bulky  bool // the last payload was large
	woken  bool // the poller has woken the goroutine since it last yielded
}

// Next returns the next n bytes, which are valid until the next read.
func (r *reader) Next(n int) ([]byte, error) {
	if r.pipe != nil {
		return r.pipe.next(n, r.BeforeRead)
	}
	for len(r.unread) < n {
		if err := r.fill(); err != nil {
			return nil, err
		}
	}
	next := r.unread[:n]
	r.unread = r.unread[n:]
	return next, nil
}

// NextChain appends the next n bytes to dst.
func (r *reader) NextChain(dst *bufchain.Chain, n int) error {
	if r.pipe != nil {
		return r.pipe.nextChain(dst, n, r.BeforeRead)
	}
	if r.borrowing != nil {
		return r.borrow(dst, n)
	}
	return r.NextChainIn(nil, dst, n)
}

// NextChainIn is like NextChain, for a connection that shares no memory itself. It reads into another connection's
// arena, if that has room.
func (r *reader) NextChainIn(arena *bufchain.Arena, dst *bufchain.Chain, n int) error {
	r.bulky = n > maxInline
	// A goroutine that the poller wakes runs on the thread that was polling, and no other thread polls until it blocks.
	// Yielding makes one take over, so that credit and timers do not wait behind a long read.
	if r.bulky && r.woken {
		r.woken = false
		runtime.Gosched()
	}
	for n > 0 {
		space := dst.GrowIn(arena, n)
		n -= len(space)
		copied := copy(space, r.unread)
		r.unread = r.unread[copied:]
		for space = space[copied:]; len(space) > 0; {
			got, err := r.readInto(space)
			if err != nil {
				return err
			}
			space = space[got:]
		}
		if arena != nil {
			dst.Presum() // This overlaps with the arrival of the next bytes.
		}
	}
	return nil
}

// fill reads some more bytes into unread.
func (r *reader) fill() error {
	if kept := len(r.unread); kept > 0 {
		copy(r.buffer[:], r.unread)
		got, err := r.readInto(r.buffer[kept:])
		r.unread = r.buffer[:kept+got]
		return err
	}
	r.releaseBuffer()
	if r.through == nil {
		got, err := r.readInto(nil)
		if err == nil {
			r.unread = r.buffer[:got]
		}
		return err
	}
	got, err := r.readInto(r.first[:])
	if err == nil {
		r.buffer = buffers.Get().(*[MaxNext]byte)
		r.unread = append(r.buffer[:0], r.first[:got]...)
	}
	return err
}

func (r *reader) releaseBuffer() {
	if r.buffer != nil {
		buffers.Put(r.buffer)
		r.buffer = nil
		r.unread = nil
	}
}

// readInto reads at least one byte, into p or with nil into a pooled buffer. It calls BeforeRead unless it can go on
// with the present batch.
func (r *reader) readInto(p []byte) (int, error) {
	r.eager = r.borrowing != nil && r.filled && r.batch < maxBatch
	if r.eager {
		if n, err := r.readOnce(p); err != syscall.EAGAIN {
			return n, err
		}
	}
	r.eager = false
	r.batch = 0
	if r.BeforeRead != nil {
		r.BeforeRead()
	}
	if r.through != nil {
		return io.ReadAtLeast(r.through, p, 1)
	}
	return r.readOnce(p)
}

func (r *reader) readOnce(p []byte) (int, error) {
	r.into = p
	err := r.raw.Read(r.read)
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.readErr != nil:
		return 0, r.readErr
	case r.got == 0:
		return 0, io.EOF
	}
	return r.got, nil
}

func (r *reader) readRaw(fd uintptr) (done bool) {
	p := r.into
	if p == nil {
		r.buffer = buffers.Get().(*[MaxNext]byte)
		p = r.buffer[:]
		if r.bulky {
			p = p[:2<<10] // Most of what follows is payload, which would have to be copied out again.
		}
	}
	for r.readErr = syscall.EINTR; r.readErr == syscall.EINTR; {
		r.got, r.readErr = r.raw.read(fd, p)
	}
	if r.readErr != syscall.EAGAIN {
		r.filled = r.got == len(p)
		r.batch += r.got
		syncForRaceDetector()
		return true
	}
	r.woken = true
	if r.into == nil {
		r.releaseBuffer()
	}
	return r.eager
}
