//go:build !linux

package tunnel

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
)

func userOf(_, _ netip.AddrPort) (uint32, error) {
	return 0, errors.New("only Linux tells which user connected: open the tunnel to any user")
}

func userOfOutgoing(from, to netip.AddrPort) (uint32, error) { return userOf(from, to) }

func stateOf(*net.TCPConn) (ownState, error) { return ownState{}, errors.ErrUnsupported }

func (*socket) searchInterfaces() {}

func (*socket) watchWindow(syscall.RawConn, *intake) {}

func (*socket) hasUnread() (unread, seen bool) { return false, false }

func (*socket) programHasClosed() bool { return false }

func (*socket) readSoFar() (uint64, error) { return 0, errHidden }

func (*socket) writtenSoFar() uint64 { return 0 }

func dropSegments(syscall.RawConn, tcpFlags) error { return nil }

func mayLackItsStart(*net.TCPConn) bool { return false }

func hadCookie(*net.TCPConn) bool { return false }

func hasDropped(*net.TCPConn) bool { return false }

func (*socket) acknowledge(uint64) bool { return true }

type writeTrap struct{}

func (*socket) setTrap() *writeTrap { return nil }

func (*writeTrap) remove() (caught bool) { return false }

func (*writeTrap) spring() (caught bool) { return false }

func handshakesAt(netip.Addr) (map[uint16][]netip.AddrPort, error) { return nil, errHidden }

func bytesWaiting(syscall.RawConn) int { return 0 }

func makeRoom(syscall.RawConn, int) {}

func saveSYNs(syscall.RawConn) error { return nil }

type callers struct{}

func (*callers) unavailable() error { return errors.New("this is not Linux") }

func (*callers) guard(*net.TCPAddr, *uint32, *slog.Logger) (end func()) { return func() {} }

func (*callers) ownersSYNs(*net.TCPAddr) uint32 { return 0 }

func (*callers) answered(*net.TCPAddr) uint32 { return 0 }

func (*callers) hasStrangers(*net.TCPAddr) bool { return false }

func (*callers) close() {}

func (*callers) strangerOf(*net.TCPConn) (user uint32, noted bool) { return 0, false }

func offeredMultipath(*net.TCPConn) bool { return false }

// disconnect has nothing to do, since only Linux has a survivor.
func disconnect(syscall.RawConn) {}
