//go:build !linux

package tunnel

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
)

// UserOf needs Linux.
func UserOf(_, _ netip.AddrPort) (uint32, error) {
	return 0, errors.New("only Linux tells which user connected: open the tunnel to any user")
}

func userOfOutgoing(from, to netip.AddrPort) (uint32, error) { return UserOf(from, to) }

func stateOf(*net.TCPConn) (ownState, error) { return ownState{}, errors.ErrUnsupported }

func (*socket) searchInterfaces() {}

func (*socket) watchWindow(syscall.RawConn, *intake) {}

func (*socket) hasUnread() (unread, seen bool) { return false, false }

func (*socket) readSoFar() (uint64, error) { return 0, errHidden }

func (*socket) writtenSoFar() uint64 { return 0 }

func dropSegments(syscall.RawConn, tcpFlags) error { return nil }

// MayFilter is true, since no port checks users here.
func MayFilter() bool { return true }

func mayLackItsStart(*net.TCPConn) bool { return false }

func hasDropped(*net.TCPConn) bool { return false }

func dropsOf(syscall.Conn) (uint32, error) { return 0, nil }

func listHandshakes(bool) (handshakes, error) { return nil, errHidden }

func bytesWaiting(syscall.RawConn) int { return 0 }

func saveSYNs(syscall.RawConn) error { return nil }

type callers struct{}

func (*callers) unavailable() error { return errors.New("this is not Linux") }

func (*callers) guard(*net.TCPAddr, uint32, *slog.Logger) (end func()) { return func() {} }

func (*callers) close() {}

func (*callers) strangerOf(*net.TCPConn) (user uint32, noted bool) { return 0, false }

func offeredMultipath(*net.TCPConn) bool { return false }

func makeRoom(syscall.RawConn, int) {}
