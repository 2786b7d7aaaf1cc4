package clamp

import (
	"encoding/binary"
	"net/netip"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// skbContext is the start of the kernel's struct __sk_buff.
type skbContext struct {
	Len, PacketType, Mark uint32
	_                     [7]uint32
	Interface             uint32
}

// testRun is the kernel's argument to BPF_PROG_TEST_RUN.
type testRun struct {
	Program, Result  uint32
	SizeIn, SizeOut  uint32
	DataIn, DataOut  uint64
	Repeat, Duration uint32
	ContextSizeIn, _ uint32
	ContextIn, _     uint64
}

// run runs a program once on a packet with a mark, and leaves the program's changes in the packet. The packet comes
// from the interface with that index, or from loopback if it is 0.
//
// The call never blocks, so it does not tell Go's scheduler. The library's own Run does, and the scheduler's hand-over of
// the thread then took a sixth of a busy agent's time.
func run(program *ebpf.Program, packet []byte, mark uint32, from int) error {
	context := &skbContext{Mark: mark, Interface: uint32(from)}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(context)
	pinner.Pin(&packet[0])
	data := uint64(uintptr(unsafe.Pointer(&packet[0])))
	request := testRun{
		Program: uint32(program.FD()),
		SizeIn:  uint32(len(packet)), SizeOut: uint32(len(packet)),
		DataIn: data, DataOut: data,
		ContextSizeIn: uint32(unsafe.Sizeof(*context)), ContextIn: uint64(uintptr(unsafe.Pointer(context))),
	}
	_, _, errno := unix.RawSyscall(unix.SYS_BPF, unix.BPF_PROG_TEST_RUN, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	if errno != 0 {
		return errno
	}
	return nil
}

// mapCall is the kernel's argument to the commands on one element of a map.
type mapCall struct {
	Map, _            uint32
	Key, Value, Flags uint64
}

// callMap bypasses Go's scheduler, as run does. The value, if any, must be as long as the map's.
func callMap[K, V any](command uintptr, m *ebpf.Map, key *K, value *V) error {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(key)
	pinner.Pin(value)
	request := mapCall{Map: uint32(m.FD()), Key: uint64(uintptr(unsafe.Pointer(key))), Value: uint64(uintptr(unsafe.Pointer(value)))}
	_, _, errno := unix.RawSyscall(unix.SYS_BPF, command, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	if errno != 0 {
		return errno
	}
	return nil
}

func lookUp[K, V any](m *ebpf.Map, key K) (value V, found bool) {
	err := callMap(unix.BPF_MAP_LOOKUP_ELEM, m, &key, &value)
	return value, err == nil
}

func put[K, V any](m *ebpf.Map, key K, value *V) error {
	return callMap(unix.BPF_MAP_UPDATE_ELEM, m, &key, value)
}

// remove does nothing if the key is absent.
func remove[K any](m *ebpf.Map, key K) {
	_ = callMap(unix.BPF_MAP_DELETE_ELEM, m, &key, (*byte)(nil))
}

// These are messages of sock_diag(7).
type (
	socketID struct {
		LocalPort, PeerPort [2]byte
		Local, Peer         [16]byte
		Interface           uint32
		Cookie              uint64
	}
	diagRequest struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [6]uint8
		ID               socketID
	}
	diagAnswer struct {
		Header unix.NlMsghdr
		_      [4]uint8
		ID     socketID
	}
)

// destroy has the kernel abort a connection's socket, if there still is one. It needs CONFIG_INET_DIAG_DESTROY.
//
// Where no connection has the addresses, the kernel takes the listener on their port. So the socket is first looked up, and
// then named by its cookie. See journal/bugs/in-place/a-reset-hit-the-listener.md.
func destroy(t Tuple, boundTo int) error {
	const anyCookie = ^uint64(0)
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Interface: uint32(boundTo), Cookie: anyCookie}}
	if t.Local.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	network.PutUint16(request.ID.LocalPort[:], t.Local.Port())
	network.PutUint16(request.ID.PeerPort[:], t.Peer.Port())
	copy(request.ID.Local[:], t.Local.Addr().AsSlice())
	copy(request.ID.Peer[:], t.Peer.Addr().AsSlice())
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if err := request.send(fd, unix.SOCK_DIAG_BY_FAMILY); err != nil {
		return err
	}
	var found diagAnswer
	answer := make([]byte, binary.Size(found))
	if _, _, err := unix.Recvfrom(fd, answer, unix.MSG_DONTWAIT); err != nil { // The kernel has answered during the write.
		return err
	}
	_, _ = binary.Decode(answer, binary.NativeEndian, &found) // Its size is fixed.
	if found.Header.Type != unix.SOCK_DIAG_BY_FAMILY || found.ID.PeerPort != request.ID.PeerPort {
		return nil
	}
	request.ID.Cookie = found.ID.Cookie
	return request.send(fd, unix.SOCK_DESTROY)
}

