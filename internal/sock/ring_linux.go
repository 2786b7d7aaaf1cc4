package sock

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/rope"
)

// A Unix socket allocates, zeroes and frees a page for every page that it carries, and wakes its reader every 32 KB.
// On a fast port the bytes go through a ring in shared memory instead, one each way, and the socket is left to wake a
// reader and to tell of the other end's death.
//
// Neither end trusts the other. Each keeps its own position, checks the one that it reads, and works only on copies.

const (
	ringSize   = 2 << 20
	ringHeader = 4 << 10
	sharedSize = 2 * (ringHeader + ringSize)
	// A writer that waits for room looks up this often, since the end of a connection wakes no futex.
	ringPatience = 20 * time.Millisecond
)

var errBadRing = errors.New("the other end has damaged the shared memory")

// A mark is one end's part of a ring's header, on a cache line of its own.
type mark struct {
	position atomic.Uint32 // counts bytes, and wraps
	waiting  atomic.Bool   // for the other end to move
	_        [120]byte
}

type ring struct {
	writer, reader *mark
	data           []byte
	position       uint32 // of this end
}

func newRing(memory []byte) ring {
	marks := (*[2]mark)(unsafe.Pointer(&memory[0]))
	return ring{writer: &marks[0], reader: &marks[1], data: memory[ringHeader:][:ringSize]}
}

type ringSocket struct {
	*quietSocket
	memory  []byte
	in, out ring
	bell    [64]byte

	writing sync.Mutex // keeps the memory mapped
	closed  atomic.Bool
	unmap   sync.Once
}

// newSharedMemory seals its size, or a client could shrink it and crash the agent.
func newSharedMemory() (fd int, err error) {
	if fd, err = unix.MemfdCreate("shufflefair", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING); err != nil {
		return -1, os.NewSyscallError("memfd_create", err)
	}
	if err = unix.Ftruncate(fd, sharedSize); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

func newRingSocket(q *quietSocket, shared int, agent bool) (*ringSocket, error) {
	memory, err := unix.Mmap(shared, 0, sharedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	s := &ringSocket{quietSocket: q, memory: memory, in: newRing(memory), out: newRing(memory[sharedSize/2:])}
	if agent {
		s.in, s.out = s.out, s.in
	}
	return s, nil
}

func (s *ringSocket) read(fd uintptr, p []byte) (int, error) {
	if n, err := s.in.take(p); err != syscall.EAGAIN {
		return n, err
	}
	rung, err := 1, error(nil)
	for rung > 0 {
		rung, err = s.quietSocket.read(fd, s.bell[:])
	}
	// Bytes may have come before the flag was up, or before the other end went.
	s.in.reader.waiting.Store(true)
	if n, err := s.in.take(p); err != syscall.EAGAIN {
		return n, err
	}
	return 0, err
}

func (r *ring) take(p []byte) (int, error) {
	filled := r.writer.position.Load() - r.position
	switch {
	case filled > ringSize:
		return 0, errBadRing
	case filled == 0:
		return 0, syscall.EAGAIN
	}
	p = p[:min(len(p), int(filled))]
	copy(p[copy(p, r.data[r.position%ringSize:]):], r.data)
	r.position += uint32(len(p))
	r.reader.position.Store(r.position)
	if filled-uint32(len(p)) <= ringSize/2 && r.writer.waiting.Swap(false) {
		futex(&r.reader.position, futexWake, 1, nil)
	}
	return len(p), nil
}

// write gives the reader a piece at a time, so that the two copy side by side.
func (s *ringSocket) write(fd uintptr, from *rope.Rope) (n int, err error) {
	r := &s.out
	filled := r.position - r.reader.position.Load()
	switch {
	case filled > ringSize:
		return 0, errBadRing
	case filled == ringSize:
		return 0, syscall.EAGAIN
	}
	for p := range from.Pieces() {
		p = p[:min(len(p), ringSize-int(filled)-n)]
		copy(r.data, p[copy(r.data[(r.position+uint32(n))%ringSize:], p):])
		if n += len(p); len(p) == 0 || n >= rope.MaxPiece/2 {
			break
		}
	}
	r.position += uint32(n)
	r.writer.position.Store(r.position)
	if r.reader.waiting.Swap(false) {
		if _, err := unix.SendmsgN(int(fd), []byte{0}, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); err != nil && err != syscall.EAGAIN {
			return 0, err
		}
	}
	return n, nil
}

func (s *ringSocket) Write(f func(fd uintptr) bool) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	for r := &s.out; !s.closed.Load(); {
		if f(s.fd) {
			return nil
		}
		r.writer.waiting.Store(true)
		futex(&r.reader.position, futexWait, r.position-ringSize, new(unix.NsecToTimespec(int64(ringPatience))))
	}
	return os.ErrClosed
}

func (s *ringSocket) Close() error {
	s.unmap.Do(func() {
		s.closed.Store(true)
		futex(&s.out.reader.position, futexWake, 1, nil)
		s.writing.Lock()
		defer s.writing.Unlock()
		_ = errors.Join(s.quietSocket.Close(), unix.Munmap(s.memory))
	})
	return nil
}

const futexWait, futexWake = 0, 1

// futex ignores errors, since its callers look again whatever the reason for its return.
func futex(word *atomic.Uint32, op uintptr, value uint32, timeout *unix.Timespec) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), op, uintptr(value), uintptr(unsafe.Pointer(timeout)), 0, 0)
}
