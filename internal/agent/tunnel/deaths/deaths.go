// Package deaths tells a stream that its program has ended from one that the kernel has ended for a program that died. TCP
// shows both as a FIN. See journal/bugs/in-place/a-killed-writers-coflow-completed.md.
package deaths

//go:generate sh -c "go tool bpf2go -target bpfel -output-stem programs bpf deaths.bpf.c -- -mcpu=v3 -Wall -Werror -I/usr/include/$(uname -m)-linux-gnu"

import (
	"net"
	"sync"

	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

type watcher struct {
	bpfObjects
	link link.Link
}

// watching lasts as long as the process. The kernel then removes the program.
var watching = sync.OnceValues(func() (w watcher, err error) {
	err = loadBpfObjects(&w.bpfObjects, nil)
	if err == nil {
		w.link, err = link.AttachTracing(link.TracingOptions{Program: w.NoteDeath})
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
	own, program := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	name := bpfSocketName{Peer: [4]byte(own.IP[len(own.IP)-4:]), Port: uint16(program.Port), PeerPort: uint16(own.Port)}
	const namespaceCookie = 71 // SO_NETNS_COOKIE. No namespace has the cookie 0, which a failure leaves.
	_ = raw.Control(func(fd uintptr) { name.Namespace, _ = unix.GetsockoptUint64(int(fd), unix.SOL_SOCKET, namespaceCookie) })
	return w.Died.Lookup(name, new(uint8)) == nil
}
