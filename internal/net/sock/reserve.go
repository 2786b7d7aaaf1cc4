package sock

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
)

// ReservePort keeps a free TCP port for sockets that bind to it with SO_REUSEADDR, until free is called.
func ReservePort(ip netip.Addr) (_ netip.AddrPort, free func(), err error) {
	family, address := syscall.AF_INET6, syscall.Sockaddr(&syscall.SockaddrInet6{Addr: ip.As16()})
	if ip.Is4() {
		family, address = syscall.AF_INET, &syscall.SockaddrInet4{Addr: ip.As4()}
	}
	syscall.ForkLock.RLock()
	fd, err := syscall.Socket(family, syscall.SOCK_STREAM, 0)
	syscall.CloseOnExec(fd)
	syscall.ForkLock.RUnlock()
	if err != nil {
		return netip.AddrPort{}, nil, err
	}
	free = func() { _ = syscall.Close(fd) }
	if err = errors.Join(syscall.Bind(fd, address), allowReuse(fd)); err == nil {
		address, err = syscall.Getsockname(fd)
	}
	if err != nil {
		free()
		return netip.AddrPort{}, nil, err
	}
	if four, is := address.(*syscall.SockaddrInet4); is {
		return netip.AddrPortFrom(ip, uint16(four.Port)), free, nil
	}
	return netip.AddrPortFrom(ip, uint16(address.(*syscall.SockaddrInet6).Port)), free, nil
}

func allowReuse(fd int) error {
	return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
}

// DialerFrom connects from a port that ReservePort has kept, or from any if that address is zero. Its sockets are reset
// when they are closed, as by the death of their process, unless their SO_LINGER is changed.
func DialerFrom(reserved netip.AddrPort) *net.Dialer {
	d := &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) {
			err = errors.Join(allowReuse(int(fd)), syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1}))
		})
		return errors.Join(closed, err)
	}}
	if reserved.IsValid() {
		d.LocalAddr = net.TCPAddrFromAddrPort(reserved)
		d.SetMultipathTCP(false)
	}
	return d
}
