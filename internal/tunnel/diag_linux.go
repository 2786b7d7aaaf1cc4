package tunnel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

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
		Header              unix.NlMsghdr
		Family, Protocol, _ uint8
		_                   uint8
		States              uint32
		ID                  socketID
	}
	diagAnswer struct {
		Header       unix.NlMsghdr
		_            [4]uint8
		ID           socketID
		_, Unread, _ uint32
		User, Inode  uint32
	}
)

// userOf asks the kernel who owns the local TCP socket that is connected from one address to another.
func userOf(from, to netip.AddrPort) (uint32, error) {
	answer, err := lookUp(from, to)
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

func lookUp(from, to netip.AddrPort) (diagAnswer, error) {
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0)}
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
	// Lacking the socket, the kernel offers a listener on its port. And it shows a closed socket as root's.
	if answer.Header.Type != unix.SOCK_DIAG_BY_FAMILY || answer.ID.PeerPort != id.PeerPort || answer.User == 0 && answer.Inode == 0 {
		return answer, errors.New("the socket has closed already")
	}
	return answer, nil
}

func diagnose(request diagRequest) (answer diagAnswer, err error) {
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
	if _, err := unix.Read(fd, buffer); err != nil {
		return answer, err
	}
	_, err = binary.Decode(buffer, binary.NativeEndian, &answer)
	return answer, err
}
