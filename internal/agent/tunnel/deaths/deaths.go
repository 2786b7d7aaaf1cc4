// Package deaths tells a stream that its program has ended from one that the kernel has ended for a program that died with
// the socket open. TCP shows both as a FIN. A tracepoint notes which it is before the FIN leaves, so no reader has to wait.
//
// A program that closes its socket and fails afterwards has ended its stream itself, and nothing here follows it further.
// See journal/decisions/no-end-is-held-or-guessed.md.
package deaths

//go:generate sh -c "go tool bpf2go -target bpfel -output-stem programs bpf deaths.bpf.c -- -mcpu=v3 -Wall -Werror -I/usr/include/$(uname -m)-linux-gnu"

import (
	"net"
	"net/netip"
	"sync"

	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

type watcher struct {
	bpfObjects
	closes link.Link
}

// watching lasts as long as the process. The kernel then removes the program.
var watching = sync.OnceValues(func() (w watcher, err error) {
	if err = loadBpfObjects(&w.bpfObjects, nil); err == nil {
		w.closes, err = link.AttachTracing(link.TracingOptions{Program: w.NoteDeath})
	}
	return w, err
})

// Watch has the kernel note deaths from now on. It takes Linux with BTF, CAP_BPF and CAP_PERFMON.
func Watch() error {
	_, err := watching()
	return err
}

// Ended reports whether the end of a connection's stream, which must have been read, is known to come of its peer's death.
func Ended(conn *net.TCPConn) bool {
	w, err := watching()
	raw, closed := conn.SyscallConn()
	if err != nil || closed != nil {
		return false
	}
	const namespaceCookie = 71 // SO_NETNS_COOKIE. No namespace has the cookie 0, which a failure leaves.
	var namespace uint64
	_ = raw.Control(func(fd uintptr) { namespace, _ = unix.GetsockoptUint64(int(fd), unix.SOL_SOCKET, namespaceCookie) })
	own, program := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	return w.Died.Lookup(nameOf(namespace, program.AddrPort(), own.AddrPort()), new(bool)) == nil
}

// ShutInOrder reports whether a socket's program is known to have ended its stream itself. That is kept only briefly.
func ShutInOrder(namespace uint64, local, peer netip.AddrPort) bool {
	w, err := watching()
	return err == nil && w.Closed.Lookup(nameOf(namespace, local, peer), new(bool)) == nil
}

func nameOf(namespace uint64, local, peer netip.AddrPort) bpfSocketName {
	address := peer.Addr().As16()
	return bpfSocketName{Namespace: namespace, Peer: [4]byte(address[12:]), Port: local.Port(), PeerPort: peer.Port()}
}
