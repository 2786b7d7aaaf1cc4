package tunnel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The messages of sock_diag(7).
type (
	socketID struct {
		OwnPort, PeerPort [2]byte
		Own, Peer         [16]byte
		Interface         uint32
		Cookie            uint64
	}
	diagRequest struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		Extensions, _    uint8
		States           uint32
		ID               socketID
	}
	diagAnswer struct {
		Header       unix.NlMsghdr
		_            [4]uint8
		ID           socketID
		_, Unread, _ uint32
		User, Inode  uint32
	}
)

// diagInfo is INET_DIAG_INFO, the attribute that holds a socket's tcp_info.
const diagInfo = 2

// A socketState is what the kernel tells of one socket.
type socketState struct {
	diagAnswer
	received    uint64 // how many bytes have arrived in all
	hasReceived bool   // The kernel has told that number.
}

// userOf asks the kernel who owns the local TCP socket that is connected from one address to another.
func userOf(from, to netip.AddrPort) (uint32, error) {
	answer, err := lookUp(from, to)
	if err == nil && answer.User == 0 && answer.Inode == 0 { // The kernel shows a closed socket as root's.
		err = errSocketGone
	}
	if err != nil {
		return 0, fmt.Errorf("cannot tell which user connected: %w", err)
	}
	return answer.User, nil
}

// hasUnread reports whether bytes are known to wait in such a socket. One in another network namespace is not found.
func hasUnread(from, to netip.AddrPort) bool {
	answer, err := lookUp(from, to)
	return err == nil && answer.Unread > 0
}

// hasYetToRead reports whether such a socket's program is known not to have read its first n bytes.
// The agent's own send queue cannot tell what has arrived, because an ACK may be delayed for 40 ms.
func hasYetToRead(from, to netip.AddrPort, n uint64) bool {
	first, err := lookUp(from, to)
	switch {
	case err != nil:
		return false
	case !first.hasReceived:
		return first.Unread > 0
	case first.received < n+uint64(first.Unread):
		return true
	}
	// The kernel measures the queue before the arrivals, so bytes that came between the two would pass for read.
	second, err := lookUp(from, to)
	return err == nil && first.received < n+uint64(second.Unread)
}

var errSocketGone = errors.New("the socket has closed already")

func lookUp(from, to netip.AddrPort) (socketState, error) {
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, Extensions: 1 << (diagInfo - 1), States: ^uint32(0)}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if from.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	id := &request.ID
	id.Cookie = ^uint64(0) // any
	binary.BigEndian.PutUint16(id.OwnPort[:], from.Port())
	binary.BigEndian.PutUint16(id.PeerPort[:], to.Port())
	copy(id.Own[:], from.Addr().Unmap().AsSlice())
	copy(id.Peer[:], to.Addr().Unmap().AsSlice())

	answer, err := diagnose(request)
	if err != nil {
		return answer, fmt.Errorf("sock_diag: %w", err)
	}
	// Lacking the socket, the kernel offers a listener on its port.
	if answer.Header.Type != unix.SOCK_DIAG_BY_FAMILY || answer.ID.PeerPort != id.PeerPort {
		return answer, errSocketGone
	}
	return answer, nil
}

func diagnose(request diagRequest) (answer socketState, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return answer, err
	}
	defer unix.Close(fd)
	message, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	if _, err := unix.Write(fd, message); err != nil {
		return answer, err
	}
	buffer := make([]byte, 1024)
	length, err := unix.Read(fd, buffer)
	if err != nil {
		return answer, err
	}
	fixed, err := binary.Decode(buffer, binary.NativeEndian, &answer.diagAnswer)
	if err == nil && fixed < length {
		answer.received, answer.hasReceived = bytesReceived(buffer[fixed:length])
	}
	return answer, err
}

// bytesReceived finds tcpi_bytes_received among an answer's attributes.
func bytesReceived(attributes []byte) (n uint64, found bool) {
	const offset = unix.SizeofNlAttr + int(unsafe.Offsetof(unix.TCPInfo{}.Bytes_received))
	for len(attributes) >= offset+8 {
		length := int(binary.NativeEndian.Uint16(attributes))
		if binary.NativeEndian.Uint16(attributes[2:]) == diagInfo && length >= offset+8 {
			return binary.NativeEndian.Uint64(attributes[offset:]), true
		}
		padded := (max(length, unix.SizeofNlAttr) + unix.NLA_ALIGNTO - 1) &^ (unix.NLA_ALIGNTO - 1)
		attributes = attributes[min(padded, len(attributes)):]
	}
	return 0, false
}
