package sock

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The messages of sock_diag(7).
type (
	DiagID struct {
		OwnPort, PeerPort [2]byte
		Own, Peer         [16]byte
		Interface         uint32
		Cookie            [2]uint32
	}
	DiagRequest struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		Extensions, _    uint8
		States           uint32
		ID               DiagID
	}
	DiagAnswer struct {
		Header             unix.NlMsghdr
		_, State, _, _     uint8
		ID                 DiagID
		_, Unread, Unacked uint32
		User, Inode        uint32
	}
)

// LoopbackIndex is the same in every network namespace.
const LoopbackIndex = 1

// DiagRequestFor asks for one TCP socket. Lacking that, the kernel offers the listener that would take such a connection.
func DiagRequestFor(from, to netip.AddrPort, device uint32) DiagRequest {
	request := DiagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0)}
	request.Header = unix.NlMsghdr{Len: uint32(unsafe.Sizeof(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if from.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	id := &request.ID
	id.Interface = device
	id.Cookie = [2]uint32{^uint32(0), ^uint32(0)} // any
	binary.BigEndian.PutUint16(id.OwnPort[:], from.Port())
	binary.BigEndian.PutUint16(id.PeerPort[:], to.Port())
	copy(id.Own[:], from.Addr().Unmap().AsSlice())
	copy(id.Peer[:], to.Addr().Unmap().AsSlice())
	return request
}

func listenerAt(at netip.AddrPort) (portHolder, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return portHolder{}, fmt.Errorf("cannot ask the kernel whose the port is, which needs AF_NETLINK: %w", err)
	}
	defer unix.Close(fd)
	request, _ := binary.Append(nil, binary.NativeEndian, DiagRequestFor(at, netip.AddrPort{}, LoopbackIndex)) // Its size is fixed.
	buffer := make([]byte, 1024)
	if _, err = unix.Write(fd, request); err == nil {
		_, err = unix.Read(fd, buffer)
	}
	if err != nil {
		return portHolder{}, fmt.Errorf("sock_diag: %w", err)
	}
	var answer DiagAnswer
	_, _ = binary.Decode(buffer, binary.NativeEndian, &answer) // The buffer is long enough.
	if answer.Header.Type == unix.SOCK_DIAG_BY_FAMILY {
		return portHolder{answer.User, answer.Inode}, nil
	}
	if refusal := unix.Errno(-int32(binary.NativeEndian.Uint32(buffer[unix.SizeofNlMsghdr:]))); refusal != unix.ENOENT {
		return portHolder{}, fmt.Errorf("sock_diag: %w", refusal)
	}
	return portHolder{}, unix.ECONNREFUSED
}
