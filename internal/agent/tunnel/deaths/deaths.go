// Package deaths tells a stream that its program has ended from one that the kernel has ended for a program that died. TCP
// shows both as a FIN. See journal/bugs/in-place/a-killed-writers-coflow-completed.md.
package deaths

//go:generate sh -c "go tool bpf2go -target bpfel -output-stem programs bpf deaths.bpf.c -- -mcpu=v3 -Wall -Werror -I/usr/include/$(uname -m)-linux-gnu"

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

type watcher struct {
	bpfObjects
	closes, exits link.Link
}

// watching lasts as long as the process. The kernel then removes the program.
var watching = sync.OnceValues(func() (w watcher, err error) {
	spec, err := loadBpf()
	if err != nil {
		return w, err
	}
	var processes unix.Stat_t
	_ = unix.Stat("/proc/self/ns/pid", &processes) // Without /proc, no process can be followed after its close.
	err = errors.Join(spec.Variables["own_processes"].Set(uint32(processes.Ino)), spec.LoadAndAssign(&w.bpfObjects, nil))
	if err == nil {
		w.exits, err = link.AttachTracing(link.TracingOptions{Program: w.NoteFailure})
	}
	if err == nil {
		w.closes, err = link.AttachTracing(link.TracingOptions{Program: w.NoteDeath})
	}
	return w, err
})

// Watch has the kernel note deaths from now on. It takes Linux with BTF, CAP_BPF and CAP_PERFMON.
func Watch() error {
	_, err := watching()
	return err
}

// TrustVariable, if it is 1, has an agent that cannot watch take every end for its program's own. Coflows of tunnels can then
// complete with no capability. It is off because a killed program's then does too. Turn it on to try tunnels out as an ordinary
// user. See journal/bugs/tunnels/a-blind-agent-vouched-for-an-end.md.
const TrustVariable = "SHUFFLEFAIR_TRUST_ENDS"

// MayGoUnseen reports whether an end that Ended has passed may still come of a death.
func MayGoUnseen() bool { return Watch() != nil && os.Getenv(TrustVariable) != "1" }

// Ended reports whether the end of a connection's stream, which must have been read, is known to come of its peer's death.
// With orFailed, it also waits to see whether a peer that has closed the socket was on its way out, as FateAfterClose tells.
func Ended(conn *net.TCPConn, orFailed, anyRuntime bool) bool {
	w, err := watching()
	raw, closed := conn.SyscallConn()
	if err != nil || closed != nil {
		return false
	}
	const namespaceCookie = 71 // SO_NETNS_COOKIE. No namespace has the cookie 0, which a failure leaves.
	var namespace uint64
	_ = raw.Control(func(fd uintptr) { namespace, _ = unix.GetsockoptUint64(int(fd), unix.SOL_SOCKET, namespaceCookie) })
	own, program := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	if w.Died.Lookup(nameOf(namespace, program.AddrPort(), own.AddrPort()), new(bpfClosing)) == nil {
		return true
	}
	for began := time.Now(); orFailed; time.Sleep(LookPeriod + time.Since(began)/4) {
		if fate := FateAfterClose(namespace, program.AddrPort(), own.AddrPort(), anyRuntime); fate != Undecided {
			return fate == Failed
		}
	}
	return false
}

// ShutInOrder reports whether a socket's program is known to have ended its stream itself. That is kept only briefly.
func ShutInOrder(namespace uint64, local, peer netip.AddrPort) bool {
	w, err := watching()
	return err == nil && w.Closed.Lookup(nameOf(namespace, local, peer), new(bpfClosing)) == nil
}

func nameOf(namespace uint64, local, peer netip.AddrPort) bpfSocketName {
	address := peer.Addr().As16()
	return bpfSocketName{Namespace: namespace, Peer: [4]byte(address[12:]), Port: local.Port(), PeerPort: peer.Port()}
}
