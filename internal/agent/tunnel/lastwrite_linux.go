package tunnel

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A writeTrap counts what a program sends between the agent's last look at its socket and the reset's arrival there.
// No call of Linux both looks and resets, and a reset wipes the count of bytes. But a socket keeps its count of dropped
// segments, so the agent's drops each that has bytes. Those that come after the reset go to a listener on the same port,
// which does likewise.
type writeTrap struct {
	*socket
	raw      syscall.RawConn
	listener *net.TCPListener
	before   uint32 // the socket's drops, when the trap was set
}

// resetPatience is how long a reset may take to reach a program on this host.
const resetPatience = time.Second

// acknowledge sends the ACK that the kernel may be delaying, and waits until the program's socket has it. Until then Nagle's
// algorithm would hold a further write back, and no trap would see it. It gives up if the program has written more than n bytes.
func (s *socket) acknowledge(n uint64) (done bool) {
	raw, _ := s.conn.SyscallConn() // It fails only for a nil connection.
	for began := time.Now(); ; time.Sleep(minReadPoll) {
		late := time.Since(began) > resetPatience
		closed := raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
		if program, err := s.program(); err != nil || program.info == nil || program.Unacked == 0 {
			return true
		}
		if closed != nil || late || s.writtenSoFar() > n {
			return false
		}
	}
}

// setTrap returns nil if the agent may not filter its sockets, or cannot have the port.
func (s *socket) setTrap() *writeTrap {
	program, ours := s.ends()
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return dropPayload(raw, program.Port()) }}
	config.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, err := config.Listen(context.Background(), "tcp", ours.String())
	if err != nil {
		return nil
	}
	t := &writeTrap{socket: s, listener: listener.(*net.TCPListener)}
	t.raw, _ = s.conn.SyscallConn() // It fails only for a nil connection.
	t.before, err = dropsOf(s.conn)
	if err != nil || dropPayload(t.raw, program.Port()) != nil {
		listener.Close()
		return nil
	}
	return t
}

// remove lets the socket go on, and reports whether it may have dropped a write.
func (t *writeTrap) remove() (caught bool) {
	defer t.listener.Close()
	return dropSegments(t.raw, 0) != nil || t.hasCaught()
}

// spring resets the socket, and reports whether the program may have written since the trap was set.
func (t *writeTrap) spring() (caught bool) {
	defer t.listener.Close()
	disconnect(t.raw)
	// A write that is under way holds the reset back, and sends its bytes first. Once the socket has gone, writes fail.
	for began := time.Now(); ; time.Sleep(minReadPoll) {
		if program, err := t.program(); err == errHidden || err == nil && program.info == nil {
			break
		} else if time.Since(began) > resetPatience {
			return true
		}
	}
	return t.hasCaught()
}

func (t *writeTrap) hasCaught() bool {
	early, closed := dropsOf(t.conn)
	late, err := dropsOf(t.listener)
	return closed != nil || err != nil || early != t.before || late > 0
}

// dropPayload makes a socket drop the segments that come from a port and have bytes. A bare FIN or ACK passes, and so does a SYN.
func dropPayload(raw syscall.RawConn, from uint16) (err error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: 0}, // the source port
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(from), Jf: 9},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13}, // the flags
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: uint32(flagSYN), Jt: 7},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 12}, // Its upper half is the header's length, in words.
		{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 4},
		{Code: unix.BPF_ALU | unix.BPF_MUL | unix.BPF_K, K: 4},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_X, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
	}
	closed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	return errors.Join(closed, err)
}
