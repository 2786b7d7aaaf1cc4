package tunnel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// diagInfo is INET_DIAG_INFO, the attribute that holds a socket's tcp_info.
const diagInfo = 2

// A socketState is what the kernel tells of one socket.
type socketState struct {
	sock.DiagAnswer
	info *unix.TCPInfo // nil for a socket that is not yet connected, and for the remnant of one that has been closed
}

// UserOf asks the kernel who owns the local TCP socket that is connected from one address to another.
func UserOf(from, to netip.AddrPort) (uint32, error) {
	return userBehind(from, to, func(netip.Addr) uint32 { return sock.LoopbackIndex })
}

// userOfOutgoing is UserOf for a connection that leads to another host.
func userOfOutgoing(from, to netip.AddrPort) (uint32, error) {
	return userBehind(from, to, interfaceWith)
}

// interfaceWith returns the index of the interface that holds an address, or 0.
func interfaceWith(address netip.Addr) uint32 {
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		held, _ := i.Addrs()
		for _, a := range held {
			if network, is := a.(*net.IPNet); is && network.IP.Equal(address.AsSlice()) {
				return uint32(i.Index)
			}
		}
	}
	return 0
}

// userBehind also finds a socket that is bound to the interface through which it sends. One that is bound to any other
// must not count, since another user may make that with the same addresses.
func userBehind(from, to netip.AddrPort, through func(netip.Addr) uint32) (uint32, error) {
	answer, err := lookUp(from, to, 0)
	if err == errHidden {
		answer, err = lookUp(from, to, through(from.Addr()))
	}
	if err == nil && answer.User == 0 && answer.Inode == 0 && (answer.info == nil || !orphansKeepTheirOwners()) {
		err = errOrphan
	}
	if err != nil {
		return 0, fmt.Errorf("cannot tell which user connected: %w", err)
	}
	return answer.User, nil
}

// stateOf fails only for a socket that the agent has closed. It leaves the report of a reset to the next read or write.
func stateOf(conn *net.TCPConn) (state ownState, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return state, err
	}
	closed := raw.Control(func(fd uintptr) {
		var unacked int
		var info *unix.TCPInfo
		if unacked, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ); err != nil {
			return
		}
		if info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil {
			return
		}
		if info.State == unix.BPF_TCP_ESTABLISHED { // The kernel gives the state first, so the counts may include a FIN that came since.
			if later, _ := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); later.State == unix.BPF_TCP_CLOSE_WAIT {
				info = later
			}
		}
		state = ownState{reset: info.State == unix.BPF_TCP_CLOSE, unacked: uint64(unacked), acked: info.Bytes_acked, received: info.Bytes_received}
		if info.State == unix.BPF_TCP_CLOSE_WAIT {
			state.received-- // The FIN counts as a byte.
		}
	})
	return state, errors.Join(closed, err)
}

// program looks up the program's socket. One in another network namespace is not found.
func (s *socket) program() (socketState, error) {
	program, ours := s.ends()
	return lookUp(program, ours, s.device.Load())
}

// searchInterfaces finds a program that has bound its socket to an interface, which a look-up must then name.
func (s *socket) searchInterfaces() {
	program, ours := s.ends()
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		if _, err := lookUp(program, ours, uint32(i.Index)); err == nil {
			s.device.Store(uint32(i.Index))
			return
		}
	}
}

// hasUnread reports whether bytes are known to wait in the program's socket, and whether that can be seen at all.
func (s *socket) hasUnread() (unread, seen bool) {
	answer, err := s.program()
	return err == nil && answer.Unread > 0, err == nil
}

// readSoFar returns a number of bytes that the program has certainly read.
// The agent's own send queue cannot tell what has arrived, because an ACK may be delayed for 40 ms.
func (s *socket) readSoFar() (uint64, error) {
	if s.multipath {
		return 0, errHidden
	}
	first, err := s.program()
	switch {
	case err != nil:
		return 0, err
	case first.info == nil && first.State == unix.BPF_TCP_FIN_WAIT2:
		// The program has closed with nothing unread, or no remnant would be left. Later bytes get a reset, and no ACK.
		written := s.written.Load()
		own, err := stateOf(s.conn)
		if err != nil {
			return 0, err
		}
		return written - min(own.unacked, written), nil
	case first.info == nil:
		return 0, nil
	}
	// The kernel measures the queue before the arrivals, so bytes that came between the two would pass for read.
	second, err := s.program()
	if err != nil || second.info == nil {
		return 0, nil // It has just been closed, and the next look will tell how.
	}
	return first.info.Bytes_received - min(uint64(second.Unread), first.info.Bytes_received), nil
}

// writtenSoFar returns how many bytes the program has written, including those that are still in its own socket.
// Of a program that cannot be seen, it returns those that have arrived.
func (s *socket) writtenSoFar() uint64 {
	first, err := s.program()
	// The kernel measures the queue and the acknowledgements one after the other, so no ACK may come between two looks.
	// Nor may the state change, since it tells whether the queue holds a FIN.
	for tries := 0; err == nil && first.info != nil && first.Unacked > 0 && tries < 1000; tries++ {
		var second socketState
		second, err = s.program()
		if err == nil && second.info != nil && second.info.Bytes_acked == first.info.Bytes_acked && second.info.State == first.info.State {
			n := second.info.Bytes_acked + uint64(second.Unacked)
			if s.fault == ClientFailed {
				n-- // A client's SYN counts as a byte.
			}
			if second.State != unix.BPF_TCP_ESTABLISHED {
				n-- // So does a FIN.
			}
			return n
		}
		first = second
	}
	own, _ := stateOf(s.conn)
	if raw, err := s.conn.SyscallConn(); own.reset && own.received > 0 && err == nil && bytesWaiting(raw) == 0 {
		return own.received - 1 // A reset hides whether the last was a FIN.
	}
	return own.received
}