func (r diagRequest) send(fd int, kind uint16) error {
	r.Header = unix.NlMsghdr{Len: uint32(binary.Size(r)), Type: kind, Flags: unix.NLM_F_REQUEST}
	message, _ := binary.Append(nil, binary.NativeEndian, r) // Its size is fixed.
	_, err := unix.Write(fd, message)
	return err
}

// isPrivileged reports whether this process has the capabilities with which it could load the programs.
func isPrivileged() bool {
	var sets [2]unix.CapUserData
	if unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) != nil {
		return false
	}
	const needed = 1<<unix.CAP_BPF | 1<<unix.CAP_PERFMON | 1<<unix.CAP_NET_ADMIN
	return (uint64(sets[1].Effective)<<32|uint64(sets[0].Effective))&needed == needed
}

// namespaceCookie names this thread's network namespace.
func namespaceCookie() (uint64, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	return unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
}

// setNamespace moves this thread to a network namespace. Like run, it does not tell Go's scheduler.
func setNamespace(namespace *os.File) error {
	raw, err := namespace.SyscallConn()
	if err != nil {
		return err
	}
	var errno unix.Errno
	err = raw.Control(func(fd uintptr) { _, _, errno = unix.RawSyscall(unix.SYS_SETNS, fd, unix.CLONE_NEWNET, 0) })
	if errno != 0 {
		return errno
	}
	return err
}

func isOnBPFFileSystem(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && uint32(fs.Type) == unix.BPF_FS_MAGIC
}

// routeRequest is an RTM_GETROUTE message of rtnetlink(7), up to its address.
type routeRequest struct {
	Header      unix.NlMsghdr
	Route       unix.RtMsg
	Destination unix.RtAttr
}

// routeTo returns the index of the interface by which packets to an address leave.
func routeTo(to netip.Addr) (index uint32, found bool) {
	address := to.AsSlice()
	request := routeRequest{Route: unix.RtMsg{Family: unix.AF_INET6, Dst_len: uint8(to.BitLen())}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request) + len(address)), Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST}
	request.Destination = unix.RtAttr{Len: uint16(unix.SizeofRtAttr + len(address)), Type: unix.RTA_DST}
	if to.Is4() {
		request.Route.Family = unix.AF_INET
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return 0, false
	}
	defer unix.Close(fd)
	message, _ := binary.Append(nil, binary.NativeEndian, request) // Its size is fixed.
	_, _ = unix.Write(fd, append(message, address...))             // The kernel answers during the call, or the read fails.
	answer := make([]byte, 4096)
	n, _ := unix.Read(fd, answer)
	routes, _ := syscall.ParseNetlinkMessage(answer[:max(n, 0)])
	for _, route := range routes {
		attributes, _ := syscall.ParseNetlinkRouteAttr(&route) // An answer that there is no route has none.
		for _, a := range attributes {
			if a.Attr.Type == unix.RTA_OIF {
				return binary.NativeEndian.Uint32(a.Value), true
			}
		}
	}
	return 0, false
}
