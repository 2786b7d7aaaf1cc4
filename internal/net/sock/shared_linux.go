package sock

import (
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
)

// On a fast port a client and its agent share a file in memory, which holds an arena each way. The client's is the
// larger, since it keeps there all that is not yet acknowledged. Only the blocks that get used take any memory.
const (
	clientBlocks = bufchain.MaxBlocks
	agentBlocks  = 64
	maxSharing   = 16 // clients of one agent
	// maxResident is how many blocks an agent keeps in its page tables, however many clients it has.
	maxResident = clientBlocks + agentBlocks
)

var clientSize, agentSize = bufchain.ArenaSize(clientBlocks), bufchain.ArenaSize(agentBlocks)

type sharedMemory struct {
	lending, borrowing *bufchain.Arena
	file               *os.File // at the agent's end, until it is sealed
}

func (m *sharedMemory) close() {
	if m != nil {
		m.lending.Close()
		m.borrowing.Close()
		_ = m.file.Close()
	}
}

// A SharedPool bounds the memory that an agent shares with its clients. The zero value is ready.
type SharedPool struct {
	mu       sync.Mutex
	mappings []*mapping // the one that was touched last comes last
	resident int        // blocks
}

// Clients returns how many clients have memory that is still mapped.
func (s *SharedPool) Clients() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (len(s.mappings) + 1) / 2
}

// share makes the memory for one client. It returns nil if it cannot, since the socket alone will do.
func (s *SharedPool) share() *sharedMemory {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mappings)+2 > 2*maxSharing {
		return nil
	}
	fd, err := unix.MemfdCreate("shufflefair", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), "shared")
	// A client that could shrink the file could crash the agent.
	err = errors.Join(file.Truncate(int64(clientSize+agentSize)), seal(file, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW))
	var clients, agents *mapping
	if err == nil {
		clients, agents, err = mapBoth(file, s)
	}
	if err != nil {
		file.Close()
		return nil
	}
	s.mappings = append(s.mappings, clients, agents)
	return &sharedMemory{lending: bufchain.NewArena(agents), borrowing: bufchain.NewArena(clients), file: file}
}

func joinShared(file *os.File) (*sharedMemory, error) {
	defer file.Close()
	clients, agents, err := mapBoth(file, nil)
	if err != nil {
		return nil, err
	}
	return &sharedMemory{lending: bufchain.NewArena(clients), borrowing: bufchain.NewArena(agents)}, nil
}

func seal(file *os.File, seals int) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { _, err = unix.FcntlInt(fd, unix.F_ADD_SEALS, seals) })
	return errors.Join(closed, err)
}

// A sealingSocket forbids new writers of the shared file when the client first sends, by when the client has mapped it.
// After that the client cannot punch holes in the file, each of which would hold up a link that others share.
type sealingSocket struct {
	*quietSocket
	file   *os.File
	sealed bool
}

func (s *sealingSocket) read(fd uintptr, p []byte) (int, error) {
	n, err := s.quietSocket.read(fd, p)
	if n > 0 && !s.sealed {
		s.sealed = true
		defer s.file.Close()
		if err := seal(s.file, unix.F_SEAL_FUTURE_WRITE); err != nil && !errors.Is(err, unix.EINVAL) { // before Linux 5.1
			return 0, err
		}
	}
	return n, err
}

func (s *sealingSocket) Close() error {
	_ = s.file.Close() // it is nil at the client's end, and may have been closed
	return s.quietSocket.Close()
}

// A mapping is one arena's memory.
type mapping struct {
	memory  []byte
	pool    *SharedPool // nil at a client
	touched map[int]struct{}
}

func mapBoth(file *os.File, s *SharedPool) (clients, agents *mapping, err error) {
	var memory [2][]byte
	for i, size := range [...]int{clientSize, agentSize} {
		memory[i], err = unix.Mmap(int(file.Fd()), int64(i*clientSize), size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			_ = unix.Munmap(memory[0])
			return nil, nil, os.NewSyscallError("mmap", err)
		}
	}
	return &mapping{memory[0], s, map[int]struct{}{}}, &mapping{memory[1], s, map[int]struct{}{}}, nil
}

func (m *mapping) Bytes() []byte { return m.memory }

// Touch makes room by dropping from the page tables what has gone longest unused. The file keeps its bytes.
func (m *mapping) Touch(block int) {
	s := m.pool
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(m)
	m.touched[block] = struct{}{}
	s.mappings = append(s.mappings, m)
	s.resident += len(m.touched)
	for i := 0; s.resident > maxResident; i++ {
		old := s.mappings[i]
		_ = unix.Madvise(old.memory, unix.MADV_DONTNEED)
		s.resident -= len(old.touched)
		clear(old.touched)
	}
}

func (s *SharedPool) remove(m *mapping) {
	s.mappings = slices.DeleteFunc(s.mappings, func(other *mapping) bool { return other == m })
	s.resident -= len(m.touched)
}

// Unmap does not wait, since freeing the pages takes milliseconds and its caller may hold any lock.
func (m *mapping) Unmap() {
	go func() {
		if s := m.pool; s != nil {
			s.mu.Lock()
			s.remove(m)
			s.mu.Unlock()
		}
		_ = unix.Munmap(m.memory)
	}()
}