// lookUp fails with errHidden, unless another try may do better.
func lookUp(from, to netip.AddrPort, device uint32) (socketState, error) {
	request := sock.DiagRequestFor(from, to, device)
	request.Extensions = 1 << (diagInfo - 1)
	answer, err := sharedDiag.ask(request)
	if err != nil {
		return answer, hiddenUnlessBrief(err)
	}
	// Lacking the socket, the kernel offers a listener on its port.
	if answer.Header.Type != unix.SOCK_DIAG_BY_FAMILY || answer.ID.PeerPort != request.ID.PeerPort {
		return answer, errHidden
	}
	return answer, nil
}

func hiddenUnlessBrief(err error) error {
	switch err {
	case unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.ENOBUFS, unix.EINTR:
		return fmt.Errorf("sock_diag: %w", err)
	}
	return errHidden
}

// listHandshakes returns the callers whose SYNs have been answered and whose ACKs have yet to come.
// It fails as lookUp does.
func listHandshakes(ipv4 bool) (handshakes, error) { return listPeers(ipv4, unix.BPF_TCP_SYN_RECV) }

// listPeers returns the peers of the sockets in one state, by those sockets' own addresses.
func listPeers(ipv4 bool, state uint8) (handshakes, error) {
	request := sock.DiagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: 1 << state}
	request.Header = unix.NlMsghdr{Len: uint32(unsafe.Sizeof(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	size := net.IPv6len
	if ipv4 {
		request.Family, size = unix.AF_INET, net.IPv4len
	}
	fd, err := sendDiag(request)
	if err != nil {
		return nil, hiddenUnlessBrief(err)
	}
	defer unix.Close(fd)
	callers := handshakes{}
	buffer := make([]byte, 8<<10) // The kernel sends no more at once, unless it is offered more.
	for {
		length, err := unix.Read(fd, buffer)
		if err != nil {
			return nil, hiddenUnlessBrief(err)
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:length])
		if err != nil {
			return nil, err
		}
		for _, m := range messages {
			switch m.Header.Type {
			case unix.NLMSG_DONE:
				return callers, nil
			case unix.NLMSG_ERROR:
				return nil, errHidden
			}
			var found struct {
				_  uint32
				ID sock.DiagID
			}
			if _, err := binary.Decode(m.Data, binary.NativeEndian, &found); err != nil {
				return nil, err
			}
			at, _ := netip.AddrFromSlice(found.ID.Own[:size])
			from, _ := netip.AddrFromSlice(found.ID.Peer[:size])
			port := unmapped(netip.AddrPortFrom(at, binary.BigEndian.Uint16(found.ID.OwnPort[:])))
			callers[port] = append(callers[port], netip.AddrPortFrom(from, binary.BigEndian.Uint16(found.ID.PeerPort[:])))
		}
	}
}

// sendDiag returns a socket from which the kernel's answer can be read.
func sendDiag(request sock.DiagRequest) (fd int, err error) {
	fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	message, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	if _, err = unix.Write(fd, message); err != nil {
		unix.Close(fd)
	}
	return fd, err
}

// A diagSocket asks the kernel about one socket at a time. Each waiting tunnel needs several look-ups a second, and making a
// netlink socket costs many times as much as using it.
type diagSocket struct {
	mu     sync.Mutex
	fd     int // It is -1 while the socket is closed.
	buffer [1024]byte
}

var sharedDiag = diagSocket{fd: -1}

func (d *diagSocket) ask(request sock.DiagRequest) (answer socketState, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fd < 0 {
		d.fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
		if err != nil {
			return answer, err
		}
	}
	length := 0
	if _, err = d.transfer(unix.SYS_SENDTO, bytesOf(&request)); err == nil {
		length, err = d.transfer(unix.SYS_RECVFROM, d.buffer[:])
	}
	if err != nil { // An answer that is left in the socket would pass for the next one.
		unix.Close(d.fd)
		d.fd = -1
		return answer, err
	}
	fixed := copy(bytesOf(&answer.DiagAnswer), d.buffer[:length])
	answer.info = infoAmong(d.buffer[fixed:length])
	return answer, nil
}

// transfer bypasses the runtime, as package sock does. The kernel answers while it takes the request, so nothing blocks.
func (d *diagSocket) transfer(call uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(d.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// bytesOf is the memory of a structure that is laid out as the kernel's is.
func bytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

// infoAmong finds tcp_info among an answer's attributes. Its length depends on the kernel.
func infoAmong(attributes []byte) *unix.TCPInfo {
	for len(attributes) >= unix.SizeofNlAttr {
		length := min(max(int(binary.NativeEndian.Uint16(attributes)), unix.SizeofNlAttr), len(attributes))
		if binary.NativeEndian.Uint16(attributes[2:]) == diagInfo {
			info := new(unix.TCPInfo)
			copy(bytesOf(info), attributes[unix.SizeofNlAttr:length])
			return info
		}
		padded := (length + unix.NLA_ALIGNTO - 1) &^ (unix.NLA_ALIGNTO - 1)
		attributes = attributes[min(padded, len(attributes)):]
	}
	return nil
}
