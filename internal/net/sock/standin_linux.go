package sock

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
)

// A socket's file on a disk that has turned read-only can be neither bound again nor replaced. Its owner then listens at a
// stand-in: an abstract address, which needs no disk, named after that file. Any user could take such an address, so a
// client accepts only a listener that runs as the file's owner.

// overflowUser is how a user namespace shows every user that it does not map.
const overflowUser = 65534

// standInFor returns the address that stands in for the socket at path, and the user who may listen there.
func standInFor(path string) (_ *net.UnixAddr, owner uint32, err error) {
	var file syscall.Stat_t
	if err := syscall.Stat(path, &file); err != nil {
		return nil, 0, err
	} else if file.Mode&syscall.S_IFMT != syscall.S_IFSOCK {
		return nil, 0, syscall.ENOTSOCK
	}
	return &net.UnixAddr{Name: fmt.Sprintf("@shufflefair/%d/%d", file.Dev, file.Ino), Net: "unix"}, file.Uid, nil
}

// ListenStandIn listens in place of the dead socket at path, for callers of DialLocal in this network namespace.
func ListenStandIn(path string) (*net.UnixListener, error) {
	address, owner, err := standInFor(path)
	if err != nil {
		return nil, err
	} else if int(owner) != os.Geteuid() {
		return nil, errors.New("another user owns the socket")
	}
	return net.ListenUnix("unix", address)
}

// dialStandIn returns nil unless the owner of the socket at path listens at its stand-in.
func dialStandIn(path string) *net.UnixConn {
	address, owner, err := standInFor(path)
	if err != nil || owner == overflowUser && !mapsAllUsers() {
		return nil
	}
	conn, err := net.DialUnix("unix", nil, address)
	if err != nil {
		return nil
	}
	var peer *syscall.Ucred
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if found, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				peer = found
			}
		})
	}
	if peer == nil || peer.Uid != owner {
		_ = conn.Close()
		return nil
	}
	return conn
}

func mapsAllUsers() bool {
	mapping, _ := os.ReadFile("/proc/self/uid_map")
	return bytes.Contains(mapping, []byte("4294967295"))
}
